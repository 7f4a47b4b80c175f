//! What an operation makes of the rows of one page.

use std::borrow::Cow;

use arrow::util::display::array_value_to_string;
use windlass_base::Reader;
use windlass_catalog::AssetTable;
use windlass_catalog::wire::Wire;

use super::null_in;
use super::size::check_cells;
use crate::format::Row;
use crate::row::{Cell, decode_keys, put_taken, take_cell, value_positions};
use crate::{Error, Result};

/// What is done with each row of an edit. Columns go by their positions in the table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Operation {
    Insert(OnConflict),
    /// As [`OnConflict::Set`], but only a row with a new key needs every required column.
    Load(Vec<usize>),
    /// Sets these columns of the row that has its key. Rows of one key must follow each other, and agree.
    Update(Vec<usize>),
    Delete,
}

/// What becomes of a new row whose key is taken, if only by an earlier row of the same edit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OnConflict {
    Refuse,
    Skip,
    Set(Vec<usize>),
}

pub(super) struct Merge<'a> {
    table: &'a AssetTable,
    operation: &'a Operation,
    /// For each cell of a row: its column, and whether the operation sets it in a row that exists.
    cells: Vec<(usize, bool)>,
    has_required_cells: bool,
    pub affected: u64,
}

/// They have passed a checksum, or were made here.
fn cells_of(cells: &[u8]) -> impl Iterator<Item = Cell<'_>> {
    let mut rest = Reader::new(cells);
    std::iter::from_fn(move || take_cell(&mut rest).ok())
}

impl<'a> Merge<'a> {
    pub fn new(table: &'a AssetTable, operation: &'a Operation) -> Self {
        let set = match operation {
            Operation::Update(columns)
            | Operation::Load(columns)
            | Operation::Insert(OnConflict::Set(columns)) => &columns[..],
            _ => &[],
        };
        let cells: Vec<_> = value_positions(&table.schema).map(|at| (at, set.contains(&at))).collect();
        let has_required_cells = cells.iter().any(|&(at, _)| table.schema.columns[at].is_required);
        Self { table, operation, cells, has_required_cells, affected: 0 }
    }

    /// The contents of a page of any size. Both lists are in the order of their keys.
    pub fn of(&mut self, old: &[Row], new: &[Row]) -> Result<Vec<u8>> {
        let (mut merged, mut old) = (Vec::new(), old.iter().peekable());
        for rows in new.chunk_by(|a, b| a.0 == b.0) {
            let key = rows[0].0;
            while let Some(earlier) = old.next_if(|row| row.0 < key) {
                earlier.put(&mut merged);
            }
            if let Some(cells) = self.outcome(old.next_if(|row| row.0 == key).map(|row| row.1), rows)? {
                self.check(&cells)?;
                (key, &*cells).put(&mut merged);
            }
        }
        old.for_each(|later| later.put(&mut merged));
        Ok(merged)
    }

    /// The cells of the row that is left of `stored` after all the `rows` of its key.
    fn outcome<'r>(&mut self, stored: Option<&'r [u8]>, rows: &[Row<'r>]) -> Result<Option<Cow<'r, [u8]>>> {
        let ((key, first), (_, last)) = (rows[0], rows[rows.len() - 1]);
        if let Operation::Insert(_) = self.operation {
            rows.iter().try_for_each(|row| self.check(row.1))?;
        }
        let (affected, cells) = match (self.operation, stored) {
            (Operation::Insert(_) | Operation::Load(_), None) if rows.len() == 1 => (1, Some(first.into())),
            (Operation::Insert(OnConflict::Refuse), _) => {
                return Err(self.refuse("would have two rows with", key));
            }
            (Operation::Insert(OnConflict::Skip), _) => {
                (stored.is_none().into(), Some(stored.unwrap_or(first).into()))
            }
            (Operation::Insert(OnConflict::Set(_)) | Operation::Load(_), _) => {
                (rows.len() as u64, Some(self.overlay(stored.unwrap_or(first), last).into()))
            }
            (Operation::Update(_), _) if rows.iter().any(|row| row.1 != first) => {
                return Err(self.refuse("would get different values for its row with", key));
            }
            (Operation::Update(_), Some(stored)) => (1, Some(self.overlay(stored, first).into())),
            (Operation::Update(_) | Operation::Delete, _) => (stored.is_some().into(), None),
        };
        self.affected += affected;
        Ok(cells)
    }

    fn overlay(&self, stored: &[u8], given: &[u8]) -> Vec<u8> {
        let mut cells = Vec::with_capacity(stored.len() + given.len());
        for ((stored, given), (_, is_set)) in cells_of(stored).zip(cells_of(given)).zip(&self.cells) {
            put_taken(if *is_set { given } else { stored }, &mut cells);
        }
        cells
    }

    fn check(&self, cells: &[u8]) -> Result<()> {
        check_cells(cells)?;
        let is_lacking = |&(cell, &(at, _)): &(Cell, &(usize, bool))| {
            cell.is_none() && self.table.schema.columns[at].is_required
        };
        let lacking = self.has_required_cells.then(|| cells_of(cells).zip(&self.cells).find(is_lacking));
        lacking.flatten().map_or(Ok(()), |(_, &(at, _))| Err(null_in(self.table, at)))
    }

    fn refuse(&self, why: &str, key: &[u8]) -> Error {
        let AssetTable { name, schema, .. } = self.table;
        let values = decode_keys(schema, [key].into_iter()).unwrap_or_default();
        let pairs = schema.key_positions().zip(values).map(|(at, value)| {
            format!(
                "{} = '{}'",
                schema.columns[at].name,
                array_value_to_string(&value, 0).unwrap_or_default()
            )
        });
        Error::Invalid(format!(
            "table '{name}' {why} the primary key {}",
            pairs.collect::<Vec<_>>().join(", ")
        ))
    }
}
