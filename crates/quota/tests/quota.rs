//! Quotas, with the allocator installed.

use std::hint::black_box;

use futures::executor::block_on;
use futures::{StreamExt, stream};
use windlass_quota::{Allocator, Exceeded, Pool, Quota, claim, outside};

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

const MIB: usize = 1 << 20;

fn block(bytes: usize) -> Vec<u8> {
    black_box(vec![1; black_box(bytes)])
}

#[test]
fn a_block_is_charged_until_it_is_freed_on_any_thread() {
    let pool = Pool::new(8 * MIB);
    let quota = pool.quota(4 * MIB);
    quota.run(|| (0..10).for_each(|_| drop(block(3 * MIB)))).unwrap();
    let kept = quota.run(|| (block(MIB), block(10))).unwrap();
    assert!((MIB..MIB + 100).contains(&quota.used()));
    drop(quota);
    assert!(pool.used() > MIB);
    std::thread::spawn(move || drop(kept)).join().unwrap();
    assert_eq!(pool.used(), 0);
}

#[test]
fn work_is_stopped_when_it_returns_or_claims() {
    let ways: [fn() -> Vec<Vec<u8>>; 3] = [
        || vec![block(2 * MIB)],
        || (0..).take_while(|_| claim(0).is_ok()).map(|_| block(1000)).collect(),
        || claim(usize::MAX).map_or(Vec::new(), |()| unreachable!()),
    ];
    let pool = Pool::new(64 * MIB);
    for grow in ways {
        let quota = pool.quota(MIB);
        assert_eq!(quota.run(grow), Err(Exceeded::Quota(MIB)));
        assert_eq!(quota.run(|| ()), Err(Exceeded::Quota(MIB)));
        assert_eq!(quota.used(), 0);
    }
}

#[test]
fn a_claim_holds_its_room_until_the_next_or_until_the_step_ends() {
    let pool = Pool::new(4 * MIB);
    let rival = || pool.quota(4 * MIB).run(|| claim(3 * MIB)).flatten();
    let steps = || [2 * MIB, 0, 2 * MIB].map(|bytes| claim(bytes).and_then(|()| rival()));
    assert_eq!(pool.quota(4 * MIB).run(steps), Ok([Err(Exceeded::Pool), Ok(()), Err(Exceeded::Pool)]));
    assert_eq!(rival(), Ok(()));
}

#[test]
fn a_spent_pool_refuses_all_but_small_work() {
    let pool = Pool::new(4 * MIB);
    let held = pool.quota(4 * MIB).run(|| block(4 * MIB - 100)).unwrap();
    assert_eq!(pool.quota(4 * MIB).run(|| block(MIB)), Err(Exceeded::Pool));
    assert!(pool.quota(4 * MIB).run(|| block(100_000)).is_ok());
    drop(held);
    assert!(pool.quota(4 * MIB).run(|| block(MIB)).is_ok());
}

#[test]
fn a_block_that_grows_keeps_its_bytes_and_changes_hands() {
    let pool = Pool::new(8 * MIB);
    let (first, second, mut bytes) = (pool.quota(3 * MIB), pool.quota(4 * MIB), block(MIB));
    first.run(|| [2, 3].map(|size| bytes.reserve_exact((size - 1) * MIB - 100))).unwrap();
    second.run(|| bytes.reserve_exact(2 * MIB)).unwrap();
    assert_eq!((first.used(), second.used() / MIB), (0, 3));
    bytes.shrink_to_fit();
    assert_eq!((pool.used(), bytes), (0, block(MIB)));
}

#[test]
fn what_runs_outside_is_not_charged() {
    let quota = Pool::new(MIB).quota(MIB);
    let work = async { (Quota::current().is_some(), outside(async { block(8 * MIB) }).await) };
    let (was_inside, _kept) = block_on(quota.future(work)).unwrap();
    assert!(was_inside && Quota::current().is_none() && quota.used() == 0);
}

#[test]
fn a_stream_ends_with_its_refusal() {
    let sizes = stream::iter([10, 2 * MIB, 10]).map(block);
    let items: Vec<_> = block_on(Pool::new(MIB).quota(MIB).stream(sizes).collect());
    assert_eq!(items, [Ok(block(10)), Err(Exceeded::Quota(MIB))]);
}
