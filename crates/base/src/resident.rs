//! The memory that this process holds, as the kernel counts it.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;

/// Zero where there is no `/proc`. An idle node does little but call this, so the file stays open.
pub fn resident_bytes() -> u64 {
    static STATM: LazyLock<Option<File>> = LazyLock::new(|| File::open("/proc/self/statm").ok());
    let mut text = [0; 128];
    let length = STATM.as_ref().and_then(|file| file.read_at(&mut text, 0).ok()).unwrap_or(0);
    let pages =
        str::from_utf8(&text[..length]).ok().and_then(|text| text.split(' ').nth(1)?.parse::<u64>().ok());
    // SAFETY: the call has no preconditions.
    pages.unwrap_or(0) * unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as u64
}

#[cfg(target_os = "linux")]
#[test]
fn the_resident_size_follows_what_is_touched() {
    let (before, block) = (resident_bytes(), std::hint::black_box(vec![1u8; 256 << 20]));
    assert!(resident_bytes() > before + block.len() as u64 / 2);
}
