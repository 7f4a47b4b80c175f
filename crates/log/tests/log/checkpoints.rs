//! Checkpoints, and tables loaded on demand.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::sleep;
use windlass_base::{ColumnId, ColumnKind, Env, Sequence};
use windlass_catalog::checkpoint::Root;
use windlass_catalog::{
    BASE_LEVEL, Change, Grant, Intent, Quota, Record, RecordId, RowFilter, SUPPORTED_LEVEL, Scope,
    Shortening, Terms, Token,
};
use windlass_log::stored::{PACK_DIRECTORY, ROOT_KEY, entry_key, read_root, run_of_pack};
use windlass_log::{Log, LogConfig, audit};

use crate::fixture::{Cluster, GET, Node, column, table};

const FUTURE_NOTE: RecordId = RecordId(900);

fn eager() -> LogConfig {
    LogConfig { checkpoint_entries: 3, ..LogConfig::default() }
}

fn note(scope: Scope, key: u64, body: Option<u64>) -> Change {
    let text = |number: u64| Bytes::from(number.to_string());
    let (key, tombstone, body) = (text(key), body.is_none(), body.map(text).unwrap_or_default());
    Change::Attach(Record { id: FUTURE_NOTE, skip_safe: true, tombstone, scope, key, body })
}

/// `count` tables of `width` columns whose names do not compress away.
fn wide_tables(env: &Env, prefix: &str, count: usize, width: usize) -> Vec<Intent> {
    let table = |index| {
        let columns = (0..width).map(|_| (format!("{:x}", env.random()), ColumnKind::Float)).collect();
        Change::EnsureTable { database: "db".into(), table: format!("{prefix}{index}"), columns }.into()
    };
    (0..count).map(table).collect()
}

/// Everything that a log knows about tables.
async fn contents(log: &Log) -> BTreeMap<String, impl PartialEq + std::fmt::Debug + use<>> {
    let mut all = BTreeMap::new();
    for database in log.fresh().await.unwrap().databases() {
        for (name, id) in log.tables(database.id).await.unwrap().iter() {
            let schema = log.table_by_id(database.id, id).await.unwrap().unwrap();
            assert_eq!(log.table(database.id, name).await.unwrap().as_ref(), Some(&schema));
            all.insert(format!("{}.{name}", database.name), schema);
        }
    }
    all
}

/// A log that has replayed every entry and never seen a checkpoint.
async fn replayed(cluster: &Cluster) -> Node {
    cluster.store.delete_all("catalog/checkpoint/").await;
    cluster.open("replayed", LogConfig::default()).await.unwrap()
}

async fn random_change(env: &Env, log: &Log) -> Change {
    let pick = |bound: usize| env.random() as usize % bound;
    let catalog = log.current();
    let name = |prefix, bound| format!("{prefix}{}", pick(bound));
    let ensure = || {
        let column = |number: usize| (format!("c{number}"), ColumnKind::ALL[(number + pick(12) / 11) % 3]);
        let columns = (0..pick(4)).map(|_| column(pick(30))).collect();
        Change::EnsureTable { database: name("db", 3), table: name("t", 6), columns }
    };
    let Some(database) = catalog.database_named(&name("db", 3)) else { return ensure() };
    let Some(table) = log.table(database.id, &name("t", 6)).await.unwrap() else { return ensure() };
    let (shard, owner) = (&database.shards()[pick(database.shards().len())], log.incarnation());
    let scopes = [
        Scope::Cluster,
        Scope::Database(database.id),
        Scope::Table(database.id, table.id),
        Scope::Column(database.id, table.id, ColumnId(pick(3) as u32)),
    ];
    let (column, period) = (ColumnId(pick(8) as u32), Duration::from_secs(pick(3) as u64));
    let (database, table, hash) = (database.id, table.id, [pick(3) as u8; 32]);
    match pick(64) {
        0 => Change::DropDatabase { database },
        1..=3 => Change::DropTable { database, table },
        4..=5 => Change::Assign { shard: shard.id, expected: shard.epoch, owner, home: Some(name("n", 3)) },
        6..=8 => {
            let at = windlass_catalog::Position::new(table, env.random());
            Change::Split { shard: shard.id, expected: shard.epoch, at, owners: [owner; 2] }
        }
        9 => [Change::Hold, Change::Resume][pick(2)].clone(),
        10 | 35..=37 => Change::Raise { level: SUPPORTED_LEVEL, despite_hold: true },
        11 => Change::Drain { member: owner },
        12 => Change::Forget { name: name("n", 4) },
        13..=22 => note(scopes[pick(4)], pick(2) as u64, (pick(3) > 0).then(|| env.random())),
        23..=24 => Change::SetRetention {
            database,
            table: [None, Some(table)][pick(2)],
            retention: Some(period).filter(|period| !period.is_zero()),
            now: env.wall_nanos(),
        },
        25..=27 => Change::DropField { database, table, column },
        28..=30 => Change::RenameField { database, table, column, name: name("c", 30) },
        31..=32 => {
            let rows = RowFilter {
                first: pick(4) as i64,
                last: pick(8) as i64,
                tags: vec![(column, name("v", 2)); pick(2)],
            };
            Change::DeleteRows { database, table, rows, nonce: env.random() }
        }
        33 => {
            let grants = vec![Grant { database: Some(name("db", 3)), read: true, write: false }];
            let terms = Terms { operator: pick(2) == 0, ..Terms::default() };
            Token { name: name("token", 3), hash, grants, created_at: 0, terms }.creation()
        }
        34 if pick(2) == 0 => {
            let grants = vec![Grant { database: Some(name("db", 3)), read: true, write: true }];
            catalog.set_group(&name("group", 2), grants, 0).unwrap()
        }
        34 => Change::RevokeToken { hash },
        39..=40 => {
            let columns = (column.0..8).filter(|_| pick(3) > 0).map(ColumnId).collect();
            Change::DropFields { database, table, columns }
        }
        41 if pick(3) == 0 => Change::DropDatabaseAndGrants { database },
        42 => Quota::Columns.set(catalog.database(database).unwrap(), [None, Some(20)][pick(2)]),
        43..=45 => Change::Hide {
            scope: scopes[1 + pick(5).div_ceil(2)],
            until: pick(2) as i64,
            keep_tokens: pick(2) == 0,
        },
        46..=49 => {
            let hidden: Vec<_> =
                catalog.databases().flat_map(|it| it.hidden().map(|(scope, _)| scope)).collect();
            let Some(&scope) = hidden.get(pick(hidden.len().max(1))) else { return ensure() };
            let name = if scope.column().is_some() {
                name("c", 30)
            } else if scope.table().is_some() {
                name("t", 6)
            } else {
                name("db", 3)
            };
            if pick(3) == 0 { Change::Purge { scope, until: 0 } } else { Change::Unhide { scope, name } }
        }
        50 => {
            let shortening =
                Shortening { retention: Some(Duration::from_millis(500)), until: pick(2) as i64 };
            Change::Shorten { database, table: [None, Some(table)][pick(2)], shortening }
        }
        62..=63 => {
            use windlass_catalog::{RollupChange, RollupTerms};
            let (id, now) =
                (catalog.database(database).unwrap().rollups().first().map(|it| it.id), env.wall_nanos());
            let (every, tables) = (Duration::from_secs(1), vec![table; pick(2)]);
            let terms = RollupTerms { name: name("r", 2).into(), every, tables, retention: None };
            let change = match (id, pick(5)) {
                (Some(id), 0) => RollupChange::Hide { id, until: pick(2) as i64 },
                (Some(_), 1) => RollupChange::Close { now },
                (Some(_), 2) => RollupChange::Seal { through: catalog.sequence() },
                _ => RollupChange::Create { terms, now },
            };
            Change::Rollup { database, change }
        }
        51 => catalog.overdue(0).last().unwrap_or_else(ensure),
        38 => Change::RetireDeletes { database, through: windlass_base::Sequence(pick(100) as u64) },
        _ => ensure(),
    }
}

#[tokio::test(start_paused = true)]
async fn checkpoint_plus_tail_equals_full_replay_whichever_level_wrote_it() {
    // The seeds from this one on keep their level.
    const UPGRADING: u64 = 40;
    let mut raised = 0;
    for seed in 0..UPGRADING + 5 {
        // A cache of nothing makes every lookup go to the checkpoint.
        let config = LogConfig { cache_bytes: [0, 4 << 10, 1 << 20][seed as usize % 3], ..eager() };
        let cluster = Cluster::seeded(seed, config.clone());
        let (env, mut nodes) = (&cluster.env, Vec::new());
        for name in ["n0", "n1", "n2"] {
            nodes.push(cluster.join_with(name, LogConfig { level: BASE_LEVEL, ..config.clone() }).await);
        }
        for step in 0..150 {
            let index = env.random() as usize % nodes.len();
            if env.random().is_multiple_of(10) {
                if env.random().is_multiple_of(2) {
                    let member = nodes[index].incarnation();
                    nodes[(index + 1) % 3].commit(Change::Evict { member }).await.unwrap();
                }
                nodes[index].env.cancel();
                let level = if step < 30 || seed >= UPGRADING {
                    nodes[(index + 1) % 3].fresh().await.unwrap().level()
                } else {
                    SUPPORTED_LEVEL
                };
                nodes[index] =
                    cluster.join_with(&nodes[index].name, LogConfig { level, ..config.clone() }).await;
            }
            let mut changes = Vec::new();
            for _ in 0..=env.random() % 3 {
                changes.push(random_change(env, &nodes[index]).await);
            }
            nodes[index].commit_all(vec![changes.into()]).await.unwrap().pop();
        }
        assert!(audit(&cluster.bucket()).await.unwrap().checkpoint.is_some());
        nodes.push(cluster.open("cold", config).await.unwrap());
        let mut views = Vec::new();
        for node in &nodes {
            views.push((contents(node).await, node.current(), node.current().digest()));
        }
        nodes.iter().for_each(|node| node.env.cancel());
        let replayed = replayed(&cluster).await;
        let expected = (contents(&replayed).await, replayed.current(), replayed.current().digest());
        assert!(views.iter().all(|view| *view == expected), "seed {seed}");
        raised += usize::from(expected.1.level() == SUPPORTED_LEVEL);
    }
    assert!((5..=UPGRADING as usize).contains(&raised), "{raised} runs raised the level");
}

#[tokio::test(start_paused = true)]
async fn merges_keep_runs_few_and_sweeps_delete_the_rest() {
    let cluster = Cluster::new(eager());
    let nodes = cluster.start(2).await;
    let idle = cluster.open("idle", LogConfig { checkpoint_entries: usize::MAX, ..eager() }).await.unwrap();
    for round in 0..120 {
        nodes[1].commit_all(wide_tables(&cluster.env, &format!("r{round}_"), 10, 600)).await.unwrap();
        nodes[1].commit(column("r0_0", &format!("c{round}"))).await.unwrap();
        sleep(Duration::from_secs(1)).await;
    }
    let (root, _) = read_root(&cluster.bucket(), SUPPORTED_LEVEL).await.unwrap().unwrap();
    assert!(root.runs.len() <= 4 && root.runs[0].blocks.last().unwrap().pack > 0, "{}", root.runs.len());
    let packs = cluster.store.keys(PACK_DIRECTORY).await;
    let old_and_unlisted = |key: &&String| {
        let id = run_of_pack(key).unwrap();
        id.generation < root.generation / 2 && root.runs.iter().all(|run| run.id != id)
    };
    assert_eq!(packs.iter().find(old_and_unlisted), None);

    let cold = contents(&cluster.open("cold", eager()).await.unwrap()).await;
    assert_eq!(cold.len(), 1200);
    assert!(cold == contents(&idle).await);
    cluster.env.cancel();
}

#[tokio::test(start_paused = true)]
async fn a_reader_whose_packs_were_deleted_moves_to_the_newest_root() {
    let cluster = Cluster::new(eager());
    let writer = cluster.join("writer").await;
    for index in 0..9 {
        writer.commit(column("first", &format!("c{index}"))).await.unwrap();
    }
    let reader =
        cluster.open("reader", LogConfig { checkpoint_entries: usize::MAX, ..eager() }).await.unwrap();
    let packs = cluster.store.keys(PACK_DIRECTORY).await;
    for index in 0..20 {
        writer.commit(column("second", &format!("c{index}"))).await.unwrap();
        sleep(Duration::from_secs(5)).await;
    }
    assert!(cluster.store.keys(PACK_DIRECTORY).await.iter().all(|key| !packs.contains(key)));
    assert_eq!(table(&reader, "first").await.unwrap().column_count(), 9);
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_costs_what_changed_and_a_cold_start_what_is_asked_for() {
    let cluster = Cluster::new(eager());
    let writer = cluster.join("writer").await;
    for round in 0..10 {
        writer.commit_all(wide_tables(&cluster.env, &format!("r{round}_"), 100, 200)).await.unwrap();
    }
    let trickle = async |prefix: &str| {
        for index in 0..30 {
            writer.commit(column("r3_7", &format!("{prefix}{index}"))).await.unwrap();
        }
    };
    trickle("settle").await;
    let written = cluster.store.pack_bytes.load(Relaxed);
    trickle("measured").await;
    assert!(written > 3 << 20 && cluster.store.pack_bytes.load(Relaxed) - written < 20 << 10);

    let began = tokio::time::Instant::now();
    let cold = cluster.open("cold", eager()).await.unwrap();
    let database = cold.current().database_named("db").unwrap().id;
    assert_eq!(cold.table(database, "r3_7").await.unwrap().unwrap().column_count(), 260);
    assert!(began.elapsed() < 6 * GET, "{:?}", began.elapsed());
    assert!(cold.cached_table(database, "r3_7").is_some() && cold.cached_table(database, "r3_8").is_none());
}

#[tokio::test(start_paused = true)]
async fn a_schema_keeps_its_version_until_it_changes() {
    let cluster = Cluster::new(eager());
    let node = cluster.join("n").await;
    node.commit(column("t", "a")).await.unwrap();
    let first = table(&node, "t").await.unwrap();
    for index in 0..10 {
        node.commit(column("other", &format!("c{index}"))).await.unwrap();
    }
    assert_eq!(table(&node, "t").await.unwrap().version, first.version);
    let changed = node.commit(column("t", "b")).await.unwrap().sequence();
    let second = node.cached_table(first.database, "t").unwrap();
    assert_eq!((second.version, second.column_count(), first.column_count()), (changed, 2, 1));
}

#[tokio::test(start_paused = true)]
async fn an_audit_names_what_is_wrong() {
    audit_damage(BASE_LEVEL).await;
    audit_damage(SUPPORTED_LEVEL).await;
}

async fn audit_damage(level: windlass_base::Level) {
    let cluster = Cluster::new(LogConfig { level, ..eager() });
    let node = cluster.join("n").await;
    for index in 0..9 {
        node.commit(column("t", &format!("c{index}"))).await.unwrap();
    }
    node.env.cancel();
    let bucket = cluster.bucket();
    let sound = audit(&bucket).await.unwrap();
    assert_eq!(sound.whole.catalog, *node.current());
    // A join, a database, a table, and nine columns. Later levels add a stream.
    assert!(sound.records == 12 || level > BASE_LEVEL && sound.records > 12, "{}", sound.records);

    let (root, _) = read_root(&bucket, SUPPORTED_LEVEL).await.unwrap().unwrap();
    let forgetful = Root { runs: Vec::new(), ..Root::clone(&root) }.encode();
    let other = bucket.get(&entry_key(Sequence(5))).await.unwrap().unwrap().body;
    let pack = cluster
        .store
        .keys(PACK_DIRECTORY)
        .await
        .into_iter()
        .find(|key| run_of_pack(key) == Some(root.runs[0].id));
    let damage = [
        (ROOT_KEY.to_owned(), forgetful, "disagree about"),
        (entry_key(Sequence(4)), other.to_vec(), "entry 4 does not continue"),
        (entry_key(Sequence(4)), other[..40].to_vec(), "00004: the object is damaged"),
        (pack.unwrap(), b"junk".to_vec(), "checkpoint/packs"),
    ];
    for (key, bytes, complaint) in damage {
        let good = bucket.get(&key).await.unwrap().unwrap().body;
        bucket.put(&key, bytes.into()).await.unwrap();
        let error = audit(&bucket).await.unwrap_err().to_string();
        assert!(error.contains(complaint), "{error}");
        bucket.put(&key, good).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_waits_for_a_cold_table_is_not_overtaken_by_its_senders_next() {
    let cluster = Cluster::new(eager());
    let first = cluster.join("n0").await;
    for index in 0..9 {
        first.commit(column("cold", &format!("c{index}"))).await.unwrap();
    }
    first.env.cancel();
    let nodes = cluster.start(2).await;
    let later = async {
        sleep(GET + GET / 3).await;
        nodes[1].commit(Change::Hold).await
    };
    let (cold, later) = tokio::join!(nodes[1].commit(column("cold", "new")), later);
    assert!(cold.unwrap().sequence() <= later.unwrap().sequence());
}

#[tokio::test(start_paused = true)]
async fn a_preload_reads_neighbouring_blocks_together() {
    let cluster = Cluster::new(eager());
    let writer = cluster.join("writer").await;
    for batch in 0..6 {
        writer.commit_all(wide_tables(&cluster.env, &format!("t{batch}_"), 100, 200)).await.unwrap();
    }
    sleep(Duration::from_secs(10)).await;
    let (expected, cold) = (contents(&writer).await, cluster.open("cold", eager()).await.unwrap());
    let before = cluster.store.gets.load(Relaxed);
    cold.preload(writer.loaded_parts()).await;
    // The tables fill over 30 blocks.
    assert!(cluster.store.gets.load(Relaxed) - before < 8);
    assert_eq!(cold.loaded_parts(), writer.loaded_parts());
    assert!(contents(&cold).await == expected);
}

#[tokio::test(start_paused = true)]
async fn cache_peers_spare_the_store_and_a_node_cut_off_from_them_asks_it() {
    let cluster = Cluster::new(eager());
    let writer = cluster.join("writer").await;
    for batch in 0..6 {
        writer.commit_all(wide_tables(&cluster.env, &format!("t{batch}_"), 100, 200)).await.unwrap();
    }
    sleep(Duration::from_secs(10)).await;
    let (expected, nodes) = (contents(&writer).await, cluster.start(20).await);
    let gets_to_read = async |nodes: &[Node]| {
        let before = cluster.store.gets.load(Relaxed);
        for found in futures::future::join_all(nodes.iter().map(|node| contents(node))).await {
            assert!(found == expected);
        }
        cluster.store.gets.load(Relaxed) - before
    };
    let (first, next_ten) = (gets_to_read(&nodes[..1]).await, gets_to_read(&nodes[1..11]).await);
    assert!(next_ten < 2 * first, "{first} gets for one node, {next_ten} for ten more");
    cluster.isolate(&nodes[19], &nodes);
    gets_to_read(&nodes[19..]).await;
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_with_a_small_cache_never_holds_an_entry_up_to_load() {
    let cluster = Cluster::new(LogConfig { cache_bytes: 256 << 10, ..eager() });
    let nodes = cluster.start(4).await;
    for round in 0..6 {
        nodes[0].commit_all(wide_tables(&cluster.env, &format!("r{round}_"), 100, 100)).await.unwrap();
    }
    sleep(Duration::from_secs(1)).await;
    let drafting = || {
        let metrics = cluster.env.metrics().render();
        let sum = metrics.lines().find_map(|line| line.strip_prefix("windlass_catalog_draft_seconds_sum "));
        sum.unwrap().parse::<f64>().unwrap()
    };
    let before = drafting();
    let writes = (0..600).map(async |index| {
        sleep(Duration::from_millis(index)).await;
        nodes[index as usize % 4]
            .commit(column(&format!("r{}_{}", index % 6, index / 6), "new"))
            .await
            .unwrap();
    });
    futures::future::join_all(writes).await;
    // The clock is paused, so only waiting takes time.
    assert_eq!(drafting(), before);
}

#[tokio::test(start_paused = true)]
async fn ten_times_the_history_leaves_the_checkpoint_as_small() {
    let mut sizes = Vec::new();
    for lives in [0, 10] {
        let cluster = Cluster::new(eager());
        let node = cluster.join("n").await;
        node.commit_all(wide_tables(&cluster.env, "kept", 500, 60)).await.unwrap();
        let database = node.current().database_named("db").unwrap().id;
        for _ in 0..lives * 10 {
            node.commit_all(wide_tables(&cluster.env, "scratch", 50, 60)).await.unwrap();
            let tables = node.tables(database).await.unwrap();
            let scratch = tables.iter().filter(|(name, _)| name.starts_with("scratch"));
            node.commit(scratch.map(|(_, table)| Change::DropTable { database, table }).collect::<Vec<_>>())
                .await
                .unwrap();
        }
        for index in 0..9 {
            node.commit(column("kept0", &format!("c{index}"))).await.unwrap();
        }
        let (root, _) = read_root(&cluster.bucket(), SUPPORTED_LEVEL).await.unwrap().unwrap();
        sizes.push([root.encode().len() as u64, root.runs.iter().map(|run| run.raw_bytes()).sum()]);
    }
    assert!((0..2).all(|index| sizes[1][index] * 2 <= sizes[0][index] * 3), "{sizes:?}");
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_that_is_slow_to_load_keeps_its_role_and_is_sent_nothing_twice() {
    let cluster = Cluster::new(eager());
    let first = cluster.join("n0").await;
    for index in 0..9 {
        first.commit(column("cold", &format!("c{index}"))).await.unwrap();
    }
    first.env.cancel();
    let nodes = cluster.start(4).await;
    // A checkpoint that lands during a load would start it again.
    sleep(Duration::from_secs(1)).await;
    let resends = cluster.env.metrics().counter("catalog_resends", "");
    let before = (nodes[1].fresh().await.unwrap().term(), resends.get());
    *cluster.store.block_delay.lock() = Duration::from_millis(1800);
    let after = nodes[1].commit(column("cold", "new")).await.unwrap();
    assert_eq!((after.term(), resends.get()), before);
}
