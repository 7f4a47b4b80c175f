//! Opening a cluster that an old release has left below the level of this one.

use std::sync::Arc;

use bytes::Bytes;
use windlass_base::{ColumnId, ColumnKind, Env, Level, Seal, Writer};
use windlass_batch::{RowsBuilder, Value};
use windlass_blob::Bucket;
use windlass_catalog::{Change, DescentStep, Hold, LOWEST_LEVEL, ShardRange};
use windlass_cluster::OLDEST_RELEASE;
use windlass_ingest::Outcome;
use windlass_log::{Log, LogConfig};
use windlass_manifest::{Manifest, Slot, Unflushed};
use windlass_node::NodeConfig;
use windlass_peer::Service;
use windlass_shard::{Logged, WalIdentity, encode_wal_object, manifest_key, wal_key};

use crate::fleet::{Fleet, seconds};

const OLD_LEVEL: Level = Level(32);

fn migrating(config: &mut NodeConfig) {
    (config.cluster.migrate, config.cluster.accept_loss) = (true, true);
}

/// A member of an old release, as far as others can tell: it has a log, answers probes and writes the heartbeat.
struct Old {
    env: Env,
    bucket: Bucket,
    log: Log,
}

impl Old {
    async fn start(fleet: &Fleet, name: &str, (version, level): (&str, Level)) -> Self {
        let (env, network) = (Env::seeded(1000 + name.parse::<u64>().unwrap()), fleet.hub.network(name));
        let (bucket, config) =
            (Bucket::new(&env, fleet.store.clone()), LogConfig { level, ..LogConfig::default() });
        let log = Log::open(&env, bucket.clone(), network.clone(), config).await.unwrap();
        let me = log.join(name, "", version).await.unwrap();
        let (caller, number) = (network.clone(), me.0 as u8);
        // A ping's third byte counts the addresses to call back, and only a joining node names one: its own.
        let pong = move |ping: Bytes| {
            let (caller, asked) = (caller.clone(), ping[2]);
            async move {
                if asked > 0 {
                    let _ = caller.call(&"7".into(), Service::Probe, vec![0, 0, 0].into()).await;
                }
                [&[number + 1, 0, asked][..], &vec![1; asked.into()]].concat().into()
            }
        };
        network.serve(&env, Service::Probe, Arc::new(pong));
        let (seal, store) =
            (Seal { magic: *b"WLHB", level: Level(0), cluster: log.current().cluster() }, bucket.clone());
        env.spawn(async move {
            for count in 0u64.. {
                let beat = seal.wrap(|out| [me.0, count].into_iter().for_each(|it| out.put_varint(it)));
                store.put("cluster/heartbeat", beat.into()).await.unwrap();
                seconds(0.9).await;
            }
        });
        Self { env, bucket, log }
    }

    /// Takes a new database, and logs one row of it in its WAL.
    async fn write(&self, database: u64) {
        let (database, columns) = (format!("db{database}"), vec![("v".into(), ColumnKind::Float)]);
        let ensure = Change::EnsureTable { database: database.clone(), table: "t".into(), columns };
        let shard =
            self.log.commit(ensure).await.unwrap().database_named(&database).unwrap().shards()[0].clone();
        let (incarnation, table) =
            (self.log.incarnation(), self.log.table(shard.database, "t").await.unwrap().unwrap().id);
        let assign =
            Change::Assign { shard: shard.id, expected: shard.epoch, owner: incarnation, home: None };
        let catalog = self.log.commit(assign).await.unwrap();
        let (cluster, epoch, slot) =
            (catalog.cluster(), catalog.shard(shard.id).unwrap().epoch, Slot(shard.id.0.into()));
        let log = Unflushed {
            shard: shard.id,
            epoch,
            incarnation,
            from: slot,
            until: None,
            visible: ShardRange::ALL.into(),
        };
        let manifest = Manifest { claimed: Some(epoch), logs: vec![log], ..Manifest::empty(shard.id) };
        self.bucket
            .put(&manifest_key(shard.database, shard.id), manifest.encode(cluster).into())
            .await
            .unwrap();
        let mut rows = RowsBuilder::default();
        rows.push(table, &[], 1, [(ColumnId(0), Value::Float(1.0))]);
        let batch = Logged { shard: shard.id, epoch, stamp: catalog.sequence(), rows: rows.finish() };
        let object = encode_wal_object(WalIdentity { cluster, incarnation, slot }, &[batch]);
        self.bucket.put(&wal_key(incarnation, slot), object).await.unwrap();
    }
}

/// Members 0 to 2, of which the last supports every level.
async fn old_fleet() -> (Fleet, Vec<Old>) {
    let (fleet, mut members) = (Fleet::default(), Vec::new());
    let old = ("0.3.0", OLD_LEVEL);
    for (name, release) in [("0", old), ("1", old), ("2", OLDEST_RELEASE)] {
        members.push(Old::start(&fleet, name, release).await);
    }
    (fleet, members)
}

#[tokio::test(start_paused = true)]
async fn a_cluster_of_0_8_0_is_joined_only_once_it_has_stopped() {
    let mut fleet = Fleet::default();
    let old = Old::start(&fleet, "0", ("0.8.0", OLDEST_RELEASE.1)).await;
    let refusal = fleet.start(7, |_| ()).fatal().await.to_string();
    assert!(
        refusal.contains("0 is running release 0.8.0") && refusal.contains("to release 0.8.1"),
        "{refusal}"
    );
    assert_eq!(old.log.fresh().await.unwrap().members().len(), 1);
    old.env.cancel();
    let node = fleet.start(8, |_| ());
    seconds(30.0).await;
    assert!(node.is_ready());
}

#[tokio::test(start_paused = true)]
async fn a_node_of_0_8_0_cannot_join_later() {
    let mut fleet = Fleet::default();
    Old::start(&fleet, "0", ("0.8.0", OLDEST_RELEASE.1)).await.env.cancel();
    let node = fleet.start(7, |_| ());
    seconds(30.0).await;
    assert!(node.is_ready());
    for (name, version, refusal) in [("1", "0.8.0", Some(true)), ("2", OLDEST_RELEASE.0, None)] {
        let (env, config) = (
            Env::seeded(name.parse().unwrap()),
            LogConfig { level: OLDEST_RELEASE.1, ..LogConfig::default() },
        );
        let log =
            Log::open(&env, Bucket::new(&env, fleet.store.clone()), fleet.hub.network(name), config).await;
        let error = log.unwrap().join(name, "", version).await.err();
        assert_eq!(error.map(|it| it.to_string().contains("does not work beside 0.8.0")), refusal);
    }
}

#[tokio::test(start_paused = true)]
async fn a_cluster_amid_a_lowering_to_67_is_not_joined_and_a_migration_abandons_that() {
    for level in [Level(83), OLDEST_RELEASE.1] {
        let mut fleet = Fleet::default();
        let old = Old::start(&fleet, "0", (OLDEST_RELEASE.0, level)).await;
        let before = old.log.commit(DescentStep::Begin { to: LOWEST_LEVEL }).await.unwrap().sequence();
        let refusal = fleet.start(7, migrating).fatal().await.to_string();
        let step = if level == OLDEST_RELEASE.1 { "lower --abandon" } else { "upgrade finalize" };
        assert!(refusal.contains("0 is running") && refusal.contains(step), "{refusal}");
        assert_eq!(old.log.fresh().await.unwrap().sequence(), before);
        old.env.cancel();
        assert!(fleet.start(8, |_| {}).fatal().await.to_string().contains("--migrate"));
        fleet.start(9, migrating).joined().await.unwrap();
        assert_eq!((fleet.catalog().level(), fleet.catalog().descent()), (OLDEST_RELEASE.1, None));
        seconds(20.0).await;
        assert_eq!(fleet.write(9, 0, "t v=1 1".into()).await, Outcome::Saved);
    }
}

#[tokio::test(start_paused = true)]
async fn a_running_member_is_never_joined_or_evicted_even_if_it_is_out_of_reach() {
    for is_cut_off in [false, true] {
        let (mut fleet, members) = old_fleet().await;
        members[..2].iter().for_each(|member| member.env.cancel());
        if is_cut_off {
            fleet.partition(&[7], &[2]);
        }
        let before = members[2].log.fresh().await.unwrap().sequence();
        let refusal = fleet.start(7, migrating).fatal().await.to_string();
        assert!(refusal.contains("2 is running") && refusal.contains("upgrade finalize"), "{refusal}");
        assert_eq!(members[2].log.fresh().await.unwrap().sequence(), before);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stopped_cluster_is_left_alone_without_the_flag() {
    let (mut fleet, members) = old_fleet().await;
    members.iter().for_each(|member| member.env.cancel());
    let before = members[0].bucket.list("", None).await.unwrap();
    let refusal = fleet.start(0, |_| {}).fatal().await.to_string();
    assert!(refusal.contains("level 32") && refusal.contains("--migrate"), "{refusal}");
    let catalog = |listed: Vec<windlass_blob::Listed>| {
        listed.into_iter().filter(|it| it.key.starts_with("catalog/log")).count()
    };
    assert_eq!(catalog(members[0].bucket.list("", None).await.unwrap()), catalog(before));
}

#[tokio::test(start_paused = true)]
async fn nodes_that_all_migrate_at_once_end_the_named_holds_and_need_the_flag_no_more() {
    let (mut fleet, members) = old_fleet().await;
    let holds =
        vec![Change::Hold, Hold::new(Hold::ROLL, "", "", 0).put(), Change::set_roll(Some(b"{}".into()))];
    members[0].log.commit(holds).await.unwrap();
    members.iter().for_each(|member| member.env.cancel());
    for node in [0, 1, 5].map(|number| fleet.start(number, migrating)) {
        node.joined().await.unwrap();
    }
    fleet.start(2, |_| {}).joined().await.unwrap();
    fleet.assert_settled(&[0, 1, 2, 5]).await;
    let catalog = fleet.catalog();
    assert_eq!((catalog.level(), catalog.holds().count(), catalog.roll()), (OLDEST_RELEASE.1, 0, None));
    assert!(catalog.has_hold(), "the hold without a name outlasts upgrades");
    assert_eq!(fleet.write(2, 0, "t v=1 1".into()).await, Outcome::Saved);
}

#[tokio::test(start_paused = true)]
async fn a_migration_that_is_killed_at_any_request_is_finished_by_the_next_start() {
    let mut is_done = false;
    for changes in 0.. {
        let (mut fleet, members) = old_fleet().await;
        for database in 0..3 {
            members[database as usize % 2].write(database).await;
        }
        members.iter().for_each(|member| member.env.cancel());
        fleet.start(0, migrating);
        fleet.stop_store_after(0, changes);
        seconds(40.0).await;
        let is_cut_short = !fleet.has_store(0);
        fleet.kill(0);
        fleet.start(1, migrating).joined().await.unwrap();
        seconds(5.0).await;
        for database in 0..3 {
            assert_eq!(fleet.write(1, database, "t v=2 2".into()).await, Outcome::Saved, "{changes}");
            assert_eq!(fleet.count_rows(1, database as usize).await, 2, "{changes}");
        }
        fleet.kill(1);
        if std::mem::replace(&mut is_done, !is_cut_short) {
            return assert!(changes > 10, "{changes}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_waits_for_a_running_owner_to_switch_its_shards_but_not_for_ever() {
    for switches in [true, false] {
        let (mut fleet, members) = old_fleet().await;
        let old = &members[2];
        old.write(0).await;
        let evict = |it: &Old| Change::Evict { member: it.log.incarnation() };
        let raise = Change::Raise { level: OLDEST_RELEASE.1, despite_hold: true };
        let catalog = old.log.commit(vec![evict(&members[0]), evict(&members[1]), raise]).await.unwrap();
        let node = fleet.start(7, |_| {});
        seconds(3.0).await;
        assert!(node.session().is_none());
        if let Some(shard) = catalog.shards().next().filter(|_| switches) {
            old.log.commit(Change::SwitchToStream { shard: shard.id, expected: shard.epoch }).await.unwrap();
        }
        seconds(if switches { 1.0 } else { 3.0 }).await;
        assert!(node.session().is_some());
    }
}
