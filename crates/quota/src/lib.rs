//! Holds a piece of work to a limit on its memory.
//!
//! While [`Quota::run`] is on a thread's stack, all that the thread allocates is charged to that quota, until it is
//! freed, wherever that happens. Stable Rust cannot refuse an allocation without aborting, so the limit is enforced
//! between steps: when `run` returns, and at each [`claim`], which work makes before a step that may allocate much.
//! Work leaves through [`outside`] to fill anything shared.
//!
//! None of this has any effect unless [`Allocator`] is the global allocator.

mod account;
mod allocator;
mod pages;
mod thread;

use std::pin::pin;
use std::task::Poll;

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
        let outcome = thread::enter(Some(self), work);
        // Work that is only giving memory back is not failed for what others have taken.
        if self.used() > before { self.judge(0, 0) } else { self.verdict() }.map(|()| outcome)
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

/// Runs `work` on no quota, so that nothing it keeps is charged.
pub async fn outside<F: Future>(work: F) -> F::Output {
    let mut work = pin!(work);
    future::poll_fn(|context| thread::enter(None, || work.as_mut().poll(context))).await
}

/// As [`outside`], for a stream.
pub fn stream_outside<S: Stream + Unpin>(mut items: S) -> impl Stream<Item = S::Item> {
    stream::poll_fn(move |context| thread::enter(None, || items.poll_next_unpin(context)))
}
