//! What any member does about a peer whose replies are overdue: probe it, appeal to the judges, and take a detour.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};
use windlass_base::HashMap;
use windlass_catalog::{Ailment, Member};
use windlass_peer::Service;

use super::link::{LEAST_QUIET, MOST_QUIET, SLOWNESS_ALLOWED};
use super::message::Request;
use super::{Liveness, Members, address, hearing};
use crate::probe;

/// TCP sends a lost packet again after 200 ms at the earliest.
const AS_IF_LOST: Duration = Duration::from_millis(150);
/// In a busy cluster every answer is late, and a judge examines only a few members a second. So all the members together
/// report one late answer in this time at most.
const BETWEEN_REPORTS: Duration = Duration::from_millis(20);
/// How long calls go through a peer before the link itself is tried again.
const DETOUR: Duration = Duration::from_secs(5);
/// How often the judges of different zones probe each other, whether or not there are calls between them.
const PATROL_EVERY: Duration = Duration::from_millis(100);
/// How often a connection that a hearing needs is used, so that it is not closed as idle, and how many at once.
const KEEP_ALIVE: Duration = Duration::from_secs(70);
const KEPT_ALIVE_AT_ONCE: usize = 4;
const LOOK_EVERY: Duration = Duration::from_secs(1);

impl Liveness {
    pub(super) async fn inquire_into_overdue(self: &Arc<Self>) {
        loop {
            let overdue = self.node.network.overdue().await;
            let catalog = self.log.current();
            for member in catalog.members().filter(|it| overdue.contains(it.peer_address.as_str())) {
                let (this, member, link) = (self.clone(), member.clone(), self.link(member));
                if member.incarnation != self.me
                    && !std::mem::replace(&mut link.lock().is_under_inquiry, true)
                {
                    self.env.spawn(async move {
                        this.inquire(&member).await;
                        this.give_respite(&member).await;
                        link.lock().is_under_inquiry = false;
                    });
                }
            }
        }
    }

    /// Judges give none, so a member that dies meanwhile is found as soon as ever.
    async fn give_respite(&self, member: &Member) {
        let catalog = self.log.current();
        let respite = self.link(member).lock().respite(catalog.members().len());
        if respite > LEAST_QUIET && self.usual_judges(&catalog).iter().all(|it| it.incarnation != self.me) {
            drop(catalog);
            sleep(self.env.jitter(respite)).await;
        }
    }

    /// How long a probe is waited for before others are troubled: twice as long as a slow member has lately taken. Were it
    /// less, every node of a busy cluster would appeal about every other, and the judges would have time for nothing else.
    fn head_start(&self, member: &Member) -> Duration {
        let slowest = self.link(member).lock().slowness();
        (slowest * 2).clamp(self.patience() / 5, self.allowance(member))
    }

    async fn inquire(self: &Arc<Self>, member: &Arc<Member>) {
        let (began, link) = (Instant::now(), self.link(member));
        if self.reaches(member, self.head_start(member)).await {
            return self.report_if_late(member, began);
        }
        let (patience, judges) = (self.patience(), self.judges(&self.log.current(), member.incarnation));
        let appeal = async |judge: Arc<Member>| {
            let reaches = self.says_sound(&judge, Request::Appeal(member.incarnation), patience * 3).await;
            (reaches && judge.incarnation != self.me).then_some(judge)
        };
        let mut appeals: FuturesUnordered<_> = judges.into_iter().map(appeal).collect();
        let first_helper = async {
            loop {
                if let found @ Some(_) = appeals.next().await?.filter(|it| self.link(it).lock().via.is_none())
                {
                    return found;
                }
            }
        };
        // A busy peer answers in turn, and the judge may only have been earlier in its queue.
        let helper_with_lead = async {
            let (appealed, helper) = (Instant::now(), first_helper.await?);
            if !link.lock().has_answered_since(began) {
                self.reaches(member, appealed.elapsed() * SLOWNESS_ALLOWED).await;
            }
            Some(helper)
        };
        let (helper, _) = futures::join!(helper_with_lead, self.reaches(member, self.allowance(member)));
        if link.lock().has_answered_since(began) {
            return self.report_if_late(member, began);
        }
        let is_stalled = link.lock().stall() >= patience;
        match helper.filter(|_| is_stalled) {
            Some(helper) => {
                self.take_detour(member, &helper);
                self.report(member);
            }
            None if self.log.current().is_sidelined(member.incarnation) => sleep(MOST_QUIET).await,
            None => sleep(patience / 5).await,
        }
    }

    fn report_if_late(self: &Arc<Self>, member: &Member, asked: Instant) {
        let pause = BETWEEN_REPORTS * self.log.current().members().len() as u32;
        let mut reported = self.reported.lock();
        if asked.elapsed() >= AS_IF_LOST && reported.is_none_or(|at| at.elapsed() >= pause) {
            *reported = Some(Instant::now());
            self.report(member);
        }
    }

    /// Has the judges see whether a member loses packets.
    fn report(self: &Arc<Self>, member: &Member) {
        let (this, member) = (self.clone(), member.incarnation);
        self.env.spawn(async move {
            let (judges, patience) =
                (this.judges(&this.log.current(), member), this.node.timing.dead_cluster_wait());
            join_all(judges.iter().map(|it| this.says_sound(it, Request::Examine(member), patience))).await
        });
    }

    pub(super) fn take_detour(self: &Arc<Self>, member: &Arc<Member>, helper: &Member) {
        let (this, member, link) = (self.clone(), member.clone(), self.link(member));
        let had_one = link.lock().via.is_some();
        link.lock().reroute(Some(address(helper)));
        link.give_up();
        if had_one {
            return;
        }
        tracing::warn!(
            to = member.name,
            via = helper.name,
            "a node does not answer this one; calls to it go through another"
        );
        self.env
            .metrics()
            .counter("detours", "Times that this node began to call a peer through another")
            .inc();
        self.env.spawn(async move {
            let (network, to) = (this.node.network.unwatched(), address(&member));
            while link.lock().via.is_some() {
                sleep(DETOUR).await;
                let probe = timeout(MOST_QUIET, network.call(&to, Service::Probe, probe::large_ping())).await;
                if matches!(probe, Ok(Ok(_))) || this.log.current().has_departed(member.incarnation) {
                    link.lock().reroute(None);
                }
            }
        });
    }

    /// Gives up the calls that wait for a member, or go through one, as soon as it is sidelined or has departed.
    pub(super) async fn heed_verdicts(&self) {
        let (mut catalogs, mut trusted) = (self.log.subscribe_topology(), HashMap::default());
        let mut known_lossy = 0;
        loop {
            let catalog = catalogs.borrow_and_update().clone();
            let mut now: HashMap<_, _> = catalog.members().map(|it| (it.incarnation, it.clone())).collect();
            catalog.sidelined().for_each(|(member, _)| _ = now.remove(&member));
            let before = std::mem::replace(&mut trusted, now);
            for (id, member) in before.iter().filter(|(id, _)| !trusted.contains_key(*id)) {
                self.node.network.abandon(&member.peer_address, catalog.has_departed(*id));
            }
            let lossy = catalog.sidelined().filter(|it| it.1 == Ailment::Lossy).count();
            let is_about_loss = std::mem::replace(&mut known_lossy, lossy) != lossy;
            // Some of the store's processes may share their fault.
            if is_about_loss || catalog.sidelined().filter(|it| before.contains_key(&it.0)).count() > 1 {
                let (bucket, probes) =
                    (self.node.bucket.clone(), if is_about_loss { super::loss::PROBES } else { 1 });
                self.env.spawn(async move { bucket.leave_slow_endpoints(probes).await });
            }
            drop(catalog);
            if catalogs.changed().await.is_err() {
                return;
            }
        }
    }

    /// Keeps open the connections that a hearing needs, and has the judges watch the links between the zones.
    pub(super) async fn patrol(&self) {
        loop {
            let abroad: Members = {
                let catalog = self.log.current();
                let judges = self.usual_judges(&catalog);
                let own_seat = judges.iter().find(|it| it.incarnation == self.me);
                let wanted =
                    if own_seat.is_some() { hearing::roll(&catalog, self.me) } else { judges.clone() };
                let idle = wanted.iter().filter(|it| it.incarnation != self.me);
                let idle = idle.filter(|it| self.link(it).lock().since_last_probe() > KEEP_ALIVE);
                idle.take(KEPT_ALIVE_AT_ONCE).for_each(|it| drop(self.probe(it)));
                let own = own_seat.and_then(|me| catalog.zone_of(&me.name));
                judges
                    .iter()
                    .filter(|it| own.is_some() && catalog.zone_of(&it.name) != own)
                    .cloned()
                    .collect()
            };
            if abroad.is_empty() {
                self.env.doze(LOOK_EVERY).await;
                continue;
            }
            for _ in 0..LOOK_EVERY.div_duration_f64(PATROL_EVERY) as u32 {
                abroad.iter().for_each(|it| self.node.network.suspect(&address(it)));
                sleep(PATROL_EVERY).await;
            }
        }
    }
}
