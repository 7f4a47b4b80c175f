//! Replacing a leader that has stopped without closing its connections, as soon as somebody needs it.
//!
//! Its process counts as down only after most of a second, and its followers campaign of their own accord little
//! sooner. Both are that slow so that an overload starts no elections. Here each follower must have missed
//! a heartbeat, and the candidate a direct question too, which a leader that is only busy answers. Raft keeps
//! it safe: no read relies on a lease.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::Group;
use crate::layout::Slot;
use crate::peer::message::ToGroup;

/// A leader that is well sends each follower something every 100 ms.
pub const SILENT_AFTER: Duration = Duration::from_millis(150);
const QUESTION_TIMEOUT: Duration = Duration::from_millis(60);
const CAMPAIGN_EVERY: Duration = Duration::from_millis(20);

/// After a leader has been replaced in this way, its successor is left to the slow way for this long. On a machine
/// that stalls all the time, that bounds the elections.
const REST: Duration = Duration::from_secs(3);

pub struct Silence {
    /// When a leader last sent this replica anything, or it last voted.
    heard: Mutex<Instant>,
    /// The sender of the last entries or heartbeat that this replica took.
    sender: watch::Sender<Option<Slot>>,
}

impl Default for Silence {
    fn default() -> Self {
        let long_ago = Instant::now().checked_sub(SILENT_AFTER).unwrap_or_else(Instant::now);
        Self { heard: Mutex::new(long_ago), sender: watch::Sender::default() }
    }
}

impl Silence {
    pub fn hear(&self, leader: Slot) {
        self.reset();
        self.sender.send_if_modified(|sender| sender.replace(leader) != Some(leader));
    }

    pub fn reset(&self) {
        *self.heard.lock() = Instant::now();
    }

    pub fn heard_at(&self) -> Instant {
        *self.heard.lock()
    }

    pub fn length(&self) -> Duration {
        self.heard.lock().elapsed()
    }
}

impl Group {
    /// Says that somebody is waiting for this group's leader.
    pub fn need_leader(&self) {
        self.peers.leader_needed.send_replace(());
    }

    /// Returns once `leader` has been replaced for its silence, so that a request to it can be given up.
    pub async fn until_replaced(&self, leader: Slot) {
        let mut senders = self.silence.sender.subscribe();
        _ = senders.wait_for(|sender| sender.is_some_and(|sender| sender != leader)).await;
        // One that handed over is still there, and answers for itself.
        while self.answers(leader).await {
            sleep(SILENT_AFTER).await;
        }
    }

    async fn answers(&self, slot: Slot) -> bool {
        let question = self.call(slot, ToGroup::Confirm);
        matches!(timeout(QUESTION_TIMEOUT, question).await, Ok(Ok(_)))
    }

    /// The leader, if it is another process and has missed a heartbeat.
    pub fn silent_leader(&self) -> Option<Slot> {
        self.leader().filter(|leader| *leader != self.peers.me && self.silence.length() >= SILENT_AFTER)
    }

    pub(super) async fn succeed_the_silent(&self) -> ! {
        let mut needed = self.peers.leader_needed.subscribe();
        loop {
            _ = needed.changed().await;
            sleep(SILENT_AFTER.saturating_sub(self.silence.length())).await;
            let Some(leader) = self.silent_leader() else { continue };
            if timeout(QUESTION_TIMEOUT, self.leader_is_only_slow()).await == Ok(true) {
                self.silence.hear(leader);
                continue;
            }
            while self.silent_leader() == Some(leader) && self.peers.is_up(leader) {
                // A trial vote also has the other follower look at the leader, and that one may have the longer log.
                if self.peers.can_lead(self.peers.me) && self.campaign(QUESTION_TIMEOUT, None).await {
                    tracing::info!(group = %self.id, %leader, "took over, since the leader is silent");
                }
                sleep(CAMPAIGN_EVERY).await;
            }
            if self.leader() != Some(leader) {
                sleep(REST).await;
            }
        }
    }
}
