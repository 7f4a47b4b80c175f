//! Keeping the whole process under its memory limit.
//!
//! Every large buffer is charged to some budget, but budgets count live bytes and the kernel counts pages.
//! The allocator keeps freed pages for seconds, which in a flood can be more than everything live. This is
//! the one place that looks at what the kernel sees.

use std::time::Duration;

use windlass_base::Budget;

use crate::process::resident_bytes;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// Used above half of the limit, from where a flood can reach it within one slow check.
const URGENT_INTERVAL: Duration = Duration::from_millis(20);

/// The process's memory limit, and how to give freed pages back to the kernel.
#[derive(Clone, Copy)]
pub struct MemoryLimit {
    pub bytes: usize,
    pub release_freed: fn(),
}

impl MemoryLimit {
    /// From three quarters of the limit, returns freed pages at once. If seven eighths are still resident,
    /// also withholds all of `requests` but `spared` bytes: load is shed, yet some request can always get in.
    pub(crate) async fn enforce(self, requests: Budget, spared: usize) {
        let eighths = || resident_bytes() as usize / (self.bytes / 8);
        loop {
            let mut used = eighths();
            if used >= 6 {
                (self.release_freed)();
                used = eighths();
            }
            let _withheld =
                (used >= 7).then(|| requests.reserve_anyway(requests.limit().saturating_sub(spared)));
            tokio::time::sleep(if used >= 4 { URGENT_INTERVAL } else { CHECK_INTERVAL }).await;
        }
    }
}
