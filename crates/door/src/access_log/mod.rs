//! The access log: a file of JSON lines that says who asked for what, and what became of it.
//!
//! No request waits for the file. An entry joins a bounded queue, which one thread words and appends. Writes are too many
//! for a line each, so they are added up by the minute.
//!
//! | Module | Job |
//! |---|---|
//! | `entry` | What a line says, and what it must not |
//! | `visit` | One request's entry, which the code that it passes through fills in |
//! | `writes` | Each minute's writes |
//! | `queue` | Which entries give way |
//! | `file` | Appending whole lines, through rotation and a full disk |

mod entry;
mod file;
mod queue;
mod visit;
mod writes;

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use parking_lot::{Condvar, Mutex};
use tokio::sync::watch;
use windlass_base::Env;
use windlass_base::metrics::Counter;

use self::entry::Wording;
pub use self::entry::{Activity, Entry, Outcome};
use self::file::LogFile;
use self::queue::Queue;
pub use self::visit::{Visit, note};
use self::writes::Writes;
pub(crate) use self::writes::{Way, Written};
use crate::Tokens;

/// The longest that an entry waits for others to go with. A change goes at once.
const GATHER_FOR: Duration = Duration::from_millis(50);
/// How often a file that takes nothing is tried, and dropped entries are told of.
const RETRY_EVERY: Duration = Duration::from_secs(1);
/// How long a node that stops waits for its last lines to be written.
const CLOSE_PATIENCE: Duration = Duration::from_secs(3);
const MINUTE_NANOS: i64 = 60_000_000_000;

/// The default is switched off. Clones share the file.
#[derive(Clone, Default)]
pub struct AccessLog(Option<Arc<Shared>>);

struct Shared {
    env: Env,
    queue: Mutex<Queue>,
    urgent: Condvar,
    writes: Writes,
    dropped: Counter,
    stage: watch::Sender<Stage>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Open,
    Closing,
    Closed,
}

impl AccessLog {
    /// Each line names `node`, and none holds any of `tokens`.
    pub fn open(env: &Env, path: &Path, node: &str, tokens: &Tokens) -> anyhow::Result<Self> {
        let file =
            LogFile::open(path).with_context(|| format!("cannot open the access log {}", path.display()))?;
        let shared = Arc::new(Shared {
            env: env.clone(),
            queue: Mutex::new(Queue::new(Instant::now())),
            urgent: Condvar::new(),
            writes: Writes::default(),
            dropped: env
                .metrics()
                .counter("audit_log_dropped", "Entries that the access log had no room for"),
            stage: watch::Sender::new(Stage::Open),
        });
        shared.record(Entry::of_log("start"));
        let (writer, wording) = (shared.clone(), Wording::new(node, tokens.secrets()));
        std::thread::Builder::new()
            .name("access log".into())
            .spawn(move || writer.write_out(file, &wording))?;
        Ok(Self(Some(shared)))
    }

    pub fn is_on(&self) -> bool {
        self.0.is_some()
    }

    /// An entry without a time gets the present one.
    pub fn record(&self, entry: Entry) {
        if let Some(shared) = &self.0 {
            shared.record(entry);
        }
    }

    /// `entry` is called only if the log is on.
    pub fn visit(&self, address: Option<SocketAddr>, entry: impl FnOnce() -> Entry) -> Visit {
        let address = address.map(|it| it.ip().to_canonical());
        self.0.as_ref().map_or_else(Visit::default, |it| Visit::new(it.clone(), Entry { address, ..entry() }))
    }

    /// It takes no lock that another thread wants, and allocates only for a sender's first write in a minute.
    pub(crate) fn wrote(&self, written: Written<'_>) {
        if let Some(shared) = &self.0 {
            shared.writes.add(written);
        }
    }

    /// Writes what is left, and the line that tells a stop from a crash.
    pub async fn close(&self) {
        let Some(shared) = &self.0 else { return };
        let mut stage = shared.stage.subscribe();
        shared.stage.send_replace(Stage::Closing);
        shared.urgent.notify_one();
        _ = tokio::time::timeout(CLOSE_PATIENCE, stage.wait_for(|&it| it == Stage::Closed)).await;
    }
}

impl Shared {
    fn record(&self, mut entry: Entry) {
        entry.time.get_or_insert_with(|| self.env.wall_nanos());
        let is_urgent = entry.is_precious();
        if !self.queue.lock().push(entry, Instant::now()) {
            self.dropped.inc();
        } else if is_urgent {
            self.urgent.notify_one();
        }
    }

    fn write_out(&self, mut file: LogFile, wording: &Wording) {
        let (mut since, mut told_of_drops, mut is_failing) = (self.env.wall_nanos(), Instant::now(), false);
        let mut has_last_line = false;
        loop {
            let (now, is_closing) = (self.env.wall_nanos(), *self.stage.borrow() == Stage::Closing);
            if is_closing || now.div_euclid(MINUTE_NANOS) != since.div_euclid(MINUTE_NANOS) {
                self.writes.take(std::mem::replace(&mut since, now)).for_each(|it| self.record(it));
            }
            // While the file takes nothing, entries stay in the queue, where changes have room of their own.
            if file.has_taken_all() {
                let mut queue = self.queue.lock();
                let mut entries = queue.take();
                if is_closing || told_of_drops.elapsed() >= RETRY_EVERY {
                    entries.extend(queue.take_drops());
                    told_of_drops = Instant::now();
                }
                drop(queue);
                has_last_line = is_closing;
                for mut entry in entries.into_iter().chain(is_closing.then(|| Entry::of_log("stop"))) {
                    entry.time.get_or_insert(now);
                    wording.put(entry, file.buffer());
                }
            }
            match file.append() {
                Ok(()) if has_last_line => return self.stage.send_modify(|it| *it = Stage::Closed),
                Ok(()) => is_failing = false,
                Err(error) => {
                    if !std::mem::replace(&mut is_failing, true) {
                        tracing::error!(%error, "cannot write the access log; entries wait in memory while there is room");
                    }
                    std::thread::sleep(RETRY_EVERY);
                }
            }
            let mut queue = self.queue.lock();
            if !queue.has_precious() {
                self.urgent.wait_for(&mut queue, GATHER_FOR);
            }
        }
    }
}
