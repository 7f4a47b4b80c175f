//! When the allocator gives freed pages back to the kernel.

use std::time::Duration;

use libmimalloc_sys as mi;

/// Gives freed pages back to the kernel now, and not some seconds later.
pub fn release_freed() {
    // SAFETY: the call has no preconditions, and may be made from any thread.
    unsafe { mi::mi_collect(true) }
}

/// Has the allocator keep freed pages for about this long, so that using them again costs no fault.
pub fn keep_freed_for(delay: Duration) {
    // SAFETY: the call has no preconditions, and the option is read anew each time a page is freed.
    unsafe { mi::mi_option_set(mi::mi_option_purge_delay, delay.as_millis().try_into().unwrap_or_default()) }
}

/// Whether the kernel may round pages up to huge ones, from now on.
pub fn allow_huge_pages(allowed: bool) {
    // A kernel that refuses has none.
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(!allowed);
}

/// While this exists, the allocator keeps no freed page, which costs page faults.
pub struct Thrift {
    usual_delay: std::ffi::c_long,
}

impl Thrift {
    pub fn begin() -> Self {
        // SAFETY: options may be read and set at any time.
        let usual_delay = unsafe { mi::mi_option_get(mi::mi_option_purge_delay) };
        keep_freed_for(Duration::ZERO);
        Self { usual_delay }
    }
}

impl Drop for Thrift {
    fn drop(&mut self) {
        // SAFETY: options may be set at any time.
        unsafe { mi::mi_option_set(mi::mi_option_purge_delay, self.usual_delay) };
    }
}
