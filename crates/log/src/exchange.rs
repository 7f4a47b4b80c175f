//! Getting one batch judged: sending it, and telling a member that is slow from one that is silent.
//!
//! One that is only slow is left alone. A resend would add to its work, and a successor would have the same backlog
//! and none of the tables in memory, so the role would never come to rest.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use windlass_base::Incarnation;
use windlass_catalog::wire::Wire;
use windlass_catalog::{Catalog, Intent, Member};
use windlass_peer::Service;

use crate::LogError;
use crate::message::{Ask, Batch, Header, Outcome, Reply, Request};
use crate::outbox::Lane;
use crate::replica::Replica;
use crate::route::Route;

/// A member that has not replied for this long is asked whether it is there, and has as long again to say so.
const COORDINATOR_PATIENCE: Duration = Duration::from_millis(300);
const GATHERER_PATIENCE: Duration = Duration::from_millis(200);
/// How long a member may take if it shows meanwhile that it is alive. By then a batch has left its queue.
const BUSY_PATIENCE: Duration = Duration::from_millis(3500);
/// A coordinator that committed this recently is alive, whatever became of our batch.
const SIGN_OF_LIFE: Duration = Duration::from_millis(200);
/// A read of the tail that takes this long shows that the store is the likelier cause of a silence.
const SLOW_READ: Duration = Duration::from_millis(300);
/// The entry that moves the role may be the one that grants our batch, with the reply just behind it.
const REPLY_GRACE: Duration = Duration::from_millis(25);
const RESEND_AFTER: Duration = Duration::from_millis(20);

/// The last signs of life, which all batches in flight share.
#[derive(Default)]
pub(crate) struct Hearing {
    last: Mutex<Option<(Incarnation, Instant)>>,
    /// Held while a member is asked whether it is there.
    asking: tokio::sync::Mutex<()>,
}

impl Hearing {
    fn note(&self, member: &Member) {
        *self.last.lock() = Some((member.incarnation, Instant::now()));
    }

    fn last_from(&self, member: &Member) -> Option<Instant> {
        self.last.lock().filter(|&(who, _)| who == member.incarnation).map(|(_, at)| at)
    }
}

impl Replica {
    /// Sends a batch once, as of `catalog`. `None` means that it should be sent again.
    pub async fn attempt(
        &self,
        lane: Lane,
        asks: Vec<Ask>,
        catalog: &Catalog,
    ) -> Result<Option<Vec<Outcome>>, LogError> {
        self.chain.live()?;
        let (route, have, count) = (self.route_in(lane, catalog), catalog.sequence(), asks.len());
        let header = Header {
            to: route.to.as_ref().map(|member| member.incarnation).or(self.chain.me()),
            term: route.term,
            role: route.role,
            sender: self.chain.me(),
            channel: self.chain.identity.nonce,
            number: self.outbox.sent.fetch_add(1, Relaxed) + 1,
            have,
        };
        let request = match lane {
            Lane::Wishes | Lane::Bulk if route.gathers => Request::Gather { have, wishes: asks },
            Lane::Wishes | Lane::Bulk => Request::Grant { header, wishes: asks },
            Lane::Orders | Lane::OwnRelease => {
                let decode = |ask: &Ask| Intent::decode(&ask.intent).expect("this node encoded it");
                Request::Commit(Batch { header, intents: asks.iter().map(decode).collect() })
            }
        };
        let Some(reply) = self.exchange(lane, &route, request).await? else { return Ok(None) };
        let judged = match reply {
            Reply::Judged { refusals, news } => {
                Some((refusals.into_iter().map(Outcome::from).collect(), news))
            }
            Reply::Outcomes { outcomes, news } if lane.has_wishes() => Some((outcomes, news)),
            Reply::Busy => return Err(self.shed()),
            Reply::Again(news) => self.learn(news).await.map(|_| None)?,
            Reply::Outcomes { .. } | Reply::Promised { .. } | Reply::Gone => {
                self.doubt(&route).await.map(|()| None)?
            }
        };
        if let Some((outcomes, news)) = judged.filter(|(outcomes, _): &(Vec<_>, _)| outcomes.len() == count) {
            self.learn(news).await?;
            return Ok(Some(outcomes));
        }
        if self.route_in(lane, &self.chain.current()) == route {
            sleep(self.env.jitter(RESEND_AFTER)).await;
        }
        Ok(None)
    }

    /// Waits for the reply to a batch, or gives `None` once it is better sent again.
    async fn exchange(&self, lane: Lane, route: &Route, request: Request) -> Result<Option<Reply>, LogError> {
        let Some(member) = &route.to else { return Ok(Some(self.answer(request).await)) };
        let (address, request) = (member.peer_address.as_str().into(), request.encode().into());
        let mut reply = std::pin::pin!(async {
            let reply = self.network.call(&address, Service::Log, request).await;
            let reply = reply.ok().and_then(|reply| Reply::decode(&reply).ok());
            reply.inspect(|_| self.outbox.hearing.note(member)).unwrap_or(Reply::Gone)
        });
        let overdue = async {
            let silent = timeout(BUSY_PATIENCE, self.falls_silent(route, member)).await.is_ok();
            if silent || !route.gathers { self.doubt(route).await } else { Ok(()) }
        };
        tokio::select! {
            biased;
            reply = &mut reply => return Ok(Some(reply)),
            () = self.rerouted(lane, route) => {}
            doubted = overdue => doubted?,
        }
        Ok(timeout(REPLY_GRACE, reply).await.ok())
    }

    /// Waits until a member has neither replied to any batch nor said that it is there.
    async fn falls_silent(&self, route: &Route, member: &Member) {
        // The call then fails once its receiver is sidelined. That takes a commit, so no coordinator can be left to it.
        if route.gathers && self.network.is_judged() {
            return std::future::pending().await;
        }
        let patience = if route.gathers { GATHERER_PATIENCE } else { COORDINATOR_PATIENCE };
        let (address, mut heard) = (member.peer_address.as_str().into(), Instant::now());
        loop {
            sleep_until(heard + patience).await;
            let _alone = self.outbox.hearing.asking.lock().await;
            if let Some(later) = self.outbox.hearing.last_from(member).filter(|&at| at > heard) {
                heard = later;
                continue;
            }
            let question = async {
                if route.gathers {
                    return self.fetch(&address, self.chain.sequence()).await;
                }
                // So that an entry which we merely lacked is not taken for a sign of life afterwards.
                self.tail.request();
                // This also shows that it reaches the store.
                self.hear_from(&address).await.map(drop)
            };
            match timeout(patience, question).await {
                Ok(Some(())) => self.outbox.hearing.note(member),
                _ if self.outbox.hearing.last_from(member) > Some(heard) => {}
                _ => return,
            }
            heard = Instant::now();
        }
    }

    /// Waits until batches should go some other way.
    async fn rerouted(&self, lane: Lane, route: &Route) {
        let (mut entries, mut doubts) = (self.chain.every_entry.subscribe(), self.chain.doubts.subscribe());
        // A gatherer is only left when it is doubted. Otherwise it passes the batch on, whatever has changed.
        while route.gathers && !self.chain.doubts.borrow().avoids(route)
            || !route.gathers && self.route_in(lane, &self.chain.current()) == *route
        {
            tokio::select! {
                biased;
                _ = entries.changed(), if !route.gathers => {}
                _ = doubts.changed() => {}
            }
        }
    }

    /// Holds its silence against a member. A coordinator is excused if the log shows that it is at work, or the
    /// store is keeping us waiting too.
    async fn doubt(&self, route: &Route) -> Result<(), LogError> {
        if let Some(gatherer) = route.to.as_ref().filter(|_| route.gathers) {
            self.chain.doubts.send_modify(|doubts| doubts.note_silent_gatherer(gatherer.incarnation));
            return Ok(());
        }
        let began = Instant::now();
        // The tail is also slow if its relays have lost the store, as the member has.
        let (catalog, get) = futures::join!(self.fresh(), timeout(SLOW_READ, self.check_newest()));
        let catalog = catalog?;
        if let Some(member) = &route.to
            && (began.elapsed() < SLOW_READ || matches!(get, Ok(Ok(()))))
            && catalog.term() == route.term
            && !self.chain.coordinator_is_at_work(SIGN_OF_LIFE)
        {
            self.chain.doubts.send_modify(|doubts| doubts.note_silent(&catalog, member.incarnation));
        }
        Ok(())
    }
}
