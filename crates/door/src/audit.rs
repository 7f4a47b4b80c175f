//! Noting who asked for each change to the catalog, in the same commit as the change.

use std::net::SocketAddr;
use std::time::Duration;

use tokio::time::timeout;
use windlass_base::{ColumnId, DatabaseId, TableId};
use windlass_catalog::records::{
    DATABASE_LIMIT, DEFAULT_POLICY, GROUP, HOLD, PARTITION_TAG, ROLL, TOKEN_LIMIT, UNDO_OFFER, WRITE_LIMIT,
};
use windlass_catalog::{
    Catalog, Change, Deed, DescentStep, GraftKind, Grant, Intent, PastChange, Quota, RollupChange, RowFilter,
    Scope, Token, TokenLimit,
};
use windlass_log::Log;

use crate::access::Caller;
use crate::times::{Period, timestamp};
use crate::{AccessLog, Activity, CATALOG_PATIENCE, Door, Entry, StatusCode, Visit};

/// Every node holds the latest deeds, so each text in one is cut to about this.
const MAX_TEXT_BYTES: usize = 256;

tokio::task_local! {
    static AUTHOR: Author;
}

struct Author {
    caller: Caller,
    address: Option<SocketAddr>,
    /// It has only its author filled in.
    deed: Deed,
    log: AccessLog,
}

/// Runs `work`, and puts down to `caller` the changes that it commits.
pub async fn on_behalf_of<T>(
    door: &Door,
    caller: &Caller,
    address: Option<SocketAddr>,
    work: impl Future<Output = T>,
) -> T {
    let token = if let Caller::Scoped(token) = caller { token.name.clone() } else { String::new() };
    let from = address.map(|address| address.to_string()).unwrap_or_default();
    let deed = Deed { time: door.env.wall_nanos(), token, address: from, ..Deed::default() };
    AUTHOR.scope(Author { caller: caller.clone(), address, deed, log: door.log.clone() }, work).await
}

/// The access log's entry for some changes that are about to be committed, if they have a deed.
pub(crate) fn entry_of(changes: &[Change], catalog: &Catalog) -> Visit {
    let Some(deed) =
        changes.iter().find_map(|it| if let Change::Record(deed) = it { Some(deed) } else { None })
    else {
        return Visit::default();
    };
    let token = |change: &Change| match change {
        Change::CreateToken(token) | Change::CreateTokenWithTerms { token, .. } => Some(token.name.clone()),
        Change::RevokeToken { hash } => Some(catalog.token_as_listed(hash).filter(|it| !it.is_group())?.name),
        Change::Attach(record) if record.id == TOKEN_LIMIT => {
            Some(catalog.token_as_listed(&TokenLimit::set_by(record)?.0)?.name)
        }
        _ => None,
    };
    let step = |author: &Author| {
        author.log.step(|request| Entry {
            who: if deed.token.is_empty() { author.caller.name() } else { &deed.token }.into(),
            address: author.address.map(|it| it.ip().to_canonical()),
            database: Entry::text(&deed.database),
            table: Entry::text(&deed.table),
            token: Entry::text(&changes.iter().find_map(token).unwrap_or_default()),
            detail: deed.detail.clone(),
            query: request.query,
            request: request.request,
            ..Entry::new(Activity::Change, &deed.action, request.protocol)
        })
    };
    AUTHOR.try_with(step).unwrap_or_default()
}

/// Who asks, if its token could lapse. That is checked before each commit, since a request's body or its earlier
/// statements may have outlasted the token.
pub(crate) fn lapsing_author() -> Option<Caller> {
    AUTHOR.try_with(|it| it.caller.clone()).ok().filter(|caller| matches!(caller, Caller::Scoped(_)))
}

/// Notes an order that is carried out by other means than [`crate::commit`], once it has taken effect.
pub async fn note_deed(log: &Log, action: &str, database: &str, detail: String) {
    commit_deed(log, Deed { database: database.into(), detail, ..new_deed(action) }).await;
}

/// One of the request's author.
pub fn new_deed(action: &str) -> Deed {
    let author = AUTHOR.try_with(|it| it.deed.clone()).unwrap_or_default();
    Deed { nonce: rand::random(), action: action.into(), ..author }
}

/// As [`note_deed`]. It adds nothing if the catalog has that deed.
pub async fn commit_deed(log: &Log, deed: Deed) {
    entry_of(&[Change::Record(deed.clone())], &log.current()).end(StatusCode::OK);
    if !matches!(timeout(CATALOG_PATIENCE, log.commit(Change::Record(deed.clone()))).await, Ok(Ok(_))) {
        tracing::warn!(?deed, "an order may be missing from the audit trail");
    }
}

/// Adds its deed to an intent, and says what the intent does.
pub(crate) async fn sign(log: &Log, mut intent: Intent) -> (Intent, String) {
    let (catalog, author) = (log.current(), AUTHOR.try_with(|it| it.deed.clone()).ok());
    let mut deed = author.clone().unwrap_or_default();
    let is_offer = |change: &Change| matches!(change, Change::Attach(note) if note.id == UNDO_OFFER);
    for change in intent.changes.iter().filter(|change| !change.is_bookkeeping() && !is_offer(change)) {
        let Described { action, scope, detail } = describe(change, &catalog);
        let [database, table, column] = match change {
            Change::EnsureDatabase { name } => [name.clone(), String::new(), String::new()],
            Change::EnsureTable { database, table, .. } => [database.clone(), table.clone(), String::new()],
            _ => names(log, &catalog, scope).await,
        };
        let texts = [
            (&mut deed.action, action.into()),
            (&mut deed.database, database),
            (&mut deed.table, table),
            (&mut deed.detail, format!("{column} {detail}").trim().into()),
        ];
        texts.into_iter().for_each(|(list, text)| add_once(list, text));
    }
    let words = [&*deed.action, &deed.database, &deed.table, &deed.detail];
    let what = words.into_iter().filter(|word| !word.is_empty()).collect::<Vec<_>>().join(" ");
    if author.is_some() {
        intent.changes.push(Change::Record(Deed { nonce: rand::random(), ..deed }));
    }
    (intent, what)
}

fn add_once(list: &mut String, text: String) {
    if text.is_empty() || list.ends_with('…') || list.split(", ").any(|listed| listed == text) {
        return;
    }
    *list = if list.is_empty() { text } else { format!("{list}, {text}") };
    if list.len() > MAX_TEXT_BYTES {
        *list = format!("{}…", &list[..list.floor_char_boundary(MAX_TEXT_BYTES)]);
    }
}

/// The names of a scope's database, table and column, or those that they had if they are dropped.
async fn names(log: &Log, catalog: &Catalog, scope: Scope) -> [String; 3] {
    let dropped = |scope| catalog.hidden(scope).map(|hidden| hidden.name.to_string());
    let database = |id| dropped(Scope::Database(id)).or_else(|| Some(catalog.database(id)?.name.to_string()));
    let schema = match scope.table() {
        Some((database, table)) => log.table_by_id(database, table).await.ok().flatten(),
        None => None,
    };
    let column =
        |id: ColumnId| dropped(scope).or_else(|| Some(schema.as_ref()?.column_by_id(id)?.name.into()));
    [
        scope.database().and_then(database),
        schema.as_ref().map(|it| it.name.to_string()),
        scope.column().and_then(column),
    ]
    .map(Option::unwrap_or_default)
}

struct Described {
    action: &'static str,
    scope: Scope,
    detail: String,
}

fn describe(change: &Change, catalog: &Catalog) -> Described {
    let within = |database: DatabaseId, table: Option<TableId>| {
        table.map_or(Scope::Database(database), |table| Scope::Table(database, table))
    };
    let by_kind = |scope: Scope, [database, table, field]: [&'static str; 3]| match scope {
        Scope::Column(..) => field,
        Scope::Table(..) => table,
        Scope::Database(_) | Scope::Cluster => database,
    };
    let dropped = |scope, detail: String| {
        (by_kind(scope, ["drop database", "drop table", "drop field"]), scope, detail)
    };
    let retain = |database, table: Option<TableId>, period: Option<Duration>, how: &str| {
        let unset = if table.is_some() { "inherit" } else { "forever" };
        let period = period.map_or(unset.into(), |period| Period(period).to_string());
        ("set retention", within(database, table), period + how)
    };
    let created = |token: &Token| ("create token", Scope::Cluster, token.name.clone());
    const FINAL: &str = "(final)";
    let (action, scope, detail) = match *change {
        Change::EnsureDatabase { .. } => ("create database", Scope::Cluster, String::new()),
        Change::EnsureTable { .. } => ("create table", Scope::Cluster, String::new()),
        Change::Hide { scope, .. } => dropped(scope, String::new()),
        Change::Purge { scope, .. } => dropped(scope, FINAL.into()),
        Change::DropDatabase { database } | Change::DropDatabaseAndGrants { database } => {
            dropped(Scope::Database(database), FINAL.into())
        }
        Change::DropTable { database, table } => dropped(Scope::Table(database, table), FINAL.into()),
        Change::DropField { database, table, column } => {
            dropped(Scope::Column(database, table, column), FINAL.into())
        }
        Change::DropFields { database, table, ref columns } => {
            ("drop field", Scope::Table(database, table), format!("{} fields {FINAL}", columns.len()))
        }
        Change::Unhide { scope, ref name } => {
            (by_kind(scope, ["undrop database", "undrop table", "undrop field"]), scope, format!("as {name}"))
        }
        Change::RenameField { database, table, column, ref name } => {
            ("rename field", Scope::Column(database, table, column), format!("to {name}"))
        }
        Change::SetRetention { database, table, retention, .. } => retain(database, table, retention, ""),
        Change::Shorten { database, table, shortening } => {
            retain(database, table, shortening.retention, " (can be undone)")
        }
        Change::DeleteRows { database, table, ref rows, .. } => {
            let from = (rows.first > i64::MIN).then(|| format!("from {}", timestamp(rows.first)));
            let to = (rows.last < i64::MAX).then(|| format!("to {}", timestamp(rows.last)));
            let tags = rows.tags.iter().map(|(_, value)| match value.as_str() {
                RowFilter::ANY_VALUE => "with any value of a tag".into(),
                _ => format!("tagged {value}"),
            });
            let words: Vec<_> = from.into_iter().chain(to).chain(tags).collect();
            ("delete rows", Scope::Table(database, table), words.join(" "))
        }
        Change::Past(ref change) if let PastChange::Graft { database, ref graft } = **change => {
            match graft.kind {
                GraftKind::Undelete { table, .. } => {
                    ("undelete rows", Scope::Table(database, table), String::new())
                }
                GraftKind::Restore => {
                    let source = catalog.database(graft.source).map_or("", |it| it.name.trim());
                    (
                        "restore database",
                        Scope::Database(database),
                        format!("from {source} at entry {}", graft.below),
                    )
                }
            }
        }
        Change::CreateToken(ref token) | Change::CreateTokenWithTerms { ref token, .. } => created(token),
        Change::RevokeToken { ref hash }
            if let Some(group) = catalog.token_as_listed(hash).filter(Token::is_group) =>
        {
            ("remove group", Scope::Cluster, group.name)
        }
        Change::Attach(ref record)
            if record.id == GROUP
                && let Some(group) = Token::read(GROUP, &record.body) =>
        {
            let granted = |(action, is_granted): (&str, fn(&Grant) -> bool)| {
                let names = group.grants.iter().filter(|it| is_granted(it));
                String::from_iter(
                    names.map(|it| format!("; {action} {}", it.database.as_deref().unwrap_or("*"))),
                )
            };
            let grants = granted(("read", |it| it.read)) + &granted(("write", |it| it.write));
            ("set group", Scope::Cluster, format!("{}{grants}", group.name))
        }
        Change::RevokeToken { ref hash } => (
            "revoke token",
            Scope::Cluster,
            catalog.token_as_listed(hash).map(|it| it.name).unwrap_or_default(),
        ),
        Change::Attach(ref record) if [DATABASE_LIMIT, WRITE_LIMIT].contains(&record.id) => {
            ("limit", record.scope, Quota::describe(record))
        }
        Change::Attach(ref record)
            if record.id == TOKEN_LIMIT
                && let Some((hash, limit, to)) = TokenLimit::set_by(record) =>
        {
            let name = catalog.token_as_listed(&hash).map_or("the new token".into(), |it| it.name);
            let to = to.map_or("none".into(), |it| it.to_string());
            ("limit token", Scope::Cluster, format!("{name}: {} {to}", limit.name()))
        }
        Change::Attach(ref record) if record.id == PARTITION_TAG => {
            let action = if record.tombstone { "clear partition tag" } else { "set partition tag" };
            (action, record.scope, String::from_utf8_lossy(&record.body).into())
        }
        Change::Attach(ref record) if record.id == DEFAULT_POLICY => {
            ("set default policy", record.scope, String::new())
        }
        Change::Attach(ref record) if record.id == HOLD => {
            let action = if record.tombstone { "resume upgrade" } else { "hold upgrade" };
            (action, Scope::Cluster, String::from_utf8_lossy(&record.key).into())
        }
        Change::Attach(ref record) if record.id == windlass_catalog::records::CORDON => {
            let action = if record.tombstone { "uncordon" } else { "cordon" };
            (action, Scope::Cluster, String::from_utf8_lossy(&record.key).into())
        }
        Change::Attach(ref record) if record.id == ROLL => {
            let roll = serde_json::from_slice(&record.body).ok();
            ("roll", Scope::Cluster, roll.as_ref().map(windlass_roll::Roll::summary).unwrap_or_default())
        }
        Change::Attach(ref record) if record.skip_safe => ("describe", record.scope, String::new()),
        Change::Rollup { database, ref change } => {
            let name =
                |id| catalog.database(database).and_then(|it| Some(it.rollup(id)?.terms.name.to_string()));
            let (action, detail) = match *change {
                RollupChange::Create { ref terms, .. } => (
                    "create rollup",
                    format!("{} every {}", terms.name, humantime::format_duration(terms.every)),
                ),
                RollupChange::Hide { id, .. } => ("drop rollup", name(id).unwrap_or_default()),
                RollupChange::Destroy { id, .. } => {
                    ("drop rollup", format!("{} {FINAL}", name(id).unwrap_or_default()))
                }
                RollupChange::Unhide { ref name, .. } => ("undrop rollup", format!("as {name}")),
                RollupChange::Close { .. } | RollupChange::Seal { .. } => ("other", format!("{change:?}")),
            };
            (action, Scope::Database(database), detail)
        }
        Change::Hold => ("hold upgrade", Scope::Cluster, String::new()),
        Change::Resume => ("resume upgrade", Scope::Cluster, String::new()),
        Change::Raise { level, .. } => ("finalize upgrade", Scope::Cluster, format!("level {level}")),
        Change::Descend(DescentStep::Begin { to }) => ("lower level", Scope::Cluster, format!("level {to}")),
        Change::Descend(DescentStep::Abandon { .. }) => ("abandon lowering", Scope::Cluster, String::new()),
        Change::Forget { ref name } => ("forget node", Scope::Cluster, name.clone()),
        _ => ("other", Scope::Cluster, format!("{change:?}")),
    };
    Described { action, scope, detail }
}
