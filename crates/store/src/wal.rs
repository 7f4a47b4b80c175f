//! The database's WAL, as it passes through this process's logs. Its writers wait for each put, so other work on the disk
//! gives way to it.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::command::{Command, Proposal};

const PREFIX: &str = "wal/";
/// It counts as passing for this long after a put.
const LINGER: Duration = Duration::from_millis(250);

pub fn has_key(key: &str) -> bool {
    key.starts_with(PREFIX)
}

/// When the last put was logged, and the bytes of all so far.
#[derive(Default)]
pub struct Traffic(Mutex<(Option<Instant>, u64)>);

impl Traffic {
    /// Looks at an entry that is logged here, by a leader or a follower: they share the disk.
    pub fn note(&self, proposal: &Proposal) {
        if let (_, Command::Put { key, meta, .. }) = proposal.command.unrouted()
            && has_key(key)
        {
            self.note_put(meta.size);
        }
    }

    pub fn note_put(&self, size: u64) {
        let (last, bytes) = &mut *self.0.lock();
        (*last, *bytes) = (Some(Instant::now()), *bytes + size);
    }

    pub fn is_passing(&self) -> bool {
        self.0.lock().0.is_some_and(|last| last.elapsed() < LINGER)
    }

    pub fn bytes(&self) -> u64 {
        self.0.lock().1
    }
}
