//! The history checker's short run: load and faults on real processes, with every answer checked.

use windlass_check::sites::{self, SitesArgs};
use windlass_load::local::ClusterArgs;

use crate::support::{BINARY, minio, take_room};

#[tokio::test(flavor = "multi_thread")]
async fn the_promises_hold_under_faults() {
    take_room().await;
    windlass_check::short_check(BINARY.as_ref(), minio().as_deref()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn two_sites_switch_take_over_and_rejoin() {
    take_room().await;
    let cluster = ClusterArgs { store_nodes: 1, minio: minio(), ..ClusterArgs::new(BINARY, 2) };
    let verdict =
        sites::check(&SitesArgs { acts: 2, faults: 0, seed: Some(1), cluster }, None).await.unwrap();
    assert!(verdict.violations.is_empty(), "{verdict}");
}
