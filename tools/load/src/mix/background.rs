//! Threads of low priority for making bodies and checking answers.
//!
//! That work takes about a core and a half at full scale. Real senders do it on their own machines, so on a
//! machine shared with the cluster it gives way. A body that is late all the same counts as latency.

use std::sync::LazyLock;

use tokio::runtime::{Builder, Runtime};

const NICENESS: i32 = 19;

/// A runtime of their own, since a process started from such a thread would inherit its priority.
static THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.thread_name("background").on_thread_start(give_way).build().expect("threads can be started")
});

fn give_way() {
    // Only on Linux does this affect the calling thread alone.
    if cfg!(target_os = "linux") {
        _ = rustix::process::setpriority_process(None, NICENESS);
    }
}

pub(super) async fn run<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    THREADS.spawn(async { work() }).await.expect("the work does not panic")
}
