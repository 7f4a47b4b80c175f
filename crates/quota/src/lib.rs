//! Holds a piece of work to a limit on its memory.
//!
//! While [`Quota::run`] is on a thread's stack, all that the thread allocates is charged to that quota, until it is
//! freed, wherever that happens. The limit is enforced between steps: when `run` returns, and at each [`claim`], which
//! work makes before a step that may allocate much. A step that reaches twice the limit is refused its next block, and
//! unwinds as from a panic. So only work whose state can be thrown away may run under a quota, and it leaves through
//! [`outside`] to touch anything shared.
//!
//! None of this has any effect unless [`Allocator`] is the global allocator.

extern crate alloc_error_hook;

mod account;
mod allocator;
mod once;
mod pages;
mod refusal;
mod thread;

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::pin::pin;
use std::task::Poll;

use account::Claims;
pub use account::{Exceeded, Pool, Quota};
pub use allocator::Allocator;
use futures::{Stream, StreamExt, future, stream};
pub use pages::{Thrift, allow_huge_pages, keep_freed_for, release_freed};
pub use thread::{claim, is_wanted};

impl Quota {
    /// The quota that this thread is running under.
    pub fn current() -> Option<Self> {
        // SAFETY: the thread's account is alive.
        thread::account().map(|account| unsafe { Self::of(account) })
    }

    /// Runs `work` on this quota. Once that has been exceeded, nothing more runs on it.
    pub fn run<T>(&self, work: impl FnOnce() -> T) -> Result<T, Exceeded> {
        self.verdict()?;
        let before = self.used();
        let outcome = match thread::enter(Some(self), || catch_unwind(AssertUnwindSafe(work))) {
            Ok(outcome) => outcome,
            Err(panic) => return self.verdict().map(|()| resume_unwind(panic)),
        };
        // Work that is only giving memory back is not failed for what others have taken.
        if self.used() > before { self.judge(0, Claims::default()) } else { self.verdict() }.map(|()| outcome)
    }

    /// Runs each poll of `work` on this quota.
    pub async fn future<F: Future>(&self, work: F) -> Result<F::Output, Exceeded> {
        let mut work = pin!(work);
        future::poll_fn(|context| self.run(|| work.as_mut().poll(context))?.map(Ok)).await
    }

    /// As [`Self::future`], and a poll that allocates is also ended half-way once [`is_wanted`] says no.
    pub async fn while_wanted<F: Future>(&self, work: F) -> Result<F::Output, Exceeded> {
        let mut work = pin!(work);
        let polls = future::poll_fn(|context| {
            thread::end_when_unwanted();
            work.as_mut().poll(context)
        });
        self.future(polls).await
    }

    /// Runs each poll of `items` on this quota. An error is the last item.
    pub fn stream<S: Stream + Unpin>(self, items: S) -> impl Stream<Item = Result<S::Item, Exceeded>> {
        let mut items = Some(items);
        stream::poll_fn(move |context| {
            let Some(left) = &mut items else { return Poll::Ready(None) };
            let polled = self.run(|| left.poll_next_unpin(context)).inspect_err(|_| items = None)?;
            polled.map(|item| item.map(Ok))
        })
    }
}

/// As [`outside`], for a call.
pub fn call_outside<T>(work: impl FnOnce() -> T) -> T {
    thread::enter(None, work)
}

/// Runs `work`, and drops it, on no quota, so that nothing it keeps is charged and nothing it asks for is refused.
pub async fn outside<F: Future>(work: F) -> F::Output {
    let work = pin!(Some(work));
    let mut work = scopeguard::guard(work, |mut work| call_outside(|| work.set(None)));
    future::poll_fn(|context| {
        call_outside(|| work.as_mut().as_pin_mut().expect("it is kept until the end").poll(context))
    })
    .await
}

/// As [`outside`], for a stream.
pub fn stream_outside<S: Stream + Unpin>(items: S) -> impl Stream<Item = S::Item> {
    let mut items = scopeguard::guard(items, |items| call_outside(|| drop(items)));
    stream::poll_fn(move |context| call_outside(|| items.poll_next_unpin(context)))
}
