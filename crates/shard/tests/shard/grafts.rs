//! Restores and undeletes beside backups, moves, expiry, evictions and lowerings.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::timeout;
use windlass_catalog::{Change, DescentStep, Graft, Hint, LOWEST_LEVEL, PastChange, Pin, RowFilter};
use windlass_shard::Prepared;

use crate::erasing::{SECOND, delete_device, retain};
use crate::harness::{Cluster, Node, Point, Table, fleet, pass, settle};
use crate::rollups::Plant;

impl Cluster {
    async fn begin_undelete(&self, Table { database, id }: Table) -> Result<Graft, String> {
        let schema = self.client.log.table_by_id(database, id).await.unwrap().unwrap();
        let graft =
            self.client.shards.past().prepare_undelete(&schema).await.map_err(|why| why.to_string())?;
        self.commit(PastChange::Graft { database, graft: graft.clone() }.into()).await;
        Ok(graft)
    }

    async fn end_graft(&self, table: Table, graft: &Graft) -> Result<(), String> {
        let catalog = self.client.shards.past().see_through(table.database, graft).await?;
        catalog.database(table.database).unwrap().failure_of(graft).map_or(Ok(()), Err)
    }

    pub async fn try_undelete(&self, table: Table) -> Result<(), String> {
        self.end_graft(table, &self.begin_undelete(table).await?).await
    }

    /// The copy's table `t`.
    pub async fn try_restore(&self, source: &str, at: i64, name: &str) -> Result<Table, String> {
        let prepared = self.client.shards.past().prepare_restore(source, None, at, name).await;
        let Prepared { database, graft, .. } = prepared.map_err(|why| why.to_string())?;
        self.commit(PastChange::Graft { database, graft: graft.clone() }.into()).await;
        let table = Table { database, id: self.client.log.table(database, "t").await.unwrap().unwrap().id };
        self.end_graft(table, &graft).await.map(|()| table)
    }
}

async fn scene() -> (Cluster, [Node; 2], Table) {
    let cluster = Cluster::new().await;
    let nodes = [cluster.node("a").await, cluster.node("b").await];
    let table = cluster.table("db", &nodes[0]).await;
    pass(2).await;
    cluster.write(table, &fleet(1, 1)).await;
    (cluster, nodes, table)
}

#[tokio::test(start_paused = true)]
async fn no_graft_and_no_loan_ends_under_a_backups_pin() {
    let (cluster, _nodes, table) = scene().await;
    let (at, pin) = (cluster.moment().await, |renewals| Pin::for_copy(7, renewals));
    cluster.commit_all(vec![delete_device(table, 3), pin(0).change()]).await;
    let backup = async {
        for renewals in 1..=10 {
            pass(10).await;
            cluster.commit(pin(renewals).change()).await;
            assert_eq!(cluster.client.log.current().grafts().count(), 2);
        }
        let copy = cluster.client.log.current().borrowers_of(table.database).next().unwrap().id;
        assert!(cluster.client.log.commit(windlass_catalog::Borrower::end(copy)).await.is_err());
        cluster.commit(pin(0).id.end()).await;
    };
    let (copy, undeleted, ()) =
        tokio::join!(cluster.try_restore("db", at, "copy"), cluster.try_undelete(table), backup);
    undeleted.unwrap();
    assert_eq!([cluster.read(table).await, cluster.read(copy.unwrap()).await], [fleet(1, 1), fleet(1, 1)]);
}

#[tokio::test(start_paused = true)]
async fn an_undelete_that_is_carried_out_again_spares_no_row_of_a_later_delete() {
    for held in ["get past/1/parts/", "put shard/"] {
        let (cluster, [_a, b], table) = scene().await;
        cluster.commit(delete_device(table, 3)).await;
        let left = cluster.read(table).await;
        cluster.begin_undelete(table).await.unwrap();
        let first = cluster.reader().begin().await.unwrap();
        first.purge(table.database).await.unwrap();
        cluster.hand(table, &b).await;
        b.link.hold(held);
        let overtake = async {
            settle().await;
            let end = PastChange::EndGrafts { database: table.database, through: first.catalog().sequence() };
            cluster.commit(end.into()).await;
            let Change::DeleteRows { database, table, rows, .. } = delete_device(table, 3) else {
                unreachable!()
            };
            cluster.commit(Change::DeleteRows { database, table, rows, nonce: 99 }).await;
            settle().await;
            b.link.release(held);
        };
        let second = cluster.reader().begin().await.unwrap();
        tokio::join!(second.purge(table.database), overtake).0.unwrap();
        for seconds in [0, 600] {
            pass(seconds).await;
            assert_eq!(cluster.read(table).await, left, "{held}");
        }
        cluster.env.cancel();
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_is_answered_when_its_node_is_evicted_or_a_lowering_begins() {
    for is_evicted in [true, false] {
        let (cluster, [_a, b], _) = scene().await;
        let at = cluster.moment().await;
        pass(5).await;
        b.link.hold("list past/1/version/");
        let disturb = async {
            pass(1).await;
            let lower = Change::Descend(DescentStep::Begin { to: LOWEST_LEVEL });
            cluster.commit(if is_evicted { Change::Evict { member: b.id() } } else { lower }).await;
            settle().await;
            is_evicted.then(|| b.env.cancel());
            b.link.release("list past/1/version/");
        };
        let prepare =
            timeout(Duration::from_secs(20), b.shards.past().prepare_restore("db", None, at, "copy"));
        assert!(tokio::join!(prepare, disturb).0.is_ok(), "evicted: {is_evicted}");
        cluster.env.cancel();
    }
}

enum Event {
    Write(BTreeMap<(u32, i64), i64>),
    Delete(u32, i64, i64),
}

/// Deletes cut buckets, and are taken back after later writes and deletes, and after any part of their rows has expired.
#[tokio::test(start_paused = true)]
async fn a_rollup_is_as_if_the_deletes_that_were_taken_back_had_never_been() {
    const RETENTION: u64 = 1000;
    for seed in 0..6 {
        let cluster = Cluster::new().await;
        (0..seed).for_each(|_| _ = cluster.env.random());
        let (mut plant, [a, b]) = Plant::on(cluster, None).await;
        plant.cluster.commit(retain(plant.table, Some(RETENTION), plant.now())).await;
        pass(200).await;
        let (mut events, mut undone) = (Vec::new(), 0);
        while undone < 8 {
            let last = events.iter().rposition(|it| matches!(it, Event::Delete(..)));
            match (plant.pick(10), last) {
                (0..3, _) => {
                    plant.readings.clear();
                    plant.write_some(RETENTION - 10).await;
                    events.push(Event::Write(plant.readings.clone()));
                }
                (3..5, _) => {
                    let (device, first) =
                        (plant.pick(2) as u32, plant.now() - plant.pick(RETENTION * 3 / 4) * SECOND);
                    let ranges =
                        [(first, first + plant.pick(500) * SECOND), (i64::MIN, first), (i64::MIN, i64::MAX)];
                    let (first, last) = ranges[plant.pick(3) as usize];
                    events.extend(
                        plant.delete(device, first, last).await.then_some(Event::Delete(device, first, last)),
                    );
                }
                (5..7, Some(last)) => {
                    plant.cluster.try_undelete(plant.table).await.unwrap();
                    events.remove(last);
                    undone += 1;
                }
                (7, _) => {
                    plant.cluster.reshard(plant.table, &[&b, &a, &b][..=plant.pick(3) as usize]).await;
                    pass(2).await;
                }
                _ => pass(plant.pick(RETENTION) as u64).await,
            }
            plant.readings.clear();
            for event in &events {
                match *event {
                    Event::Write(ref readings) => plant.readings.extend(readings),
                    Event::Delete(device, first, last) => {
                        plant.readings.retain(|at, _| at.0 != device || !(first..=last).contains(&at.1))
                    }
                }
            }
            plant.check().await;
        }
        plant.cluster.env.cancel();
    }
}

/// One shard has its rows back when the store fills up. To free room, another database is then emptied.
#[tokio::test(start_paused = true)]
async fn an_undelete_outlasts_a_full_store_that_ends_the_past() {
    let (cluster, [a, b], table) = scene().await;
    let other = cluster.table("other", &b).await;
    let empty = |Table { database, id: table }, nonce| {
        let rows = RowFilter { first: i64::MIN, last: i64::MAX, tags: Vec::new() };
        Change::DeleteRows { database, table, rows, nonce }
    };
    cluster.write(other, &fleet(1, 1)).await;
    cluster.reshard(table, &[&a, &b]).await;
    pass(600).await;
    cluster.commit(empty(table, 1)).await;
    pass(600).await;
    let Change::DeleteRows { database, table: id, rows, nonce } = delete_device(table, 3) else {
        unreachable!()
    };
    let now = Hint::Final.on(database);
    cluster.commit_all(vec![now, Change::DeleteRows { database, table: id, rows, nonce }]).await;
    pass(600).await;

    let version = format!("put past/{}/version/", other.database);
    let segments =
        Vec::from_iter(cluster.shards(table).iter().map(|it| format!("put shard/{database}/{}/", it.id)));
    b.link.fill(&[&version, &segments[1]]);
    let graft = cluster.begin_undelete(table).await.unwrap();
    assert!(cluster.end_graft(table, &graft).await.is_err());
    assert!((1..fleet(1, 1).len() - 1).contains(&cluster.read(table).await.len()));
    cluster.commit(empty(other, 2)).await;
    pass(3 * 3600).await;
    assert!(!cluster.client.log.current().keeps(graft.below));
    assert_eq!(cluster.keys(&format!("past/{database}/version/")).await, [""; 0]);

    b.link.fill(&[]);
    pass(600).await;
    assert_eq!(cluster.client.log.current().grafts().count(), 0);
    assert_eq!(cluster.read(table).await, Vec::from_iter(fleet(1, 1).into_iter().filter(|it| it.0 != 3)));
}

/// The closed buckets would be computed from what is left of the past, and be wrong.
#[tokio::test(start_paused = true)]
async fn an_undelete_that_has_outlasted_the_past_says_that_closed_buckets_may_lack_its_rows() {
    let (mut plant, [a, _b]) = Plant::on(Cluster::new().await, None).await;
    let table = plant.table;
    plant.cluster.commit(retain(table, Some(1000), plant.now())).await;
    plant.write_some(900).await;
    pass(100).await;
    let before = plant.cluster.read(table).await;
    assert!(plant.delete(3, i64::MIN, i64::MAX).await);
    pass(400).await;
    a.link.hold("get past/1/parts/");
    let graft = plant.cluster.begin_undelete(table).await.unwrap();
    plant.cluster.commit(PastChange::Restart { time: plant.cluster.env.wall_nanos() }.into()).await;
    a.link.release("get past/1/parts/");
    plant.cluster.end_graft(table, &graft).await.unwrap();

    let shortfall = plant.cluster.client.log.current().database(table.database).unwrap().shortfall_of(&graft);
    assert!(shortfall.is_some_and(|it| !it.is_on_offer));
    let young = |it: &&Point| it.0 == 3 && it.1 > plant.now() - 900 * SECOND;
    let after = plant.cluster.read(table).await;
    assert!(before.iter().any(|it| young(&it)) && before.iter().filter(young).eq(after.iter().filter(young)));
}
