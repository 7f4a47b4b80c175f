//! Deciding whom to evict.
//!
//! A wrong eviction costs time, never data. The aim here is that it does not cascade. A node probes the two
//! members before it, and any to which a call has failed. When one is silent, it first asks whether the
//! fault is its own, by calling the roll:
//!
//! | It reaches | Witnesses reach | It then |
//! |---|---|---|
//! | a majority | none of the silent | evicts them |
//! | a majority | some that have more bad links than it has | evicts those, after giving them time to resign |
//! | a majority | several others | resigns, since its own links are bad |
//! | a majority | one other | calls it through a witness, or evicts it if none will pass calls on |
//! | no majority | enough for one | resigns, since its own links are bad |
//! | no majority | too few | resigns if the silent show signs of life, and otherwise evicts those that none reaches |

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use windlass_base::{Env, HashMap, Incarnation};
use windlass_catalog::{Catalog, Change, Member};
use windlass_log::Log;
use windlass_peer::Address;

use crate::Membership;
use crate::blind::Blind;
use crate::heartbeat::Pulse;
use crate::liveness::sidelined::are_left_to_steward;
use crate::majority::{show_life, votes};
use crate::probe::{Answer, Pong};
use crate::watched::Detours;

/// How many of the members that joined just before it a node probes. So the steward's heirs watch it.
const NEIGHBOURS: usize = 2;
/// Where the nearest holds its probes back, the others are probed in one round of this many.
const FAR_NEIGHBOURS_EVERY: u64 = 8;
/// How many members are asked to try a suspect.
const WITNESSES: usize = 3;
/// How many suspects one witness is asked to try. It may have to connect to each, while it has other work.
const ASKED_OF_ONE: usize = 8;
/// The roll is first called for this many of the members that joined just before, and as many from all over the cluster.
/// Calling everybody takes a connection to each, which may be what a struggling cluster cannot bear.
const FIRST_ROLL: usize = 6;
/// If more than this many are silent together, none is evicted without a second inquiry.
pub(crate) const MANY_SILENT: usize = 12;
/// How many members are asked whether the store is failing them too.
const BLIND_SAMPLE: usize = 32;

type Members = Vec<Arc<Member>>;
type Since = HashMap<Incarnation, Instant>;

pub(crate) struct Detector {
    env: Env,
    node: Arc<Membership>,
    log: Log,
    me: Incarnation,
    blind: Blind,
    /// Members other than our neighbours that have failed every probe since then.
    silent: Since,
    /// Members beyond a broken link that every round since then has found fit to evict.
    accused: Since,
    /// Since when we have been unable to reach members that others can.
    bad_links_since: Option<Instant>,
}

/// The other members, by how they answered.
#[derive(Default)]
struct Roll {
    present: Members,
    silent: Members,
    gone: Members,
}

impl Detector {
    pub fn new(env: Env, node: Arc<Membership>, log: Log, me: Incarnation) -> Self {
        Self {
            env,
            node,
            log,
            me,
            blind: Blind::default(),
            silent: Since::default(),
            accused: Since::default(),
            bad_links_since: None,
        }
    }

    pub async fn run(mut self) {
        let timing = self.node.timing;
        self.env.spawn(look_for_store(self.env.clone(), self.node.clone()));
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
            let tipped: Members = tipped.filter(|member| !neighbours.contains(member)).cloned().collect();
            let (env, node, log, me) = (self.env.clone(), self.node.clone(), self.log.clone(), self.me);
            tokio::select! {
                biased;
                () = self.round(&neighbours, &tipped, hold) => {}
                never = show_life(&env, &node, &log, me) => match never {},
            }
        }
    }

    async fn round(&mut self, neighbours: &Members, tipped: &Members, hold: Duration) {
        let suspects = self.probe(neighbours, tipped, hold).await;
        let accused = std::mem::take(&mut self.accused);
        if suspects.is_empty() {
            self.bad_links_since = None;
            self.node.network.set_detours(Detours::default());
        } else {
            self.investigate(&suspects, &accused, hold).await;
        }
    }

    fn others<'a>(&self, catalog: &'a Catalog) -> impl Iterator<Item = &'a Arc<Member>> + use<'a> {
        let me = self.me;
        let earlier = catalog.members().rev().filter(move |member| member.incarnation < me);
        earlier.chain(catalog.members().rev().filter(move |member| member.incarnation > me))
    }

    /// How this node, those who are `present` and any `more` compare to the silent. Members proved dead do not count.
    fn weigh(&self, Roll { present, silent, .. }: &Roll, more: &[Arc<Member>]) -> Ordering {
        let catalog = self.log.current();
        votes(&catalog, present.iter().chain(more).chain(catalog.member(self.me)))
            .cmp(&votes(&catalog, silent))
    }

    fn is_majority(&self, roll: &Roll) -> bool {
        self.weigh(roll, &[]).is_gt()
    }

    fn leaves_to_steward(&self, member: &Member) -> bool {
        let catalog = self.log.current();
        catalog.is_sidelined(member.incarnation) && are_left_to_steward(&catalog)
    }

    /// Whether it has lately answered a ping after all, or has completed a call since it was accused.
    fn shows_life(&self, member: &Member, accused_at: Instant) -> bool {
        self.node.prober.has_answered_late(member)
            || self.node.network.has_worked_since(&member.peer_address, accused_at)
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

    /// Evicts members that have long been unable to use a store that works for us.
    async fn judge_blind(&mut self, reports: Vec<(Arc<Member>, Instant)>) {
        let (asked, timing) = (Instant::now(), self.node.timing);
        if reports.is_empty() || !self.node.heartbeat.store_answers().await {
            return self.blind = Blind::default();
        }
        self.blind.hear(reports, asked, asked.elapsed() <= timing.probe_interval());
        let mut due = self.blind.for_at_least(timing.shared_blind_limit());
        if let ([], [only]) = (&due[..], &self.blind.beside_prompt_store_for(timing.blind_limit())[..])
            && self.is_blind_alone(only).await
        {
            due.push(only.clone());
        }
        self.evict_past(&due, self.blind.members(), "the store does not answer it").await;
    }

    /// When several nodes are blind, the store is more likely overloaded than they are cut off, and each
    /// takeover would add to its load.
    async fn is_blind_alone(&self, member: &Member) -> bool {
        let catalog = self.log.current();
        let others = self.others(&catalog).filter(|other| other.incarnation != member.incarnation);
        let sample: Members = others.take(BLIND_SAMPLE).cloned().collect();
        let answers = self.node.prober.roll_call(&sample, &[], self.node.timing.second_opinion()).await;
        !answers.into_iter().filter_map(Answer::into_pong).any(|pong| pong.blind)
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

    /// Calls a sample of the members, and the rest too if any but the suspects are slow to answer. A rack may then have
    /// been cut off, or this node.
    async fn take_roll(&self, catalog: &Catalog, suspects: &BTreeSet<Incarnation>) -> Roll {
        let is_suspect = |member: &Arc<Member>| suspects.contains(&member.incarnation);
        let (timing, stride, mut place) =
            (self.node.timing, (catalog.members().len() / FIRST_ROLL).max(1), 0);
        let mut workers = 0;
        let (sample, mut rest): (Members, Members) = self.others(catalog).cloned().partition(|member| {
            place += 1;
            let is_worker = !catalog.is_query_node(member);
            workers += usize::from(is_worker);
            place <= FIRST_ROLL
                || is_worker && workers <= FIRST_ROLL
                || place % stride == 0
                || is_suspect(member)
        });
        if rest.is_empty() {
            return self.call_roll(sample, timing.second_opinion()).await;
        }
        let mut first = self.call_roll(sample, timing.probe_interval() / 2).await;
        if first.silent.iter().all(is_suspect) {
            rest.clear();
        }
        first.silent.extend(rest);
        let mut roll = self.call_roll(first.silent, timing.second_opinion()).await;
        roll.present.splice(..0, first.present);
        roll.gone.extend(first.gone);
        roll
    }

    async fn call_roll(&self, members: Members, patience: Duration) -> Roll {
        let answers = self.node.prober.roll_call(&members, &[], patience).await;
        let mut roll = Roll::default();
        for (member, answer) in members.into_iter().zip(answers) {
            match answer {
                Answer::Present(_) => roll.present.push(member),
                Answer::Silent => roll.silent.push(member),
                Answer::Gone => roll.gone.push(member),
            }
        }
        roll
    }

    /// Judges all who missed the roll call at once, since a rack that is cut off takes its watchers with it.
    async fn judge_in_majority(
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
        let mut missed: Members = dead.extract_if(.., |it| self.has_detour(it)).collect();
        self.evict(&dead, "neither we nor witnesses can reach it").await;
        let (detours, kept) = futures::join!(
            self.find_detours(&alive, &roll.present),
            self.find_detours(&missed, &roll.present)
        );
        missed.retain(|member| !kept.contains_key(member.peer_address.as_str()));
        self.evict(&missed, "it answers neither witnesses nor calls through them").await;
        // A detour that has failed once is still the best way there.
        let known = alive.iter().filter_map(|member| {
            Some((member.peer_address.as_str().into(), self.node.network.detour_to(&member.peer_address)?))
        });
        self.node.network.set_detours(known.chain(kept).chain(detours.clone()).collect());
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
            1 if detours.is_empty() => (alive, "the link to it is broken, and no node passes calls on"),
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
        self.node.network.detour_to(&member.peer_address).is_some()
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

    /// For each of `unreachable`, the first of some of the `present` through which it answers.
    async fn find_detours(&self, unreachable: &Members, present: &Members) -> Detours {
        let find = async |member: &Arc<Member>| {
            let attempt = async |via: &Arc<Member>| {
                let detour = (member.peer_address.as_str().into(), via.peer_address.as_str().into());
                self.node.prober.reaches_through(&via.peer_address, member).await.then_some(detour)
            };
            join_all(present.iter().take(WITNESSES).map(attempt).collect::<Vec<_>>())
                .await
                .into_iter()
                .flatten()
                .next()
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

    /// Shares the accused out among the `present`, from the first on.
    async fn testimonies(&self, accused: &Members, present: &Members) -> Vec<(Arc<Member>, bool)> {
        let mut witnesses = present.iter().cycle().cloned();
        let ask =
            |some| self.testimony(some, witnesses.by_ref().take(WITNESSES.min(present.len())).collect());
        join_all(accused.chunks(ASKED_OF_ONE).map(ask).collect::<Vec<_>>()).await.concat()
    }

    /// Whether a witness reached each of `accused`. Empty if no witness answered.
    async fn testimony(&self, accused: &[Arc<Member>], witnesses: Members) -> Vec<(Arc<Member>, bool)> {
        let reports = self.reports_on(accused, &witnesses).await;
        let reached = |index: usize| reports.iter().map(|pong| pong.reached[index]).max();
        accused.iter().enumerate().filter_map(|(index, it)| Some((it.clone(), reached(index)?))).collect()
    }

    async fn reports_on(&self, accused: &[Arc<Member>], witnesses: &Members) -> Vec<Pong> {
        let ask: Vec<Address> = accused.iter().map(|member| member.peer_address.as_str().into()).collect();
        let answers = self.node.prober.roll_call(witnesses, &ask, self.node.timing.witness_patience()).await;
        answers.into_iter().filter_map(Answer::into_pong).collect()
    }

    /// Either we are cut off, and a majority is about to evict us, or the others are dead.
    async fn judge_in_minority(&mut self, first: Roll) {
        let timing = self.node.timing;
        let was_silent = |who: Incarnation| first.silent.iter().any(|member| member.incarnation == who);
        let everyone = [&first.present[..], &first.silent[..]].concat();
        // A call does not show that its sender can use the store, and one that reads the catalog through peers may not know.
        // So calls outweigh only a smaller side.
        let is_outnumbered = self.weigh(&first, &[]).is_lt();
        if self.node.prober.take_callers().into_iter().any(was_silent) && is_outnumbered {
            // They reach us but we do not reach them, so they see nothing wrong and will never evict us.
            return self.resign_unless_reached(everyone, "it cannot reach nodes that reach it").await;
        }
        let again = async {
            sleep(timing.minority_wait() - timing.suspect_after()).await;
            self.call_roll(everyone.clone(), timing.suspect_after()).await
        };
        let watch = self.node.heartbeat.watch(timing.minority_wait(), was_silent);
        let testimony = self.testimonies(&first.silent, &first.present);
        let (pulse, mut roll, testimony) = futures::join!(watch, again, testimony);
        roll.silent
            .retain(|member| was_silent(member.incarnation) && !self.node.prober.has_answered_late(member));
        if pulse == Pulse::Unknown || self.is_majority(&roll) {
            return;
        }
        let reached: Members =
            roll.silent.extract_if(.., |member| testimony.contains(&(member.clone(), true))).collect();
        if self.weigh(&roll, &reached).is_gt() {
            // The witnesses have a majority, and judge the rest. With one bad link, we have one too once they have.
            if reached.len() > 1 {
                self.resign_unless_reached(everyone, "it cannot reach several nodes that others can").await;
            }
            return;
        }
        let callers = self.node.prober.take_callers();
        let is_called = roll.silent.iter().any(|member| callers.contains(&member.incarnation));
        if pulse == Pulse::Beating || is_called && is_outnumbered {
            self.resign_unless_reached(everyone, "it is cut off from nodes that are alive").await;
        } else {
            self.evict(&roll.silent, "it and half the cluster show no sign of life").await;
        }
    }

    /// A sign of life may come from nodes that woke after the last roll call, so they are called once more.
    async fn resign_unless_reached(&self, everyone: Members, reason: &str) {
        if !self.is_majority(&self.call_roll(everyone, self.node.timing.second_opinion()).await) {
            self.resign(reason).await;
        }
    }

    /// All in one intent, so that when two sides of a partition evict each other, one wins outright.
    async fn evict(&self, members: &[Arc<Member>], reason: &str) {
        self.evict_past(members, members.iter(), reason).await;
    }

    async fn evict_past(
        &self,
        members: &[Arc<Member>],
        unreachable: impl Iterator<Item = &Arc<Member>>,
        reason: &str,
    ) {
        if members.is_empty() {
            return;
        }
        for member in members {
            tracing::warn!(node = member.name, incarnation = %member.incarnation, reason, "evicting a node");
        }
        let evictions = members.iter().map(|member| Change::Evict { member: member.incarnation }).collect();
        self.commit(evictions, unreachable).await;
    }

    async fn resign(&self, reason: &str) {
        tracing::warn!(reason, "this node gives up its membership");
        self.commit(vec![Change::Evict { member: self.me }], self.others(&self.log.current())).await;
    }

    /// Commits without waiting for any of `unreachable` to coordinate. A verdict goes stale, so it is not
    /// pressed for long: the next round decides afresh.
    async fn commit(&self, changes: Vec<Change>, unreachable: impl Iterator<Item = &Arc<Member>>) {
        self.log.suspect(unreachable.map(|member| member.incarnation));
        let outcome = timeout(self.node.timing.dead_cluster_wait(), self.log.commit(changes)).await;
        self.log.suspect([]);
        if let Ok(Err(error)) = outcome {
            tracing::info!(%error, "an eviction was not committed");
        }
    }
}

/// Asks the store something whenever it has been silent. Otherwise an idle node would look blind for good
/// after an outage, or after its last request was cancelled.
async fn look_for_store(env: Env, node: Arc<Membership>) {
    loop {
        env.doze(node.timing.blind_after()).await;
        if node.bucket.silence() > node.timing.probe_interval() {
            let node = node.clone();
            env.spawn(async move { node.heartbeat.store_answers().await });
        }
    }
}
