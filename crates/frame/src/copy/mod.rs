//! The three formats of PostgreSQL's `COPY`.

mod binary;
mod doubts;
mod text;

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryBuilder, RecordBatch};
use arrow::datatypes::DataType;
use windlass_base::{ColumnKind, HashMap};

pub use self::binary::{HEADER as BINARY_HEADER, TRAILER as BINARY_TRAILER};
pub use self::text::{Dialect, unescaped};
use crate::plan::{cast, exactly, type_of};
use crate::{Decoder, Error, Result, invalid};

/// Bytes are decoded once so many have come.
const BATCH_BYTES: usize = 256 << 10;
const TIME: &str = "time";

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Format {
    Binary,
    /// Text or CSV.
    Lines(Dialect),
}

/// What the first line is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Header {
    None,
    PassedOver,
    /// It must list the columns that the statement does.
    Matched,
    /// It says which columns the rows have.
    Names,
}

/// The cells of one row. `None` is NULL.
#[derive(Default)]
struct Cells {
    bytes: Vec<u8>,
    ranges: Vec<Option<Range<usize>>>,
}

/// What some bytes begin with.
enum Start {
    /// A row of this many bytes.
    Row(usize),
    /// The mark of the end, of this many.
    End(usize),
    Incomplete,
}

/// Decodes the data of a `COPY … FROM`.
pub struct Copy {
    format: Format,
    header: Header,
    names: Vec<String>,
    kinds: HashMap<String, ColumnKind>,
    /// Whether `kinds` are what the sender has said of its binary values.
    is_declared: bool,
    unread: Vec<u8>,
    /// `unread` is looked at again once it is this long, so that a long row is not read anew for each of its parts.
    enough: usize,
    rows: u64,
    has_begun: bool,
    has_seen_mark: bool,
    has_ended: bool,
}

impl Copy {
    /// `kinds` are those of the table's columns, and `names` the columns that the rows have.
    pub fn new(
        format: Format,
        header: Header,
        names: Vec<String>,
        kinds: HashMap<String, ColumnKind>,
    ) -> Self {
        let (unread, rows, has_begun, has_seen_mark, has_ended) = Default::default();
        Self {
            format,
            header,
            names,
            kinds,
            is_declared: false,
            unread,
            enough: BATCH_BYTES,
            rows,
            has_begun,
            has_seen_mark,
            has_ended,
        }
    }

    /// Its sender has said that its time is a timestamp, and that its other binary values are of these `kinds`.
    #[must_use]
    pub fn declared(self, kinds: HashMap<String, ColumnKind>) -> Self {
        Self { kinds, is_declared: true, ..self }
    }

    fn take_header(&mut self, cells: &Cells) -> Result<()> {
        let name = |range: &Option<Range<usize>>| {
            let name = String::from_utf8_lossy(&cells.bytes[range.clone().unwrap_or_default()]);
            name.trim_start_matches('\u{feff}').to_owned()
        };
        let names = Vec::from_iter(cells.ranges.iter().map(name));
        match std::mem::replace(&mut self.header, Header::None) {
            Header::Matched if names != self.names => {
                return invalid(format!(
                    "the header does not match the columns {:.500}",
                    self.names.join(", ")
                ));
            }
            Header::Names
                if let Some(name) = names.iter().find(|it| *it != TIME && !self.kinds.contains_key(*it)) =>
            {
                return invalid(format!(
                    "column '{name:.200}' not found: mend the header, or list the columns after the table"
                ));
            }
            Header::Names => self.names = names,
            _ => {}
        }
        Ok(())
    }

    /// Takes the whole rows out of `unread`.
    fn columns(&mut self) -> Result<Vec<BinaryBuilder>> {
        let (mut at, mut cells, mut columns) = (0, Cells::default(), Vec::new());
        if self.format == Format::Binary && !self.has_begun {
            let Some(length) = binary::header(&self.unread)? else { return Ok(columns) };
            (at, self.has_begun) = (length, true);
        }
        while !self.has_seen_mark && at < self.unread.len() {
            cells.bytes.clear();
            cells.ranges.clear();
            let start = match &self.format {
                Format::Binary => binary::row(&self.unread[at..], &mut cells),
                Format::Lines(dialect) => dialect.row(&self.unread[at..], self.has_ended, &mut cells),
            };
            match start {
                Start::Incomplete => break,
                Start::End(length) => (at, self.has_seen_mark) = (at + length, true),
                Start::Row(length) if self.header != Header::None => {
                    at += self.take_header(&cells).map(|()| length)?
                }
                Start::Row(_) if cells.ranges.len() != self.names.len() => {
                    let (row, given, wanted) = (self.rows + 1, cells.ranges.len(), self.names.len());
                    return invalid(format!(
                        "row {row} has {given} values for {wanted} columns: {:.500}",
                        self.names.join(", ")
                    ));
                }
                Start::Row(length) => {
                    columns.resize_with(self.names.len(), || BinaryBuilder::with_capacity(0, 0));
                    for (column, range) in columns.iter_mut().zip(&cells.ranges) {
                        column.append_option(range.clone().map(|range| &cells.bytes[range]));
                    }
                    (at, self.rows) = (at + length, self.rows + 1);
                }
            }
        }
        self.unread.drain(..at);
        Ok(columns)
    }

    fn typed(&self, name: &str, mut cells: BinaryBuilder) -> Result<ArrayRef> {
        let (cells, kind) = (cells.finish(), self.kinds.get(name).copied());
        let wanted = kind.map_or(DataType::Utf8, type_of);
        if self.format == Format::Binary && wanted != DataType::Utf8View {
            let is_doubted = !self.is_declared && doubts::are_of_another_type(&cells, kind);
            return binary::values(&cells, kind).filter(|_| !is_doubted).ok_or_else(|| {
                Error::Invalid(format!(
                    "column '{name}' is {}: its binary values look like those of another type, or are out of range. Cast \
                     them first. If they are right, use the mode create_append, a text format or Flight",
                    binary::type_name(kind)
                ))
            });
        }
        // PostgreSQL refuses it too. In the binary format it is the sign of a number.
        if cells.values().contains(&0) {
            return invalid(format!(
                "column '{name}' has a zero byte, which no text has. If it is a number, cast it first"
            ));
        }
        let texts = cast(&(Arc::new(cells) as ArrayRef), &DataType::Utf8, name)?;
        if wanted.is_string() { Ok(texts) } else { exactly(&texts, &wanted, name) }
    }
}

impl Decoder for Copy {
    fn push(&mut self, bytes: Option<&[u8]>) -> Result<()> {
        self.has_ended = bytes.is_none();
        self.unread.extend_from_slice(bytes.unwrap_or_default());
        Ok(())
    }

    fn next(&mut self) -> Result<Option<RecordBatch>> {
        if !self.has_ended && self.unread.len() < self.enough {
            return Ok(None);
        }
        let columns = self.columns()?;
        self.enough = BATCH_BYTES.max(2 * self.unread.len());
        match self.unread.is_empty() {
            false if self.has_seen_mark => return invalid("data follows the mark of its end"),
            false if self.has_ended => {
                return invalid(format!("the data is cut short in row {}", self.rows + 1));
            }
            _ if columns.is_empty() => return Ok(None),
            _ => {}
        }
        let typed =
            self.names.iter().zip(columns).map(|(name, cells)| Ok((name, self.typed(name, cells)?, true)));
        let batch = RecordBatch::try_from_iter_with_nullable(typed.collect::<Result<Vec<_>>>()?);
        batch.map(Some).or_else(|why| invalid(why.to_string()))
    }
}
