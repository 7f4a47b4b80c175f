//! Turning a memtable into segments, so that its memory and its slots can go.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use tokio::time::{Instant, timeout_at};
use windlass_base::Task;
use windlass_files::Fenced;

use crate::owner::Owner;
use crate::stream::poison;
use crate::tenure::Tenure;
use crate::view::Phase;
use windlass_manifest::{Edit, Part};
use windlass_segment::Snapshot;

/// A flush that a move waits for stores so many segments at once. Any other stores one while it builds the next.
const HASTY_PUTS: usize = 4;

/// Flushes a serving tenure whenever it has had writes for long enough. An idle one sleeps here.
pub(crate) async fn run(owner: Arc<Owner>, tenure: Arc<Tenure>) -> Result<(), Fenced> {
    // Boxed, as all the work of a shard's tasks is: a task is as large as its largest state, even while it sleeps.
    let (flush, interval) = (|| Box::pin(flush(&owner, &tenure)), owner.config.flush_interval);
    loop {
        tenure.written.notified().await;
        // The jitter spreads out shards that began together.
        let (delay, woken) = (interval / 2 + owner.env.jitter(interval / 2), Instant::now());
        // The time begins anew with a flush for a move. Another just before the claim would void what the next owner has followed.
        let due = || Some(tenure.contents.lock().live.as_ref()?.began.max(woken) + delay);
        while let Some(due) = due().filter(|&due| Instant::now() < due)
            && timeout_at(due, tenure.flush_wanted.notified()).await.is_err()
        {}
        if tenure.live_bytes() > 0 {
            flush().await?;
        }
    }
}

/// Flushes now, unless the shard lacks an object. Dropping the task does not stop it.
pub(crate) fn spawn(owner: &Arc<Owner>, tenure: &Arc<Tenure>) -> Task<Result<(), Fenced>> {
    let (owner, tenure, env) = (owner.clone(), tenure.clone(), &tenure.env);
    env.spawn(async move {
        if windlass_base::obeys("Flush nothing until replay is done") {
            tenure.settled().await.map_err(|_| Fenced)?;
        }
        flush(&owner, &tenure).await
    })
}

/// Records how far the shard has followed its stream, even if the shard has had no writes: its next
/// owner then has nothing to look through. Must run to its end, or until the tenure's.
async fn flush(owner: &Arc<Owner>, tenure: &Tenure) -> Result<(), Fenced> {
    tenure
        .reached(if windlass_base::obeys("Flush nothing until replay is done") {
            Phase::Serving
        } else {
            Phase::Claimed
        })
        .await?;
    let _alone = tenure.flushing.lock().await;
    let _turn = owner.turns.flushes.acquire().await;
    let (places, memtables) = {
        let mut contents = tenure.contents.lock();
        if contents.frozen.is_some() || contents.poison.is_some() {
            // Only the tenure's end, or poison, leaves a flush half done.
            return Err(Fenced);
        }
        contents.frozen = contents.live.take();
        let places = contents.places.clone();
        (places, contents.buffers().map(|buffer| buffer.memtable.snapshot()).collect())
    };
    // A request that came while this flush waited for its turn was about the memtable just frozen.
    let _ = futures::FutureExt::now_or_never(tenure.flush_wanted.notified());
    let parts = poison::guard_flush(owner, tenure, write(owner, tenure, memtables)).await?;
    let bytes: u64 = parts.iter().map(|part| part.summary.bytes).sum();
    let edit = Edit::Flush { parts, streamed: places.to_store() };
    let mut flushed = None;
    tenure.commit(owner, edit, |contents| flushed = contents.frozen.take()).await?;
    tenure.contents.lock().places.note_flushed(&places);
    tenure.flushed_bytes.fetch_add(bytes, Relaxed);
    owner.upkeep.changed(tenure);
    if let Some(buffer) = flushed {
        crate::scan::release(owner, tenure.shard.database, tenure.shard.id, buffer).await;
    }
    Ok(())
}

/// Stores memtables, which are oldest first, as segments that no manifest lists yet.
pub(crate) async fn write(owner: &Owner, tenure: &Tenure, memtables: Vec<Snapshot>) -> Vec<Part> {
    let mut parts = Vec::new();
    if memtables.is_empty() {
        return parts;
    }
    let ((engine, keep), rank) = (tenure.rewriter(owner), tenure.next_rank());
    let (mut flush, mut puts) =
        (engine.flush(memtables, keep).heeding(tenure.haste.clone()), FuturesOrdered::new());
    loop {
        let mut next = pin!(flush.next());
        let built = loop {
            tokio::select! {
                biased;
                Some(part) = puts.next() => parts.push(part),
                built = &mut next => break built,
            }
        };
        let Some(built) = built else { break };
        owner.metrics.flushed_bytes.inc_by(built.summary.bytes);
        while puts.len() >= if tenure.haste.is_asked() { HASTY_PUTS } else { 1 } {
            parts.extend(puts.next().await);
        }
        puts.push_back(tenure.store(owner, built, rank));
    }
    parts.extend(puts.collect::<Vec<_>>().await);
    parts
}
