//! Arrow's streams, and telling them from Parquet.

use arrow::array::RecordBatch;
use arrow::buffer::Buffer;
use arrow::ipc::reader::StreamDecoder;

use crate::parquet::{self, Parquet};
use crate::{Decoder, Result, invalid};

/// What each message of a stream begins with.
const MARKER: &[u8] = &[0xff; 4];

/// An Arrow IPC stream. It must have its mark of the end, without which a cut between two batches would pass.
#[derive(Default)]
pub struct Ipc {
    decoder: StreamDecoder,
    unread: Buffer,
}

impl Decoder for Ipc {
    fn push(&mut self, bytes: Option<&[u8]>) -> Result<()> {
        match bytes {
            Some(bytes) => self.unread = bytes.into(),
            None if self.decoder.is_finished() => {}
            None => return invalid("the Arrow stream is cut short"),
        }
        Ok(())
    }

    fn next(&mut self) -> Result<Option<RecordBatch>> {
        let batch = self.decoder.decode(&mut self.unread);
        batch.or_else(|why| invalid(format!("the Arrow stream is damaged: {:.300}", why.to_string())))
    }
}

/// Whichever of the two a body's first bytes show.
pub struct IpcOrParquet {
    start: Vec<u8>,
    chosen: Option<Box<dyn Decoder>>,
    max_file_bytes: usize,
}

impl IpcOrParquet {
    /// A file must be held whole, since its end says how to read it.
    pub fn new(max_file_bytes: usize) -> Self {
        Self { start: Vec::new(), chosen: None, max_file_bytes }
    }
}

impl Decoder for IpcOrParquet {
    fn push(&mut self, bytes: Option<&[u8]>) -> Result<()> {
        if let Some(decoder) = &mut self.chosen {
            return decoder.push(bytes);
        }
        self.start.extend_from_slice(bytes.unwrap_or_default());
        let decoder: Box<dyn Decoder> = match self.start.get(..MARKER.len()) {
            None if bytes.is_some() => return Ok(()),
            Some(MARKER) => Box::new(Ipc::default()),
            Some(parquet::MAGIC) => Box::new(Parquet::new(self.max_file_bytes)),
            Some(b"ARRO") => {
                return invalid("the body is an Arrow file: send Arrow's stream format, or Parquet");
            }
            _ => return invalid("the body is neither an Arrow IPC stream nor a Parquet file"),
        };
        self.chosen.insert(decoder).push(Some(&std::mem::take(&mut self.start)))
    }

    fn next(&mut self) -> Result<Option<RecordBatch>> {
        self.chosen.as_mut().map_or(Ok(None), |decoder| decoder.next())
    }
}
