//! What a replica's [`Storage`] knows of its own losses, and how it takes back what `mending` has found.

use std::io;
use std::sync::Arc;

use super::rivals::History;
use super::storage::{Storage, blocking};
use super::survey::Account;
use crate::body::Body;
use crate::command::ChunkId;
use crate::disk::extent::Extent;
use crate::disk::mark::Mark;
use crate::disk::replay::{Checkpoint, EntryHead, Stray};
use crate::raft::{Entry, LogId, ORIGIN};
use crate::state::State;

/// What was found at start beside the log. It is dropped once the replica has caught up.
pub struct Leftovers {
    pub strays: Vec<Stray>,
    /// The latest entry that this disk is known to have had.
    pub had: LogId,
}

impl Storage {
    pub fn account(&self) -> Account {
        let (mark, had) = (*self.mark.lock(), self.leftovers.lock().had);
        let committed = self.applied.lock().state.applied.max(mark.applied);
        let log = self.log.lock();
        let last = log.last();
        Account { vote: log.vote(), last, had: had.max(last), committed, forgetful: mark.forgetful }
    }

    /// The account of a replica that holds nothing.
    pub fn blank_account(&self) -> Account {
        let vote = Checkpoint::default().vote;
        Account { vote, last: ORIGIN, had: ORIGIN, committed: ORIGIN, forgetful: false }
    }

    /// Raft must not have started.
    pub fn history(&self) -> History {
        let committed = self.account().committed;
        let state = self.applied.lock().state.clone();
        History::new(state, self.log.lock().entries.iter().map(|(entry, _)| entry.log_id), committed)
    }

    /// Makes this replica like one on an empty disk. Raft must not have started.
    pub async fn forget_all(&self) -> io::Result<()> {
        self.change_mark(|mark| mark.forgetful = true).await?;
        self.log.lock().set_vote(self.blank_account().vote);
        self.rebuild(State::default(), Vec::new()).await?;
        self.forget_recent_reads();
        self.change_mark(|mark| mark.applied = ORIGIN).await
    }

    /// Gives up the entries after `had`, which were never committed.
    pub fn lower_had(&self, had: LogId) {
        self.leftovers.lock().had = had;
    }

    /// Changes the mark, durably.
    pub async fn change_mark(&self, change: impl FnOnce(&mut Mark)) -> io::Result<()> {
        self.write_mark(change, true).await
    }

    /// Brings the mark up to what has been applied.
    pub async fn advance_mark(&self, durably: bool) -> io::Result<()> {
        let (applied, synced) = {
            let applied = self.applied.lock();
            (applied.state.applied, applied.replay_from)
        };
        let advance = |mark: &mut Mark| {
            (mark.applied, mark.synced) = (applied.max(mark.applied), synced.max(mark.synced));
        };
        self.write_mark(advance, durably).await
    }

    async fn write_mark(&self, change: impl FnOnce(&mut Mark), durably: bool) -> io::Result<()> {
        let _one_at_a_time = self.marking.lock().await;
        let before = *self.mark.lock();
        let mut mark = before;
        change(&mut mark);
        if durably || mark != before {
            let (path, stamp) = (Self::mark_path(&self.dir), self.stamp());
            blocking(move || mark.write(&path, stamp, durably)).await?;
            *self.mark.lock() = mark;
        }
        Ok(())
    }

    /// The applied state, and the heads of all the later entries that are on this disk.
    pub fn remains(&self) -> (State, Vec<EntryHead>) {
        let (applied, leftovers) = (self.applied.lock(), self.leftovers.lock());
        let log = self.log.lock();
        let logged = log.entries.iter().scan(log.purged, |previous, (entry, extent)| {
            let command = entry.proposal.as_ref().map(|proposal| proposal.command.clone());
            let previous = std::mem::replace(previous, entry.log_id);
            Some(EntryHead { previous, id: entry.log_id, command, len: extent.len })
        });
        let heads = logged.chain(leftovers.strays.iter().map(|stray| stray.head.clone()));
        (applied.state.clone(), heads.filter(|head| head.id.index > applied.state.applied.index).collect())
    }

    /// The body of an entry that has not been applied here, if this disk has it intact.
    pub async fn body_of(self: &Arc<Self>, id: LogId) -> Option<Body> {
        {
            let log = self.log.lock();
            let logged = log.entries.get(log.count_before(id.index)).filter(|(entry, _)| entry.log_id == id);
            if let Some((entry, _)) = logged {
                return entry.proposal.as_ref().map(|proposal| proposal.body.clone());
            }
        }
        let extent = self.leftovers.lock().strays.iter().find(|it| it.head.id == id && it.is_whole)?.extent;
        let dir = self.dir.clone();
        let read = blocking(move || extent.read(&dir, ChunkId(id.index), 0..extent.len as usize));
        read.await.ok().map(Body::new)
    }

    /// Takes in the bodies of the entries that `state` is about to supersede before they were applied.
    /// This replica may be one of only two that hold them.
    pub async fn salvage(&self, state: &State) {
        let mut found: Vec<(LogId, Extent, bool)> =
            self.leftovers.lock().strays.iter().map(|it| (it.head.id, it.extent, it.is_whole)).collect();
        found.extend(self.log.lock().entries.iter().map(|(entry, extent)| (entry.log_id, *extent, true)));
        found.retain(|(id, extent, _)| extent.len > 0 && state.includes(*id));
        // Even a damaged copy has blocks that may be the last good ones, but a whole one takes its place.
        found.sort_by_key(|(.., is_whole)| *is_whole);
        let tail = self.log.lock().writer.tail();
        let Some(end) = found.iter().map(|(_, extent, _)| extent.end().min(tail)).max() else { return };
        self.synced(end).await;
        let applied = &mut *self.applied.lock();
        for (id, extent, is_whole) in found.into_iter().filter(|it| it.0.index > applied.state.applied.index)
        {
            applied.chunks.insert(ChunkId(id.index), extent);
            if !is_whole {
                applied.chunks.suspect(ChunkId(id.index), extent);
            }
        }
    }

    /// Replaces the state and the log with mended ones, in a new file. Raft must not have started.
    pub async fn rebuild(&self, state: State, entries: Vec<Entry>) -> io::Result<()> {
        self.salvage(&state).await;
        let end = {
            let applied = &mut *self.applied.lock();
            let mut leftovers = self.leftovers.lock();
            let log = &mut *self.log.lock();
            applied.replay_from = log.writer.roll();
            log.repeat_vote();
            log.restart_from(state.applied);
            entries.into_iter().for_each(|entry| log.append(entry));
            log.submit();
            leftovers.had = ORIGIN;
            applied.replace_state(&mut applied.prepare(state)());
            log.writer.tail()
        };
        self.synced(end).await;
        self.checkpoint().await
    }

    /// Makes durable all that a replica has fetched to catch up, and from then on trusts its disk again.
    pub async fn settle(&self) -> io::Result<()> {
        let (mark, is_saved) = (*self.mark.lock(), self.applied.lock().chunks.is_saved());
        if mark.forgetful || mark.keeps_files || !is_saved {
            self.checkpoint().await?;
        }
        *self.leftovers.lock() = Leftovers { strays: Vec::new(), had: ORIGIN };
        if mark.forgetful {
            self.change_mark(|mark| mark.forgetful = false).await?;
        }
        self.advance_mark(false).await
    }
}
