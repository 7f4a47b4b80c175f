//! The blocks that a thread freed last, which are the next that it is given.
//!
//! mimalloc goes through all the free blocks of a page before it reuses one, and a node's pages have many once it has
//! flushed. So nearly every block that it gives is in no cache. `journal/recent-blocks.md` has the measurements.

use std::alloc::Layout;
use std::cell::Cell;
use std::ptr::NonNull;

/// Larger blocks are left to mimalloc.
const MAX_BYTES: usize = 256 << 10;
/// Every size is a multiple of this, and so is every address.
const STEP: usize = 16;
const SIZES: usize = Size::holding(MAX_BYTES).number + 1;
/// A thread keeps this much of each size that is not charged, and of each that is. That is 13 MiB if it has had use for all.
const KEPT_BYTES: [usize; 2] = [MAX_BYTES, 32 << 10];
const MAX_KEPT_BLOCKS: usize = 2048;

/// One of the sizes that blocks come in: four between one power of two and the next, as mimalloc has them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Size {
    number: usize,
    bytes: usize,
}

/// A free block begins with the address of the one below it.
type Link = Option<NonNull<u8>>;

struct Stack {
    top: Cell<Link>,
    /// For so many more blocks.
    room: Cell<usize>,
}

impl Stack {
    const fn without_room() -> Self {
        Self { top: Cell::new(None), room: Cell::new(0) }
    }
}

thread_local! {
    /// The heap for charged blocks has its own, since that is how they are told from the others.
    static STACKS: [[Stack; SIZES]; 2] = const { [const { [const { Stack::without_room() }; SIZES] }; 2] };
}

/// Has this thread keep the blocks that it frees. They are lost if it ends.
pub fn reuse_recent_blocks() {
    let mut size = Size::holding(1);
    while size.number < SIZES {
        for is_charged in [false, true] {
            let blocks = MAX_KEPT_BLOCKS.min(KEPT_BYTES[usize::from(is_charged)] / size.bytes);
            size.with_stack(is_charged, |stack| stack.room.set(blocks));
        }
        size = Size::holding(size.bytes + 1);
    }
}

impl Size {
    /// `None` for a block that is never kept. Any other must be made with [`Self::layout`], on whichever thread.
    #[inline(always)]
    pub fn of(bytes: usize, align: usize) -> Option<Self> {
        (bytes <= MAX_BYTES && align <= STEP).then(|| Self::holding(bytes))
    }

    /// No block is empty.
    #[inline(always)]
    const fn holding(bytes: usize) -> Self {
        let shift = ((bytes - 1) | (4 * STEP)).ilog2() - 2;
        let steps = (bytes - 1) >> shift;
        Self { number: (shift - STEP.ilog2()) as usize * 4 + steps, bytes: (steps + 1) << shift }
    }

    #[inline(always)]
    pub fn layout(self) -> Layout {
        // SAFETY: the step is a power of two, and the size is small.
        unsafe { Layout::from_size_align_unchecked(self.bytes, STEP) }
    }

    #[inline(always)]
    fn with_stack<T>(self, is_charged: bool, work: impl FnOnce(&Stack) -> T) -> T {
        STACKS.with(|stacks| work(&stacks[usize::from(is_charged)][self.number]))
    }

    #[inline(always)]
    pub fn take(self, is_charged: bool) -> Option<NonNull<u8>> {
        self.with_stack(is_charged, |Stack { top, room }| {
            let block = top.get()?;
            // SAFETY: `keep` has left a link there, and nobody has had the block since.
            top.set(unsafe { block.cast::<Link>().read() });
            room.set(room.get() + 1);
            Some(block)
        })
    }

    /// Returns whether it has taken over the block.
    ///
    /// # Safety
    /// The block was made with [`Self::layout`], and is no longer used.
    #[inline(always)]
    pub unsafe fn keep(self, is_charged: bool, block: *mut u8) -> bool {
        self.with_stack(is_charged, |Stack { top, room }| {
            let Some(left) = room.get().checked_sub(1) else { return false };
            // SAFETY: by the caller's word.
            unsafe { block.cast::<Link>().write(top.replace(NonNull::new(block))) };
            room.set(left);
            true
        })
    }
}

#[test]
fn the_sizes_are_numbered_in_turn_and_waste_no_more_than_mimalloc_does() {
    let mut last = Size::holding(1);
    assert_eq!(last, Size { number: 0, bytes: STEP });
    for bytes in 2..=MAX_BYTES {
        let size = Size::holding(bytes);
        assert!(if bytes <= last.bytes { size == last } else { size.number == last.number + 1 });
        assert!(size.bytes >= bytes && size.bytes.is_multiple_of(STEP));
        // SAFETY: the call has no preconditions.
        let mimallocs = unsafe { libmimalloc_sys::mi_good_size(bytes) };
        // A larger block has pages of its own, and those past its end are not touched.
        assert!(size.bytes == mimallocs.max(STEP) || bytes > 80 << 10, "{bytes}");
        last = size;
    }
    assert_eq!((last.number + 1, last.bytes), (SIZES, MAX_BYTES));
}
