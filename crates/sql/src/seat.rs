//! A query's place among those that its token may run at once.

use std::sync::{Arc, OnceLock};

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use windlass_limits::{Limits, Seat};
use windlass_quota::{call_outside, outside};

use crate::{Engine, Error, Origin, Result};

/// Gives this node's part in the cluster's limits, while it has one.
pub type FindLimits = Box<dyn Fn() -> Option<Limits> + Send + Sync>;

#[derive(Default)]
pub(crate) struct Usher(OnceLock<FindLimits>);

/// It is asked for when the query first runs, since admission does not wait.
pub(crate) struct Claim(Mutex<Option<Asking>>);

type Asking = Shared<BoxFuture<'static, Result<Arc<Seat>>>>;

impl Engine {
    /// From now on it holds tokens to their queries at once, and counts each one's.
    pub fn hold_to(&self, limits: FindLimits) {
        _ = self.shared.running.usher.0.set(limits);
    }
}

impl Usher {
    pub fn limits(&self) -> Option<Limits> {
        self.0.get()?()
    }

    /// `None` if its token has no such limit.
    pub fn claim(&self, origin: &Origin) -> Option<Claim> {
        call_outside(|| {
            let limits = self.limits()?;
            limits.note_query(origin.token.as_ref().map(|it| &it.hash));
            let token = origin.token.as_ref()?;
            let (limit, hash, name) = (limits.query_limit(&token.hash)?, token.hash, token.name.clone());
            let seat = async move {
                limits.take_seat(hash, limit).await.map(Arc::new).ok_or_else(|| {
                    limits.note_limited_query(&hash);
                    Error::Unavailable(format!(
                        "the token {name} is already running its limit of {limit} queries"
                    ))
                })
            };
            Some(Claim(Mutex::new(Some(seat.boxed().shared()))))
        })
    }
}

impl Claim {
    pub async fn granted(&self) -> Result<()> {
        let Some(seat) = self.0.lock().clone() else { return Ok(()) };
        outside(seat).await.map(drop)
    }

    pub fn give_up(&self) {
        call_outside(|| drop(self.0.lock().take()));
    }
}
