//! The quota that a thread runs under, and the charges that it has yet to report.

use std::cell::Cell;
use std::ptr::NonNull;

use crate::account::Account;
use crate::{Exceeded, Quota};

/// Charges gather up to this much, so that a small allocation costs no atomic operation.
const UNREPORTED_BYTES: i64 = 64 << 10;

#[derive(Clone, Copy)]
struct State {
    account: Option<NonNull<Account>>,
    unreported: i64,
    /// What the step in progress has set aside.
    claimed: i64,
}

thread_local! {
    static STATE: Cell<State> = const { Cell::new(State { account: None, unreported: 0, claimed: 0 }) };
}

/// This thread's account. The [`enter`] that set it keeps it alive.
#[inline]
pub fn account() -> Option<NonNull<Account>> {
    STATE.get().account
}

/// The account that pays for new blocks. None does during a panic, because what printing a backtrace allocates is
/// kept for good.
#[inline]
pub fn payer() -> Option<NonNull<Account>> {
    account().filter(|_| !std::thread::panicking())
}

/// Runs `work` with `quota` as the thread's.
pub fn enter<T>(quota: Option<&Quota>, work: impl FnOnce() -> T) -> T {
    struct Restore<'a>(State, Option<&'a Quota>);
    impl Drop for Restore<'_> {
        fn drop(&mut self) {
            let State { claimed, .. } = report(STATE.replace(self.0));
            if let Some(quota) = self.1.filter(|_| claimed != 0) {
                quota.set_aside(-claimed);
            }
        }
    }
    let inner = State { account: quota.map(Quota::account), unreported: 0, claimed: 0 };
    let _outer = Restore(STATE.replace(inner), quota);
    work()
}

/// Asks the thread's quota, if it has one, for a step that may allocate up to `bytes`. They are set aside until the
/// thread's next claim, or until it leaves the quota, so that steps on other threads cannot count on the same room.
pub fn claim(bytes: usize) -> Result<(), Exceeded> {
    let state = report(STATE.get());
    let Some(account) = state.account else { return Ok(()) };
    // SAFETY: the thread's account is alive.
    let account = unsafe { account.as_ref() };
    let claimed = bytes.min(isize::MAX as usize / 2) as i64;
    STATE.set(state);
    // A claim that can never be met must not fail other work, even for a moment.
    account.judge(claimed, 0)?;
    STATE.set(State { claimed, ..state });
    account.judge(claimed, account.set_aside(claimed - state.claimed))
}

/// Whether anybody still waits for the work that this thread is doing. Dropping a future stops it only when it next
/// yields, so a long loop asks this.
pub fn is_wanted() -> bool {
    // SAFETY: the thread's account is alive.
    account().is_none_or(|account| unsafe { account.as_ref() }.is_wanted())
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
    if let Some(account) = state.account.filter(|_| state.unreported != 0) {
        // SAFETY: the thread's account is alive.
        unsafe { Account::charge(account, state.unreported) };
    }
    State { unreported: 0, ..state }
}
