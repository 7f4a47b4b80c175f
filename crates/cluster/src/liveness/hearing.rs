//! What a judge does about an appeal: find all who are silent, and sideline them together.
//!
//! It calls the whole roll, since work must not go to a member that failed with the accused. A verdict takes the word of
//! every witness that replies, and answers from half of the roll. So a node or a zone that is cut off sidelines nobody.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, sleep_until};
use windlass_base::{HashSet, Hasher, Incarnation};
use windlass_catalog::{Ailment, Catalog, Member};

use super::message::{Finding, Request};
use super::watch::roll::votes;
use super::{Liveness, Members, panel};

/// A larger cluster is judged by a sample, to which the judges can keep connections.
const MAX_ROLL: usize = 256;
/// The silent get this many times as long as half of the roll took.
const SLOWNESS_ALLOWED: u32 = 4;
/// Patience grows to this many times its first value at most.
const MOST_PATIENCE: u32 = 14;
/// A judge whose threads run or wait for this share of its cores' time takes the cluster to be short of CPU.
const PRESSED: f64 = 0.5;

/// The members that are not sidelined, or a sample of them that has `first`.
pub(super) fn roll(catalog: &Catalog, first: Incarnation) -> Members {
    let mut members: Members =
        catalog.members().filter(|it| !catalog.is_sidelined(it.incarnation)).cloned().collect();
    if members.len() > MAX_ROLL {
        members.sort_by_cached_key(|it| {
            (it.incarnation != first, catalog.is_query_node(it), Hasher::default().hash_one(&it.name))
        });
        members.truncate(MAX_ROLL);
    }
    members
}

impl Liveness {
    /// How long this member may be silent.
    pub(super) fn allowance(&self, member: &Member) -> Duration {
        self.link(member).lock().earned().clamp(self.patience(), self.patience() * MOST_PATIENCE)
    }

    /// Returns whether this node could pass calls on to the accused.
    pub(super) async fn hear_appeal(self: &Arc<Self>, accused: &Arc<Member>) -> bool {
        if !self.reaches(accused, self.allowance(accused) / 5).await {
            let (this, id) = (self.clone(), accused.incarnation);
            self.env.spawn(async move {
                let Ok(mut last) = this.hearing.try_lock() else { return };
                if let Some(last) = *last {
                    sleep_until(last + this.patience() / 2).await;
                }
                if let Some(silent) = this.find_silent(id).await.filter(|it| !it.is_empty()) {
                    this.sideline(&silent, Ailment::Silent).await;
                }
                *last = Some(Instant::now());
            });
            if !self.reaches(accused, self.patience()).await {
                return false;
            }
        }
        // Of a member that has many probes waiting, some answer is always just arriving. It is no nearer through this node.
        let link = self.link(accused);
        let evidence = link.lock();
        evidence.via.is_none() && evidence.last_took <= self.patience() * 2
    }

    pub(super) async fn try_all(&self, members: &[Arc<Member>], patience: Duration) -> Vec<Finding> {
        let patience = patience.min(self.node.timing.dead_cluster_wait());
        let answers = join_all(members.iter().map(|it| self.reaches(it, patience))).await;
        let finding = |(member, has_answered): (&Arc<Member>, bool)| {
            let (link, allowance) = (self.link(member), self.allowance(member));
            match link.lock().stall() {
                stall if has_answered || stall < patience / 2 => Finding::Sound,
                stall if allowance > self.patience() && stall < allowance => Finding::Late,
                _ => Finding::Faulty,
            }
        };
        members.iter().zip(answers).map(finding).collect()
    }

    /// For each of `members`, the mildest finding of this node and of the witnesses. `None` if none of those replied.
    pub(super) async fn try_with(
        &self,
        witnesses: &Members,
        members: &Members,
        patience: Duration,
    ) -> Option<Vec<Finding>> {
        let request = Request::Try { members: members.iter().map(|it| it.incarnation).collect(), patience };
        let testimonies = witnesses.iter().map(|it| self.ask(it, &request, members.len(), patience * 2));
        let (own, testimonies) = futures::join!(self.try_all(members, patience), join_all(testimonies));
        let testimonies: Vec<_> = testimonies.into_iter().flatten().collect();
        let mildest = |(at, own)| testimonies.iter().map(|it| it[at]).fold(own, Ord::min);
        (witnesses.is_empty() || !testimonies.is_empty())
            .then(|| own.into_iter().enumerate().map(mildest).collect())
    }

    async fn find_silent(self: &Arc<Self>, accused: Incarnation) -> Option<Members> {
        let (catalog, began, demand) = (self.log.current(), Instant::now(), self.env.cpu_demand());
        let mut others = roll(&catalog, accused);
        others.retain(|it| it.incarnation != self.me);
        if catalog.is_sidelined(self.me) || catalog.is_sidelined(accused) {
            return None;
        }
        others.iter().for_each(|it| drop(self.probe(it)));
        let is_present = |it: &Arc<Member>| self.link(it).lock().has_answered_since(began);
        let against_rest = |missing: &Members| {
            let rest = others.iter().filter(|it| !missing.contains(it)).chain(catalog.member(self.me));
            votes(&catalog, missing).cmp(&votes(&catalog, rest))
        };
        let missing = loop {
            sleep(self.patience() / 10).await;
            let missing: Members = others.iter().filter(|it| !is_present(it)).cloned().collect();
            if against_rest(&missing).is_le() {
                break missing;
            } else if began.elapsed() > self.patience() * 4 {
                return None;
            }
        };
        let mut patience = self.patience().max(began.elapsed() * SLOWNESS_ALLOWED);
        // Either half of an even split may decide, and the log takes the first verdict. That should be the steward's side.
        if against_rest(&missing).is_eq() && missing.iter().any(|it| catalog.is_steward(it.incarnation)) {
            patience *= 2;
        }
        let witnesses = panel(&catalog, |it| it.incarnation != self.me && is_present(it));
        if missing.is_empty() || witnesses.is_empty() && others.len() > 1 {
            return None;
        }
        let forewarning = async {
            sleep(patience / 4).await;
            self.forewarn(&catalog, missing.iter().filter(|it| !is_present(it)).cloned().collect());
            std::future::pending().await
        };
        let findings = tokio::select! { biased; found = self.try_with(&witnesses, &missing, patience) => found?, never = forewarning => never };
        let is_pressed = self.env.cpu_demand().saturating_sub(demand) > began.elapsed().mul_f64(PRESSED);
        let finding = |member: &Arc<Member>| {
            missing
                .iter()
                .position(|it| it.incarnation == member.incarnation)
                .map_or(Finding::Sound, |at| findings[at])
        };

        // Several machines do not fall silent together for being slow, so a zone has earned no patience.
        let zone = |member: &Arc<Member>| catalog.zone_of(&member.name);
        let heard = others.iter().filter(|it| finding(it) == Finding::Sound).chain(catalog.member(self.me));
        let heard: HashSet<_> = heard.map(zone).chain([None]).collect();
        let is_lost_with_zone = |member: &Arc<Member>| {
            !heard.contains(&zone(member))
                && missing.iter().filter(|it| zone(it) == zone(member)).nth(1).is_some()
        };
        // Each verdict adds to the others' load, and if load was its cause, the next would follow.
        let earlier =
            catalog.sidelined().filter_map(|it| catalog.member(it.0)).filter(|it| heard.contains(&zone(it)));
        let caution = (1u32 << (earlier.count() + usize::from(is_pressed)).min(4)).min(MOST_PATIENCE);
        let is_lost_alone = |member: &Arc<Member>| {
            finding(member) == Finding::Faulty
                && self.link(member).lock().stall() >= self.threshold(&catalog, member) * caution
        };
        let now = self.log.current();
        let open = now.members().filter(|it| !now.is_sidelined(it.incarnation));
        Some(open.filter(|it| is_lost_with_zone(it) || is_lost_alone(it)).cloned().collect())
    }

    /// If a whole zone is missing, has those who would take over find the store's living processes meanwhile.
    fn forewarn(self: &Arc<Self>, catalog: &Catalog, missing: Members) {
        let Some(zone) = missing.first().and_then(|it| catalog.zone_of(&it.name)) else { return };
        if roll(catalog, self.me).iter().any(|it| catalog.is_in(&it.name, zone) && !missing.contains(it)) {
            return;
        }
        let after = self.without(&missing);
        let homes = after.homes().into_iter().flat_map(|it| it.members).filter_map(|it| after.member(it));
        for member in
            homes.chain(after.successors().next()).chain(after.coordinator().and_then(|it| after.member(it)))
        {
            let (this, member) = (self.clone(), member.clone());
            self.env.spawn(async move {
                this.says_sound(&member, Request::Prepare, this.node.timing.suspect_after()).await
            });
        }
    }

    /// Writes wait for a writer or the coordinator, so a long failure timeout spares only the others.
    fn threshold(&self, catalog: &Catalog, member: &Member) -> Duration {
        let holds_up_writes = catalog.coordinator() == Some(member.incarnation)
            || catalog.streams().any(|it| it.writer() == member.incarnation);
        if holds_up_writes { self.patience() } else { self.env.stretch(self.node.timing.owner_patience()) }
    }
}
