//! A level that rises and falls again, and a binary of the lower one that must do without the entries between.
//!
//! `lowered.txt` is a bucket as a lowering leaves it. Every later release must leave what this one can read, so the file
//! never changes. Its level is one that no release will have.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::sleep;
use windlass_base::{Level, Seal, Sequence};
use windlass_blob::{Backend, Condition};
use windlass_catalog::records::DESCENT;
use windlass_catalog::{
    AssetChange, Change, Departure, DescentReport, DescentStep, LOWEST_LEVEL, PastDeletes, Refusal,
    RowDelete, RowFilter, StoredView,
};
use windlass_log::stored::{BASE, BASE_KEY, PACK_DIRECTORY, ROOT_KEY, entry_key, read_entry, read_root};
use windlass_log::{Audit, CommitError, Halt, LogConfig, LogError, audit_as};

use crate::fixture::{Cluster, Node, column, table};

const HIGH: Level = DESCENT.level();
const FAR: Level = Level(9000);
const LOWER: Change = Change::Descend(DescentStep::Begin { to: LOWEST_LEVEL });
const PINNED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/log/lowered.txt");

fn at(level: Level) -> LogConfig {
    LogConfig { level, checkpoint_entries: 4, ..LogConfig::default() }
}

fn raise(level: Level) -> Change {
    Change::Raise { level, despite_hold: true }
}

/// A view is a record that the lower level cannot hold.
async fn set_view(node: &Node, is_on: bool) {
    let database = node.current().database_named("db").unwrap().clone();
    let change = match database.view("v") {
        None if is_on => {
            let view = StoredView { columns: Vec::new(), query: "SELECT 1".into() };
            AssetChange::PutView { replaces: None, view }
        }
        Some((expected, _)) if !is_on => AssetChange::DropView { expected },
        _ => return,
    };
    node.commit(change.of(database.id, "v")).await.unwrap();
}

/// A whole lowering in the next entry.
fn every_step(node: &Node) -> Vec<Change> {
    let (catalog, since) = (node.current(), node.current().sequence().next());
    let me = node.incarnation();
    let adoptions =
        catalog.shards().map(|it| Change::Assign { shard: it.id, expected: it.epoch, owner: me, home: None });
    let fences = catalog.streams().map(|it| {
        let (stream, generation, handoffs) = (it.id, it.current().number, Vec::new());
        Change::EndGeneration { stream, generation, end: 0, sealed: false, writer: me, handoffs }
    });
    let report = DescentReport { as_of: since, left: Vec::new() };
    let reports = catalog.members().map(|it| DescentStep::Report {
        since,
        member: it.incarnation,
        report: report.clone(),
    });
    let steps = reports.chain([DescentStep::Finish { since }]).map(Change::Descend);
    [LOWER].into_iter().chain(adoptions).chain(fences).chain(steps).collect()
}

async fn add_columns(node: &Node, count: usize) {
    for _ in 0..count {
        node.commit(column("t", &format!("c{}", node.current().sequence()))).await.unwrap();
    }
}

async fn columns(node: &Node) -> usize {
    table(node, "t").await.unwrap().column_count()
}

/// A node at `level` whose checkpoint has a record of that level, and the evicted one of the lower level that it followed.
/// The table has 6 columns.
async fn raised(cluster: &Cluster, level: Level) -> (Node, Node) {
    let old = cluster.join_with("old", at(LOWEST_LEVEL)).await;
    add_columns(&old, 2).await;
    let new = cluster.join_with("new", at(level)).await;
    new.commit(Change::Evict { member: old.incarnation() }).await.unwrap();
    new.commit(raise(level)).await.unwrap();
    set_view(&new, true).await;
    add_columns(&new, 4).await;
    sleep(Duration::from_secs(2)).await;
    (new, old)
}

async fn lower(node: &Node) {
    set_view(node, false).await;
    node.commit(every_step(node)).await.unwrap();
    sleep(Duration::from_secs(3)).await;
    assert!(node.has_base().await.unwrap());
}

async fn audit(cluster: &Cluster, level: Level) -> Result<Audit, LogError> {
    audit_as(&cluster.bucket(), level).await
}

fn erasure() -> RowDelete {
    RowDelete { sequence: Sequence(9), rows: RowFilter { first: 1, last: 2, tags: Vec::new() }, nonce: 3 }
}

/// The pinned bucket, in which no node runs. With `PIN_LOWERING` set, a missing file is written first.
async fn pinned() -> Cluster {
    let cluster = Cluster::seeded(2, at(LOWEST_LEVEL));
    if !std::fs::exists(PINNED).unwrap() && std::env::var_os("PIN_LOWERING").is_some() {
        let source = Cluster::new(at(LOWEST_LEVEL));
        let (new, _) = raised(&source, FAR).await;
        let erased = table(&new, "t").await.unwrap();
        new.commit(Change::note_erasure(erased.database, erased.id, erasure())).await.unwrap();
        lower(&new).await;
        new.commit(Change::Leave { member: new.incarnation() }).await.unwrap();
        let line = |(key, body)| format!("{key} {}\n", hex::encode(body));
        std::fs::write(PINNED, String::from_iter(source.store.objects_of("").await.into_iter().map(line)))
            .unwrap();
    }
    let object =
        |line: &str| line.split_once(' ').map(|(key, body)| (key.into(), hex::decode(body).unwrap().into()));
    cluster
        .store
        .replace_all(std::fs::read_to_string(PINNED).unwrap().lines().filter_map(object).collect())
        .await;
    cluster
}

async fn put(cluster: &Cluster, key: &str, body: Bytes) {
    cluster.store.objects.put(key, body, Condition::Always).await.unwrap();
}

async fn get(cluster: &Cluster, key: &str) -> Bytes {
    cluster.store.objects.get(key, None).await.unwrap().body
}

/// Removes the objects under a prefix, or flips a bit in each.
async fn harm(cluster: &Cluster, prefix: &str, removes: bool) {
    for (key, body) in
        cluster.store.objects_of("").await.into_iter().filter(|(key, _)| key.starts_with(prefix))
    {
        let mut body = body.to_vec();
        *body.last_mut().unwrap() ^= 1;
        match removes {
            true => cluster.store.objects.delete(&key).await.unwrap(),
            false => put(cluster, &key, body.into()).await,
        }
    }
}

fn is_damage<T>(outcome: Result<T, LogError>, of: &str) -> bool {
    matches!(outcome, Err(LogError::Halted(Halt::Damaged(why))) if why.contains(of))
}

#[tokio::test(start_paused = true)]
async fn the_pinned_bucket_is_joined_checked_and_packed() {
    let cluster = pinned().await;
    let found = audit(&cluster, LOWEST_LEVEL).await.unwrap();
    let lowering = found.whole.catalog.lowering().unwrap();
    assert!(found.began_at_base && found.base == Some(lowering.at) && lowering.highest == FAR);
    let (root, _) = read_root(&cluster.bucket(), LOWEST_LEVEL).await.unwrap().unwrap();
    assert_eq!(root.encode(), get(&cluster, ROOT_KEY).await);

    let mut past = PastDeletes::default();
    for sequence in (1..=lowering.at.0).map(Sequence) {
        past.take(&read_entry(&cluster.bucket(), sequence).await.unwrap().unwrap()).unwrap();
    }
    let node = cluster.join("later").await;
    let erased = table(&node, "t").await.unwrap();
    assert_eq!(Vec::from_iter(past.retired(erased.database)), [&(erased.id, erasure())]);

    add_columns(&node, 400).await;
    sleep(Duration::from_secs(60)).await;
    assert!(!cluster.store.keys("catalog/history/").await.is_empty());
    assert_eq!(audit(&cluster, LOWEST_LEVEL).await.unwrap().whole.catalog, *node.current());
    node.env.cancel();
    harm(&cluster, "catalog/checkpoint/", true).await;
    assert_eq!(columns(&cluster.join("cold").await).await, 406);
}

#[tokio::test(start_paused = true)]
async fn a_release_that_knows_no_base_finds_both_roots_above_its_level() {
    let cluster = pinned().await;
    add_columns(&cluster.join("later").await, 10).await;
    for key in [ROOT_KEY, BASE_KEY] {
        assert_eq!(Seal::inspect(*b"WCKP", &get(&cluster, key).await).unwrap().0.level, Level(10_067));
    }
}

#[tokio::test(start_paused = true)]
async fn the_checkpoint_and_the_base_are_each_repaired_from_the_other() {
    for prefix in [ROOT_KEY, PACK_DIRECTORY, BASE_KEY, BASE.packs] {
        for (removes, is_running) in [(false, false), (false, true), (true, false), (true, true)] {
            let cluster = pinned().await;
            let mut running = None;
            if is_running {
                running = Some(cluster.join("running").await);
            }
            harm(&cluster, prefix, removes).await;
            let case = format!("{prefix}, removed {removes}, running {is_running}");
            assert!(
                prefix == ROOT_KEY && removes || is_damage(audit(&cluster, LOWEST_LEVEL).await, prefix),
                "{case}"
            );
            let node = match running {
                Some(node) => node,
                None => cluster.join("cold").await,
            };
            assert_eq!(columns(&node).await, 6, "{case}");
            sleep(Duration::from_secs(40)).await;
            let found = audit(&cluster, LOWEST_LEVEL).await.unwrap_or_else(|error| panic!("{case}: {error}"));
            assert!(found.checkpoint.is_some() && found.whole.catalog == *node.current(), "{case}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn damage_behind_the_base_is_named_and_stops_no_node() {
    let (cluster, key) = (pinned().await, entry_key(Sequence(8)));
    harm(&cluster, &key, false).await;
    assert!(is_damage(audit(&cluster, LOWEST_LEVEL).await, &key));
    harm(&cluster, &entry_key(Sequence(3)), true).await;
    harm(&cluster, ROOT_KEY, true).await;
    assert_eq!(columns(&cluster.join("cold").await).await, 6);
}

#[tokio::test(start_paused = true)]
async fn with_neither_root_a_node_says_what_is_missing() {
    let cluster = pinned().await;
    harm(&cluster, ROOT_KEY, true).await;
    harm(&cluster, BASE_KEY, true).await;
    assert!(is_damage(cluster.open("cold", at(LOWEST_LEVEL)).await, BASE_KEY));
}

#[tokio::test(start_paused = true)]
async fn a_lowering_names_what_is_in_its_way_and_the_level_can_rise_and_fall_again() {
    let cluster = Cluster::new(at(HIGH));
    let (new, sleeper) = raised(&cluster, HIGH).await;
    for turn in 0..2 {
        let too_old = LogError::Halted(Halt::TooOld { supported: LOWEST_LEVEL, committed: HIGH });
        assert_eq!(cluster.open("old", at(LOWEST_LEVEL)).await.err(), Some(too_old.clone()));
        assert_eq!(audit(&cluster, LOWEST_LEVEL).await.err(), Some(too_old));
        assert!(new.commit(LOWER).await.unwrap_err().to_string().contains("'db' has a view 'v'"));
        assert!(new.commit(DescentStep::Begin { to: Level(66) }).await.is_err());
        lower(&new).await;
        let by_itself = new.commit(Change::Raise { level: HIGH, despite_hold: false }).await;
        assert_eq!(by_itself.unwrap_err(), CommitError::Refused(Refusal::Held));

        let old = cluster.join_with("old", at(LOWEST_LEVEL)).await;
        add_columns(&old, 5).await;
        assert_eq!(columns(&old).await, 11 + 5 * turn);
        let [from_base, whole] =
            [audit(&cluster, LOWEST_LEVEL).await.unwrap(), audit(&cluster, HIGH).await.unwrap()];
        assert!(from_base.began_at_base && !whole.began_at_base && whole.base.is_some());
        assert_eq!(
            (from_base.whole.catalog, from_base.whole.parts),
            (whole.whole.catalog, whole.whole.parts)
        );

        old.commit(Change::Leave { member: old.incarnation() }).await.unwrap();
        new.fresh().await.unwrap();
        let at_once = new.commit([vec![raise(HIGH)], every_step(&new)].concat()).await.unwrap_err();
        assert!(matches!(at_once, CommitError::Refused(Refusal::Gated(_))), "{at_once}");
        new.commit(raise(HIGH)).await.unwrap();
        set_view(&new, true).await;
    }
    assert_eq!(sleeper.fresh().await.unwrap_err(), LogError::Halted(Halt::Departed(Departure::Evicted)));
}

#[tokio::test(start_paused = true)]
async fn whenever_the_lowerer_dies_an_older_node_either_goes_on_or_says_who_must() {
    let (mut joined, mut refused) = (0, 0);
    for millis in (0..900).step_by(30) {
        let cluster = Cluster::seeded(millis, at(HIGH));
        let (new, _) = raised(&cluster, HIGH).await;
        set_view(&new, false).await;
        new.commit(every_step(&new)).await.unwrap();
        sleep(Duration::from_millis(millis)).await;
        new.env.cancel();
        let level = match cluster.open("probe", at(LOWEST_LEVEL)).await {
            Ok(probe) => {
                probe.env.cancel();
                joined += 1;
                LOWEST_LEVEL
            }
            failure => {
                assert!(is_damage(failure, "the release that lowered the level"));
                refused += 1;
                HIGH
            }
        };
        let next = cluster.join_with("next", at(level)).await;
        next.suspect([new.incarnation()]);
        next.commit(Change::Evict { member: new.incarnation() }).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        assert_eq!(columns(&next).await, 6);
        for level in [LOWEST_LEVEL, HIGH] {
            assert!(audit(&cluster, level).await.unwrap().base.is_some(), "after {millis} ms");
        }
    }
    assert!(joined > 0 && refused > 0, "{joined} joined, {refused} refused");
}

#[tokio::test(start_paused = true)]
async fn a_root_from_before_the_lowering_stops_no_node() {
    for (is_high, is_running) in [(false, false), (false, true), (true, false), (true, true)] {
        let cluster = Cluster::new(at(HIGH));
        let old = cluster.join_with("old", at(LOWEST_LEVEL)).await;
        add_columns(&old, 6).await;
        sleep(Duration::from_secs(2)).await;
        let low = get(&cluster, ROOT_KEY).await;
        let (new, _) = raised(&cluster, HIGH).await;
        let stale = if is_high { get(&cluster, ROOT_KEY).await } else { low };
        lower(&new).await;
        let mut running = None;
        if is_running {
            running = Some(cluster.join_with("running", at(LOWEST_LEVEL)).await);
        }
        new.commit(Change::Leave { member: new.incarnation() }).await.unwrap();
        put(&cluster, ROOT_KEY, stale).await;
        let node = match running {
            Some(node) => node,
            None => cluster.join_with("cold", at(LOWEST_LEVEL)).await,
        };
        sleep(Duration::from_secs(40)).await;
        assert_eq!(columns(&node).await, 12);
        assert_eq!(audit(&cluster, LOWEST_LEVEL).await.unwrap().whole.catalog, *node.current());
    }
}

#[tokio::test(start_paused = true)]
async fn a_cluster_that_was_founded_above_the_level_can_fall_to_it() {
    let cluster = Cluster::new(at(HIGH));
    let new = cluster.join("new").await;
    add_columns(&new, 1).await;
    lower(&new).await;
    new.env.cancel();
    harm(&cluster, ROOT_KEY, true).await;
    assert_eq!(columns(&cluster.join_with("old", at(LOWEST_LEVEL)).await).await, 1);
    assert!(audit(&cluster, LOWEST_LEVEL).await.unwrap().began_at_base);
}

#[tokio::test(start_paused = true)]
async fn a_base_that_lies_past_the_logs_end_never_becomes_its_checkpoint() {
    let cluster = Cluster::new(at(HIGH));
    let (new, _) = raised(&cluster, HIGH).await;
    let mut earlier = cluster.store.objects_of("").await;
    lower(&new).await;
    new.env.cancel();
    earlier.extend(cluster.store.objects_of("catalog/base/").await);
    cluster.store.replace_all(earlier).await;
    let root = get(&cluster, ROOT_KEY).await;
    let refusal = cluster.open("old", at(LOWEST_LEVEL)).await.err();
    assert_eq!(refusal, Some(Halt::TooOld { supported: LOWEST_LEVEL, committed: HIGH }.into()));
    assert_eq!(get(&cluster, ROOT_KEY).await, root);
}
