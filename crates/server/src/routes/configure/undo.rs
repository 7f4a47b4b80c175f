//! Destroying data in a way that can be undone for a while, and undoing that.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::timeout;
use windlass_catalog::{Catalog, Change, ColumnSet, Database, Hint, Scope, goes_with};
use windlass_door::{CATALOG_PATIENCE, Period, commit, patiently, timestamp};
use windlass_node::Session;

use super::{database_named, find_table};
use crate::Server;
use crate::error::{ApiError, ApiResult};
use crate::routes::Shared;
use crate::routes::input::Document;

/// A database, one of its tables or rollups, or some fields of a table.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Dropped {
    pub db: String,
    pub table: Option<String>,
    pub field: Option<String>,
    pub r#match: Option<String>,
    pub rollup: Option<String>,
    /// The name to bring it back under, if not its own.
    pub r#as: Option<String>,
}

/// What was committed.
pub(in crate::routes) struct Destroyed {
    pub catalog: Arc<Catalog>,
    /// The wall time until which it can be undone, if it can.
    pub until: Option<i64>,
}

impl Destroyed {
    /// `answer`, with whether and how long the change can be undone.
    pub fn answer(&self, mut answer: Value) -> Json<Value> {
        answer["undo_until"] = self.until.map(timestamp).into();
        Json(answer)
    }
}

/// Commits changes together. Unless `at_once`, those that destroy data take the form that can be undone, if any.
pub(super) async fn destroy(
    server: &Server,
    session: &Session,
    changes: Vec<Change>,
    at_once: bool,
) -> ApiResult<Destroyed> {
    let catalog = session.log.current();
    let sequels: Vec<_> = changes.iter().flat_map(|change| catalog.inheritances_due(change)).collect();
    let can_wait = changes.iter().any(|change| catalog.undoable(change, 0).is_some());
    let period = |change: &Change| match *change {
        Change::SetRetention { database, table, .. } if !change.is_for_created() => Some((database, table)),
        _ => None,
    };
    let sets_period = changes.iter().find_map(period).is_some();
    if at_once || session.undo_window.is_zero() || !can_wait && !sets_period {
        // A drop that is final only for its size leaves whole what can still be brought back.
        let is_meant_final = at_once || session.undo_window.is_zero();
        let confined = |change: &Change| match *change {
            Change::DropField { database, table, .. } | Change::DropFields { database, table, .. }
                if !is_meant_final =>
            {
                vec![Hint::OnlyTable { table }.on(database), change.clone()]
            }
            _ => vec![change.clone()],
        };
        let changes: Vec<_> = changes.iter().flat_map(confined).chain(sequels).collect();
        return Ok(Destroyed { catalog: commit(session, changes).await?, until: None });
    }
    // The latest of the three, since a slow clock would cut the time short.
    let settled = timeout(CATALOG_PATIENCE, session.shards.settled_time()).await.ok().and_then(Result::ok);
    let now =
        server.door.env.wall_nanos().max(settled.unwrap_or(i64::MIN)).max(session.shards.clock().for_cuts());
    let until = now.saturating_add(i64::try_from(session.undo_window.as_nanos()).unwrap_or(i64::MAX));
    let hinted = |change: &Change| {
        let hint = period(change).map(|(database, _)| Hint::Undoable { until }.on(database));
        hint.into_iter().chain([change.clone()]).collect()
    };
    let deferred = |change: &Change| catalog.undoable(change, until).unwrap_or_else(|| hinted(change));
    let in_form = |form: &dyn Fn(&Change) -> Vec<Change>| {
        Vec::from_iter(changes.iter().flat_map(form).chain(sequels.clone()))
    };
    let (deferred, hinted) = (in_form(&deferred), in_form(&hinted));
    let (catalog, can_wait) = match commit(session, deferred).await {
        // The coordinator finds it no shortening, since the period has just changed.
        Err(refusal) if refusal.status == StatusCode::BAD_REQUEST && can_wait && sets_period => {
            (commit(session, hinted).await?, false)
        }
        committed => (committed?, can_wait),
    };
    // A period that is set a second time keeps its first deadline.
    let shortening =
        changes.iter().find_map(period).and_then(|(id, table)| catalog.database(id)?.shortening(table));
    Ok(Destroyed { catalog, until: shortening.map(|it| it.until).or(can_wait.then_some(until)) })
}

/// What was dropped under a name before a final drop. That spares it if something else has the name, since it may be meant to
/// free the name for an undrop. So its answer must say what is left.
#[derive(Default)]
pub(super) struct Earlier(Vec<Scope>);

impl Earlier {
    /// Asked before the drop: a failure afterwards would have that sent again, which destroys them.
    pub async fn of(server: &Server, named: &Dropped, is_final: bool) -> ApiResult<Self> {
        if !is_final {
            return Ok(Self::default());
        }
        match doomed(server, named).await {
            Ok((_, found, _)) => Ok(Self(found.into_iter().map(|it| it.1).collect())),
            Err(missing) if missing.status == StatusCode::NOT_FOUND => Ok(Self::default()),
            Err(failure) => Err(failure),
        }
    }

    /// [`Destroyed::answer`], with how many of them can still be brought back, if any can.
    pub fn answer(&self, destroyed: &Destroyed, answer: Value) -> Json<Value> {
        with_spared(
            destroyed.answer(answer),
            self.0.iter().filter(|&&it| !is_gone(&destroyed.catalog, it)).count(),
        )
    }
}

pub(super) fn with_spared(mut answer: Json<Value>, count: usize) -> Json<Value> {
    if count > 0 {
        answer["spared"] = count.into();
    }
    answer
}

fn is_gone(catalog: &Catalog, scope: Scope) -> bool {
    catalog.is_destroyed(scope)
        || scope.table().is_some_and(|(id, table)| catalog.is_table_dropped(id, table))
}

/// What was dropped under a name, a database's policies too, and the changes that destroy it.
async fn doomed(server: &Server, named: &Dropped) -> ApiResult<(Arc<Session>, Vec<Found>, Vec<Change>)> {
    let (session, catalog, mut found) = find(server, named).await?;
    let mut changes: Vec<_> = found.iter().map(|&(_, scope, until)| Change::Purge { scope, until }).collect();
    if let Dropped { db, table: Some(name), field: None, r#match: None, .. } = named {
        for (scope, change) in in_dropped_databases(&session, &catalog, db, name).await? {
            found.push((name.as_str().into(), scope, i64::MAX));
            changes.push(change);
        }
    }
    Ok((session, found, changes))
}

/// Destroys at once what was dropped under a name earlier. Fails with `missing` if there is none.
pub(super) async fn purge(server: &Server, named: Dropped, missing: ApiError) -> ApiResult<Destroyed> {
    let (session, found, mut changes) = doomed(server, &named).await?;
    if changes.is_empty() {
        return Err(missing);
    }
    if let Some(table) = found[0].1.table() {
        changes.extend(named.r#match.iter().map(|pattern| Change::drop_from_namesakes(table, pattern)));
        changes.extend(named.field.iter().map(|name| Change::drop_field_from_namesakes(table, name)));
    }
    let catalog = commit(&session, changes).await?;
    match found.iter().find(|&&(_, scope, _)| !is_gone(&catalog, scope)) {
        Some((name, ..)) => {
            Err(ApiError::conflict(format!("{name} has just been brought back, and was not destroyed")))
        }
        None => Ok(Destroyed { catalog, until: None }),
    }
}

/// The tables `name` of the dropped databases `db`, each with the change that destroys it.
async fn in_dropped_databases(
    session: &Session,
    catalog: &Catalog,
    db: &str,
    name: &str,
) -> ApiResult<Vec<(Scope, Change)>> {
    let namesakes = catalog.dropped_databases().filter(|it| *it.1.name == *db);
    let namesakes = namesakes.filter_map(|it| catalog.database(it.0.database()?));
    let (namesakes, mut all) =
        (Vec::from_iter(namesakes.filter(|it| it.is_whole_at(catalog.sequence()))), Vec::new());
    for found in namesakes {
        let dropped = found.hidden().filter(|it| matches!(it.0, Scope::Table(..)) && *it.1.name == *name);
        all.extend(dropped.map(|(scope, it)| (scope, Change::Purge { scope, until: it.until })));
        let (database, listed) = (found.id, patiently(session.log.tables(found.id)).await?.get(name));
        all.extend(
            listed.map(|table| (Scope::Table(database, table), Change::DropTable { database, table })),
        );
    }
    Ok(all)
}

/// Brings back what the last drop took of what fits, and with a database its policies.
pub(super) async fn undrop(
    State(server): Shared,
    Document(named): Document<Dropped>,
) -> ApiResult<Json<Value>> {
    match &named {
        Dropped { db, rollup: Some(rollup), table: None, field: None, r#match: None, r#as } => {
            return super::rollups::undrop(&server, db, rollup, r#as.as_deref()).await;
        }
        Dropped { rollup: Some(_), .. } => {
            return Err(ApiError::invalid("name a rollup or a table, not both"));
        }
        _ => {}
    }
    let (session, catalog, mut found) = find(&server, &named).await?;
    found.retain(|(name, ..)| named.table.is_some() || **name == *named.db);
    // A restore begins as a dropped database, which nobody can bring back.
    let is_whole = |id| catalog.database(id).is_some_and(|it| it.is_whole_at(catalog.sequence()));
    found.retain(|(_, scope, _)| scope.database().is_some_and(is_whole));
    let last = found.iter().map(|&(_, scope, _)| catalog.drop_order(scope)).max();
    found.retain(|&(_, scope, _)| Some(catalog.drop_order(scope)) == last);
    let latest: BTreeMap<_, _> = found.into_iter().map(|(name, scope, _)| (name, scope)).collect();
    if latest.is_empty() {
        let name =
            [&named.r#match, &named.field, &named.table].into_iter().flatten().next().unwrap_or(&named.db);
        return Err(ApiError::not_found(format!(
            "nothing named {name} was dropped that can still be brought back"
        )));
    }
    let unhide = |(name, scope): (Arc<str>, _)| match (scope, named.r#as.as_deref().unwrap_or(&name)) {
        (Scope::Database(database), name) => catalog.undrop_family(database, name),
        (scope, name) => vec![Change::Unhide { scope, name: name.into() }],
    };
    let changes: Vec<_> = latest.into_iter().flat_map(unhide).collect();
    let restored = changes.iter().filter(|change| matches!(change, Change::Unhide { .. })).count();
    commit(&session, changes).await?;
    Ok(Json(json!({"restored": restored})))
}

/// Something that was dropped, with its name and the time until which it can be brought back.
type Found = (Arc<str>, Scope, i64);

/// Each dropped thing that fits. A database's name fits its policies too.
async fn find(server: &Server, named: &Dropped) -> ApiResult<(Arc<Session>, Arc<Catalog>, Vec<Found>)> {
    let (session, catalog) = server.door.fresh().await?;
    let among = |database: &Database, fits: &dyn Fn(Scope, &str) -> bool| -> Vec<_> {
        let fitting = database.hidden().filter(|(scope, hidden)| fits(*scope, &hidden.name));
        fitting.map(|(scope, hidden)| (hidden.name.clone(), scope, hidden.until)).collect()
    };
    let found = match (&named.table, &named.field, &named.r#match) {
        (None, None, None) => {
            let fits = |scope: Scope, name: &str| scope.table().is_none() && goes_with(name, &named.db);
            catalog.databases().flat_map(|database| among(database, &fits)).collect()
        }
        (Some(table), None, None) => {
            let fits = |scope, name: &str| matches!(scope, Scope::Table(..)) && name == table;
            among(database_named(&catalog, &named.db)?, &fits)
        }
        (Some(table), field, pattern) if field.is_none() || pattern.is_none() => {
            let table = find_table(server, &named.db, table).await?.1.id;
            let fits = |scope, name: &str| {
                matches!(scope, Scope::Column(_, id, _) if id == table)
                    && (field.as_deref() == Some(name)
                        || pattern.as_ref().is_some_and(|it| ColumnSet::matches(it, name)))
            };
            among(database_named(&catalog, &named.db)?, &fits)
        }
        _ => {
            return Err(ApiError::invalid(
                "name a database, a table, or a table and either a field or a pattern",
            ));
        }
    };
    Ok((session, catalog, found))
}

/// Everything that can still be undone, the soonest to become final first.
pub(super) async fn list(State(server): Shared) -> ApiResult<Json<Value>> {
    let (session, catalog) = server.door.fresh().await?;
    let mut rows = Vec::new();
    for database in catalog.databases().filter(|it| it.is_whole_at(catalog.sequence())) {
        let name = catalog.hidden(Scope::Database(database.id)).map_or(&database.name, |hidden| &hidden.name);
        let drops = database.hidden().map(|(scope, hidden)| {
            let field = scope.column().map(|_| json!({"field": hidden.name}));
            (scope.table().map(|(_, table)| table), hidden.until, field.unwrap_or_else(|| json!({})))
        });
        let shortenings = database.shortenings().map(|(table, shortening)| {
            let stored = table.map_or(database.retention, |table| database.retention_of(table));
            let earlier = Period(stored.unwrap_or(std::time::Duration::MAX)).to_string();
            (table, shortening.until, json!({"earlier_retention_period": earlier}))
        });
        let rollups = database
            .rollups()
            .iter()
            .filter_map(|rollup| Some((None, rollup.dropped_until?, json!({"rollup": rollup.terms.name}))));
        for (table, until, mut row) in drops.chain(shortenings).chain(rollups).collect::<Vec<_>>() {
            if let Some(table) = table {
                let Some(schema) = patiently(session.log.table_by_id(database.id, table)).await? else {
                    continue;
                };
                row["table"] = json!(schema.name);
            }
            (row["db"], row["undo_until"]) = (json!(name), timestamp(until).into());
            rows.push((until, row));
        }
    }
    rows.sort_by_key(|&(until, _)| until);
    Ok(Json(rows.into_iter().map(|(_, row)| row).collect()))
}
