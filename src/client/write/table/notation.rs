//! What the cells of a column show of its kind, and of the mark that comes before a fraction.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use anyhow::{Result, bail};
use windlass_base::ColumnKind;

use super::doubts::Example;
use super::number::{Decimal, boolean, is_missing};

const MARKS: [Decimal; 2] = [Decimal::Point, Decimal::Comma];

/// A cell is taken for mistyped if this many of its column and this many of the file stand against it.
const OUTWEIGHING: u64 = 10;

/// A column with more different cells than this, all like `1.100.200` or `0`, holds readings and not versions.
const FEW_VERSIONS: usize = 20;

/// How many cells of a column can be read as what. That decides its kind.
#[derive(Clone, Copy, Default)]
pub struct Census {
    all: u64,
    booleans: u64,
    addresses: u64,
    /// By [`Decimal`].
    numbers: [u64; 2],
}

impl Census {
    /// Gives the number that `cell` is with each mark. An address counts as one, but is not given.
    #[inline]
    pub fn add<'s>(&mut self, cell: &str, [point, comma]: &'s mut [Vec<u8>; 2]) -> [Option<&'s [u8]>; 2] {
        if cell.is_empty() || is_missing(cell) {
            return [None; 2];
        }
        self.all += 1;
        let numbers = [Decimal::Point.read(cell, point), Decimal::Comma.read(cell, comma)];
        self.numbers.iter_mut().zip(numbers).for_each(|(count, it)| *count += u64::from(it.is_some()));
        match numbers {
            [None, None] => self.booleans += u64::from(boolean(cell).is_some()),
            [None, Some(_)] if cell.parse::<Ipv4Addr>().is_ok() => self.addresses += 1,
            _ => return numbers,
        }
        [None; 2]
    }

    /// A few cells such as "Bad" make bad rows, and do not turn a column of readings into text.
    fn kind(&self, mark: Decimal) -> ColumnKind {
        match () {
            () if 2 * self.addresses > self.all => ColumnKind::String,
            () if 2 * self.numbers[mark as usize] >= self.all => ColumnKind::Float,
            () if 2 * self.booleans > self.all => ColumnKind::Boolean,
            () => ColumnKind::String,
        }
    }

    /// One for each mark, or none if the column has no values.
    pub fn possible_kinds(&self) -> impl Iterator<Item = ColumnKind> {
        MARKS.into_iter().filter(|_| self.all > 0).map(|mark| self.kind(mark))
    }

    /// That of the cells which are not in `part`.
    pub fn without(self, part: Self) -> Self {
        Self {
            all: self.all.saturating_sub(part.all),
            booleans: self.booleans.saturating_sub(part.booleans),
            addresses: self.addresses.saturating_sub(part.addresses),
            numbers: [0, 1].map(|mark| self.numbers[mark].saturating_sub(part.numbers[mark])),
        }
    }
}

/// Each pair is by [`Decimal`].
#[derive(Clone, Default)]
pub struct Tally {
    /// The kind that the column is known to have.
    given: Option<ColumnKind>,
    census: Census,
    /// Numbers that only this mark explains.
    only: [u64; 2],
    /// Whether one of these has the other mark between its thousands, as `1.234,5` and `1,250,000` do.
    has_groups: [bool; 2],
    /// Those such as `1.250.000`. They speak against the point, but may be versions, and so not for the comma.
    dotted: u64,
    dotted_example: Example,
    /// Those without a mark, which may stand for a version too.
    plain: u64,
    /// Enough of both sorts to tell whether they are few.
    versions: BTreeSet<String>,
    /// Those such as `1.250`, which have a fraction if this is the mark and thousands if not.
    doubtful: [u64; 2],
    example: Example,
    /// Whether it has a number such as `0042`.
    pub has_zeros: bool,
}

impl Tally {
    /// `None` for a column whose cells are not numbers whatever they hold.
    pub fn new(given: Option<ColumnKind>) -> Option<Self> {
        matches!(given, None | Some(ColumnKind::Float | ColumnKind::Integer | ColumnKind::Unsigned))
            .then(|| Self { given, ..Self::default() })
    }

    pub fn add(&mut self, line: u64, cell: &str, scratch: &mut [Vec<u8>; 2]) {
        match self.census.add(cell, scratch) {
            [None, None] => {}
            [None, Some(_)] if !cell.contains(',') => {
                self.dotted += 1;
                self.dotted_example.get_or_insert_with(|| (line, cell.into()));
                self.keep_version(cell);
            }
            [point, None] | [point @ None, _] => {
                let mark = usize::from(point.is_none());
                self.only[mark] += 1;
                self.has_groups[mark] |= cell.contains([',', '.'][mark]);
            }
            [point, comma] if point != comma => {
                self.doubtful[usize::from(cell.contains(','))] += 1;
                self.example.get_or_insert_with(|| (line, cell.into()));
            }
            _ => {
                self.plain += 1;
                self.has_zeros |= matches!(cell.as_bytes(), [b'0', b'0'..=b'9', ..]);
                self.keep_version(cell);
            }
        }
    }

    fn keep_version(&mut self, cell: &str) {
        if self.versions.len() <= FEW_VERSIONS && !self.versions.contains(cell) {
            self.versions.insert(cell.into());
        }
    }

    pub fn kind(&self, mark: Decimal) -> ColumnKind {
        self.given.unwrap_or(self.census.kind(mark))
    }

    /// One of its cells, if all that read as numbers could as well be versions. Where other columns show the comma,
    /// several different plain numbers are readings, and not a stand-in for a version such as `0`.
    fn possible_version(&self, is_comma_shown: bool) -> Option<&(u64, String)> {
        if is_comma_shown && self.versions.iter().filter(|cell| !cell.contains('.')).count() > 1 {
            return None;
        }
        let is_open =
            self.given.is_none() && self.dotted + self.plain == self.census.numbers[Decimal::Comma as usize];
        self.dotted_example.as_ref().filter(|_| is_open && self.versions.len() <= FEW_VERSIONS)
    }

    fn is_numbers(&self, mark: Decimal) -> bool {
        !matches!(self.kind(mark), ColumnKind::String | ColumnKind::Boolean)
    }
}

/// The mark that the columns of numbers show. Fails if it would change a column whose own cells do not bear it out.
pub fn mark(columns: &[&Tally], has_semicolons: bool) -> Result<Decimal> {
    let shown = MARKS.map(|mark| {
        columns.iter().filter(|it| it.is_numbers(mark)).map(|it| it.only[mark as usize]).sum::<u64>()
    });
    // Where the comma is usual and nothing else speaks, they may be numbers.
    let has_dotted = |column: &&Tally| column.dotted > 0 && column.census.numbers[1] == column.census.all;
    let is_comma = shown[1] > shown[0] || shown[0] == 0 && has_semicolons && columns.iter().any(has_dotted);
    let (this, other) = if is_comma { (1, 0) } else { (0, 1) };
    let is_usual = has_semicolons == (MARKS[this] == Decimal::Comma);
    for column in columns.iter().filter(|column| column.is_numbers(MARKS[this])) {
        if let Some((line, text)) = column.possible_version(shown[1] > 0) {
            bail!(
                "line {line}: {text} may be a number or a version, and its column does not settle it: pass \
                 --decimal comma for a number, or name the column in --strings"
            );
        }
        let Some((line, text)) = &column.example else { continue };
        let (own, against) = (column.only[this], column.only[other] + [column.dotted, 0][this]);
        let is_settled = match column.doubtful[other] {
            0 if own >= against => is_usual || shown[this] > 0,
            0 => {
                let may_be_typos = against == column.only[other] && !column.has_groups[other];
                is_usual && may_be_typos && OUTWEIGHING * against <= shown[this].min(column.doubtful[this])
            }
            // Neither one odd cell nor another column, which may be of another source, makes these 1,000 times larger.
            thousands => {
                let is_shown = column.has_groups[this] && (is_usual || own > 1);
                shown[other] == 0 && (own >= thousands || is_shown || is_usual && own > 1)
            }
        };
        if !is_settled {
            bail!(
                "line {line}: {text} may have thousands or a fraction, and other rows do not settle it: \
                 pass --decimal point or comma"
            );
        }
    }
    Ok(MARKS[this])
}
