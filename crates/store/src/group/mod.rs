//! This process's replica of one Raft group.

mod adapter;
mod damage;
mod leader;
mod mending;
mod network;
mod pacing;
pub mod recovery;
mod room;
mod scrub;
mod space;
pub mod storage;
mod succession;
mod upkeep;

use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use openraft::{Config, SnapshotPolicy};
use parking_lot::Mutex;

use self::adapter::Adapter;
use self::storage::Storage;
use crate::command::ChunkId;
use crate::layout::{GroupId, Slot};
use crate::peer::{Disk, Peers, Unfetched, piece_together};
use crate::raft::{LogId, ORIGIN, Types};

type Raft = openraft::Raft<Types, Adapter>;

pub struct Group {
    pub id: GroupId,
    pub storage: Arc<Storage>,
    peers: Arc<Peers>,
    /// Set once recovery is over. Until then the replica answers surveys and nothing else.
    raft: OnceLock<Raft>,
    floor: Mutex<LogId>,
    /// Why recovery cannot end without an operator.
    trouble: Mutex<Option<String>>,
    /// Held shared by each write and exclusively by a hand-over or a pause, so no write is caught in one.
    writing: Arc<tokio::sync::RwLock<()>>,
    /// Ends the writes that wait for a bad disk under a replica that no longer leads.
    abandon_writes: tokio::sync::Notify,
    /// Ends the rest of the follower that is sent batches. It is remembered if that one is busy just now.
    hurry: tokio::sync::Notify,
    paused: Mutex<Option<leader::Paused>>,
    rounds_begun: AtomicU64,
    last_round: tokio::sync::Mutex<leader::Round>,
    caught_up: AtomicBool,
}

/// A follower supports no candidate until it has not heard from its leader for `election_timeout_max`.
fn config() -> Config {
    Config {
        heartbeat_interval: 100,
        heartbeat_min_interval: Some(100),
        election_timeout_min: 250,
        election_timeout_max: 450,
        enable_pre_vote: Some(true),
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        backoff: Some("20ms 40ms ...100ms".into()),
        install_snapshot_timeout: 60_000,
        // The log is trimmed by bytes, which openraft cannot count.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX / 2,
        ..Config::default()
    }
}

impl Group {
    pub fn open(id: GroupId, dir: &Path, peers: &Arc<Peers>) -> anyhow::Result<Arc<Self>> {
        Ok(Arc::new(Self {
            id,
            storage: Storage::open(
                dir.join(format!("group-{id}")),
                peers.replicas(id),
                peers.has_joined(peers.me),
            )?,
            peers: peers.clone(),
            raft: OnceLock::new(),
            floor: Mutex::new(ORIGIN),
            trouble: Mutex::default(),
            writing: Arc::default(),
            abandon_writes: tokio::sync::Notify::new(),
            hurry: tokio::sync::Notify::new(),
            paused: Mutex::default(),
            rounds_begun: AtomicU64::new(0),
            last_round: tokio::sync::Mutex::default(),
            caught_up: AtomicBool::new(false),
        }))
    }

    /// Recovers, starts Raft and keeps the replica in order. Returns only if the replica must stop.
    pub async fn run(self: Arc<Self>) -> anyhow::Result<()> {
        self.recover().await?;
        let adapter = Adapter::new(&self.storage);
        let network = network::Network(self.clone());
        let raft = Raft::new(self.peers.me, Arc::new(config()), network, adapter.clone(), adapter).await?;
        let raft = self.raft.get_or_init(|| raft);
        self.keep_up(raft).await
    }

    fn others(&self) -> impl Iterator<Item = Slot> {
        self.storage.replicas.iter().copied().filter(|slot| *slot != self.peers.me)
    }

    /// The leader that this replica last heard from.
    pub fn leader(&self) -> Option<Slot> {
        let vote = self.raft.get().map(|_| self.storage.vote())?;
        vote.committed.then_some(vote.leader_id.node_id)
    }

    /// Whether the replica has held all of the group's data at some time since it started.
    pub fn is_caught_up(&self) -> bool {
        self.caught_up.load(Ordering::Relaxed)
    }

    /// Reads part of a chunk from this replica, or failing that from the others.
    pub async fn read(&self, id: ChunkId, range: Range<usize>) -> Result<Bytes, Unfetched> {
        let read = |range: Range<usize>| async move {
            if self.peers.disk() != Disk::Well
                && let Ok(bytes) = self.peers.fetch(self.id, id, range.clone()).await
            {
                return Ok(bytes);
            }
            match self.storage.read(id, range.clone()).await {
                Some(bytes) => Ok(bytes),
                None => self.peers.fetch(self.id, id, range).await,
            }
        };
        piece_together(range, read).await
    }

    /// Leaves a checkpoint, so that the next start has little to replay. A replica that could not start leaves
    /// its files as they are.
    pub async fn close(&self) -> std::io::Result<()> {
        if self.raft.get().is_some() {
            self.storage.checkpoint(Vec::new()).await?;
            self.storage.advance_mark(true).await?;
        }
        Ok(())
    }
}
