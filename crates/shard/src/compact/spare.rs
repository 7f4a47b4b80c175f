//! Keeping old data in its old form for the first days after a raise, so that going back costs only what was written since.
//!
//! No answer depends on this, and a lowering works at any time. A wrong clock only changes what one costs.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use windlass_catalog::OrderId;
use windlass_catalog::records::KEYED_SEGMENT;
use windlass_manifest::Part;
use windlass_segment::SegmentFormat;

use crate::owner::Owner;
use crate::tenure::Tenure;

const PERIOD: Duration = Duration::from_secs(14 * 24 * 3600);

/// What one shard's merges and volumes spare at one moment.
#[derive(Clone, Copy)]
pub(crate) struct Spared {
    is_on: bool,
    order: OrderId,
}

impl Spared {
    pub fn of(owner: &Owner, tenure: &Tenure) -> Self {
        let (catalog, now) = (owner.log.current(), owner.clock.settled_by_last_reading());
        let is_recent = |rise: i64| now < rise.saturating_add(PERIOD.as_nanos() as i64);
        let is_on = catalog.committed_level() >= KEYED_SEGMENT.level()
            && catalog.time_of_rise(KEYED_SEGMENT).is_none_or(is_recent);
        Self { is_on, order: tenure.shard.order.id() }
    }

    /// Whether a part is merged only with its like, and then into the second format.
    pub fn keeps_format(self, part: &Part) -> bool {
        self.is_on && is_old(part)
    }

    /// Whether a part is neither merged nor put in a volume. It is then still shared, as it was, when the shards of a tag's
    /// order are put together again. Whatever one of them makes of it counts only for its range of that order.
    pub fn leaves_alone(self, part: &Part) -> bool {
        self.keeps_format(part) && self.order.is_later_than(part.shard)
    }
}

fn is_old(part: &Part) -> bool {
    part.formats().any(|(format, _)| format < SegmentFormat::THIRD)
}

/// Starts the period, once this node has old data. A cluster that began at the new level so never has one.
pub(crate) async fn note_rise(owner: Arc<Owner>) {
    let is_due = || {
        let catalog = owner.log.current();
        catalog.level() >= KEYED_SEGMENT.level()
            && catalog.time_of_rise(KEYED_SEGMENT).is_none()
            && owner.tenures().iter().any(|tenure| tenure.segments().iter().any(|it| is_old(&it.part)))
    };
    let mut catalogs = owner.log.subscribe_topology();
    while catalogs.wait_for(|catalog| catalog.level() >= KEYED_SEGMENT.level()).await.is_ok() {
        sleep(owner.config.flush_interval).await;
        if is_due()
            && let Ok(now) = owner.clock.settled().await
            && let Err(error) = owner.log.commit(owner.log.current().note_rise(KEYED_SEGMENT, now)).await
        {
            tracing::info!(%error, "cannot note yet when the level rose");
        }
    }
}
