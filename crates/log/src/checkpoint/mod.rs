//! Keeping the tail short.
//!
//! The coordinator turns the tail into a new run and swaps in a root that lists it. That costs what
//! changed. Small runs are folded into the new one at once; large ones are merged in the background, one
//! merge at a time, and swapped in by a later root. None of it is on the path of a commit.
//!
//! The root changes only by compare-and-set, and a writer that loses one abandons every run it began before.
//! So once generation G is stored, a run begun before G that G does not list will never be listed, unless it
//! is the winner's own merge. Only those are deleted.

mod merge;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use windlass_base::{Env, Task};
use windlass_blob::{Created, Swapped, Version};
use windlass_catalog::checkpoint::{Root, Run, RunId};

use self::merge::Merge;
use crate::replica::Replica;
use crate::stored::{PACK_DIRECTORY, ROOT_KEY, read_root, run_of_pack};
use crate::{Halt, LogError};

/// A tail of this size is checkpointed however few entries it has.
const TAIL_BYTES: usize = 2 << 20;
/// The other nodes move to the newest root when their tail is this many times as long as the coordinator's.
const FOLLOWER_SLACK: usize = 3;
/// A run absorbs the newer ones once they add up to its size divided by this.
const GROWTH: u64 = 4;
/// The most that a checkpoint rewrites of older runs without leaving it to the background.
const INLINE_BYTES: u64 = 1 << 20;
const SWEEP_EVERY: Duration = Duration::from_secs(15);
const MIN_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_AFTER: Duration = Duration::from_secs(1);

impl Replica {
    /// Moves to the newest root, and returns it with its version if one is stored.
    async fn refresh_root(&self) -> Result<(Arc<Root>, Option<Version>), LogError> {
        let held = self.schemas.lock().root.clone();
        let found = read_root(&self.bucket, self.config.level).await;
        if let Err(LogError::Halted(_)) = found {
            // If the level rose without us, the log has our eviction first, and that is the better reason.
            self.fresh().await?;
        }
        match found.map_err(|error| self.escalate(error))? {
            Some((root, version))
                if root.catalog.cluster() == held.catalog.cluster() && root.generation >= held.generation =>
            {
                self.catch_up(root.sequence()).await?;
                self.rebase(&root);
                Ok((root, Some(version)))
            }
            None if held.generation == 0 => Ok((held, None)),
            _ => Err(self.stop(Halt::WrongBucket(format!("checkpoint {} is gone", held.generation)))),
        }
    }

    fn rebase(&self, root: &Arc<Root>) {
        if self.schemas.lock().rebase(root.clone()) {
            self.blocks.forget_all_but(root);
        }
    }

    /// Moves on from a root that has lost a pack. All who find that out at once share one read.
    pub async fn leave_root(&self, stale: &Root) -> Result<(), LogError> {
        let _alone = self.root_read.lock().await;
        let held = self.schemas.lock().root.generation;
        if held <= stale.generation && self.refresh_root().await?.0.generation <= stale.generation {
            return Err(self.stop(Halt::Damaged("a pack of the newest checkpoint is gone".into())));
        }
        Ok(())
    }

    /// Moves to the newest root, within this node's share of the store.
    async fn follow_root(&self) -> Result<(), LogError> {
        let _permit = self.permit().await;
        self.refresh_root().await.map(drop)
    }

    fn tail_is_long(&self, slack: usize) -> bool {
        let schemas = self.schemas.lock();
        schemas.tail.len() >= self.config.checkpoint_entries.max(1).saturating_mul(slack)
            || schemas.tail_bytes >= TAIL_BYTES * slack
    }

    fn is_coordinator(&self) -> bool {
        self.me().is_some() && self.me() == self.current().coordinator()
    }
}

/// Writes checkpoints while this node is the coordinator, and follows them otherwise.
pub(crate) async fn keep_tail_short(replica: Arc<Replica>) {
    let mut entries = replica.every_entry.subscribe();
    let mut writer = None;
    loop {
        let step = if replica.is_coordinator() {
            step(&replica, &mut writer).await
        } else {
            writer = None;
            if replica.tail_is_long(FOLLOWER_SLACK) { replica.follow_root().await } else { Ok(()) }
        };
        if let Err(error) = &step {
            tracing::debug!(%error, "could not write or read a checkpoint");
            replica.escalate(error.clone());
        }
        let stuck = step.is_err() || !replica.is_coordinator() && replica.tail_is_long(FOLLOWER_SLACK);
        sleep(if stuck { replica.env.jitter(RETRY_AFTER) } else { MIN_INTERVAL }).await;
        if !stuck && writer.as_ref().is_none_or(|writer: &Writer| writer.merging.is_none()) {
            let _ = entries.changed().await;
        }
    }
}

/// Stores a root if there is a reason to. The writer is kept only while every swap is won.
async fn step(replica: &Arc<Replica>, kept: &mut Option<Writer>) -> Result<(), LogError> {
    let merged = kept.as_mut().is_some_and(Writer::merge_has_ended);
    if !merged && !replica.tail_is_long(1) {
        return Ok(());
    }
    let mut writer = match kept.take() {
        Some(writer) => writer,
        None => {
            let (root, version) = replica.refresh_root().await?;
            Writer { root, version, merging: None, next_sweep: None }
        }
    };
    if writer.store_root(replica).await? {
        writer.begin_merge(replica);
        writer.sweep(replica);
        *kept = Some(writer);
    }
    Ok(())
}

struct Writer {
    /// The stored root, as far as we know.
    root: Arc<Root>,
    version: Option<Version>,
    merging: Option<Merging>,
    next_sweep: Option<Sweep>,
}

/// What was live when a root was stored. The rest is deleted later, when the other nodes have moved on.
struct Sweep {
    root: Arc<Root>,
    merging: Option<RunId>,
    due: Instant,
}

/// A background merge. Dropping it stops it.
struct Merging {
    id: RunId,
    /// Its inputs among the root's runs. Runs are only ever added or replaced after these.
    inputs: Range<usize>,
    scope: Env,
    task: Task<Result<Run, LogError>>,
    outcome: Option<Result<Run, LogError>>,
}

impl Drop for Merging {
    fn drop(&mut self) {
        self.scope.cancel();
    }
}

impl Writer {
    fn merge_has_ended(&mut self) -> bool {
        self.merging.as_mut().is_some_and(|merging| {
            merging.outcome = merging.outcome.take().or_else(|| merging.task.try_recv().ok());
            merging.outcome.is_some()
        })
    }

    fn new_run(&self, replica: &Replica) -> RunId {
        RunId { generation: self.root.generation + 1, nonce: replica.env.random() }
    }

    /// Writes the tail as a run and swaps in a root over it. Returns whether the swap was won.
    async fn store_root(&mut self, replica: &Replica) -> Result<bool, LogError> {
        let (catalog, tail, tail_bytes) = {
            let schemas = replica.schemas.lock();
            if schemas.root.generation != self.root.generation {
                return Ok(false);
            }
            (schemas.catalog.clone(), Vec::from(schemas.tail.clone()), schemas.tail_bytes as u64)
        };
        let mut runs = self.root.runs.clone();
        if let Some(mut merged) = self.merging.take_if(|merging| merging.outcome.is_some()) {
            runs.splice(merged.inputs.clone(), merged.outcome.take().transpose()?.map(Arc::new));
        }
        let free = self.merging.as_ref().map_or(0, |merging| merging.inputs.end);
        let first = free + first_to_merge(&runs[free..], tail_bytes, INLINE_BYTES);
        let inputs = runs.split_off(first);
        let merge = Merge { id: self.new_run(replica), inputs, tail, from_start: first == 0, catalog };
        let catalog = merge.catalog.clone();
        runs.extend(Some(merge.write(replica).await?).filter(|run| !run.blocks.is_empty()).map(Arc::new));

        let root = Arc::new(Root {
            catalog,
            generation: self.root.generation + 1,
            nonce: replica.env.random(),
            runs,
        });
        let body = root.encode().into();
        let won = match &self.version {
            Some(version) => match replica.bucket.swap(ROOT_KEY, version, body).await? {
                Swapped::Won(version) => Some(version),
                Swapped::Lost(_) => None,
            },
            None => match replica.bucket.create(ROOT_KEY, body).await? {
                Created::Won(version) => Some(version),
                Created::Lost(_) => None,
            },
        };
        if won.is_some() {
            replica.env.metrics().counter("catalog_checkpoints", "Checkpoints that this node stored").inc();
            replica.rebase(&root);
            (self.root, self.version) = (root, won.clone());
        }
        Ok(won.is_some())
    }

    fn begin_merge(&mut self, replica: &Arc<Replica>) {
        let runs = &self.root.runs;
        let Some((newest, older)) = runs.split_last() else { return };
        let first = first_to_merge(older, newest.raw_bytes(), u64::MAX);
        if self.merging.is_some() || first == older.len() {
            return;
        }
        let (id, catalog, inputs) =
            (self.new_run(replica), self.root.catalog.clone(), runs[first..].to_vec());
        let merge = Merge { id, inputs, tail: Vec::new(), from_start: first == 0, catalog };
        let (scope, replica) = (replica.env.child(), replica.clone());
        let task = scope.spawn(async move { merge.write(&replica).await });
        self.merging = Some(Merging { id, inputs: first..runs.len(), scope, task, outcome: None });
    }

    /// Now and then, deletes the packs that no root will list again.
    fn sweep(&mut self, replica: &Arc<Replica>) {
        let is_due = |sweep: &Sweep| {
            Instant::now() >= sweep.due
                && self.root.generation > sweep.root.generation + FOLLOWER_SLACK as u64
        };
        if !self.next_sweep.as_ref().is_none_or(is_due) {
            return;
        }
        let merging = self.merging.as_ref().map(|merging| merging.id);
        let next = Sweep { root: self.root.clone(), merging, due: Instant::now() + SWEEP_EVERY };
        let Some(Sweep { root, merging, .. }) = self.next_sweep.replace(next) else { return };
        let bucket = replica.bucket.clone();
        replica.spawn(async move {
            let Ok(packs) = bucket.list(PACK_DIRECTORY, None).await else { return };
            for pack in packs {
                let dead = run_of_pack(&pack.key).is_some_and(|id| {
                    id.generation <= root.generation
                        && Some(id) != merging
                        && root.runs.iter().all(|run| run.id != id)
                });
                if dead && bucket.delete(&pack.key).await.is_err() {
                    return;
                }
            }
        });
    }
}

/// The first of the runs that should be merged with `newer` bytes, rewriting at most `budget`.
fn first_to_merge(runs: &[Arc<Run>], newer: u64, budget: u64) -> usize {
    /// Below this, a run's requests cost more than its bytes.
    const SMALL: u64 = 64 << 10;
    let (mut first, mut taken) = (runs.len(), 0);
    for (index, run) in runs.iter().enumerate().rev() {
        let bytes = run.raw_bytes();
        if bytes > SMALL.max((newer + taken) * GROWTH) || taken + bytes > budget {
            break;
        }
        (first, taken) = (index, taken + bytes);
    }
    first
}
