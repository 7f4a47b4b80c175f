//! The small blocks that a thread freed last, to be handed out again while they are still in the processor's cache.
//!
//! mimalloc uses every block of a page before it returns to one that was freed. On a thread that serves a request
//! now and then, nearly each allocation is therefore a cache miss. `journal/request-threads.md` has the figures.

use std::alloc::Layout;
use std::cell::Cell;
use std::ptr;

/// Every small block has this alignment, and a size that is a multiple of it.
const STEP: usize = 16;
const LARGEST: usize = 16 << 10;
/// Sizes go up by [`STEP`] to eight times that, and then by four to each doubling, as mimalloc's own do.
const CLASSES: usize = 8 + 4 * (LARGEST / (8 * STEP)).ilog2() as usize;
/// For each class and heap, so a thread keeps under 3 MiB.
const KEPT_BYTES: usize = 32 << 10;

/// Small blocks that can stand in for one another.
#[derive(Clone, Copy)]
pub struct Class {
    index: usize,
    /// What each is allocated with.
    pub layout: Layout,
}

impl Class {
    #[inline]
    pub fn of(size: usize, align: usize) -> Option<Self> {
        if size > LARGEST || align > STEP {
            return None;
        }
        let last = size.saturating_sub(1);
        let shift = (last | (4 * STEP)).ilog2() as usize - 2;
        let index = 4 * (shift - STEP.ilog2() as usize) + (last >> shift);
        // SAFETY: the alignment is a power of two, and the size is small.
        let layout = unsafe { Layout::from_size_align_unchecked(((last >> shift) + 1) << shift, STEP) };
        Some(Self { index, layout })
    }
}

/// Each block begins with the address of the next.
struct Stack {
    top: Cell<*mut u8>,
    /// How many more bytes it may take. Zero on a thread that keeps nothing.
    room: Cell<usize>,
}

thread_local! {
    /// For each class, the blocks of the ordinary heap and those of the charged one.
    static STACKS: [[Stack; 2]; CLASSES] =
        const { [const { [const { Stack { top: Cell::new(ptr::null_mut()), room: Cell::new(0) } }; 2] }; CLASSES] };
}

/// Has this thread keep the blocks that it frees. Call it once, on a thread that lasts as long as the process.
pub fn reuse_blocks_on_this_thread() {
    STACKS.with(|stacks| stacks.iter().flatten().for_each(|stack| stack.room.set(KEPT_BYTES)));
}

/// The block of this class and heap that was kept last, or null.
#[inline]
pub fn take(class: Class, is_charged: bool) -> *mut u8 {
    STACKS.with(|stacks| {
        let stack = &stacks[class.index][usize::from(is_charged)];
        let block = stack.top.get();
        if !block.is_null() {
            // SAFETY: `keep` wrote the next address there, and nothing else has used the block since.
            stack.top.set(unsafe { block.cast::<*mut u8>().read() });
            stack.room.set(stack.room.get() + class.layout.size());
        }
        block
    })
}

/// Returns whether there was room for it.
///
/// # Safety
/// `block` was allocated with the layout of `class` in that heap, and its owner has given it up.
#[inline]
pub unsafe fn keep(block: *mut u8, class: Class, is_charged: bool) -> bool {
    STACKS.with(|stacks| {
        let stack = &stacks[class.index][usize::from(is_charged)];
        let Some(room) = stack.room.get().checked_sub(class.layout.size()) else { return false };
        stack.room.set(room);
        // SAFETY: by the caller's word the block is ours, and aligned and large enough for an address.
        unsafe { block.cast::<*mut u8>().write(stack.top.replace(block)) };
        true
    })
}

#[test]
fn each_size_has_the_smallest_class_that_holds_it_and_no_two_classes_share_a_stack() {
    let mut sizes = Vec::new();
    for size in 1..=LARGEST {
        let class = Class::of(size, 8).unwrap();
        if sizes.last().is_none_or(|&last| last < size) {
            sizes.push(class.layout.size());
        }
        assert_eq!((class.index, class.layout.size()), (sizes.len() - 1, sizes[class.index]), "{size}");
        assert!(class.layout.size() >= size && class.layout.size().is_multiple_of(STEP));
    }
    assert_eq!(sizes.len(), CLASSES);
    assert!(Class::of(LARGEST + 1, 8).is_none() && Class::of(64, 32).is_none());
}
