//! Whether a node can trust that it is still a member.
//!
//! It may have been evicted while it was paused or had no store, and learns of that only from the log.

use std::sync::Arc;

use tokio::time::Instant;
use windlass_base::Env;
use windlass_log::Log;

use crate::Membership;

impl Membership {
    /// Whether it has had the store all along, or else has read the log's tail since.
    pub fn is_current(&self) -> bool {
        !self.is_blind() && self.current_at.lock().elapsed() <= self.timing.minority_wait()
    }

    pub(crate) async fn stay_current(self: Arc<Self>, env: Env, log: Log) {
        loop {
            let now = Instant::now();
            if self.is_current() {
                *self.current_at.lock() = now.checked_sub(self.bucket.silence()).unwrap_or(now);
            } else if log.fresh().await.is_ok() {
                *self.current_at.lock() = now;
                // The read may have begun long ago, while the store was still away.
                if !self.is_blind() {
                    continue;
                }
            }
            env.doze(self.timing.hold()).await;
        }
    }
}
