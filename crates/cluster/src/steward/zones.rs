//! What the steward does so that a zone can be lost or emptied.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use windlass_catalog::{Ailment, Catalog};

use super::Steward;
use crate::{heirs, survey};

/// Heirs and store processes both forget what they were told after some seconds, so there is nothing to undo.
const REMIND_HEIRS_EVERY: Duration = Duration::from_secs(3);
const REMIND_STORE_EVERY: Duration = Duration::from_millis(500);

impl Steward {
    pub(super) async fn keep_heirs(&self) {
        loop {
            let plan = heirs::plan(&self.log.current(), &self.loads.lock(), self.node.config.heir_above);
            join_all(plan.iter().map(|(heir, shards)| survey::stand_by(&*self.node.network, heir, shards)))
                .await;
            self.env.doze(REMIND_HEIRS_EVERY).await;
        }
    }

    /// Keeps the store's leaders out of the zones that are cordoned or lose packets.
    pub(super) async fn spare_zones(&self) {
        let mut catalogs = self.log.subscribe_topology();
        while catalogs.wait_for(|it| !zones_to_spare(it).is_empty()).await.is_ok() {
            for zone in zones_to_spare(&self.log.current()) {
                let (bucket, zone) = (self.node.bucket.clone(), zone.to_owned());
                self.env.spawn(async move { bucket.spare_zone(&zone).await });
            }
            sleep(REMIND_STORE_EVERY).await;
        }
    }
}

fn zones_to_spare(catalog: &Catalog) -> BTreeSet<&str> {
    let lossy = catalog.sidelined().filter(|it| it.1 == Ailment::Lossy);
    let mut zones: BTreeSet<_> =
        lossy.filter_map(|it| catalog.zone_of(&catalog.member(it.0)?.name)).collect();
    zones.retain(|zone| {
        catalog.members().all(|it| catalog.is_sidelined(it.incarnation) || !catalog.is_in(&it.name, zone))
    });
    zones.extend(catalog.cordons().filter(|place| catalog.is_zone(place)));
    zones
}
