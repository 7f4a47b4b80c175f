//! Settling a partition: what a node does that reaches no majority, and how a majority shows it that it is alive.
//!
//! A minority evicts the silent rest unless one of them writes the heartbeat. The majority's own verdict may take
//! far longer than that wait, since it gives time to slow members and to many that are silent together.

use std::convert::Infallible;
use std::sync::Arc;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use windlass_base::Incarnation;
use windlass_catalog::{Catalog, Member};

use super::roll::{Roll, votes};
use crate::heartbeat::Pulse;
use crate::liveness::{Liveness, Members};

/// How many members are called before all are.
const SAMPLE: usize = 12;

impl Liveness {
    /// Either we are cut off, and a majority is about to evict us, or the others are dead.
    pub(super) async fn judge_in_minority(&self, first: Roll) {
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

    /// Runs beside a round of the watch, and does nothing unless that is overdue. Only a majority writes, or both
    /// sides of an even split would give way.
    pub(super) async fn show_life(&self) -> Infallible {
        let Self { env, node, log, me, .. } = self;
        let me = *me;
        sleep(node.timing.suspect_after()).await;
        let catalog = log.current();
        let (steward, others): (Vec<_>, Vec<_>) = (
            catalog.steward().cloned().into_iter().collect(),
            catalog.members().filter(|it| it.incarnation != me).cloned().collect(),
        );
        if !catalog.is_sidelined(me)
            && !self.missing(&steward).await.is_empty()
            && self.is_in_majority(&catalog, others).await
        {
            loop {
                futures::join!(node.heartbeat.beat(me, env.random()), sleep(node.timing.second_opinion()));
            }
        }
        std::future::pending().await
    }

    async fn is_in_majority(&self, catalog: &Catalog, mut others: Vec<Arc<Member>>) -> bool {
        // At random, since zones that join in turn could make an evenly spaced sample all of one zone.
        others.sort_by_cached_key(|it| (catalog.is_query_node(it), self.env.random()));
        if others.get(SAMPLE).is_some_and(|it| !catalog.is_query_node(it))
            && self.missing(&others[..SAMPLE]).await.len() <= 1
        {
            return true;
        }
        let missing = self.missing(&others).await;
        votes(catalog, &missing) < votes(catalog, catalog.members().filter(|it| !missing.contains(it)))
    }

    /// Those that do not answer promptly. None is given more time for having been slow.
    async fn missing(&self, members: &[Arc<Member>]) -> Vec<Arc<Member>> {
        let patience = self.node.timing.second_opinion();
        let call = |member| {
            timeout(patience, self.node.prober.roll_call(std::slice::from_ref(member), &[], patience))
        };
        let answers = join_all(members.iter().map(call)).await;
        let is_present =
            answers.into_iter().map(|it| it.into_iter().flatten().any(|it| it.into_pong().is_some()));
        members.iter().zip(is_present).filter(|it| !it.1).map(|it| it.0.clone()).collect()
    }
}
