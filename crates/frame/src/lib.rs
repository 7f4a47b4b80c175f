//! Rows of one table that arrive as columns.
//!
//! A [`Decoder`] makes Arrow batches of a body's bytes. A `Plan` says which column is the time, a tag or a field, and
//! converts its values. The [`Cutter`] joins and cuts batches into [`Frame`]s, each of which is one write.
//!
//! To the receiver a frame is like a body of line protocol, with a row's index for a line's offset. The [`Encoder`] makes the
//! same binary rows as that of lines, and [`Frame::line`] says what a row needs of its table, or why it is refused.
//!
//! A few bytes can claim any size, so decode only under a quota of memory.

mod cells;
pub mod copy;
mod cutter;
mod encoder;
mod frame;
mod ipc;
mod parked;
mod parquet;
mod plan;
mod tags;

use arrow::array::RecordBatch;

pub use windlass_line::Precision;

pub use crate::cutter::{Cutter, row_bytes};
pub use crate::encoder::Encoder;
pub use crate::frame::{Frame, Point};
pub use crate::ipc::{Ipc, IpcOrParquet};
pub use crate::parked::Parked;
pub use crate::plan::{Naming, kind_of, takes};

/// Why a load cannot go on.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    TooLarge(String),
}

pub type Result<T, E = Error> = std::result::Result<T, E>;

fn invalid<T>(why: impl Into<String>) -> Result<T> {
    Err(Error::Invalid(why.into()))
}

/// Makes batches of one schema out of bytes, however those are cut.
pub trait Decoder: Send {
    /// Takes the next bytes, or with `None` their end. Call it only once [`Self::next`] has given nothing.
    fn push(&mut self, bytes: Option<&[u8]>) -> Result<()>;

    /// `None` if the bytes so far hold no further batch.
    fn next(&mut self) -> Result<Option<RecordBatch>>;
}
