//! A store that keeps S3's promises and takes every liberty they leave.
//!
//! A request is a task of the world, so it lands even if its sender has given up or died.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;
use windlass_base::{Env, Level, Sequence};
use windlass_blob::s3::Response;
use windlass_blob::{Backend, BackendError, Condition, Listed, MemoryBackend, Object, Version};
use windlass_log::stored::history_key;

use super::trap::Reply;
use super::{Moment, NodeId, Step, World, delay};

const LATEST_LANDING_MILLIS: u64 = 40_000;
const LOG_DIRECTORY: &str = "catalog/log/";
/// What a root's header adds to the level, once that has fallen.
const FALLEN: u16 = 10_000;
const FIRST_ENTRY: &str = "catalog/log/00000000000000000001";

type Answer<T> = Result<T, BackendError>;

/// How the store is out of a node's reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outage {
    /// Requests fail at once.
    Refusing,
    /// Requests wait for the outage to end.
    Silent,
    /// Requests take effect, and their replies are lost.
    Deaf,
}

/// One of a cluster's two buckets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Tier {
    Main,
    Segments,
}

pub struct Store {
    /// What is truly stored in the main bucket, for checks to read without faults.
    pub objects: MemoryBackend,
    segments: MemoryBackend,
    /// Whether every conditional put is refused as if it had overlapped a rival.
    pub colliding: AtomicBool,
    /// The keys that the store has lost or garbled at some time.
    pub spoiled: Mutex<BTreeSet<String>>,
    /// The entries of the log whose keys have been deleted.
    pub(crate) freed: watch::Sender<BTreeSet<Sequence>>,
    outages: watch::Sender<BTreeMap<(Tier, NodeId), Outage>>,
    newest_format: Mutex<Option<(Level, String)>>,
    /// The nodes that a lowering has let in, with the levels that they support, for as long as the level stays down.
    pub(crate) let_in: Mutex<BTreeMap<NodeId, Level>>,
}

impl Store {
    pub(super) fn new(clock: Env) -> Self {
        Self {
            objects: MemoryBackend::new(clock.clone()),
            segments: MemoryBackend::new(clock),
            colliding: false.into(),
            spoiled: Mutex::default(),
            freed: watch::Sender::default(),
            outages: watch::Sender::default(),
            newest_format: Mutex::default(),
            let_in: Mutex::default(),
        }
    }

    /// What is truly stored in either bucket.
    pub fn tier(&self, tier: Tier) -> &MemoryBackend {
        match tier {
            Tier::Main => &self.objects,
            Tier::Segments => &self.segments,
        }
    }

    /// Starts or, with `None`, ends an outage of one bucket for some nodes.
    pub fn set_outage(&self, tier: Tier, nodes: impl IntoIterator<Item = NodeId>, outage: Option<Outage>) {
        self.outages.send_modify(|outages| {
            for node in nodes {
                outages.remove(&(tier, node));
                outages.extend(outage.map(|outage| ((tier, node), outage)));
            }
        });
    }

    /// The keys under a directory, in both buckets.
    pub async fn keys(&self, directory: &str) -> Vec<String> {
        let mut keys = BTreeSet::new();
        for bucket in [&self.objects, &self.segments] {
            let listed = bucket.list(directory, None).await.expect("memory does not fail");
            keys.extend(listed.into_iter().map(|listed| listed.key));
        }
        keys.into_iter().collect()
    }

    /// Notes that the log's entry under `key` is being deleted, and returns whether it is in a pack.
    async fn free(&self, key: &str) -> bool {
        let Some(Ok(sequence)) = key.strip_prefix(LOG_DIRECTORY).map(str::parse) else { return false };
        self.freed.send_modify(|freed| _ = freed.insert(Sequence(sequence)));
        self.objects.get(&history_key(Sequence(sequence)), Some(0..1)).await.is_ok()
    }

    /// The highest level in any header of any object put outside the log, and that object's key.
    pub fn newest_format(&self) -> Option<(Level, String)> {
        self.newest_format.lock().clone()
    }

    /// Headers lie anywhere in an object, so they are found by their form: a magic, a level, and the
    /// cluster's ID as the log's first entry gives it.
    async fn level_of(&self, object: &[u8]) -> Option<Level> {
        let first = self.objects.get(FIRST_ENTRY, None).await.ok()?;
        let cluster = &first.body[6..22];
        let is_header =
            |bytes: &&[u8]| bytes[..4].iter().all(u8::is_ascii_uppercase) && bytes[6..] == *cluster;
        let level = |header: &[u8]| Level(u16::from_le_bytes([header[4], header[5]]) % FALLEN);
        object.windows(22).filter(is_header).map(level).max()
    }

    async fn note_formats(&self, key: &str, object: &[u8]) {
        if let Some(level) = self.level_of(object).await
            && let mut newest = self.newest_format.lock()
            && newest.as_ref().is_none_or(|newest| newest.0 < level)
        {
            *newest = Some((level, key.to_owned()));
        }
    }

    /// An old node here is today's code, and would read a newer form without complaint. Only in the catalog does it look first.
    async fn is_too_new_for(&self, node: NodeId, tier: Tier, key: &str) -> bool {
        let supported = self.let_in.lock().get(&node).copied().filter(|_| !key.starts_with("catalog/"));
        match supported {
            Some(_) if let Ok(object) = self.tier(tier).get(key, None).await => {
                self.level_of(&object.body).await > supported
            }
            _ => false,
        }
    }

    fn outage(&self, path: (Tier, NodeId)) -> Option<Outage> {
        self.outages.borrow().get(&path).copied()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Mishap {
    Fails,
    /// S3's 409: the put is refused though its condition holds.
    Collides,
    LosesReply,
    Slow,
    SlowReply,
    FailsThenLands,
}

impl World {
    /// One node's connection to one bucket.
    pub fn backend(self: &Arc<Self>, tier: Tier, node: NodeId) -> Arc<dyn Backend> {
        Arc::new(Connection { world: self.clone(), tier, node })
    }
}

struct Connection {
    world: Arc<World>,
    tier: Tier,
    node: NodeId,
}

impl Connection {
    async fn odd_reply(&self) -> Option<Response> {
        let reply = self.world.odd_reply()?;
        delay(self.world.millis(1..=3)).await;
        Some(reply)
    }

    async fn request<T, F>(
        &self,
        step: Step,
        key: &str,
        apply: impl FnOnce(Arc<World>, String) -> F,
    ) -> Answer<T>
    where
        T: Send + 'static,
        F: Future<Output = Answer<T>> + Send + 'static,
    {
        let (reply, answer) = Reply::channel();
        let effect = apply(self.world.clone(), key.to_owned());
        tokio::spawn(carry(self.world.clone(), (self.tier, self.node), step, key.to_owned(), effect, reply));
        answer.await.unwrap_or_else(|_| Err(BackendError::Unavailable("simulated failure".into())))
    }
}

async fn carry<T>(
    world: Arc<World>,
    path @ (tier, node): (Tier, NodeId),
    step: Step,
    key: String,
    effect: impl Future<Output = Answer<T>>,
    mut reply: Reply<Answer<T>>,
) {
    use Mishap::*;
    let weather = world.weather().clone();
    let mishaps = [Fails, Collides, LosesReply, Slow, SlowReply, FailsThenLands];
    let mishap = world.chance(weather.store_mishap).then(|| world.pick(&mishaps));
    delay(world.millis(weather.store_latency.clone())).await;
    match (world.store.outage(path), mishap) {
        (Some(Outage::Refusing), _) | (_, Some(Fails)) => return,
        (Some(Outage::Silent), _) => {
            let _ = world.store.outages.subscribe().wait_for(|outages| !outages.contains_key(&path)).await;
        }
        // Unconditional puts never collide in this way, but their callers must cope all the same.
        (_, Some(Collides)) if step == Step::Put => return reply.send(Err(BackendError::Precondition)),
        (_, Some(Slow)) => delay(world.any_scale(3_000)).await,
        (_, Some(FailsThenLands)) => {
            reply.fail();
            delay(world.any_scale(LATEST_LANDING_MILLIS)).await;
        }
        _ => {}
    }
    world.pass((node, Moment::Before, step, &key), &mut reply).await;
    let answer = effect.await;
    world.record((path, step, &key, answer.is_ok()));
    let outcome = answer.as_ref().map(drop);
    if step == Step::Get {
        tracing::trace!(target: "sim::store", "node {node} {step:?} {tier:?} {key}: {outcome:?} {mishap:?}");
    } else {
        tracing::debug!(target: "sim::store", "node {node} {step:?} {tier:?} {key}: {outcome:?} {mishap:?}");
    }
    world.pass((node, Moment::After, step, &key), &mut reply).await;
    delay(if mishap == Some(SlowReply) {
        world.any_scale(3_000)
    } else {
        world.millis(weather.store_latency)
    })
    .await;
    if mishap != Some(LosesReply) && world.store.outage(path) != Some(Outage::Deaf) {
        reply.send(answer);
    }
}

#[async_trait]
impl Backend for Connection {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Answer<Object> {
        let tier = self.tier;
        if let Some(reply) = self.odd_reply().await {
            return Ok(reply.into_object(range.as_ref())?);
        }
        if self.world.store.is_too_new_for(self.node, tier, key).await {
            self.world.violate(format_args!("P3: node {} reads {key}, which is above its level", self.node));
        }
        let get =
            |world: Arc<World>, key: String| async move { world.store.tier(tier).get(&key, range).await };
        let object = self.request(Step::Get, key, get).await?;
        Ok(Object { modified: object.modified - object.modified.rem_euclid(1_000_000_000), ..object })
    }

    async fn put(&self, key: &str, body: Bytes, mut condition: Condition) -> Answer<Version> {
        self.world.record(&body[..]);
        if !key.starts_with(LOG_DIRECTORY) {
            self.world.store.note_formats(key, &body).await;
        } else if condition != Condition::Absent {
            self.world.violate(format_args!("P2: node {} may overwrite {key}", self.node));
        }
        let tier = self.tier;
        if let Some(reply) = self.odd_reply().await {
            return Ok(reply.into_version()?);
        }
        let put = |world: Arc<World>, key: String| async move {
            if condition != Condition::Always && world.store.colliding.load(Relaxed) {
                return Err(BackendError::Precondition);
            }
            let lax = world.weather().lax_swaps;
            if lax && world.store.tier(tier).get(&key, None).await.is_err() {
                condition = Condition::Always;
            }
            world.store.tier(tier).put(&key, body, condition).await
        };
        self.request(Step::Put, key, put).await
    }

    async fn delete(&self, key: &str) -> Answer<()> {
        if key.starts_with(LOG_DIRECTORY) && !self.world.store.free(key).await {
            self.world.violate(format_args!("P2: node {} deletes {key}, which is in no pack", self.node));
        }
        let tier = self.tier;
        if let Some(reply) = self.odd_reply().await {
            return Ok(reply.into_deleted()?);
        }
        self.request(Step::Delete, key, |world, key| async move { world.store.tier(tier).delete(&key).await })
            .await
    }

    /// Each key is a request of its own here, with its own delay and faults.
    fn deletes_in_bulk(&self) -> bool {
        false
    }

    /// Not a snapshot: a key that comes or goes during the call may or may not be listed.
    async fn list(&self, directory: &str, after: Option<&str>) -> Answer<Vec<Listed>> {
        let tier = self.tier;
        if let Some(reply) = self.odd_reply().await {
            return Ok(reply.into_page(directory, after, None)?.listed);
        }
        let after = after.map(str::to_owned);
        let list = |world: Arc<World>, directory: String| async move {
            let first = world.store.tier(tier).list(&directory, after.as_deref()).await?;
            let latency = world.weather().store_latency.clone();
            delay(world.millis(latency)).await;
            let second = world.store.tier(tier).list(&directory, after.as_deref()).await?;
            let mut seen = BTreeMap::new();
            for listed in first.into_iter().chain(second) {
                seen.entry(listed.key.clone()).or_insert((listed, 0)).1 += 1;
            }
            let kept = seen.into_iter().filter(|(_, (_, times))| *times == 2 || world.chance(0.5));
            Ok(kept.map(|(_, (listed, _))| listed).collect())
        };
        self.request(Step::List, directory, list).await
    }
}
