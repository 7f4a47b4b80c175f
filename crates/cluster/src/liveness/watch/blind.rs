//! Evicting the members that the store has long not answered, although it answers this node.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use windlass_base::{HashMap, Incarnation};
use windlass_catalog::Member;

use super::Watch;
use crate::liveness::Members;
use crate::probe::Answer;

/// How many members are asked whether the store is failing them too.
const BLIND_SAMPLE: usize = 32;

#[derive(Default)]
pub(super) struct Blind(HashMap<Incarnation, Spell>);

/// One member's time without the store.
#[derive(Clone)]
struct Spell {
    member: Arc<Member>,
    /// Since when the store has answered this node, and since when promptly.
    since: Instant,
    prompt_since: Option<Instant>,
    reported: Instant,
}

impl Blind {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, member: &Member) -> bool {
        self.0.contains_key(&member.incarnation)
    }

    /// Takes all who now say that they are blind, each with the time of its report, which may be a whole probe's
    /// time-out ago. The store has answered a request of `asked`.
    pub fn hear(&mut self, reports: Vec<(Arc<Member>, Instant)>, asked: Instant, was_prompt: bool) {
        let spell = |(member, reported): (Arc<Member>, Instant)| {
            let earlier = self.0.get(&member.incarnation);
            let since = earlier.map_or(asked, |it| it.since);
            let prompt_since = was_prompt.then(|| earlier.and_then(|it| it.prompt_since).unwrap_or(asked));
            (member.incarnation, Spell { member, since, prompt_since, reported })
        };
        self.0 = reports.into_iter().map(spell).collect();
    }

    pub fn members(&self) -> impl Iterator<Item = &Arc<Member>> {
        self.0.values().map(|spell| &spell.member)
    }

    /// Those that have been blind for so long, however slow the store was for this node.
    pub fn for_at_least(&self, limit: Duration) -> Vec<Arc<Member>> {
        self.longer_than(limit, |spell| Some(spell.since))
    }

    /// Those that have been blind for so long while the store was quick.
    pub fn beside_prompt_store_for(&self, limit: Duration) -> Vec<Arc<Member>> {
        self.longer_than(limit, |spell| spell.prompt_since)
    }

    fn longer_than(&self, limit: Duration, since: fn(&Spell) -> Option<Instant>) -> Vec<Arc<Member>> {
        let is_due = |spell: &&Spell| {
            since(spell).is_some_and(|it| spell.reported.saturating_duration_since(it) >= limit)
        };
        self.0.values().filter(is_due).map(|spell| spell.member.clone()).collect()
    }
}

impl Watch {
    /// Evicts members that have long been unable to use a store that works for us.
    pub(super) async fn judge_blind(&mut self, reports: Vec<(Arc<Member>, Instant)>) {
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
}
