//! openraft's log and state-machine traits, over [`Storage`].

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;
use std::time::Instant;

use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, IOFlushed, RaftLogStorage, RaftStateMachine};
use openraft::type_config::alias::{SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use openraft::{LogState, Membership, RaftLogReader, RaftSnapshotBuilder, StoredMembership};

use super::Group;
use super::storage::Storage;
use crate::command::ChunkId;
use crate::disk::chunks::Chunks;
use crate::layout::Slot;
use crate::metrics::METRICS;
use crate::raft::{self, Entry, LogId, ORIGIN, Types, Vote};
use crate::state::State;

/// A message to a follower ends with the entry that takes it past this size.
const MAX_APPEND_BYTES: usize = 4 << 20;

/// The log is looked at for trimming each time this much has been applied.
const TRIM_EVERY_BYTES: usize = 8 << 20;

/// What an entry is taken to cost in memory beside its body.
pub const ENTRY_OVERHEAD: usize = 2 << 10;

#[derive(Clone)]
pub struct Adapter {
    storage: Arc<Storage>,
    replicas: Arc<[Slot]>,
    applied_since_trim: usize,
    /// Shared by all clones, so that its count tells when openraft has let go of the last.
    pub users: Arc<()>,
}

impl Adapter {
    pub fn new(group: &Group) -> Self {
        let (storage, replicas) = (group.storage.clone(), group.replicas());
        Self { storage, replicas, applied_since_trim: 0, users: Arc::default() }
    }

    fn membership(&self) -> StoredMembershipOf<Types> {
        let voters = self.replicas.iter().copied().collect();
        StoredMembership::new(Some(ORIGIN), Membership::new_with_defaults(vec![voters], []))
    }

    pub fn snapshot_of(&self, state: State) -> SnapshotOf<Types, State> {
        let meta =
            SnapshotMetaOf::<Types> { last_log_id: Some(state.applied), last_membership: self.membership() };
        SnapshotOf::<Types, State> { meta, snapshot: state }
    }
}

impl RaftLogReader<Types> for Adapter {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let log = self.storage.log.lock();
        let start = match range.start_bound() {
            Bound::Included(index) => *index,
            Bound::Excluded(index) => index + 1,
            Bound::Unbounded => 0,
        };
        let entries = log.entries.range(log.count_before(start)..).map(|(entry, _)| entry);
        Ok(entries.take_while(|entry| range.contains(&entry.log_id.index)).cloned().collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut entries = self.try_get_log_entries(start..end).await?;
        let mut bytes = 0;
        entries.retain(|entry| {
            let before = bytes;
            bytes += raft::body_len(entry);
            before < MAX_APPEND_BYTES
        });
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(Some(self.storage.vote()))
    }
}

impl RaftLogStorage<Types> for Adapter {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let log = self.storage.log.lock();
        Ok(LogState { last_purged_log_id: Some(log.purged), last_log_id: Some(log.last()) })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.storage.save_vote(*vote).await;
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, done: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
        I::IntoIter: Send,
    {
        let mut log = self.storage.log.lock();
        entries.into_iter().for_each(|entry| log.append(entry));
        log.writer.submit(Some(done));
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        let mut log = self.storage.log.lock();
        let kept = log.count_before(last.map_or(0, |id| id.index + 1));
        log.entries.truncate(kept);
        Ok(())
    }

    /// Frees memory only. On disk, entries stay until a checkpoint has passed them.
    async fn purge(&mut self, id: LogId) -> io::Result<()> {
        let mut log = self.storage.log.lock();
        let count = log.count_before(id.index + 1);
        log.entries.drain(..count);
        log.purged = id.max(log.purged);
        Ok(())
    }
}

impl RaftSnapshotBuilder<Types> for Adapter {
    type SnapshotData = State;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, State>> {
        let applied = self.storage.applied.lock();
        *self.storage.snapshot.lock() = applied.state.clone();
        Ok(self.snapshot_of(applied.state.clone()))
    }
}

impl RaftStateMachine<Types> for Adapter {
    type SnapshotData = State;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        Ok((Some(self.storage.applied.lock().state.applied), self.membership()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut freed = Vec::new();
        while let Some((entry, responder)) = entries.try_next().await? {
            let extent = {
                let log = self.storage.log.lock();
                let stored = log.entries.get(log.count_before(entry.log_id.index));
                stored.filter(|(stored, _)| stored.log_id == entry.log_id).expect("applied before purged").1
            };
            // The other two replicas can commit an entry before it is on this disk, and reads and
            // checkpoints will rely on it being there.
            *self.storage.apply_waits_since.lock() = Some(Instant::now());
            self.storage.synced(extent.end()).await;
            *self.storage.apply_waits_since.lock() = None;
            let applied = &mut *self.storage.applied.lock();
            if extent.len > 0 {
                applied.chunks.insert(ChunkId(entry.log_id.index), extent);
            }
            let outcome = applied.state.apply(entry.log_id, raft::proposal(&entry), &mut freed);
            applied.chunks.free(freed.drain(..));
            applied.replay_from = extent.end();
            if let Some(responder) = responder {
                responder.send(outcome);
            }
            self.applied_since_trim += ENTRY_OVERHEAD + extent.len as usize;
        }
        if self.applied_since_trim >= TRIM_EVERY_BYTES {
            self.applied_since_trim = 0;
            self.storage.grown.notify_one();
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, _: &SnapshotMetaOf<Types>, state: State) -> io::Result<()> {
        {
            let mut applied = self.storage.applied.lock();
            applied.chunks = Chunks::new(&state, &applied.chunks);
            *self.storage.snapshot.lock() = state.clone();
            applied.state = state;
        }
        METRICS.snapshots_received.inc();
        self.storage.checkpoint(Vec::new()).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, State>>> {
        Ok(Some(self.snapshot_of(self.storage.snapshot.lock().clone())))
    }
}
