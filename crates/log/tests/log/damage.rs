//! Each kind of catalog object is damaged or removed, with nodes running and with none.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::time::{Instant, sleep};
use windlass_base::Sequence;
use windlass_blob::{Backend, BackendError, Bucket, Condition, Listed, Object, Version};
use windlass_catalog::records::RETIRE_DELETES;
use windlass_catalog::{Change, SUPPORTED_LEVEL};
use windlass_log::stored::{PACK_DIRECTORY, ROOT_KEY, entry_key, read_root};
use windlass_log::{Halt, LogConfig, LogError, audit};

use crate::fixture::{Cluster, Node, Store, column, table};

const TABLES: usize = 25;

#[derive(Clone, Copy, Debug)]
enum Harm {
    Remove,
    FlipFirst,
    FlipLast,
    Cut,
}

const HARMS: [Harm; 4] = [Harm::Remove, Harm::FlipFirst, Harm::FlipLast, Harm::Cut];

async fn harm(cluster: &Cluster, key: &str, harm: Harm) {
    let objects = &cluster.store.objects;
    let mut bytes = objects.get(key, None).await.unwrap().body.to_vec();
    match harm {
        Harm::Remove => return objects.delete(key).await.unwrap(),
        Harm::FlipFirst => bytes[10] ^= 1,
        Harm::FlipLast => *bytes.last_mut().unwrap() ^= 1,
        Harm::Cut => bytes.truncate(bytes.len() / 2),
    }
    objects.put(key, bytes.into(), Condition::Always).await.unwrap();
}

/// Three nodes with a checkpoint, and at least three entries after it.
async fn with_history(config: LogConfig) -> (Cluster, Vec<Node>) {
    let cluster = Cluster::new(LogConfig { checkpoint_entries: 20, ..config });
    let nodes = cluster.start(3).await;
    for index in 0..TABLES {
        nodes[index % 3].commit(column(&format!("t{index}"), "c")).await.unwrap();
    }
    sleep(Duration::from_secs(2)).await;
    assert!(checkpointed(&cluster).await.0 + 3 <= nodes[0].current().sequence().0);
    (cluster, nodes)
}

async fn checkpointed(cluster: &Cluster) -> Sequence {
    read_root(&cluster.bucket(), SUPPORTED_LEVEL).await.unwrap().unwrap().0.sequence()
}

async fn checkpoint_keys(cluster: &Cluster) -> Vec<String> {
    [vec![ROOT_KEY.into()], cluster.store.keys(PACK_DIRECTORY).await].concat()
}

async fn assert_has_every_table(node: &Node) {
    for index in 0..TABLES {
        assert!(table(node, &format!("t{index}")).await.unwrap().column("c").is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_checkpoint_is_rebuilt_and_stops_nobody() {
    for level in [RETIRE_DELETES.level(), SUPPORTED_LEVEL] {
        for (how, which, running) in
            HARMS.into_iter().flat_map(|how| (0..4).map(move |n| (how, n % 2, n < 2)))
        {
            println!("level {level}, {how:?} of object {which}, nodes running: {running}");
            let (cluster, mut nodes) = with_history(LogConfig { level, ..LogConfig::default() }).await;
            if !running {
                nodes.drain(..).for_each(|node| node.env.cancel());
            }
            harm(&cluster, &checkpoint_keys(&cluster).await[which], how).await;
            nodes.push(cluster.join("cold").await);
            let cold = nodes.last().unwrap();
            if !running {
                cold.suspect(cold.current().members().map(|member| member.incarnation));
            }
            assert_has_every_table(cold).await;
            for index in 0..70 {
                cold.commit(column("later", &format!("c{index}"))).await.unwrap();
            }
            sleep(Duration::from_secs(5)).await;
            for node in &nodes {
                assert_has_every_table(node).await;
            }
            let audit = audit(&cluster.bucket()).await.unwrap();
            assert!(audit.checkpoint.unwrap().0 > 70);
            cluster.env.cancel();
        }
    }
}

/// One has not heard that the role has passed to it, as after a cold start.
#[tokio::test(start_paused = true)]
async fn nodes_that_ask_each_other_for_a_repair_do_not_wait_for_each_other() {
    let (cluster, nodes) = with_history(LogConfig::default()).await;
    let (former, heir) = (&nodes[0], cluster.join("cold").await);
    harm(&cluster, &checkpoint_keys(&cluster).await[1], Harm::FlipLast).await;
    cluster.isolate(&heir, &nodes);
    former.commit(Change::Drain { member: former.incarnation() }).await.unwrap();
    cluster.hub.heal();
    assert_eq!(
        [&heir, former].map(|it| it.acting_coordinator()),
        [former, &heir].map(|it| Some(it.incarnation()))
    );
    let (began, database) = (Instant::now(), heir.current().database_named("db").unwrap().id);
    assert!(heir.table(database, "t3").await.unwrap().is_some());
    assert!(began.elapsed() < Duration::from_secs(5), "it took {:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_starting_node_has_running_ones_put_a_damaged_entry_back() {
    for how in HARMS {
        for after_checkpoint in [0, 1, 2] {
            let (cluster, nodes) = with_history(LogConfig::default()).await;
            let sequence = Sequence(checkpointed(&cluster).await.0 + after_checkpoint);
            harm(&cluster, &entry_key(sequence), how).await;
            assert_has_every_table(&cluster.join("cold").await).await;
            assert!(nodes.iter().all(|node| node.halt().is_none()));
            cluster.env.cancel();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_scrub_repairs_what_nobody_reads() {
    for how in HARMS {
        let (cluster, nodes) = with_history(LogConfig::default()).await;
        let (first, last) = (checkpointed(&cluster).await, nodes[0].current().sequence());
        for key in [first, first.next(), last].map(entry_key) {
            harm(&cluster, &key, how).await;
        }
        sleep(Duration::from_secs(300)).await;
        for which in [1, 0] {
            harm(&cluster, &checkpoint_keys(&cluster).await[which], how).await;
            sleep(Duration::from_secs(30)).await;
            assert!(audit(&cluster.bucket()).await.unwrap().checkpoint.is_some());
        }
        assert!(nodes.iter().all(|node| node.halt().is_none()));
        cluster.env.cancel();
    }
}

#[tokio::test(start_paused = true)]
async fn an_entry_with_no_good_copy_is_an_error_and_never_the_end_of_the_log() {
    for how in HARMS {
        let (cluster, nodes) = with_history(LogConfig::default()).await;
        nodes.iter().for_each(|node| node.env.cancel());
        let lost = checkpointed(&cluster).await.next();
        harm(&cluster, &entry_key(lost), how).await;
        let opened = cluster.open("cold", LogConfig::default()).await;
        let Err(LogError::Halted(Halt::Damaged(why))) = opened else { panic!("{how:?} went unnoticed") };
        assert!(why.contains(&lost.to_string()), "{why}");
    }
}

#[tokio::test(start_paused = true)]
async fn tables_with_no_good_copy_fail_by_name_and_the_rest_goes_on() {
    let (cluster, nodes) = with_history(LogConfig::default()).await;
    nodes.iter().for_each(|node| node.env.cancel());
    let pack = checkpoint_keys(&cluster).await[1].clone();
    harm(&cluster, &pack, Harm::FlipLast).await;
    harm(&cluster, &entry_key(Sequence(7)), Harm::Remove).await;
    let node = cluster.join("n0").await;
    let database = node.current().database_named("db").unwrap().id;
    let Err(LogError::Unavailable(why)) = node.table(database, "t3").await else { panic!("loaded") };
    assert!(why.contains(&pack) && why.contains(&entry_key(Sequence(7))), "{why}");
    for index in 0..70 {
        let (table, columns) = (format!("t{index}"), Vec::new());
        let change = Change::EnsureTable { database: "other".into(), table, columns };
        node.commit(change).await.unwrap();
    }
    assert!(checkpointed(&cluster).await.0 > 70);
}

#[tokio::test(start_paused = true)]
async fn no_cluster_is_founded_over_the_data_of_another() {
    for key in ["shard/1/1/manifest", "wal/1/1"] {
        let cluster = Cluster::new(LogConfig::default());
        cluster.bucket().put(key, "data".into()).await.unwrap();
        let opened = cluster.open("n", LogConfig::default()).await;
        assert!(matches!(opened, Err(LogError::Halted(Halt::WrongBucket(why))) if why.contains(key)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_was_away_takes_no_hole_for_the_end() {
    for (away, lost) in [(1, 1), (10, 3)] {
        let cluster = Cluster::new(LogConfig::default());
        let nodes = cluster.start(2).await;
        let start = cluster.store.objects_of("").await;
        cluster.isolate(&nodes[1], &nodes);
        let end = nodes[1].current().sequence();
        // The later entries are made elsewhere, so that no read sees them whole.
        let elsewhere = Cluster::seeded(2, LogConfig::default());
        elsewhere.store.replace_all(start).await;
        nodes[0].env.cancel();
        cluster.store.down.store(true, Relaxed);
        let other = elsewhere.join("n0").await;
        for index in 0..5 {
            other.commit(column("t", &format!("c{index}"))).await.unwrap();
        }
        sleep(Duration::from_secs(away)).await;
        let whole = elsewhere.store.objects_of("").await;
        cluster.store.replace_all(whole.clone()).await;
        for ahead in 1..=lost {
            harm(&cluster, &entry_key(Sequence(end.0 + ahead)), Harm::Remove).await;
        }
        cluster.store.down.store(false, Relaxed);

        let Err(LogError::Unavailable(why)) = nodes[1].fresh().await else { panic!("it found an end") };
        assert!(why.contains(&format!("entry {} is missing", end.next())), "{why}");
        cluster.store.replace_all(whole).await;
        assert_eq!(nodes[1].fresh().await.unwrap().sequence(), other.current().sequence());
    }
}

/// A link over which a pack of the checkpoint takes so long that it has been merged away and deleted.
struct SlowPacks(Arc<Store>);

#[async_trait]
impl Backend for SlowPacks {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, BackendError> {
        if key.starts_with(PACK_DIRECTORY) {
            sleep(Duration::from_secs(60)).await;
        }
        self.0.get(key, range).await
    }

    async fn put(&self, key: &str, body: Bytes, condition: Condition) -> Result<Version, BackendError> {
        self.0.put(key, body, condition).await
    }

    async fn delete(&self, key: &str) -> Result<(), BackendError> {
        self.0.delete(key).await
    }

    async fn list(&self, directory: &str, after: Option<&str>) -> Result<Vec<Listed>, BackendError> {
        self.0.list(directory, after).await
    }

    fn notices_stalls(&self) -> bool {
        true
    }
}

#[tokio::test(start_paused = true)]
async fn a_check_that_cannot_keep_up_with_the_checkpoints_finds_no_damage() {
    let (cluster, nodes) = with_history(LogConfig::default()).await;
    let slow = Bucket::new(&cluster.env, Arc::new(SlowPacks(cluster.store.clone())));
    let commit = async {
        for index in 0..100_000 {
            nodes[0].commit(column("t0", &format!("c{index}"))).await.unwrap();
            sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::select! {
        biased;
        audited = audit(&slow) => assert!(matches!(audited, Err(LogError::Unavailable(_))), "{audited:?}"),
        () = commit => panic!("the check does not end"),
    }
}
