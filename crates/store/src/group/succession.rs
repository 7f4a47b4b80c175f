//! Which replica leads: handing the role over, and taking it when the leader is gone. Raft keeps all of this safe.

use std::pin::pin;
use std::time::{Duration, Instant};

use tokio::time::{sleep, timeout};

use super::Group;
use super::election::TRIAL_TIMEOUT;
use crate::beat::next_beat;
use crate::layout::Slot;
use crate::peer::Disk;
use crate::peer::message::{Reply, ToGroup};

/// The longest that writes are held up for a hand-over, at each of its two steps.
const HAND_OVER_TIMEOUT: Duration = Duration::from_millis(400);

/// A leader with a bad disk waits only this long for its writes to finish.
const BAD_DISK_TIMEOUT: Duration = Duration::from_millis(20);

const POLL: Duration = Duration::from_millis(1);
const LOOK_EVERY: Duration = Duration::from_millis(250);
const CAMPAIGN_EVERY: Duration = Duration::from_millis(40);

/// A usual leader gets its group back once, at this many looks in a row, it has been at most this late with
/// what was committed. A hand-over to one that does not keep up would only stall writes.
const GOOD_LOOKS: u32 = 3;
const LATE_AFTER: Duration = Duration::from_millis(40);

/// The time between two attempts at that, which doubles while they fail.
const FIRST_REST: Duration = Duration::from_secs(3);
const LONGEST_REST: Duration = Duration::from_secs(300);

impl Group {
    /// Makes `successor` the leader. Writes wait meanwhile and then go there, so none fails, except for those
    /// that a bad disk holds up. Returns whether it was done.
    async fn hand_over(&self, successor: Slot) -> bool {
        let bad_disk = self.peers.disk() != Disk::Well;
        // Waiting for the lock keeps new writes out as well as holding it does.
        let mut lock = pin!(self.writing.write());
        let no_writes = timeout(if bad_disk { BAD_DISK_TIMEOUT } else { HAND_OVER_TIMEOUT }, &mut lock).await;
        let Some(ballot) = self.as_leader().filter(|_| no_writes.is_ok() || bad_disk) else {
            return false;
        };
        let handed = timeout(HAND_OVER_TIMEOUT, async {
            self.until_matched(successor, || self.storage.log.lock().last().index).await;
            let (from, last) = self.storage.standing();
            _ = self.call(successor, ToGroup::HandOver { from, to: successor, last: Some(last) }).await;
            while self.storage.vote().leader_id == ballot {
                sleep(POLL).await;
            }
        });
        let done = handed.await.is_ok();
        tracing::info!(group = %self.id, %successor, done, "handed the lead over");
        done
    }

    /// A replica that is fitter to lead than this one. A full disk is better than none.
    fn successor(&self) -> Option<Slot> {
        let leaving = self.peers.health(self.peers.me).is_some_and(|health| health.draining);
        let fit = |slot: &Slot| self.peers.can_lead(*slot) || (leaving && self.peers.is_ready(*slot));
        let merit = |&slot: &Slot| (self.peers.calls_us(slot), self.peers.can_lead(slot), self.matched(slot));
        self.others().filter(fit).max_by_key(merit)
    }

    /// Stops leading, if any other replica can take over. It tries for as long as it is polled.
    pub async fn step_down(&self) {
        while let Some(successor) = self.as_leader().and_then(|_| self.successor()) {
            self.hand_over(successor).await;
            sleep(POLL).await;
        }
    }

    /// Moves the lead off this process while it is unfit, or back to the group's usual leader, which keeps the
    /// work spread evenly. That one may run a release that cannot make the map again, so it waits until that is done.
    pub(super) async fn place_lead(&self) -> ! {
        let usual = self.replicas()[0];
        let (mut good_looks, mut rest, mut rest_until) = (0, FIRST_REST, Instant::now());
        loop {
            tokio::select! {
             () = self.peers.news() => {}
             () = next_beat(LOOK_EVERY) => {}
            }
            good_looks = if self.keeps_up(usual).await { good_looks + 1 } else { 0 };
            if self.as_leader().is_some() && self.is_caught_up() && !self.peers.can_lead(self.peers.me) {
                if let Some(successor) = self.successor().filter(|_| !self.peers.is_stopping()) {
                    self.hand_over(successor).await;
                }
            } else if good_looks >= GOOD_LOOKS && Instant::now() >= rest_until && !self.doubts_map() {
                rest = if self.hand_over(usual).await { FIRST_REST } else { LONGEST_REST.min(2 * rest) };
                rest_until = Instant::now() + rest;
            }
            if self.peers.disk() != Disk::Well && self.as_leader().is_none() {
                self.abandon_writes.notify_waiters();
            }
        }
    }

    /// Whether this replica leads, and `follower` is fit to and soon has all that is committed now.
    async fn keeps_up(&self, follower: Slot) -> bool {
        let is_fit =
            self.peers.can_lead(follower) && self.peers.is_ready(follower) && self.peers.calls_us(follower);
        if follower == self.peers.me || !is_fit || self.leading().is_err() {
            return false;
        }
        let committed = self.storage.applied.lock().state.applied.index;
        timeout(LATE_AFTER, self.until_matched(follower, || committed)).await.is_ok()
    }

    async fn until_matched(&self, follower: Slot, index: impl Fn() -> u64) {
        while self.matched(follower) < Some(index()) {
            self.feeds.hurry.notify_one();
            sleep(POLL).await;
        }
    }

    /// Campaigns as soon as the leader's process is known to be down.
    pub(super) async fn succeed_the_dead(&self) -> ! {
        loop {
            self.peers.until(|| self.leader().is_some_and(|leader| !self.peers.is_up(leader))).await;
            if self.is_next_in_line().await {
                self.campaign(TRIAL_TIMEOUT, None).await;
            }
            sleep(CAMPAIGN_EVERY).await;
        }
    }

    /// Whether this replica has a longer log than the other survivor, or as long a one and the earlier place.
    async fn is_next_in_line(&self) -> bool {
        let Some(other) = self.others().find(|slot| self.peers.is_up(*slot)) else { return false };
        let reply = self.call(other, ToGroup::Confirm).await;
        let Ok(Reply::Standing { last, .. }) = reply else { return false };
        let comes_first = self.replicas().iter().copied().find(|slot| [other, self.peers.me].contains(slot));
        (self.storage.log.lock().last(), comes_first == Some(self.peers.me)) > (last, false)
    }
}
