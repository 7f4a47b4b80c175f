//! Ends a roll back that could not store its own end.
//!
//! Releases before 0.5.0 cannot store a roll. So a roll back to one leaves its record and its hold behind if the last
//! newer node is down when its turn comes. The first newer node to join again is the first that can remove them.

use std::sync::Arc;

use windlass_catalog::{Catalog, Change, Hold};
use windlass_log::Log;
use windlass_roll::Roll;

/// `before` is the catalog without this node's join. It must not serve yet, or a new roll could be stored meanwhile.
pub(crate) async fn clear_finished(log: &Log, before: Arc<Catalog>) {
    let roll = before.roll().and_then(|json| serde_json::from_slice::<Roll>(json).ok());
    let is_over = roll.is_some_and(|roll| roll.has_gone_back(before.roster().map(|node| &*node.version)));
    if !is_over || log.current().roll() != before.roll() {
        return;
    }
    // The release that the nodes judged has gone too.
    let holds = [Hold::ROLL, Hold::FIGURES, Hold::ANSWERS]
        .into_iter()
        .filter(|name| before.hold_named(name).is_some());
    let changes: Vec<_> = holds.map(Hold::end).chain([Change::set_roll(None)]).collect();
    if let Err(error) = log.commit(changes).await {
        tracing::warn!(%error, "cannot end a finished roll back: run `windlass upgrade resume roll`");
    }
}
