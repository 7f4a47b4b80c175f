//! Creating databases and tables in one commit with their retention.

use windlass_catalog::Change;
use windlass_door::Period;
use windlass_node::Session;

use super::retention::settled_time;
use super::undo::destroy;
use crate::Server;
use crate::error::ApiResult;

/// Commits an `EnsureDatabase` or `EnsureTable`. With a period, it is refused if a write has got there first.
pub(super) async fn with_period(
    server: &Server,
    session: &Session,
    creation: Change,
    period: Option<Period>,
) -> ApiResult<()> {
    let mut changes = vec![creation];
    if let Some(Period(period)) = period {
        changes.push(Change::retention_of_created(period, settled_time(session).await?));
    }
    commit(server, session, changes).await
}

/// Commits changes together, of which some may be for what the one before them creates.
pub(in crate::routes) async fn commit(
    server: &Server,
    session: &Session,
    changes: Vec<Change>,
) -> ApiResult<()> {
    destroy(server, session, changes, false).await.map(drop)
}
