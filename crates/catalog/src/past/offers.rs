//! How long deletions have been offered their undo. That binds every node, whatever its own window is.

use std::time::Duration;

use super::note;
use crate::records::UNDO_OFFER;
use crate::wire::Wire;
use crate::{Catalog, Change, Scope};

impl Change {
    /// Goes with a deletion that can be taken back for a `window`, which ends at the wall time `until`.
    pub fn offer_undo(window: Duration, until: i64) -> Self {
        Self::Attach(note(UNDO_OFFER, Scope::Cluster, &window.encode(), until.encode()))
    }
}

impl Catalog {
    /// A node's `own` window, or a longer one that is still on offer at the wall time `now`.
    pub fn undo_window(&self, own: Duration, now: i64) -> Duration {
        let open = self
            .attachments
            .of_type(UNDO_OFFER)
            .filter(|it| i64::decode(&it.body).is_ok_and(|until| now < until));
        open.filter_map(|it| Duration::decode(&it.key).ok()).fold(own, Ord::max)
    }
}
