//! Holds a piece of work to a limit on its memory, whatever code it runs.
//!
//! While [`Quota::run`] is on a thread's stack, all that the thread allocates is charged to that quota, until it is
//! freed, wherever that happens. A large allocation past the limit is refused, and the work unwinds as from a
//! panic. So only work whose state can be thrown away may run under a quota, and it leaves through [`outside`] to
//! touch anything shared.
//!
//! None of this has any effect unless [`Allocator`] is the global allocator.

#![feature(alloc_error_hook)]

mod account;
mod allocator;
mod thread;

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::pin::pin;
use std::task::Poll;

pub use account::{Exceeded, Pool, Quota};
pub use allocator::{Allocator, release_freed};
use futures::{Stream, StreamExt, future, stream};

impl Quota {
    /// The quota that this thread is running under.
    pub fn current() -> Option<Self> {
        // SAFETY: the thread's account is alive.
        thread::account().map(|account| unsafe { Self::of(account) })
    }

    /// Runs `work` on this quota. Once that has been exceeded, nothing more runs on it.
    pub fn run<T>(&self, work: impl FnOnce() -> T) -> Result<T, Exceeded> {
        self.verdict()?;
        let outcome = thread::enter(Some(self), || catch_unwind(AssertUnwindSafe(work)));
        if outcome.as_ref().is_err_and(|panic| is_capacity_overflow(&**panic)) {
            self.judge(i64::MAX);
        }
        // Code that was refused memory may have turned that into an error of its own, or carried on without.
        self.verdict()?;
        Ok(outcome.unwrap_or_else(|panic| resume_unwind(panic)))
    }

    /// Runs each poll of `work` on this quota.
    pub async fn future<F: Future>(&self, work: F) -> Result<F::Output, Exceeded> {
        let mut work = pin!(work);
        future::poll_fn(|context| self.run(|| work.as_mut().poll(context))?.map(Ok)).await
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

/// Runs `work` on no quota, so that nothing it keeps is charged and nothing it does is cut short.
pub async fn outside<F: Future>(work: F) -> F::Output {
    let mut work = pin!(work);
    future::poll_fn(|context| thread::enter(None, || work.as_mut().poll(context))).await
}

/// As [`outside`], for a stream.
pub fn stream_outside<S: Stream + Unpin>(mut items: S) -> impl Stream<Item = S::Item> {
    stream::poll_fn(move |context| thread::enter(None, || items.poll_next_unpin(context)))
}

/// A `Vec` that is asked for more than any allocator could give panics without asking.
fn is_capacity_overflow(panic: &(dyn Any + Send)) -> bool {
    panic.downcast_ref::<&str>() == Some(&"capacity overflow")
}
