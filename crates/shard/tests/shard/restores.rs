//! Cuts, restores to them, deletions that are taken back, and the care of the past.

mod dates;
mod erased;
mod follower;
mod offers;

use std::collections::BTreeMap;
use std::time::Duration;

use windlass_base::{ColumnId, Env, Level, TableId};
use windlass_batch::SeriesKey;
use windlass_blob::{Backend, Bucket};
use windlass_catalog::records::{CUTS, FEED};
use windlass_catalog::{Change, DescentStep, Final, Hint, LOWEST_LEVEL, PastChange, RowDelete, RowFilter};
use windlass_cuts::keys::Kept;
use windlass_cuts::{Past, PastError};
use windlass_manifest::FileId;
use windlass_segment::{Binding, inspect};
use windlass_shard::{Config, Error, Prepared, Unrestored};

use self::follower::Follower;
use crate::erasing::{SECOND, delete_device, retain};
use crate::harness::{Cluster, Node, Point, Table, fleet, pass, settle};

const WINDOW: u64 = 3600;

fn config() -> Config {
    Config { undo_window: Duration::from_secs(WINDOW), ..Config::default() }
}

async fn scene(config: Config) -> (Cluster, [Node; 2], Table) {
    scene_in(Cluster::at(CUTS.level(), config).await).await
}

async fn scene_in(cluster: Cluster) -> (Cluster, [Node; 2], Table) {
    let nodes = [cluster.node("a").await, cluster.node("b").await];
    cluster.add_table("db", "before").await;
    cluster.add_table("other", "t").await;
    let table = cluster.table("db", &nodes[0]).await;
    pass(2).await;
    (cluster, nodes, table)
}

impl Cluster {
    /// A time by which all that was done is in a cut, and nothing that will be.
    pub async fn moment(&self) -> i64 {
        pass(1).await;
        let now = self.env.wall_nanos();
        settle().await;
        now
    }

    async fn begin_restore(
        &self,
        source: &str,
        only: Option<&str>,
        at: i64,
        name: &str,
    ) -> Result<Table, Unrestored> {
        let Prepared { database, graft, .. } =
            self.client.shards.past().prepare_restore(source, only, at, name).await?;
        self.client.log.commit(PastChange::Graft { database, graft }).await?;
        Ok(Table { database, id: self.client.log.table(database, "t").await?.unwrap().id })
    }

    pub async fn restore(&self, source: &str, only: Option<&str>, at: i64, name: &str) -> Table {
        let copy = self.begin_restore(source, only, at, name).await.unwrap();
        let catalog = self.client.shards.past().finish_grafts(copy.database).await.unwrap();
        assert_eq!(catalog.database_named(name).map(|it| it.id), Some(copy.database));
        copy
    }

    pub async fn undelete(&self, Table { database, id }: Table) -> Result<(), Unrestored> {
        let schema = self.client.log.table_by_id(database, id).await?.unwrap();
        let graft = self.client.shards.past().prepare_undelete(&schema).await?;
        self.client.log.commit(PastChange::Graft { database, graft }).await?;
        self.client.shards.past().finish_grafts(database).await.unwrap();
        Ok(())
    }

    async fn erase_device(&self, table: Table, device: u32) {
        self.commit_all(vec![delete_device(table, device), Hint::Final.on(table.database)]).await;
    }

    /// The points in every segment of the bucket, listed or not.
    async fn points_in_segments(&self) -> Vec<u64> {
        let mut points = Vec::new();
        for key in self.segment_keys().await {
            let (object, id) =
                (self.store.get(&key, None).await.unwrap().body, FileId::parse(&key).unwrap().segment);
            points.push(inspect(&object, self.client.log.current().cluster(), id).unwrap().points);
        }
        points
    }

    async fn reels_have(&self, device: u32) -> bool {
        let (bucket, mut has) = (&Bucket::new(&self.env, self.store.clone()), false);
        for key in self.keys("past/").await {
            let Some((database, Kept::Reel(id))) = Kept::parse(&key) else { continue };
            let reel = Past { bucket, cluster: self.client.log.current().cluster() }.reel(database, id).await;
            let is_its = |key: &[u8]| SeriesKey::tag(key, ColumnId(0)) == Some(&device.to_string());
            has |= reel.unwrap().unwrap().pieces.iter().any(|it| it.rows.any(|row| is_its(row.key())));
        }
        has
    }

    /// Apart from anchors.
    async fn past_keys(&self) -> Vec<String> {
        self.keys("past/").await.into_iter().filter(|key| !key.starts_with("past/catalog/")).collect()
    }
}

fn without(device: u32, mut points: Vec<Point>) -> Vec<Point> {
    points.retain(|point| point.0 != device);
    points
}

#[tokio::test(start_paused = true)]
async fn an_idle_cluster_makes_no_cut_and_a_write_is_in_one_within_a_second() {
    let (cluster, _nodes, table) = scene(config()).await;
    pass(600).await;
    let (log, streams) = (&cluster.client.log, cluster.client.shards.streams());
    let quiet = log.current().sequence();
    pass(2 * WINDOW).await;
    assert_eq!(streams.next_cut().await.unwrap().catalog.sequence(), quiet);
    assert_eq!(log.current().sequence(), quiet);
    for time in 0..20 {
        cluster.write(table, &[(1, time, 1)]).await;
        let began = tokio::time::Instant::now();
        let cut = streams.next_cut().await.unwrap();
        assert!(began.elapsed() < Duration::from_secs(1));
        assert_eq!(cut.ends.iter().map(|it| it.1).sum::<u64>(), time as u64 + 1);
    }
}

type Rows = BTreeMap<(u32, i64), i64>;

fn listed(rows: &Rows) -> Vec<Point> {
    rows.iter().map(|(&(device, time), &reading)| (device, time, reading)).collect()
}

/// A table, with what it has held and what its deletions took.
struct Story {
    name: String,
    table: Table,
    rows: Rows,
    moments: Vec<(i64, Rows)>,
    taken: Vec<Rows>,
    follower: Option<Follower>,
}

impl Story {
    fn new(name: String, table: Table, rows: Rows) -> Self {
        Self { name, table, rows, moments: Vec::new(), taken: Vec::new(), follower: None }
    }

    async fn delete(&mut self, cluster: &Cluster, device: Option<u32>, first: i64, is_final: bool) {
        let tags = Vec::from_iter(device.map(|it| (ColumnId(0), it.to_string())));
        let (Table { database, id: table }, rows) = (self.table, RowFilter { first, last: first + 12, tags });
        let delete = Change::DeleteRows { database, table, rows, nonce: cluster.env.random() };
        cluster
            .commit_all([delete].into_iter().chain(is_final.then(|| Hint::Final.on(database))).collect())
            .await;
        let goes =
            |at: &(u32, i64)| device.is_none_or(|it| it == at.0) && (first..=first + 12).contains(&at.1);
        let taken = self.rows.extract_if(.., |at, _| goes(at)).collect();
        if is_final {
            let past = self.moments.iter_mut().map(|it| &mut it.1).chain(&mut self.taken);
            past.for_each(|rows| rows.retain(|at, _| !goes(at)));
            self.follower.iter_mut().for_each(|it| it.owed.retain(|point| !goes(&(point.0, point.1))));
        } else {
            self.taken.push(taken);
        }
    }
}

async fn random_story(seed: u64, has_losses: bool, level: Level) {
    let binding = if seed.is_multiple_of(2) {
        Binding { settled_bytes: 0, segments: 2, volumes: 2 }
    } else {
        Binding::default()
    };
    let config = Config { binding, undo_window: Duration::from_secs(4 * WINDOW), ..config() };
    let (cluster, nodes, table) = scene_in(Cluster::at(level, config).await).await;
    let (dice, mut nodes) = (Env::seeded(seed), Vec::from(nodes));
    let pick = |bound: usize| dice.random() as usize % bound;
    let mut stories = vec![Story::new("db".into(), table, Rows::new())];
    if level >= FEED.level() {
        stories[0].follower = Some(Follower::new(&cluster).await);
    }
    for step in 0..150 {
        let chosen = pick(2 * stories.len()).saturating_sub(stories.len());
        let story = &mut stories[chosen];
        let owners = Vec::from_iter((0..=pick(3)).map(|_| &nodes[pick(2)]));
        match pick(24) {
            0..8 => {
                let points = Rows::from_iter((0..30).map(|_| ((pick(12) as u32, pick(30) as i64), step)));
                cluster.write(story.table, &listed(&points)).await;
                story.follower.iter_mut().for_each(|it| it.owed.extend(listed(&points)));
                story.rows.extend(points);
            }
            8..12 => nodes[pick(2)].shards.flush_all().await,
            12 => pass(pick(100) as u64).await,
            13 => nodes[pick(2)].shards.compact_all().await.map(drop).unwrap_or_default(),
            14 if owners.len() + cluster.shards(story.table).len() > 2 => {
                pass(3).await;
                match pick(2) {
                    0 => cluster.reshard(story.table, &owners).await,
                    _ => cluster.repartition(story.table, true, &owners).await,
                }
            }
            15 => {
                let fresh = cluster.node(&format!("n{step}")).await;
                let gone = std::mem::replace(&mut nodes[pick(2)], fresh);
                cluster.kill(&gone).await;
                cluster.assign_all(&nodes[pick(2)]).await;
                pass(5).await;
            }
            16 | 17 => {
                story
                    .delete(
                        &cluster,
                        Some(pick(14) as u32).filter(|&it| it < 12),
                        pick(25) as i64,
                        pick(3) == 0,
                    )
                    .await
            }
            18 => match story.taken.pop() {
                Some(mut taken) => {
                    cluster.undelete(story.table).await.unwrap();
                    taken.append(&mut story.rows);
                    story.rows = taken;
                }
                None => assert!(matches!(cluster.undelete(story.table).await, Err(Unrestored::NotFound(_)))),
            },
            19 | 20 if !story.moments.is_empty() => {
                let ((at, rows), name) =
                    (story.moments[pick(story.moments.len())].clone(), format!("copy{step}"));
                let copy = cluster.restore(&story.name, Some("t").filter(|_| pick(2) == 0), at, &name).await;
                assert_eq!(cluster.read(copy).await, listed(&rows), "seed {seed}, step {step}");
                cluster.hand(copy, &nodes[0]).await;
                stories.push(Story::new(name, copy, rows));
            }
            _ => story.moments.push((cluster.moment().await, story.rows.clone())),
        }
        if has_losses && step % 10 == 9 {
            let (backup, keys) = (cluster.back_up().await, cluster.segment_keys().await);
            // Of those that belong to no shard, a repair knows only the listed ones.
            if let Some(key) = keys.get(pick(keys.len() + 1)).filter(|key| !key.contains("/0/")) {
                cluster.lose(key).await;
                assert!(cluster.repair(Some(&backup), false).await.1.is_sound(), "seed {seed}, step {step}");
            }
        }
        if let Some(follower) = stories[0].follower.as_mut().filter(|_| [3, 4, 19, 74].contains(&(step % 75)))
        {
            follower.catch_up(&format!("seed {seed}, step {step}")).await;
        }
        let story = &stories[chosen];
        assert_eq!(cluster.read(story.table).await, listed(&story.rows), "seed {seed}, step {step}");
    }
    // Each outlives those that it was made from, on a node that has cached nothing.
    let last = cluster.node("last").await;
    while !stories.is_empty() {
        cluster.commit(Change::DropDatabase { database: stories.remove(0).table.database }).await;
        pass(WINDOW / 3).await;
        let Some(story) = stories.first() else { break };
        for shard in cluster.shards(story.table) {
            cluster.assign(&shard, &last).await;
        }
        assert_eq!(cluster.read(story.table).await, listed(&story.rows), "seed {seed}, {}", story.name);
    }
    assert_eq!(cluster.segment_keys().await, [""; 0], "seed {seed}");
    cluster.env.cancel();
}

#[tokio::test(start_paused = true)]
async fn restores_and_undeletes_match_a_model_through_splits_failures_and_erasures() {
    let seeds = std::env::var("WINDLASS_TEST_SEEDS").map_or(4, |count| count.parse().unwrap());
    for seed in 0..seeds {
        Box::pin(random_story(seed, false, CUTS.level())).await;
        Box::pin(random_story(seed, true, CUTS.level())).await;
        Box::pin(random_story(seed, seed % 4 > 1, FEED.level())).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_shares_segments_and_outlives_the_past_and_its_source() {
    let (cluster, [a, b], table) = scene(config()).await;
    cluster.write(table, &fleet(0, 1)).await;
    pass(100).await;
    let (at, stored) = (cluster.moment().await, cluster.segment_keys().await);
    let copy = cluster.restore("db", None, at, "copy").await;
    assert_eq!(cluster.segment_keys().await, stored);
    assert!(copy.id > TableId(3));
    cluster.write(table, &fleet(0, 2)).await;
    pass(100).await;
    a.shards.compact_all().await.unwrap();
    pass(3 * WINDOW).await;
    assert_eq!(cluster.segment_keys().await.len(), 2);
    assert!(matches!(cluster.begin_restore("db", None, at, "late").await, Err(Unrestored::TooEarly(_))));
    cluster.commit(Change::DropDatabase { database: table.database }).await;
    pass(WINDOW).await;
    cluster.hand(copy, &cluster.node("c").await).await;
    assert_eq!((cluster.read(copy).await, cluster.segment_keys().await), (fleet(0, 1), stored));
    // A final deletion frees the rows in a segment that only the copy's past has.
    cluster.hand(copy, &b).await;
    let before = cluster.moment().await;
    cluster.erase_device(copy, 7).await;
    pass(60).await;
    assert_eq!(cluster.points_in_segments().await, [99, 99]);
    assert_eq!(
        cluster.read(cluster.restore("copy", None, before, "again").await).await,
        without(7, fleet(0, 1))
    );
}

#[tokio::test(start_paused = true)]
async fn a_final_deletion_leaves_the_past_within_a_minute_and_spares_an_earlier_copy() {
    let (cluster, [a, _b], table) = scene(config()).await;
    let mut moments = Vec::new();
    for reading in 0..3 {
        cluster.write(table, &fleet(0, reading)).await;
        moments.push((cluster.moment().await, reading));
        pass(100).await;
        moments.push((cluster.moment().await, reading));
    }
    let earlier = cluster.restore("db", None, moments[1].0, "earlier").await;
    a.shards.compact_all().await.unwrap();
    assert!(cluster.reels_have(7).await);
    cluster.erase_device(table, 7).await;
    pass(60).await;
    assert!(!cluster.reels_have(7).await && cluster.reels_have(8).await);
    assert_eq!(cluster.points_in_segments().await.into_iter().filter(|&points| points != 99).count(), 1);
    for (at, reading) in moments {
        let copy = cluster.restore("db", None, at, &format!("at{at}")).await;
        assert_eq!(cluster.read(copy).await, without(7, fleet(0, reading)));
    }
    cluster.hand(earlier, &cluster.node("c").await).await;
    assert_eq!(cluster.read(earlier).await, fleet(0, 0));
    pass(3 * WINDOW).await;
    assert_eq!(cluster.client.log.current().database(table.database).unwrap().finals().count(), 0);
}

#[tokio::test(start_paused = true)]
async fn deletions_that_can_be_undone_are_retired_and_taken_back_all_the_same_until_the_window_ends() {
    let (cluster, _nodes, table) = scene(config()).await;
    cluster.write(table, &fleet(0, 1)).await;
    for device in [7, 8] {
        cluster.commit(delete_device(table, device)).await;
    }
    cluster.write(table, &[(8, 1, 2)]).await;
    pass(600).await;
    assert_eq!(cluster.client.log.current().database(table.database).unwrap().delete_count(), 0);
    cluster.undelete(table).await.unwrap();
    let mut expected = without(7, [fleet(0, 1), vec![(8, 1, 2)]].concat());
    expected.sort_unstable();
    assert_eq!(cluster.read(table).await, expected);
    pass(WINDOW).await;
    assert!(matches!(cluster.undelete(table).await, Err(Unrestored::NotFound(_))));
    pass(3 * WINDOW).await;
    assert_eq!((cluster.past_keys().await, cluster.points_in_segments().await), (vec![], vec![100]));
}

#[tokio::test(start_paused = true)]
async fn the_coordinator_finishes_a_restore_whose_node_has_gone_and_the_past_waits_for_it() {
    let (cluster, [a, b], table) = scene(Config { undo_window: Duration::from_secs(200), ..config() }).await;
    cluster.write(table, &fleet(0, 1)).await;
    pass(100).await;
    let at = cluster.moment().await;
    cluster.write(table, &fleet(0, 2)).await;
    pass(100).await;
    a.shards.compact_all().await.unwrap();
    b.link.hold("get past/");
    let Prepared { database, graft, .. } =
        a.shards.past().prepare_restore("db", None, at, "copy").await.unwrap();
    let copy = Table { database, id: cluster.client.log.table(database, "t").await.unwrap().unwrap().id };
    cluster.hand(copy, &b).await;
    cluster.commit(PastChange::Graft { database, graft }.into()).await;
    pass(900).await;
    assert!(
        cluster
            .client
            .log
            .commit(cluster.client.log.current().undrop_family(database, "early"))
            .await
            .is_err()
    );
    cluster.kill(&b).await;
    cluster.assign_all(&cluster.node("c").await).await;
    pass(60).await;
    assert!(cluster.client.log.current().database_named("copy").is_some());
    assert_eq!(cluster.read(copy).await, fleet(0, 1));
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_holds_the_floor_keeps_no_reels_of_others_and_both_are_restored() {
    let streams = windlass_stream::Config { kept_bytes: 1, ..Default::default() };
    let (cluster, [_a, b], table) = scene(Config { streams, ..config() }).await;
    let stuck = cluster.table("stuck", &b).await;
    b.link.hold("put shard/");
    cluster.write(stuck, &[(1, 1, 1)]).await;
    let mut at = 0;
    for reading in 0..60 {
        cluster.write(table, &fleet(0, reading)).await;
        at = cluster.moment().await;
        pass(WINDOW / 20).await;
    }
    assert!(cluster.client.log.current().streams().any(|it| !it.freed.is_empty()));
    assert!(cluster.keys(&format!("past/{}/rows/", table.database)).await.len() < 25);
    b.link.release("put shard/");
    assert_eq!(cluster.read(cluster.restore("db", None, at, "copy").await).await, fleet(0, 59));
    assert_eq!(cluster.read(cluster.restore("stuck", None, at, "free").await).await, [(1, 1, 1)]);
}

#[tokio::test(start_paused = true)]
async fn what_had_expired_stays_out_of_a_copy_and_nothing_expires_in_it() {
    let (cluster, _nodes, table) = scene(config()).await;
    let now = cluster.env.wall_nanos();
    cluster.commit(retain(table, Some(1000), now)).await;
    cluster.write(table, &[(1, now - 990 * SECOND, 1), (1, now - 900 * SECOND, 2)]).await;
    pass(20).await;
    let at = cluster.moment().await;
    pass(1000).await;
    assert_eq!(cluster.read(table).await, []);
    let copy = cluster.restore("db", None, at, "copy").await;
    pass(2 * WINDOW).await;
    assert_eq!(cluster.read(copy).await, [(1, now - 900 * SECOND, 2)]);
}

#[tokio::test(start_paused = true)]
async fn a_restore_fails_by_name_if_the_past_has_lost_an_object() {
    for lost in ["/rows/", "past/s", "/version/"] {
        let (cluster, _nodes, table) = scene(config()).await;
        cluster.write(table, &fleet(0, 1)).await;
        let at = cluster.moment().await;
        cluster.write(table, &fleet(0, 2)).await;
        pass(100).await;
        for key in cluster.keys("past/").await.iter().filter(|key| key.contains(lost)) {
            cluster.store.delete(key).await.unwrap();
        }
        let failure = cluster.begin_restore("db", None, at, "copy").await.err();
        assert!(matches!(
            failure,
            Some(Unrestored::Failed(Error::Past(PastError::Gone | PastError::Lost { .. })))
        ));
        cluster.env.cancel();
    }
}

#[tokio::test(start_paused = true)]
async fn a_past_that_takes_too_much_is_shortened_from_its_old_end() {
    let (cluster, _nodes, table) = scene(Config { past_bytes: 20_000, ..config() }).await;
    let first = cluster.moment().await;
    for reading in 0..30 {
        cluster.write(table, &fleet(0, reading)).await;
        pass(80).await;
    }
    assert!(matches!(cluster.begin_restore("db", None, first, "old").await, Err(Unrestored::TooEarly(_))));
    assert!((1..=20_000).contains(&cluster.client.gauge("past_bytes")));
    let recent = cluster.restore("db", None, cluster.env.wall_nanos() - 120 * SECOND, "recent").await;
    assert_eq!(cluster.read(recent).await, fleet(0, 28));
}

#[tokio::test(start_paused = true)]
async fn a_manifest_from_before_a_purge_is_damage_though_the_past_keeps_its_segments() {
    let (cluster, [a, b], table) = scene(config()).await;
    cluster.write(table, &fleet(0, 1)).await;
    pass(200).await;
    let (bucket, key) =
        (cluster.bucket(), format!("shard/{}/{}/manifest", table.database, cluster.shard(table).id));
    let old = bucket.get(&key).await.unwrap().unwrap().body;
    cluster.commit(delete_device(table, 7)).await;
    pass(600).await;
    cluster.kill(&a).await;
    bucket.put(&key, old).await.unwrap();
    cluster.assign_all(&b).await;
    pass(600).await;
    assert!(cluster.try_read(table).await.unwrap().is_err());
    assert_eq!(Vec::from_iter(cluster.verify().await.findings.into_iter().map(|it| it.damage.key)), [key]);
    assert!(cluster.repair(None, true).await.1.is_sound());
    pass(2 * WINDOW).await;
    cluster.hand(table, &cluster.node("c").await).await;
    assert_eq!(cluster.read(table).await, without(7, fleet(0, 1)));
}

#[tokio::test(start_paused = true)]
async fn a_replaced_segment_that_a_repair_lists_again_outlasts_the_past() {
    let (cluster, [a, b], table) = scene(config()).await;
    for time in 0..2 {
        cluster.write(table, &[(1, time, 1)]).await;
        a.shards.flush_all().await;
    }
    pass(100).await;
    let backup = cluster.back_up().await;
    a.shards.compact_all().await.unwrap();
    pass(100).await;
    cluster.kill(&a).await;
    let manifest = format!("shard/{}/{}/manifest", table.database, cluster.shard(table).id);
    cluster
        .bucket()
        .delete_all(&[cluster.present_segment_keys().await, vec![manifest]].concat())
        .await
        .unwrap();
    assert!(cluster.repair(Some(&backup), true).await.1.is_sound());
    cluster.assign_all(&b).await;
    pass(2 * WINDOW).await;
    cluster.hand(table, &cluster.node("c").await).await;
    assert_eq!(cluster.read(table).await, [(1, 0, 1), (1, 1, 1)]);
}

#[tokio::test(start_paused = true)]
async fn expired_slots_are_passed_only_by_a_database_that_had_no_rows_in_them() {
    let (cluster, [a, _b], busy) = scene(config()).await;
    let quiet = cluster.table("quiet", &a).await;
    for table in [quiet, busy, busy, busy] {
        cluster.write(table, &[(1, 1, 1)]).await;
        pass(2 * WINDOW).await;
    }
    assert_eq!(cluster.past_keys().await, [""; 0]);
    let (bucket, catalog) = (&cluster.bucket(), cluster.client.log.current());
    let (past, stream) = (Past { bucket, cluster: catalog.cluster() }, catalog.streams().next().unwrap());
    // A blank slot follows each write.
    let end = stream.floor;
    for (table, from, through) in [(quiet, end - 8, None), (quiet, end - 7, Some(end)), (busy, end - 2, None)]
    {
        let rows = past.rows(table.database, stream.id, from).await;
        assert_eq!(rows.map(|it| it.through), through.ok_or(PastError::Gone));
    }
}

#[tokio::test(start_paused = true)]
async fn a_database_takes_100_000_final_deletes_within_a_window_and_more_after_it() {
    let (cluster, _nodes, table @ Table { database, id }) = scene(config()).await;
    let (log, rows) = (&cluster.client.log, RowFilter { first: 0, last: 0, tags: Vec::new() });
    let delete = |nonce| RowDelete { sequence: log.current().sequence(), rows: rows.clone(), nonce };
    let notes =
        Vec::from_iter((1..100_000).map(|nonce| Final { table: id, delete: delete(nonce) }.note(database)));
    for notes in notes.chunks(10_000) {
        cluster.commit_all(notes.to_vec()).await;
    }
    cluster.erase_device(table, 1).await;
    let refusal = log.commit(vec![delete_device(table, 2), Hint::Final.on(database)]).await.err().unwrap();
    assert!(refusal.to_string().contains("at most 100000 final deletions"), "{refusal}");
    cluster.commit(delete_device(table, 2)).await;
    pass(2 * WINDOW).await;
    cluster.erase_device(table, 3).await;
}

/// As after the restore of a backup. Each coordinator would otherwise replay all of the log, until the horizon passes an anchor.
#[tokio::test(start_paused = true)]
async fn a_past_that_begins_after_a_long_log_has_an_anchor_before_its_horizon() {
    let (cluster, _nodes, _) = scene(config()).await;
    for number in 0..4400 {
        cluster.add_table(&format!("db{}", number % 8), &format!("t{number}")).await;
    }
    pass(10).await;
    for key in cluster.keys("past/").await {
        cluster.store.delete(&key).await.unwrap();
    }
    // The past begins only now.
    assert!(cluster.try_restore("db", cluster.env.wall_nanos() - SECOND, "copy").await.is_err());
    let horizon = cluster.client.log.current().horizon().unwrap().sequence;
    let anchors = cluster.keys("past/catalog/root/").await;
    assert!(
        anchors.first().is_some_and(|it| *it < format!("past/catalog/root/{:020}", horizon.0)),
        "{anchors:?}"
    );
}
