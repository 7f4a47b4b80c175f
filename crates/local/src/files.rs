//! Room for open files.

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use rustix::io::fcntl_dupfd_cloexec;

/// A table of this many takes 256 KiB.
const READY_DESCRIPTORS: u64 = 1 << 15;

/// Raises the usual soft limit of 1,024, which is fewer than the agents of a small site, and has the kernel make its
/// table large at once. Each time that table doubles, the thread that opens a connection stops for 10 ms or more.
pub fn make_room_for_files() -> std::io::Result<()> {
    let (_, hard) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, hard, hard)?;
    fcntl_dupfd_cloexec(std::io::stderr(), hard.min(READY_DESCRIPTORS) as i32 - 1)?;
    Ok(())
}
