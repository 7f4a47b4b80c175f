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

/// While this exists, the allocator keeps no freed page, and the kernel does not round its pages up to huge ones.
/// Both cost page faults.
pub struct Thrift {
    usual_delay: std::ffi::c_long,
}

impl Thrift {
    pub fn begin() -> Self {
        // SAFETY: options may be read and set at any time.
        let usual_delay = unsafe { mi::mi_option_get(mi::mi_option_purge_delay) };
        Self::set(0, true);
        Self { usual_delay }
    }

    fn set(purge_delay: std::ffi::c_long, small_pages: bool) {
        // SAFETY: as above.
        unsafe { mi::mi_option_set(mi::mi_option_purge_delay, purge_delay) };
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
