//! A member that the store fails asks to be sidelined, once a judge has shown that the store works for others.
//!
//! That is also the remedy for a writer that cannot put: the streams of a sidelined member are sealed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep_until};
use windlass_base::Incarnation;
use windlass_catalog::{Ailment, Member};

use super::hearing::roll;
use super::message::Request;
use super::{Liveness, Members};

/// Trials are this far apart. One serves all who ask meanwhile, so that they add little to an overload of the store.
const BETWEEN_TRIALS: Duration = Duration::from_secs(1);
/// The store must fail this node alone in so many trials in a row, or in more after an outage. That may have ended
/// for a judge a moment sooner.
const TRIALS: u32 = 2;
const TRIALS_AFTER_OUTAGE: u32 = 3;

impl Liveness {
    pub(super) async fn store_works(&self) -> bool {
        let mut last = self.trying_store.lock().await;
        if last.is_none_or(|(at, _)| at.elapsed() >= BETWEEN_TRIALS / 2) {
            let works = self.streams.store_works().await;
            *last = Some((Instant::now(), works));
        }
        last.is_some_and(|(_, works)| works)
    }

    pub(super) fn misses_store(&self) -> bool {
        let (bucket, timing) = (&self.node.bucket, self.node.timing);
        bucket.silence() > timing.blind_after()
            || bucket.silence_of_large_puts() > timing.suspect_after()
            || self.is_stuck()
    }

    /// Whether one of this node's slots will not land. Its other requests, and so its trials, may still pass.
    fn is_stuck(&self) -> bool {
        self.streams.stuck_for() > self.node.timing.longest_allowance()
    }

    /// Asks the store something whenever it has been silent. Otherwise an idle node would look blind for good
    /// after an outage, or after its last request was cancelled.
    pub(super) async fn look_for_store(&self) {
        loop {
            self.env.doze(self.node.timing.blind_after()).await;
            if self.node.bucket.silence() > self.node.timing.probe_interval() {
                let node = self.node.clone();
                self.env.spawn(async move { node.heartbeat.store_answers().await });
            }
        }
    }

    pub(super) async fn watch_own_store(&self) {
        let mut trials_left = TRIALS;
        loop {
            if !self.misses_store() || self.log.current().is_sidelined(self.me) {
                trials_left = TRIALS;
                self.env.doze(BETWEEN_TRIALS / 2).await;
                continue;
            }
            let (began, judges) = (Instant::now(), self.judges(&self.log.current(), self.me));
            let trials = judges.iter().map(|it| self.says_sound(it, Request::TryStore, BETWEEN_TRIALS * 2));
            let found = join_all(trials).await.into_iter().position(|works| works);
            match found {
                None => trials_left = TRIALS_AFTER_OUTAGE,
                Some(_) if !self.is_stuck() && self.streams.store_works().await => trials_left = TRIALS,
                Some(_) if trials_left > 1 => trials_left -= 1,
                Some(at) if self.misses_store() => {
                    self.says_sound(&judges[at], Request::Recuse(self.me), BETWEEN_TRIALS * 2).await;
                }
                Some(_) => {}
            }
            sleep_until(began + BETWEEN_TRIALS).await;
        }
    }

    /// A judge's duty towards members that can call neither the store nor a judge, and so cannot ask.
    pub(super) async fn watch_the_blind(&self) {
        let mut trials_left = BTreeMap::<Incarnation, u32>::new();
        loop {
            self.env.doze(BETWEEN_TRIALS).await;
            let (catalog, earlier) = (self.log.current(), std::mem::take(&mut trials_left));
            if self.usual_judges(&catalog).iter().all(|it| it.incarnation != self.me) {
                continue;
            }
            let mut members = roll(&catalog, self.me);
            members.retain(|it| it.incarnation != self.me);
            if !members.iter().any(|it| self.link(it).lock().is_blind) {
                continue;
            }
            let works = self.store_works().await;
            self.try_all(&members, self.node.timing.second_opinion()).await;
            members.retain(|it| self.link(it).lock().is_blind);
            for member in &members {
                let left = earlier.get(&member.incarnation).map_or(TRIALS, |&it| it);
                // A failure does not undo all the others. Whatever has cut the members off may shake the store too.
                let left = if works { left.saturating_sub(1) } else { TRIALS_AFTER_OUTAGE.min(left + 1) };
                trials_left.insert(member.incarnation, left);
            }
            let is_due = trials_left.values().any(|&it| it == 0);
            if is_due && self.can_do_without(&members) {
                self.sideline(&members, Ailment::Storeless).await;
            }
        }
    }

    /// The last members outside a cordon go however many they are, since it holds for as long as one is left.
    fn can_do_without(&self, storeless: &Members) -> bool {
        let catalog = self.log.current();
        let mut left = catalog
            .workers()
            .filter(|it| !catalog.is_sidelined(it.incarnation) && !storeless.contains(it))
            .peekable();
        self.can_spare(storeless) || left.peek().is_some() && left.all(|it| catalog.is_cordoned(it))
    }

    pub(super) async fn grant_recusal(&self, member: Arc<Member>) -> bool {
        // Together with all who have just asked, since any of them may be next in line to coordinate.
        let catalog = self.log.current();
        let members: Members = {
            let mut asked = self.recusals.lock();
            asked.insert(member.incarnation, Instant::now());
            asked.retain(|&it, at| at.elapsed() < BETWEEN_TRIALS * 4 && !catalog.is_sidelined(it));
            asked.keys().filter_map(|&it| catalog.member(it)).cloned().collect()
        };
        // A writer without the store is of no use, and its stream is stopped for as long as it stays.
        let can_be_replaced = catalog.carrying_streams().any(|it| it.writer() == member.incarnation)
            && catalog.workers().any(|it| !catalog.is_sidelined(it.incarnation) && !members.contains(it));
        !members.is_empty()
            && (can_be_replaced || self.can_do_without(&members))
            && self.sideline(&members, Ailment::Storeless).await
    }
}
