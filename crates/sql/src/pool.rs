//! Low-priority threads for everything but short queries, so that no query can delay a write.
//!
//! `Env::compute` will not do: DataFusion's operators are futures that wait for the network between bursts of
//! work, and they spawn tasks on whichever runtime polls them.

use std::any::Any;
use std::sync::OnceLock;

use datafusion::common::runtime::{JoinSetTracer, set_join_set_tracer};
use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};
use tokio_util::task::AbortOnDropHandle;
use windlass_quota::{Exceeded, Quota};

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
            // Only the first engine of a process sets it.
            _ = set_join_set_tracer(&InheritQuota);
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

    /// Runs `work` on the pool, within `memory`. Dropping the future cancels it, and a panic fails only this query.
    pub fn run<T, F>(&self, memory: &Quota, work: F) -> impl Future<Output = Result<T>> + use<T, F>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let memory = memory.clone();
        let task = AbortOnDropHandle::new(self.runtime().spawn(async move { memory.future(work).await? }));
        async { task.await.unwrap_or_else(|failure| Err(Error::Internal(failure.to_string()))) }
    }

    /// Computes `batches` on the pool, until `deadline` or until the result is dropped. The deadline holds even
    /// if the client stops reading, so that it cannot keep the query's memory and snapshots.
    pub fn stream(&self, memory: &Quota, mut batches: Batches, deadline: Instant, late: Error) -> Batches {
        let (sender, mut receiver) = mpsc::channel(BATCHES_AHEAD);
        let outcome = self.run(memory, async move {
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

/// Runs the tasks that operators spawn within the memory of their query.
struct InheritQuota;

type Output = Box<dyn Any + Send>;

/// The operator that awaits the task unwinds in turn, and its query then finds the quota exceeded.
fn or_unwind(outcome: Result<Output, Exceeded>) -> Output {
    outcome.unwrap_or_else(|exceeded| std::panic::resume_unwind(Box::new(exceeded)))
}

impl JoinSetTracer for InheritQuota {
    fn trace_future(&self, task: BoxFuture<'static, Output>) -> BoxFuture<'static, Output> {
        let Some(memory) = Quota::current() else { return task };
        Box::pin(async move { or_unwind(memory.future(task).await) })
    }

    fn trace_block(&self, task: Box<dyn FnOnce() -> Output + Send>) -> Box<dyn FnOnce() -> Output + Send> {
        let Some(memory) = Quota::current() else { return task };
        Box::new(move || or_unwind(memory.run(task)))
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
