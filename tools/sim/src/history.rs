//! What clients sent and got back, in order. The checks of data see nothing else.

use std::collections::BTreeMap;
use std::fmt::{self, Write as _};
use std::ops::RangeInclusive;
use std::time::Duration;

use windlass_ingest::Outcome;

/// Orders the starts and ends of operations, even within one instant.
pub type Tick = u64;

/// The end of an operation whose client never heard back.
pub const NEVER: Tick = Tick::MAX;

/// Follows a field's first name in any later one.
pub const RENAMED: char = '~';

#[derive(Clone, Copy, Debug)]
pub struct Span {
    pub start: Tick,
    pub end: Tick,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Table {
    pub database: &'static str,
    pub name: &'static str,
}

/// One series at one time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub series: u32,
    pub time: i64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Field {
    pub name: String,
    /// Otherwise a float.
    pub integer: bool,
}

#[derive(Clone, Debug)]
pub struct Line {
    /// Unique in the run, and the value of all its fields, so that a value names the line it came from.
    pub id: u64,
    pub table: Table,
    pub place: Place,
    pub fields: Vec<Field>,
    pub malformed: bool,
}

#[derive(Clone, Debug)]
pub struct Write {
    pub span: Span,
    /// All of one database.
    pub lines: Vec<Line>,
    pub accept_partial: bool,
    /// `None` if the node died first.
    pub outcome: Option<Outcome>,
}

/// A whole table, as one successful query saw it. A missing table is an empty one.
#[derive(Clone, Debug, Default)]
pub struct Contents {
    pub fields: Vec<String>,
    pub rows: Vec<(Place, BTreeMap<String, u64>)>,
}

#[derive(Clone, Debug)]
pub struct Read {
    pub span: Span,
    pub table: Table,
    pub contents: Contents,
}

/// All that one consumer got of a database's change feed. The first answer is to a request without a cursor.
#[derive(Clone, Debug)]
pub struct Feed {
    pub database: &'static str,
    pub deliveries: Vec<Delivery>,
}

#[derive(Clone, Debug)]
pub struct Delivery {
    pub span: Span,
    pub rows: Vec<FedRow>,
    pub has_caught_up: bool,
}

/// A table's name, a place, and the fields' names and values.
pub type FedRow = (String, Place, Vec<(String, u64)>);

/// A drop or deletion that may have happened. Its span never ends unless it was acknowledged.
#[derive(Clone, Debug)]
pub struct Removal {
    pub span: Span,
    /// When its client stopped waiting. It takes nothing that is sent after that.
    pub answered: Tick,
    pub table: Table,
    pub what: Target,
}

/// What a [`Removal`] takes from its table.
#[derive(Clone, Debug)]
pub enum Target {
    /// With all its other tables.
    Database,
    Table,
    Field(&'static str),
    /// Renames the field to its name, [`RENAMED`] and a number. That frees the name, and keeps the values.
    FieldName(&'static str),
    Rows {
        series: Option<u32>,
        times: RangeInclusive<i64>,
    },
}

/// A change of retention that may have happened. Its span never ends unless it was acknowledged.
#[derive(Clone, Debug)]
pub struct Retention {
    pub span: Span,
    /// When its client stopped waiting. It does not overrule a change that is asked for after that.
    pub answered: Tick,
    pub table: Table,
    /// Whether it is the period of the table's database, which holds for tables that have none.
    pub of_database: bool,
    pub period: Option<Duration>,
}

#[derive(Debug, Default)]
pub struct History {
    pub writes: Vec<Write>,
    pub reads: Vec<Read>,
    /// Tables of restored databases, each as a query of its source at the cut.
    pub restored: Vec<Read>,
    pub feeds: Vec<Feed>,
    pub removals: Vec<Removal>,
    pub retentions: Vec<Retention>,
    /// The true time of each tick, in nanoseconds since 1970.
    pub times: Vec<i64>,
    /// Whether any clock has been wrong.
    pub wrong_clocks: bool,
}

impl History {
    /// A number above all before it, for a time or for a line's ID.
    pub fn tick(&mut self, time: i64) -> Tick {
        self.times.push(time);
        self.times.len() as Tick
    }
}

impl Removal {
    pub fn concerns(&self, table: Table) -> bool {
        self.table == table
            || (matches!(self.what, Target::Database) && self.table.database == table.database)
    }

    pub fn takes_column(&self, field: &str) -> bool {
        match self.what {
            Target::Database | Target::Table => true,
            Target::Field(name) | Target::FieldName(name) => name == field,
            Target::Rows { .. } => false,
        }
    }

    /// Whether a value is gone from under this name. After a rename it must be under another.
    pub fn takes_value(&self, place: Place, field: &str) -> bool {
        match &self.what {
            Target::Rows { series, times } => {
                series.is_none_or(|it| it == place.series) && times.contains(&place.time)
            }
            _ => self.takes_column(field),
        }
    }
}

impl Write {
    pub fn body(&self) -> String {
        self.lines.iter().fold(String::new(), |mut body, line| {
            let _ = writeln!(body, "{line}");
            body
        })
    }
}

impl fmt::Display for Line {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{},series={}", self.table.name, self.place.series)?;
        for (index, Field { name, integer }) in self.fields.iter().enumerate() {
            let (separator, suffix) = (if index == 0 { ' ' } else { ',' }, if *integer { "i" } else { "" });
            write!(f, "{separator}{name}={}{suffix}", self.id)?;
        }
        write!(f, " {}{}", self.place.time, if self.malformed { " oops" } else { "" })
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.database, self.name)
    }
}
