//! The allocator.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Gives freed pages back to the kernel now, and not some seconds later.
pub fn release_freed() {
    // SAFETY: the call has no preconditions, and may be made from any thread.
    unsafe { libmimalloc_sys::mi_collect(true) }
}
