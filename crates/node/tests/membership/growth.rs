//! How a node's background traffic follows the size of the cluster.
//!
//! `NODES=500 cargo test -p windlass-node growth -- --nocapture` prints it for any size.

use windlass_ingest::Outcome;
use windlass_peer::Service;

use crate::fleet::{Fleet, seconds};

/// Calls a second from the median and the busiest node, for probes and for the log, while 20 columns a
/// second are added.
async fn traffic(nodes: u64) -> [(f64, f64); 2] {
    let (fleet, services) = (Fleet::of(nodes, 1).await, [Service::Probe, Service::Log]);
    let take = |service| -> Vec<u64> { fleet.processes.values().map(|it| it.calls.take(service)).collect() };
    drop(services.map(take));
    let began = tokio::time::Instant::now();
    for column in 0..100 {
        let write = fleet.write(column * 7 % nodes, 0, format!("t c{column}=1 1"));
        assert_eq!(tokio::join!(write, seconds(0.05)).0, Outcome::Saved);
    }
    services.map(take).map(|mut calls| {
        calls.sort_unstable();
        let rate = |index: usize| calls[index] as f64 / began.elapsed().as_secs_f64();
        (rate(calls.len() / 2), rate(calls.len() - 1))
    })
}

#[tokio::test(start_paused = true)]
async fn probes_and_pushes_do_not_follow_the_size_of_the_cluster() {
    let nodes = std::env::var("NODES").map_or(150, |nodes| nodes.parse().unwrap());
    let (small, large) = (traffic(30).await, traffic(nodes).await);
    println!("(median, busiest) for probes and the log: {small:.1?} on 30 nodes, {large:.1?} on {nodes}");
    assert!(large[0].0 < 3.5, "{large:?}");
    for (small, large) in small.into_iter().zip(large) {
        assert!(large.1 < 2.0 * small.1, "{small:?} on 30 nodes, {large:?} on {nodes}");
    }
}
