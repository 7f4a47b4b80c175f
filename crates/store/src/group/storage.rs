//! One replica's log and state, shared by the group's tasks and its log's thread.
//!
//! The log's recent entries are kept in memory with their bodies, and only those are ever replicated.
//! A follower that needs older ones gets a snapshot, which holds keys alone, and then fetches the chunks
//! it lacks. So catching up costs what is still live, not what was written meanwhile.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::Context;
use bytes::Bytes;
use imbl::OrdMap;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot, watch};

use super::damage::Leftovers;
use super::freeing::Remains;
use super::log::Log;
use crate::command::{ChunkId, Outcome, Proposal};
use crate::disk::chunks::Chunks;
use crate::disk::extent::Extent;
use crate::disk::mark::Mark;
use crate::disk::memo::MemoPad;
use crate::disk::replay::{Checkpoint, Replayed, replay};
use crate::disk::stamp::Stamp;
use crate::disk::writer::LogWriter;
use crate::disk::{self, FileId, Position, sealed};
use crate::metrics::METRICS;
use crate::raft::{LogId, ORIGIN, Vote};
use crate::state::State;

/// Reads up to this long are served from memory if they can be, and this many of them are remembered.
const SHORT_READ_BYTES: usize = 64 << 10;
const RECENT_READS: usize = 8;

/// The log is looked at for trimming each time this much has been applied.
const TRIM_EVERY_BYTES: usize = 8 << 20;

/// What an entry is taken to cost in memory beside its body.
pub const ENTRY_OVERHEAD: usize = 2 << 10;

pub struct Applied {
    pub state: State,
    pub chunks: Chunks,
    /// The end of the last entry that was applied from this replica's log.
    pub replay_from: Position,
    since_trim: usize,
}

pub struct Storage {
    pub dir: PathBuf,
    pub log: Mutex<Log>,
    pub applied: Mutex<Applied>,
    /// Signalled whenever enough has been applied to make trimming the log worthwhile.
    pub grown: Notify,
    /// From when this disk counts as late with an entry that both followers have.
    pub apply_waits_since: Mutex<Option<Instant>>,
    pub first_pack: FileId,
    /// Of the checkpoint that this replica started from.
    pub found_stamp: Option<u64>,
    /// Signalled when a file has gone missing.
    pub scrub_now: Notify,
    /// Locked after `applied` and before `log`.
    pub leftovers: Mutex<Leftovers>,
    /// As it is on the disk.
    pub mark: Mutex<Mark>,
    pub(super) memo: Arc<MemoPad>,
    pub(super) marking: tokio::sync::Mutex<()>,
    recent_reads: Mutex<VecDeque<(ChunkId, Range<usize>, Bytes)>>,
    synced: watch::Receiver<Position>,
    checkpointing: Arc<tokio::sync::Mutex<()>>,
}

impl Storage {
    /// `has_run` says that this folder's process has been part of the store before. One that has not may have no `stamp` yet.
    pub fn open(dir: PathBuf, stamp: Option<Stamp>, has_run: bool) -> anyhow::Result<Arc<Self>> {
        let path = Self::mark_path(&dir);
        let stored = Mark::load(&path, stamp).with_context(|| format!("cannot read {}", path.display()))?;
        let mut mark = stored.unwrap_or_default();
        disk::create_dir(&dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let replayed = replay(&dir, stamp, mark.synced)?;
        let had = replayed.had().max(mark.applied);
        let was_used = replayed.lost_checkpoint || mark.applied > ORIGIN || (has_run && stored.is_none());
        mark.forgetful |= replayed.lost_end || (was_used && replayed.had() == ORIGIN);
        mark.keeps_files |= had > replayed.last() || replayed.lost_checkpoint;
        // Before any new log file, which would hide that the last one is gone.
        mark.write(&path, stamp, stored != Some(mark))
            .with_context(|| format!("cannot write {}", path.display()))?;
        let found_stamp = replayed.base.stamp();
        let memo = Arc::new(MemoPad::new((replayed.base.vote.leader_id, replayed.last())));
        let Checkpoint { vote, replay_from, state, extents } = replayed.base;
        let (writer, synced) = LogWriter::start(&dir, stamp, replayed.next_log, memo.clone())?;
        Ok(Arc::new(Self {
            dir,
            log: Mutex::new(Log::new(writer, vote, state.applied, replayed.entries)),
            applied: Mutex::new(Applied {
                chunks: Chunks::from_extents(&state, &extents),
                state,
                replay_from,
                since_trim: 0,
            }),
            grown: Notify::new(),
            apply_waits_since: Mutex::default(),
            first_pack: replayed.next_pack,
            found_stamp,
            scrub_now: Notify::new(),
            leftovers: Mutex::new(Leftovers { strays: replayed.strays, had }),
            mark: Mutex::new(mark),
            memo,
            marking: tokio::sync::Mutex::new(()),
            recent_reads: Mutex::default(),
            synced,
            checkpointing: Arc::default(),
        }))
    }

    /// The latest state that a replica's files show to be committed, without opening the replica.
    pub fn committed_state(dir: &Path, stamp: Option<Stamp>) -> anyhow::Result<State> {
        let mark = Mark::load(&Self::mark_path(dir), stamp)?.unwrap_or_default();
        let Replayed { base: Checkpoint { mut state, .. }, entries, .. } = replay(dir, stamp, mark.synced)?;
        let committed =
            entries.iter().position(|(entry, _)| entry.log_id == mark.applied).map_or(0, |at| at + 1);
        for (entry, _) in entries.range(..committed) {
            state.apply(entry.log_id, entry.proposal.as_ref(), &mut Vec::new());
        }
        Ok(state)
    }

    pub fn mark_path(dir: &Path) -> PathBuf {
        dir.with_extension("mark")
    }

    pub fn stamp(&self) -> Option<Stamp> {
        self.log.lock().writer.stamp
    }

    pub fn vote(&self) -> Vote {
        self.log.lock().vote()
    }

    /// The vote, and the end of the log.
    pub fn standing(&self) -> (Vote, LogId) {
        let log = self.log.lock();
        (log.vote(), log.last())
    }

    /// Applies what is committed and on this disk, since reads and checkpoints will rely on it being there. Returns how
    /// far the disk must get for there to be more.
    pub fn apply_committed(&self) -> Option<Position> {
        let (applied, mut freed) = (&mut *self.applied.lock(), Vec::new());
        let (mut log, synced) = (self.log.lock(), *self.synced.borrow());
        loop {
            let (entry, extent) = log.next_committed(applied.state.applied.index)?;
            if extent.end() > synced {
                return Some(extent.end());
            }
            let id = entry.log_id;
            if extent.len > 0 {
                applied.chunks.insert(ChunkId(id.index), *extent);
            }
            let outcome = applied.state.apply(id, entry.proposal.as_ref(), &mut freed);
            applied.chunks.free(freed.drain(..));
            applied.replay_from = extent.end();
            applied.since_trim += ENTRY_OVERHEAD + extent.len as usize;
            if applied.since_trim >= TRIM_EVERY_BYTES {
                applied.since_trim = 0;
                self.grown.notify_one();
            }
            if let Some(proposer) = log.take_proposer(id.index) {
                _ = proposer.send(outcome);
                *self.apply_waits_since.lock() = None;
            }
        }
    }

    /// As the leader, adds an entry. The channel closes if the lead ends before it has been applied.
    pub fn propose(&self, mut proposal: Proposal) -> Option<oneshot::Receiver<Outcome>> {
        let (applied, mut log) = (self.applied.lock(), self.log.lock());
        let pending = log.entries.range(log.count_before(applied.state.applied.index + 1)..);
        applied.state.settle(pending.map(|(entry, _)| entry), &mut proposal.command);
        applied.state.date(&mut proposal.command);
        drop(applied);
        log.propose(Some(proposal))
    }

    /// Ends the current log file early, so that its space can come back even if nothing more is written.
    pub fn roll(&self) {
        let mut applied = self.applied.lock();
        let log = &mut *self.log.lock();
        let start = log.writer.roll();
        // Any record will do to make the writer let go of the old file.
        log.repeat_vote();
        if log.last() == applied.state.applied {
            applied.replay_from = start;
        }
    }

    /// How far the log is durable, unless all of it is.
    pub fn syncing_from(&self) -> Option<Position> {
        let tail = self.log.lock().writer.tail();
        Some(*self.synced.borrow()).filter(|synced| *synced < tail)
    }

    pub async fn synced(&self, position: Position) {
        if *self.synced.borrow() < position {
            self.synced.clone().wait_for(|synced| *synced >= position).await.expect("the writer is running");
        }
    }

    /// Whether a loss has been accepted since the state's last entry. Its chunks' names may then mean other bodies.
    pub fn is_of_an_earlier_era(&self) -> bool {
        let era = self.applied.lock().state.applied.leader_id.era();
        era < self.vote().leader_id.era()
    }

    pub fn forget_recent_reads(&self) {
        self.recent_reads.lock().clear();
    }

    /// Reads part of a chunk from this replica. Damage is noted for repair.
    pub async fn read(self: &Arc<Self>, id: ChunkId, range: Range<usize>) -> Option<Bytes> {
        let is_short = range.len() <= SHORT_READ_BYTES;
        if is_short && let Some(bytes) = self.recall(id, &range) {
            return Some(bytes);
        }
        let (storage, part) = (self.clone(), range.clone());
        let bytes = blocking(move || storage.read_blocking(id, part)).await?;
        if is_short {
            let mut recent = self.recent_reads.lock();
            recent.truncate(RECENT_READS - 1);
            recent.push_front((id, range, bytes.clone()));
        }
        Some(bytes)
    }

    /// Part of a chunk that was lately written or read, which spares two wake-ups of threads.
    fn recall(&self, id: ChunkId, range: &Range<usize>) -> Option<Bytes> {
        let logged = || {
            let applied = self.applied.lock();
            let log = self.log.lock();
            let (entry, _) = log.entries.get(log.count_before(id.0))?;
            // An entry that has not gone into the state may be a rival of the one that the chunk is named for.
            let is_it = entry.log_id.index == id.0 && applied.state.includes(entry.log_id);
            let body = entry.proposal.as_ref().filter(|_| is_it)?.body.data();
            body.get(range.clone()).map(|part| body.slice_ref(part))
        };
        logged().or_else(|| {
            let recent = self.recent_reads.lock();
            recent.iter().find(|(chunk, part, _)| (*chunk, part) == (id, range)).map(|(.., it)| it.clone())
        })
    }

    pub fn read_blocking(&self, id: ChunkId, range: Range<usize>) -> Option<Bytes> {
        let locate = || self.applied.lock().chunks.extents().get(&id).copied();
        loop {
            let extent =
                locate().filter(|extent| range.start <= range.end && range.end <= extent.len as usize)?;
            match extent.read(&self.dir, id, range.clone()) {
                Ok(bytes) => return Some(bytes),
                // The chunk was moved and its old file deleted while we read.
                Err(_) if locate() != Some(extent) => {}
                Err(error) => {
                    if self.applied.lock().chunks.suspect(id, extent) {
                        METRICS.damaged_chunks.inc();
                        let path = extent.at.file.path(&self.dir);
                        tracing::warn!(
                            "cannot read {} at byte {}: {error}",
                            path.display(),
                            extent.at.offset
                        );
                    }
                    return None;
                }
            }
        }
    }

    /// Writes a checkpoint.
    pub async fn checkpoint(&self) -> io::Result<()> {
        self.checkpoint_past(Vec::new()).await.map(drop)
    }

    /// Writes a checkpoint, and returns all that it refers to in each of the `candidates` that it has passed.
    pub async fn checkpoint_past(&self, mut candidates: Vec<FileId>) -> io::Result<Remains> {
        // Held by the disk work itself, which goes on if this future is dropped.
        let one_at_a_time = self.checkpointing.clone().lock_owned().await;
        let repairs;
        let checkpoint = {
            let applied = self.applied.lock();
            repairs = applied.chunks.repairs();
            candidates.retain(|file| applied.is_behind(*file));
            Checkpoint {
                // Read after the position, so it covers every vote that lies before that.
                vote: self.vote(),
                replay_from: applied.replay_from,
                state: applied.state.clone(),
                extents: applied.chunks.extents().clone(),
            }
        };
        let (dir, checkpoint) = (self.dir.clone(), checkpoint.stamped(self.stamp()));
        let remains = blocking(move || {
            let _held = one_at_a_time;
            sealed::store(&Checkpoint::path(&dir), checkpoint.state.format(), &checkpoint)?;
            let mut remains: Remains = candidates.into_iter().map(|file| (file, Vec::new())).collect();
            for extent in checkpoint.extents.values().filter(|extent| extent.len > 0) {
                remains.entry(extent.at.file).and_modify(|live| live.push(*extent));
            }
            io::Result::Ok(remains)
        })
        .await?;
        self.applied.lock().chunks.saved(repairs);
        Ok(remains)
    }
}

/// A state that is to replace a replica's own, and its chunks on that replica's disk.
pub struct Successor {
    pub state: State,
    chunks: Chunks,
    /// The places that this was made from.
    extents: OrdMap<ChunkId, Extent>,
}

impl Applied {
    /// Returns the work of making `state` ready to take over, which looks at every key and needs no lock. It keeps the chunks
    /// that `state` refers to, and wants the rest of them. After `--accept-loss`, an index may have named another chunk on
    /// this disk.
    pub fn prepare(&self, state: State) -> impl FnOnce() -> Successor + use<> {
        let (own, extents) = (self.state.clone(), self.chunks.extents().clone());
        move || {
            let is_rival =
                |id: &&ChunkId| own.entry_at(id.0).zip(state.entry_at(id.0)).is_some_and(|(a, b)| a != b);
            let mut kept = extents.clone();
            extents.keys().filter(is_rival).for_each(|id| _ = kept.remove(id));
            Successor { chunks: Chunks::from_extents(&state, &kept), state, extents }
        }
    }

    /// Whether no chunk has come, gone or moved since `successor` was prepared.
    pub fn fits(&self, successor: &Successor) -> bool {
        self.chunks.extents().ptr_eq(&successor.extents)
    }

    /// Leaves what it replaces in `successor`, which is dear to drop.
    pub fn replace_state(&mut self, successor: &mut Successor) {
        successor.chunks.succeed(&self.chunks);
        std::mem::swap(&mut self.chunks, &mut successor.chunks);
        std::mem::swap(&mut self.state, &mut successor.state);
    }

    /// Whether only the chunks in a file, and not its log entries, are still of use.
    pub fn is_behind(&self, file: FileId) -> bool {
        matches!(file, FileId::Pack(_)) || file < self.replay_from.file
    }
}

/// Runs disk work off the serving thread.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work).await.expect("disk work does not panic")
}
