//! Watching the members that nobody calls, and judging those that no hearing has sidelined.
//!
//! A wrong eviction costs time, never data. The aim here is that it does not cascade. A node probes the two
//! members before it, and any to which a call has failed. When one is silent, it first asks whether the
//! fault is its own, by calling the [roll]:
//!
//! | It reaches | Witnesses reach | It then |
//! |---|---|---|
//! | a majority | none of the silent | evicts them |
//! | a majority | some that have more bad links than it has | evicts those, after giving them time to resign |
//! | a majority | several others | resigns, since its own links are bad |
//! | a majority | one other | calls it through a witness, or evicts it if none will pass calls on |
//! | no majority | enough for one | resigns, since its own links are bad |
//! | no majority | too few | resigns if the silent show signs of life, and otherwise evicts those that none reaches |

mod blind;
mod majority;
mod minority;
pub(super) mod roll;

use std::collections::BTreeSet;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep_until, timeout};
use windlass_base::{HashMap, Incarnation};
use windlass_catalog::{Catalog, Member};

use self::blind::Blind;
use super::sidelined::are_left_to_steward;
use super::{Liveness, Members};
use crate::probe::Answer;

/// How many of the members that joined just before it a node probes. So the steward's heirs watch it.
const NEIGHBOURS: usize = 2;
/// Where the nearest holds its probes back, the others are probed in one round of this many.
const FAR_NEIGHBOURS_EVERY: u64 = 8;

type Since = HashMap<Incarnation, Instant>;

/// What one node remembers from round to round.
pub(super) struct Watch {
    liveness: Arc<Liveness>,
    blind: Blind,
    /// Members other than our neighbours that have failed every probe since then.
    silent: Since,
    /// Members beyond a broken link that every round since then has found fit to evict.
    accused: Since,
    /// Since when we have been unable to reach members that others can.
    bad_links_since: Option<Instant>,
}

impl Deref for Watch {
    type Target = Arc<Liveness>;

    fn deref(&self) -> &Arc<Liveness> {
        &self.liveness
    }
}

impl Watch {
    pub fn new(liveness: Arc<Liveness>) -> Self {
        let (blind, silent, accused) = Default::default();
        Self { liveness, blind, silent, accused, bad_links_since: None }
    }

    pub async fn run(mut self) {
        let timing = self.node.timing;
        let mut next_round = Instant::now();
        for round in 0.. {
            if next_round > Instant::now() {
                sleep_until(next_round).await;
            }
            let catalog = self.log.current();
            let mut neighbours = self.neighbours(&catalog);
            let calm = self.blind.is_empty() && self.silent.is_empty() && self.bad_links_since.is_none();
            if calm && round % FAR_NEIGHBOURS_EVERY != 0 {
                neighbours.truncate(1);
            }
            let hold = if calm { timing.hold() } else { Duration::ZERO };
            next_round = Instant::now() + self.env.jitter(timing.probe_interval() * 2 / 3);
            let tips = self.node.network.take_tips();
            let tipped = self.others(&catalog).filter(|member| {
                tips.contains(member.peer_address.as_str()) || self.silent.contains_key(&member.incarnation)
            });
            // In a large cluster, one that is known to be slow is left to its own watchers.
            let is_spared =
                |it: &Member| self.link(it).lock().respite(catalog.members().len()) > timing.watchers_turn();
            let tipped: Members =
                tipped.filter(|member| !neighbours.contains(member) && !is_spared(member)).cloned().collect();
            let liveness = self.liveness.clone();
            tokio::select! {
                biased;
                () = self.round(&neighbours, &tipped, hold) => {}
                never = liveness.show_life() => match never {},
            }
        }
    }

    async fn round(&mut self, neighbours: &Members, tipped: &Members, hold: Duration) {
        let suspects = self.probe(neighbours, tipped, hold).await;
        let accused = std::mem::take(&mut self.accused);
        if suspects.is_empty() {
            self.bad_links_since = None;
        } else {
            self.investigate(&suspects, &accused, hold).await;
        }
    }

    fn leaves_to_steward(&self, member: &Member) -> bool {
        let catalog = self.log.current();
        catalog.is_sidelined(member.incarnation) && are_left_to_steward(&catalog)
    }

    /// A member without the store can evict nobody, so its own neighbours are watched in its place.
    fn neighbours(&self, catalog: &Catalog) -> Members {
        let mut sighted = 0;
        let is_near = |member: &&Arc<Member>| {
            let is_near = sighted < NEIGHBOURS;
            sighted += usize::from(!self.blind.contains(member) && !catalog.is_sidelined(member.incarnation));
            is_near
        };
        self.others(catalog).take_while(is_near).cloned().collect()
    }

    /// One round of probes. The nearest neighbour answers after `hold`. Returns the members to suspect.
    async fn probe(
        &mut self,
        neighbours: &Members,
        tipped: &Members,
        hold: Duration,
    ) -> BTreeSet<Incarnation> {
        let (node, timing, began) = (self.node.clone(), self.node.timing, Instant::now());
        let probe = async |member: &Arc<Member>| {
            let hold = if neighbours.first() == Some(member) { hold } else { Duration::ZERO };
            (member.clone(), node.prober.watch(member, hold).await, Instant::now())
        };
        let probes: Vec<_> = neighbours.iter().chain(tipped).map(probe).collect();
        let (mut suspects, mut blind, earlier) =
            (BTreeSet::new(), Vec::new(), std::mem::take(&mut self.silent));
        for (member, answer, at) in join_all(probes).await {
            match answer {
                Answer::Silent if self.leaves_to_steward(&member) => {}
                Answer::Present(pong) => blind.extend(pong.blind.then_some((member, at))),
                Answer::Silent if !neighbours.contains(&member) => {
                    // Its own watchers go first, so that a death does not have the whole cluster calling the roll.
                    let since = earlier.get(&member.incarnation).copied().unwrap_or(began);
                    self.silent.insert(member.incarnation, since);
                    suspects.extend((at - since > timing.watchers_turn()).then_some(member.incarnation));
                }
                Answer::Gone | Answer::Silent => drop(suspects.insert(member.incarnation)),
            }
        }
        self.judge_blind(blind).await;
        suspects
    }

    async fn investigate(&mut self, suspects: &BTreeSet<Incarnation>, accused: &Since, hold: Duration) {
        let timing = self.node.timing;
        let have_left = |catalog: &Catalog| suspects.iter().all(|suspect| catalog.member(*suspect).is_none());
        let known = self.log.current();
        if have_left(&known) {
            return;
        }
        self.node.prober.take_callers();
        // Side by side, since a read of the tail may have to go round the silent members too.
        let roll = self.take_roll(&known, suspects);
        let (mut roll, fresh) = futures::join!(roll, timeout(timing.suspect_after(), self.log.fresh()));
        // With no store there is nothing to be done.
        let Some(catalog) = fresh.ok().and_then(Result::ok).filter(|catalog| !have_left(catalog)) else {
            return;
        };
        for members in [&mut roll.present, &mut roll.silent, &mut roll.gone] {
            members.retain(|member| catalog.member(member.incarnation).is_some());
        }
        // The links to the sidelined are nobody else's fault, and those that share a fault are no witnesses for each other.
        roll.silent.retain(|member| !self.leaves_to_steward(member));
        roll.present.retain(|member| !(catalog.is_sidelined(self.me) && self.leaves_to_steward(member)));
        self.evict(&roll.gone, "a later run answers at its address").await;
        if self.is_majority(&roll) {
            self.judge_in_majority(roll, suspects, accused, hold).await;
        } else {
            self.judge_in_minority(roll).await;
        }
    }
}
