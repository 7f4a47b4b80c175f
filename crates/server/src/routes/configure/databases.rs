//! Listing, creating and dropping databases.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use serde::Deserialize;
use serde_json::{Value, json};
use windlass_catalog::records::DEED;
use windlass_catalog::records::WRITE_LIMIT;
use windlass_catalog::{Catalog, Change, Database, Hint, Limits, Quota, Scope, WriteLimit, goes_with};
use windlass_door::{Caller, Period, commit};

use super::undo::{Destroyed, Dropped, Earlier, destroy, purge};
use super::{MAX_LOOKUPS, create, database_named};
use crate::Server;
use crate::error::{ApiError, ApiResult};
use crate::routes::Shared;
use crate::routes::input::{Document, Parameters};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NewDatabase {
    db: String,
    retention_period: Option<Period>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Removal {
    db: String,
    #[serde(default)]
    keep_tokens: bool,
    #[serde(default)]
    now: bool,
}

/// A limit that is left out stays as it is.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NewLimits {
    db: String,
    columns: Option<Value>,
    tables: Option<Value>,
    series: Option<Value>,
    future: Option<String>,
}

const QUOTA_KEYS: [(Quota, &str); 2] = [(Quota::Columns, "column_limit"), (Quota::Tables, "table_limit")];

pub(super) async fn list(
    State(server): Shared,
    Extension(caller): Extension<Caller>,
) -> ApiResult<Json<Value>> {
    let (session, catalog) = server.door.fresh().await?;
    let rights = caller.confirm(&session, &catalog)?;
    let mut databases: Vec<_> =
        catalog.listed_databases().filter(|database| rights.may_read(&database.name)).collect();
    databases.sort_by_key(|database| &database.name);
    let row = |database: &Arc<Database>| {
        let mut row = json!({"iox::database": database.name, "tables": database.table_count});
        if let count @ 1.. = super::tables::other_tables(database).count() {
            row["other_tables"] = count.into();
        }
        if let Some(period) = database.shown_retention() {
            row["retention_period"] = Period(period).to_string().into();
        }
        let tags = BTreeSet::from_iter(database.order().groups().iter().map(|group| &group.tag));
        if !tags.is_empty() {
            row["partition_tags"] = json!(tags);
        }
        database.wanted_tag().into_iter().for_each(|tag| row["wanted_partition_tag"] = tag.into());
        for (quota, key) in QUOTA_KEYS {
            database.quota(quota).into_iter().for_each(|limit| row[key] = limit.into());
        }
        database.write_limit(WriteLimit::Series).inspect(|&it| row["series_limit"] = it.into());
        database.future_limit().inspect(|&it| row["future_limit"] = Period(it).to_string().into());
        row
    };
    Ok(Json(databases.into_iter().map(row).collect()))
}

pub(super) async fn create(State(server): Shared, Document(new): Document<NewDatabase>) -> ApiResult<()> {
    let (session, catalog) = server.door.fresh().await?;
    let name = catalog.stored_name(&new.db).to_owned();
    if catalog.database_named(&name).is_some() {
        return Err(ApiError::conflict(format!("database {name} already exists")));
    }
    create::with_period(&server, &session, Change::EnsureDatabase { name }, new.retention_period).await
}

pub(super) async fn limit(State(server): Shared, Document(new): Document<NewLimits>) -> ApiResult<()> {
    let (session, catalog) = server.door.fresh().await?;
    let (database, most) = (database_named(&catalog, &new.db)?, Limits::default());
    // Writes that name no policy go to the default one, which is a database of its own.
    let default =
        catalog.database_named(&catalog.resolve(&database.name, None)).filter(|it| it.id != database.id);
    let databases = || [database].into_iter().chain(default);
    let given = [
        (Quota::Columns, "columns", new.columns, most.columns_per_table),
        (Quota::Tables, "tables", new.tables, most.tables_per_database),
    ];
    let mut changes = Vec::new();
    for (quota, name, value, most) in given {
        let Some(value) = value else { continue };
        let limit = super::limit_given(name, &value, most as u64)?;
        changes.extend(databases().map(|it| quota.set(it, limit)));
    }
    let series = new.series.map(|it| super::limit_given("series", &it, super::MAX_LIMIT)).transpose()?;
    let future = new.future.as_deref().map(seconds_ahead).transpose()?;
    if changes.is_empty() && series.is_none() && future.is_none() {
        return Err(ApiError::invalid("give a limit on columns, tables, series or future"));
    }
    let is_change = |database: &Database, kind, limit: &Option<u64>| {
        limit.is_some() || catalog.level() >= WRITE_LIMIT.level() || database.write_limit(kind).is_some()
    };
    for database in databases() {
        for (kind, limit) in WriteLimit::ALL.into_iter().zip([series, future]) {
            changes.extend(limit.filter(|it| is_change(database, kind, it)).map(|it| kind.set(database, it)));
        }
    }
    if changes.is_empty() {
        return Ok(());
    }
    let catalog = commit(&session, changes).await?;
    // Until its series are counted, the database takes any.
    if series.flatten().is_some() {
        futures::future::join_all(databases().map(|it| session.limits.count_series(&catalog, it.id))).await;
    }
    Ok(())
}

fn seconds_ahead(text: &str) -> ApiResult<Option<u64>> {
    match humantime::parse_duration(text) {
        _ if text == "none" => Ok(None),
        Ok(period) if period.as_secs() > 0 && period.subsec_nanos() == 0 => Ok(Some(period.as_secs())),
        _ => Err(ApiError::invalid(format!(
            "{text:?} is no limit on future: write one such as 90s, 10min, 2d or none"
        ))),
    }
}

/// Answers with the policies that went with it, the tokens that have lost their grants, and those that still have some.
pub(super) async fn remove(
    State(server): Shared,
    Parameters(Removal { db, keep_tokens, now }): Parameters<Removal>,
) -> ApiResult<Json<Value>> {
    let order = || Dropped { db: db.clone(), ..Dropped::default() };
    let earlier = Earlier::of(&server, &order(), now).await?;
    let (_, before) = server.door.fresh().await?;
    let missing = ApiError::not_found(format!("database not found: {db}"));
    let destroyed = if before.family(&db).next().is_some() {
        if now {
            check_not_in_the_way(&before, &db)?;
        }
        let dropped = drop_family(&server, &db, keep_tokens, now).await?;
        let is_left =
            |id| dropped.catalog.hidden(Scope::Database(id)).is_some_and(|it| goes_with(&it.name, &db));
        // Only policies were there, which an agent has made anew.
        let was_dropped =
            before.database_named(&db).is_none() && before.dropped_databases().any(|(_, it)| *it.name == *db);
        // Or another drop came first. Either way this one is of what is left under the name.
        if now && (was_dropped || before.family(&db).any(|it| is_left(it.id))) {
            purge(&server, order(), missing).await?
        } else {
            dropped
        }
    } else if now && before.dropped_databases().any(|(_, it)| goes_with(&it.name, &db)) {
        // The grants first, so that the request can be sent again until all is done.
        if before.alias_of(&db).is_none() {
            drop_family(&server, &db, keep_tokens, now).await?;
        }
        purge(&server, order(), missing).await?
    } else {
        return check_not_alias(&before, &db).and(Err(missing));
    };
    let [named, kept] = [&before, &destroyed.catalog].map(|catalog| {
        catalog
            .grantees()
            .filter(|token| token.names(&db))
            .map(|token| token.label())
            .collect::<BTreeSet<_>>()
    });
    let policies: Vec<_> = before.policies(&db).map(|(_, policy)| &policy.name).collect();
    Ok(earlier.answer(
        &destroyed,
        json!({"policies": policies, "tokens_changed": &named - &kept, "tokens_kept": kept}),
    ))
}

/// Where only new policies have a name and keep its dropped database from coming back, a final drop may mean either.
fn check_not_in_the_way(catalog: &Catalog, name: &str) -> ApiResult<()> {
    let dropped = |name| catalog.dropped_databases().filter(move |it| *it.1.name == *(name as &str));
    let originals = Vec::from_iter(dropped(name).filter_map(|it| catalog.database(it.0.database()?)));
    let blocker = catalog.policies(name).find(|(policy, it)| {
        dropped(&it.name).next().is_some() || originals.iter().any(|it| it.rollup_named(policy).is_some())
    });
    match blocker.filter(|_| !originals.is_empty() && catalog.database_named(name).is_none()) {
        None => Ok(()),
        Some((_, it)) => Err(ApiError::conflict(format!(
            "nothing was dropped: {name} can still be brought back, and a new {0} is in its way; drop {0} for good \
             first, and then either undrop {name} or drop it for good",
            it.name
        ))),
    }
}

/// Drops whichever there are of a database, its policies and the grants on them, in one commit.
pub(in crate::routes) async fn drop_family(
    server: &Server,
    name: &str,
    keep_tokens: bool,
    at_once: bool,
) -> ApiResult<Destroyed> {
    for _ in 0..MAX_LOOKUPS {
        if let Some(destroyed) = try_to_drop_family(server, name, keep_tokens, at_once).await? {
            return Ok(destroyed);
        }
    }
    Err(ApiError::conflict("nothing was dropped: others keep dropping this database and bringing it back"))
}

/// Gives `None` if one of the databases has lost its name since it was looked up.
async fn try_to_drop_family(
    server: &Server,
    name: &str,
    keep_tokens: bool,
    at_once: bool,
) -> ApiResult<Option<Destroyed>> {
    let (session, mut catalog) = server.door.fresh().await?;
    check_not_alias(&catalog, name)?;
    let is_empty = catalog.family(name).next().is_none();
    if is_empty && (keep_tokens || !catalog.grantees().any(|token| token.names(name))) {
        return Ok(Some(Destroyed { catalog, until: None }));
    }
    let changes = |catalog: &Catalog| catalog.drop_family(name, keep_tokens).map_err(ApiError::conflict);
    changes(&catalog)?;
    // A drop goes by an ID, and is undone by it. Policies and grants can be there without their database.
    if catalog.database_named(name).is_none() {
        catalog = commit(&session, Change::EnsureDatabase { name: name.into() }).await?;
    }
    // One that only takes grants is final, or an undrop would find it in place of an earlier one with rows.
    let is_final = at_once || is_empty && catalog.family(name).all(|database| !database.has_tables());
    // Without a deed, an older coordinator would refuse the second copy of a drop for its hint.
    let named =
        Vec::from_iter(catalog.family(name).map(|it| it.id).filter(|_| catalog.level() >= DEED.level()));
    let sequence = catalog.sequence();
    let hints = named.iter().map(|&id| Hint::ResolvedAt { sequence }.on(id));
    let earlier = if at_once { catalog.purge_dropped_policies(name) } else { Vec::new() };
    let hinted = hints.chain(changes(&catalog)?).chain(earlier).collect();
    let was_overtaken = || named.iter().any(|&id| session.log.current().invalidated_since(id, sequence));
    match destroy(server, &session, hinted, is_final).await {
        Err(refusal) if refusal.status == StatusCode::NOT_FOUND && was_overtaken() => Ok(None),
        destroyed => destroyed.map(Some),
    }
}

/// Whoever drops `db/autogen` may mean one policy, or the database of that name which an earlier try has dropped.
fn check_not_alias(catalog: &Catalog, name: &str) -> ApiResult<()> {
    catalog.alias_of(name).map_or(Ok(()), |database| {
        Err(ApiError::invalid(format!(
            "{name} is the database {database} itself: drop it by that name, which drops its other policies too"
        )))
    })
}
