//! Leaving a standby's bucket as the older release needs it, before the site counts as having caught up with a lowering.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use windlass_base::HashSet;
use windlass_catalog::Catalog;
use windlass_cuts::keys::{self, Kept};
use windlass_log::stored::BASE;

use super::Mirror;
use crate::Result;

/// A base that cannot be written must not leave the lag unknown for good.
const BASE_PATIENCE: Duration = Duration::from_secs(300);

/// How far this leader has seen to the last lowering.
#[derive(Default)]
pub(super) struct Lowering {
    /// Its entry, and since when its base has been awaited, unless that is over.
    seen: Option<(u64, Option<Instant>)>,
}

impl Mirror {
    /// Deletes the reels that this site has from its time as the primary, or from a switch that was called off. The primary
    /// has written its own again in the older form, and a later copy would pass over a key that is here.
    pub(super) async fn delete_newer_reels(self: &Arc<Self>, needed: &HashSet<String>) -> Result<()> {
        let tiers = self.site.bucket.segments();
        let keys =
            tiers.list(keys::ROOT).await?.into_iter().map(|it| it.key).filter(|it| !needed.contains(it));
        let (reels, mut contents): (Vec<_>, Vec<_>) =
            keys.partition(|key| matches!(Kept::parse(key), Some((_, Kept::Reel(_)))));
        contents.retain(|key| keys::parse_contents(key).is_some());
        // A reel that went before its table of contents would be taken for lost.
        for keys in [contents, reels].into_iter().filter(|it| !it.is_empty()) {
            self.update_as_leader(|_| {}).await?;
            tiers.delete_all(&keys).await?;
        }
        Ok(())
    }

    /// Whether the base, and so the checkpoint, has the form of the level to which `catalog` was last lowered.
    pub(super) async fn has_lowered(&self, catalog: &Catalog, progress: &mut Lowering) -> bool {
        let Some(entry) = catalog.lowering().map(|it| it.at.0) else { return true };
        progress.seen.take_if(|it| it.0 != entry);
        let (_, awaited) = progress.seen.get_or_insert((entry, Some(Instant::now())));
        let Some(since) = *awaited else { return true };
        let base = BASE.read_root(&self.site.bucket, self.config.level).await.ok().flatten();
        let is_done = base.is_some_and(|(base, _)| !catalog.is_lowered_since(base.sequence()));
        awaited.take_if(|_| is_done || since.elapsed() > BASE_PATIENCE).is_some()
    }
}
