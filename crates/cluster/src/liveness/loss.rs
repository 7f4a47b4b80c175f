//! Finding the node or the zone that loses packets.
//!
//! By its delay alone, a lost packet looks like a busy process. But it holds up only one connection. So a probe counts as
//! lost only if a later one, on another connection, has overtaken it by far. In a member that is full, one event loop overtakes
//! another too, so that counts only against one that has not said so.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use windlass_catalog::{Ailment, Member};
use windlass_peer::Service;

use super::message::{Finding, Request};
use super::{Liveness, Members, TICKS, address, panel};
use crate::probe::FULL;

/// The second probe follows after this long, and the first then has at least as long again after its answer.
const STEP: Duration = Duration::from_millis(30);
/// How long two probes may both go unanswered.
const LONGEST: Duration = Duration::from_millis(500);
/// A link is lossy if one of this many probes is lost. That takes about 1% of its packets.
pub(super) const PROBES: usize = 40;
const TRIAL: Duration = Duration::from_millis(1200);
/// How many members of a zone speak for it.
const SAMPLE: usize = 5;
const BETWEEN_EXAMINATIONS: Duration = Duration::from_millis(250);

/// What became of a small probe.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Passage {
    Answered { is_full: bool },
    Overtaken,
    Unanswered,
}

impl Liveness {
    /// Takes no detour, since it is the link that is in question.
    pub(super) async fn send_small_probe(&self, member: &Member) -> Passage {
        let (network, to) = (self.node.network.unwatched(), address(member));
        let mut first = pin!(network.call(&to, Service::Probe, Bytes::new()));
        let second = async {
            sleep(STEP).await;
            let sent = Instant::now();
            let has_answered = network.call(&to, Service::Detour, Bytes::new()).await.is_ok();
            // On a full link, the kernel holds a packet back until its connection's last one has passed the queue. That is so each way.
            let lead = self.env.stretch(STEP) + sent.elapsed() * 2;
            for _ in 0..TICKS {
                sleep(lead / TICKS).await;
            }
            has_answered
        };
        tokio::select! {
            biased;
            reply = &mut first => reply.map_or(Passage::Unanswered, |it| Passage::Answered { is_full: it == FULL }),
            overtook = timeout(LONGEST, second) => if overtook == Ok(true) { Passage::Overtaken } else { Passage::Unanswered },
        }
    }

    /// The finding is late if there was no time for all the probes, or they cannot tell.
    async fn try_for_loss(&self, member: &Member) -> Finding {
        let trial = async {
            // This one may have to open the connection.
            let mut is_full = self.send_small_probe(member).await == Passage::Answered { is_full: true };
            for _ in 0..PROBES {
                match self.send_small_probe(member).await {
                    Passage::Answered { is_full: says_so } => is_full |= says_so,
                    Passage::Overtaken if is_full => return Finding::Late,
                    Passage::Overtaken => return Finding::Faulty,
                    Passage::Unanswered => sleep(STEP).await,
                }
            }
            Finding::Sound
        };
        timeout(TRIAL, trial).await.unwrap_or(Finding::Late)
    }

    pub(super) async fn try_all_for_loss(&self, members: &[Arc<Member>]) -> Vec<Finding> {
        join_all(members.iter().map(|it| self.try_for_loss(it))).await
    }

    /// Sidelines the accused, or its whole zone, if this node and a witness lose packets to it and none to each other.
    pub(super) async fn examine(&self, accused: &Arc<Member>) -> Option<()> {
        let mut last = self.examining.try_lock().ok()?;
        let catalog = self.log.current();
        if last.is_some_and(|at| at.elapsed() < BETWEEN_EXAMINATIONS)
            || catalog.is_sidelined(self.me)
            || catalog.ailment(accused.incarnation) == Some(Ailment::Lossy)
        {
            return None;
        }
        let lossy = self.find_lossy(accused).await;
        *last = Some(Instant::now());
        self.sideline(&lossy?, Ailment::Lossy).await.then_some(())
    }

    async fn find_lossy(&self, accused: &Arc<Member>) -> Option<Members> {
        if self.try_for_loss(accused).await != Finding::Faulty {
            return None;
        }
        let catalog = self.log.current();
        let zone = |member: &Arc<Member>| catalog.zone_of(&member.name);
        let own_zone = zone(catalog.member(self.me)?);
        let is_beside_it = |it: &Arc<Member>| {
            it == accused || zone(accused).is_some() && zone(accused) != own_zone && zone(it) == zone(accused)
        };
        let mut suspects: Members = catalog.members().filter(|it| is_beside_it(it)).cloned().collect();
        suspects.sort_by_key(|it| it != accused);
        let sample = &suspects[..suspects.len().min(SAMPLE)];
        let witnesses = panel(&catalog, |it| it.incarnation != self.me && !is_beside_it(it));
        let witness = witnesses.iter().min_by_key(|it| zone(it) == own_zone)?;
        let request = Request::TryForLoss(sample.iter().map(|it| it.incarnation).collect());
        let (own, testimony, between) = futures::join!(
            self.try_all_for_loss(sample),
            self.ask(witness, &request, sample.len(), TRIAL + LONGEST),
            self.try_for_loss(witness)
        );
        let testimony = testimony.filter(|_| between == Finding::Sound)?;
        let is_lossy = |at: &usize| own[*at].min(testimony[*at]) == Finding::Faulty;
        let lossy: Members = (0..sample.len()).filter(is_lossy).map(|at| sample[at].clone()).collect();
        // Half a zone is the worst verdict, since its work would go to the other half.
        let doubtful = (0..sample.len()).filter(|&at| own[at].max(testimony[at]) != Finding::Sound).count();
        let lossy = if !lossy.is_empty() && doubtful * 2 > sample.len() { suspects } else { lossy };
        Some(lossy).filter(|it| !it.is_empty() && self.can_spare(it))
    }

    /// Whether half of the members would be left without these, which can still work after a fashion.
    pub(super) fn can_spare(&self, members: &[Arc<Member>]) -> bool {
        let catalog = self.log.current();
        let left =
            catalog.workers().filter(|it| !catalog.is_sidelined(it.incarnation) && !members.contains(it));
        left.count() * 2 >= catalog.workers().count()
    }
}
