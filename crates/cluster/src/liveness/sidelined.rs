//! The two ways off the sidelines: back to work after a probation, or out of the cluster after a long silence.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use windlass_catalog::{Ailment, Catalog, Change, Member};

use super::eviction::MANY_SILENT;
use super::loss::Passage;
use super::message::{Finding, Request};
use super::{Liveness, Members, panel};

/// A probation is this many probes, of which none may be lost. It is long, or the shards of an overloaded member, which
/// answers now and then, would go back and forth.
const PROBES: u32 = 128;
const BETWEEN_PROBES: Duration = Duration::from_millis(50);
const BETWEEN_PLEAS: Duration = Duration::from_millis(500);

/// Whether the steward has a witness with which to judge the sidelined. If so, their watchers leave them to it.
pub(super) fn are_left_to_steward(catalog: &Catalog) -> bool {
    catalog.members().len() >= catalog.sidelined().count() + 2
        && catalog.steward().is_some_and(|it| !catalog.is_sidelined(it.incarnation))
}

impl Liveness {
    /// Waits for a catalog of which `holds` is true.
    async fn once(&self, holds: impl Fn(&Catalog) -> bool) -> Option<Arc<Catalog>> {
        self.log.subscribe_topology().wait_for(|it| holds(it)).await.ok().map(|it| it.clone())
    }

    pub(super) async fn plead_when_sidelined(&self) {
        while let Some(catalog) = self.once(|it| it.is_sidelined(self.me)).await {
            let is_in_doubt = catalog.ailment(self.me) == Some(Ailment::Storeless) || self.misses_store();
            if !is_in_doubt || self.store_works().await {
                let zone = |member: &Arc<Member>| catalog.zone_of(&member.name);
                let own_zone = catalog.member(self.me).and_then(zone);
                let mut judges = panel(&catalog, |_| true);
                if judges.iter().any(|it| zone(it) != own_zone) {
                    judges.retain(|it| zone(it) != own_zone);
                }
                match judges.get(self.env.random() as usize % judges.len().max(1)) {
                    Some(judge) => {
                        _ = self.says_sound(judge, Request::Plead(self.me), BETWEEN_PROBES * PROBES * 2).await
                    }
                    None => _ = self.log.commit(Change::reinstate(self.me)).await,
                }
                // No entry is pushed through a link that is down.
                let _ = self.log.fresh().await;
            }
            sleep(self.env.jitter(BETWEEN_PLEAS)).await;
        }
    }

    pub(super) async fn hear_plea(&self, member: &Arc<Member>) -> bool {
        let probation = async {
            for _ in 0..PROBES {
                let (passage, ()) = futures::join!(self.send_small_probe(member), sleep(BETWEEN_PROBES));
                if passage == Passage::Overtaken {
                    // Lost packets may have passed for silence, and then clients are still sent there.
                    self.examine(member).await;
                }
                if !matches!(passage, Passage::Answered { .. })
                    || !self.log.current().is_sidelined(member.incarnation)
                {
                    return false;
                }
            }
            true
        };
        self.reaches(member, self.node.timing.suspect_after()).await
            && probation.await
            && self.log.commit(Change::reinstate(member.incarnation)).await.is_ok()
            && {
                tracing::info!(node = member.name, "a node may work again");
                true
            }
    }

    /// The steward alone does this. A zone has many watchers, and each of them would call the roll.
    pub(super) async fn evict_the_silent(&self) {
        let timing = self.node.timing;
        let is_due = |it: &Catalog| {
            it.sidelined().next().is_some() && it.is_steward(self.me) && are_left_to_steward(it)
        };
        while let Some(catalog) = self.once(is_due).await {
            let mut silent: Members =
                catalog.sidelined().filter_map(|it| catalog.member(it.0)).cloned().collect();
            let limit = timing.suspect_after()
                + if silent.len() > MANY_SILENT {
                    timing.longest_allowance()
                } else {
                    timing.probe_interval()
                };
            let pause = sleep(timing.sideline_after() * 2);
            self.try_all(&silent, timing.sideline_after()).await;
            silent.retain(|member| {
                let link = self.link(member);
                let evidence = link.lock();
                evidence.silence() >= limit + evidence.earned().min(timing.longest_allowance())
            });
            let witnesses = self.judges(&catalog, self.me);
            if !silent.is_empty()
                && !witnesses.is_empty()
                && let Some(findings) = self.try_with(&witnesses, &silent, timing.second_opinion()).await
            {
                let dead = silent.iter().zip(findings).filter(|it| it.1 != Finding::Sound);
                let dead = Vec::from_iter(dead.map(|it| it.0.clone()));
                self.evict(&dead, "neither we nor witnesses can reach it").await;
            }
            pause.await;
        }
    }
}
