//! The steps of `windlass standby rejoin`: three at the site that returns, and two at the primary.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use serde::Deserialize;
use windlass_base::DatabaseId;
use windlass_catalog::wire::Wire;
use windlass_catalog::{Change, Deed, Withdrawal, Withdrawn};
use windlass_door::{Caller, commit_unsigned, new_deed, note_deed, timestamp};
use windlass_standby::stranded::{
    self, Due, Figures, Merge, Owed, REPEAT_ERASURE, REPEAT_REVOCATION, Stranded, Whole,
};

use super::Shared;
use super::configure::retention::settled_time;
use super::input::Parameters;
use super::standby::failed;
use crate::Server;
use crate::api::sites::{
    LinesView, MergedView, OlderWithdrawals, StrandedDatabase, StrandedFigures, StrandedView,
    UNREADABLE_WITHDRAWALS, WholeTable, WithdrawnView,
};
use crate::error::{ApiError, ApiResult};

/// Every node holds the latest deeds.
const MAX_DETAIL_BYTES: usize = 256;

pub(super) fn routes() -> Router<Arc<Server>> {
    Router::new()
        .route("/api/standby/meet", post(meet))
        .route("/api/standby/stranded", get(lines))
        .route("/api/standby/withdraw", post(withdraw))
        .route("/api/standby/merge", post(merge))
        .route("/api/standby/rejoin", post(rejoin))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Of {
    of: String,
    /// The caller has dealt with what came after the fork.
    #[serde(default)]
    discard: bool,
}

/// Null if the histories have not parted.
async fn meet(
    State(server): Shared,
    Parameters(Of { of, .. }): Parameters<Of>,
) -> ApiResult<Json<Option<StrandedView>>> {
    if !server.door.node.site().meet(&of).await.map_err(failed)?.has_parted {
        return Ok(Json(None));
    }
    let session = server.door.session().await?;
    let Stranded { fork, databases, dropped, copies, deeds, rest, withdrawals } =
        stranded::survey(&session.log, session.shards.streams()).await.map_err(failed)?;
    let order = |Deed { time, token, action, database, table, detail, .. }| {
        let words = [action, database, table, detail].into_iter().filter(|word| !word.is_empty());
        format!("{} by {token}: {}", timestamp(time), Vec::from_iter(words).join(" "))
    };
    let assets = rest.tables.iter().filter(|it| !it.has_time);
    let assets = assets.map(|it| format!("rows of {}.{}, a table without time", it.database, it.table));
    let older = Withdrawal::in_older_form(&withdrawals);
    Ok(Json(Some(StrandedView {
        term: fork.term,
        since: timestamp(fork.as_of),
        databases: databases
            .into_iter()
            .map(|(name, id)| StrandedDatabase {
                is_copy: copies.contains(&name),
                name,
                shared_id: id.map(|it| it.0),
                dropped_id: None,
            })
            .collect(),
        new_tokens: deeds
            .iter()
            .filter(|it| it.action == "create token")
            .map(|it| it.detail.clone())
            .collect(),
        changes: deeds.into_iter().map(order).chain(assets).collect(),
        withdrawals: (!withdrawals.is_empty()).then(|| hex::encode(withdrawals.encode())),
        older_withdrawals: (older != withdrawals).then(|| OlderWithdrawals {
            withdrawals: hex::encode(older.encode()),
            lack_periods: older.len() < withdrawals.len(),
        }),
        dropped: Vec::from_iter(dropped.into_iter().map(|(name, id, is_shared)| StrandedDatabase {
            name,
            shared_id: is_shared.then_some(id.0),
            is_copy: false,
            dropped_id: Some(id.0),
        })),
        whole_tables: Vec::from_iter(
            rest.tables.into_iter().map(|Whole { database, table, has_time }| WholeTable {
                database,
                table,
                has_time,
            }),
        ),
        figures: Vec::from_iter(rest.figures.into_iter().map(
            |Figures { database, table, rollup, width, before }| StrandedFigures {
                database,
                table,
                rollup,
                width,
                before,
            },
        )),
        out_of_reach: rest.out_of_reach,
    })))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Since {
    db: String,
    dropped_id: Option<u32>,
    cursor: Option<String>,
}

async fn lines(
    State(server): Shared,
    Parameters(Since { db, dropped_id, cursor }): Parameters<Since>,
) -> ApiResult<Json<LinesView>> {
    let session = server.door.session().await?;
    let found = stranded::lines(&session.log, &session.feeds, (&db, dropped_id.map(DatabaseId)), cursor)
        .await
        .map_err(failed)?;
    Ok(Json(LinesView { lines: String::from_utf8_lossy(&found.text).into(), cursor: found.next }))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Following {
    term: u32,
    erase: bool,
    /// The stranded rows are here, so what the promotion has kept in their place can go.
    #[serde(default)]
    reprieved: bool,
}

async fn withdraw(
    State(server): Shared,
    Parameters(Following { term, erase, reprieved }): Parameters<Following>,
    request: Request,
) -> ApiResult<Json<WithdrawnView>> {
    let body = server.door.bodies.read(false, request.into_body()).await?;
    let withdrawals = hex::decode(&*body).ok().and_then(|bytes| Vec::decode(&bytes).ok());
    let withdrawals: Vec<Withdrawal> =
        withdrawals.ok_or_else(|| ApiError::invalid(UNREADABLE_WITHDRAWALS))?;
    let (session, _) = server.door.before_change().await?;
    let owed = if reprieved { Owed::Reprieved } else { Owed::Unmade };
    // No revocation waits for the clocks.
    let has_periods =
        withdrawals.iter().any(|it| matches!(it.what, Withdrawn::Period { .. } | Withdrawn::Expired(_)));
    let now = if has_periods { settled_time(&session).await? } else { 0 };
    let mut due = stranded::due(&session.log, term, withdrawals, owed, (server.door.env.random(), now))
        .await
        .map_err(failed)?;
    // So that no erasure which is refused keeps a token alive.
    due.sort_by_key(|it| !it.is_revocation);
    let mut view = WithdrawnView { revoked: Vec::new(), erasures: Vec::new() };
    for it in due {
        let (list, text, action) = match it.is_revocation {
            true => (&mut view.revoked, it.detail.clone(), REPEAT_REVOCATION),
            false => (&mut view.erasures, it.to_string(), REPEAT_ERASURE),
        };
        list.push(text);
        let Due { is_revocation, intents, database, table, detail } = it;
        for mut changes in intents.into_iter().filter(|_| is_revocation || erase) {
            let (database, table) = (database.clone(), table.clone());
            let detail = detail[..detail.floor_char_boundary(MAX_DETAIL_BYTES)].into();
            changes.push(Change::Record(Deed { database, table, detail, ..new_deed(action) }));
            match commit_unsigned(&session, changes).await {
                // An earlier one has taken what it was to erase from.
                Err(error) if error.status == StatusCode::NOT_FOUND => {}
                outcome => _ = outcome?,
            }
        }
    }
    Ok(Json(view))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Target {
    db: String,
    term: u32,
    shared_id: Option<u32>,
}

async fn merge(
    State(server): Shared,
    Extension(caller): Extension<Caller>,
    Parameters(into): Parameters<Target>,
    request: Request,
) -> ApiResult<Json<MergedView>> {
    let (session, text) =
        (server.door.open_session().await?, server.door.bodies.read(false, request.into_body()).await?);
    let (log, feeds, receiver) = (&session.log, &session.feeds, &session.receiver);
    let (shared, (_, catalog)) = (into.shared_id.map(DatabaseId), server.door.fresh().await?);
    let renamed =
        shared.and_then(|id| catalog.database(id)).filter(|it| !it.is_hidden() && *it.name != *into.db);
    let renamed = renamed.map(|it| it.name.to_string());
    let database = renamed.as_deref().unwrap_or(&into.db);
    let merge = Merge {
        log,
        feeds,
        receiver,
        term: into.term,
        database,
        shared,
        is_allowed: &|catalog| caller.confirm(&session, catalog).is_ok(),
    };
    let merged = merge.lines(&text).await;
    // The lines that are left tell of this site's rows.
    caller.confirm(&session, &log.current())?;
    let merged = merged.map_err(failed)?;
    if merged.written > 0 {
        note_deed(log, "merge stranded rows", database, format!("{} rows", merged.written)).await;
    }
    Ok(Json(MergedView {
        written: merged.written,
        left: String::from_utf8_lossy(&merged.left).into(),
        reason: merged.reason,
        renamed,
    }))
}

async fn rejoin(
    State(server): Shared,
    Extension(caller): Extension<Caller>,
    Parameters(Of { of, discard }): Parameters<Of>,
) -> ApiResult<()> {
    let meeting = server.door.node.site().meet(&of).await.map_err(failed)?;
    if meeting.has_parted && !discard {
        return Err(ApiError::conflict(
            "this site may have rows that the primary lacks: use `windlass standby rejoin`",
        ));
    }
    server.door.confirm(&caller, Duration::ZERO).await?;
    server.door.node.site().rejoin(meeting).await.map_err(failed)
}
