//! The way that every call takes: it is timed for the liveness service, and goes by any detour that has been found.
//!
//! A failed call is also a tip for its watch, which otherwise probes only two neighbours.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};
use windlass_base::{ClusterId, Env, HashMap, Level};
use windlass_peer::{Address, CallError, Handler, Network, Service};

use crate::detour;
use crate::liveness::link::{LEAST_QUIET, Link, MOST_QUIET};

/// A call that is abandoned after waiting this long counts as failed.
const SLOW_CALL: Duration = Duration::from_millis(250);

/// A [`Network`] that remembers the addresses to which calls have failed.
pub struct Watched {
    inner: Arc<dyn Network>,
    tips: Mutex<BTreeSet<Address>>,
    /// Where calls are overdue.
    overdue: (Mutex<BTreeSet<Address>>, Notify),
    /// Only while this node is a member.
    is_judged: AtomicBool,
    links: Mutex<HashMap<Address, Arc<Link>>>,
}

impl Watched {
    pub fn new(inner: Arc<dyn Network>) -> Self {
        Self {
            inner,
            tips: Mutex::default(),
            overdue: Default::default(),
            is_judged: AtomicBool::new(false),
            links: Mutex::default(),
        }
    }

    pub(crate) fn set_judged(&self, is_judged: bool) {
        self.is_judged.store(is_judged, Relaxed);
        self.links.lock().clear();
    }

    pub(crate) fn link(&self, to: &str) -> Arc<Link> {
        let mut links = self.links.lock();
        links.get(to).cloned().unwrap_or_else(|| links.entry(to.into()).or_default().clone())
    }

    /// Gives up the calls to a peer, and those that go through it. One that has left in order may still answer them.
    pub(crate) fn abandon(&self, peer: &str, has_departed: bool) {
        self.links.lock().retain(|to, link| {
            let is_through_it = link.lock().via.as_deref() == Some(peer);
            if is_through_it {
                link.lock().reroute(None);
            }
            if is_through_it || **to == *peer && (!has_departed || link.lock().seems_silent(LEAST_QUIET)) {
                link.give_up();
            }
            **to != *peer || !has_departed
        });
    }

    pub(crate) fn has_worked_since(&self, peer: &str, moment: Instant) -> bool {
        self.links.lock().get(peer).and_then(|it| it.lock().last_reply()) > Some(moment)
    }

    pub(crate) fn suspect(&self, peer: &Address) {
        self.overdue.0.lock().insert(peer.clone());
        self.overdue.1.notify_one();
    }

    /// Waits for a call to be overdue, and returns where all those went that have been since the last call.
    pub(crate) async fn overdue(&self) -> BTreeSet<Address> {
        self.overdue.1.notified().await;
        std::mem::take(&mut self.overdue.0.lock())
    }

    pub(crate) fn unwatched(&self) -> Arc<dyn Network> {
        self.inner.clone()
    }

    pub(crate) fn tip(&self, address: Address) {
        self.tips.lock().insert(address);
    }

    pub(crate) fn take_tips(&self) -> BTreeSet<Address> {
        std::mem::take(&mut self.tips.lock())
    }
}

/// A call in flight.
struct Pending<'a> {
    network: &'a Watched,
    to: &'a Address,
    started: Instant,
    failed: Option<bool>,
}

impl Drop for Pending<'_> {
    fn drop(&mut self) {
        if self.failed.unwrap_or_else(|| self.started.elapsed() >= SLOW_CALL) {
            self.network.tip(self.to.clone());
        }
    }
}

#[async_trait]
impl Network for Watched {
    fn address(&self) -> &Address {
        self.inner.address()
    }

    fn identify(&self, cluster: ClusterId, level: Level) {
        self.inner.identify(cluster, level);
    }

    fn serve(&self, env: &Env, service: Service, handler: Arc<dyn Handler>) {
        self.inner.serve(env, service, handler);
    }

    async fn call(&self, to: &Address, service: Service, request: Bytes) -> Result<Bytes, CallError> {
        self.send(to, service, request, false).await
    }

    async fn call_held(&self, to: &Address, service: Service, request: Bytes) -> Result<Bytes, CallError> {
        self.send(to, service, request, true).await
    }

    fn is_judged(&self) -> bool {
        self.is_judged.load(Relaxed)
    }
}

impl Watched {
    async fn send(
        &self,
        to: &Address,
        service: Service,
        request: Bytes,
        is_held: bool,
    ) -> Result<Bytes, CallError> {
        let mut pending = Pending { network: self, to, started: Instant::now(), failed: None };
        let outcome = match self.is_judged() && to != self.address() {
            true => self.send_judged(to, service, request, is_held).await,
            false => self.inner.call(to, service, request).await,
        };
        pending.failed = Some(outcome.is_err());
        outcome
    }

    async fn send_judged(
        &self,
        to: &Address,
        service: Service,
        request: Bytes,
        is_held: bool,
    ) -> Result<Bytes, CallError> {
        let (link, began) = (self.link(to), Instant::now());
        let (via, attempt, quiet) = {
            let evidence = link.lock();
            (evidence.via.clone(), evidence.attempt, evidence.quiet(service))
        };
        let mut call = detour::call_by(&*self.inner, via.as_ref(), to, service, request);
        let given_up = async {
            loop {
                let given_up = link.given_up.notified();
                if link.lock().attempt > attempt {
                    return Err(CallError::Lost(format!("{to} is silent")));
                } else if is_held {
                    given_up.await;
                    continue;
                } else if link.lock().is_stalled(service) {
                    self.suspect(to);
                }
                let _ = timeout((began.elapsed() / 4).clamp(LEAST_QUIET / 2, MOST_QUIET), given_up).await;
            }
        };
        let outcome = match if is_held { None } else { timeout(quiet, &mut call).await.ok() } {
            Some(outcome) => outcome,
            None => tokio::select! { biased; outcome = call => outcome, lost = given_up => lost },
        };
        match outcome {
            Ok(_) if is_held => {}
            Ok(_) => link.lock().note_reply(service, began.elapsed()),
            Err(_) => self.suspect(to),
        }
        outcome
    }
}
