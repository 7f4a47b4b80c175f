//! Getting more out of the processor than a portable build assumes.

pub mod short;

/// Runs a loop over `items` items, compiled for wider vectors if that helps. The result is the same.
///
/// A portable x86-64 build cannot even compare two vectors of 64-bit integers.
#[inline(always)]
pub fn vectorised<R>(items: usize, work: impl FnOnce() -> R) -> R {
    #[cfg(target_arch = "x86_64")]
    {
        const MIN_ITEMS: usize = 12;
        #[target_feature(enable = "avx2,bmi1,bmi2,lzcnt")]
        fn with_avx2<R>(work: impl FnOnce() -> R) -> R {
            work()
        }
        #[target_feature(enable = "avx512f,avx512vl,avx512bw,avx512dq,bmi1,bmi2,lzcnt")]
        fn with_avx512<R>(work: impl FnOnce() -> R) -> R {
            work()
        }
        macro_rules! has {
            ($($feature:tt)*) => { true $(& is_x86_feature_detected!($feature))* };
        }
        static WIDEST: std::sync::LazyLock<u32> =
            std::sync::LazyLock::new(|| match has!("avx2" "bmi1" "bmi2" "lzcnt") {
                true if has!("avx512f" "avx512vl" "avx512bw" "avx512dq") => 512,
                true => 256,
                false => 128,
            });
        match if items >= MIN_ITEMS { *WIDEST } else { 0 } {
            // SAFETY: the processor has been found to have every feature that is enabled.
            512 => return unsafe { with_avx512(work) },
            // SAFETY: as above.
            256 => return unsafe { with_avx2(work) },
            _ => {}
        }
    }
    _ = items;
    work()
}

/// Asks for all of `value` to be brought into the cache.
#[inline(always)]
pub fn prefetch_value<T>(value: &T) {
    // A counted value has its counts in front, which those who ask for it are about to change.
    let start = std::ptr::from_ref(value).cast::<u8>().wrapping_sub(2 * size_of::<usize>());
    (0..size_of::<T>() + 64).step_by(64).for_each(|offset| prefetch_address(start.wrapping_add(offset)));
}

/// Asks for the memory at `offset` in `bytes` to be brought into the cache. Any offset will do.
#[inline(always)]
pub fn prefetch(bytes: &[u8], offset: usize) {
    prefetch_address(bytes.as_ptr().wrapping_add(offset));
}

/// The same for the start of an item of any slice.
#[inline(always)]
pub fn prefetch_item<T>(items: &[T], index: usize) {
    prefetch_address(items.as_ptr().wrapping_add(index).cast());
}

#[inline(always)]
fn prefetch_address(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: every x86-64 processor has the instruction, and it faults on no address.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: every 64-bit ARM processor has the instruction, and it faults on no address.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
    _ = address;
}
