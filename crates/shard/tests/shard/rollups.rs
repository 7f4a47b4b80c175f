//! Rollups while shards move, split, merge and lose objects, and while they take over from rows that expire.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::TryStreamExt;
use windlass_base::{ColumnId, ColumnKind, Level, RollupId};
use windlass_batch::{Cause, Verdict};
use windlass_blob::Backend;
use windlass_catalog::records::PARTITION;
use windlass_catalog::{Change, Manifested, RollupChange, RollupTerms, RowFilter, SUPPORTED_LEVEL};
use windlass_scan::{Aggregate, Column, Datum, Function, Merger, Output, Scan, TimeBucket};
use windlass_segment::Binding;
use windlass_shard::Config;

use crate::erasing::{SECOND, retain};
use crate::harness::{Cluster, Node, Point, Table, pass, settle};

const WIDTH: i64 = 100 * SECOND;
const RETENTION: u64 = 1000;

/// The count and the sum of the readings, by device and bucket.
type Figures = BTreeMap<(u32, i64), (u64, i64)>;

/// A table with a rollup, and every reading that it has taken.
pub struct Plant {
    pub cluster: Cluster,
    pub table: Table,
    rollup: RollupId,
    pub readings: BTreeMap<(u32, i64), i64>,
}

#[tokio::test(start_paused = true)]
async fn a_copy_and_an_undelete_have_the_figures_of_rows_that_had_expired() {
    let cluster = Cluster::at(windlass_catalog::records::CUTS.level(), Config::default()).await;
    let (mut plant, _nodes) = Plant::on(cluster, None).await;
    plant.cluster.commit(retain(plant.table, Some(RETENTION), plant.now())).await;
    plant.write_some(RETENTION / 2).await;
    pass(2 * RETENTION).await;
    plant.write_some(RETENTION / 4).await;
    let (at, readings) = (plant.cluster.moment().await, plant.readings.clone());
    assert!(plant.delete(3, i64::MIN, i64::MAX).await);
    pass(300).await;
    plant.check().await;
    plant.cluster.undelete(plant.table).await.unwrap();
    plant.readings = readings;
    plant.check().await;
    plant.table = plant.cluster.restore("db", None, at, "copy").await;
    for seconds in [0, 2 * RETENTION] {
        pass(seconds).await;
        plant.check().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_has_the_buckets_that_a_final_delete_has_cut_and_a_final_period_erased() {
    let (mut plant, _nodes) = Plant::new(Config::default(), None).await;
    let (source @ Table { database, id: table }, first) = (plant.table, (plant.now() / WIDTH - 50) * WIDTH);
    plant.write(&Vec::from_iter((0..80).map(|it| (it as u32 % 2, first + it * 5 * SECOND, it)))).await;
    plant.write_some(10).await;
    pass(400).await;
    let (at, tags) = (plant.cluster.moment().await, vec![(ColumnId(0), "1".into())]);
    let rows = RowFilter { first: first + WIDTH / 2, last: first + 5 * WIDTH / 2, tags };
    plant.readings.retain(|at, _| at.0 != 1 || !(rows.first..=rows.last).contains(&at.1));
    let delete = Change::DeleteRows { database, table, rows, nonce: 1 };
    plant.cluster.commit_all(vec![delete, windlass_catalog::Hint::Final.on(database)]).await;
    plant.cluster.commit(retain(source, Some(3 * RETENTION), plant.now())).await;
    for (seconds, name) in [(0, "soon"), (600, "late")] {
        pass(seconds).await;
        plant.table = plant.cluster.restore("db", None, at, name).await;
        plant.check().await;
        pass(600).await;
        plant.check().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_final_delete_in_the_source_takes_no_bucket_from_a_copy_that_is_being_filled() {
    let (mut plant, [a, b]) = Plant::new(Config::default(), None).await;
    let (Table { database: source, id: table }, first) = (plant.table, (plant.now() / WIDTH - 50) * WIDTH);
    plant.write(&[(1, first, 1), (1, first + 1, 2)]).await;
    pass(400).await;
    let prepared =
        a.shards.past().prepare_restore("db", None, plant.cluster.moment().await, "copy").await.unwrap();
    let (database, log) = (prepared.database, &plant.cluster.client.log);
    plant.table = Table { database, id: log.table(database, "t").await.unwrap().unwrap().id };
    plant.cluster.hand(plant.table, &b).await;
    b.link.hold("get past/");
    plant
        .cluster
        .commit(windlass_catalog::PastChange::Graft { database, graft: prepared.graft }.into())
        .await;
    let rows = RowFilter { first, last: first, tags: Vec::new() };
    let delete = Change::DeleteRows { database: source, table, rows, nonce: 1 };
    plant.cluster.commit_all(vec![delete, windlass_catalog::Hint::Final.on(source)]).await;
    pass(200).await;
    b.link.release("get past/");
    plant.readings.pop_first();
    plant.cluster.client.shards.past().finish_grafts(database).await.unwrap();
    plant.check().await;
}

/// Every write is rolled up before the next moment, and no deletion need be.
async fn story_of_cut_buckets(seed: u64) {
    let binding =
        [Binding::default(), Binding { settled_bytes: 1, segments: 2, volumes: 2 }][seed as usize % 2];
    let (mut plant, nodes) = Plant::new(Config { binding, ..Config::default() }, None).await;
    let (source @ Table { database, id: table }, first) = (plant.table, (plant.now() / WIDTH - 50) * WIDTH);
    let (dice, mut moments) = (windlass_base::Env::seeded(seed), Vec::<(_, BTreeMap<_, _>)>::new());
    let pick = |bound: u64| (dice.random() % bound) as i64;
    let time = || first + pick(60) * 5 * SECOND;
    for step in 0..16 {
        match if step == 0 { 0 } else { pick(8) } {
            0..3 => {
                plant.write(&Vec::from_iter((0..200).map(|_| (pick(12) as u32, time(), pick(99))))).await;
                pass(400).await;
            }
            3 => plant.cluster.reshard(source, &[&nodes[0], &nodes[1]][..1 + pick(2) as usize]).await,
            4 | 5 => {
                let from = time();
                assert!(plant.delete(pick(12) as u32, from, from + WIDTH).await);
            }
            _ => {
                let (device, from) = (pick(12) as u32, time());
                let tags = vec![(ColumnId(0), device.to_string())];
                let rows = RowFilter { first: from, last: from + WIDTH / 2, tags };
                for readings in moments.iter_mut().map(|it| &mut it.1).chain([&mut plant.readings]) {
                    readings.retain(|at, _| at.0 != device || !(rows.first..=rows.last).contains(&at.1));
                }
                let delete = Change::DeleteRows { database, table, rows, nonce: step };
                plant.cluster.commit_all(vec![delete, windlass_catalog::Hint::Final.on(database)]).await;
            }
        }
        pass([0, 20, 400][pick(3) as usize]).await;
        moments.push((plant.cluster.moment().await, plant.readings.clone()));
    }
    let whole = plant.readings.clone();
    assert!(plant.delete(pick(12) as u32, first - 1, first + 3 * WIDTH - 2).await);
    plant.cluster.commit(retain(source, Some(RETENTION), plant.now())).await;
    pass(900).await;
    plant.cluster.undelete(source).await.unwrap();
    plant.readings = whole;
    plant.check().await;
    for (step, (at, readings)) in moments.into_iter().enumerate() {
        println!("seed {seed}, step {step}");
        (plant.table, plant.readings) =
            (plant.cluster.restore("db", None, at, &format!("at{step}")).await, readings);
        plant.check().await;
        pass(pick(2) as u64 * 400).await;
        plant.check().await;
        assert_eq!(plant.cluster.read(plant.table).await, []);
    }
    plant.cluster.env.cancel();
}

#[tokio::test(start_paused = true)]
async fn cut_buckets_are_restored_and_undeleted_as_they_were_once_a_final_period_has_erased_their_rows() {
    for seed in 0..std::env::var("WINDLASS_TEST_SEEDS").map_or(6, |count| count.parse().unwrap()) {
        Box::pin(story_of_cut_buckets(seed)).await;
    }
}

impl Plant {
    async fn new(config: Config, retention: Option<Duration>) -> (Self, [Node; 2]) {
        Self::on(Cluster::with_config(config).await, retention).await
    }

    pub async fn on(cluster: Cluster, retention: Option<Duration>) -> (Self, [Node; 2]) {
        let nodes = [cluster.node("a").await, cluster.node("b").await];
        let table = cluster.table("db", &nodes[0]).await;
        let every = Duration::from_nanos(WIDTH as u64);
        let terms = RollupTerms { name: "r".into(), every, tables: Vec::new(), retention };
        let change = RollupChange::Create { terms, now: cluster.env.wall_nanos() };
        cluster.commit(Change::Rollup { database: table.database, change }).await;
        let rollup = cluster.client.log.current().database(table.database).unwrap().rollups()[0].id;
        (Self { cluster, table, rollup, readings: BTreeMap::new() }, nodes)
    }

    pub fn now(&self) -> i64 {
        self.cluster.env.wall_nanos() / SECOND * SECOND
    }

    pub fn pick(&self, bound: u64) -> i64 {
        (self.cluster.env.random() % bound) as i64
    }

    async fn write(&mut self, points: &[Point]) {
        self.cluster.write(self.table, points).await;
        self.readings.extend(points.iter().map(|&(device, time, reading)| ((device, time), reading)));
    }

    /// Of the last `seconds`, at times that are often taken already.
    pub async fn write_some(&mut self, seconds: u64) {
        let point = |_| {
            (
                self.pick(8) as u32,
                (self.now() - self.pick(seconds) * SECOND) / (5 * SECOND) * 5 * SECOND,
                self.pick(99),
            )
        };
        let points: Vec<_> = (0..60).map(point).collect();
        self.write(&points).await;
    }

    /// It may be refused.
    pub async fn delete(&mut self, device: u32, first: i64, last: i64) -> bool {
        let rows = RowFilter { first, last, tags: vec![(ColumnId(0), device.to_string())] };
        let (database, table, nonce) = (self.table.database, self.table.id, self.cluster.env.random());
        let is_done =
            self.cluster.client.log.commit(Change::DeleteRows { database, table, rows, nonce }).await.is_ok();
        self.readings.retain(|at, _| !is_done || at.0 != device || !(first..=last).contains(&at.1));
        is_done
    }

    async fn figures(&self) -> Figures {
        let reading = Column { id: ColumnId(1), kind: ColumnKind::Integer };
        let output = Output::Aggregate {
            group_by: vec![ColumnId(0)],
            bucket: Some(TimeBucket { width: WIDTH, origin: 0 }),
            aggregates: vec![Aggregate::CountRows, Aggregate::Of(Function::Sum, reading)],
        };
        let mut merger = Merger::new(&output);
        let scan = Scan { output, rollup: Some(self.rollup), ..Scan::rows(self.table.id, Vec::new()) };
        let query = self.cluster.reader().begin().await.unwrap();
        let mut frames = query.scan(self.table.database, scan).await.unwrap();
        while let Some(frame) = frames.try_next().await.unwrap() {
            merger.push(&frame).unwrap();
        }
        let frame = merger.finish();
        let row = |row: usize| {
            let Datum::Text(device) = frame.vectors[0].get(row) else { panic!("a group lacks its device") };
            let [count, sum] = [1, 2].map(|vector| frame.vectors[vector].words[row]);
            ((device.parse().unwrap(), frame.time[row]), (count, sum as i64))
        };
        (0..frame.len()).map(row).collect()
    }

    pub async fn check(&self) {
        let mut expected = Figures::new();
        for (&(device, time), reading) in &self.readings {
            let figures = expected.entry((device, time - time.rem_euclid(WIDTH))).or_default();
            *figures = (figures.0 + 1, figures.1 + reading);
        }
        assert_eq!(self.figures().await, expected);
    }
}

/// The bytes of raw segments, and of rollups'.
fn stored(nodes: &[Node]) -> [u64; 2] {
    let infos: Vec<_> = nodes.iter().flat_map(|node| node.shards.segment_infos()).collect();
    [false, true]
        .map(|is_rollup| infos.iter().filter(|it| it.rollup.is_some() == is_rollup).map(|it| it.bytes).sum())
}

#[tokio::test(start_paused = true)]
async fn a_rollup_holds_every_reading_while_shards_change_and_rows_expire() {
    change_shards_while_rows_expire(SUPPORTED_LEVEL).await;
}

#[tokio::test(start_paused = true)]
async fn a_rollup_holds_every_reading_while_orders_change_and_rows_expire() {
    change_shards_while_rows_expire(PARTITION.level()).await;
}

async fn change_shards_while_rows_expire(level: Level) {
    let tiny_volumes = Binding { settled_bytes: 1, segments: 2, volumes: 2 };
    for binding in [Binding::default(), tiny_volumes] {
        let cluster = Cluster::at(level, Config { binding, ..Config::default() }).await;
        let (mut plant, nodes) = Plant::on(cluster, None).await;
        let (table, mut refusals) = (plant.table, 0);
        plant.cluster.commit(retain(table, Some(RETENTION), plant.now())).await;
        for _ in 0..150 {
            plant.write_some([20, RETENTION - 100][plant.pick(2) as usize]).await;
            let [some, other] =
                if plant.pick(2) == 0 { [&nodes[0], &nodes[1]] } else { [&nodes[1], &nodes[0]] };
            match plant.pick(12) {
                0 => plant.cluster.hand(table, some).await,
                1 => {
                    let known = Manifested::all_but(&plant.cluster.client.log.current(), Vec::new());
                    plant.cluster.commit(known.change()).await;
                    let owners = &[some, other, some][..1 + plant.pick(3) as usize];
                    let is_by_tag = !plant.cluster.shard(table).order.groups().is_empty();
                    match level >= PARTITION.level() && plant.pick(3) > 0 {
                        true => plant.cluster.repartition(table, !is_by_tag, owners).await,
                        false => plant.cluster.reshard(table, owners).await,
                    }
                }
                2..5 => {
                    let first = plant.now() - plant.pick(3 * RETENTION) * SECOND;
                    let first = if plant.pick(2) == 0 { first - first % WIDTH } else { first };
                    refusals +=
                        usize::from(!plant.delete(plant.pick(8) as u32, first, first + 2 * WIDTH - 1).await);
                }
                5 => _ = some.shards.compact_all().await,
                _ => {}
            }
            settle().await;
            plant.check().await;
            pass(plant.pick(70) as u64).await;
            plant.check().await;
        }
        pass(2 * RETENTION).await;
        plant.check().await;
        assert!(refusals > 0 && matches!(stored(&nodes), [0, (1..)]), "{refusals} {:?}", stored(&nodes));
    }
}

#[tokio::test(start_paused = true)]
async fn rows_stay_until_every_shard_has_rolled_them_up() {
    let (mut plant, nodes) = Plant::new(Config::default(), None).await;
    plant.cluster.reshard(plant.table, &[&nodes[0], &nodes[1]]).await;
    settle().await;
    plant.write_some(500).await;
    pass(300).await;
    nodes[1].link.hold("put shard/");
    plant.write_some(500).await;
    plant.cluster.commit(retain(plant.table, Some(10), plant.now())).await;
    pass(200).await;
    assert!(stored(&nodes[..1])[0] > 0);
    assert_eq!(plant.cluster.read(plant.table).await, []);
    plant.check().await;
    nodes[1].link.release("put shard/");
    pass(600).await;
    assert_eq!(stored(&nodes)[0], 0);
    plant.check().await;
}

#[tokio::test(start_paused = true)]
async fn a_write_that_a_closing_overtakes_is_refused() {
    let (mut plant, _nodes) = Plant::new(Config::default(), None).await;
    let (time, before) = (plant.now() - 500 * SECOND, plant.cluster.client.log.current());
    plant.write(&[(1, time, 1)]).await;
    plant.cluster.commit(retain(plant.table, Some(10), plant.now())).await;
    pass(300).await;
    let late = plant.cluster.append_under(before, plant.table, &[(1, time + 1, 1)]);
    assert_eq!(late.await.unwrap(), Verdict::Refused(Cause::Stale));
    plant.check().await;
}

#[tokio::test(start_paused = true)]
async fn a_rollup_expires_by_its_own_retention_while_the_raw_rows_stay() {
    let (mut plant, nodes) = Plant::new(Config::default(), Some(Duration::from_secs(RETENTION))).await;
    plant.write_some(300).await;
    pass(300).await;
    plant.check().await;
    assert!(stored(&nodes)[1] > 0);
    pass(2 * RETENTION).await;
    assert_eq!((plant.figures().await, stored(&nodes)[1]), (Figures::new(), 0));
    assert_eq!(plant.cluster.read(plant.table).await.len(), plant.readings.len());
}

#[tokio::test(start_paused = true)]
async fn a_repair_has_a_lost_segment_of_a_rollup_computed_again() {
    let (mut plant, nodes) = Plant::new(Config::default(), None).await;
    plant.write_some(500).await;
    pass(300).await;
    let lost = nodes[0].shards.segment_infos().into_iter().find(|it| it.rollup.is_some()).unwrap().key;
    plant.cluster.kill(&nodes[0]).await;
    plant.cluster.store.delete_many(&[lost]).await.unwrap();
    assert_eq!(plant.cluster.verify().await.findings.len(), 1);
    assert!(plant.cluster.repair(None, true).await.1.findings.is_empty());
    plant.cluster.hand(plant.table, &nodes[1]).await;
    plant.check().await;
    plant.cluster.commit(retain(plant.table, Some(10), plant.now())).await;
    pass(600).await;
    assert!(matches!(stored(&nodes[1..]), [0, (1..)]));
    plant.check().await;
}

#[tokio::test(start_paused = true)]
async fn a_rebuilt_manifest_tells_figures_from_rows_and_keeps_what_is_sealed() {
    let (mut plant, nodes) = Plant::new(Config::default(), None).await;
    plant.write_some(3 * RETENTION).await;
    plant.cluster.commit(retain(plant.table, Some(2 * RETENTION), plant.now())).await;
    pass(400).await;
    plant.cluster.kill(&nodes[0]).await;
    let manifests: Vec<_> =
        plant.cluster.keys("shard/").await.into_iter().filter(|it| it.ends_with("manifest")).collect();
    plant.cluster.store.delete_many(&manifests).await.unwrap();
    assert!(plant.cluster.repair(None, true).await.1.findings.is_empty());
    plant.cluster.hand(plant.table, &nodes[1]).await;
    for _ in 0..2 {
        plant.check().await;
        assert!(plant.cluster.read(plant.table).await.iter().all(|it| plant.readings[&(it.0, it.1)] == it.2));
        pass(300).await;
    }
}
