//! The way back of segments and manifests when the level falls, and what is spared for it after a raise.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use windlass_base::{Level, Seal};
use windlass_blob::{Backend, Condition};
use windlass_catalog::records::{KEYED_SEGMENT, PARTITION};
use windlass_catalog::{Change, DescentReport, DescentStep, LOWEST_LEVEL, Left, Shard};
use windlass_manifest::Manifest;
use windlass_segment::Binding;
use windlass_shard::{Config, manifest_key};

use crate::erasing::SECOND;
use crate::harness::{Cluster, Node, Table, fleet, pass, settle};
use crate::rollups::Plant;

const TINY_VOLUMES: Binding = Binding { settled_bytes: 1, segments: 2, volumes: 2 };
const DAY: i64 = 24 * 3600 * SECOND;

impl Cluster {
    async fn begin_lowering(&self) {
        self.commit(Change::Descend(DescentStep::Begin { to: LOWEST_LEVEL })).await;
    }

    async fn abandon_lowering(&self) {
        let since = self.client.log.current().descent().unwrap().since;
        self.commit(Change::Descend(DescentStep::Abandon { since })).await;
    }

    fn left(&self, nodes: &[Node]) -> Vec<Left> {
        Left::total(nodes.iter().flat_map(|node| node.shards.left_to_undo(&self.client.log.current())))
    }

    async fn until_reverted(&self, nodes: &[Node]) {
        for _ in 0..600 {
            if self.left(nodes).is_empty() {
                return assert_eq!(self.listed_level().await, LOWEST_LEVEL);
            }
            pass(1).await;
        }
        panic!("still left: {:?}", self.left(nodes));
    }

    /// Does what each node does once its shards have nothing left.
    async fn finish_lowering(&self, nodes: &[Node]) {
        self.until_reverted(nodes).await;
        let catalog = self.client.log.current();
        let since = catalog.descent().unwrap().since;
        for member in catalog.members().map(|member| member.incarnation) {
            let report = DescentReport { as_of: catalog.sequence(), left: Vec::new() };
            self.commit(Change::Descend(DescentStep::Report { since, member, report })).await;
        }
        pass(300).await;
        self.commit(Change::Descend(DescentStep::Finish { since })).await;
    }

    async fn raise_again(&self) {
        self.commit(Change::Raise { level: PARTITION.level(), despite_hold: true }).await;
    }

    /// Waits for the shards' manifests, as the steward does.
    async fn recut(&self, table: Table, by_device: Option<bool>, owners: &[&Node]) {
        while !self.shards(table).iter().all(|it| self.client.log.current().manifested().contains(it.id)) {
            settle().await;
        }
        match by_device {
            Some(by_device) => self.repartition(table, by_device, owners).await,
            None => self.reshard(table, owners).await,
        }
    }

    async fn manifest(&self, shard: &Shard) -> Option<Manifest> {
        let object = self.store.get(&manifest_key(shard.database, shard.id), None).await.ok()?;
        Some(Manifest::decode(self.client.log.current().cluster(), shard.id, &object.body).unwrap())
    }

    /// The highest that any living shard's manifest needs.
    async fn listed_level(&self) -> Level {
        let catalog = self.client.log.current();
        let manifests = join_all(catalog.shards().map(|shard| self.manifest(shard))).await;
        manifests.iter().flatten().map(Manifest::level).fold(LOWEST_LEVEL, Level::max)
    }

    /// The highest in the header of any manifest, and of any segment, listed or not.
    async fn stored_levels(&self) -> [Level; 2] {
        let (mut levels, cluster) = ([LOWEST_LEVEL; 2], self.client.log.current().cluster());
        for key in self.keys("shard/").await {
            let body = self.store.get(&key, None).await.unwrap().body;
            let (kind, level) = match windlass_manifest::FileId::parse(&key) {
                None => {
                    (0, Seal { magic: *b"WLMA", level: PARTITION.level(), cluster }.open(&body).unwrap().0)
                }
                Some(file) => {
                    (1, windlass_segment::inspect(&body, cluster, file.segment).unwrap().format.level())
                }
            };
            levels[kind] = levels[kind].max(level);
        }
        levels
    }
}

/// One random thing that may happen at any level, and then a check of every row and figure.
async fn live(plant: &mut Plant, nodes: &mut [Node; 2]) {
    plant.write_some([20, 900][plant.pick(2) as usize]).await;
    let (table, one) = (plant.table, plant.pick(2) as usize);
    let owners = &[&nodes[one], &nodes[1 - one], &nodes[one]][..1 + plant.pick(3) as usize];
    let may_key = plant.cluster.client.log.current().level() >= PARTITION.level();
    let is_keyed = !plant.cluster.shard(table).order.groups().is_empty();
    match plant.pick(14) {
        0 => plant.cluster.hand(table, &nodes[one]).await,
        1 => plant.cluster.recut(table, None, owners).await,
        2 | 3 if may_key || is_keyed => plant.cluster.recut(table, Some(may_key), owners).await,
        4 | 5 => {
            let first = plant.now() - plant.pick(900) * SECOND;
            assert!(plant.delete(plant.pick(8) as u32, first, first + 200 * SECOND).await);
        }
        6 => {
            let cluster = &plant.cluster;
            cluster.kill(&nodes[one]).await;
            nodes[one] = cluster.node(&nodes[one].name).await;
            for shard in cluster.shards(table).iter().filter(|shard| shard.owner.is_none()) {
                cluster.assign(shard, &nodes[one]).await;
            }
        }
        7..12 => nodes[one].shards.flush_all().await,
        _ => pass(plant.pick(70) as u64 * u64::from(may_key)).await,
    }
    check(plant).await;
}

async fn check(plant: &Plant) {
    let expected = plant.readings.iter().map(|(&(device, time), &reading)| (device, time, reading));
    assert_eq!(plant.cluster.read(plant.table).await, Vec::from_iter(expected));
    plant.check().await;
}

#[tokio::test(start_paused = true)]
async fn no_row_changes_while_the_level_falls_and_rises_amid_deletes_splits_and_kills() {
    for binding in [Binding::default(), TINY_VOLUMES] {
        let cluster = Cluster::at(PARTITION.level(), Config { binding, ..Config::default() }).await;
        let ((mut plant, mut nodes), mut interruptions) = (Plant::on(cluster, None).await, 0);
        for round in 0..6 {
            for _ in 0..30 {
                live(&mut plant, &mut nodes).await;
            }
            assert!(plant.cluster.listed_level().await >= KEYED_SEGMENT.level());
            plant.cluster.begin_lowering().await;
            let is_abandoned = round % 3 == 1;
            for step in 0..if is_abandoned { 5 } else { 500 } {
                if !plant.cluster.left(&nodes).is_empty() {
                    live(&mut plant, &mut nodes).await;
                    sleep(Duration::from_millis(20 * step)).await;
                    interruptions += 1;
                }
            }
            if is_abandoned {
                plant.cluster.abandon_lowering().await;
                continue;
            }
            // What has once come to nothing stays so.
            assert_eq!(plant.cluster.left(&nodes), []);
            for _ in 0..5 {
                assert_eq!(plant.cluster.listed_level().await, LOWEST_LEVEL);
                assert_eq!(plant.cluster.stored_levels().await[0], LOWEST_LEVEL);
                live(&mut plant, &mut nodes).await;
            }
            plant.cluster.finish_lowering(&nodes).await;
            pass(1500).await;
            check(&plant).await;
            assert!(plant.cluster.verify().await.is_sound());
            assert_eq!(plant.cluster.stored_levels().await, [LOWEST_LEVEL; 2]);
            plant.cluster.raise_again().await;
        }
        assert!(interruptions > 30, "{interruptions}");
    }
}

async fn scene(config: Config) -> (Cluster, [Node; 2], Table) {
    let cluster = Cluster::at(PARTITION.level(), config).await;
    let nodes = [cluster.node("a").await, cluster.node("b").await];
    let table = cluster.table("db", &nodes[0]).await;
    (cluster, nodes, table)
}

async fn flush_each(cluster: &Cluster, nodes: &[Node], table: Table, times: std::ops::Range<i64>) {
    for time in times {
        cluster.write(table, &fleet(time, time)).await;
        join_all(nodes.iter().map(|node| node.shards.flush_all())).await;
        pass(10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_flush_that_began_before_the_lowering_is_waited_for_and_rewritten() {
    let (cluster, nodes, table) = scene(Config::default()).await;
    cluster.write(table, &fleet(0, 1)).await;
    nodes[0].link.hold("put shard/");
    pass(120).await;
    cluster.begin_lowering().await;
    pass(5).await;
    assert_ne!(cluster.left(&nodes), []);
    nodes[0].link.release("put shard/");
    cluster.until_reverted(&nodes).await;
    assert_eq!(Vec::from_iter(nodes[0].shards.segment_infos().iter().map(|it| it.format)), [2]);
    assert_eq!(cluster.read(table).await, fleet(0, 1));
}

#[tokio::test(start_paused = true)]
async fn a_lost_segment_holds_the_lowering_until_it_is_back() {
    let (cluster, nodes, table) = scene(Config::default()).await;
    flush_each(&cluster, &nodes, table, 0..3).await;
    let (key, expected) = (nodes[0].shards.segment_infos().remove(1).key, cluster.read(table).await);
    let body = cluster.store.get(&key, None).await.unwrap().body;
    cluster.kill(&nodes[0]).await;
    cluster.store.delete(&key).await.unwrap();
    cluster.hand(table, &nodes[1]).await;
    cluster.begin_lowering().await;
    pass(100).await;
    assert_eq!(Vec::from_iter(cluster.left(&nodes[1..]).iter().map(|it| it.count)), [1, 1]);
    cluster.store.put(&key, body, Condition::Always).await.unwrap();
    cluster.until_reverted(&nodes[1..]).await;
    assert_eq!(cluster.read(table).await, expected);
}

/// Two shards by hash with a history in the second format, at a level that has just risen.
async fn after_a_raise(binding: Binding) -> (Cluster, [Node; 2], Table) {
    let (cluster, nodes, table) = scene(Config { binding, ..Config::default() }).await;
    cluster.begin_lowering().await;
    cluster.finish_lowering(&nodes).await;
    cluster.recut(table, None, &nodes.each_ref()).await;
    flush_each(&cluster, &nodes, table, 0..11).await;
    cluster.raise_again().await;
    pass(2000).await;
    (cluster, nodes, table)
}

#[tokio::test(start_paused = true)]
async fn going_back_rewrites_nothing_from_before_the_raise() {
    for binding in [Binding::default(), TINY_VOLUMES] {
        let (cluster, nodes, table) = after_a_raise(binding).await;
        let (old, owners) =
            (BTreeSet::from_iter(cluster.segment_keys().await), [0, 1, 0].map(|it| &nodes[it]));
        cluster.recut(table, Some(true), &owners).await;
        flush_each(&cluster, &nodes, table, 8..30).await;
        nodes[0].shards.compact_all().await.unwrap();
        let expected = cluster.read(table).await;
        cluster.begin_lowering().await;
        cluster.recut(table, Some(false), &owners[..1]).await;
        let inherited = loop {
            sleep(Duration::from_millis(1)).await;
            if let Some(manifest) = cluster.manifest(&cluster.shard(table)).await {
                break manifest.parts;
            }
        };
        let (kept, due): (Vec<_>, Vec<_>) = inherited.iter().partition(|it| it.level() == LOWEST_LEVEL);
        assert!(kept.iter().all(|part| old.contains(&part.file().key(table.database))));
        assert_eq!([kept, due].map(|it| it.iter().map(|it| it.summary.points).sum::<u64>()), [1100, 2200]);
        cluster.until_reverted(&nodes).await;
        assert_eq!(cluster.read(table).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn old_and_new_segments_merge_only_once_fourteen_days_have_passed() {
    let (cluster, nodes, table) = after_a_raise(Binding::default()).await;
    let risen = cluster.client.log.current().time_of_rise(KEYED_SEGMENT).unwrap();
    assert!((0..2000 * SECOND).contains(&(cluster.env.wall_nanos() - risen)));
    flush_each(&cluster, &nodes, table, 8..20).await;
    let expected = cluster.read(table).await;
    for (days, formats) in [(13, vec![2, 3]), (14, vec![3])] {
        cluster.commit(cluster.client.log.current().note_rise(KEYED_SEGMENT, risen - days * DAY)).await;
        settle().await;
        nodes[0].shards.compact_all().await.unwrap();
        assert_eq!(Vec::from_iter(nodes[0].shards.segment_infos().iter().map(|it| it.format)), formats);
        assert_eq!(cluster.read(table).await, expected);
    }
    cluster.begin_lowering().await;
    cluster.finish_lowering(&nodes).await;
    assert_eq!(cluster.client.log.current().time_of_rise(KEYED_SEGMENT), None);
}
