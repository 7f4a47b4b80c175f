//! Joining each device's pieces. The inputs are already aggregated, so they are held whole, or a few [bins](crate::bins)
//! of devices at a time. The output, which can be far larger, is made a few devices at a time.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Float64Array, RecordBatch, UInt32Array};
use arrow::compute::kernels::zip::zip;
use arrow::compute::{concat_batches, take};
use arrow::datatypes::{DataType, Int64Type, SchemaRef};
use datafusion::common::{Result, exec_err};
use datafusion::execution::SendableRecordBatchStream;
use datafusion::physical_expr::expressions::Column;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::HashMap;
use windlass_scan::TimeBucket;

use super::calendar::{Calendar, Numbers};
use super::call::{Call, Total};
use super::node::{Role, Side, Spec};
use super::piece::{Piece, Point, Rule, end_of};
use super::series;
use super::timetable::Periods;
use crate::bins::{Stash, passes};
use crate::operator::Batches;
use crate::session::Session;
use crate::{guard, overlapping_series};

/// Most buckets between two points, as for gap filling.
const MAX_CROSSED: usize = 1_000_000;
/// Devices are packed into batches of about this many rows.
const BATCH_ROWS: usize = 8192;
/// The inputs go on in files once one takes a query's memory over this, and a pass takes about as much.
const HELD_SHARE: usize = 12;

pub(super) async fn run(
    spec: Arc<Spec>,
    schema: SchemaRef,
    inputs: Vec<SendableRecordBatchStream>,
    session: Arc<Session>,
) -> Result<Batches> {
    const PURPOSE: &str = "following devices";
    let (most, session) = (session.engine.limits.working_bytes() / HELD_SHARE, &session);
    let devices = Vec::from_iter((0..spec.roles.len()).filter(|&at| spec.roles[at] == Role::Device));
    let schemas = Arc::new(Vec::from_iter(inputs.iter().map(|input| input.schema())));
    let take_in = |(input, mut rows): (usize, SendableRecordBatchStream)| {
        let key = |(place, &at)| Arc::new(Column::new("", if input == 0 { at } else { place })) as _;
        let (mut stash, has_keys) =
            (Stash::new(devices.iter().enumerate().map(key).collect()), !devices.is_empty());
        async move {
            while let Some(batch) = rows.try_next().await? {
                stash.push(batch)?;
                if !stash.has_spilled() && stash.size.indexed() > most && has_keys && session.can_spill() {
                    stash.spill(session, PURPOSE)?;
                }
            }
            Result::<_>::Ok(stash)
        }
    };
    let mut inputs = try_join_all(Vec::from_iter(inputs.into_iter().enumerate().map(take_in))).await?;
    if !inputs.iter().any(Stash::has_spilled) {
        return joined(spec, schema, schemas, inputs.into_iter().map(Stash::into_rows).collect()).await;
    }
    inputs.iter_mut().try_for_each(|input| input.spill(session, PURPOSE))?;
    let passes = passes(most, |bins| inputs.iter().map(|it| it.size_of(bins.clone()).indexed()).sum());
    let pass = move |bins: Range<usize>| {
        let rows = inputs.iter().map(|input| input.read(bins.clone())).collect();
        joined(spec.clone(), schema.clone(), schemas.clone(), rows)
    };
    Ok(stream::iter(passes).then(pass).try_flatten().boxed())
}

/// `inputs`, which have these `schemas`, are all the rows of some devices.
async fn joined(
    spec: Arc<Spec>,
    schema: SchemaRef,
    schemas: Arc<Vec<SchemaRef>>,
    inputs: Vec<Batches>,
) -> Result<Batches> {
    let mut whole = Vec::new();
    for (input, rows) in inputs.into_iter().enumerate() {
        let batches: Vec<_> = rows.try_collect().await?;
        guard::claim(batches.iter().flat_map(RecordBatch::columns).map(|it| guard::bytes(it)).sum())?;
        whole.push(concat_batches(&schemas[input], &batches)?);
    }
    let mut joiner = Joiner::new(spec, schema, whole)?;
    Ok(stream::iter(std::iter::from_fn(move || joiner.next_batch().transpose())).boxed())
}

/// A row of an input.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    device: u32,
    input: u8,
    row: u32,
}

struct Joiner {
    spec: Arc<Spec>,
    schema: SchemaRef,
    /// The first input.
    groups: RecordBatch,
    /// The number of the period of each of its rows.
    periods: Vec<usize>,
    /// By input and course.
    pieces: Vec<Vec<ArrayRef>>,
    /// For each input after the first, the number of each row's series.
    series: Vec<Vec<usize>>,
    /// Of all inputs, by device. The first `done` have been joined.
    places: Vec<Place>,
    done: usize,
    devices: Numbers,
    calendar: Calendar,
    joined: Vec<Periods>,
    /// The instants at which the range begins and ends.
    from: Option<i64>,
    to: Option<i64>,
}

/// Rows of the result.
#[derive(Default)]
struct Output {
    rows: Vec<Row>,
    /// For each row, one for each course.
    totals: Vec<Total>,
    courses: usize,
    /// The current device, and its rows by period.
    device: usize,
    by_period: HashMap<usize, usize>,
}

struct Row {
    device: usize,
    period: usize,
    /// Its place in the first input, unless it is added.
    group: Option<u32>,
}

impl Output {
    fn add(&mut self, period: usize, group: Option<u32>) -> usize {
        self.by_period.insert(period, self.rows.len());
        self.rows.push(Row { device: self.device, period, group });
        self.totals.resize(self.rows.len() * self.courses, Total::default());
        self.rows.len() - 1
    }

    fn total(&mut self, period: usize, course: usize) -> &mut Total {
        let row = self.by_period.get(&period).copied().unwrap_or_else(|| self.add(period, None));
        &mut self.totals[row * self.courses + course]
    }
}

/// Where a range begins, given its first nanosecond, or ends, given the one after its last. `time <= X` ends it at X and
/// not a nanosecond later, as `time > X` begins it there.
fn edge(nanos: i64) -> i64 {
    nanos - i64::from(nanos.rem_euclid(1000) == 1)
}

impl Joiner {
    fn new(spec: Arc<Spec>, schema: SchemaRef, inputs: Vec<RecordBatch>) -> Result<Self> {
        let positions = |wanted: fn(&Role) -> bool| {
            Vec::from_iter((0..spec.roles.len()).filter(|&at| wanted(&spec.roles[at])))
        };
        let kind = |&at: &usize| schema.field(at).data_type().clone();
        let (of_devices, of_courses) =
            (positions(|it| *it == Role::Device), positions(|it| matches!(it, Role::Course(_))));
        let columns = |rows: &RecordBatch, positions: &[usize]| {
            Vec::from_iter(positions.iter().map(|&at| rows.column(at).clone()))
        };

        let mut devices = Numbers::new(of_devices.iter().map(kind).collect())?;
        let mut all_series = Numbers::new(vec![DataType::Utf8; spec.series])?;
        let (mut places, mut pieces, mut series) = (Vec::new(), Vec::new(), Vec::new());
        for (input, rows) in (0..).zip(&inputs) {
            let (keys, points) = match input {
                0 => (columns(rows, &of_devices), columns(rows, &of_courses)),
                _ => {
                    let (keys, rest) = rows.columns().split_at(of_devices.len());
                    series.push(all_series.of(&rest[..spec.series], rows.num_rows())?);
                    (keys.into(), rest[spec.series..].into())
                }
            };
            let numbers = (0..).zip(devices.of(&keys, rows.num_rows())?);
            places.extend(numbers.map(|(row, device)| Place { device: device as u32, input, row }));
            pieces.push(points);
        }
        places.sort_unstable();

        let time_key = |at: usize| {
            if let Role::Time(key) = &spec.roles[at] { Some((key.clone(), kind(&at))) } else { None }
        };
        let grid = spec.grid.map(|(width, origin)| TimeBucket { width, origin });
        let mut calendar =
            Calendar::new((0..spec.roles.len()).filter_map(time_key).collect(), grid, spec.now)?;
        let groups = inputs[0].clone();
        let of_time = columns(&groups, &positions(|it| matches!(it, Role::Time(_))));
        let periods = calendar.periods.of(&of_time, groups.num_rows())?;

        let rows = inputs.iter().find(|rows| rows.num_rows() > 0).unwrap_or(&inputs[0]);
        let listings = &rows.columns()[rows.num_columns() - 2 - spec.timetables.len()..];
        let joined = spec.timetables.iter().zip(listings).map(|(it, listing)| it.read(listing, spec.now));
        let joined = joined.collect::<Result<_>>()?;
        let end =
            |back: usize| rows.column(rows.num_columns() - back).as_primitive::<Int64Type>().iter().next()?;
        let (from, to) = (end(2).map(edge), end(1).map(|last| edge(last.saturating_add(1))));
        Ok(Self {
            spec,
            schema,
            groups,
            periods,
            pieces,
            series,
            places,
            done: 0,
            devices,
            calendar,
            joined,
            from,
            to,
        })
    }

    fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        let calls: Vec<_> = self.spec.calls().collect();
        let (mut output, mut order) = (Output { courses: calls.len(), ..Output::default() }, Vec::new());
        while output.rows.len() < BATCH_ROWS
            && let Some(&Place { device, .. }) = self.places.get(self.done)
        {
            let own: Vec<_> =
                self.places[self.done..].iter().copied().take_while(|it| it.device == device).collect();
            self.done += own.len();
            (output.device, output.by_period) = (device as usize, HashMap::default());
            for place in own.iter().filter(|place| place.input == 0) {
                output.add(self.periods[place.row as usize], Some(place.row));
            }
            for (course, &call) in calls.iter().enumerate() {
                self.follow(&own, course, call, &mut output)?;
            }
            let first = order.len();
            order.extend(first..output.rows.len());
            order[first..].sort_by_key(|&row| self.calendar.periods.order(output.rows[row].period));
        }
        (!order.is_empty()).then(|| self.batch(&output, &order)).transpose()
    }

    /// Adds up one course of the device whose rows are at `places`.
    fn follow(&mut self, places: &[Place], course: usize, call: Call, output: &mut Output) -> Result<()> {
        let (mut own, mut ends, mut before, mut after) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for &Place { input, row, .. } in places {
            let lists = self.pieces[usize::from(input)][course].as_string::<i32>();
            let pieces =
                Piece::list(if lists.is_valid(row as usize) { lists.value(row as usize) } else { "" });
            match usize::from(input).checked_sub(1) {
                None => own.extend(pieces.map(|piece| (piece, self.periods[row as usize]))),
                Some(at) => {
                    let side = self.spec.sides[at];
                    for Piece { first: point, .. } in pieces {
                        ends.push((self.series[at][row as usize], side, point.0));
                        before.extend((side == Side::Before).then_some(point));
                        after.extend((side == Side::After).then_some(point));
                    }
                }
            }
        }
        own.sort_by_key(|(piece, _)| piece.first.0);
        if !own.is_sorted_by(|earlier, later| earlier.0.last.0 < later.0.first.0) {
            return Err(overlapping_series(call.course.name()).into());
        }
        let (after, mut last) = (end_of(after, false)?, end_of(before, true)?);
        series::check(&mut ends, [last, after].map(|it| Some(it?.0)), call.course)?;
        for &(piece, period) in &own {
            if let Some(last) = last {
                self.share([last, piece.first], true, course, call, output)?;
            }
            let times = [piece.first.0, piece.last.0];
            self.joined.iter_mut().try_for_each(|periods| periods.check(times, times))?;
            output.total(period, course).add(piece);
            last = Some(piece.last);
        }
        // A range with a start and no end goes on until now.
        let end = self.to.or(self.from.map(|_| self.spec.now)).filter(|_| call.measure.rule == Rule::Step);
        if let Some(last) = last
            && let Some(next) = after.or(end.map(|end| (end, last.1)))
        {
            self.share([last, next], after.is_some(), course, call, output)?;
        }
        Ok(())
    }

    /// Shares what lies between two points, and in the range, among the periods that it crosses.
    fn share(
        &mut self,
        [from, to]: [Point; 2],
        ends_at_row: bool,
        course: usize,
        call: Call,
        output: &mut Output,
    ) -> Result<()> {
        if !call.measure.bridges(to.0.abs_diff(from.0)) {
            return Ok(());
        }
        let (mut start, stop) =
            (self.from.map_or(from.0, |it| it.max(from.0)), self.to.map_or(to.0, |it| it.min(to.0)));
        let of_rows = [from.0, if ends_at_row { to.0 } else { from.0 }];
        self.joined.iter_mut().try_for_each(|periods| periods.check([start, stop], of_rows))?;
        for _ in 0..MAX_CROSSED {
            if start >= stop {
                return Ok(());
            }
            let (last, period) = self.calendar.at(start)?;
            let end = last.saturating_add(1).min(stop);
            let total = output.total(period, course);
            total.amount += call.measure.part(from, to, [start, end]);
            total.nanos += end.abs_diff(start);
            start = end;
        }
        exec_err!(
            "{} would fill over {MAX_CROSSED} buckets between two points: use a wider interval, a shorter range or \
             max_gap",
            call.course.name()
        )
    }

    fn batch(&self, output: &Output, order: &[usize]) -> Result<RecordBatch> {
        let rows = order.iter().map(|&row| &output.rows[row]);
        let mut devices = self.devices.columns(rows.clone().map(|row| row.device))?.into_iter();
        let mut periods = self.calendar.periods.columns(rows.clone().map(|row| row.period))?.into_iter();
        let (found, mut courses) = (rows.map(|row| row.group).collect::<UInt32Array>(), 0..);
        let column = |(role, input): (&Role, &ArrayRef)| -> Result<ArrayRef> {
            const EACH: &str = "there is one for each such role";
            Ok(match role {
                Role::Device => devices.next().expect(EACH),
                Role::Time(_) => periods.next().expect(EACH),
                Role::Course(call) => {
                    let course = courses.next().expect(EACH);
                    let values =
                        order.iter().map(|row| call.finish(output.totals[row * output.courses + course]));
                    Arc::new(values.collect::<Float64Array>())
                }
                Role::Other(empty) => {
                    guard::claim(guard::bytes_at(input, &found))?;
                    let values = take(input, &found, None)?;
                    if empty.is_null() {
                        return Ok(values);
                    }
                    let present: BooleanArray = found.iter().map(|row| Some(row.is_some())).collect();
                    zip(&present, &values, &empty.to_scalar()?)?
                }
            })
        };
        let columns = self.spec.roles.iter().zip(self.groups.columns()).map(column).collect::<Result<_>>()?;
        Ok(RecordBatch::try_new(self.schema.clone(), columns)?)
    }
}
