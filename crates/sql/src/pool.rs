//! Low-priority threads for everything but short queries, so that no query can delay a write.
//!
//! `Env::compute` will not do: DataFusion's operators are futures that wait for the network between bursts of
//! work, and they spawn tasks on whichever runtime polls them.

use std::sync::OnceLock;

use futures::{StreamExt, stream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use crate::answer::Batches;
use crate::{Error, Result};

/// Nicer than flushing and scanning, which writes and short queries wait for.
#[cfg(target_os = "linux")]
const NICENESS: i32 = 10;
/// Room to plan the deepest query that the parser admits. Pages that are not touched cost nothing.
const STACK_BYTES: usize = 64 << 20;
/// More threads than this would only compete for the same owners' scans.
const MAX_THREADS: usize = 8;
/// How many batches a query may compute ahead of its client.
const BATCHES_AHEAD: usize = 2;

/// Its threads start with the first query that needs them.
#[derive(Default)]
pub(crate) struct Pool(OnceLock<Runtime>);

impl Pool {
    fn runtime(&self) -> &Runtime {
        self.0.get_or_init(|| {
            let cores = std::thread::available_parallelism().map_or(1, usize::from);
            Builder::new_multi_thread()
                .worker_threads(cores.clamp(2, MAX_THREADS))
                .thread_name("query")
                .thread_stack_size(STACK_BYTES)
                .on_thread_start(|| {
                    // Only Linux keeps a niceness for each thread.
                    #[cfg(target_os = "linux")]
                    let _ = rustix::process::nice(NICENESS);
                })
                .enable_all()
                .build()
                .expect("the system has room for a few threads")
        })
    }

    /// Runs `work` on the pool. Dropping the future cancels it, and a panic fails only this query.
    pub fn run<T, F>(&self, work: F) -> impl Future<Output = Result<T>> + use<T, F>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let task = AbortOnDropHandle::new(self.runtime().spawn(work));
        async { task.await.unwrap_or_else(|failure| Err(Error::Internal(failure.to_string()))) }
    }

    /// Computes `batches` on the pool, until `deadline` or until the result is dropped. The deadline holds even
    /// if the client stops reading, so that it cannot keep the query's memory and snapshots.
    pub fn stream(&self, mut batches: Batches, deadline: Instant, late: Error) -> Batches {
        let (sender, mut receiver) = mpsc::channel(BATCHES_AHEAD);
        let outcome = self.run(async move {
            let forward = async {
                while let Some(batch) = batches.next().await {
                    if sender.send(batch?).await.is_err() {
                        break;
                    }
                }
                Ok(())
            };
            timeout_at(deadline, forward).await.unwrap_or(Err(late))
        });
        // The channel also closes on failure, so only the task's outcome says that the result is whole.
        let failure = stream::once(outcome).filter_map(async |outcome| outcome.err().map(Err));
        stream::poll_fn(move |context| receiver.poll_recv(context)).map(Ok).chain(failure).boxed()
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        // A plain drop would block, which a task may not do.
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
