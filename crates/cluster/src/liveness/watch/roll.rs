//! Calling the roll, weighing the sides, and asking witnesses about those who are missing.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use windlass_base::Incarnation;
use windlass_catalog::{Catalog, Member};

use crate::liveness::{JUDGES, Liveness, Members, address};
use crate::probe::{Answer, Pong};

/// How many suspects one witness is asked to try. It may have to connect to each, while it has other work.
pub(super) const ASKED_OF_ONE: usize = 8;
/// The roll is first called for this many of the members that joined just before, and as many from all over the cluster.
/// Calling everybody takes a connection to each, which may be what a struggling cluster cannot bear.
const FIRST_ROLL: usize = 6;

/// The other members, by how they answered.
#[derive(Default)]
pub(super) struct Roll {
    pub present: Members,
    pub silent: Members,
    pub gone: Members,
}

/// What one side counts for: its number. But query nodes can do no work by themselves, so any side with another member
/// outweighs them.
pub(crate) fn votes<'a>(catalog: &Catalog, side: impl IntoIterator<Item = &'a Arc<Member>>) -> (bool, usize) {
    side.into_iter()
        .fold((false, 0), |(can_work, count), it| (can_work || !catalog.is_query_node(it), count + 1))
}

impl Liveness {
    pub(in crate::liveness) fn others<'a>(
        &self,
        catalog: &'a Catalog,
    ) -> impl Iterator<Item = &'a Arc<Member>> + use<'a> {
        let me = self.me;
        let earlier = catalog.members().rev().filter(move |member| member.incarnation < me);
        earlier.chain(catalog.members().rev().filter(move |member| member.incarnation > me))
    }

    /// How this node, those who are `present` and any `more` compare to the silent. Members proved dead do not count.
    pub(super) fn weigh(&self, Roll { present, silent, .. }: &Roll, more: &[Arc<Member>]) -> Ordering {
        let catalog = self.log.current();
        votes(&catalog, present.iter().chain(more).chain(catalog.member(self.me)))
            .cmp(&votes(&catalog, silent))
    }

    pub(super) fn is_majority(&self, roll: &Roll) -> bool {
        self.weigh(roll, &[]).is_gt()
    }

    /// Calls a sample of the members, and the rest too if any but the suspects are slow to answer. A rack may then have
    /// been cut off, or this node.
    pub(super) async fn take_roll(&self, catalog: &Catalog, suspects: &BTreeSet<Incarnation>) -> Roll {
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

    pub(super) async fn call_roll(&self, members: Members, patience: Duration) -> Roll {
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

    /// Shares the accused out among the `present`, from the first on.
    pub(super) async fn testimonies(&self, accused: &Members, present: &Members) -> Vec<(Arc<Member>, bool)> {
        let mut witnesses = present.iter().cycle().cloned();
        let ask = |some| self.testimony(some, witnesses.by_ref().take(JUDGES.min(present.len())).collect());
        join_all(accused.chunks(ASKED_OF_ONE).map(ask).collect::<Vec<_>>()).await.concat()
    }

    /// Whether a witness reached each of `accused`. Empty if no witness answered.
    async fn testimony(&self, accused: &[Arc<Member>], witnesses: Members) -> Vec<(Arc<Member>, bool)> {
        let reports = self.reports_on(accused, &witnesses).await;
        let reached = |index: usize| reports.iter().map(|pong| pong.reached[index]).max();
        accused.iter().enumerate().filter_map(|(index, it)| Some((it.clone(), reached(index)?))).collect()
    }

    pub(super) async fn reports_on(&self, accused: &[Arc<Member>], witnesses: &Members) -> Vec<Pong> {
        let ask = Vec::from_iter(accused.iter().map(|member| address(member)));
        let answers = self.node.prober.roll_call(witnesses, &ask, self.node.timing.witness_patience()).await;
        answers.into_iter().filter_map(Answer::into_pong).collect()
    }
}
