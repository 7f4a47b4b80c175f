//! Keeping a shard's [landmark](windlass_files::landmark) up to date.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use windlass_base::insist;
use windlass_catalog::Catalog;
use windlass_catalog::records::LASTING_MARKER;
use windlass_files::landmark::era;
use windlass_manifest::Manifest;

use crate::owner::Owner;
use crate::tenure::Tenure;

/// A failover has the store to itself for about this long.
const AFTER_TAKEOVER: Duration = Duration::from_secs(1);

pub(crate) async fn put(owner: &Owner, tenure: &Tenure, manifest: &Manifest) {
    let (manifests, catalog) = (owner.manifests(tenure.shard.database), owner.log.current());
    insist(&tenure.env, "put a shard's landmark", || manifests.put_landmark(manifest, &catalog)).await;
}

/// Names the manifest after a claim and after each raise, which covers what a crash or an earlier release has left unnamed.
pub(crate) async fn run(owner: Arc<Owner>, tenure: Arc<Tenure>) {
    let (mut catalogs, mut named) = (owner.log.subscribe_topology(), None);
    loop {
        let due = |catalog: &Catalog| (catalog.level() >= LASTING_MARKER.level()).then(|| era(catalog));
        match catalogs.wait_for(|catalog| due(catalog) != named).await {
            Ok(catalog) => named = due(&catalog),
            Err(_) => return,
        }
        sleep(owner.env.jitter(AFTER_TAKEOVER)).await;
        put(&owner, &tenure, &tenure.manifest().await).await;
    }
}
