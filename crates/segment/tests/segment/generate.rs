//! Random batches and scans that collide often.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use windlass_base::{ColumnId, ColumnKind, Sequence, TableId};
use windlass_batch::{Rows, RowsBuilder, SeriesKey, Value};
use windlass_scan::{
    Aggregate, Column, Comparison, Function, Literal, Output, Predicate, Scan, SortKey, Test, TimeBucket,
    TimeRange, Top,
};
use windlass_segment::{Delete, Erasures};

pub const TABLES: u32 = 3;
const COLUMNS: u32 = 16;
const TICK: i64 = 1000;
const WORDS: [&str; 6] = ["", "idle", "id", "läuft", "a", "b"];

pub struct Generator {
    pub rng: StdRng,
    /// Few series get long chunks, and many get postings.
    series: u32,
    longest_burst: i64,
    /// How often a field is left out, and a burst is out of order.
    omissions: f64,
    disorder: f64,
    now: i64,
    long_text: String,
}

pub fn column(id: u32) -> Column {
    use ColumnKind::{Boolean, Float, Integer, String, Tag, Unsigned};
    let kind = [Tag, Float, Tag, Float, Integer, String, Float, Unsigned, Boolean, Tag, Float, Integer]
        [id as usize % 12];
    Column { id: ColumnId(if id < 14 { id } else { id * 100 }), kind }
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let (series, longest_burst) = [(1, 1500), (3, 700), (12, 90), (150, 6)][seed as usize % 4];
        let omissions = [0.0, 0.03, 0.5][rng.random_range(0..3)];
        let disorder = [0.0, 0.1, 0.6][rng.random_range(0..3)];
        Self {
            rng,
            series,
            longest_burst,
            omissions,
            disorder,
            now: -200,
            long_text: "gearbox überhitzt; ".repeat(400),
        }
    }

    fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        options[self.rng.random_range(0..options.len())]
    }

    fn some<T>(&mut self, counts: std::ops::Range<usize>, mut make: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..self.rng.random_range(counts)).map(|_| make(self)).collect()
    }

    fn table(&mut self) -> TableId {
        TableId(self.pick(&[0, 1, 1, 1, 1, TABLES - 1]))
    }

    pub fn batch(&mut self) -> Rows {
        let (mut builder, start) = (RowsBuilder::default(), self.now);
        for _ in 0..self.rng.random_range(1..=self.series) {
            let (table, series) = (self.table(), self.rng.random_range(0..self.series));
            let (name, site) = (format!("d{series}"), WORDS[1 + series as usize % 5]);
            let tags =
                [(0, Some(&*name)), (2, Some(site)), (9, (series % 3 == 1 && self.now > 0).then_some("a"))];
            let key = SeriesKey::encode(
                tags.into_iter()
                    .filter(|_| series != 2)
                    .filter_map(|(id, value)| Some((ColumnId(id), value?))),
            );
            let rows = self.rng.random_range(1..=self.longest_burst);
            let first = match self.rng.random_bool(self.disorder) {
                true if self.rng.random_bool(0.3) => -self.rng.random_range(0..100_000),
                true => self.rng.random_range(-200..=start),
                false => start,
            };
            let (jitter, gaps) = (self.rng.random_bool(0.2), self.rng.random_bool(0.2));
            for tick in first..first + rows {
                let mut time = tick * TICK + if jitter { self.rng.random_range(0..3) * 7 } else { 0 };
                if self.rng.random_bool(self.disorder / 300.0) {
                    time = self.pick(&[i64::MIN, i64::MAX, i64::MIN + 1, 0]);
                }
                if !gaps || self.rng.random_bool(0.9) {
                    self.row(&mut builder, table, &key, time);
                }
            }
            self.now = self.now.max(first + rows);
        }
        builder.finish()
    }

    fn row(&mut self, builder: &mut RowsBuilder, table: TableId, key: &[u8], time: i64) {
        let (tick, mut values) = (time / TICK % 100_000, Vec::new());
        for id in (0..COLUMNS).filter(|&id| column(id).kind != ColumnKind::Tag) {
            let absent = if id >= 13 { 0.97 } else { self.omissions };
            if self.rng.random_bool(absent) || (id == 11 && self.now < 0) {
                continue;
            }
            let (odd, noise) = (self.rng.random_bool(0.01), self.rng.random_range(-50..50));
            let value = match (id, column(id).kind) {
                (1, _) if odd => {
                    Value::Float(self.pick(&[-0.0, 1e290, -1e-300, 0.123_456, std::f64::consts::PI]))
                }
                (1, _) => Value::Decimal { mantissa: tick as i32 + noise, scale: 2 },
                (3, _) => Value::Float(self.rng.random::<f64>() - 0.5),
                (6, _) => Value::Float(f64::from(noise as f32 / 7.0)),
                (4, _) if odd => Value::Integer(self.pick(&[i64::MIN, i64::MAX, 1 << 57])),
                (4, _) => Value::Integer(noise.into()),
                (_, ColumnKind::Float) => Value::Decimal {
                    mantissa: (tick / 40) as i32,
                    scale: (tick / 300 % 3).unsigned_abs() as u8,
                },
                (_, ColumnKind::Integer) => Value::Integer(tick * 3),
                (_, ColumnKind::Unsigned) => {
                    Value::Unsigned(if odd { self.rng.random() } else { noise as u64 >> 1 << 1 })
                }
                (_, ColumnKind::Boolean) => Value::Boolean((tick / 25 % 2 == 0) != odd),
                _ if odd => Value::String(""),
                _ => Value::String(self.pick(&WORDS[1..])),
            };
            values.push((column(id).id, value));
        }
        let long = |(id, value)| {
            (
                id,
                if value == Value::String("") && tick % 2 == 0 {
                    Value::String(&self.long_text)
                } else {
                    value
                },
            )
        };
        if !values.is_empty() {
            builder.push(table, key, time, values.into_iter().map(long));
        }
    }

    fn column(&mut self) -> Column {
        column(self.rng.random_range(0..COLUMNS))
    }

    fn literal(&mut self, column: Column) -> Literal {
        let near = self.rng.random_range(-60..self.now.max(60));
        match column.kind {
            ColumnKind::Float => {
                Literal::Float(self.pick(&[0.0, -0.0, near as f64 / 100.0, (near / 40) as f64]))
            }
            ColumnKind::Integer => Literal::Integer(self.pick(&[near % 55, near * 3])),
            ColumnKind::Unsigned => Literal::Unsigned(self.pick(&[near as u64 % 50, u64::MAX - 1])),
            ColumnKind::Boolean => Literal::Boolean(near % 2 == 0),
            _ if column.id.0 == 0 => Literal::Text(format!("d{}", self.rng.random_range(0..=self.series))),
            _ => Literal::Text(self.pick(&WORDS).into()),
        }
    }

    fn predicate(&mut self, tags_only: bool) -> Predicate {
        use Comparison::{Equal, Greater, GreaterOrEqual, Less, LessOrEqual, NotEqual};
        let column = if tags_only { column(self.pick(&[0, 2, 9])) } else { self.column() };
        let test = match self.rng.random_range(0..12) {
            0 => return Predicate::And(self.some(0..3, |this| this.predicate(tags_only))),
            1 => return Predicate::Or(self.some(0..4, |this| this.predicate(tags_only))),
            2 => Test::IsNull,
            3 => Test::IsNotNull,
            4 => Test::NotIn(self.some(0..4, |this| this.literal(column))),
            5 | 6 => Test::In(self.some(0..5, |this| this.literal(column))),
            7 if matches!(column.kind, ColumnKind::Tag | ColumnKind::String) => {
                Test::StartsWith(self.pick(&["id", "d1", ""]).into())
            }
            _ => Test::Compare(
                self.pick(&[Equal, Equal, NotEqual, Less, LessOrEqual, Greater, GreaterOrEqual]),
                self.literal(column),
            ),
        };
        Predicate::Test(column, test)
    }

    fn aggregate(&mut self) -> Aggregate {
        use Function::{Count, First, FirstRow, FloatSum, Last, LastRow, Max, MaxAt, Min, MinAt, Sum};
        let column = self.column();
        let function = match self.rng.random_range(0..5) {
            0 => return self.pick(&[Aggregate::CountRows, Aggregate::MinTime, Aggregate::MaxTime]),
            1 | 2 if column.is_number() => self.pick(&[Sum, FloatSum, Min, Max]),
            _ => self.pick(&[Count, Min, Max, MinAt, MaxAt, First, Last, FirstRow, LastRow]),
        };
        Aggregate::Of(function, column)
    }

    fn group_by(&mut self) -> Vec<ColumnId> {
        self.some(0..3, |this| ColumnId(this.pick(&[0, 2, 9])))
    }

    fn output(&mut self) -> Output {
        let columns = self.some(1..5, Self::column);
        match self.rng.random_range(0..7) {
            0 => Output::Rows(self.some(0..8, Self::column)),
            1 | 2 => {
                let by_column =
                    SortKey::Column { index: columns.len() as u32 - 1, nulls_first: self.rng.random() };
                let key = self.pick(&[SortKey::Time, by_column]);
                Output::Top(Top {
                    columns,
                    key,
                    descending: self.rng.random(),
                    limit: self.pick(&[0, 1, 1, 2, 10, 300, u32::MAX]),
                })
            }
            3 => {
                let (functions, time) = self.pick(&[
                    ([Function::First, Function::FirstRow], Aggregate::MinTime),
                    ([Function::Last, Function::LastRow], Aggregate::MaxTime),
                ]);
                let aggregates = self.some(1..4, |this| {
                    let of_column = Aggregate::Of(this.pick(&functions), this.column());
                    this.pick(&[of_column, of_column, time])
                });
                Output::Aggregate { group_by: self.group_by(), bucket: None, aggregates }
            }
            _ => {
                let bucket = TimeBucket {
                    width: self.pick(&[1, 6 * TICK, 900 * TICK, i64::MAX]),
                    origin: self.pick(&[0, 17, i64::MIN]),
                };
                Output::Aggregate {
                    group_by: self.group_by(),
                    bucket: self.rng.random_bool(0.5).then_some(bucket),
                    aggregates: self.some(0..4, Self::aggregate),
                }
            }
        }
    }

    pub fn erasure(&mut self, sequence: Sequence, erasures: &mut Erasures) {
        let start = self.rng.random_range(-300..=self.now) * TICK;
        match self.rng.random_range(0..8) {
            0 => erasures.keep_from = erasures.keep_from.max(start / 4 - 100 * TICK),
            1 | 2 => {
                // Dropping most fields leaves rows with none.
                let share = self.pick(&[0.1, 0.8]);
                let fields = (0..COLUMNS).map(column).filter(|column| column.kind != ColumnKind::Tag);
                let dropped = fields.filter(|_| self.rng.random_bool(share));
                erasures.dropped_columns.extend(dropped.map(|column| (column.id, sequence)));
            }
            _ => {
                let near = TimeRange { min: start, max: start + self.pick(&[0, 3, 40, 700]) * TICK };
                let time = self.pick(&[near, near, TimeRange { min: i64::MIN, ..near }, TimeRange::ALL]);
                let tags = self.some(0..3, |this| {
                    let tag = column(this.pick(&[0, 2, 9]));
                    let Literal::Text(value) = this.literal(tag) else { unreachable!() };
                    (tag.id, value)
                });
                erasures.deletes.push(Delete { sequence, time, tags });
            }
        }
    }

    pub fn scan(&mut self) -> Scan {
        let mut bound = |open: i64| {
            if self.rng.random_bool(0.6) { open } else { self.rng.random_range(-250..=self.now) * TICK }
        };
        let time = TimeRange { min: bound(i64::MIN), max: bound(i64::MAX) };
        let mut filters = self.some(0..2, |this| this.predicate(true));
        let most = self.pick(&[1, 3]);
        filters.extend(self.some(0..most, |this| this.predicate(false)));
        Scan {
            table: self.table(),
            time,
            filters,
            output: self.output(),
            formulas: Vec::new(),
            rollup: None,
            stripe: None,
        }
    }
}

/// An aggregate scan again, with sets and sketches of its inputs, and grouped by some of them.
pub fn pushed(scan: &Scan) -> Option<Scan> {
    let mut scan = scan.clone();
    let Output::Aggregate { aggregates, .. } = &mut scan.output else { return None };
    let inputs = Vec::from_iter(aggregates.iter().flat_map(Aggregate::inputs));
    aggregates.extend(inputs.iter().filter(|it| it.is_number()).map(|&it| Aggregate::Distinct(it)));
    aggregates
        .extend(inputs.iter().filter(|it| it.kind == ColumnKind::Float).map(|&it| Aggregate::Sketch(it)));
    aggregates.splice(..0, inputs.into_iter().skip(1).map(Aggregate::Key));
    Some(scan)
}
