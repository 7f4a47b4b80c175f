//! Freeing a full store.
//!
//! It takes no further cut, and so no drop, by which the sweep would go. So the segments of the databases that the primary has
//! destroyed go ahead of their cut. Queries of those fail meanwhile.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use windlass_base::HashSet;
use windlass_catalog::Standby;
use windlass_shard::AsOf;

use super::{Mirror, is_segment};
use crate::Result;
use crate::head::{Head, Stage};
use crate::message::{Request, Wish, contents};

const LOOK_EVERY: Duration = Duration::from_secs(3);

impl Mirror {
    pub(super) async fn make_room(self: &Arc<Self>) -> Infallible {
        // The bundled store's code for it, and the end of MinIO's.
        let is_full =
            |head: &Head| head.standby.iter().flat_map(|it| &it.problem).any(|it| it.contains("StorageFull"));
        loop {
            self.wait_for(is_full).await;
            if let Err(error) = self.delete_destroyed().await {
                tracing::warn!(%error, "cannot free the standby's store");
            }
            sleep(LOOK_EVERY).await;
        }
    }

    async fn delete_destroyed(self: &Arc<Self>) -> Result<()> {
        let shown = self.newest().await?;
        let (catalog, cut) = (&shown.catalog, &shown.held.cut);
        let nodes = self.standing(|it| it.seats.iter().map(|it| it.node.clone()).collect());
        let wish = Wish {
            standby: Standby { site: self.id, nodes },
            has: (catalog.sequence(), catalog.hash()),
            base: Some(cut.clone()),
            is_thorough: false,
        };
        let offer = contents!(self.ask_primary(&Request::Cut(wish)).await?, Offer)?;
        let left: HashSet<_> = offer.cut.rows.manifests.iter().map(|it| it.database).collect();
        let (kept, destroyed): (Vec<_>, Vec<_>) =
            cut.rows.manifests.iter().partition(|it| left.contains(&it.database));
        if destroyed.is_empty() {
            return Ok(());
        }
        let needs =
            async |manifests| self.needs(catalog, &AsOf { manifests, ..cut.rows.clone() }, None).await;
        // A restored copy shares its source's segments.
        let (kept, destroyed) = (needs(kept).await?, needs(destroyed).await?);
        let spared: HashSet<_> = kept.objects.iter().map(|it| &it.0).collect();
        let keys =
            destroyed.objects.into_iter().map(|it| it.0).filter(|it| is_segment(it) && !spared.contains(it));
        let keys = Vec::from_iter(keys);
        self.update_as_leader(|_| {}).await?;
        if !kept.may_be_more && self.standing(|it| it.order.is_none() && it.stage == Stage::Following) {
            self.site.bucket.segments().delete_all(&keys).await?;
        }
        Ok(())
    }
}
