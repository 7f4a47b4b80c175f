//! Getting more out of the processor than a portable build assumes.

/// Runs a loop over `items` items, compiled for wider vectors if that helps. The result is the same.
///
/// A portable x86-64 build cannot even compare two vectors of 64-bit integers.
#[inline(always)]
pub fn vectorised<R>(items: usize, work: impl FnOnce() -> R) -> R {
    #[cfg(target_arch = "x86_64")]
    {
        const MIN_ITEMS: usize = 32;
        #[target_feature(enable = "avx2")]
        fn with_avx2<R>(work: impl FnOnce() -> R) -> R {
            work()
        }
        #[target_feature(enable = "avx512f,avx512vl")]
        fn with_avx512<R>(work: impl FnOnce() -> R) -> R {
            work()
        }
        if items >= MIN_ITEMS && is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512vl") {
            // SAFETY: the processor has just been found to have both features.
            return unsafe { with_avx512(work) };
        }
        if items >= MIN_ITEMS && is_x86_feature_detected!("avx2") {
            // SAFETY: the processor has just been found to have the one feature that is enabled.
            return unsafe { with_avx2(work) };
        }
    }
    _ = items;
    work()
}

/// Asks for the memory at `offset` in `bytes` to be brought into the cache. Any offset will do.
#[inline(always)]
pub fn prefetch(bytes: &[u8], offset: usize) {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: every x86-64 processor has the instruction, and it faults on no address.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(bytes.as_ptr().wrapping_add(offset).cast()) }
    }
    #[cfg(not(target_arch = "x86_64"))]
    std::hint::black_box(bytes.get(offset).copied());
}
