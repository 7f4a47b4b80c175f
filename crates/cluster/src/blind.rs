//! Timing the members that the store does not answer, although it answers this node.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use windlass_base::{HashMap, Incarnation};
use windlass_catalog::Member;

#[derive(Default)]
pub(crate) struct Blind(HashMap<Incarnation, Spell>);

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
