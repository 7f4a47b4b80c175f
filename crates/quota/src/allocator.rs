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
use crate::{once, refusal, thread};

type Trailer = NonNull<Account>;

/// Set before the first quota exists, and never again.
static CHARGED_HEAP: AtomicPtr<mi::mi_heap_t> = AtomicPtr::new(ptr::null_mut());

/// The global allocator of a program that uses quotas.
pub struct Allocator;

pub fn prepare() {
    static PREPARED: Once = Once::new();
    once::prepare();
    PREPARED.call_once(|| {
        // SAFETY: the call has no preconditions. The heap may be used from any thread.
        let heap = unsafe { mi::mi_heap_new() };
        assert!(!heap.is_null(), "there is no memory for a heap");
        CHARGED_HEAP.store(heap, Relaxed);
        refusal::prepare();
    });
}

fn with_trailer(size: usize) -> usize {
    size + size_of::<Trailer>()
}

/// Makes a block for the thread's `account`, unless that is refused. It is to take the place of `replaced` bytes.
fn allocate_charged(account: Trailer, layout: Layout, replaced: usize, zeroed: bool) -> *mut u8 {
    if thread::is_due(layout.size())
        && refusal::is_possible(layout)
        && !thread::may_take(layout.size().saturating_sub(replaced))
        && !once::is_running()
    {
        return ptr::null_mut();
    }
    let (heap, size) = (CHARGED_HEAP.load(Relaxed), with_trailer(layout.size()));
    let allocate = if zeroed { mi::mi_heap_zalloc_aligned } else { mi::mi_heap_malloc_aligned };
    // SAFETY: a quota exists, so the heap does; the block has room for the trailer; the thread's account is alive.
    unsafe {
        // First, so that other threads cannot count on the same room meanwhile.
        thread::charge(account, size as i64);
        let block = allocate(heap, size, layout.align()).cast::<u8>();
        match block.is_null() {
            true => thread::charge(account, -(size as i64)),
            false => block.add(layout.size()).cast::<Trailer>().write_unaligned(account),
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
            // SAFETY: the contract is the same.
            None => unsafe { MiMalloc.alloc(layout) },
            Some(account) => allocate_charged(account, layout, 0, false),
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match thread::payer() {
            // SAFETY: the contract is the same.
            None => unsafe { MiMalloc.alloc_zeroed(layout) },
            Some(account) => allocate_charged(account, layout, 0, true),
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the block is live and has this layout. If it is charged it has a trailer, whose account it keeps alive.
        unsafe {
            if !is_charged(block) {
                return MiMalloc.dealloc(block, layout);
            }
            let account = block.add(layout.size()).cast::<Trailer>().read_unaligned();
            mi::mi_free(block.cast());
            thread::charge(account, -(with_trailer(layout.size()) as i64));
        }
    }

    /// The block passes to the thread's quota, or to none.
    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the block is live and has this layout, and the caller vouches for the new one.
        unsafe {
            let resized = Layout::from_size_align_unchecked(size, layout.align());
            let moved = match thread::payer() {
                None if !is_charged(block) => return MiMalloc.realloc(block, layout, size),
                None => MiMalloc.alloc(resized),
                Some(account) => allocate_charged(account, resized, layout.size(), false),
            };
            if !moved.is_null() {
                ptr::copy_nonoverlapping(block, moved, size.min(layout.size()));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}
