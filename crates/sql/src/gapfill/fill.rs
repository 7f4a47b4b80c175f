//! Adding the missing rows. The input is already aggregated, so it is held whole, or a few [bins](crate::bins) of series at a
//! time. The output, which can be far larger, is made a few series at a time.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, PrimitiveArray, RecordBatch, TimestampNanosecondArray,
    UInt32Array,
};
use arrow::compute::kernels::zip::zip;
use arrow::compute::{SortColumn, cast, concat_batches, lexsort_to_indices, partition, take_record_batch};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Decimal128Type, Decimal256Type, Float64Type, SchemaRef,
    TimestampNanosecondType,
};
use datafusion::common::Result;
use datafusion::execution::SendableRecordBatchStream;
use datafusion::physical_expr::expressions::Column;
use futures::{StreamExt, TryStreamExt, stream};

use super::extent::Extent;
use super::node::{Role, Spec};
use crate::bins::{Stash, passes};
use crate::functions::between;
use crate::general::as_planned;
use crate::guard;
use crate::numeric::{self, NUMERIC};
use crate::operator::Batches;
use crate::session::Session;

/// Series are packed into batches of about this many rows.
const BATCH_ROWS: usize = 8192;
/// The input goes on in a file once sorting it would take a query's memory over the first. A pass takes that over the second.
const HELD_SHARE: usize = 3;
const PASS_SHARE: usize = 6;

pub(super) async fn run(
    spec: Arc<Spec>,
    schema: SchemaRef,
    mut input: SendableRecordBatchStream,
    session: Arc<Session>,
) -> Result<Batches> {
    const PURPOSE: &str = "filling gaps";
    let keys = Vec::from_iter(spec.places_of(Role::Key).map(|at| Arc::new(Column::new("", at)) as _));
    let (memory, has_keys) = (session.engine.limits.working_bytes(), !keys.is_empty());
    let (mut stash, mut extent) = (Stash::new(keys), Extent::default());
    while let Some(rows) = input.try_next().await? {
        extent.add(&spec, &rows)?;
        stash.push(as_planned(rows, &schema)?)?;
        if !stash.has_spilled()
            && stash.size.indexed() > memory / HELD_SHARE
            && has_keys
            && session.can_spill()
        {
            stash.spill(&session, PURPOSE)?;
        }
    }
    if stash.size.rows == 0 {
        return Ok(stream::empty().boxed());
    }
    let starts: Arc<[i64]> = extent.bucket_starts(&spec)?.into();
    if !stash.has_spilled() {
        return filled(spec, schema, starts, stash.into_rows()).await;
    }
    stash.spill(&session, PURPOSE)?;
    let passes = passes(memory / PASS_SHARE, |bins| stash.size_of(bins).indexed());
    let pass = move |bins| filled(spec.clone(), schema.clone(), starts.clone(), stash.read(bins));
    Ok(stream::iter(passes).then(pass).try_flatten().boxed())
}

/// `input` is all the rows of some series.
async fn filled(spec: Arc<Spec>, schema: SchemaRef, starts: Arc<[i64]>, input: Batches) -> Result<Batches> {
    let rows = concat_batches(&schema, &input.try_collect::<Vec<_>>().await?)?;
    if rows.num_rows() == 0 {
        return Ok(stream::empty().boxed());
    }
    let per_batch = BATCH_ROWS.div_ceil(starts.len());
    let (filler, series) = Filler::new(spec, &rows, starts)?;
    Ok(stream::iter(series).chunks(per_batch).map(move |series| filler.fill(&series)).boxed())
}

struct Filler {
    spec: Arc<Spec>,
    /// The input, sorted by series and then by bucket.
    rows: RecordBatch,
    times: TimestampNanosecondArray,
    /// Every bucket of the output, ascending.
    starts: Arc<[i64]>,
}

impl Filler {
    /// Also returns the rows of each series.
    fn new(spec: Arc<Spec>, rows: &RecordBatch, starts: Arc<[i64]>) -> Result<(Self, Vec<Range<usize>>)> {
        let with_role = |rows: &RecordBatch, role: Role| {
            Vec::from_iter(spec.places_of(role).map(|at| rows.column(at).clone()))
        };
        let order = [Role::Key, Role::Bucket].into_iter().flat_map(|role| with_role(rows, role));
        let order: Vec<_> = order.map(|values| SortColumn { values, options: None }).collect();
        let rows = take_record_batch(rows, &lexsort_to_indices(&order, None)?)?;
        let keys = with_role(&rows, Role::Key);
        let series = match keys.is_empty() {
            true => std::iter::once(0..rows.num_rows()).collect(),
            false => partition(&keys)?.ranges(),
        };
        let times = with_role(&rows, Role::Bucket)[0].as_primitive::<TimestampNanosecondType>().clone();
        Ok((Self { spec, rows, times, starts }, series))
    }

    fn fill(&self, series: &[Range<usize>]) -> Result<RecordBatch> {
        // For each output row, the input row that has its series and bucket.
        let found = series.iter().flat_map(|rows| {
            let mut rows = rows.clone().peekable();
            self.starts
                .iter()
                .map(move |&start| Some(rows.next_if(|&row| self.times.value(row) == start)? as u32))
        });
        let found: UInt32Array = found.collect();
        let column = |(input, role): (&ArrayRef, &Role)| -> Result<ArrayRef> {
            Ok(match role {
                Role::Key | Role::From | Role::To => {
                    let first = series.iter().flat_map(|rows| self.starts.iter().map(|_| rows.start as u32));
                    take(input, &UInt32Array::from_iter_values(first))?
                }
                Role::Bucket => {
                    let starts = TimestampNanosecondArray::from(self.starts.repeat(series.len()));
                    Arc::new(starts.with_data_type(input.data_type().clone()))
                }
                Role::Aggregate(empty) if empty.is_null() => take(input, &found)?,
                Role::Aggregate(empty) => {
                    let present: BooleanArray = found.iter().map(|row| Some(row.is_some())).collect();
                    zip(&present, &take(input, &found)?, &empty.to_scalar()?)?
                }
                Role::Locf(limit) => carry_forward(&take(input, &found)?, &self.starts, *limit)?,
                Role::Interpolate(limit) => interpolate(&take(input, &found)?, &self.starts, *limit)?,
            })
        };
        let columns = self.rows.columns().iter().zip(&self.spec.roles).map(column).collect::<Result<_>>()?;
        Ok(RecordBatch::try_new(self.rows.schema(), columns)?)
    }
}

/// The values at `rows`, once there is room for them: a key or a carried value is repeated for many buckets.
fn take(values: &ArrayRef, rows: &UInt32Array) -> Result<ArrayRef> {
    guard::claim(guard::bytes_at(values, rows))?;
    Ok(arrow::compute::take(values, rows, None)?)
}

/// Replaces each NULL with the last value before it in its series, if that is at most `limit` earlier. Each series has a
/// row for each of `starts`.
fn carry_forward(values: &ArrayRef, starts: &[i64], limit: u64) -> Result<ArrayRef> {
    // A selector that found no point is a struct of NULLs.
    let present = values.as_struct_opt().and_then(|point| point.column_by_name("value")).unwrap_or(values);
    let (mut last, start) = (None, |row: usize| starts[row % starts.len()]);
    let sources = (0..values.len()).map(|row| {
        last =
            if present.is_valid(row) { Some(row as u32) } else { last.filter(|_| row % starts.len() != 0) };
        last.filter(|&last| start(row).abs_diff(start(last as usize)) <= limit)
    });
    take(values, &sources.collect())
}

/// Replaces each NULL that lies between two values of its series with the point on the line through them, if
/// they are at most `limit` apart.
fn interpolate(values: &ArrayRef, starts: &[i64], limit: u64) -> Result<ArrayRef> {
    let line = if values.data_type().is_integer() {
        on_line::<Decimal128Type>(
            values,
            &DataType::Decimal128(38, 0),
            starts,
            limit,
            |low, high, part, whole| {
                let weighted =
                    low.checked_mul((whole - part).into())?.checked_add(high.checked_mul(part.into())?)?;
                Some(weighted / i128::from(whole))
            },
        )
    } else if *values.data_type() == NUMERIC {
        on_line::<Decimal256Type>(values, &NUMERIC, starts, limit, numeric::between)
    } else {
        on_line::<Float64Type>(values, &DataType::Float64, starts, limit, |low, high, part, whole| {
            let rise = (high - low) * part as f64 / whole as f64;
            Some(if rise.is_finite() { low + rise } else { between(low, high, part as f64 / whole as f64) })
        })
    };
    // Known values are copied, not converted back: a float cannot hold every decimal.
    Ok(zip(&arrow::compute::is_not_null(values)?, values, &line?)?)
}

/// Computes in `kind`. `at` is given the values on either side of a gap, and how far into it of how far in all.
fn on_line<T: ArrowPrimitiveType>(
    values: &ArrayRef,
    kind: &DataType,
    starts: &[i64],
    limit: u64,
    at: impl Fn(T::Native, T::Native, u64, u64) -> Option<T::Native>,
) -> Result<ArrayRef> {
    let mut line: Vec<Option<T::Native>> = cast(values, kind)?.as_primitive::<T>().iter().collect();
    for series in line.chunks_mut(starts.len()) {
        let known: Vec<(usize, _)> =
            (0..).zip(&*series).filter_map(|(row, value)| Some((row, (*value)?))).collect();
        for pair in known.windows(2).filter(|pair| starts[pair[1].0].abs_diff(starts[pair[0].0]) <= limit) {
            let [(left, low), (right, high)]: [(usize, _); 2] = [pair[0], pair[1]];
            let since_left = |row: usize| starts[row].abs_diff(starts[left]);
            for (row, value) in (left + 1..).zip(&mut series[left + 1..right]) {
                *value = at(low, high, since_left(row), since_left(right));
            }
        }
    }
    Ok(cast(&PrimitiveArray::<T>::from_iter(line).with_data_type(kind.clone()), values.data_type())?)
}
