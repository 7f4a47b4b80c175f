//! Keeping the whole process under its memory limit.
//!
//! Every large buffer is charged to some budget, but budgets count live bytes and the kernel counts pages.
//! The allocator keeps freed pages for seconds, which in a flood can be more than everything live. This is
//! the one place that looks at what the kernel sees.

use std::time::Duration;

use libmimalloc_sys::{mi_option_get, mi_option_purge_delay, mi_option_set};
use tokio::time::Instant;
use windlass_base::Budget;

use crate::process::resident_bytes;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// Used above half of the limit, from where a flood can reach it within one slow check.
const URGENT_INTERVAL: Duration = Duration::from_millis(20);
/// What a burst can add in freed pages before the next check, whatever the size of the node.
const BURST_BYTES: usize = 192 << 20;
/// How long the allocator stays thrifty after the limit was last near.
const THRIFTY_FOR: Duration = Duration::from_secs(10);

/// The process's memory limit, and how to give freed pages back to the kernel.
#[derive(Clone, Copy)]
pub struct MemoryLimit {
    pub bytes: usize,
    pub release_freed: fn(),
}

impl MemoryLimit {
    /// Near the limit, has freed pages returned at once. If seven eighths are still resident, also withholds all
    /// of `requests` but `spared` bytes: load is shed, yet some request can always get in.
    pub(crate) async fn enforce(self, requests: Budget, spared: usize) {
        let near = self.bytes.saturating_sub(BURST_BYTES.max(self.bytes / 4));
        let mut thrift: Option<(Thrift, Instant)> = None;
        loop {
            let mut used = resident_bytes() as usize;
            if used >= near {
                thrift.get_or_insert_with(|| (Thrift::begin(), Instant::now())).1 = Instant::now();
            }
            thrift.take_if(|(_, last_near)| last_near.elapsed() > THRIFTY_FOR);
            if used >= self.bytes / 4 * 3 {
                (self.release_freed)();
                used = resident_bytes() as usize;
            }
            let _withheld = (used >= self.bytes / 8 * 7)
                .then(|| requests.reserve_anyway(requests.limit().saturating_sub(spared)));
            tokio::time::sleep(if used >= self.bytes / 2 { URGENT_INTERVAL } else { CHECK_INTERVAL }).await;
        }
    }
}

/// While this exists, the allocator keeps no freed page, and the kernel does not round its pages up to huge ones.
/// Both cost page faults.
struct Thrift {
    usual_delay: std::ffi::c_long,
}

impl Thrift {
    fn begin() -> Self {
        // SAFETY: options may be read and set at any time.
        let usual_delay = unsafe { mi_option_get(mi_option_purge_delay) };
        Self::set(0, true);
        Self { usual_delay }
    }

    fn set(purge_delay: std::ffi::c_long, small_pages: bool) {
        // SAFETY: as above.
        unsafe { mi_option_set(mi_option_purge_delay, purge_delay) };
        // A kernel that refuses has no huge pages.
        #[cfg(target_os = "linux")]
        let _ = rustix::thread::disable_transparent_huge_pages(small_pages);
    }
}

impl Drop for Thrift {
    fn drop(&mut self) {
        Self::set(self.usual_delay, false);
    }
}
