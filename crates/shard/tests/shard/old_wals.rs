//! Taking over the shards of an owner that had a WAL of its own: the replay, the switch to a stream, and the WAL's end.

use windlass_base::Level;
use windlass_blob::Backend;
use windlass_catalog::records::{MANIFEST_V1, MANIFEST_V2};
use windlass_catalog::{Change, Position};
use windlass_gather::Error;
use windlass_stream::slot::SlotId;

use crate::harness::{Cluster, Node, Table, fleet, pass, points, scan, settle};
use crate::past::Past;
use crate::streams::rows;

impl Cluster {
    async fn old_wal_keys(&self) -> Vec<String> {
        self.keys("wal/").await.into_iter().filter(|key| SlotId::parse(key).is_none()).collect()
    }

    /// Leaves a shard as a node of 0.8.1 does that has not flushed since its takeover: on a stream, and with its WALs listed.
    async fn switch_unflushed(&self, table: Table, node: &Node) {
        node.link.hold("get wal/1/");
        self.hand(table, node).await;
        let shard = self.shard(table);
        self.commit(Change::SwitchToStream { shard: shard.id, expected: shard.epoch }).await;
    }

    fn takes_writes(&self, table: Table) -> bool {
        self.client.log.current().route(&self.shard(table)).is_some()
    }
}

#[tokio::test(start_paused = true)]
async fn the_order_of_writes_survives_crashes_before_and_after_the_switch() {
    for level in [21, 32, 54].map(Level) {
        let mut past = Past::at(level).await;
        let table = past.table("db").await;
        past.write(table, &[(1, 1, 1), (2, 1, 1), (3, 1, 1), (4, 1, 1)]).await;
        past.flush_all().await;
        past.write(table, &[(2, 1, 2), (3, 1, 2), (4, 1, 2)]).await;
        past.restart().await;
        past.write(table, &[(3, 1, 3), (4, 1, 3)]).await;
        let cluster = past.migrate().await;
        let (a, b) = (cluster.node("a").await, cluster.node("b").await);
        cluster.hand(table, &a).await;
        cluster.write(table, &[(4, 1, 4)]).await;
        let expected = [(1, 1, 1), (2, 1, 2), (3, 1, 3), (4, 1, 4)];
        assert_eq!(cluster.read(table).await, expected);
        cluster.kill(&a).await;
        cluster.hand(table, &b).await;
        assert_eq!(cluster.read(table).await, expected);
        pass(600).await;
        assert_eq!((cluster.old_wal_keys().await, cluster.read(table).await), (vec![], expected.to_vec()));
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_switched_or_flushed_until_the_replay_is_done() {
    for held in ["put shard/", "get wal/"] {
        let mut past = Past::new().await;
        let table = past.table("db").await;
        past.write(table, &[(1, 1, 1)]).await;
        let cluster = past.migrate().await;
        let (a, b) = (cluster.node("a").await, cluster.node("b").await);
        a.link.hold(held);
        cluster.hand(table, &a).await;
        tokio::select! {
            () = a.shards.flush_all() => panic!("flushed before the replay"),
            () = pass(200) => {}
        }
        assert!(!cluster.takes_writes(table));
        cluster.kill(&a).await;
        cluster.hand(table, &b).await;
        assert_eq!(cluster.read(table).await, [(1, 1, 1)]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_replay_ranks_below_new_writes_and_queries_wait_for_it() {
    let mut past = Past::new().await;
    let table = past.table("db").await;
    past.write(table, &[(1, 1, 1), (2, 1, 1)]).await;
    let cluster = past.migrate().await;
    let (a, b) = (cluster.node("a").await, cluster.node("b").await);
    cluster.switch_unflushed(table, &a).await;
    b.link.hold("get wal/1/");
    cluster.hand(table, &b).await;
    cluster.write(table, &[(2, 1, 2)]).await;
    let answer = cluster.try_read(table);
    pass(3).await;
    b.link.release("get wal/1/");
    assert_eq!(answer.await.unwrap().unwrap(), [(1, 1, 1), (2, 1, 2)]);
}

#[tokio::test(start_paused = true)]
async fn an_owner_whose_replay_was_overtaken_does_not_answer() {
    let mut past = Past::new().await;
    let table = past.table("db").await;
    past.write(table, &[(1, 1, 1)]).await;
    let cluster = past.migrate().await;
    let (_writer, b, c) = (cluster.node("a").await, cluster.node("b").await, cluster.node("c").await);
    b.link.hold("get wal/");
    cluster.hand(table, &b).await;
    let query = cluster.reader().begin().await.unwrap();
    cluster.deafen(&b).await;
    // Or it would hear the news as it tried to switch the shard.
    ["client", "a", "c"].into_iter().for_each(|other| cluster.hub.cut("b", other));
    cluster.hand(table, &c).await;
    pass(120).await;
    assert_eq!(cluster.old_wal_keys().await, [""; 0]);
    b.link.release("get wal/");
    settle().await;
    assert!(!b.shards.all_serving());
    let answer = b.env.spawn(async move { points(query.scan(table.database, scan(table)).await?).await });
    settle().await;
    cluster.undeafen(&b);
    cluster.hub.heal();
    assert_eq!(answer.await.unwrap(), Ok::<_, Error>(vec![(1, 1, 1)]));
}

#[tokio::test(start_paused = true)]
async fn what_an_old_owner_puts_after_the_claim_is_never_replayed() {
    // Once the claimant has replayed, the manifest lists no WAL. Until then only the claim's mark ends it.
    for has_replayed in [true, false] {
        let mut past = Past::new().await;
        let table = past.table("db").await;
        past.write(table, &[(1, 1, 1)]).await;
        let cluster = past.migrate().await;
        let (a, b) = (cluster.node("a").await, cluster.node("b").await);
        if has_replayed {
            cluster.hand(table, &a).await;
            assert_eq!(cluster.read(table).await, [(1, 1, 1)]);
        } else {
            cluster.switch_unflushed(table, &a).await;
        }
        past.write(table, &[(1, 1, 2), (2, 1, 2)]).await;
        cluster.kill(&a).await;
        cluster.hand(table, &b).await;
        assert_eq!(cluster.read(table).await, [(1, 1, 1)]);
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_present_owner_switches_a_shard() {
    let mut past = Past::new().await;
    let table = past.table("db").await;
    let cluster = past.migrate().await;
    let a = cluster.node("a").await;
    a.link.hold("put shard/");
    let earlier = cluster.shard(table);
    let switch = Change::SwitchToStream { shard: earlier.id, expected: earlier.epoch };
    assert!(cluster.client.log.commit(switch.clone()).await.is_err());
    cluster.hand(table, &a).await;
    assert!(cluster.client.log.commit(switch).await.is_err());
    a.link.release("put shard/");
    settle().await;
    assert!(cluster.takes_writes(table));
}

#[tokio::test(start_paused = true)]
async fn a_wal_stays_until_every_shard_in_it_has_found_an_owner_and_is_flushed() {
    let mut past = Past::new().await;
    let (first, second) = (past.table("first").await, past.table("second").await);
    past.write_together(&[(first, &[(1, 1, 1)]), (second, &[(2, 2, 2)])]).await;
    past.restart().await;
    let cluster = past.migrate().await;
    let (a, b) = (cluster.node("a").await, cluster.node("b").await);
    cluster.hand(first, &a).await;
    pass(300).await;
    b.link.hold("get wal/");
    cluster.hand(second, &b).await;
    pass(300).await;
    assert_eq!(cluster.old_wal_keys().await.len(), 1);
    b.link.release("get wal/");
    pass(120).await;
    assert_eq!(cluster.old_wal_keys().await, [""; 0]);
    assert_eq!((cluster.read(first).await, cluster.read(second).await), (vec![(1, 1, 1)], vec![(2, 2, 2)]));
}

#[tokio::test(start_paused = true)]
async fn the_wal_of_a_dropped_database_goes() {
    let mut past = Past::new().await;
    let table = past.table("db").await;
    past.write(table, &[(1, 1, 1)]).await;
    let cluster = past.migrate().await;
    cluster.commit(Change::DropDatabase { database: table.database }).await;
    pass(200).await;
    assert_eq!(cluster.old_wal_keys().await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn many_shards_share_one_replay() {
    let (mut past, mut tables) = (Past::new().await, Vec::new());
    for index in 0..100 {
        tables.push(past.table(&format!("db{index}")).await);
    }
    for point in rows(0..3) {
        past.write_together(&Vec::from_iter(tables.iter().map(|&it| (it, std::slice::from_ref(&point)))))
            .await;
    }
    let cluster = past.migrate().await;
    let a = cluster.node("a").await;
    cluster.assign_all(&a).await;
    assert_eq!(cluster.read(tables[99]).await, rows(0..3));
    assert_eq!(a.link.count("get wal/1/"), 3);
}

#[tokio::test(start_paused = true)]
async fn a_hole_in_a_wal_stops_the_replay_until_it_is_filled() {
    let mut past = Past::new().await;
    let table = past.table("db").await;
    for point in rows(0..20) {
        past.write(table, &[point]).await;
    }
    let cluster = past.migrate().await;
    let key = cluster.old_wal_keys().await.remove(11);
    let (a, body) = (cluster.node("a").await, cluster.lose(&key).await);
    cluster.hand(table, &a).await;
    pass(600).await;
    cluster.assert_read_names(table, &key).await;
    assert!(!cluster.takes_writes(table));
    cluster.put(&key, body).await;
    pass(10).await;
    cluster.write(table, &rows(20..21)).await;
    assert_eq!(cluster.read(table).await, rows(0..21));
}

#[tokio::test(start_paused = true)]
async fn a_damaged_batch_stops_only_its_own_shard() {
    let mut past = Past::new().await;
    let (hit, spared) = (past.table("hit").await, past.table("spared").await);
    for point in rows(0..3) {
        past.write_together(&[(spared, &[point]), (hit, &[point])]).await;
    }
    let cluster = past.migrate().await;
    let (a, key) = (cluster.node("a").await, cluster.old_wal_keys().await.remove(1));
    cluster.flip(&key, 0).await;
    cluster.assign_all(&a).await;
    assert_eq!(cluster.read(spared).await, rows(0..3));
    cluster.assert_read_names(hit, &key).await;
}

#[tokio::test(start_paused = true)]
async fn a_lost_manifest_is_known_by_its_segments() {
    let mut past = Past::new().await;
    let table = past.table("db").await;
    past.write(table, &fleet(1, 1)).await;
    past.flush_all().await;
    let key = past.manifest_key(table);
    past.bucket.delete(&key).await.unwrap();
    let cluster = past.migrate().await;
    let a = cluster.node("a").await;
    cluster.hand(table, &a).await;
    pass(600).await;
    cluster.assert_read_names(table, &key).await;
    assert_eq!((cluster.takes_writes(table), cluster.segment_keys().await.len()), (false, 1));
}

#[tokio::test(start_paused = true)]
async fn a_replay_that_outgrows_its_memory_flushes_as_it_goes_and_newer_writes_still_win() {
    let (mut past, mut expected) = (Past::new().await, Vec::new());
    let table = past.table("db").await;
    for round in 0..20 {
        let points: Vec<_> = (round * 2500..(round + 1) * 2500).map(|device| (device, 1, 1)).collect();
        past.write(table, &points).await;
        expected.extend(points);
    }
    let mut cluster = past.migrate().await;
    let a = cluster.node("a").await;
    cluster.config.unflushed_bytes = 2 << 20;
    let b = cluster.node("b").await;
    cluster.switch_unflushed(table, &a).await;
    b.link.hold("get wal/1/");
    cluster.hand(table, &b).await;
    cluster.write(table, &[(49_999, 1, 2)]).await;
    expected[49_999].2 = 2;
    b.link.hold("get catalog/");
    b.link.release("get wal/1/");
    pass(1).await;
    assert!(b.shards.segment_infos().len() > 1);
    assert!(b.shards.loads()[0].unflushed_bytes < 2 << 20);
    b.link.release("get catalog/");
    settle().await;
    assert_eq!(cluster.read(table).await, expected);
    cluster.kill(&b).await;
    cluster.hand(table, &cluster.client).await;
    assert_eq!(cluster.read(table).await, expected);
}

#[tokio::test(start_paused = true)]
async fn an_idle_shards_manifest_and_segments_take_the_new_forms() {
    let mut past = Past::new().await;
    let table = past.table("db").await;
    past.write(table, &fleet(0, 1)).await;
    past.flush_all().await;
    let cluster = past.migrate().await;
    let level = async || {
        let body = cluster.store.get(&cluster.manifest_key(table), None).await.unwrap().body;
        windlass_base::Seal::inspect(*b"WLMA", &body).unwrap().0.level
    };
    assert_eq!(level().await, MANIFEST_V1.level());
    let a = cluster.node("a").await;
    cluster.hand(table, &a).await;
    let formats = || a.shards.segment_infos().iter().map(|it| it.format).collect::<Vec<_>>();
    assert_eq!((level().await, formats()), (MANIFEST_V2.level(), vec![1]));
    pass(3600).await;
    assert_eq!((formats(), cluster.present_segment_keys().await.len()), (vec![3], 1));
    assert_eq!(cluster.read(table).await, fleet(0, 1));
}

/// The merge's parents are shards 2, 6, 7 and 5. Shards 3 and 4 lie between them by ID, and know no range of their own.
#[tokio::test(start_paused = true)]
async fn a_merge_passes_over_ancestors_of_the_first_form_and_those_that_were_never_claimed() {
    for level in [32, 54].map(Level) {
        let mut past = Past::at(level).await;
        let table = past.table("db").await;
        past.write(table, &fleet(1, 1)).await;
        past.flush_all().await;
        past.write(table, &fleet(1, 2)[25..]).await;
        for (index, at) in [(0, 1), (1, 3), (1, 2)] {
            past.split(table, index, Position::new(table.id, at << 62)).await;
        }
        let cluster = past.migrate().await;
        let a = cluster.node("a").await;
        cluster.assign_all(&a).await;
        settle().await;
        cluster.write(table, &fleet(1, 3)[50..]).await;
        let expected = [&fleet(1, 1)[..25], &fleet(1, 2)[25..50], &fleet(1, 3)[50..]].concat();
        assert_eq!(cluster.read(table).await, expected);
        pass(200).await;
        cluster.reshard(table, &[&a]).await;
        assert_eq!((cluster.read(table).await, cluster.old_wal_keys().await), (expected, vec![]));
    }
}
