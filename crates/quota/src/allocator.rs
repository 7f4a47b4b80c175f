//! mimalloc, with a second heap for what is allocated under a quota. Each block there ends in the address of its
//! account. Other blocks have no such trailer, and pay one test when they are made and one when they are freed.

use std::alloc::{GlobalAlloc, Layout};
use std::ptr::{self, NonNull};
use std::sync::Once;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::Relaxed;

use libmimalloc_sys as mi;
use mimalloc::MiMalloc;

use crate::account::Account;
use crate::recent::{self, Class};
use crate::thread;

type Trailer = NonNull<Account>;

/// Set before the first quota exists, and never again.
static CHARGED_HEAP: AtomicPtr<mi::mi_heap_t> = AtomicPtr::new(ptr::null_mut());

/// The global allocator of a program that uses quotas.
pub struct Allocator;

pub fn prepare() {
    static PREPARED: Once = Once::new();
    PREPARED.call_once(|| {
        // SAFETY: the call has no preconditions. The heap may be used from any thread.
        let heap = unsafe { mi::mi_heap_new() };
        assert!(!heap.is_null(), "there is no memory for a heap");
        CHARGED_HEAP.store(heap, Relaxed);
    });
}

#[inline]
fn with_trailer(layout: Layout) -> Option<Layout> {
    Layout::from_size_align(layout.size() + size_of::<Trailer>(), layout.align()).ok()
}

/// A block that was freed lately, or else one from `new`, which is given the layout to make it with.
#[inline]
fn allocate(layout: Layout, is_charged: bool, zeroed: bool, new: impl FnOnce(Layout) -> *mut u8) -> *mut u8 {
    let Some(class) = Class::of(layout.size(), layout.align()) else { return new(layout) };
    let block = recent::take(class, is_charged);
    if block.is_null() {
        return new(class.layout);
    }
    if zeroed {
        // SAFETY: a block of the class is at least that large.
        unsafe { block.write_bytes(0, layout.size()) };
    }
    block
}

/// # Safety
/// `block` is from [`allocate`] with this layout and heap, and is not used again.
#[inline]
unsafe fn free(block: *mut u8, layout: Layout, is_charged: bool) {
    // SAFETY: by the caller's word.
    unsafe {
        if !Class::of(layout.size(), layout.align())
            .is_some_and(|class| recent::keep(block, class, is_charged))
        {
            mi::mi_free(block.cast());
        }
    }
}

#[inline]
fn allocate_uncharged(layout: Layout, zeroed: bool) -> *mut u8 {
    // SAFETY: the size is not zero, since the global allocator's callers ask for none such.
    allocate(layout, false, zeroed, |layout| unsafe {
        if zeroed { MiMalloc.alloc_zeroed(layout) } else { MiMalloc.alloc(layout) }
    })
}

/// Makes a block for the thread's `account`.
fn allocate_charged(account: Trailer, layout: Layout, zeroed: bool) -> *mut u8 {
    let Some(whole) = with_trailer(layout) else { return ptr::null_mut() };
    let new = if zeroed { mi::mi_heap_zalloc_aligned } else { mi::mi_heap_malloc_aligned };
    // SAFETY: a quota exists, so the heap does; the block has room for the trailer; the thread's account is alive.
    unsafe {
        let heap = CHARGED_HEAP.load(Relaxed);
        let block = allocate(whole, true, zeroed, |layout| new(heap, layout.size(), layout.align()).cast());
        if !block.is_null() {
            block.add(layout.size()).cast::<Trailer>().write_unaligned(account);
            thread::charge(account, whole.size() as i64);
        }
        block
    }
}

/// # Safety
/// `block` is live, and from this allocator.
#[inline]
unsafe fn is_charged(block: *mut u8) -> bool {
    let heap = CHARGED_HEAP.load(Relaxed);
    // SAFETY: by the caller's word.
    !heap.is_null() && unsafe { mi::mi_heap_of(block.cast()) } == heap
}

// SAFETY: every block comes from mimalloc with at least the size and alignment asked for, and nothing unwinds.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match thread::payer() {
            None => allocate_uncharged(layout, false),
            Some(account) => allocate_charged(account, layout, false),
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match thread::payer() {
            None => allocate_uncharged(layout, true),
            Some(account) => allocate_charged(account, layout, true),
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the block is live and has this layout. If it is charged it has a trailer, whose account it keeps alive.
        unsafe {
            if !is_charged(block) {
                return free(block, layout, false);
            }
            let account = block.add(layout.size()).cast::<Trailer>().read_unaligned();
            let whole = with_trailer(layout).unwrap_unchecked();
            free(block, whole, true);
            thread::charge(account, -(whole.size() as i64));
        }
    }

    /// The block passes to the thread's quota, or to none.
    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the block is live and has this layout, and the caller vouches for the new one.
        unsafe {
            let resized = Layout::from_size_align_unchecked(size, layout.align());
            let is_large = |layout: Layout| Class::of(layout.size(), layout.align()).is_none();
            let moved = match thread::payer() {
                None if is_large(layout) && is_large(resized) && !is_charged(block) => {
                    return MiMalloc.realloc(block, layout, size);
                }
                None => allocate_uncharged(resized, false),
                Some(account) => allocate_charged(account, resized, false),
            };
            if !moved.is_null() {
                ptr::copy_nonoverlapping(block, moved, size.min(layout.size()));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}
