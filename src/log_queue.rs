//! Standard error behind a queue. A write to a full pipe, or to a file whose disk is busy, can block for seconds,
//! and would stop every timer and answer of the thread that logs.

use std::io::{self, Write};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{LazyLock, Once};
use std::time::{Duration, Instant};

/// Lines that wait to be written. Past this they are dropped and counted.
const QUEUE_LINES: usize = 4096;
/// How long a process that is ending waits for its last words to be written.
const FLUSH_PATIENCE: Duration = Duration::from_secs(1);

static QUEUE: LazyLock<SyncSender<Vec<u8>>> = LazyLock::new(|| {
    let (sender, lines) = sync_channel(QUEUE_LINES);
    let writer = std::thread::Builder::new().name("log".into());
    writer.spawn(|| write_out(lines)).expect("the system has room for a thread");
    sender
});
static UNWRITTEN: AtomicU64 = AtomicU64::new(0);
static DROPPED: AtomicU64 = AtomicU64::new(0);

/// Takes one whole line for each write, as the subscriber gives them.
pub struct Stderr;

impl Stderr {
    pub fn new() -> Self {
        static FLUSHES: Once = Once::new();
        FLUSHES.call_once(|| {
            // SAFETY: `flush` only reads an atomic and sleeps.
            unsafe { nix::libc::atexit(flush) };
            let report = std::panic::take_hook();
            std::panic::set_hook(Box::new(move |panic| {
                flush();
                report(panic);
            }));
        });
        Self
    }
}

impl Write for Stderr {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        UNWRITTEN.fetch_add(1, Relaxed);
        if QUEUE.try_send(line.to_vec()).is_err() {
            UNWRITTEN.fetch_sub(1, Relaxed);
            DROPPED.fetch_add(1, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_out(lines: Receiver<Vec<u8>>) {
    for line in lines {
        // There is nowhere to report a failure to.
        _ = io::stderr().write_all(&line);
        if UNWRITTEN.fetch_sub(1, Relaxed) == 1
            && let lines @ 1.. = DROPPED.swap(0, Relaxed)
        {
            tracing::warn!(lines, "standard error was too slow, so some of the log is missing");
        }
    }
}

extern "C" fn flush() {
    let deadline = Instant::now() + FLUSH_PATIENCE;
    while UNWRITTEN.load(Relaxed) > 0 && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(1));
    }
}
