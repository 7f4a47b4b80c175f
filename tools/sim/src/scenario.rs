//! What a seed does.
//!
//! Most seeds are a *storm*: random settings, a random subset of the faults, and clients throughout.
//! Leaving faults out matters as much as putting them in, since a crash every second would never let
//! a compaction finish. One seed in eight is an *upgrade*, with no faults and no failed request, and
//! another has exactly *one failure*, which the rest of the cluster must hide. One in sixteen has only
//! *erasures*, which must fail no write that they do not touch, and another has *damage* to stored objects.
//!
//! Each of those may also have a crowd of nodes, a log that grows until it is packed, and a segment store.

mod lowering;
mod planned;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use windlass_base::Level;
use windlass_blob::Backend;
use windlass_catalog::Change;
use windlass_ingest::Outcome;
use windlass_stream::slot::SlotId;

use crate::columns::{self, Columns};
use crate::faults::{Fault, LONG_PAUSE};
use crate::feed::Consumers;
use crate::history::Place;
use crate::workload::{Workload, tables};
use crate::world::{Outage, START_NANOS, Tier, Weather};
use crate::{NEW_LEVEL, OLD_LEVEL, Sim};

/// How long a healed cluster may take to serve everything again.
const RECOVERY: Duration = Duration::from_secs(60);
/// How long a healed, idle cluster may keep any slot.
const CLEAN_UP: Duration = Duration::from_secs(600);
/// Long enough for rows that expired during a storm to be destroyed.
const UNTIL_DESTROYED: Duration = Duration::from_secs(120);

/// Ahead of the most wrong clock, so that no retention refuses a line of that time.
const NEVER_EXPIRED: i64 = START_NANOS + Duration::from_hours(3 * 365 * 24).as_nanos() as i64;

/// From this seed on, most runs have the costly [`Shape`]s.
const FIRST_DENSE_SEED: u64 = 1_000_000_000;

/// From this seed on, a cluster keeps its past, and a database is restored to earlier times.
pub const FIRST_REWOUND_SEED: u64 = 90_000_000_000;

/// From this seed on, databases keep changing their orders.
pub const FIRST_PARTITIONED_SEED: u64 = 81_000_000_000;
const PARTITIONED_SEEDS: std::ops::Range<u64> =
    FIRST_PARTITIONED_SEED..FIRST_PARTITIONED_SEED + FIRST_DENSE_SEED;

/// From this seed on, a cluster has pins, followers and query nodes, and in some storms partitions too.
pub const FIRST_FOLLOWED_SEED: u64 = 72_000_000_000;
const FOLLOWED_SEEDS: std::ops::Range<u64> = FIRST_FOLLOWED_SEED..FIRST_FOLLOWED_SEED + FIRST_DENSE_SEED;

/// From this seed on, half of the clusters are large enough to pass bodies to their homes.
pub const FIRST_HOMED_SEED: u64 = 83_000_000_000;

/// From this seed on, the same with zones, heirs and cordons.
pub const FIRST_ZONED_SEED: u64 = 86_000_000_000;

/// From this seed on, the level is lowered: in a storm, or with even seeds amid clients that may not notice.
pub const FIRST_LOWERED_SEED: u64 = 68_000_000_000;
/// From this seed on, consumers follow the change feed.
pub const FIRST_FED_SEED: u64 = 91_000_000_000;

/// From this seed on, a cluster has all at once: zones, homes, restores and consumers.
pub const FIRST_COMBINED_SEED: u64 = 94_000_000_000;

/// From this seed on, the level of such a cluster is lowered too.
pub const FIRST_COMBINED_LOWERED_SEED: u64 = 95_000_000_000;

/// From this seed on there is no undo window, so rows are kept only once a consumer has come. Half of the runs are lowered.
pub const FIRST_WINDOWLESS_SEED: u64 = 107_000_000_000;

/// From this seed on, nodes whose compute takes time are restarted and cordoned.
pub const FIRST_PLANNED_SEED: u64 = 112_000_000_000;

/// Runs the scenario that `seed` selects.
pub(crate) async fn play(sim: Sim, seed: u64) {
    choose_settings(&sim);
    let world = &sim.world;
    let is_followed = FOLLOWED_SEEDS.contains(&seed);
    if is_followed {
        sim.use_query_nodes();
    }
    let is_from = |first: u64| (first..first + FIRST_DENSE_SEED).contains(&seed);
    let is_combined = is_from(FIRST_COMBINED_SEED) || is_from(FIRST_COMBINED_LOWERED_SEED);
    let is_zoned = is_combined || is_from(FIRST_ZONED_SEED);
    if is_zoned {
        sim.use_zones();
        sim.config.lock().cluster.heir_above = world.pick(&[0, 0, u64::MAX]);
    }
    let is_windowless = is_from(FIRST_WINDOWLESS_SEED);
    if is_windowless {
        sim.config.lock().cluster.undo_window = Duration::ZERO;
    }
    let is_lowered = is_from(FIRST_LOWERED_SEED)
        || is_from(FIRST_COMBINED_LOWERED_SEED)
        || is_windowless && seed % 16 >= 8;
    let is_homed = is_zoned || is_lowered || is_from(FIRST_HOMED_SEED);
    if is_homed {
        sim.config.lock().cluster.least_streams = world.pick(&[1, 1, 5, 15]);
    }
    let is_rewound = is_combined || is_from(FIRST_REWOUND_SEED);
    let restorer = is_rewound.then(|| crate::past::Restorer::start(sim.clone()));
    let is_fed = is_combined || is_windowless || is_from(FIRST_FED_SEED);
    let has_theme = is_followed || is_homed || is_rewound || is_fed;
    let is_partitioned = PARTITIONED_SEEDS.contains(&seed) || has_theme && seed % 8 == 7;
    let is_planned = is_from(FIRST_PLANNED_SEED);
    let is_dense = seed >= FIRST_DENSE_SEED && !is_partitioned && !has_theme && !is_planned;
    let shape = Shape {
        is_crowded: world.chance(if is_dense || is_homed { 0.5 } else { 0.12 }),
        packs: world.chance(if is_dense { 0.6 } else { 0.15 }),
        tiering: match world.chance(if is_dense { 0.7 } else { 0.4 }) {
            true => world.pick(&[Tiering::Always, Tiering::Later]),
            false => Tiering::Never,
        },
    };
    tracing::info!(target: "sim", "{shape:?}");
    let columns = shape.packs.then(|| Columns::start(sim.clone()));
    let consumers = is_fed.then(|| Consumers::start(&sim, is_windowless.then(|| world.millis(0..=30_000))));
    match seed % 8 {
        _ if is_planned => planned::changes(&sim, shape).await,
        0 | 2 | 4 | 6 if is_lowered => lowering::there_and_back(&sim, shape).await,
        _ if is_lowered => lowering::amid_a_storm(&sim, shape).await,
        0 | 4 if is_partitioned => repartitions(&sim, shape).await,
        _ if is_partitioned => storm(&sim, shape, true).await,
        0 => upgrade(&sim, shape).await,
        2 if seed % 16 == 2 => erasures(&sim, shape).await,
        2 => damage(&sim, shape).await,
        6 if is_zoned => {
            shape.start(&sim, world.pick(&[3, 6, 8]), NEW_LEVEL).await;
            recover(&sim).await;
            crate::zones::lose_a_zone(&sim).await;
        }
        4 => one_failure(&sim, shape).await,
        _ => storm(&sim, shape, false).await,
    }
    let granted = OptionFuture::from(columns.map(Columns::stop)).await.unwrap_or_default();
    recover(&sim).await;
    let restores = OptionFuture::from(restorer.map(|it| it.stop(&sim))).await.unwrap_or_default();
    if sim.world.chance(0.25) {
        expect_streams_to_empty(&sim).await;
    }
    // Only the store is left to answer from.
    sim.nodes().into_iter().for_each(|node| sim.kill(node));
    recover(&sim).await;
    columns::expect_all(&sim, granted).await;
    if shape.tiering != Tiering::Never && world.chance(0.25) {
        keep_only_the_segment_store(&sim).await;
        recover(&sim).await;
    }
    restores.read(&sim).await;
    OptionFuture::from(consumers.map(|it| it.finish(&sim))).await;
}

/// What may go with any scenario.
#[derive(Clone, Copy, Debug)]
struct Shape {
    /// Past 8 nodes, requests are referred and the tail is relayed.
    is_crowded: bool,
    /// Whether the log grows fast enough to be packed.
    packs: bool,
    tiering: Tiering,
}

/// When nodes are given a segment store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Tiering {
    Never,
    Always,
    /// As each is next started.
    Later,
}

impl Shape {
    /// Starts a cluster of `size` nodes, or else a crowd.
    async fn start(self, sim: &Sim, size: usize, level: Level) {
        let world = &sim.world;
        if self.tiering == Tiering::Always {
            sim.give_segment_store(true);
        }
        sim.start_cluster(if self.is_crowded { world.range(9..=15) } else { size }, level).await;
        if self.tiering == Tiering::Later {
            sim.give_segment_store(true);
        }
        if self.packs {
            // The first round of packing, 20 s after the start, then falls amid the scenario.
            sleep(world.millis(10_000..=19_000)).await;
        }
    }
}

/// Small thresholds make a run of seconds flush, compact, checkpoint and evict from its caches.
fn choose_settings(sim: &Sim) {
    let (world, config) = (&sim.world, &mut *sim.config.lock());
    config.log.checkpoint_entries = world.pick(&[3, 10, 128]);
    config.log.unpacked_entries = world.pick(&[0, 0, 128]);
    config.log.cache_bytes = world.pick(&[1, 1 << 20]);
    config.log.direct_readers = world.pick(&[1, 8]);
    config.log.nearby_readers = world.pick(&[config.log.direct_readers, config.log.direct_readers, 256]);
    config.receiver.layout_cache_bytes = world.pick(&[1, 1 << 20]);
    config.shards.flush_interval = Duration::from_millis(world.pick(&[300, 2_000, 10_000, 60_000]));
    config.shards.flush_bytes = world.pick(&[1 << 10, 1 << 30, 1 << 30]);
    if config.shards.flush_interval == Duration::from_secs(2) {
        // Volumes, which would otherwise take gigabytes.
        let binding = &mut config.shards.binding;
        (binding.settled_bytes, binding.segments, binding.volumes) = (0, 2, 2);
    }
    config.shards.sweep_delay = Duration::from_millis(world.pick(&[0, 1_000, 30_000]));
    config.shards.index_cache_bytes = world.pick(&[1, 1 << 20]);
    config.shards.memory_cache_bytes = world.pick(&[1, 1 << 20]);
    config.shards.shared_scan_points = world.pick(&[1, 1 << 30]);
    config.shards.segment_backlog_bytes = world.pick(&[1 << 10, 1 << 30, 1 << 30]);
    let streams = &mut config.shards.streams;
    streams.trim_interval = Duration::from_millis(world.pick(&[100, 1_000, 5_000]));
    streams.cache_bytes = world.pick(&[1, 1 << 20]);
    streams.kept_bytes = world.pick(&[1 << 10, 1 << 30, 1 << 30]);
    // Two draws that once chose settings. Without them every recorded seed would be another run.
    let _ = [(); 2].map(|()| world.pick(&[0; 3]));
    config.cluster.split_above = Some(world.pick(&[1, 50_000]));
    let mut weather = Weather { lax_swaps: world.chance(0.3), ..Weather::default() };
    weather.store_latency = world.pick(&[0..=2, 1..=10, 5..=40]);
    weather.network_latency = world.pick(&[0..=1, 0..=5]);
    *world.weather() = weather;
}

async fn storm(sim: &Sim, shape: Shape, is_partitioned: bool) {
    let world = &sim.world;
    sim.config.lock().cluster.soak = Duration::from_secs(world.pick(&[2, 3_600]));
    if world.chance(0.1) {
        sim.config.lock().shards.unflushed_bytes = 4 << 10;
    }
    let (size, is_amid_a_roll) = (world.pick(&[1, 2, 3, 3, 3, 4, 5]), world.chance(0.35));
    shape.start(sim, size, if is_amid_a_roll { OLD_LEVEL } else { NEW_LEVEL }).await;
    if is_amid_a_roll {
        // Most nodes have the new binary, so that a raise may come at any time.
        roll(sim, NEW_LEVEL, 0.8).await;
    }

    // No clock is set before the cluster has first recorded the time.
    while sim.on(0, async |it| it.shards.settled_time().await.ok()).await.flatten().is_none() {
        sleep(Duration::from_millis(100)).await;
    }
    let calm = world.weather().clone();
    let [store_mishap, odd_reply, network_mishap, stall] =
        [(); 4].map(|()| world.pick(&[0.0, 0.0, 0.005, 0.05]));
    *world.weather() = Weather { store_mishap, odd_reply, network_mishap, stall, ..calm.clone() };
    let is_mild = world.chance(0.5);
    let odds = |fault: Fault| match fault {
        Fault::LongPause => 0.05,
        Fault::Straggle => f64::from(shape.packs),
        // No key is freed near an eviction.
        _ if shape.packs && is_mild => 0.1,
        _ => 0.5,
    };
    let chosen = |fault: &Fault| world.chance(odds(*fault));
    let mut faults: Vec<_> = Fault::ALL.into_iter().filter(chosen).collect();
    faults.push(Fault::Move);
    if sim.has_zones() {
        faults.extend([Fault::ZoneTrouble, Fault::ZoneTrouble, Fault::NodeTrouble, Fault::Cordon]);
    }
    if is_partitioned {
        faults.extend(vec![Fault::Repartition; 1 + faults.len() / 2]);
        faults.extend([Fault::Raise, Fault::Flush]);
    }

    // A storm that packs is drawn out over several rounds of that.
    let slowness = if shape.packs { 3 } else { 1 };
    let end = Instant::now() + world.millis(4_000..=16_000) * slowness as u32;
    let workload = Workload {
        think: world.pick(&[100, 400, 1_500]) * slowness,
        drops: world.chance(0.5),
        retention: world.chance(0.4),
        strict: false,
        avoid: None,
    };
    let mut tasks = JoinSet::new();
    for _ in 0..world.range(2..=4) {
        tasks.spawn(workload.client(sim.clone(), move |now| now > end));
    }
    if faults.contains(&Fault::LongPause) {
        // So that a node wakes among clients.
        let (sim, wakes) = (sim.clone(), end + LONG_PAUSE);
        tasks.spawn(Workload { think: 4_000, ..workload }.client(sim, move |now| now > wakes));
    }
    let gap = world.pick(&[300, 1_500, 4_000]) * slowness;
    while Instant::now() < end {
        sleep(world.millis(0..=gap)).await;
        tasks.spawn(world.pick(&faults).inflict(sim.clone()));
    }
    // A request may wait on a node that stays dead, but every fault undoes itself well within this.
    let _ = timeout(LONG_PAUSE + RECOVERY, async { while tasks.join_next().await.is_some() {} }).await;
    *world.weather() = calm;
    if workload.retention && world.chance(0.2) {
        sleep(UNTIL_DESTROYED).await;
    }
}

async fn erasures(sim: &Sim, shape: Shape) {
    shape.start(sim, sim.world.range(1..=4), NEW_LEVEL).await;
    let end = Instant::now() + Duration::from_secs(4);
    let workload = Workload { think: 100, drops: true, retention: false, strict: true, avoid: None };
    join_all([(); 6].map(|()| workload.client(sim.clone(), move |now| now > end))).await;
}

/// Objects are lost or garbled while nodes crash, and are then put back.
async fn damage(sim: &Sim, shape: Shape) {
    let world = &sim.world;
    shape.start(sim, world.range(1..=4), NEW_LEVEL).await;
    let end = Instant::now() + Duration::from_secs(12);
    let workload = Workload { think: 400, drops: false, retention: false, strict: false, avoid: None };
    let clients = join_all([(); 3].map(|()| workload.client(sim.clone(), move |now| now > end)));
    let harm = async {
        sleep(world.millis(1_000..=4_000)).await;
        let keys = match world.range(0..4) {
            0 => world.store.keys("shard/").await,
            1 => world.store.keys("catalog/checkpoint/").await,
            _ => sim.named_slots().await,
        };
        let (mut spoiled, share) = (Vec::new(), world.pick(&[0.05, 0.3, 1.0]));
        for key in keys.iter().filter(|_| world.chance(share)) {
            spoiled.extend(sim.spoil(key, world.chance(0.5)).await);
        }
        for _ in 0..world.range(1..=3) {
            let fault =
                world.pick(&[Fault::Crash, Fault::CrashMany, Fault::Move, Fault::Split, Fault::Flush]);
            tokio::join!(fault.inflict(sim.clone()), sleep(world.any_scale(3_000)));
        }
        spoiled
    };
    let (_, spoiled) = tokio::join!(clients, harm);
    // Long enough for a sweep.
    sleep(world.pick(&[Duration::ZERO, UNTIL_DESTROYED])).await;
    for object in spoiled {
        sim.mend(object).await;
    }
}

/// One node is lost, and clients of the others must not notice. Or a bucket is lost for a while. Either
/// way no healthy node may be evicted.
async fn one_failure(sim: &Sim, shape: Shape) {
    const LASTS: Duration = Duration::from_secs(10);
    let world = &sim.world;
    shape.start(sim, world.range(3..=6), NEW_LEVEL).await;
    // The first write opens a stream, whose writer is then a likely victim.
    recover(sim).await;
    let (nodes, before, failure) = (sim.nodes(), sim.catalog(), world.range(0..5));
    let tier =
        if shape.tiering == Tiering::Always && world.chance(0.5) { Tier::Segments } else { Tier::Main };
    let victim = (failure < 4).then(|| sim.victim());
    let (mut clients, end) = (JoinSet::new(), Instant::now() + LASTS);
    for _ in 0..3 {
        let workload =
            Workload { think: 400, drops: false, retention: false, strict: victim.is_some(), avoid: victim };
        clients.spawn(workload.client(sim.clone(), move |now| now > end));
    }
    sleep(world.millis(0..=4_000)).await;
    let links = || {
        victim
            .into_iter()
            .flat_map(|victim| nodes.iter().flat_map(move |&other| [(victim, other), (other, victim)]))
    };
    let process = sim.instance(victim.unwrap_or(0)).process;
    tracing::info!(target: "sim", "failure {failure} strikes {victim:?}");
    match failure {
        0 => process.kill(),
        1 => process.pause(),
        2 => world.wires.cut(links()),
        3 => world.wires.cut(links().skip(world.range(0..2)).step_by(2)),
        _ => world.store.set_outage(tier, sim.nodes(), Some(world.pick(&[Outage::Refusing, Outage::Silent]))),
    }
    clients.join_all().await;
    process.resume();
    world.wires.mend(links());
    world.store.set_outage(tier, sim.nodes(), None);
    sleep(LASTS / 2).await;
    let healthy = before.members().filter(|member| victim.map(Sim::name).as_ref() != Some(&member.name));
    for member in healthy.filter(|member| sim.catalog().has_departed(member.incarnation)) {
        world.violate(format_args!("failover: {} was healthy and was evicted", member.name));
    }
}

/// Rolls forward, perhaps back and forward again, and raises the level, all under load.
async fn upgrade(sim: &Sim, shape: Shape) {
    let world = &sim.world;
    shape.start(sim, world.range(2..=5), OLD_LEVEL).await;
    let (done, clients) = strict_clients(sim);
    reshape(sim, Fault::Split).await;
    if world.chance(0.5) {
        roll(sim, NEW_LEVEL, 0.7).await;
        roll(sim, OLD_LEVEL, 1.0).await;
    }
    roll(sim, NEW_LEVEL, 1.0).await;
    if let Err(error) = sim.commit(0, Change::Raise { level: NEW_LEVEL, despite_hold: false }).await {
        world.violate(format_args!("P7: the level could not be raised: {error}"));
    }
    reshape(sim, Fault::Split).await;
    reshape(sim, Fault::Reshard).await;
    sleep(world.millis(0..=2_000)).await;
    done.store(true, Relaxed);
    clients.join_all().await;
}

/// Raises the level and changes orders, with splits and merges between, all under load.
async fn repartitions(sim: &Sim, shape: Shape) {
    shape.start(sim, sim.world.range(2..=5), OLD_LEVEL).await;
    let (done, clients) = strict_clients(sim);
    reshape(sim, Fault::Split).await;
    roll(sim, NEW_LEVEL, 1.0).await;
    Fault::Raise.decide(sim, 0).await;
    let mut was_cut_by_tag = false;
    let is_cut_by_tag =
        || sim.catalog().shards().any(|it| !it.order.groups().is_empty() && !it.range.is_whole());
    for how in [Fault::Repartition, Fault::Repartition, Fault::Split, Fault::Reshard].repeat(4) {
        reshape(sim, how).await;
        was_cut_by_tag |= is_cut_by_tag();
    }
    // A change of order is refused for a second after a split, and all of those may have come then.
    for _ in 0..20 {
        if !was_cut_by_tag {
            reshape(sim, Fault::Repartition).await;
            was_cut_by_tag = is_cut_by_tag();
        }
    }
    if !was_cut_by_tag {
        sim.world.violate("no database was ever cut by a tag");
    }
    done.store(true, Relaxed);
    clients.join_all().await;
}

/// Clients of whose requests none may fail, and what stops them.
fn strict_clients(sim: &Sim) -> (Arc<AtomicBool>, JoinSet<()>) {
    let (done, mut clients) = (Arc::new(AtomicBool::new(false)), JoinSet::new());
    for done in [(); 3].map(|()| done.clone()) {
        let workload = Workload { think: 200, drops: false, retention: false, strict: true, avoid: None };
        clients.spawn(workload.client(sim.clone(), move |_| done.load(Relaxed)));
    }
    (done, clients)
}

async fn reshape(sim: &Sim, how: Fault) {
    for _ in 0..sim.world.range(1..=8) {
        sleep(sim.world.any_scale(1_000)).await;
        how.decide(sim, sim.world.pick(&sim.nodes())).await;
    }
}

/// Restarts about `share` of the nodes at `level`, one at a time in random order.
async fn roll(sim: &Sim, level: Level, share: f64) {
    let world = &sim.world;
    let mut nodes: Vec<_> =
        sim.nodes().into_iter().filter(|&node| sim.instance(node).level != level).collect();
    nodes.retain(|_| world.chance(share));
    while !nodes.is_empty() {
        let node = nodes.swap_remove(world.range(0..nodes.len()));
        sleep(world.any_scale(1_000)).await;
        sim.drain(node).await;
        sleep(world.any_scale(1_000)).await;
        sim.start_at(node, level);
        sim.until(|| sim.ready_nodes().contains(&node)).await;
    }
}

/// Restarts the dead, and demands that every table can soon be written and read through every node.
async fn recover(sim: &Sim) {
    tracing::info!(target: "sim", "healed");
    let serve = async {
        let nodes = sim.nodes();
        for (index, table) in tables().enumerate() {
            let (writer, reader) = (nodes[index % nodes.len()], nodes[(index + 1) % nodes.len()]);
            loop {
                // An old binary may exit at any time, if a raise is still on its way.
                nodes
                    .iter()
                    .filter(|&&node| sim.instance(node).process.is_dead())
                    .for_each(|&node| sim.start(node));
                crate::zones::end_cordons(sim).await;
                if sim.ready_nodes() == nodes {
                    let mut line = sim.line(table, Place { series: 0, time: 0 }, &["a"]);
                    line.place.time = NEVER_EXPIRED + line.id as i64;
                    let saved = sim.write(writer, vec![line], true).await == Some(Outcome::Saved);
                    if saved && sim.read(reader, table).await.is_ok() {
                        break;
                    }
                }
                sleep(Duration::from_millis(100)).await;
            }
        }
    };
    if timeout(RECOVERY, serve).await.is_err() {
        let ready = sim.ready_nodes();
        sim.world.violate(format_args!("no progress {RECOVERY:?} after healing; ready nodes: {ready:?}"));
    }
}

async fn expect_streams_to_empty(sim: &Sim) {
    let deadline = Instant::now() + CLEAN_UP;
    for node in sim.nodes() {
        let _ = timeout(RECOVERY, sim.on(node, async |session| session.shards.flush_all().await)).await;
    }
    loop {
        let keys: Vec<_> = sim.slots().await.iter().map(SlotId::key).collect();
        if keys.is_empty() {
            return;
        }
        if Instant::now() > deadline {
            return sim.world.violate(format_args!("slots are never deleted: {keys:?}"));
        }
        sleep(Duration::from_secs(1)).await;
    }
}

/// Every node has the segment store by now, so what stays in the main bucket can only be garbage that awaits a sweep. That is
/// deleted, and the nodes lose their caches.
async fn keep_only_the_segment_store(sim: &Sim) {
    let main = &sim.world.store.objects;
    let segments = async || {
        let listed = main.list("shard/", None).await.expect("memory does not fail");
        listed.into_iter().map(|it| it.key).filter(|key| !key.ends_with("/manifest")).collect::<Vec<_>>()
    };
    let (mut left, deadline) = (segments().await, Instant::now() + RECOVERY);
    while !left.is_empty() && Instant::now() < deadline {
        sleep(Duration::from_secs(1)).await;
        let now = segments().await;
        left.retain(|key| now.contains(key));
    }
    sim.nodes().into_iter().for_each(|node| sim.kill(node));
    for key in left {
        tracing::info!(target: "sim", "deleting {key} from the main bucket");
        main.delete(&key).await.expect("memory does not fail");
    }
}
