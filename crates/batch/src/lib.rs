//! The binary form of written points, and the verdicts on a batch of them.
//!
//! The parser turns each line into one self-contained [`Row`]. A batch of them is [`Packed`] for its
//! way through a stream. Nothing between the parser and the memtable looks at a name or converts a number.
//!
//! ```text
//! row    length u32 | table u32 | time i64 | key length u16 | run count u16
//!        series key | runs | cells | tail
//! run    first column u32 | cell count u32
//! cell   payload (28 bits) | type (4 bits)
//! tail   values too large for a cell
//! ```
//!
//! A table's column IDs are dense and a device tends to send all its fields, so a row usually has
//! one run, and a field is found by subtracting two IDs. An omitted field is a cell of zero, and
//! the order in which a line lists its fields leaves no trace. All integers are little-endian.
//!
//! ```
//! use windlass_base::{ColumnId, TableId};
//! use windlass_batch::{RowsBuilder, SeriesKey, Value};
//!
//! let key = SeriesKey::encode([(ColumnId(0), "turbine-7")]);
//! let mut builder = RowsBuilder::default();
//! builder.push(TableId(1), &key, 1_000, [(ColumnId(1), Value::Decimal { mantissa: 125, scale: 1 })]);
//! let rows = builder.finish();
//!
//! let row = rows.iter().next().unwrap();
//! assert_eq!(row.get(ColumnId(1)).and_then(Value::as_f64), Some(12.5));
//! assert_eq!(SeriesKey::tag(row.key(), ColumnId(0)), Some("turbine-7"));
//! ```

mod builder;
mod cell;
mod key;
mod marks;
mod packed;
mod place;
mod premise;
mod row;
mod verdict;

pub use builder::{Fields, NearFields, RowsBuilder};
pub use cell::{Cell, MAX_SCALE, Value};
pub use key::{MAX_KEY_BYTES, SeriesKey, series_hash};
pub use marks::{Mark, Marks};
pub use packed::{Cursor, Form, Packed};
pub use place::{PlaceBy, Places};
pub use premise::Premise;
pub use row::{Row, Rows, Run, run_columns};
pub use verdict::{BatchId, Cause, Verdict};
