//! Production nodes in a simulated world, and the means to start and stop them.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::RwLock;
use tokio::time::sleep;
use windlass_base::{Env, Incarnation, Level};
use windlass_blob::Bucket;
use windlass_catalog::{Catalog, SUPPORTED_LEVEL, records};
use windlass_node::{Node, NodeConfig, Session};
use windlass_peer::Service;

use crate::check::Catalogs;
use crate::history::History;
use crate::world::{Moment, NodeId, Process, Step, Tier, Trap, World};

const NODE_MEMORY_BYTES: usize = 64 << 20;
/// That of the release from which a cluster rolls.
pub const OLD_LEVEL: Level = records::CLOSURE.level();
/// That of the release to which it rolls.
pub const NEW_LEVEL: Level = SUPPORTED_LEVEL;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// One run's world, nodes and history. Clones share them.
#[derive(Clone)]
pub struct Sim {
    pub world: Arc<World>,
    pub history: Arc<Mutex<History>>,
    /// What nodes started from now on are given, apart from their names and levels.
    pub config: Arc<Mutex<NodeConfig>>,
    has_segment_store: Arc<AtomicBool>,
    has_query_nodes: Arc<AtomicBool>,
    has_zones: Arc<AtomicBool>,
    pub(crate) catalogs: Arc<Catalogs>,
    newest_binary: Arc<Mutex<Level>>,
    /// Of every process that ever ran.
    envs: Arc<Mutex<Vec<Env>>>,
    instances: Arc<Mutex<BTreeMap<NodeId, Instance>>>,
}

/// The latest run of one node.
#[derive(Clone)]
pub struct Instance {
    pub process: Process,
    pub node: Node,
    pub level: Level,
    /// Each request in progress holds this for reading, so that a drain can wait for them.
    pub(crate) requests: Arc<RwLock<()>>,
}

impl Sim {
    pub(crate) fn new(seed: u64) -> Self {
        let config = NodeConfig::new(String::new(), String::new(), String::new(), NODE_MEMORY_BYTES);
        Self {
            world: World::new(seed),
            history: Arc::default(),
            config: Arc::new(Mutex::new(config)),
            has_segment_store: Arc::default(),
            has_query_nodes: Arc::default(),
            has_zones: Arc::default(),
            catalogs: Arc::default(),
            newest_binary: Arc::new(Mutex::new(SUPPORTED_LEVEL)),
            envs: Arc::default(),
            instances: Arc::default(),
        }
    }

    /// Starts a node with the newest binary, killing any earlier run of it.
    pub fn start(&self, id: NodeId) {
        self.start_at(id, self.newest_binary());
    }

    /// The level of this release, or of a later one once a node has run that.
    pub fn newest_binary(&self) -> Level {
        *self.newest_binary.lock()
    }

    /// Starts a node whose binary supports `level`, killing any earlier run of it.
    pub fn start_at(&self, id: NodeId, level: Level) {
        self.kill(id);
        tracing::info!(target: "sim", "starting node {id} at level {level}");
        *self.newest_binary.lock() = level.max(self.newest_binary());
        let mut config = self.config.lock().clone();
        (config.name, config.version, config.log.level) = (Self::name(id), format!("level-{level}"), level);
        config.log.query_node = self.is_for_queries(id);
        config.zone = self.has_zones().then(|| Self::zone(id).into());
        let process = Process::new(&self.world, id);
        self.envs.lock().push(process.env.clone());
        let mut bucket = Bucket::new(&process.env, self.world.backend(Tier::Main, id));
        if self.has_segment_store.load(Relaxed) {
            bucket = bucket.with_segment_store(self.world.backend(Tier::Segments, id), "far".into());
        }
        let node = Node::start(&process.env, bucket, self.world.network(id), config);
        let instance = Instance { process, node, level, requests: Arc::default() };
        self.instances.lock().insert(id, instance.clone());
        let sim = self.clone();
        tokio::spawn(async move { instance.process.env.run(sim.supervise(id, &instance)).await });
    }

    /// Whether the nodes that are started from now on are given a segment store.
    pub fn give_segment_store(&self, is_given: bool) {
        tracing::info!(target: "sim", "nodes get a segment store: {is_given}");
        self.has_segment_store.store(is_given, Relaxed);
    }

    /// From now on every third node starts as a query node.
    pub fn use_query_nodes(&self) {
        self.has_query_nodes.store(true, Relaxed);
    }

    /// From now on nodes start in [`Self::zone`].
    pub fn use_zones(&self) {
        self.has_zones.store(true, Relaxed);
    }

    pub(crate) fn has_zones(&self) -> bool {
        self.has_zones.load(Relaxed)
    }

    pub(crate) fn is_for_queries(&self, id: NodeId) -> bool {
        self.has_query_nodes.load(Relaxed) && id % 3 == 1
    }

    /// Starts nodes `0..count` and waits until they are ready.
    pub async fn start_cluster(&self, count: usize, level: Level) {
        (0..count).for_each(|id| self.start_at(id, level));
        self.until(|| self.ready_nodes().len() == count).await;
    }

    pub fn kill(&self, id: NodeId) {
        if let Some(instance) = self.instances.lock().get(&id).filter(|it| !it.process.is_dead()) {
            tracing::info!(target: "sim", "killing node {id}");
            instance.process.kill();
        }
    }

    /// Does what the server does on SIGTERM.
    pub async fn drain(&self, id: NodeId) {
        tracing::info!(target: "sim", "draining node {id}");
        let Instance { process, node, requests, .. } = self.instance(id);
        let drained = process.env.spawn(async move {
            node.hand_over().await;
            let _no_more = requests.write().await;
            node.leave().await;
        });
        let _ = drained.await;
        process.kill();
    }

    pub fn are_shards_home(&self) -> bool {
        let catalog = self.catalog();
        catalog.shards().all(|it| it.owner == catalog.member_named(&it.home).map(|home| home.incarnation))
    }

    /// Keeps new log entries from a node until the result is dropped.
    pub fn deafen(&self, id: NodeId) -> [Trap; 3] {
        [
            self.world.trap(None, Moment::Before, Step::Call(Service::Log), &World::address(id)),
            self.world.trap(id, Moment::Before, Step::Call(Service::Tail), ""),
            self.world.trap(id, Moment::Before, Step::Get, "catalog/log/"),
        ]
    }

    pub fn name(id: NodeId) -> String {
        format!("node{id}")
    }

    pub fn instance(&self, id: NodeId) -> Instance {
        self.instances.lock()[&id].clone()
    }

    /// Every node that was ever started.
    pub fn nodes(&self) -> Vec<NodeId> {
        self.instances.lock().keys().copied().collect()
    }

    pub fn ready_nodes(&self) -> Vec<NodeId> {
        let ready = |instance: &Instance| !instance.process.is_dead() && instance.node.is_ready();
        self.instances.lock().iter().filter(|(_, instance)| ready(instance)).map(|(id, _)| *id).collect()
    }

    /// The newest catalog that any node has held.
    pub fn catalog(&self) -> Arc<Catalog> {
        self.catalogs.newest().expect("a node has joined")
    }

    /// The nodes that write a stream.
    pub fn writers(&self) -> Vec<NodeId> {
        let catalog = self.catalog();
        let writes = |node: &NodeId| {
            let member = catalog.member_named(&Self::name(*node));
            member.is_some_and(|it| catalog.streams().any(|stream| stream.writer() == it.incarnation))
        };
        self.nodes().into_iter().filter(writes).collect()
    }

    /// Any node, but a stream's writer more often than the rest.
    pub(crate) fn victim(&self) -> NodeId {
        let writers = Some(self.writers()).filter(|writers| !writers.is_empty() && self.world.chance(0.4));
        self.world.pick(&writers.unwrap_or_else(|| self.nodes()))
    }

    /// Waits for something that has no event of its own.
    pub async fn until(&self, condition: impl Fn() -> bool) {
        while !condition() {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Runs `work` as a request to a node, so that it shares the node's pauses and death.
    /// Gives `None` if the node is not a member, or dies.
    pub async fn on<T, F>(&self, id: NodeId, work: impl FnOnce(Arc<Session>) -> F) -> Option<T>
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        let instance = self.instance(id);
        let request = instance.requests.try_read_owned().ok()?;
        let work = work(instance.node.session()?);
        let task = instance.process.env.spawn(async move { (work.await, request).0 });
        task.await.ok()
    }

    /// The sum of one counter over every process so far.
    pub fn count(&self, counter: &'static str) -> u64 {
        self.envs.lock().iter().map(|env| env.metrics().counter(counter, "").get()).sum()
    }

    /// P3 for formats: nothing was stored that a binary of the committed level could not read.
    pub(crate) fn check_formats(&self) {
        if let Some((catalog, (needed, key))) = self.catalogs.newest().zip(self.world.store.newest_format())
            && needed > catalog.committed_level()
            && catalog.lowering().is_none_or(|it| needed > it.highest)
        {
            self.world.violate(format_args!("P3: {key} needs level {needed}, above the committed level"));
        }
    }

    /// P2 for packing: a node that takes itself for a member looks at no pack, so its next entry must keep its key.
    pub(crate) async fn check_freed_keys(&self) -> Infallible {
        let mut freed = self.world.store.freed.subscribe();
        loop {
            freed.changed().await.expect("the world holds the sender");
            // Ready or not: one that was paused amid a request to the store counts as blind.
            let instances = self.instances.lock().clone();
            for (id, instance) in instances.iter().filter(|(_, it)| !it.process.is_dead()) {
                let Some(session) = instance.node.session() else { continue };
                let next = session.log.current().sequence().next();
                // One that has asked to leave may be gone before it reads so, and looks for packs from then on.
                if session.log.halt().is_none()
                    && !session.log.has_asked_to_leave()
                    && freed.borrow().contains(&next)
                {
                    self.world
                        .violate(format_args!("P2: entry {next} is freed, and node {id} has yet to read it"));
                    return std::future::pending().await;
                }
            }
        }
    }

    fn check_role(&self, catalog: &Catalog, me: Incarnation) {
        if catalog.member(me).is_some_and(|member| catalog.is_query_node(member))
            && (catalog.coordinator() == Some(me)
                || catalog.shards_of(me).next().is_some()
                || catalog.streams().any(|stream| stream.writer() == me))
        {
            self.world
                .violate(format_args!("entry {} gives work to the query node {me}", catalog.sequence()));
        }
    }

    pub(crate) fn dismantle(&self) {
        self.nodes().into_iter().for_each(|id| self.kill(id));
        self.world.wires.dismantle();
    }

    /// Checks every catalog that a node holds, and that it exits only when its binary is too old, or it
    /// lacks the segment store that the others have agreed on.
    async fn supervise(&self, id: NodeId, instance: &Instance) {
        let fatal = loop {
            let session = match instance.node.joined().await {
                Ok(session) => session,
                Err(fatal) => break fatal.to_string(),
            };
            let mut catalogs = session.log.subscribe();
            while session.log.halt().is_none() {
                self.catalogs.observe(&self.world, id, instance.level, &catalogs.borrow_and_update());
                self.check_role(&catalogs.borrow(), session.incarnation);
                tokio::select! { biased; _ = catalogs.changed() => {}, _ = session.log.stopped() => {} }
            }
            self.until(|| instance.node.session().is_none_or(|next| !Arc::ptr_eq(&next, &session))).await;
        };
        tracing::info!(target: "sim", "node {id} exits: {fatal}");
        let too_old = instance.level < self.newest_binary()
            && (fatal.contains(&format!("level {}", instance.level))
                || fatal.contains("the release that lowered the level"));
        let lacks_store =
            !instance.node.bucket().segments().has_store() && fatal.contains("give --segment-store");
        if !too_old && !lacks_store {
            self.world.violate(format_args!("node {id} exited: {fatal}"));
        }
        instance.process.kill();
    }
}
