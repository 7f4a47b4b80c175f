//! What a scan means, written as plainly as possible and sharing no logic with the engine.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use windlass_base::{ColumnId, ColumnKind, TableId};
use windlass_batch::{Rows, SeriesKey, Value};
use windlass_scan::{
    Aggregate, Column, Comparison, Datum, Distinct, Frame, Function, Literal, Output, Predicate, Scan,
    Sketch, SortKey, Test, Top,
};
use windlass_segment::{Delete, Erasures};

/// Sorts as its value does. A float is held as the integer that [`f64::total_cmp`] compares.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cell {
    Null,
    Float(i64),
    Whole(i128),
    Text(String),
}

type Row = (i64, BTreeMap<ColumnId, Cell>);

#[derive(Clone, Default)]
pub struct Model {
    pub rows: BTreeMap<(TableId, Vec<u8>, i64), BTreeMap<ColumnId, Cell>>,
}

fn flip(bits: i64) -> i64 {
    if bits < 0 { bits ^ i64::MAX } else { bits }
}

impl Cell {
    fn float(value: f64) -> Self {
        Self::Float(flip(value.to_bits() as i64))
    }

    fn number(&self) -> f64 {
        match *self {
            Self::Float(bits) => f64::from_bits(flip(bits) as u64),
            Self::Whole(whole) => whole as f64,
            _ => panic!("{self:?} is no number"),
        }
    }

    fn of_word(kind: ColumnKind, word: u64) -> Self {
        match kind {
            ColumnKind::Float => Self::float(f64::from_bits(word)),
            ColumnKind::Integer => Self::Whole((word as i64).into()),
            _ => Self::Whole(word.into()),
        }
    }

    fn versus(&self, literal: &Literal) -> Ordering {
        match literal {
            Literal::Float(float) => self.number().partial_cmp(float).unwrap(),
            Literal::Integer(integer) => self.cmp(&Self::Whole((*integer).into())),
            Literal::Unsigned(unsigned) => self.cmp(&Self::Whole((*unsigned).into())),
            Literal::Boolean(boolean) => self.cmp(&Self::Whole((*boolean).into())),
            Literal::Text(text) => self.cmp(&Self::Text(text.clone())),
        }
    }
}

/// A frame's rows, each starting with its time.
pub fn cells(frame: &Frame) -> Vec<Vec<Cell>> {
    let row = |row: usize| {
        let values = frame.vectors.iter().map(|vector| match vector.get(row) {
            Datum::Null => Cell::Null,
            Datum::Word(word) => Cell::of_word(vector.kind, word),
            Datum::Text(text) => Cell::Text(text.into()),
        });
        [Cell::Whole(frame.time[row].into())].into_iter().chain(values).collect()
    };
    (0..frame.len()).map(row).collect()
}

/// `scan` in one of three stripes, which `pick` chooses with their order.
pub fn in_a_stripe(scan: &Scan, pick: usize) -> Scan {
    let by = [None, Some(ColumnId(0)), Some(ColumnId(1))][pick % 3];
    Scan { stripe: Some(windlass_scan::Stripe::nth(by, (pick / 3 % 3) as u32, 3)), ..scan.clone() }
}

fn get(row: &Row, column: ColumnId) -> Cell {
    row.1.get(&column).cloned().unwrap_or(Cell::Null)
}

fn passes(row: &Row, predicate: &Predicate) -> bool {
    let (cell, test) = match predicate {
        Predicate::And(parts) => return parts.iter().all(|part| passes(row, part)),
        Predicate::Or(parts) => return parts.iter().any(|part| passes(row, part)),
        Predicate::Test(column, test) => (get(row, column.id), test),
    };
    match test {
        Test::IsNull => cell == Cell::Null,
        _ if cell == Cell::Null => false,
        Test::IsNotNull => true,
        Test::In(literals) => literals.iter().any(|literal| cell.versus(literal).is_eq()),
        Test::NotIn(literals) => !literals.iter().any(|literal| cell.versus(literal).is_eq()),
        Test::Sorted { .. } => unreachable!("only the engine sorts lists"),
        Test::StartsWith(prefix) => matches!(cell, Cell::Text(text) if text.starts_with(prefix)),
        Test::Compare(comparison, literal) => match cell.versus(literal) {
            Ordering::Less => {
                matches!(comparison, Comparison::Less | Comparison::LessOrEqual | Comparison::NotEqual)
            }
            Ordering::Equal => {
                matches!(comparison, Comparison::Equal | Comparison::LessOrEqual | Comparison::GreaterOrEqual)
            }
            Ordering::Greater => {
                matches!(comparison, Comparison::Greater | Comparison::GreaterOrEqual | Comparison::NotEqual)
            }
        },
    }
}

/// An aggregate's cells, each with the error allowed in it.
fn aggregate(rows: &[&Row], aggregate: &Aggregate) -> Vec<(Cell, f64)> {
    let whole = |number: i64| vec![(Cell::Whole(number.into()), 0.0)];
    let (function, column) = match *aggregate {
        Aggregate::CountRows => return whole(rows.len() as i64),
        Aggregate::MinTime => return whole(rows.iter().map(|row| row.0).min().unwrap()),
        Aggregate::MaxTime => return whole(rows.iter().map(|row| row.0).max().unwrap()),
        Aggregate::Of(function, column) => (function, column),
        Aggregate::Key(_) => return Vec::new(),
        Aggregate::Distinct(column) | Aggregate::Sketch(column) => {
            let values = rows.iter().map(|row| get(row, column.id)).filter(|cell| *cell != Cell::Null);
            let (mut set, mut sketch) = (Distinct::default(), Sketch::default());
            let word =
                |cell| if let Cell::Whole(whole) = cell { whole as u64 } else { cell.number().to_bits() };
            set.add(column.kind, &Vec::from_iter(values.clone().map(word)));
            sketch.add(values.map(|cell| cell.number()));
            let text =
                if let Aggregate::Distinct(_) = aggregate { set.to_text() } else { sketch.into_text() };
            return vec![(Cell::Text(text), 0.0)];
        }
        Aggregate::Moments(..) | Aggregate::Course { .. } | Aggregate::Pieces(..) => {
            unreachable!("the tests of SQL compare these with their own")
        }
    };
    let all = rows.iter().map(|row| (get(row, column.id), i128::from(row.0)));
    let values = all.clone().filter(|value| value.0 != Cell::Null);
    let chosen = match function {
        Function::Count => return whole(values.count() as i64),
        Function::Sum | Function::FloatSum if values.clone().count() == 0 => None,
        Function::Sum if column.kind != ColumnKind::Float => {
            let sum: i128 =
                values.map(|value| if let Cell::Whole(whole) = value.0 { whole } else { 0 }).sum();
            return vec![(Cell::of_word(column.kind, sum as u64), 0.0)];
        }
        Function::Sum | Function::FloatSum => {
            let numbers = values.map(|value| value.0.number());
            return vec![(
                Cell::float(numbers.clone().sum()),
                numbers.map(f64::abs).sum::<f64>() * 1e-11 + f64::MIN_POSITIVE,
            )];
        }
        Function::Min | Function::MinAt => values.min(),
        Function::Max | Function::MaxAt => values.max_by_key(|(cell, time)| (cell.clone(), -time)),
        Function::First => values.max_by_key(|(cell, time)| (-time, cell.clone())),
        Function::Last => values.max_by_key(|(cell, time)| (*time, cell.clone())),
        Function::FirstRow => all.max_by_key(|(cell, time)| (-time, cell.clone())),
        Function::LastRow => all.max_by_key(|(cell, time)| (*time, cell.clone())),
    };
    let (value, time) = chosen.map_or((Cell::Null, Cell::Null), |(value, time)| (value, Cell::Whole(time)));
    [(value, 0.0)].into_iter().chain(aggregate.has_time().then_some((time, 0.0))).collect()
}

impl Model {
    pub fn write(&mut self, rows: &Rows) {
        for row in rows.iter() {
            let tags = || {
                SeriesKey::tags(row.key()).map(|(column, text)| (column, Cell::Text(text.into()))).collect()
            };
            let cells = self.rows.entry((row.table(), row.key().into(), row.time())).or_insert_with(tags);
            cells.extend(row.fields().map(|(column, value)| match value {
                Value::Integer(integer) => (column, Cell::Whole(integer.into())),
                Value::Unsigned(unsigned) => (column, Cell::Whole(unsigned.into())),
                Value::Boolean(boolean) => (column, Cell::Whole(boolean.into())),
                Value::String(text) => (column, Cell::Text(text.into())),
                Value::Float(_) | Value::Decimal { .. } => (column, Cell::float(value.as_f64().unwrap())),
            }));
        }
    }

    pub fn delete(&mut self, table: TableId, delete: &Delete) {
        self.rows.retain(|key, cells| {
            let named =
                delete.tags.iter().all(|(tag, value)| cells.get(tag) == Some(&Cell::Text(value.clone())));
            !(key.0 == table && named && (delete.time.min..=delete.time.max).contains(&key.2))
        });
    }

    /// Removes what has expired and the fields that were dropped.
    pub fn erase(&mut self, table: TableId, erasures: &Erasures) {
        self.rows.retain(|key, cells| {
            if key.0 == table {
                erasures.dropped_columns.iter().for_each(|dropped| _ = cells.remove(&dropped.0));
            }
            key.0 != table || (key.2 >= erasures.keep_from && cells.len() > SeriesKey::tags(&key.1).count())
        });
    }

    /// The number of field values.
    pub fn points(&self) -> u64 {
        self.rows.iter().map(|(key, cells)| (cells.len() - SeriesKey::tags(&key.1).count()) as u64).sum()
    }

    /// Panics unless `frame` is a right answer to `scan`.
    pub fn check(&self, scan: &Scan, frame: &Frame) {
        let in_range = self.rows.iter().filter(|((table, key, time), _)| {
            *table == scan.table
                && scan.stripe.is_none_or(|it| it.has(key))
                && (scan.time.min..=scan.time.max).contains(time)
        });
        let mut rows: Vec<Row> = in_range.map(|(key, cells)| (key.2, cells.clone())).collect();
        rows.retain(|row| scan.filters.iter().all(|filter| passes(row, filter)));
        let project = |columns: &[Column]| {
            let row = |row: &Row| {
                [Cell::Whole(row.0.into())]
                    .into_iter()
                    .chain(columns.iter().map(|c| get(row, c.id)))
                    .collect()
            };
            sorted(rows.iter().map(row).collect())
        };
        match &scan.output {
            Output::Rows(columns) => assert!(sorted(cells(frame)) == project(columns), "{scan:?}"),
            Output::Top(top) => check_top(top, project(&top.columns), &cells(frame), scan),
            Output::Aggregate { group_by, bucket, aggregates } => {
                let mut groups: BTreeMap<Vec<Cell>, Vec<&Row>> = BTreeMap::new();
                for row in &rows {
                    let start = bucket.map_or(0, |bucket| {
                        let (origin, width) = (i128::from(bucket.origin), i128::from(bucket.width));
                        (origin + (i128::from(row.0) - origin).div_euclid(width) * width).max(i64::MIN.into())
                    });
                    let key =
                        [Cell::Whole(start)].into_iter().chain(group_by.iter().map(|&tag| get(row, tag)));
                    let fields = aggregates.iter().map_while(|it| {
                        if let Aggregate::Key(field) = it { Some(get(row, field.id)) } else { None }
                    });
                    groups.entry(key.chain(fields).collect()).or_default().push(row);
                }
                assert_eq!(frame.len(), groups.len(), "{scan:?}");
                for (found, (key, rows)) in sorted(cells(frame)).iter().zip(groups) {
                    let values = aggregates.iter().flat_map(|each| aggregate(&rows, each));
                    let expected: Vec<_> = key.into_iter().map(|cell| (cell, 0.0)).chain(values).collect();
                    let close = |(found, (cell, error)): (&Cell, &(Cell, f64))| {
                        found == cell || (*error > 0.0 && (found.number() - cell.number()).abs() <= *error)
                    };
                    assert!(
                        found.len() == expected.len() && found.iter().zip(&expected).all(close),
                        "{scan:?}\n{found:?}\n{expected:?}"
                    );
                }
            }
        }
    }
}

fn sorted(mut rows: Vec<Vec<Cell>>) -> Vec<Vec<Cell>> {
    rows.sort();
    rows
}

/// Ties may go either way, so the keys must match and each row must exist.
fn check_top(top: &Top, mut all: Vec<Vec<Cell>>, found: &[Vec<Cell>], scan: &Scan) {
    let (key, nulls_first) = match top.key {
        SortKey::Time => (0, false),
        SortKey::Column { index, nulls_first } => (index as usize + 1, nulls_first),
    };
    let mut keys: Vec<_> = all.iter().map(|row| row[key].clone()).collect();
    keys.sort_by(|a, b| if top.descending { b.cmp(a) } else { a.cmp(b) });
    keys.sort_by_key(|key| (*key == Cell::Null) != nulls_first);
    keys.truncate(top.limit as usize);
    assert_eq!(found.iter().map(|row| row[key].clone()).collect::<Vec<_>>(), keys, "{scan:?}");
    for row in found {
        all.remove(all.binary_search(row).unwrap_or_else(|_| panic!("{row:?} does not exist\n{scan:?}")));
    }
}
