//! Turns failed calls into tips for the failure detector.
//!
//! A node probes only two neighbours. Without tips, a broken link between any other two nodes would fail
//! their requests for good, and nobody would notice.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::Instant;
use windlass_base::{ClusterId, Env, Level};
use windlass_peer::{Address, CallError, Handler, Network, Service};

/// A call that is abandoned after waiting this long counts as failed.
const SLOW_CALL: Duration = Duration::from_millis(250);

/// A [`Network`] that remembers the addresses to which calls have failed.
pub struct Watched {
    inner: Arc<dyn Network>,
    tips: Mutex<BTreeSet<Address>>,
}

impl Watched {
    pub fn new(inner: Arc<dyn Network>) -> Self {
        Self { inner, tips: Mutex::default() }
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
        let mut pending = Pending { network: self, to, started: Instant::now(), failed: None };
        let outcome = self.inner.call(to, service, request).await;
        pending.failed = Some(outcome.is_err());
        outcome
    }
}
