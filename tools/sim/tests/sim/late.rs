//! Requests and nodes that come long after the cluster has moved on.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use windlass_catalog::{Change, SUPPORTED_LEVEL};
use windlass_sim::world::Moment::Before;
use windlass_sim::world::{START_NANOS, Step};

use crate::{A, ADMIN, B, RECEIVER, Stage, TABLE, play};

#[test]
fn a_slot_that_lands_after_its_idle_stream_was_listed_is_deleted() {
    play(async |sim| {
        let it = Stage::manual(sim).await;
        let first_copy = it.world.trap(None, Before, Step::Put, "wal/s").once().failing();
        it.save(RECEIVER, 1).await;
        it.flush(A).await;
        sleep(Duration::from_secs(300)).await;
        drop(first_copy);
        sleep(Duration::from_secs(300)).await;
        assert_eq!(it.slots().await, []);
    });
}

#[test]
fn a_deaf_owner_does_not_take_the_manifest_of_a_dropped_database_for_lost() {
    play(async |sim| {
        sim.config.lock().shards.sweep_delay = Duration::ZERO;
        let it = Stage::manual(sim).await;
        it.flush(A).await;
        let shard = it.catalog().shards().next().unwrap().id;
        it.until(|| it.catalog().manifested().contains(shard)).await;
        let claim = it.world.trap(B, Before, Step::Get, "shard/");
        it.move_to(B).await;
        let (deaf, manifests) = (it.deafen(B), it.world.store.keys("shard/").await);
        let database = it.catalog().database_named(TABLE.database).unwrap().id;
        let session = it.instance(B).node.session().unwrap();
        it.commit(ADMIN, Change::DropDatabase { database }).await.unwrap();
        it.until_deleted(&manifests).await;
        drop(claim);
        // It would count as settled if it had found damage.
        assert!(timeout(Duration::from_secs(20), session.shards.serving()).await.is_err());
        drop(deaf);
        session.shards.serving().await;
    });
}

#[test]
fn a_lone_node_that_first_reads_the_time_long_after_it_joined_waits_for_nobody() {
    play(async |sim| {
        sim.start_cluster(1, SUPPORTED_LEVEL).await;
        let line = sim.line(TABLE, windlass_sim::history::Place { series: 0, time: START_NANOS }, &["kw"]);
        sim.write(0, vec![line], true).await;
        assert!(sim.retain(0, TABLE, false, Some(Duration::from_hours(1))).await);
        sim.kill(0);
        let reading = sim.world.trap(0, Before, Step::Get, "cluster/time");
        sim.start(0);
        sleep(Duration::from_secs(90)).await;
        drop(reading);
        assert_eq!(sim.read(0, TABLE).await.unwrap().rows.len(), 1);
    });
}
