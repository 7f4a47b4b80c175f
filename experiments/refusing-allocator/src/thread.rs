//! The quota that a thread runs under, and the charges that it has yet to report.

use std::cell::Cell;
use std::ptr::NonNull;

use crate::Quota;
use crate::account::Account;

/// Charges gather up to this much, so that a small allocation costs no atomic operation.
const UNREPORTED_BYTES: i64 = 64 << 10;
/// Only a block this large, or one that is growing, is ever refused. Those are the buffers of collections, which
/// can panic there anyway; the allocation of a `Box` or a tree's node is where unsafe code may not expect it.
const REFUSABLE_BYTES: usize = 64 << 10;
/// Work that exceeds its quota by small blocks is stopped when it next yields. Only after this much more is it
/// stopped at a small block that grows, which might be inside the initialiser of some static.
const GRACE_BYTES: i64 = 4 << 20;

#[derive(Clone, Copy)]
struct State {
    account: Option<NonNull<Account>>,
    unreported: i64,
    /// Bytes reported since the account was exceeded.
    overdrawn: i64,
}

thread_local! {
    static STATE: Cell<State> = const { Cell::new(State { account: None, unreported: 0, overdrawn: 0 }) };
}

/// This thread's account. The [`enter`] that set it keeps it alive.
#[inline]
pub fn account() -> Option<NonNull<Account>> {
    STATE.get().account
}

/// The account that pays for new blocks. None does during a panic: a refusal then would abort, and what printing a
/// backtrace allocates is kept for good.
#[inline]
pub fn payer() -> Option<NonNull<Account>> {
    account().filter(|_| !std::thread::panicking())
}

/// Runs `work` with `quota` as the thread's.
pub fn enter<T>(quota: Option<&Quota>, work: impl FnOnce() -> T) -> T {
    struct Restore(State);
    impl Drop for Restore {
        fn drop(&mut self) {
            report(STATE.replace(self.0));
        }
    }
    let _outer =
        Restore(STATE.replace(State { account: quota.map(Quota::account), unreported: 0, overdrawn: 0 }));
    work()
}

/// Whether the thread may have a block of `size` bytes, in place of one of `replaced`.
#[inline]
pub fn may_allocate(size: usize, replaced: usize) -> bool {
    let State { account, unreported, overdrawn } = STATE.get();
    let refusable = size >= REFUSABLE_BYTES || (replaced > 0 && overdrawn > GRACE_BYTES);
    let Some(account) = account.filter(|_| refusable && size > replaced) else { return true };
    // SAFETY: the thread's account is alive.
    let account = unsafe { account.as_ref() };
    account.verdict().is_ok() && account.judge(unreported.saturating_add((size - replaced) as i64))
}

/// Adds `bytes`, which may be negative, to `account`.
///
/// # Safety
/// As for [`Account::charge`].
#[inline]
pub unsafe fn charge(account: NonNull<Account>, bytes: i64) {
    let mut state = STATE.get();
    if state.account != Some(account) {
        // SAFETY: by the caller's word.
        return unsafe { Account::charge(account, bytes) };
    }
    state.unreported += bytes;
    STATE.set(if state.unreported.abs() < UNREPORTED_BYTES { state } else { report(state) });
}

fn report(state: State) -> State {
    let Some(account) = state.account.filter(|_| state.unreported != 0) else { return state };
    // SAFETY: the thread's account is alive.
    let fits = unsafe {
        Account::charge(account, state.unreported);
        // A large block was judged before it was made. Judging it again would count the one that it replaces.
        !(1..2 * UNREPORTED_BYTES).contains(&state.unreported) || account.as_ref().judge(0)
    };
    State { unreported: 0, overdrawn: state.overdrawn + if fits { 0 } else { state.unreported }, ..state }
}

pub fn is_exceeded() -> bool {
    // SAFETY: the thread's account is alive.
    account().is_some_and(|account| unsafe { account.as_ref() }.verdict().is_err())
}

/// Called when an allocation has failed. If that was a refusal, unwinds, without the noise of a panic.
pub fn allocation_failed(layout: std::alloc::Layout) {
    if is_exceeded() {
        std::panic::resume_unwind(Box::new(()));
    }
    eprintln!("memory allocation of {} bytes failed", layout.size());
}
