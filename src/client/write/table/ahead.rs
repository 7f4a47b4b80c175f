//! Reading a sheet on a thread of its own, since that takes about as long as converting its rows.

use std::ops::ControlFlow;
use std::sync::mpsc::{channel, sync_channel};

use anyhow::Result;
use csv::StringRecord;
use indicatif::ProgressBar;

use super::Sheet;

/// Rows are handed over once they hold this much, counting each cell as a word more.
const BATCH_BYTES: usize = 128 << 10;
const QUEUED_BATCHES: usize = 8;

/// Goes back to the reader when it is done with, so that its records are used again.
#[derive(Default)]
struct Batch {
    rows: Vec<(u64, StringRecord, Option<&'static str>)>,
    used: usize,
    bytes: usize,
}

impl Batch {
    fn push(&mut self, line: u64, cells: &StringRecord, problem: Option<&'static str>) {
        if self.used == self.rows.len() {
            self.rows.push(Default::default());
        }
        let row = &mut self.rows[self.used];
        (row.0, row.2) = (line, problem);
        // A long row would otherwise leave its memory here for good.
        if row.1.as_slice().len() > 4 * cells.as_slice().len() {
            row.1 = StringRecord::new();
        }
        row.1.clear();
        row.1.extend(cells);
        self.used += 1;
        self.bytes += cells.as_slice().len() + (cells.len() + 1) * size_of::<usize>();
    }
}

/// Visits every row in order. Those before a failure to read are visited too.
pub fn rows(
    sheet: &dyn Sheet,
    progress: &ProgressBar,
    mut visit: impl FnMut(u64, &StringRecord, Option<&str>) -> Result<()>,
) -> Result<()> {
    std::thread::scope(|scope| {
        let ((send, full), (give_back, spare)) = (sync_channel(QUEUED_BATCHES), channel());
        let reader = scope.spawn(move || {
            let mut batch = Batch::default();
            let read = sheet.rows(progress, &mut |line, cells, problem| {
                batch.push(line, cells, problem);
                let is_unwanted = batch.bytes >= BATCH_BYTES
                    && send
                        .send(std::mem::replace(&mut batch, spare.try_recv().unwrap_or_default()))
                        .is_err();
                Ok(if is_unwanted { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
            });
            _ = send.send(batch);
            read
        });
        for batch in full {
            batch.rows[..batch.used]
                .iter()
                .try_for_each(|(line, cells, problem)| visit(*line, cells, *problem))?;
            _ = give_back.send(Batch { used: 0, bytes: 0, ..batch });
        }
        reader.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}
