//! The cluster on which races are staged, and the moves of a script.

use std::ops::Deref;
use std::time::Duration;

use tokio::task::JoinHandle;
use tokio::time::sleep;
use windlass_base::Level;
use windlass_catalog::{Change, Refusal, SUPPORTED_LEVEL, Stream};
use windlass_ingest::Outcome;
use windlass_log::CommitError;
use windlass_sim::Sim;
use windlass_sim::history::{Place, Table};
use windlass_sim::world::{Moment, NodeId, Step, Trap};
use windlass_stream::slot::SlotId;

use crate::{A, ADMIN, B, RECEIVER, SAVED, TABLE, WRITER, settle};

/// The nodes that put each kind of object, and a part of its key.
pub const SLEEPERS: [(NodeId, &str); 3] = [(WRITER, "wal/"), (A, "shard/"), (A, "manifest")];

/// Four nodes, and one shard with one point at time 0, on [`A`].
#[derive(Clone)]
pub struct Stage(Sim);

impl Deref for Stage {
    type Target = Sim;

    fn deref(&self) -> &Sim {
        &self.0
    }
}

impl Stage {
    /// Failure detection is slowed down, so that shards move only when the script says.
    pub async fn manual(sim: Sim) -> Self {
        sim.config.lock().cluster.failure_timeout = Duration::from_secs(120);
        Self::new(sim, SUPPORTED_LEVEL).await
    }

    pub async fn new(sim: Sim, level: Level) -> Self {
        Self::of(sim, level, &[ADMIN, A, B, RECEIVER]).await
    }

    /// Starts `nodes` one after another.
    pub async fn of(sim: Sim, level: Level, nodes: &[NodeId]) -> Self {
        for &node in nodes {
            sim.start_at(node, level);
            sim.until(|| sim.ready_nodes().contains(&node)).await;
        }
        let stage = Self(sim);
        stage.commit(ADMIN, Change::EnsureDatabase { name: TABLE.database.into() }).await.unwrap();
        stage.move_to(A).await;
        stage.save(RECEIVER, 0).await;
        let catalog = stage.catalog();
        assert_eq!(catalog.coordinator(), Some(catalog.member_named(&Sim::name(ADMIN)).unwrap().incarnation));
        stage
    }

    pub async fn move_to(&self, node: NodeId) {
        let log = self.instance(ADMIN).node.session().unwrap().log.clone();
        loop {
            let catalog = log.current();
            let (shard, member) =
                (catalog.shards().next().unwrap(), catalog.member_named(&Sim::name(node)).unwrap());
            let (owner, home) = (member.incarnation, Some(member.name.clone()));
            match self
                .commit(ADMIN, Change::Assign { shard: shard.id, expected: shard.epoch, owner, home })
                .await
            {
                // The steward may have noticed a dead owner first.
                Err(CommitError::Refused(Refusal::Moved(_))) => {}
                granted => break granted.unwrap(),
            }
        }
        settle().await;
    }

    /// Starts a write of a new value at `time`.
    pub fn send(&self, node: NodeId, time: i64) -> JoinHandle<Option<Outcome>> {
        let (sim, line) = (self.0.clone(), self.line(TABLE, Place { series: 0, time }, &["kw"]));
        tokio::spawn(async move { sim.write(node, vec![line], true).await })
    }

    pub async fn save(&self, node: NodeId, time: i64) {
        assert_eq!(self.send(node, time).await.unwrap(), SAVED);
    }

    /// Each line takes a log entry of its own.
    pub async fn add_columns(&self, table: Table, count: usize) {
        for _ in 0..count {
            let mut line = self.line(table, Place { series: 1, time: 0 }, &[""]);
            line.fields[0].name = format!("new{}", line.id);
            assert_eq!(self.write(ADMIN, vec![line], true).await, SAVED);
        }
    }

    /// Starts a query, and gives its number of rows if it succeeds.
    pub fn ask(&self, node: NodeId) -> JoinHandle<Option<usize>> {
        let sim = self.0.clone();
        tokio::spawn(async move { Some(sim.read(node, TABLE).await.ok()?.rows.len()) })
    }

    /// Puts a query in the history.
    pub async fn look(&self) {
        self.read(ADMIN, TABLE).await.unwrap();
    }

    pub async fn flush(&self, node: NodeId) {
        self.on(node, async |session| session.shards.flush_all().await).await;
    }

    pub async fn restart(&self, node: NodeId) {
        self.start(node);
        self.until(|| self.ready_nodes().contains(&node)).await;
    }

    pub async fn until_deleted(&self, keys: &[String]) {
        while self.world.store.keys("").await.iter().any(|key| keys.contains(key)) {
            settle().await;
        }
    }

    /// As [`Self::manual`], with a fifth node that writes the stream, and trims it at once.
    pub async fn streaming(sim: Sim) -> Self {
        sim.config.lock().cluster.failure_timeout = Duration::from_secs(120);
        sim.config.lock().shards.streams.trim_interval = Duration::from_millis(100);
        Self::with_writer(sim, SUPPORTED_LEVEL).await
    }

    /// The same five nodes, which flush soon, and evict as they do in production.
    pub async fn hasty(sim: Sim, level: Level) -> Self {
        sim.config.lock().shards.flush_interval = Duration::from_secs(2);
        Self::with_writer(sim, level).await
    }

    /// It has no homes, so owner and writer stay apart. With homes they are so in a small cluster, and after any move or seal.
    async fn with_writer(sim: Sim, level: Level) -> Self {
        sim.config.lock().cluster.chooses_homes = false;
        let it = Self::of(sim, level, &[ADMIN, A, B, WRITER, RECEIVER]).await;
        assert_eq!(it.writers(), [WRITER]);
        it
    }

    /// Sends a node a write, pauses it with a put of `key` in the air, and waits for its eviction.
    pub async fn fall_asleep(&self, node: NodeId, key: &str) -> (Trap, JoinHandle<Option<Outcome>>) {
        let incarnation = self.instance(node).node.session().unwrap().incarnation;
        let put = self.world.trap(node, Moment::Before, Step::Put, key);
        let write = self.send(node, 1);
        put.sprung().await;
        self.instance(node).process.pause();
        self.until(|| self.catalog().has_departed(incarnation)).await;
        (put, write)
    }

    pub fn stream(&self) -> Stream {
        Stream::clone(self.catalog().streams().next().unwrap())
    }

    /// Holds every copy of the put of the next slot, which must follow one that is still stored.
    pub async fn hold_next_slot(&self, moment: Moment) -> Trap {
        let last = self.slots().await.pop().unwrap();
        self.world.trap(WRITER, moment, Step::Put, &SlotId { slot: last.slot + 1, ..last }.key())
    }

    pub fn links(&self, node: NodeId) -> Vec<(NodeId, NodeId)> {
        self.nodes().into_iter().flat_map(|other| [(node, other), (other, node)]).collect()
    }

    /// Cuts the writer off, and has a query find that out. The cut stays.
    pub async fn depose(&self) {
        let (writer, generation) = (self.writers()[0], self.stream().current().number);
        self.world.wires.cut(self.links(writer));
        self.ask(ADMIN);
        self.until(|| self.stream().current().number > generation).await;
    }

    /// Flushes, and waits until every slot that has settled is deleted.
    pub async fn trim(&self, owner: NodeId) {
        self.look().await;
        let slots: Vec<_> = self.slots().await.iter().map(SlotId::key).collect();
        self.flush(owner).await;
        while self.world.store.keys("wal/").await.iter().any(|key| slots.contains(key)) {
            sleep(Duration::from_millis(20)).await;
        }
    }

    /// Only the store is left to say how far the stream had come.
    pub async fn restart_all(&self) {
        self.nodes().into_iter().for_each(|node| self.kill(node));
        self.start_cluster(self.nodes().len(), self.newest_binary()).await;
    }
}
