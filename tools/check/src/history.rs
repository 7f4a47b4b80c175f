//! The record of a run: events in the order of their times, saved to a file and judged as they come.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use parking_lot::Mutex;

use crate::event::{Entry, Event, Promise, Time};
use crate::judge::{Findings, Judge};

/// One bug can break a promise thousands of times. Only this many are printed for each fault.
const PRINTED_PER_FAULT: usize = 6;

pub struct History {
    start: (Instant, Duration),
    state: Mutex<State>,
}

struct State {
    judge: Judge,
    file: BufWriter<File>,
    printed: usize,
}

impl History {
    pub fn create(path: &Path, judge: Judge) -> Result<Self> {
        let file = BufWriter::new(File::create(path).with_context(|| format!("cannot create {path:?}"))?);
        Ok(Self {
            start: (Instant::now(), windlass_load::mix::unix_now()),
            state: Mutex::new(State { judge, file, printed: 0 }),
        })
    }

    pub fn now(&self) -> Time {
        (self.start.1 + self.start.0.elapsed()).as_micros() as Time
    }

    pub fn record(&self, event: Event) {
        let state = &mut *self.state.lock();
        // Read under the lock, so that the order of the entries is the order of their times.
        let entry = Entry { at: self.now(), event };
        serde_json::to_writer(&mut state.file, &entry).expect("the history's disk has room");
        state.file.write_all(b"\n").expect("the history's disk has room");
        if let Event::Fault { what, .. } | Event::Note(what) = &entry.event {
            eprintln!("{} {what}", clock(entry.at));
            state.printed = 0;
        }
        for violation in state.judge.observe(&entry) {
            state.printed += 1;
            if state.printed <= PRINTED_PER_FAULT {
                eprintln!("{violation}");
            }
        }
    }

    pub fn note(&self, what: impl Into<String>) {
        self.record(Event::Note(what.into()));
    }

    pub fn broken(&self, promise: Promise, what: impl Into<String>) {
        self.record(Event::Broken { promise, what: what.into() });
    }

    pub fn findings(&self) -> Result<Findings> {
        let mut state = self.state.lock();
        state.file.flush()?;
        Ok(state.judge.findings().clone())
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
