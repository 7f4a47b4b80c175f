//! The record of a run: events in the order of their times, saved to a file and judged as they come.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;
use std::sync::mpsc::{Receiver, Sender, SyncSender, channel, sync_channel};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use parking_lot::Mutex;

use crate::event::{Entry, Event, Promise, Time};
use crate::judge::{Findings, Judge};

/// One bug can break a promise thousands of times. Only this many are printed for each fault.
const PRINTED_PER_FAULT: usize = 6;
/// Minutes of events. A clerk that is further behind holds up the clients.
const MOST_QUEUED: usize = 100_000;
const PRINTED_STALL_MILLIS: u64 = 900;

pub struct History {
    start: (Instant, Duration),
    clerk: Mutex<SyncSender<Errand>>,
}

enum Errand {
    Enter(Entry),
    Report(Sender<Result<Findings>>),
}

/// Saves and judges on a thread of its own, so that neither a slow disk nor the judge makes an answer look late.
struct Clerk {
    judge: Judge,
    file: BufWriter<File>,
    printed: usize,
}

impl Clerk {
    fn work(mut self, errands: Receiver<Errand>) {
        for errand in errands {
            match errand {
                Errand::Enter(entry) => self.enter(&entry),
                Errand::Report(to) => {
                    _ = to
                        .send(self.file.flush().map(|()| self.judge.findings().clone()).map_err(Into::into));
                }
            }
        }
    }

    fn enter(&mut self, entry: &Entry) {
        serde_json::to_writer(&mut self.file, entry).expect("the history's disk has room");
        self.file.write_all(b"\n").expect("the history's disk has room");
        match &entry.event {
            Event::Fault { what, .. } | Event::Note(what) => {
                eprintln!("{} {what}", clock(entry.at));
                self.printed = 0;
            }
            Event::Stalled { who, millis: millis @ PRINTED_STALL_MILLIS.., seen } => {
                eprintln!("{}   {who} stood still for {millis} ms {seen}", clock(entry.at));
            }
            _ => {}
        }
        for violation in self.judge.observe(entry) {
            self.printed += 1;
            if self.printed <= PRINTED_PER_FAULT {
                eprintln!("{violation}");
            }
        }
    }
}

impl History {
    pub fn create(path: &Path, judge: Judge) -> Result<Self> {
        let file = BufWriter::new(File::create(path).with_context(|| format!("cannot create {path:?}"))?);
        let (clerk, errands) = sync_channel(MOST_QUEUED);
        std::thread::spawn(move || Clerk { judge, file, printed: 0 }.work(errands));
        Ok(Self { start: (Instant::now(), windlass_load::mix::unix_now()), clerk: clerk.into() })
    }

    pub fn now(&self) -> Time {
        (self.start.1 + self.start.0.elapsed()).as_micros() as Time
    }

    pub fn record(&self, event: Event) {
        let clerk = self.clerk.lock();
        // Read under the lock, so that the order of the entries is the order of their times.
        clerk.send(Errand::Enter(Entry { at: self.now(), event })).expect("the clerk is at work");
    }

    pub fn note(&self, what: impl Into<String>) {
        self.record(Event::Note(what.into()));
    }

    pub fn broken(&self, promise: Promise, what: impl Into<String>) {
        self.record(Event::Broken { promise, what: what.into() });
    }

    pub fn findings(&self) -> Result<Findings> {
        let (to, report) = channel();
        self.clerk.lock().send(Errand::Report(to)).expect("the clerk is at work");
        report.recv()?
    }
}

/// Judges a saved history.
pub fn replay(path: &Path, mut judge: Judge) -> Result<Findings> {
    let file = File::open(path).with_context(|| format!("cannot open {path:?}"))?;
    for (number, line) in BufReader::new(file).lines().enumerate() {
        let entry =
            serde_json::from_str(&line?).with_context(|| format!("line {} of {path:?}", number + 1))?;
        judge.observe(&entry);
    }
    Ok(judge.findings().clone())
}

/// The time of day in UTC, as in the processes' logs.
pub fn clock(time: Time) -> String {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_micros(time)).to_string()[11..23].to_owned()
}
