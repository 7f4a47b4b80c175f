//! This process's replica of one Raft group.

mod answers;
mod damage;
mod doubt;
mod election;
mod feed;
mod fence;
mod freeing;
mod leader;
mod log;
mod meeting;
mod mending;
mod parting;
#[cfg(test)]
mod races;
mod recovery;
mod resuming;
mod returning;
mod rivals;
mod room;
mod runs;
mod scrub;
mod silence;
mod space;
pub mod storage;
mod succession;
pub mod survey;
mod upkeep;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;

use self::space::Space;
use self::storage::Storage;
use crate::command::ChunkId;
use crate::layout::{GroupId, Slot};
use crate::peer::link::THIS_RUN;
use crate::peer::{Disk, Peers, Unfetched, piece_together};
use crate::raft::{Ballot, LogId, ORIGIN, Vote};

const LONGEST_WAIT_FOR_WRITES: Duration = Duration::from_millis(100);

pub struct Group {
    pub id: GroupId,
    pub storage: Arc<Storage>,
    peers: Arc<Peers>,
    /// The holders of the seats as this replica has acted on them, which can lag the roster.
    replicas: Mutex<Arc<[Slot]>>,
    /// The version of the seating in which the seat passed straight to this process, if that saw it happen.
    seated_at: Option<u64>,
    has_recovered: AtomicBool,
    floor: Mutex<LogId>,
    /// Locked before anything else, and while the memo's tickets change.
    runs: Mutex<runs::Runs>,
    /// A ballot whose leader's run has been succeeded. A client cannot tell, so this replica must not confirm it.
    outlived: Mutex<Option<Ballot>>,
    /// Why recovery cannot end without an operator.
    trouble: Mutex<Option<String>>,
    /// Held shared by each write and exclusively by a hand-over or a pause, so no write is caught in one.
    writing: Arc<tokio::sync::RwLock<()>>,
    /// Ends the writes that wait for a bad disk under a replica that no longer leads.
    abandon_writes: tokio::sync::Notify,
    feeds: feed::Feeds,
    /// This replica may have begun or ceased to lead.
    role_changed: tokio::sync::Notify,
    /// The highest term for which another replica has refused this one its vote.
    highest_term: Mutex<u64>,
    /// Held while a snapshot is taken in, and by whatever else would change the chunks' places meanwhile.
    installing: tokio::sync::Mutex<()>,
    silence: silence::Silence,
    paused: Mutex<Option<leader::Paused>>,
    rounds_begun: AtomicU64,
    last_round: tokio::sync::Mutex<leader::Round>,
    /// Whether its state has been as new as a leader's since it started. It may still lack bodies.
    has_all_keys: AtomicBool,
    caught_up: AtomicBool,
    disputed: Mutex<doubt::Disputed>,
    fence: Mutex<fence::Fence>,
}

impl Group {
    pub fn open(
        id: GroupId,
        dir: PathBuf,
        peers: &Arc<Peers>,
        seated_at: Option<u64>,
    ) -> anyhow::Result<Arc<Self>> {
        let storage = Storage::open(dir, peers.stamp(id), peers.has_joined(peers.me))?;
        let last_run = storage.mark.lock().run;
        Ok(Arc::new(Self {
            id,
            storage,
            peers: peers.clone(),
            replicas: Mutex::new(peers.replicas(id).into()),
            seated_at,
            has_recovered: AtomicBool::new(false),
            floor: Mutex::new(ORIGIN),
            runs: Mutex::new(runs::Runs::new(peers.me, *THIS_RUN, last_run)),
            outlived: Mutex::default(),
            trouble: Mutex::default(),
            writing: Arc::default(),
            abandon_writes: tokio::sync::Notify::new(),
            feeds: feed::Feeds::default(),
            role_changed: tokio::sync::Notify::new(),
            highest_term: Mutex::default(),
            installing: tokio::sync::Mutex::default(),
            silence: silence::Silence::default(),
            paused: Mutex::default(),
            rounds_begun: AtomicU64::new(0),
            last_round: tokio::sync::Mutex::default(),
            has_all_keys: AtomicBool::new(false),
            caught_up: AtomicBool::new(false),
            disputed: Mutex::default(),
            fence: Mutex::default(),
        }))
    }

    /// Recovers, and keeps the replica in order until its seat has passed to another process.
    pub async fn run(self: Arc<Self>) -> anyhow::Result<()> {
        self.storage.log.lock().writer.stamp = self.peers.stamp(self.id);
        while self.take_seats() {
            let unsurveyed = tokio::select! {
                recovered = self.recover() => recovered?,
                () = self.seats_change() => continue,
            };
            self.has_recovered.store(true, Ordering::Relaxed);
            return tokio::select! {
                result = self.run_raft() => result,
                result = Space::new(&self).run() => result,
                never = self.keep_memo(unsurveyed) => never,
                result = self.storage.scrub() => Ok(result?),
                result = self.storage.keep_marking() => Ok(result?),
            };
        }
        Ok(())
    }

    /// No entry changes the members. A replica stops, and starts again with the new ones.
    async fn run_raft(self: &Arc<Self>) -> anyhow::Result<()> {
        loop {
            self.storage.log.lock().takes_part = true;
            let stop = async {
                self.seats_change().await;
                let seats = self.peers.replicas(self.id);
                let no_snapshot = self.installing.lock().await;
                // Writes that are under way get a moment to end, and later ones wait for the next leader.
                (
                    seats,
                    no_snapshot,
                    tokio::time::timeout(LONGEST_WAIT_FOR_WRITES, self.writing.write()).await,
                )
            };
            let (seats, _no_snapshot, _no_writes) = tokio::select! {
                result = self.keep_up() => return result,
                held = stop => held,
            };
            let voted = {
                let mut log = self.storage.log.lock();
                let vote = Vote { committed: false, ..log.vote() };
                log.takes_part = false;
                log.set_vote(vote)
            };
            self.storage.synced(voted).await;
            // Even if the seat has passed back meanwhile, another has had the say in it.
            *self.replicas.lock() = seats.into();
            if !self.is_seated() {
                return Ok(());
            }
        }
    }

    /// Acts on the roster's seats from now on, and returns whether this process has one.
    fn take_seats(&self) -> bool {
        *self.replicas.lock() = self.peers.replicas(self.id).into();
        self.is_seated()
    }

    async fn seats_change(&self) {
        self.peers.until(|| !self.has_current_seats()).await;
    }

    fn has_current_seats(&self) -> bool {
        *self.replicas() == self.peers.replicas(self.id)
    }

    pub fn is_seated(&self) -> bool {
        self.replicas.lock().contains(&self.peers.me)
    }

    /// The holders of the seats, the usual leader first.
    pub fn replicas(&self) -> Arc<[Slot]> {
        self.replicas.lock().clone()
    }

    pub fn has_recovered(&self) -> bool {
        self.has_recovered.load(Ordering::Relaxed)
    }

    fn takes_part(&self) -> bool {
        self.storage.log.lock().takes_part
    }

    fn others(&self) -> impl Iterator<Item = Slot> {
        let replicas = self.replicas();
        (0..replicas.len()).map(move |at| replicas[at]).filter(|slot| *slot != self.peers.me)
    }

    /// Whether this replica leads, as far as it knows.
    pub fn leads(&self) -> bool {
        self.leading().is_ok()
    }

    /// The leader that this replica last heard from.
    pub fn leader(&self) -> Option<Slot> {
        let log = self.storage.log.lock();
        (log.takes_part && log.vote().committed).then_some(log.vote().leader_id.node_id)
    }

    /// Whether the replica has held all of the group's data at some time since it started.
    pub fn is_caught_up(&self) -> bool {
        self.caught_up.load(Ordering::Relaxed)
    }

    /// Whether it has caught up, and has every body now.
    pub fn is_whole(&self) -> bool {
        self.is_caught_up() && !self.lacks_obtainable_chunks()
    }

    /// Whether, at the last try, no replica had this chunk intact.
    pub fn is_lost(&self, id: ChunkId) -> bool {
        self.storage.applied.lock().chunks.is_lost(id)
    }

    /// Reads part of a chunk from this replica, or failing that from the others.
    pub async fn read(&self, id: ChunkId, range: Range<usize>) -> Result<Bytes, Unfetched> {
        if self.storage.is_of_an_earlier_era() {
            let fetched = piece_together(range, |part| self.peers.fetch(self.id, id, part)).await;
            return fetched.map_err(|_| Unfetched::Unreachable);
        }
        let read = |range: Range<usize>| async move {
            // Until it has recovered, a replica does not know the era.
            if (self.peers.disk() != Disk::Well || !self.has_recovered())
                && let Ok(bytes) = self.peers.fetch(self.id, id, range.clone()).await
            {
                return Ok(bytes);
            }
            match self.storage.read(id, range.clone()).await {
                Some(bytes) => Ok(bytes),
                None => self.peers.fetch(self.id, id, range).await,
            }
        };
        let failure = match piece_together(range.clone(), read).await {
            Err(failure) => failure,
            bytes => return bytes,
        };
        // A replica that has not heard that the entry is committed, as a witness never will, has the body only in its log.
        let entry = self.storage.applied.lock().state.entry_at(id.0).ok_or(failure)?;
        let body = Box::pin(self.find_body(entry)).await.filter(|body| range.end <= body.data().len());
        body.map(|body| body.data().slice(range)).ok_or(failure)
    }

    /// Leaves a checkpoint, so that the next start has little to replay. A replica that could not start leaves
    /// its files as they are.
    pub async fn close(&self) -> std::io::Result<()> {
        if self.has_recovered() {
            self.storage.checkpoint().await?;
            self.storage.advance_mark(true).await?;
            self.part().await;
        }
        Ok(())
    }
}
