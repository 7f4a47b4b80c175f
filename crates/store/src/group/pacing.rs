//! Two ways of sending and syncing less often. At a few hundred writes a second the store's CPU goes on
//! waking threads, not on bytes, so each saved message counts. Neither bears on safety: they only
//! delay, or leave out a message that carries nothing new but the commit index.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::{Duration, Instant};

use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt};
use openraft::raft::AppendEntriesRequest;
use tokio::time::timeout;

use super::Group;
use crate::layout::Slot;
use crate::raft::{self, LogId, Types, Vote};

/// The gap between messages to the follower that commits do not wait for. It is just short of a heartbeat's,
/// which these messages then stand in for.
const THIRD_REPLICA_GAP: Duration = Duration::from_millis(85);

/// A write that has waited twice the usual time ends that gap, within these bounds. If the other follower stalls,
/// this is what it loses. Feeding both at once would lose nothing, for 28% more CPU (`journal/store-speed.md`).
const HURRY_AFTER: RangeInclusive<Duration> = Duration::from_millis(4)..=Duration::from_millis(20);

/// After a message this large there is no gap, so that the follower keeps up with any load.
const HEAVY_ENTRIES: usize = 128;
const HEAVY_BYTES: usize = 2 << 20;

/// For this long after a real message, one that only advances the commit index is left out. The next
/// entry or heartbeat carries the index instead.
const QUIET: Duration = Duration::from_millis(80);

impl Group {
    /// Whether commits can do without this follower, because the first is in good order and not behind it.
    pub(super) fn can_wait(&self, follower: Slot) -> bool {
        let is_fit = |first| first != follower && self.peers.is_ready(first) && self.peers.can_lead(first);
        let carries = |first| is_fit(first) && self.matched(first) >= self.matched(follower);
        // A hand-over, which holds `writing`, waits for its successor to have everything.
        self.others().next().is_some_and(carries) && self.writing.try_read().is_ok()
    }
}

/// A moving average of the time that a write takes, in microseconds.
#[derive(Default)]
pub struct WriteTime(AtomicU32);

impl WriteTime {
    pub fn note(&self, took: Duration) {
        let (usual, took) = (self.0.load(Ordering::Relaxed), took.min(*HURRY_AFTER.end()).as_micros() as u32);
        self.0.store((15 * usual + took) / 16, Ordering::Relaxed);
    }

    pub fn overdue_after(&self) -> Duration {
        let usual = Duration::from_micros(self.0.load(Ordering::Relaxed).into());
        (2 * usual).clamp(*HURRY_AFTER.start(), *HURRY_AFTER.end())
    }
}

/// What the leader last sent to one follower.
#[derive(Default)]
pub struct Pace {
    matched: Option<(Vote, Option<LogId>, Instant)>,
    rest: Arc<AtomicBool>,
}

impl Pace {
    pub fn can_skip(&self, request: &AppendEntriesRequest<Types>) -> bool {
        let repeats = |(vote, id, at): (Vote, _, Instant)| {
            (vote, id) == (request.vote, request.prev_log_id) && at.elapsed() < QUIET
        };
        request.entries.is_empty() && self.matched.is_some_and(repeats)
    }

    pub fn is_light(request: &AppendEntriesRequest<Types>) -> bool {
        (1..HEAVY_ENTRIES).contains(&request.entries.len())
            && request.entries.iter().map(raft::body_len).sum::<usize>() < HEAVY_BYTES
    }

    pub fn matched(&mut self, vote: Vote, id: Option<LogId>, rest: bool) {
        self.matched = Some((vote, id, Instant::now()));
        self.rest.store(rest, Ordering::Relaxed);
    }

    /// Rests before a request is taken, not after, so that it holds all the entries that came meanwhile.
    pub fn space_out<S>(&self, group: &Arc<Group>, requests: S) -> BoxStream<'static, S::Item>
    where
        S: Stream + Send + Unpin + 'static,
    {
        let next = |(mut requests, group, rest): (S, Arc<Group>, Arc<AtomicBool>)| async move {
            if rest.swap(false, Ordering::Relaxed) {
                _ = timeout(THIRD_REPLICA_GAP, group.hurry.notified()).await;
            }
            Some((requests.next().await?, (requests, group, rest)))
        };
        stream::unfold((requests, group.clone(), self.rest.clone()), next).boxed()
    }
}
