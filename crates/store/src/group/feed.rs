//! A leader's work: keeping each follower supplied, and applying what they have.
//!
//! At a few hundred writes a second the store's CPU goes on waking threads, and not on bytes. So only one follower
//! gets each entry at once, and no message is sent just to say that more has been committed.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Group;
use crate::beat::next_beat;
use crate::layout::Slot;
use crate::peer::message::{Reply, ToGroup};
use crate::raft::{Append, Ballot, Entry, Vote};

/// A follower gets a heartbeat at each beat of this, unless it has only just been sent something.
const HEARTBEAT: Duration = Duration::from_millis(100);
const ONLY_JUST: Duration = Duration::from_millis(30);

/// The gap between messages to the follower that commits do not wait for. They stand in for its heartbeats.
const THIRD_REPLICA_GAP: Duration = Duration::from_millis(85);

/// A write that has waited twice the usual time ends that gap, within these bounds. If the other follower stalls,
/// this is what it loses. Feeding both at once would lose nothing, for more CPU (`journal/store-speed.md`).
const HURRY_AFTER: RangeInclusive<Duration> = Duration::from_millis(4)..=Duration::from_millis(20);

/// After a message this large there is no gap, so that the follower keeps up with any load.
const HEAVY_ENTRIES: usize = 128;
const HEAVY_BYTES: usize = 3 << 20;

/// This replica's disk is not behind the followers' until it has had this many times as long again as the later of them takes.
/// On disks that are slow together, it may have had to finish one sync, and to begin a file, before the one that is awaited.
const AS_SLOW: u32 = 2;

/// The pause after a message that a follower did not take.
const RETRY_AFTER: Duration = Duration::from_millis(30);

#[derive(Default)]
pub struct Feeds {
    /// For each follower, in the order of the seats: the log has grown.
    grown: [Notify; 2],
    /// Ends the gap of the follower that is sent batches. It is remembered if that one is busy just now.
    pub hurry: Notify,
    /// Entries have been committed that this replica's own disk may lack.
    disk_is_behind: Notify,
    /// A moving average of the time that a write takes, in microseconds.
    write_time: AtomicU32,
}

impl Feeds {
    pub fn note_proposal(&self, is_alone: bool) {
        if is_alone {
            self.disk_is_behind.notify_one()
        } else {
            self.grown.iter().for_each(Notify::notify_one)
        }
    }

    pub fn note_write_time(&self, took: Duration) {
        let (usual, took) = (self.write_time.load(Ordering::Relaxed), took.min(*HURRY_AFTER.end()));
        self.write_time.store((15 * usual + took.as_micros() as u32) / 16, Ordering::Relaxed);
    }

    pub fn overdue_after(&self) -> Duration {
        let usual = Duration::from_micros(self.write_time.load(Ordering::Relaxed).into());
        (2 * usual).clamp(*HURRY_AFTER.start(), *HURRY_AFTER.end())
    }
}

/// One follower, as its leader sees it.
struct Feed {
    group: Arc<Group>,
    vote: Vote,
    follower: Slot,
    /// It is thought to have the log up to this index.
    previous: u64,
    /// While that is in doubt, how much further back to look next.
    step_back: Option<u64>,
    /// How long the slowest of its last few syncs took, with the way there and back.
    takes: Duration,
}

enum Sent {
    /// It has all that it was sent, and that was few entries or none.
    Light {
        had_entries: bool,
    },
    MoreToDo,
    NotTaken,
}

impl Group {
    /// Does the work of a leader, for as long as it is polled.
    pub(super) async fn lead(self: &Arc<Self>, ballot: Ballot) -> ! {
        let (mut feeds, vote) = (JoinSet::new(), Vote { leader_id: ballot, committed: true });
        let previous = self.storage.log.lock().last().index.saturating_sub(1);
        for (place, follower) in self.others().enumerate() {
            let (group, takes) = (self.clone(), Duration::ZERO);
            feeds.spawn(Feed { group, vote, follower, previous, step_back: None, takes }.run(place));
        }
        loop {
            // Mostly this disk is done before the follower's reply comes, and has no need to wake this thread.
            while let Some(position) = self.storage.apply_committed() {
                self.storage.synced(position).await;
            }
            self.feeds.disk_is_behind.notified().await;
        }
    }

    /// Whether commits can do without this follower, because the first is in good order and not behind it.
    fn can_wait(&self, follower: Slot) -> bool {
        let is_fit = |first| first != follower && self.peers.is_ready(first) && self.peers.can_lead(first);
        let carries = |first| is_fit(first) && self.matched(first) >= self.matched(follower);
        // A hand-over, which holds `writing`, waits for its successor to have everything.
        self.others().next().is_some_and(carries) && self.writing.try_read().is_ok()
    }
}

impl Feed {
    async fn run(mut self, place: usize) {
        let group = self.group.clone();
        while group.storage.vote() == self.vote {
            group.peers.until(|| group.peers.is_up(self.follower)).await;
            let began = Instant::now();
            match self.send(self.step_back.is_none()).await {
                Sent::MoreToDo => {}
                Sent::NotTaken => {
                    sleep(RETRY_AFTER).await;
                    // One that has no room for the entries must still hear from its leader, and what is committed.
                    self.send(false).await;
                }
                Sent::Light { had_entries: true } if group.can_wait(self.follower) => {
                    _ = timeout(THIRD_REPLICA_GAP, group.feeds.hurry.notified()).await;
                }
                Sent::Light { .. } => {
                    while group.storage.log.lock().last().index <= self.previous {
                        tokio::select! {
                            biased;
                            () = group.feeds.grown[place].notified() => {}
                            () = next_beat(HEARTBEAT) => if began.elapsed() >= ONLY_JUST { break },
                        }
                    }
                }
            }
        }
    }

    async fn send(&mut self, with_entries: bool) -> Sent {
        let committed = Some(self.group.storage.applied.lock().state.applied);
        let (message, purged) = {
            let log = self.group.storage.log.lock();
            if log.vote() != self.vote {
                return Sent::NotTaken;
            }
            (log.message_after(self.previous, with_entries), log.purged.index)
        };
        let Some(message) = message else { return self.send_snapshot().await };
        let (count, bytes) =
            (message.entries.len(), message.entries.iter().map(Entry::body_len).sum::<usize>());
        let began = Instant::now();
        match self.call(ToGroup::Append(Append { committed, ..message })).await {
            Some(Reply::Matched(Some(id))) => {
                let was_in_doubt = self.step_back.take().is_some();
                if count > 0 {
                    self.takes = began.elapsed().max(self.takes * 3 / 4);
                }
                self.matched(id.index);
                match was_in_doubt || count >= HEAVY_ENTRIES || bytes >= HEAVY_BYTES {
                    true => Sent::MoreToDo,
                    false => Sent::Light { had_entries: count > 0 },
                }
            }
            Some(Reply::Conflict { .. }) => {
                self.group.storage.log.lock().note_match(self.vote.leader_id, self.follower, 0);
                if self.previous == purged {
                    return self.send_snapshot().await;
                }
                let step = self.step_back.unwrap_or(1);
                (self.previous, self.step_back) =
                    (self.previous.saturating_sub(step).max(purged), Some(2 * step));
                Sent::MoreToDo
            }
            Some(Reply::Standing { vote, .. }) => {
                self.group.yield_to(vote.leader_id);
                Sent::NotTaken
            }
            _ => Sent::NotTaken,
        }
    }

    async fn send_snapshot(&mut self) -> Sent {
        let state = self.group.storage.applied.lock().state.clone();
        let index = state.applied.index;
        // A state is dear to encode, and a replica that is down or recovering would not take it.
        if self.call(ToGroup::Confirm).await.is_none_or(|reply| matches!(reply, Reply::Declined)) {
            return Sent::NotTaken;
        }
        match self.call(ToGroup::Snapshot { vote: self.vote, state: state.into() }).await {
            Some(Reply::Standing { vote, .. }) if vote == self.vote => {
                self.step_back = None;
                self.matched(index);
                return Sent::MoreToDo;
            }
            Some(Reply::Standing { vote, .. }) => self.group.yield_to(vote.leader_id),
            _ => {}
        }
        Sent::NotTaken
    }

    fn matched(&mut self, index: u64) {
        let (group, storage) = (&self.group, &self.group.storage);
        self.previous = index;
        storage.log.lock().note_match(self.vote.leader_id, self.follower, index);
        if storage.apply_committed().is_some() {
            let applied = Some(storage.applied.lock().state.applied.index);
            if group.others().all(|follower| group.matched(follower) > applied) {
                storage.apply_waits_since.lock().get_or_insert_with(|| Instant::now() + AS_SLOW * self.takes);
            }
            group.feeds.disk_is_behind.notify_one();
        }
    }

    async fn call(&self, message: ToGroup) -> Option<Reply> {
        self.group.call(self.follower, message).await.ok()
    }
}
