//! Leaving an older release a past that it can keep.
//!
//! It cannot replay the entries from before the level fell, so it frees nothing while the horizon is among those. That may
//! last a whole window. A past that could outgrow its room meanwhile is therefore given up before that release may join.

use std::collections::BTreeMap;
use std::time::Duration;

use windlass_catalog::SUPPORTED_LEVEL;
use windlass_files::Error;

use super::{Janitor, Tally, window};
use crate::Keeper;

/// A young past counts as this share of the window, since a few minutes say little of a day.
const LEAST_SHARE: u32 = 24;

impl Keeper {
    /// Whether the past is as the older release needs it since the last lowering. The coordinator sees to that.
    pub async fn settle_lowering(&self) -> Result<bool, Error> {
        let catalog = self.log.current();
        let coordinator = catalog.coordinator().filter(|&it| it != self.me).and_then(|it| catalog.member(it));
        if coordinator.is_some_and(|it| it.level >= SUPPORTED_LEVEL) {
            return Ok(self.past().has_anchored_lowering(&catalog).await?);
        }
        self.past().anchor_lowering(&catalog, || Box::pin(self.make_room())).await
    }

    async fn make_room(&self) -> Result<(), Error> {
        let (catalog, mut janitor) = (self.log.current(), Janitor::new(self));
        let (room, now) = (self.bucket.room().await, self.clock.for_cuts());
        let is_bounded = room.is_some() || self.config.past_bytes < u64::MAX;
        let is_at_risk = is_bounded && catalog.committed_level() < SUPPORTED_LEVEL;
        let Some(horizon) =
            catalog.horizon().filter(|it| is_at_risk && catalog.is_lowered_since(it.sequence))
        else {
            return Ok(());
        };
        let held = janitor.pass(BTreeMap::new(), true, false).await?;
        let (window, reach) = (window(self, &catalog), now.saturating_sub(horizon.time).max(1));
        let reach = Duration::from_nanos(reach.unsigned_abs());
        let growth =
            |bytes: u64| (bytes as f64 * window.div_duration_f64(reach.max(window / LEAST_SHARE))) as u64;
        let expected = Tally {
            bytes: held.bytes.saturating_add(growth(held.bytes)),
            near_bytes: growth(held.near_bytes),
            ..held
        };
        let has_been_short = reach < window && janitor.metrics.shortenings.get() > 0;
        if has_been_short || janitor.shortage(expected, room).is_some() {
            tracing::warn!(
                "for the lowering, the past is given up, since the older release could not keep it within its room"
            );
            janitor.shorten(None, room).await?;
        }
        Ok(())
    }
}
