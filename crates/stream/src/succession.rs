//! Ending the generation of a writer that is gone or sidelined.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{BoxFuture, try_join_all};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use windlass_base::{DatabaseId, Incarnation, ShardId, StreamId, obeys};
use windlass_blob::{Created, StoreError};
use windlass_catalog::{Catalog, Change, Progress, Stream};
use windlass_log::landmark::Landmarks;

use crate::slot::landmark::{Landmark, NO_END};
use crate::slot::{self, SEAL_BYTES, SlotId, directory};
use crate::streams::Node;
use crate::writer::MAX_IN_FLIGHT;

/// How long each possible successor of a departed writer leaves to those before it.
pub(crate) const TURN: Duration = Duration::from_millis(400);
const MAX_TURNS: usize = 8;
/// How many of the last slots are asked which had settled, if they are damaged themselves.
pub(crate) const HEADS_TRIED: usize = 4;
/// How many of the last slots in a listing are looked for. A slot that never landed is among the last that were in flight.
const LAST_LISTED: usize = MAX_IN_FLIGHT + 1;
/// A stream must get a writer even if its landmark has rotted.
const LANDMARK_PATIENCE: Duration = Duration::from_secs(2);

pub(crate) const MANIFESTS_AT_ONCE: usize = 64;
/// A lost zone can leave one node with dozens of streams. Each seal is a few round trips to the store, and may read manifests.
const SEALS_AT_ONCE: usize = 16;

/// The seals that this node is making: one at a time for each stream, and several streams side by side.
pub(crate) struct Sealing {
    streams: Mutex<BTreeMap<StreamId, Arc<tokio::sync::Mutex<()>>>>,
    at_once: Semaphore,
}

impl Default for Sealing {
    fn default() -> Self {
        Self { streams: Mutex::default(), at_once: Semaphore::new(SEALS_AT_ONCE) }
    }
}

impl Sealing {
    async fn turn(&self, stream: StreamId) -> impl Sized {
        let own = {
            let mut streams = self.streams.lock();
            streams.retain(|_, lock| Arc::strong_count(lock) > 1);
            streams.entry(stream).or_default().clone()
        };
        (own.lock_owned().await, self.at_once.acquire().await)
    }
}

/// Reads from a shard's manifest how far it has flushed, if that can be done promptly.
pub type Flushed = Arc<dyn Fn(DatabaseId, ShardId) -> BoxFuture<'static, Option<Progress>> + Send + Sync>;

/// The furthest slot of a stream before which a shard's manifest says that it has all its rows.
async fn furthest_flushed(node: &Node, catalog: &Catalog, stream: StreamId) -> u64 {
    let (manifested, mut reads) = (catalog.manifested(), Vec::new());
    for shard in catalog.shards().filter(|it| catalog.route(it).is_some_and(|route| route.uses(stream))) {
        // One that has no manifest yet will start from its parents' places.
        let parents = shard.ancestors.iter().filter(|_| !manifested.contains(shard.id));
        reads.extend(parents.chain([&shard.id]).map(|&id| (node.flushed)(shard.database, id)));
    }
    let found: Vec<_> = futures::stream::iter(reads).buffer_unordered(MANIFESTS_AT_ONCE).collect().await;
    let places = found.into_iter().flatten().flat_map(|progress| progress.places);
    places.filter(|(_, at)| at.stream == stream).map(|(_, at)| at.slot).max().unwrap_or(0)
}

pub(crate) fn is_open(catalog: &Catalog, (stream, generation): (StreamId, u64)) -> bool {
    catalog.stream(stream).is_some_and(|stream| stream.current().number == generation)
}

/// Waits until this node's catalog shows that a generation, which it has shown open, has ended.
pub(crate) async fn ended(node: &Node, id: (StreamId, u64)) {
    if node.log.subscribe_topology().wait_for(|catalog| !is_open(catalog, id)).await.is_err() {
        std::future::pending().await
    }
}

/// Sees to it that a generation whose writer has left the cluster, or is sidelined, gets a successor.
pub(crate) async fn succeed_departed(node: Arc<Node>, id: (StreamId, u64)) {
    let rank = node.log.current().successors_to(id.0).iter().position(|member| member.incarnation == node.me);
    let mut wait = TURN * rank.unwrap_or(MAX_TURNS).min(MAX_TURNS) as u32;
    while timeout(wait, ended(&node, id)).await.is_err() {
        take_over(&node, id, node.links.settled(id.0)).await;
        wait = node.env.jitter(TURN);
    }
}

/// Makes one attempt to seal a generation and become the next writer. The slots before `settled` are known to have.
pub(crate) async fn take_over(node: &Node, id: (StreamId, u64), settled: u64) {
    let _turn = node.sealing.turn(id.0).await;
    let catalog = node.log.current();
    let Some(stream) = catalog.stream(id.0).filter(|_| is_open(&catalog, id)) else { return };
    let Some(writer) = successor(&catalog, stream, node.me) else { return sleep(TURN).await };
    let generation = id.1;
    let sealed = async {
        let end = seal(node, &catalog, stream, settled).await.map_err(|error| error.to_string())?;
        let handoffs = Vec::new();
        let change = Change::EndGeneration { stream: id.0, generation, end, sealed: true, writer, handoffs };
        node.log.commit(change).await.map_err(|error| error.to_string())
    };
    match sealed.await {
        Ok(_) => {
            node.metrics.takeovers.inc();
            tracing::warn!(stream = %id.0, generation, from = %stream.writer(), "took a stream over");
        }
        Err(error) if is_open(&node.log.current(), id) => {
            tracing::info!(stream = %id.0, error, "cannot take a stream over yet");
            sleep(node.env.jitter(TURN / 4)).await;
        }
        Err(_) => {}
    }
}

/// Whoever seals goes on with the stream, unless that is a query node or is sidelined.
fn successor(catalog: &Catalog, stream: &Stream, sealer: Incarnation) -> Option<Incarnation> {
    match catalog.member(sealer).is_some_and(|it| catalog.is_query_node(it)) || catalog.is_sidelined(sealer) {
        true => catalog.possible_writers().iter().map(|it| it.incarnation).find(|&it| it != stream.writer()),
        false => Some(sealer),
    }
}

/// Puts a seal in the first hole of the open generation, or finds one there, and returns that slot.
///
/// Later slots may have landed, but none of them has settled. If the hole is one that trimming made after `catalog`,
/// the seal is a stray and its commit is refused.
async fn seal(node: &Node, catalog: &Catalog, stream: &Stream, settled: u64) -> Result<u64, StoreError> {
    let (generation, cluster) = (stream.current(), catalog.cluster());
    let id = |slot| SlotId { stream: stream.id, generation: generation.number, slot };
    let mut next = settled.max(stream.trimmed_to()).max(generation.first_slot);
    let before = next.checked_sub(1).map(|before| id(before).key());
    // If the last slots are lost, their numbers must not be used again: an owner that has flushed them would pass over
    // the new ones. That takes a get for each shard, and is spared where the writer was heard until a moment ago.
    let flushed = async {
        let was_heard = settled > generation.first_slot && !catalog.has_departed(generation.writer);
        if was_heard { 0 } else { furthest_flushed(node, catalog, stream.id).await }
    };
    let named = async {
        let landmarks = Landmarks::new(&node.bucket, cluster);
        let found = timeout(LANDMARK_PATIENCE, Landmark::of(&landmarks, stream)).await;
        found.ok().and_then(Result::ok).filter(|_| obeys("A lost slot is no end")).unwrap_or_default()
    };
    let folder = directory(stream.id);
    let (listed, flushed, named) =
        futures::join!(node.bucket.list(&folder, before.as_deref()), flushed, named);
    let listed = listed?;
    let listed = listed.iter().filter_map(|it| Some((SlotId::parse(&it.key)?, it.size == SEAL_BYTES)));
    let mut slots: Vec<_> = listed
        .filter(|&(it, is_seal)| it.generation == generation.number && !is_seal)
        .map(|it| it.0.slot)
        .collect();
    // A listing has no checksum. A slot that it leaves out defeats the seal's put, but one that it invents would be
    // stepped over, and then count as lost.
    slots.sort_unstable();
    let last = slots.split_off(slots.len().saturating_sub(LAST_LISTED));
    let are_denied = try_join_all(last.iter().map(|&slot| id(slot).is_denied(&node.bucket))).await?;
    slots.extend(
        last.into_iter().zip(are_denied).filter_map(|(slot, is_denied)| (!is_denied).then_some(slot)),
    );
    let first_hole = |from| (from..).find(|slot| slots.binary_search(slot).is_err()).expect("the list ends");
    let named = Box::pin(named.end(&node.bucket.with_patience(LANDMARK_PATIENCE), next)).await;
    if named.max(flushed) == NO_END {
        let why = format!("an earlier repair has left stream {} no end; run `windlass repair`", stream.id);
        tracing::error!("{why}");
        return Err(StoreError::Refused(why));
    }
    next = first_hole(named.max(flushed));
    // A slot that the store has lost looks like a hole, and a seal there would cut off all that came after it.
    let beyond = slots.iter().rev().take_while(|&&slot| slot > next && obeys("A lost slot is no end"));
    for &slot in beyond.take(HEADS_TRIED).collect::<Vec<_>>() {
        if let Ok(head) = id(slot).read_head(&node.bucket, cluster).await? {
            next = first_hole(next.max(head.own.settled));
            break;
        }
    }
    if !obeys("A seal goes in the first hole") {
        next = slots.last().map_or(next, |last| next.max(last + 1));
    }
    while let Created::Lost(_) = node.bucket.create(&id(next).key(), slot::seal(cluster)).await? {
        next = first_hole(next + 1);
    }
    Ok(next)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn streams_are_sealed_side_by_side_up_to_a_bound_and_each_by_one_task() {
        let sealing = Sealing::default();
        let turn = |stream| sealing.turn(StreamId(stream)).now_or_never();
        let first = turn(0);
        assert!(first.is_some() && turn(0).is_none());
        let others: Vec<_> = (1..100).map_while(turn).collect();
        assert_eq!(others.len(), SEALS_AT_ONCE - 1);
        drop((first, others));
        assert!(turn(0).is_some());
        assert_eq!(sealing.streams.lock().len(), 1);
    }
}
