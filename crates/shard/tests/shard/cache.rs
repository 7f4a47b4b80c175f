//! What a new owner fetches before it is asked.

use windlass_shard::Config;

use crate::harness::{Cluster, fleet, pass};

#[tokio::test(start_paused = true)]
async fn a_shard_that_stays_is_fetched_unasked_and_one_that_is_lent_is_not() {
    let folder = tempfile::tempdir().unwrap();
    let cluster =
        Cluster::with_config(Config { cache_dir: Some(folder.path().into()), ..Config::default() }).await;
    let (a, b, c) = (cluster.node("a").await, cluster.node("b").await, cluster.node("c").await);
    let fetched_by_all = c.env.metrics().counter("segment_fetched_bytes", "");
    let table = cluster.table("db", &a).await;
    cluster.write(table, &fleet(1, 1)).await;
    a.shards.flush_all().await;
    cluster.hand(table, &b).await;
    pass(2).await;
    assert_eq!(fetched_by_all.get(), 0);
    cluster.hand(table, &c).await;
    pass(8).await;
    let unasked = fetched_by_all.get();
    assert!(unasked > 0);
    assert_eq!(cluster.read(table).await, fleet(1, 1));
    assert_eq!(fetched_by_all.get(), unasked);
}
