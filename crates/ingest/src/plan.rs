//! Deciding what to ask of the catalog for lines that do not fit their tables.
//!
//! An intent is granted or refused whole and holds all that one line needs, so a refused line
//! leaves no column behind. It lists the line's existing columns too: if the table is dropped and
//! made again meanwhile, the line is still judged as a whole.

use std::borrow::Cow;

use windlass_base::{ColumnKind, HashMap};
use windlass_catalog::{Change, Intent, Refusal};
use windlass_line::{Layout, Line};

/// What stands between a well-formed line and its row.
pub(crate) enum Need {
    /// The table has one of its columns with another kind.
    Conflict(Refusal),
    /// An earlier line of this request is about to give one of its columns another kind.
    Rival(Refusal),
    /// Earlier lines of this request already ask for all that it lacks.
    Covered,
    /// It needs columns that no earlier line asked for.
    Columns,
}

/// The new columns that one round of a request asks for.
#[derive(Default)]
pub(crate) struct Plan<'a> {
    new: HashMap<Cow<'a, str>, HashMap<Cow<'a, str>, ColumnKind>>,
}

impl<'a> Plan<'a> {
    /// Judges `line`, and adds its columns to the plan if the answer is [`Need::Columns`].
    pub fn consider(&mut self, line: &Line<'a>, layout: Option<&Layout>) -> Need {
        let planned = self.new.get(&line.table);
        let (mut missing, mut rival) = (Vec::new(), None);
        for column in &line.columns {
            let conflict = |existing| Refusal::ColumnConflict {
                table: line.table.to_string(),
                column: column.name.to_string(),
                existing,
                wanted: column.kind,
            };
            match (
                layout.and_then(|layout| layout.kind(&column.name)),
                planned.and_then(|p| p.get(&column.name)),
            ) {
                (Some(kind), _) if kind != column.kind => return Need::Conflict(conflict(kind)),
                (None, Some(&kind)) if kind != column.kind => rival = rival.or_else(|| Some(conflict(kind))),
                (None, None) => missing.push((column.name.clone(), column.kind)),
                _ => {}
            }
        }
        match rival {
            Some(refusal) => Need::Rival(refusal),
            None if missing.is_empty() => Need::Covered,
            None => {
                self.new.entry(line.table.clone()).or_default().extend(missing);
                Need::Columns
            }
        }
    }
}

/// Intents, each with the offset of the line to blame if it is refused.
pub(crate) struct Asks<'a> {
    database: &'a str,
    /// Whether all lines stand or fall together, in one intent.
    whole: bool,
    pub intents: Vec<(usize, Intent)>,
    /// The offsets of the lines that ask.
    pub starts: Vec<usize>,
    pub lines: usize,
    pub columns: usize,
}

impl<'a> Asks<'a> {
    pub fn new(database: &'a str, whole: bool) -> Self {
        Self { database, whole, intents: Vec::new(), starts: Vec::new(), lines: 0, columns: 0 }
    }

    pub fn add(&mut self, start: usize, line: &Line<'_>) {
        (self.lines, self.columns) = (self.lines + 1, self.columns + line.columns.len());
        self.starts.push(start);
        let change = Change::EnsureTable {
            database: self.database.to_owned(),
            table: line.table.to_string(),
            columns: line.columns.iter().map(|column| (column.name.to_string(), column.kind)).collect(),
        };
        match self.intents.first_mut() {
            Some((_, intent)) if self.whole => intent.changes.push(change),
            _ => self.intents.push((start, change.into())),
        }
    }
}
