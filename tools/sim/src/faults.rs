//! The faults of a random run. Each is a task that does some harm, waits, and undoes it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use windlass_base::ColumnId;
use windlass_base::TableId;
use windlass_catalog::{Change, Group, Order, OrderId, Position, Shard};
use windlass_peer::Service;

use crate::workload::tables;
use crate::world::{Moment, NodeId, Outage, Step, Tier, Trap};
use crate::zones::{self, Trouble};
use crate::{OLD_LEVEL, Sim};

/// Past every time-out and every delay before a deletion.
pub const LONG_PAUSE: Duration = Duration::from_secs(90);
const LONGEST_FAULT_MILLIS: u64 = 12_000;
/// How long a trap waits for its request.
const AMBUSH: Duration = Duration::from_secs(3);

/// The requests at which a fault is most likely to matter. The first [`SHARD_SPOTS`] race with moves.
const TENDER_SPOTS: &[(Step, &str)] = &[
    (Step::Put, "wal/"),
    (Step::Get, "wal/"),
    (Step::List, "wal/"),
    (Step::Put, "manifest"),
    (Step::Get, "manifest"),
    (Step::Call(Service::Stream), ""),
    (Step::Call(Service::Scan), ""),
    (Step::Put, "shard/"),
    (Step::Put, "catalog/log/"),
    (Step::Put, "catalog/"),
    (Step::Get, "catalog/"),
    (Step::Put, "catalog/history/"),
    (Step::Get, "catalog/log/"),
    (Step::Put, "segment-store"),
    (Step::List, ""),
    (Step::Delete, ""),
    (Step::Call(Service::Log), ""),
    (Step::Call(Service::Tail), ""),
];
const SHARD_SPOTS: usize = 7;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    Crash,
    CrashMany,
    Pause,
    LongPause,
    Drain,
    /// A node stands still while the log is packed: as a member, or on its way out or back in.
    Straggle,
    /// One request is held up, perhaps after being reported as failed.
    Linger,
    /// As `Linger`, while shards move under the request and some nodes do not hear of it.
    Overtake,
    /// A node gets no new log entries.
    Deafen,
    /// A node is slow to read shards' files, so it shares its scans with others.
    SlowFiles,
    Partition,
    /// One node cannot reach a stream's writer, and the others can.
    CutFromWriter,
    /// A writer is cut from all its peers amid a put, so that rivals seal its stream while it lives on.
    Depose,
    StoreOutage,
    SegmentStoreOutage,
    ClockJump,
    /// A node crashes, and starts again with a wrong clock.
    WrongBoot,
    /// A healthy node is evicted.
    Evict,
    Move,
    Split,
    /// Neighbouring shards are merged, or one is split many ways.
    Reshard,
    Flush,
    Compact,
    Raise,
    /// A database is cut in another order. Only a cluster at that level has this.
    Repartition,
    /// Only a cluster with zones has these three.
    ZoneTrouble,
    NodeTrouble,
    Cordon,
}

impl Fault {
    pub const ALL: [Self; 24] = {
        use Fault::*;
        [
            Crash,
            CrashMany,
            Pause,
            LongPause,
            Drain,
            Straggle,
            Linger,
            Overtake,
            Deafen,
            SlowFiles,
            Partition,
            CutFromWriter,
            Depose,
            StoreOutage,
            SegmentStoreOutage,
            ClockJump,
            WrongBoot,
            Evict,
            Move,
            Split,
            Reshard,
            Flush,
            Compact,
            Raise,
        ]
    };

    pub async fn inflict(self, sim: Sim) {
        let (world, nodes) = (&sim.world, sim.nodes());
        let (node, lasts) = (sim.victim(), world.any_scale(LONGEST_FAULT_MILLIS));
        let some =
            || nodes.iter().copied().filter(|&other| other == node || world.chance(0.5)).collect::<Vec<_>>();
        let process = sim.instance(node).process;
        tracing::info!(target: "sim", "fault: {self:?}, node {node}, {lasts:?}");
        match self {
            Self::Crash => {
                at_a_tender_spot(&sim, node, || sim.kill(node)).await;
                restart_after(&sim, &[node], lasts).await;
            }
            Self::CrashMany => {
                let victims = some();
                victims.iter().for_each(|&victim| sim.kill(victim));
                restart_after(&sim, &victims, lasts).await;
            }
            Self::Pause | Self::LongPause => {
                at_a_tender_spot(&sim, node, || process.pause()).await;
                sleep(if self == Self::Pause { lasts } else { LONG_PAUSE }).await;
                tracing::info!(target: "sim", "resuming node {node}");
                process.resume();
            }
            Self::Drain => {
                sim.drain(node).await;
                restart_after(&sim, &[node], lasts).await;
            }
            Self::Straggle => straggle(&sim, node).await,
            Self::Linger => {
                let _trap = ambush(&sim, TENDER_SPOTS).await;
                sleep(lasts).await;
            }
            Self::Overtake => overtake(&sim).await,
            Self::Deafen => {
                let _deaf = sim.deafen(node);
                sleep(lasts).await;
            }
            Self::SlowFiles => {
                let _trap = world.trap(node, Moment::Before, Step::Get, "shard/");
                let queries = tables().map(|table| sim.read(world.pick(&nodes), table));
                let _ = timeout(world.millis(500..=4_000), join_all(queries)).await;
            }
            Self::Partition => partition(&sim, &some(), lasts).await,
            Self::CutFromWriter => {
                let links = sim.writers().into_iter().flat_map(|writer| [(node, writer), (writer, node)]);
                cut_for(&sim, links.collect(), lasts).await;
            }
            Self::ZoneTrouble => {
                zones::afflict(&sim, &sim.zone_around(node), world.pick(&Trouble::ALL), lasts).await
            }
            Self::NodeTrouble => zones::afflict(&sim, &[node], world.pick(&Trouble::ALL), lasts).await,
            Self::Cordon => zones::cordon(&sim, node, lasts).await,
            Self::Depose => depose(&sim).await,
            Self::StoreOutage | Self::SegmentStoreOutage => {
                let tier = if self == Self::StoreOutage { Tier::Main } else { Tier::Segments };
                let victims = if world.chance(0.5) { nodes.clone() } else { vec![node] };
                let outage = world.pick(&[Outage::Refusing, Outage::Silent, Outage::Deaf]);
                tracing::info!(target: "sim", "the {tier:?} bucket is {outage:?} for {victims:?}");
                world.store.set_outage(tier, victims.clone(), Some(outage));
                sleep(lasts).await;
                world.store.set_outage(tier, victims, None);
            }
            Self::ClockJump => set_clock(&sim, node),
            Self::WrongBoot => {
                sim.kill(node);
                set_clock(&sim, node);
                restart_after(&sim, &[node], lasts).await;
            }
            Self::Flush => drop(sim.on(node, async |session| session.shards.flush_all().await).await),
            Self::Compact => drop(sim.on(node, async |session| session.shards.compact_all().await).await),
            Self::Repartition | Self::Evict | Self::Move | Self::Split | Self::Reshard | Self::Raise => {
                self.decide(&sim, node).await
            }
        }
    }

    /// Has `node` ask for one change of this kind.
    pub async fn decide(self, sim: &Sim, node: NodeId) {
        if let Some(change) = self.change(sim) {
            let _ = sim.commit(node, change).await;
        }
    }

    /// The decisions of the steward, made at random. No promise may rest on their being wise.
    fn change(self, sim: &Sim) -> Option<Change> {
        let (world, catalog) = (&sim.world, sim.catalog());
        let members: Vec<_> = catalog.members().collect();
        let shards: Vec<_> = catalog.shards().collect();
        if members.is_empty() || shards.is_empty() {
            return None;
        }
        let (member, shard) = (world.pick(&members), world.pick(&shards));
        let (owner, expected) = (member.incarnation, shard.epoch);
        Some(match self {
            Self::Evict => Change::Evict { member: owner },
            Self::Move => Change::Assign {
                shard: shard.id,
                expected,
                owner,
                home: world.chance(0.5).then(|| member.name.clone()),
            },
            Self::Split => {
                let at = any_position(sim, &shard.order);
                Change::Split {
                    shard: shard.id,
                    expected,
                    at,
                    owners: [owner, world.pick(&members).incarnation],
                }
            }
            Self::Reshard => {
                let all = catalog.database(shard.database)?.shards();
                let parents = all[world.range(0..all.len())..].iter().take(world.range(1..=3));
                let parents: Vec<_> = parents.collect();
                let is_within = |at: &Position| parents.iter().any(|it| it.range.holds(*at));
                let cuts =
                    (0..world.pick(&[0, 0, 1, 8])).map(|_| any_position(sim, &shard.order)).filter(is_within);
                let starts: BTreeSet<_> = cuts.chain([parents[0].range.start]).collect();
                Change::Reshard {
                    parents: parents.iter().map(|it| (it.id, it.epoch)).collect(),
                    forgotten: Vec::new(),
                    children: starts.into_iter().map(|at| (at, world.pick(&members).incarnation)).collect(),
                }
            }
            Self::Repartition => {
                // Some of these tables are of other databases, and the series of a table with the second column lack it.
                let mut groups =
                    ["series", "series", "none"].map(|tag| Group { tag: tag.into(), tables: Vec::new() });
                for table in (1..12).map(TableId) {
                    groups[world.range(0..3)].tables.push((table, ColumnId(world.pick(&[0, 0, 0, 0, 99]))));
                }
                let groups =
                    groups.into_iter().take(world.pick(&[0, 1, 2, 2])).filter(|it| !it.tables.is_empty());
                let order = Order::new(OrderId::TRIAL, groups.collect()).ok()?;
                let cuts = (0..world.range(0..8)).map(|_| any_position(sim, &order));
                let starts: BTreeSet<_> = cuts.chain([Position::first(order.id())]).collect();
                Change::Repartition {
                    parents: catalog
                        .database(shard.database)?
                        .shards()
                        .iter()
                        .map(|it| (it.id, it.epoch))
                        .collect(),
                    forgotten: Vec::new(),
                    groups: order.groups().to_vec(),
                    children: starts.into_iter().map(|at| (at, world.pick(&members).incarnation)).collect(),
                }
            }
            _ => Change::Raise { level: sim.newest_binary(), despite_hold: true },
        })
    }
}

fn any_position(sim: &Sim, order: &Order) -> Position {
    order.at(TableId(sim.world.range(1..7)), sim.world.range(0..=u64::MAX))
}

/// The held put, and perhaps a sealer's request, go on long after the generation has ended.
async fn depose(sim: &Sim) {
    let world = &sim.world;
    let Some(&writer) = sim.writers().first() else { return };
    let put = world.trap(writer, world.pick(&[Moment::Before, Moment::After]), Step::Put, "wal/s").once();
    let _ = timeout(AMBUSH, put.sprung()).await;
    let (step, moment) = (world.pick(&[Step::List, Step::Put]), world.pick(&[Moment::Before, Moment::After]));
    let _slow_sealer = world.chance(0.5).then(|| world.trap(None, moment, step, "wal/s").once());
    let _deaf = world.chance(0.5).then(|| sim.deafen(writer));
    let links = sim.nodes().into_iter().flat_map(|other| [(other, writer), (writer, other)]);
    cut_for(sim, links.collect(), world.millis(200..=1_200)).await;
    sleep(world.any_scale(4_000)).await;
    drop(put);
    sleep(world.any_scale(2_000)).await;
}

/// A drain loses no member, so the keys of the log's entries may be freed behind the node.
async fn straggle(sim: &Sim, node: NodeId) {
    const LOG_SPOTS: [(Step, &str); 4] = [
        (Step::Get, "catalog/log/"),
        (Step::Get, "catalog/"),
        (Step::Put, "catalog/log/"),
        (Step::Call(Service::Log), ""),
    ];
    let world = &sim.world;
    let stand_still = async || {
        sleep(world.any_scale(50)).await;
        let (step, target) = world.pick(&LOG_SPOTS);
        // It then puts its own entries.
        let _alone = world
            .chance(0.5)
            .then(|| world.trap(node, Moment::Before, Step::Call(Service::Log), "").failing());
        let trap = world.trap(node, world.pick(&[Moment::Before, Moment::After]), step, target).once();
        let _ = timeout(AMBUSH, trap.sprung()).await;
        let (process, pauses) = (sim.instance(node).process, world.chance(0.7));
        tracing::info!(target: "sim", "node {node} straggles, paused: {pauses}");
        pauses.then(|| process.pause());
        sleep(world.millis(15_000..=45_000)).await;
        pauses.then(|| process.resume());
        drop(trap);
        sleep(world.any_scale(3_000)).await;
    };
    match world.range(0..4) {
        0 => stand_still().await,
        1 => {
            tokio::join!(sim.drain(node), stand_still());
            restart_after(sim, &[node], Duration::ZERO).await;
        }
        _ => {
            sim.drain(node).await;
            restart_after(sim, &[node], Duration::ZERO).await;
            stand_still().await;
        }
    }
}

/// Sets a clock wrong, or right again. In one run that is the store's or any of the nodes', never both.
fn set_clock(sim: &Sim, node: NodeId) {
    const YEAR_MILLIS: u64 = 1 << 35;
    let world = &sim.world;
    let (store, nodes) = world.clocks.ever_set();
    let on_store = store || !nodes && world.chance(0.3);
    let size = if world.chance(0.5) { world.any_scale(YEAR_MILLIS) } else { world.millis(0..=YEAR_MILLIS) };
    world.clocks.set((!on_store).then_some(node), world.pick(&[-1, -1, 0, 1, 1]) * size.as_nanos() as i64);
}

/// Catches one request of any node at one of `spots`.
async fn ambush(sim: &Sim, spots: &[(Step, &str)]) -> Trap {
    let world = &sim.world;
    let (step, target) = world.pick(spots);
    let trap = world.trap(None, world.pick(&[Moment::Before, Moment::After]), step, target).once();
    let trap = if world.chance(0.3) { trap.failing() } else { trap };
    let _ = timeout(AMBUSH, trap.sprung()).await;
    trap
}

/// Most races need all of these at once, which independent faults would take millions of seeds to hit.
async fn overtake(sim: &Sim) {
    let world = &sim.world;
    let trap = ambush(sim, if world.chance(0.7) { &TENDER_SPOTS[..SHARD_SPOTS] } else { TENDER_SPOTS }).await;
    let (before, nodes) = (sim.catalog(), sim.nodes());
    let coordinates = |&&node: &&NodeId| {
        before.member_named(&Sim::name(node)).map(|it| it.incarnation) == before.coordinator()
    };
    let admin = nodes.iter().find(coordinates).copied().unwrap_or(0);
    let deaf: Vec<_> = nodes
        .iter()
        .filter(|&&node| node != admin && world.chance(0.4))
        .map(|&node| sim.deafen(node))
        .collect();
    // Every shard goes away and, half the time, back.
    for back in [false, true].into_iter().take(world.range(1..=2)) {
        let catalog = sim.catalog();
        let members: Vec<_> = catalog.members().collect();
        let assign = |shard: &Arc<Shard>| {
            let former =
                before.shard(shard.id).and_then(|shard| catalog.member(shard.owner?)).filter(|_| back);
            let member = former.or_else(|| (!members.is_empty()).then(|| world.pick(&members)))?;
            let (owner, home) = (member.incarnation, Some(member.name.clone()));
            Some(Change::Assign { shard: shard.id, expected: shard.epoch, owner, home })
        };
        let _ = sim.commit(admin, catalog.shards().filter_map(assign).collect::<Vec<_>>()).await;
        sleep(world.any_scale(3_000)).await;
    }
    drop(trap);
    sleep(world.any_scale(1_000)).await;
    if world.chance(0.3) {
        // What the deaf have logged meanwhile is then never sent again, and everything is replayed.
        nodes.iter().for_each(|&node| sim.kill(node));
        drop(deaf);
        restart_after(sim, &nodes, Duration::ZERO).await;
    }
}

/// Strikes at once, or while one of the node's requests is in the air.
async fn at_a_tender_spot(sim: &Sim, node: NodeId, strike: impl FnOnce()) {
    let world = &sim.world;
    let (step, target) = world.pick(TENDER_SPOTS);
    let trap = world.trap(node, world.pick(&[Moment::Before, Moment::After]), step, target).once();
    if world.chance(0.7) {
        let _ = timeout(AMBUSH, trap.sprung()).await;
    }
    tracing::info!(target: "sim", "striking node {node}");
    strike();
    if world.chance(0.5) {
        sleep(world.any_scale(LONGEST_FAULT_MILLIS / 2)).await;
    }
}

/// Restarts those that are still dead, some with the old binary.
async fn restart_after(sim: &Sim, nodes: &[NodeId], wait: Duration) {
    sleep(wait).await;
    for &node in nodes.iter().filter(|&&node| sim.instance(node).process.is_dead()) {
        let old = sim.world.chance(if sim.catalog().level() < sim.newest_binary() { 0.25 } else { 0.05 });
        sim.start_at(node, if old { OLD_LEVEL } else { sim.newest_binary() });
    }
}

/// Cuts `side` off from the rest: both ways, one way, or link by link at random.
async fn partition(sim: &Sim, side: &[NodeId], lasts: Duration) {
    let (world, nodes) = (&sim.world, sim.nodes());
    let pairs = nodes.iter().flat_map(|&from| nodes.iter().map(move |&to| (from, to)));
    let shape = world.range(0..4);
    let is_cut = |(from, to): &(NodeId, NodeId)| match (shape, side.contains(from), side.contains(to)) {
        (0, from, to) => from != to,
        (1, from, to) => from && !to,
        (2, from, to) => !from && to,
        _ => world.chance(0.3),
    };
    cut_for(sim, pairs.filter(is_cut).collect(), lasts).await;
}

async fn cut_for(sim: &Sim, links: Vec<(NodeId, NodeId)>, lasts: Duration) {
    let world = &sim.world;
    tracing::info!(target: "sim", "cutting {links:?}");
    world.wires.cut(links.clone());
    sleep(lasts).await;
    tracing::info!(target: "sim", "mending {links:?}");
    world.wires.mend(links);
}
