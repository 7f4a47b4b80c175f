//! The allocator against a model: blocks of every kind are made, resized and freed, under quotas and not, on two threads.

use std::alloc::{GlobalAlloc, Layout};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use windlass_quota::{Allocator, Pool, Quota, reuse_recent_blocks};

/// What a quota is charged for each block besides its bytes.
const EXTRA_BYTES: usize = 8;

/// All its bytes are `fill`. It is charged to the quota of this number, if there is one.
struct Block {
    address: usize,
    layout: Layout,
    fill: u8,
    payer: usize,
}

impl Block {
    fn start(&self) -> *mut u8 {
        std::ptr::with_exposed_provenance_mut(self.address)
    }

    fn begins_with(&self, bytes: usize, fill: u8) -> bool {
        // SAFETY: it is live, and so many of its bytes have been written.
        unsafe { std::slice::from_raw_parts(self.start(), bytes) == vec![fill; bytes] }
    }
}

/// Mostly next to where the kind or the size of a block changes.
fn any_size(rng: &mut StdRng) -> usize {
    let edge: usize = rng.random_range(4..=8) << rng.random_range(0..=16);
    (edge + rng.random_range(0..20)).saturating_sub(10).max(1)
}

fn churn(seed: u64, quotas: &[Quota; 2], blocks: &mut Vec<Block>) {
    let rng = &mut StdRng::seed_from_u64(seed);
    for _ in 0..5000 {
        let (payer, size, fill) = (rng.random_range(0..4), any_size(rng), rng.random());
        let old = (rng.random_range(0..300) < blocks.len())
            .then(|| blocks.swap_remove(rng.random_range(0..blocks.len())));
        assert!(old.as_ref().is_none_or(|it| it.begins_with(it.layout.size(), it.fill)));
        let align = old.as_ref().map_or(1 << rng.random_range(0..7), |it| it.layout.align());
        let (layout, heads) = (Layout::from_size_align(size, align).unwrap(), rng.random());
        // SAFETY: no layout is empty, and an old block is live and has its own.
        let step = || unsafe {
            match &old {
                Some(old) if heads => (Allocator.dealloc(old.start(), old.layout), None).1,
                Some(old) => Some(Allocator.realloc(old.start(), old.layout, size)),
                None if heads => Some(Allocator.alloc_zeroed(layout)),
                None => Some(Allocator.alloc(layout)),
            }
        };
        if let Some(start) = quotas.get(payer).map_or_else(step, |quota| quota.run(step).unwrap()) {
            let new = Block { address: start.expose_provenance(), layout, fill, payer };
            assert!(!start.is_null() && new.address.is_multiple_of(align));
            assert!(old.map_or(!heads || new.begins_with(size, 0), |it| {
                new.begins_with(size.min(it.layout.size()), it.fill)
            }));
            // SAFETY: it has so many bytes.
            unsafe { start.write_bytes(fill, size) };
            blocks.push(new);
        }
        for (payer, quota) in quotas.iter().enumerate() {
            let own = blocks.iter().filter(|it| it.payer == payer);
            assert_eq!(quota.used(), own.map(|it| it.layout.size() + EXTRA_BYTES).sum());
        }
    }
}

#[test]
fn blocks_keep_their_bytes_and_their_payers_whether_or_not_threads_reuse_them() {
    let pool = Pool::new(1 << 30);
    let (quotas, mut blocks) = ([(); 2].map(|()| pool.quota(1 << 30)), Vec::new());
    for seed in 0..6 {
        let turn = || {
            if seed % 3 > 0 {
                reuse_recent_blocks();
            }
            churn(seed, &quotas, &mut blocks);
        };
        std::thread::scope(|scope| _ = scope.spawn(turn));
    }
}

#[test]
fn a_thread_is_given_the_block_that_it_freed_last() {
    reuse_recent_blocks();
    let layout = Layout::new::<[u64; 100]>();
    // SAFETY: the layout is not empty, and each block is freed once.
    unsafe {
        let blocks = [(); 3].map(|()| Allocator.alloc(layout));
        blocks.iter().rev().for_each(|&block| Allocator.dealloc(block, layout));
        assert_eq!([(); 3].map(|()| Allocator.alloc(layout)), blocks);
    }
}
