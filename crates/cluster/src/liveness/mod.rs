//! The one service that decides whether a peer is fit to work. Writers, scans and the log only make calls.
//!
//! ```text
//! a call is overdue ─► inquiry ─► a judge reaches the peer ─► calls take a detour through that judge
//!                         │  └──► it does not ─► hearing ─► one entry sidelines the silent, and moves their shards
//!                         └─► a late answer ─► examination for lost packets ─► the same
//! a neighbour is silent ─► roll call ─► a majority evicts it, or a minority gives way
//! sidelined ─► passes a probation ─► reinstated
//!          └─► stays silent ─► evicted
//! ```
//!
//! Sidelining is quick, since it can be taken back and the member keeps its requests and caches. Eviction is slow. The
//! [watch] finds what no call shows, and settles the partitions in which no judge has a majority.

mod eviction;
mod hearing;
mod inquiry;
pub(crate) mod link;
mod loss;
mod message;
mod sidelined;
mod store;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use windlass_base::{Env, Incarnation, Sequence};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Ailment, Catalog, Change, Draft, Limits, Member};
use windlass_log::{CommitError, Log};
use windlass_peer::{Address, CallError, Network, Service};
use windlass_stream::Streams;

use self::link::{Echo, Link};
use self::message::{Finding, Request};
use self::watch::Watch;
use crate::loads::Loads;
use crate::placement::Planner;
use crate::{Membership, detour, probe};

/// How many judges a member turns to, and how many witnesses a judge.
const JUDGES: usize = 3;
/// A wait is counted in this many sleeps. If this node is the one that stalled, that uses up only one.
const TICKS: u32 = 3;

type Members = Vec<Arc<Member>>;

pub(crate) struct Liveness {
    env: Env,
    node: Arc<Membership>,
    log: Log,
    me: Incarnation,
    streams: Streams,
    loads: Arc<Mutex<Loads>>,
    /// Held during a hearing, an examination and a trial of the store, each with when the last one ended.
    hearing: tokio::sync::Mutex<Option<Instant>>,
    examining: tokio::sync::Mutex<Option<Instant>>,
    trying_store: tokio::sync::Mutex<Option<(Instant, bool)>>,
    /// When members have last asked to be sidelined.
    recusals: Mutex<BTreeMap<Incarnation, Instant>>,
    /// When this node last told the judges of a late answer.
    reported: Mutex<Option<Instant>>,
    /// The last result of [`Self::usual_judges`], and the topology that it is for.
    usual_judges: Mutex<Option<(Sequence, Members)>>,
}

impl Liveness {
    /// Runs until `env` is cancelled.
    pub fn start(env: &Env, node: Arc<Membership>, log: Log, streams: Streams, loads: Arc<Mutex<Loads>>) {
        let (hearing, examining, trying_store, recusals, reported, usual_judges) = Default::default();
        let (env, me) = (env.clone(), log.incarnation());
        let this = Arc::new(Self {
            env,
            node,
            log,
            me,
            streams,
            loads,
            hearing,
            examining,
            trying_store,
            recusals,
            reported,
            usual_judges,
        });
        // The network outlives an incarnation.
        let weak = Arc::downgrade(&this);
        let handler = move |request: Bytes| {
            let asked = weak.upgrade().zip(Request::decode(&request).ok());
            async move {
                let Some((this, request)) = asked else { return Bytes::new() };
                this.answer(request).await.unwrap_or_default().encode().into()
            }
        };
        this.node.network.serve(&this.env, Service::Liveness, Arc::new(handler));
        this.node.network.set_judged(true);
        this.env.spawn(Watch::new(this.clone()).run());
        this.env.clone().spawn(async move { this.run().await });
    }

    async fn run(self: &Arc<Self>) {
        futures::join!(
            self.inquire_into_overdue(),
            self.patrol(),
            self.heed_verdicts(),
            self.look_for_store(),
            self.watch_own_store(),
            self.watch_the_blind(),
            self.plead_when_sidelined(),
            self.evict_the_silent(),
        );
    }

    async fn answer(self: &Arc<Self>, request: Request) -> Option<Vec<Finding>> {
        let catalog = self.log.current();
        let member = |id| catalog.member(id).cloned();
        let all = |ids: Vec<_>| ids.into_iter().map(member).collect::<Option<Members>>();
        let is_sound = match request {
            Request::Try { members, patience } => return Some(self.try_all(&all(members)?, patience).await),
            Request::TryForLoss(members) => return Some(self.try_all_for_loss(&all(members)?).await),
            Request::Prepare => {
                self.node.bucket.leave_slow_endpoints(1).await;
                true
            }
            Request::Appeal(id) => self.hear_appeal(&member(id)?).await,
            Request::Examine(id) => self.examine(&member(id)?).await.is_none(),
            Request::TryStore => self.store_works().await,
            Request::Recuse(id) => !self.grant_recusal(member(id)?).await,
            Request::Plead(id) => self.hear_plea(&member(id)?).await,
        };
        Some(vec![Finding::sound_if(is_sound)])
    }

    /// `None` unless the member has given `count` findings in time.
    async fn ask(
        &self,
        to: &Member,
        request: &Request,
        count: usize,
        patience: Duration,
    ) -> Option<Vec<Finding>> {
        let (network, address) = (&self.node.network, address(to));
        let call = network.call_held(&address, Service::Liveness, request.encode().into());
        let Ok(Ok(reply)) = timeout(patience, call).await else {
            network.suspect(&address);
            return None;
        };
        Vec::decode(&reply).ok().filter(|findings| findings.len() == count)
    }

    async fn says_sound(&self, to: &Member, request: Request, patience: Duration) -> bool {
        self.ask(to, &request, 1, patience).await == Some(vec![Finding::Sound])
    }

    fn link(&self, member: &Member) -> Arc<Link> {
        self.node.network.link(&member.peer_address)
    }

    /// Sends a large probe by the way that calls take, unless one is on its way.
    fn probe(&self, member: &Member) -> Arc<Link> {
        let link = self.link(member);
        if link.lock().begin_probe() {
            let (network, to, link) = (self.node.network.unwatched(), address(member), link.clone());
            let (via, began, longest) =
                (link.lock().via.clone(), Instant::now(), self.node.timing.longest_allowance());
            self.env.spawn(async move {
                let call = detour::call_by(&*network, via.as_ref(), &to, Service::Probe, probe::large_ping());
                let echo = match timeout(longest, call).await {
                    Ok(Ok(answer)) => {
                        link.lock().is_blind = probe::says_blind(&answer);
                        Echo::Answered
                    }
                    Ok(Err(CallError::NotSent(_))) => Echo::Refused,
                    _ => Echo::Lost,
                };
                if link.lock().via == via {
                    link.lock().end_probe(echo, began.elapsed());
                    link.probed.notify_waiters();
                }
            });
        }
        link
    }

    /// Whether a member answers a probe within `patience`.
    async fn reaches(&self, member: &Member, patience: Duration) -> bool {
        let (began, link) = (Instant::now(), self.probe(member));
        let mut outcome = std::pin::pin!(async {
            loop {
                let probed = link.probed.notified();
                let has_answered = link.lock().has_answered_since(began);
                if has_answered || link.lock().is_refused() {
                    return has_answered;
                }
                probed.await;
            }
        });
        for _ in 0..TICKS {
            if let Ok(has_answered) = timeout(patience / TICKS, &mut outcome).await {
                return has_answered;
            }
            self.probe(member);
        }
        false
    }

    /// How long a member may be silent, unless it has earned more.
    fn patience(&self) -> Duration {
        self.env.stretch(self.node.timing.sideline_after())
    }

    /// The judges to whom this node turns about `suspect`. It may be one itself.
    fn judges(&self, catalog: &Catalog, suspect: Incarnation) -> Members {
        panel(catalog, |it| it.incarnation != suspect && !self.link(it).lock().seems_silent(self.patience()))
    }

    /// The judges while no member is in doubt. Every member asks twice a second, and finding them takes a look at all.
    fn usual_judges(&self, catalog: &Catalog) -> Members {
        let (mut known, topology) = (self.usual_judges.lock(), catalog.topology_sequence());
        known.take_if(|it| it.0 != topology);
        known.get_or_insert_with(|| (topology, panel(catalog, |_| true))).1.clone()
    }

    /// The catalog as it would be with these members sidelined.
    fn without(&self, members: &[Arc<Member>]) -> Catalog {
        let marks: Vec<_> =
            members.iter().map(|it| Change::sideline(it.incarnation, Ailment::Silent)).collect();
        let mut nothing = |_| None;
        let mut draft = Draft::new(&self.log.current(), Limits::default(), &mut nothing);
        draft.admit(Some(self.me), &marks.into());
        draft.catalog().clone()
    }

    /// Sidelines members, and moves their shards in the same entry. Returns whether that was committed.
    async fn sideline(&self, members: &[Arc<Member>], ailment: Ailment) -> bool {
        let names: Vec<_> = members.iter().map(|it| it.name.as_str()).collect();
        tracing::warn!(nodes = names.join(","), reason = ailment.as_str(), "taking all work off nodes");
        let marks: Vec<_> = members.iter().map(|it| Change::sideline(it.incarnation, ailment)).collect();
        let moves = Planner::new(&self.without(members), &self.loads.lock()).rescue();
        let commit = async {
            match self.log.commit([&marks[..], &moves].concat()).await {
                // Another judge was first, or a shard has moved. The steward sees to what is left.
                Err(CommitError::Refused(_)) if !moves.is_empty() => self.log.commit(marks).await,
                outcome => outcome,
            }
        };
        let mut catalogs = self.log.subscribe_topology();
        let is_done = |catalog: &Arc<Catalog>| {
            members.iter().all(|it| catalog.ailment(it.incarnation) == Some(ailment))
        };
        self.log.suspect(members.iter().map(|it| it.incarnation));
        let is_committed = tokio::select! {
            biased;
            is_done = async { catalogs.wait_for(is_done).await.is_ok() } => is_done,
            outcome = timeout(self.node.timing.suspect_after(), commit) => matches!(outcome, Ok(Ok(_))),
        };
        self.log.suspect([]);
        let help = "Times that this node had the work taken off others";
        self.env.metrics().counter("sidelinings", help).inc_by(is_committed.into());
        is_committed
    }
}

fn address(member: &Member) -> Address {
    member.peer_address.as_str().into()
}

/// A few members that are unlikely to fail together: the oldest of each zone, and then some that joined far apart.
fn panel(catalog: &Catalog, is_fit: impl Fn(&Arc<Member>) -> bool) -> Members {
    let fit = catalog.members().filter(|it| !catalog.is_sidelined(it.incarnation) && is_fit(it));
    let (workers, others): (Vec<_>, Vec<_>) = fit.partition(|it| catalog.takes_work(it));
    let mut zones = BTreeSet::new();
    let elders = workers.iter().filter(|it| zones.insert(catalog.zone_of(&it.name)));
    let apart = workers.iter().step_by(workers.len().div_ceil(JUDGES).max(1));
    let mut seen = BTreeSet::new();
    let all = elders.chain(apart).chain(&workers).chain(&others);
    all.filter(|it| seen.insert(it.incarnation)).take(JUDGES).map(|&it| it.clone()).collect()
}
