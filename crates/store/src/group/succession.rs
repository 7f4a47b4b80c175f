//! Which replica leads: handing the role over, and taking it when the leader is gone. Raft keeps all of this safe.

use std::pin::pin;
use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::{Group, Raft};
use crate::layout::Slot;
use crate::peer::Disk;
use crate::peer::message::{Reply, Request, ToGroup};

/// The longest that writes are held up for a hand-over, at each of its two steps.
const HAND_OVER_TIMEOUT: Duration = Duration::from_millis(400);

/// A leader with a bad disk waits only this long for its writes to finish.
const BAD_DISK_TIMEOUT: Duration = Duration::from_millis(20);

const POLL: Duration = Duration::from_millis(1);
const LOOK_EVERY: Duration = Duration::from_millis(250);
const CAMPAIGN_EVERY: Duration = Duration::from_millis(40);

/// A usual leader gets its group back once it is within this many entries.
const CLOSE_ENOUGH: u64 = 64;

/// Spaces out hand-overs, so that a successor which keeps failing does not stall writes often.
const HAND_BACK_EVERY: Duration = Duration::from_secs(3);

impl Group {
    /// Makes `successor` the leader. Writes wait meanwhile and then go there, so none fails, except for those
    /// that a bad disk holds up.
    async fn hand_over(&self, successor: Slot) {
        let bad_disk = self.peers.disk() != Disk::Well;
        // Waiting for the lock keeps new writes out as well as holding it does.
        let mut lock = pin!(self.writing.write());
        let no_writes = timeout(if bad_disk { BAD_DISK_TIMEOUT } else { HAND_OVER_TIMEOUT }, &mut lock).await;
        let Some((raft, ballot)) = self.as_leader().filter(|_| no_writes.is_ok() || bad_disk) else { return };
        let handed = timeout(HAND_OVER_TIMEOUT, async {
            while self.matched(successor) < Some(self.storage.log.lock().last().index) {
                self.hurry.notify_one();
                sleep(POLL).await;
            }
            if raft.trigger().transfer_leader(successor).await.is_ok() {
                while self.storage.vote().leader_id == ballot {
                    sleep(POLL).await;
                }
            }
        });
        let done = handed.await.is_ok();
        tracing::info!(group = %self.id, %successor, done, "handed the lead over");
    }

    /// A replica that is fitter to lead than this one. A full disk is better than none.
    fn successor(&self) -> Option<Slot> {
        let leaving = self.peers.health(self.peers.me).is_some_and(|health| health.draining);
        let fit = |slot: &Slot| self.peers.can_lead(*slot) || (leaving && self.peers.is_ready(*slot));
        self.others().filter(fit).max_by_key(|slot| (self.peers.can_lead(*slot), self.matched(*slot)))
    }

    /// Stops leading, if any other replica can take over. It tries for as long as it is polled.
    pub async fn step_down(&self) {
        while let Some(successor) = self.as_leader().and_then(|_| self.successor()) {
            self.hand_over(successor).await;
            sleep(POLL).await;
        }
    }

    /// Moves the lead off this process while it is unfit, or back to the group's usual leader, which keeps the
    /// work spread evenly.
    pub(super) async fn place_lead(&self) -> ! {
        let mut handed_back = None;
        loop {
            _ = timeout(LOOK_EVERY, self.peers.news()).await;
            let usual = self.storage.replicas[0];
            let last = self.storage.log.lock().last().index;
            if self.as_leader().is_some() && self.is_caught_up() && !self.peers.can_lead(self.peers.me) {
                if let Some(successor) = self.successor().filter(|_| !self.peers.is_stopping()) {
                    self.hand_over(successor).await;
                }
            } else if usual != self.peers.me
                && self.leading().is_ok()
                && self.peers.can_lead(usual)
                && self.peers.is_ready(usual)
                && self.matched(usual).is_some_and(|matched| matched + CLOSE_ENOUGH >= last)
                && handed_back.is_none_or(|at: std::time::Instant| at.elapsed() >= HAND_BACK_EVERY)
            {
                self.hand_over(usual).await;
                handed_back = Some(std::time::Instant::now());
            }
            if self.peers.disk() != Disk::Well && self.as_leader().is_none() {
                self.abandon_writes.notify_waiters();
            }
        }
    }

    /// Campaigns as soon as the leader's process is known to be down, where openraft would wait out its timers:
    /// for up to 1.8 s, if this replica has ever lost a vote for its shorter log.
    pub(super) async fn succeed_the_dead(&self, raft: &Raft) -> anyhow::Result<()> {
        loop {
            self.peers.until(|| self.leader().is_some_and(|leader| !self.peers.is_up(leader))).await;
            if self.is_next_in_line().await {
                // A trial vote, which fails harmlessly while the other follower still hears the leader.
                raft.trigger().elect(true).await?;
            }
            sleep(CAMPAIGN_EVERY).await;
        }
    }

    /// Whether this replica has a longer log than the other survivor, or as long a one and the earlier place.
    async fn is_next_in_line(&self) -> bool {
        let Some(other) = self.others().find(|slot| self.peers.is_up(*slot)) else { return false };
        let reply = self.peers.call(other, Request::Group(self.id, ToGroup::Confirm)).await;
        let Ok(Reply::Standing { last, .. }) = reply else { return false };
        let comes_first = self.storage.replicas.iter().find(|slot| [other, self.peers.me].contains(slot));
        (self.storage.log.lock().last(), comes_first == Some(&self.peers.me)) > (last, false)
    }
}
