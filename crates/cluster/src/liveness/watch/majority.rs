//! What a node that reaches most members does about the rest.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use windlass_base::Incarnation;
use windlass_catalog::Member;

use super::roll::{ASKED_OF_ONE, Roll};
use super::{Since, Watch};
use crate::liveness::eviction::MANY_SILENT;
use crate::liveness::{JUDGES, Members};

impl Watch {
    /// Judges all who missed the roll call at once, since a rack that is cut off takes its watchers with it.
    pub(super) async fn judge_in_majority(
        &mut self,
        roll: Roll,
        suspects: &BTreeSet<Incarnation>,
        accused: &Since,
        hold: Duration,
    ) {
        let (timing, began) = (self.node.timing, Instant::now());
        // Those who missed only the roll call get the rest of a full probe, while witnesses try them too.
        let is_suspect = |member: &Arc<Member>| suspects.contains(&member.incarnation);
        let (suspected, unsuspected) = roll.silent.iter().cloned().partition(is_suspect);
        let again = self.call_roll(unsuspected, timing.suspect_after() - timing.second_opinion());
        // A held probe is given up on early, so that the others' time begins sooner. Its target makes that up here.
        let owed_time = if hold.is_zero() { Members::new() } else { suspected };
        let last_call = self.call_roll(owed_time, timing.second_opinion() + hold / 2);
        let testimony = self.testimonies(&roll.silent, &roll.present);
        let (again, last_call, testimony) = futures::join!(again, last_call, testimony);
        let bad_links = testimony.iter().filter(|(_, reached)| *reached).count();
        let (mut alive, mut dead) = (Members::new(), Members::new());
        for (member, reached) in testimony {
            match (is_suspect(&member), reached) {
                (true, _) if last_call.present.contains(&member) => {}
                (true, true) => alive.push(member),
                (true, false) => dead.push(member),
                (false, _) if !again.silent.contains(&member) => {}
                (false, true) => self.node.network.tip(member.peer_address.as_str().into()),
                (false, false) => dead.push(member),
            }
        }
        if roll.silent.len() > MANY_SILENT && !dead.is_empty() {
            dead = self.confirm(dead, &roll.present).await;
        }
        dead.retain(|member| !self.shows_life(member, began));
        alive.retain(|member| !self.node.prober.has_answered_late(member) && !self.leaves_to_steward(member));
        // One that we call by a detour is a suspect in every round, so our own probe says nothing of how long it has been
        // silent. It gets its full probe through the witnesses.
        let missed: Members = dead.extract_if(.., |it| self.has_detour(it)).collect();
        self.evict(&dead, "neither we nor witnesses can reach it").await;
        let (stranded, missed) = futures::join!(
            self.without_detour(&alive, &roll.present),
            self.without_detour(&missed, &roll.present)
        );
        self.evict(&missed, "it answers neither witnesses nor calls through them").await;
        if alive.is_empty() {
            return;
        }
        let lasted = self.bad_links_since.get_or_insert_with(Instant::now).elapsed();
        if lasted <= timing.suspect_after() {
            return;
        }
        let worse = self.with_more_bad_links(alive.clone(), &roll.present, bad_links).await;
        let (mut due, reason) = match alive.len() {
            _ if !worse.is_empty() => (worse, "it has more bad links than this node"),
            1 if !stranded.is_empty() => (alive, "the link to it is broken, and no node passes calls on"),
            1 => return,
            _ => return self.resign("it cannot reach several nodes that others can").await,
        };
        self.spare_newly_accused(&mut due, accused);
        if lasted > timing.suspect_after() * 3 && !due.is_empty() {
            self.evict(&due, reason).await;
            self.bad_links_since = None;
        }
    }

    fn has_detour(&self, member: &Member) -> bool {
        self.link(member).lock().via.is_some()
    }

    /// Takes out of `due` those that we call by a detour and have not accused for a whole failure timeout. A short pause
    /// looks like more bad links for one round.
    fn spare_newly_accused(&mut self, due: &mut Members, earlier: &Since) {
        due.retain(|member| {
            !self.has_detour(member) || {
                let since = earlier.get(&member.incarnation).copied().unwrap_or_else(Instant::now);
                self.accused.insert(member.incarnation, since);
                since.elapsed() >= self.node.timing.suspect_after()
            }
        });
    }

    /// Has calls to each of `unreachable` go through one of the `present`. Returns those for which none will do.
    async fn without_detour(&self, unreachable: &Members, present: &Members) -> Members {
        let find = async |member: &Arc<Member>| {
            let attempt = async |via: &Arc<Member>| {
                self.node.prober.reaches_through(&via.peer_address, member).await.then(|| via.clone())
            };
            let tried = join_all(present.iter().take(JUDGES).map(attempt).collect::<Vec<_>>()).await;
            let Some(helper) = tried.into_iter().flatten().next() else { return Some(member.clone()) };
            if !self.has_detour(member) {
                self.take_detour(member, &helper);
            }
            None
        };
        join_all(unreachable.iter().map(find).collect::<Vec<_>>()).await.into_iter().flatten().collect()
    }

    /// Those of the first few `unreachable` that more than `own` members cannot reach, this one included.
    async fn with_more_bad_links(&self, mut unreachable: Members, present: &Members, own: usize) -> Members {
        unreachable.truncate(ASKED_OF_ONE);
        let reports = self.reports_on(&unreachable, present).await;
        let bad_links = |index: usize| 1 + reports.iter().filter(|pong| !pong.reached[index]).count();
        unreachable
            .into_iter()
            .enumerate()
            .filter(|(index, _)| bad_links(*index) > own)
            .map(|it| it.1)
            .collect()
    }

    /// Those of many that stay silent for longer, to this node and to other witnesses. So many at once are more often
    /// short of CPU or bandwidth than dead, and moving all their shards would bring the rest down too.
    async fn confirm(&self, accused: Members, present: &Members) -> Members {
        let timing = self.node.timing;
        sleep(timing.minority_wait()).await;
        let silent = self.call_roll(accused, timing.suspect_after()).await.silent;
        let others: Members = present.iter().rev().cloned().collect();
        self.testimonies(&silent, &others).await.into_iter().filter(|it| !it.1).map(|it| it.0).collect()
    }

    /// Whether it has lately answered a ping after all, or has completed a call since it was accused.
    fn shows_life(&self, member: &Member, accused_at: Instant) -> bool {
        self.node.prober.has_answered_late(member)
            || self.node.network.has_worked_since(&member.peer_address, accused_at)
    }
}
