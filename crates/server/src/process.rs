//! What the kernel says about this process.

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;

pub(crate) use windlass_base::resident_bytes;

pub(crate) fn cpu_seconds() -> f64 {
    let microseconds = getrusage(UsageWho::RUSAGE_SELF)
        .map(|usage| (usage.user_time() + usage.system_time()).num_microseconds());
    microseconds.unwrap_or(0) as f64 / 1e6
}
