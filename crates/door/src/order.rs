//! Committing what an operator asks for, so that it does not overtake what is acknowledged after it.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use windlass_catalog::{Catalog, Change, Hint, Intent, Refusal};
use windlass_log::{CommitError, Order};
use windlass_node::Session;

use crate::{CATALOG_PATIENCE, Error, Result, audit, patiently};

pub const MAX_PATIENCE: Duration = Duration::from_secs(600);

tokio::task_local! {
    static PATIENCE: Duration;
}

/// Runs `work` for a client that is ready to wait so long for each of its commits.
pub async fn with_patience<T>(patience: Duration, work: impl Future<Output = T>) -> T {
    PATIENCE.scope(patience.clamp(CATALOG_PATIENCE, MAX_PATIENCE), work).await
}

pub async fn commit(session: &Session, intent: impl Into<Intent>) -> Result<Arc<Catalog>> {
    let mut intent: Intent = intent.into();
    if session.undo_window.is_zero() {
        let deleted_from =
            |it: &Change| if let Change::DeleteRows { database, .. } = *it { Some(database) } else { None };
        intent.changes.extend(intent.changes.iter().find_map(deleted_from).map(|it| Hint::Final.on(it)));
    }
    let (intent, what) = patiently(async { Ok(audit::sign(&session.log, intent).await) }).await?;
    give(session, intent, what).await
}

pub async fn commit_unsigned(session: &Session, intent: impl Into<Intent>) -> Result<Arc<Catalog>> {
    give(session, intent.into(), "a step of a roll".into()).await
}

pub(crate) async fn give(session: &Session, intent: Intent, what: String) -> Result<Arc<Catalog>> {
    let entry = audit::entry_of(&intent.changes, &session.log.current());
    entry.around(order(session, intent, what), |it| (it.status, &it.message)).await
}

async fn order(session: &Session, intent: Intent, what: String) -> Result<Arc<Catalog>> {
    crate::check_open(session)?;
    let (patience, clock) = (PATIENCE.try_get().unwrap_or(CATALOG_PATIENCE), session.shards.clock());
    let catalog = session.log.current();
    if intent.changes.iter().any(|it| lengthens(&catalog, it)) && clock.hides_by_doubted_jump(&catalog) {
        return Err(Error::conflict(
            "the time has jumped, as it does after a stop, and a longer period would bring back the rows that have \
             expired by that. If the clocks are right, POST to /api/clock/confirm, and otherwise set them",
        ));
    }
    drop(catalog);
    let author = audit::lapsing_author();
    let confirm = |catalog: &Catalog| author.iter().try_for_each(|it| it.confirm(session, catalog).map(drop));
    if author.is_some() {
        confirm(&*patiently(session.log.fresh()).await?)?;
    }
    let (now, is_allowed) =
        (|| clock.settled_by_last_reading(), |catalog: &Catalog| confirm(catalog).is_ok());
    let deadline = Instant::now() + patience;
    let outcome = loop {
        let order = Order {
            intent: intent.clone(),
            what: what.clone(),
            patience,
            now: &now,
            is_allowed: &is_allowed,
        };
        match session.log.order(order).await {
            // Like a write, a new table or column waits to see whether the limit is set.
            Err(CommitError::Refused(refusal))
                if refusal == Refusal::limit_is_announced() && Instant::now() < deadline =>
            {
                patiently(session.log.after_orders()).await?;
            }
            outcome => break outcome,
        }
    };
    outcome.map_err(|error| match error {
        CommitError::Refused(_) if let Err(lapsed) = confirm(&session.log.current()) => lapsed,
        error => uncommitted(error),
    })
}

/// Whether `change` sets a longer period than the one by which rows are freed.
fn lengthens(catalog: &Catalog, change: &Change) -> bool {
    let Change::SetRetention { database, table, retention, .. } = *change else { return false };
    catalog.database(database).is_some_and(|it| {
        let (kept, wanted) = match table {
            Some(table) if !change.is_for_created() => (it.retention_of(table), retention.or(it.retention)),
            Some(_) => return false,
            None => (it.retention, retention),
        };
        wanted.unwrap_or(Duration::MAX) > kept.unwrap_or(Duration::MAX)
    })
}

/// The answer to a request whose commit has failed.
pub fn uncommitted(error: CommitError) -> Error {
    match error {
        CommitError::Refused(refusal) => match refusal {
            _ if refusal.is_backlog() => Error::unavailable(refusal),
            Refusal::Invalid(_) | Refusal::Limit(_) => Error::invalid(refusal),
            Refusal::NotFound(_) => Error::not_found(refusal),
            Refusal::NotMember(_) | Refusal::Gated(_) | Refusal::Closed(_) => Error::unavailable(refusal),
            _ => Error::conflict(refusal),
        },
        CommitError::Log(cause) => {
            Error::unknown_outcome(format!("the change may or may not have been made: {cause}"))
        }
    }
}
