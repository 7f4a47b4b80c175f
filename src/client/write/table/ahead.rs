//! Reading a sheet on a thread of its own, since that takes about as long as converting its rows.

use std::ops::ControlFlow;
use std::sync::mpsc::{channel, sync_channel};

use anyhow::Result;
use indicatif::ProgressBar;

use super::Sheet;
use super::row::Row;

/// Rows are handed over once they hold this much.
const BATCH_BYTES: usize = 128 << 10;
const QUEUED_BATCHES: usize = 8;

/// Goes back to the reader when it is done with, so that its records are used again.
#[derive(Default)]
struct Batch {
    rows: Vec<Row>,
    used: usize,
    bytes: usize,
}

impl Batch {
    fn push(&mut self, row: &Row) {
        if self.used == self.rows.len() {
            self.rows.push(Default::default());
        }
        self.rows[self.used].copy(row);
        self.used += 1;
        self.bytes += row.bytes();
    }
}

/// Visits every row in order. Those before a failure to read are visited too.
pub fn rows(
    sheet: &dyn Sheet,
    progress: &ProgressBar,
    mut visit: impl FnMut(&Row) -> Result<()>,
) -> Result<()> {
    std::thread::scope(|scope| {
        let ((send, full), (give_back, spare)) = (sync_channel(QUEUED_BATCHES), channel());
        let reader = scope.spawn(move || {
            let mut batch = Batch::default();
            let read = sheet.rows(progress, &mut |row| {
                batch.push(row);
                let is_unwanted = batch.bytes >= BATCH_BYTES
                    && send
                        .send(std::mem::replace(&mut batch, spare.try_recv().unwrap_or_default()))
                        .is_err();
                if is_unwanted { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            });
            _ = send.send(batch);
            read
        });
        for batch in full {
            batch.rows[..batch.used].iter().try_for_each(&mut visit)?;
            _ = give_back.send(Batch { used: 0, bytes: 0, ..batch });
        }
        reader.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}
