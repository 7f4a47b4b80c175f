//! Joining and cutting batches of any sizes into frames of about one.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::compute::concat;

use crate::plan::Plan;
use crate::{Decoder, Frame, Naming, Result, invalid};

/// The most that a row takes besides its values, and a value besides its text.
const ROW_BYTES: usize = 28;
const VALUE_BYTES: usize = 12;
/// What an array costs while it waits for others.
const ARRAY_BYTES: usize = 256;

/// What a row of so many tags and fields counts for in [`Frame::bytes`], besides its text.
pub fn row_bytes(columns: usize) -> usize {
    ROW_BYTES + VALUE_BYTES * columns
}

pub struct Cutter {
    decoder: Box<dyn Decoder>,
    naming: Naming,
    frame_bytes: usize,
    plan: Option<Arc<Plan>>,
    /// The rows of the last batch that no frame has yet.
    rest: Option<RecordBatch>,
    /// That batch is more than a frame.
    is_large: bool,
    /// Of the next frame, converted.
    parts: Vec<Vec<ArrayRef>>,
    bytes: usize,
    has_ended: bool,
    is_done: bool,
}

impl Cutter {
    pub fn new(decoder: Box<dyn Decoder>, naming: Naming, frame_bytes: usize) -> Self {
        Self {
            decoder,
            naming,
            frame_bytes,
            plan: None,
            rest: None,
            is_large: false,
            parts: Vec::new(),
            bytes: 0,
            has_ended: false,
            is_done: false,
        }
    }

    /// Takes the next bytes, or with `None` their end. Call it only once [`Self::next_frame`] has given nothing.
    pub fn push(&mut self, bytes: Option<&[u8]>) -> Result<()> {
        self.has_ended = bytes.is_none();
        self.decoder.push(bytes)
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    /// Whether it is known that no frame is left.
    pub fn is_done(&self) -> bool {
        self.is_done
    }

    /// `None` if it needs more bytes, or if those have ended and all rows have gone.
    pub fn next_frame(&mut self) -> Result<Option<Frame>> {
        loop {
            let Some(batch) =
                self.rest.take().map(Ok).or_else(|| self.decoder.next().transpose()).transpose()?
            else {
                self.is_done = self.has_ended;
                return if self.has_ended { self.finish() } else { Ok(None) };
            };
            if batch.num_rows() == 0 {
                continue;
            }
            let plan = match &self.plan {
                Some(plan) => plan.clone(),
                None => self.plan.insert(Arc::new(Plan::new(&self.naming, batch.schema_ref())?)).clone(),
            };
            let (room, rows) = (self.frame_bytes.saturating_sub(self.bytes), batch.num_rows());
            let row_bytes = row_bytes(plan.columns.len());
            let mut columns = plan.convert(&batch.slice(0, rows.min(room / row_bytes + 1)))?;
            let mut sizes = vec![row_bytes; columns[0].len()];
            for texts in columns.iter().filter_map(|it| it.as_string_view_opt()) {
                sizes.iter_mut().zip(texts.lengths()).for_each(|(size, length)| *size += length as usize);
            }
            let mut taken = 0;
            while taken < sizes.len() && (taken == 0 || self.bytes < self.frame_bytes) {
                (self.bytes, taken) = (self.bytes + sizes[taken], taken + 1);
            }
            columns.iter_mut().for_each(|it| *it = it.slice(0, taken));
            self.parts.push(columns);
            self.rest = (taken < rows).then(|| batch.slice(taken, rows - taken));
            let held = self.bytes + self.parts.len() * plan.columns.len() * ARRAY_BYTES;
            self.is_large |= rows * row_bytes > self.frame_bytes;
            // The end of a large batch waits for no other, since it keeps all of that one in memory.
            if self.rest.is_none() && std::mem::take(&mut self.is_large) || held >= self.frame_bytes {
                return self.finish();
            }
        }
    }

    fn finish(&mut self) -> Result<Option<Frame>> {
        let (parts, bytes) = (std::mem::take(&mut self.parts), std::mem::take(&mut self.bytes));
        let (Some(plan), Some(first)) = (&self.plan, parts.first()) else { return Ok(None) };
        let whole = |at: usize| concat(&Vec::from_iter(parts.iter().map(|part| &*part[at])));
        let columns = (0..first.len())
            .map(whole)
            .collect::<Result<Vec<_>, _>>()
            .or_else(|why| invalid(why.to_string()))?;
        Ok(Some(Frame::new(plan.clone(), &columns, bytes)))
    }
}
