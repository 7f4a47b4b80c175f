//! A frame whose values are out of memory for a while.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;

use crate::Frame;
use crate::plan::Plan;

/// What is left of it without them.
pub struct Parked {
    plan: Arc<Plan>,
    bytes: usize,
}

impl Frame {
    /// Gives its values as bytes. None of its rows may have been saved.
    pub fn park(&self) -> Result<(Parked, Vec<u8>), ArrowError> {
        // A slice of texts would bring those of its whole batch along.
        let own = |values: &ArrayRef| match values.as_string_view_opt() {
            Some(texts) => Arc::new(texts.gc()),
            None => values.clone(),
        };
        let batch = RecordBatch::try_from_iter(self.0.arrays.iter().map(|it| ("", own(it))))?;
        let mut writer = StreamWriter::try_new(Vec::new(), batch.schema_ref())?;
        writer.write(&batch)?;
        Ok((Parked { plan: self.0.plan.clone(), bytes: self.bytes() }, writer.into_inner()?))
    }
}

impl Parked {
    /// `values` begins with those that [`Frame::park`] gave.
    pub fn fetch(self, values: &[u8]) -> Result<Frame, ArrowError> {
        let batch = StreamReader::try_new(values, None)?.next();
        let batch = batch.ok_or_else(|| ArrowError::IpcError("a frame has lost its values".into()))??;
        Ok(Frame::new(self.plan, batch.columns(), self.bytes))
    }
}
