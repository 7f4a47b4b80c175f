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
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};
use windlass_base::{ClusterId, Env, Level};
use windlass_peer::{Address, CallError, Handler, Network, Service};

use crate::ClusterConfig;
use crate::config::Timing;

/// A call that is abandoned after waiting this long counts as failed.
const SLOW_CALL: Duration = Duration::from_millis(250);

/// A [`Network`] that remembers the addresses to which calls have failed.
pub struct Watched {
    inner: Arc<dyn Network>,
    tips: Mutex<BTreeSet<Address>>,
    /// Where scans have gone unanswered for `scan_patience`.
    overdue: (Mutex<BTreeSet<Address>>, Notify),
    scan_patience: Duration,
}

impl Watched {
    pub fn new(inner: Arc<dyn Network>, config: &ClusterConfig) -> Self {
        let scan_patience = Timing(config.failure_timeout).scan_overdue();
        Self { inner, tips: Mutex::default(), overdue: Default::default(), scan_patience }
    }

    /// Waits for a scan to be overdue, and returns where all those went that have been since the last call.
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
        let mut pending = Pending { network: self, to, started: Instant::now(), failed: None };
        let mut call = self.inner.call(to, service, request);
        let prompt = if service == Service::Scan {
            timeout(self.scan_patience, &mut call).await
        } else {
            Ok((&mut call).await)
        };
        let outcome = match prompt {
            Ok(outcome) => outcome,
            Err(_) => {
                self.overdue.0.lock().insert(to.clone());
                self.overdue.1.notify_one();
                call.await
            }
        };
        pending.failed = Some(outcome.is_err());
        outcome
    }
}
