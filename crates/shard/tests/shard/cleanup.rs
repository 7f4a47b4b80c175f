//! What is deleted, and what is not.

use std::time::Duration;

use windlass_blob::{Backend, Condition};
use windlass_catalog::Change;
use windlass_shard::Config;
use windlass_stream::slot::{Head, SlotId};

use crate::harness::{Cluster, Site, WINDOWS, fleet, pass};
use crate::streams::trio;

#[tokio::test(start_paused = true)]
async fn a_slot_stays_until_every_shard_in_it_is_flushed() {
    let cluster = Cluster::new().await;
    let (a, b) = (cluster.node("a").await, cluster.node("b").await);
    let (stays, moves) = (cluster.table("stays", &a).await, cluster.table("moves", &a).await);
    tokio::join!(cluster.write(stays, &[(1, 1, 1)]), cluster.write(moves, &[(2, 2, 2)]));
    b.link.hold("put shard/");
    cluster.hand(moves, &b).await;
    pass(300).await;
    assert_eq!(cluster.keys("wal/").await.len(), 2, "the slot, and the blank one that names it");
    b.link.release("put shard/");
    pass(120).await;
    assert_eq!(cluster.keys("wal/").await, [""; 0]);
    assert_eq!(cluster.read(moves).await, [(2, 2, 2)]);
}

#[tokio::test(start_paused = true)]
async fn a_dead_owners_slots_wait_for_its_shards_to_find_an_owner() {
    let (cluster, [a, _writer, b], table) = trio(Config::default()).await;
    cluster.write(table, &[(1, 1, 1)]).await;
    cluster.kill(&a).await;
    pass(300).await;
    cluster.hand(table, &b).await;
    pass(120).await;
    assert_eq!(cluster.keys("wal/").await, [""; 0]);
    assert_eq!(cluster.read(table).await, [(1, 1, 1)]);
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_a_put_that_lands_after_its_slot_was_deleted_goes_too() {
    let cluster = Cluster::new().await;
    let a = cluster.node("a").await;
    let table = cluster.table("db", &a).await;
    cluster.write(table, &[(1, 1, 1)]).await;
    let key = cluster.keys("wal/").await.remove(0);
    let body = cluster.store.get(&key, None).await.unwrap().body;
    pass(100).await;
    cluster.store.put(&key, body, Condition::Always).await.unwrap();
    pass(300).await;
    assert_eq!(cluster.keys("wal/").await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_dropped_database_leaves_nothing_and_takes_nothing_else() {
    let cluster = Cluster::new().await;
    let a = cluster.node("a").await;
    let (dropped, kept) = (cluster.table("dropped", &a).await, cluster.table("kept", &a).await);
    for table in [dropped, kept] {
        cluster.write(table, &[(1, 1, 1)]).await;
        a.shards.flush_all().await;
        cluster.write(table, &[(2, 1, 1)]).await;
    }
    cluster.write(dropped, &[(3, 1, 1)]).await;
    cluster.commit(Change::DropDatabase { database: dropped.database }).await;
    pass(200).await;
    assert_eq!(cluster.keys(&format!("shard/{}/", dropped.database)).await, [""; 0]);
    assert_eq!(cluster.keys("wal/").await, [""; 0]);
    assert_eq!(cluster.read(kept).await, [(1, 1, 1), (2, 1, 1)]);
}

#[tokio::test(start_paused = true)]
async fn compaction_keeps_up_and_keeps_the_last_write() {
    for window in WINDOWS {
        let cluster = Cluster::with_window(window).await;
        let (a, b) = (cluster.node("a").await, cluster.node("b").await);
        let table = cluster.table("db", &a).await;
        for round in 0..200 {
            cluster.write(table, &fleet(round % 3, round)).await;
            a.shards.flush_all().await;
            pass(1).await;
            assert!(a.shards.segment_infos().len() < 32);
        }
        pass(1000).await;
        cluster.pass_window().await;
        assert_eq!(cluster.segment_keys().await.len(), 1);
        cluster.hand(table, &b).await;
        let mut expected = [fleet(0, 198), fleet(1, 199), fleet(2, 197)].concat();
        expected.sort_unstable();
        assert_eq!(cluster.read(table).await, expected);
        cluster.env.cancel();
    }
}

#[tokio::test(start_paused = true)]
async fn a_missing_segment_or_a_damaged_wal_gives_an_error_and_never_less() {
    let cluster = Cluster::new().await;
    let (a, b) = (cluster.node("a").await, cluster.node("b").await);
    let (flushed, unflushed) = (cluster.table("flushed", &a).await, cluster.table("unflushed", &a).await);
    cluster.write(flushed, &[(1, 1, 1)]).await;
    cluster.write(unflushed, &[(1, 1, 1)]).await;
    a.shards.flush(&[cluster.shard(flushed).id], Duration::ZERO).await;
    cluster.kill(&a).await;
    cluster.store.delete(&cluster.segment_keys().await[0]).await.unwrap();
    let key = cluster.keys("wal/").await.pop().unwrap();
    let mut body = cluster.store.get(&key, None).await.unwrap().body.to_vec();
    *body.last_mut().unwrap() ^= 0x10;
    cluster.store.put(&key, body.into(), Condition::Always).await.unwrap();
    for table in [flushed, unflushed] {
        cluster.hand(table, &b).await;
        assert!(cluster.try_read(table).await.unwrap().is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn the_backlog_grows_for_as_long_as_compaction_is_stuck() {
    let cluster = Cluster::with_config(Config { memory_cache_bytes: 0, ..Config::default() }).await;
    let a = cluster.node("a").await;
    let table = cluster.table("db", &a).await;
    a.link.hold("get shard/");
    let mut backlogs = Vec::new();
    for round in 0..64 {
        cluster.write(table, &fleet(round, 1)).await;
        a.shards.flush_all().await;
        backlogs.push(a.gauge("compaction_backlog"));
    }
    assert!(backlogs[63] > backlogs[31] * 3 / 2, "{backlogs:?}");
    a.link.release("get shard/");
    pass(30).await;
    a.shards.flush_all().await;
    assert_eq!(a.gauge("compaction_backlog"), 0);
}

#[tokio::test(start_paused = true)]
async fn flushes_before_a_move_begin_in_turn_and_within_the_time_given() {
    let cluster = Cluster::new().await;
    let a = cluster.node("a").await;
    let mut shards = Vec::new();
    for number in 0..40 {
        let table = cluster.table(&format!("db{number}"), &a).await;
        cluster.write(table, &[(1, 1, 1)]).await;
        shards.push(cluster.shard(table).id);
    }
    let spread = Duration::from_millis(200);
    let flushed_after = async |time| {
        tokio::time::sleep(time).await;
        cluster.segment_keys().await.len()
    };
    let ((), half, all) = tokio::join!(
        a.shards.flush(&shards, spread),
        flushed_after(spread / 2),
        flushed_after(spread * 11 / 10)
    );
    assert!((15..=25).contains(&half) && all == 40, "{half}, then {all}");
}

#[tokio::test(start_paused = true)]
async fn a_planned_move_costs_a_busy_shard_one_segment() {
    let cluster = Cluster::new().await;
    let (a, b) = (cluster.node("a").await, cluster.node("b").await);
    let table = cluster.table("db", &a).await;
    cluster.write(table, &fleet(0, 1)).await;
    a.shards.flush_all().await;
    cluster.hand(table, &b).await;
    for second in 1..30 {
        cluster.write(table, &fleet(second, 1)).await;
        pass(1).await;
    }
    assert_eq!(cluster.segment_keys().await.len(), 1);
    pass(120).await;
    assert_eq!(cluster.keys("wal/").await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_merge_that_falls_due_with_a_move_is_left_to_the_shards_home() {
    let cluster = Cluster::new().await;
    let (a, b) = (cluster.node("a").await, cluster.node("b").await);
    let table = cluster.table("db", &a).await;
    let shard = cluster.shard(table);
    for round in 0..6 {
        a.shards.flush_all().await;
        cluster.write(table, &fleet(round, 1)).await;
    }
    a.shards.flush(&[shard.id], Duration::ZERO).await;
    pass(1).await;
    assert_eq!(a.shards.segment_infos().len(), 6);
    let home = Some(b.name.clone());
    cluster.commit(Change::Assign { shard: shard.id, expected: shard.epoch, owner: b.id(), home }).await;
    for second in 10..14 {
        cluster.write(table, &fleet(second, 1)).await;
        pass(1).await;
    }
    assert_eq!(b.shards.segment_infos().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_quiet_shard_does_not_keep_a_bulk_loads_wal_alive() {
    for seed in 1..=8 {
        load_beside_a_quiet_shard(seed, 50_000).await;
        // Under a quarter of what is written.
        let (kept, written) = load_beside_a_quiet_shard(seed, 20_000).await;
        assert!(kept < written / 4, "seed {seed}: {kept} of {written}");
    }
}

/// How many slots are kept, and how many were written.
async fn load_beside_a_quiet_shard(seed: u64, kept_bytes: u64) -> (usize, usize) {
    let mut config = Config { flush_bytes: 50_000, ..Config::default() };
    config.streams.kept_bytes = kept_bytes;
    let cluster = Cluster::on(Site::seeded(seed), config).await;
    let a = cluster.node("a").await;
    let (quiet, loaded) = (cluster.table("quiet", &a).await, cluster.table("loaded", &a).await);
    for round in 0..300 {
        cluster.write(quiet, &[(1, round, 1)]).await;
        cluster.write(loaded, &fleet(round, 1)).await;
    }
    pass(12).await;
    let (kept, mut bytes) = (cluster.keys("wal/").await, 0);
    for key in &kept {
        let object = cluster.store.get(key, None).await.unwrap().body;
        let head = Head::decode(cluster.client.log.current().cluster(), SlotId::parse(key).unwrap(), &object);
        bytes += head.unwrap().own.parts.iter().map(|it| u64::from(it.length)).sum::<u64>();
    }
    assert!(bytes <= kept_bytes, "seed {seed}: {bytes} bytes of rows are kept, of {kept_bytes} that may be");
    assert_eq!(cluster.read(quiet).await.len(), 300);
    cluster.env.cancel();
    (kept.len(), a.link.count("put wal/"))
}

#[tokio::test(start_paused = true)]
async fn a_new_coordinator_does_not_list_the_databases_that_were_emptied() {
    let cluster = Cluster::new().await;
    for number in 0..50 {
        let table = cluster.add_table(&format!("db{number}"), "t").await;
        cluster.commit(Change::DropDatabase { database: table.database }).await;
    }
    pass(200).await;
    let a = cluster.node("a").await;
    cluster.commit(Change::Leave { member: cluster.client.id() }).await;
    pass(100).await;
    assert!((1..10).contains(&a.link.count("list shard/")));
}
