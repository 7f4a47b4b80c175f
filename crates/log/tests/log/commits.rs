//! Committing through the coordinator, and going round it.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use tokio::time::{Instant, sleep};
use windlass_base::ColumnKind;
use windlass_catalog::records::DROP_TABLE;
use windlass_catalog::{Change, Departure, Entry, Records, Refusal};
use windlass_log::landmark::{LAST_ORDER, Landmarks};
use windlass_log::stored::read_entries;
use windlass_log::{CommitError, Halt, LogConfig, LogError, Order};

use crate::fixture::{Cluster, GET, Node, PUT, Speed, column, table, typed_column};

/// Keeps a node adding columns back to back until it is stopped.
fn storm(node: &Node) {
    for writer in 0..8 {
        let log = node.log.clone();
        let prefix = format!("{}_{writer}", node.name);
        node.env.spawn(async move {
            sleep(Duration::from_millis(writer * 13)).await;
            for index in 0.. {
                if let Err(CommitError::Log(LogError::Halted(_))) =
                    log.commit(column("storm", &format!("{prefix}_{index}"))).await
                {
                    return;
                }
            }
        });
    }
}

#[tokio::test(start_paused = true)]
async fn racing_writers_share_entries_and_agree_on_one_kind() {
    let cluster = Cluster::new(LogConfig::default());
    let nodes = cluster.start(20).await;
    let (before, puts) = (nodes[0].current().sequence().0, cluster.store.entry_puts.load(Relaxed));
    let kind = |index: usize| [ColumnKind::Float, ColumnKind::String][index % 2];
    let races =
        nodes.iter().enumerate().map(|(index, node)| node.commit(typed_column("t", "c", kind(index))));
    let outcomes = join_all(races).await;

    let winner = table(&nodes[7], "t").await.unwrap().column("c").unwrap().kind;
    for (index, outcome) in outcomes.into_iter().enumerate() {
        match outcome {
            Ok(_) => assert_eq!(kind(index), winner),
            Err(CommitError::Refused(Refusal::ColumnConflict { existing, wanted, .. })) => {
                assert_eq!((existing, wanted), (winner, kind(index)));
            }
            Err(other) => panic!("{other}"),
        }
    }
    assert_eq!(cluster.store.entry_puts.load(Relaxed) - puts, 1);
    for node in &nodes {
        let catalog = node.current();
        assert_eq!((catalog.sequence().0, catalog.digest()), (before + 1, nodes[0].current().digest()));
    }
}

#[tokio::test(start_paused = true)]
async fn many_nodes_starting_at_once_found_one_cluster() {
    let cluster = Cluster::new(LogConfig::default());
    let (names, began): (Vec<_>, _) = ((0..50).map(|index| format!("n{index}")).collect(), Instant::now());
    let nodes = join_all(names.iter().map(|name| cluster.join(name))).await;
    assert!(began.elapsed() < 12 * PUT, "{:?}", began.elapsed());
    assert_eq!(nodes[49].fresh().await.unwrap().members().len(), 50);
}

#[tokio::test(start_paused = true)]
async fn a_put_whose_reply_is_lost_is_recognised() {
    let cluster = Cluster::new(LogConfig::default());
    let nodes = cluster.start(2).await;
    let shard = nodes[1].commit(column("t", "c")).await.unwrap().shards().next().unwrap().clone();
    cluster.store.replies_to_lose.store(1, Relaxed);
    let owner = nodes[1].incarnation();
    let assign = Change::Assign { shard: shard.id, expected: shard.epoch, owner, home: None };
    assert_eq!(nodes[1].commit(assign).await.unwrap().shard(shard.id).unwrap().owner, Some(owner));
}

#[tokio::test(start_paused = true)]
async fn a_suspected_coordinator_is_replaced_in_one_put() {
    let cluster = Cluster::new(LogConfig::default());
    let nodes = cluster.start(3).await;
    let (dead, heir) = (nodes[0].incarnation(), &nodes[2]);
    let shard = heir.commit(column("t", "c")).await.unwrap().shards_of(dead).next().unwrap().clone();
    nodes[0].env.cancel();
    cluster.isolate(&nodes[0], &nodes);

    heir.suspect([dead]);
    let (owner, began) = (heir.incarnation(), Instant::now());
    assert_eq!(heir.acting_coordinator(), Some(owner));
    let assign = Change::Assign { shard: shard.id, expected: shard.epoch, owner, home: None };
    let catalog = heir.commit(vec![Change::Evict { member: dead }, assign]).await.unwrap();
    assert!(began.elapsed() < PUT + GET);
    assert_eq!(catalog.coordinator(), Some(owner));
    assert_eq!(catalog.shard(shard.id).unwrap().home, "n0");
}

#[tokio::test(start_paused = true)]
async fn a_killed_or_silent_coordinator_is_replaced_unprompted() {
    for silent in [false, true] {
        let cluster = Cluster::new(LogConfig::default());
        let nodes = cluster.start(5).await;
        nodes.iter().for_each(storm);
        sleep(Duration::from_secs(2)).await;
        nodes[0].env.cancel();
        if silent {
            cluster.isolate(&nodes[0], &nodes);
        }
        let began = Instant::now();
        let catalog = nodes[1].commit(column("t", "c")).await.unwrap();
        assert!(began.elapsed() < Duration::from_millis(1500), "{:?}", began.elapsed());
        assert_ne!(catalog.coordinator(), Some(nodes[0].incarnation()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_challenger_gets_past_a_busy_coordinator_that_is_cut_off() {
    let cluster = Cluster::new(LogConfig::default());
    let nodes = cluster.start(3).await;
    storm(&nodes[0]);
    cluster.isolate(&nodes[0], &nodes);
    sleep(Duration::from_millis(1300)).await;
    let began = Instant::now();
    nodes[2].suspect([nodes[0].incarnation()]);
    nodes[2].commit(Change::Evict { member: nodes[0].incarnation() }).await.unwrap();
    assert!(began.elapsed() < Duration::from_millis(1500), "{:?}", began.elapsed());
    assert_eq!(nodes[0].stopped().await, Halt::Departed(Departure::Evicted));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_cut_off_commits_without_taking_the_role() {
    let cluster = Cluster::new(LogConfig::default());
    let nodes = cluster.start(5).await;
    cluster.isolate(&nodes[4], &nodes);
    let catalog = nodes[4].commit(column("t", "c")).await.unwrap();
    assert_eq!(catalog.coordinator(), Some(nodes[0].incarnation()));
    assert!(table(&nodes[1], "t").await.is_some());
}

#[tokio::test(start_paused = true)]
async fn a_store_outage_moves_no_role() {
    let cluster = Cluster::new(LogConfig::default());
    let nodes = cluster.start(3).await;
    cluster.store.down.store(true, Relaxed);
    let failed = nodes[1].commit(column("t", "c")).await.unwrap_err();
    assert!(matches!(failed, CommitError::Log(LogError::Unavailable(_))), "{failed}");
    cluster.store.down.store(false, Relaxed);
    let catalog = nodes[1].commit(column("t", "c")).await.unwrap();
    assert_eq!(catalog.coordinator(), Some(nodes[0].incarnation()));
}

#[tokio::test(start_paused = true)]
async fn a_draining_coordinator_hands_over_and_leaves() {
    let cluster = Cluster::new(LogConfig::default());
    let nodes = cluster.start(3).await;
    let member = nodes[0].incarnation();
    let catalog = nodes[0].commit(Change::Drain { member }).await.unwrap();
    assert_eq!(catalog.coordinator(), Some(nodes[2].incarnation()));
    assert!(nodes[0].commit(Change::Leave { member }).await.unwrap().has_departed(member));
    assert_eq!(nodes[0].halt(), Some(Halt::Departed(Departure::Left)));

    for node in &nodes[1..] {
        let member = node.incarnation();
        node.commit(Change::Drain { member }).await.unwrap();
        node.commit(Change::Leave { member }).await.unwrap();
    }
    assert_eq!(cluster.join("n0").await.current().members().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_cluster_that_died_whole_starts_again_without_time_outs() {
    let cluster = Cluster::new(LogConfig::default());
    cluster.start(6).await.iter().for_each(|node| node.env.cancel());
    let (names, began): (Vec<_>, _) = ((0..6).map(|index| format!("n{index}")).collect(), Instant::now());
    let nodes = join_all(names.iter().map(|name| cluster.join(name))).await;
    assert!(began.elapsed() < Duration::from_secs(1), "{:?}", began.elapsed());
    assert!(nodes[0].fresh().await.unwrap().members().all(|member| member.incarnation.0 > 6));
}

#[tokio::test(start_paused = true)]
async fn a_refusal_never_comes_from_a_stale_coordinator() {
    let cluster = Cluster::new(LogConfig::default());
    let nodes = cluster.start(3).await;
    nodes[0].commit(column("t", "c")).await.unwrap();
    let old = table(&nodes[2], "t").await.unwrap();
    cluster.isolate(&nodes[2], &nodes);
    nodes[2].suspect([nodes[0].incarnation()]);
    nodes[2].commit(Change::DropTable { database: old.database, table: old.id }).await.unwrap();
    cluster.hub.heal();
    nodes[0].commit(typed_column("t", "c", ColumnKind::String)).await.unwrap();
    assert_ne!(table(&nodes[1], "t").await.unwrap().id, old.id);
}

#[tokio::test(start_paused = true)]
async fn a_join_that_a_dead_run_overtook_tries_again() {
    let cluster = Cluster::new(LogConfig::default());
    let nodes = cluster.start(1).await;
    let live = cluster.open("live", LogConfig::default()).await.unwrap();
    cluster.join("twice").await.env.cancel();
    let incarnation = live.join("twice", "", "").await.unwrap();
    assert_eq!(nodes[0].current().last_run_of("twice"), Some(incarnation));
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_just_misses_a_hand_over_goes_on_at_once() {
    let (cluster, tick) = (Cluster::new(LogConfig::default()), Duration::from_millis(1));
    *cluster.store.speed.lock() = Some(Speed { latency: 2 * tick, gets_per_second: 100_000 });
    let nodes = cluster.start(3).await;
    // Enough for the coordinator to be pausing between entries.
    for index in 0..100 {
        nodes[1].commit(column("t", &format!("c{index}"))).await.unwrap();
    }
    let puts = cluster.store.entry_puts.load(Relaxed);
    let late = async {
        while cluster.store.entry_puts.load(Relaxed) == puts {
            sleep(tick).await;
        }
        let began = Instant::now();
        nodes[1].commit(column("t", "late")).await.unwrap();
        began.elapsed()
    };
    let (drained, took) =
        tokio::join!(nodes[0].commit(Change::Drain { member: nodes[0].incarnation() }), late);
    assert!(drained.is_ok() && took < 15 * tick, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_column_for_a_dropped_database_does_not_create_another() {
    let cluster = Cluster::new(LogConfig::default());
    let nodes = cluster.start(3).await;
    for delay in (0..150).step_by(10) {
        for dropper in &nodes {
            let catalog = nodes[2].commit(column("t", "a")).await.unwrap();
            let database = catalog.database_named("db").unwrap();
            let ask = async {
                sleep(Duration::from_millis(delay)).await;
                nodes[2].commit_within(Some(database), vec![column("t", "b").into()]).await
            };
            let (dropped, _) =
                tokio::join!(dropper.commit(Change::DropDatabase { database: database.id }), ask);
            dropped.unwrap();
            assert!(nodes[2].fresh().await.unwrap().database_named("db").is_none(), "after {delay} ms");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_order_is_put_by_the_release_that_took_it_even_beside_a_storm() {
    for (version, is_own_release) in [("other", false), ("this", true)] {
        let cluster = Cluster::new(LogConfig::default());
        let mut nodes = Vec::new();
        for (name, version) in [("coordinator", version), ("asked", "this")] {
            nodes.push(cluster.open(name, LogConfig::default()).await.unwrap());
            nodes[nodes.len() - 1].join(name, "", version).await.unwrap();
        }
        let (coordinator, asked) = (&nodes[0], &nodes[1]);
        storm(coordinator);
        for turn in 0..10 {
            asked.commit(column("t", "c")).await.unwrap();
            let doomed = table(asked, "t").await.unwrap();
            let (database, table, before) = (doomed.database, doomed.id, asked.current().sequence());
            let (intent, patience) = (Change::DropTable { database, table }.into(), Duration::from_secs(10));
            let order = Order { intent, what: "a drop".into(), patience, now: &|| 0, is_allowed: &|_| true };
            let after = asked.order(order).await.unwrap_or_else(|error| panic!("turn {turn}: {error}"));
            assert!(after.is_table_dropped(database, table));
            assert_eq!(after.coordinator(), Some(coordinator.incarnation()));
            let entries: Vec<_> = read_entries(&cluster.bucket, before, 16)
                .take((after.sequence().0 - before.0 + 1) as usize)
                .try_collect()
                .await
                .unwrap();
            let drops = |entry: &&Entry| Records::new(&entry.records).flatten().any(|it| it.id == DROP_TABLE);
            let judge = if is_own_release { coordinator } else { asked };
            assert_eq!(entries.iter().rfind(drops).unwrap().author.incarnation, judge.incarnation());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_guest_takes_the_first_gap_however_slow_the_store_is() {
    for millis in [75, 100, 125, 150] {
        let cluster = Cluster::new(LogConfig::default());
        let mut nodes = Vec::new();
        for name in ["coordinator", "guest"] {
            nodes.push(cluster.open(name, LogConfig::default()).await.unwrap());
            nodes[nodes.len() - 1].join(name, "", name).await.unwrap();
        }
        let get = Duration::from_millis(millis);
        *cluster.store.speed.lock() = Some(Speed { latency: get, gets_per_second: 100_000 });
        storm(&nodes[0]);
        for turn in 0..20 {
            sleep(Duration::from_millis(turn * 53)).await;
            let intent = Change::EnsureDatabase { name: format!("ordered_{turn}") }.into();
            // A gap follows the first entry of each second. The order's put, and its landmark, come on top.
            let patience = Duration::from_secs(1) + get * 8;
            let order =
                Order { intent, what: "a database".into(), patience, now: &|| 0, is_allowed: &|_| true };
            nodes[1].order(order).await.unwrap_or_else(|error| panic!("{millis} ms, turn {turn}: {error}"));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_landmark_names_each_order_before_it_is_acknowledged() {
    let cluster = Cluster::new(LogConfig::default());
    let nodes = cluster.start(3).await;
    let named =
        async || Landmarks::new(&cluster.bucket, nodes[0].current().cluster()).get(LAST_ORDER).await.unwrap();
    let give_orders = async |number: usize| {
        for turn in 0..10 {
            let (intent, patience) =
                (column("t", &format!("c{number}-{turn}")).into(), Duration::from_secs(10));
            let order = Order { intent, what: "a field".into(), patience, now: &|| 0, is_allowed: &|_| true };
            let entry = nodes[number].order(order).await.unwrap().sequence();
            assert!(named().await >= Some(entry));
        }
    };
    futures::future::join_all((0..nodes.len()).map(give_orders)).await;
    cluster.bucket.put(windlass_blob::RESTORED_KEY, "a restore".into()).await.unwrap();
    assert_eq!(named().await, None, "one that a restore has copied is of another bucket");
}

#[tokio::test(start_paused = true)]
async fn an_order_that_is_dropped_holds_nobody_up() {
    let cluster = Cluster::new(LogConfig::default());
    let (nodes, mut dropped) = (cluster.start(3).await, 0);
    for delay in (0..200).step_by(5) {
        for asked in &nodes[..2] {
            asked.commit(column("t", "c")).await.unwrap();
            let doomed = table(asked, "t").await.unwrap();
            let intent = Change::DropTable { database: doomed.database, table: doomed.id }.into();
            let (what, patience) = ("a drop".into(), Duration::from_secs(10));
            let order = asked.order(Order { intent, what, patience, now: &|| 0, is_allowed: &|_| true });
            dropped += usize::from(tokio::time::timeout(Duration::from_millis(delay), order).await.is_err());
            sleep(Duration::from_millis(500)).await;
            assert_eq!(nodes[2].fresh().await.unwrap().announcements().count(), 0, "after {delay} ms");
        }
    }
    assert!(dropped > 2);
}
