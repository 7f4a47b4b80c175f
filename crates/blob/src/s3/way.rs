//! Whether an `http` endpoint is reached as it is, or through TLS that is keyed from the secret key.
//!
//! `windlass store` offers that to clients on other machines, once its level rules out a process that cannot. The
//! offer may have come through a balancer that speaks only HTTP, so it is tried first. Only an answer can show
//! that it does not work: a connection that breaks or stalls shows nothing. After it has worked once, the endpoint is
//! never again reached without.

use std::error::Error;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// In any response: this process takes keyed TLS on the same port.
pub const KEYED_HEADER: &str = "x-windlass-keyed";

/// An offer that did not work is tried again after this long.
const REST: Duration = Duration::from_secs(60);

/// What came of trying an endpoint.
pub enum Tried {
    Keyed,
    NotOffered,
    /// What answered does not speak TLS, or has another key.
    Failed,
    Silent,
}

impl Tried {
    /// TLS reports what it received and cannot accept as invalid data. All else is the network's doing.
    pub fn of(error: &(dyn Error + 'static)) -> Self {
        let cause = match error.downcast_ref::<io::Error>() {
            Some(error) if error.kind() == io::ErrorKind::InvalidData => return Self::Failed,
            // Its `source` passes over the error that it wraps.
            Some(error) => error.get_ref().map(|inner| inner as &(dyn Error + 'static)),
            None => error.source(),
        };
        cause.map_or(Self::Silent, Self::of)
    }
}

#[derive(Default)]
pub struct Way {
    is_keyed: AtomicBool,
    is_due: AtomicBool,
    failed_at: Mutex<Option<Instant>>,
    trying: tokio::sync::Mutex<()>,
}

impl Way {
    pub fn is_keyed(&self) -> bool {
        self.is_keyed.load(Relaxed)
    }

    /// Whether a connection that was made in this way is still the one to use.
    pub fn is_still(&self, keyed: bool) -> bool {
        keyed == self.is_keyed() && !self.is_due.load(Relaxed)
    }

    /// Has the endpoint tried before its next request.
    pub fn reconsider(&self) {
        if !self.is_keyed() && self.failed_at.lock().is_none_or(|at| at.elapsed() >= REST) {
            self.is_due.store(true, Relaxed);
        }
    }

    /// Runs `trial` if one is due, and returns false if the endpoint was silent.
    pub async fn settle<F: Future<Output = Tried>>(&self, trial: impl FnOnce() -> F) -> bool {
        if !self.is_due.load(Relaxed) {
            return true;
        }
        let _one_trial = self.trying.lock().await;
        if self.is_due.load(Relaxed) && !self.is_keyed() {
            match Box::pin(trial()).await {
                Tried::Keyed => self.is_keyed.store(true, Relaxed),
                Tried::NotOffered => {}
                Tried::Failed => *self.failed_at.lock() = Some(Instant::now()),
                Tried::Silent => return false,
            }
        }
        self.is_due.store(false, Relaxed);
        true
    }
}
