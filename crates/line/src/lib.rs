//! InfluxDB line protocol.
//!
//! There are two ways to read a line, built on the same lexer.
//!
//! - [`Encoder`] turns a line straight into a binary row, given its table's [`Layout`]. It guesses
//!   each column from the one before, so most names cost one comparison, and it allocates nothing.
//!   It gives up without explanation on a line that is malformed or does not fit the layout.
//! - [`Line::parse`] needs no schema. It says what is wrong with a line, or lists the columns that
//!   the line needs. Only lines that the encoder gave up on come here.
//!
//! Both take a whole body and the offset of a line, because a string may hold a newline and so
//! only parsing finds where a line ends. [`next_line`] and [`skip_line`] move between lines.
//!
//! ```
//! use windlass_line::{Clock, Line, Precision};
//!
//! let clock = Clock { precision: Precision::Seconds, now: 0 };
//! let line = Line::parse(b"wind\\ farm,id=7 kw=12.5,ok=t 60\n", 0, clock)?;
//! assert_eq!((&*line.table, line.columns.len(), line.time), ("wind farm", 3, 60_000_000_000));
//! # Ok::<(), windlass_line::SyntaxError>(())
//! ```

mod encoder;
mod error;
mod head;
pub mod influx1;
mod layout;
mod line;
mod number;
mod short;
pub mod spell;
#[cfg(target_arch = "x86_64")]
mod stretch;
mod text;
mod time;
mod window;

pub use encoder::{Encoder, Layouts};
pub use error::SyntaxError;
pub use layout::{Layout, Twins};
pub use line::{Column, Line};
pub use text::{
    BYTE_ORDER_MARK, OWN_HEADING, closing_quote, first_line, next_line, skip_line, skip_whole_line,
};
pub use time::{Clock, Precision};

/// The longest line.
pub const MAX_LINE_BYTES: usize = 8 << 20;
/// The longest string value, after unescaping.
pub const MAX_STRING_BYTES: usize = 1 << 20;
/// The longest name of a table or column, after unescaping.
pub const MAX_NAME_BYTES: usize = 1024;
/// The most tags and fields in one line.
pub const MAX_LINE_COLUMNS: usize = 10_000;
/// The most bytes of tag values in one line, counting [`TAG_OVERHEAD_BYTES`] more for each tag.
pub const MAX_TAG_BYTES: usize = windlass_batch::MAX_KEY_BYTES;
/// The most that a series key spends on a tag besides its value.
pub const TAG_OVERHEAD_BYTES: usize = 8;
