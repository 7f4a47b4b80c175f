//! The memory that this process holds, as the kernel counts it.

use std::sync::LazyLock;

use crate::figures::Figures;

/// Zero where there is no `/proc`.
pub fn resident_bytes() -> u64 {
    static STATM: LazyLock<Figures> = LazyLock::new(|| Figures::at("/proc/self/statm"));
    let pages = STATM.read(|text| text.split(' ').nth(1)?.parse::<u64>().ok());
    // SAFETY: the call has no preconditions.
    pages.unwrap_or(0) * unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as u64
}

#[cfg(target_os = "linux")]
#[test]
fn the_resident_size_follows_what_is_touched() {
    let (before, block) = (resident_bytes(), std::hint::black_box(vec![1u8; 256 << 20]));
    assert!(resident_bytes() > before + block.len() as u64 / 2);
}
