//! Frames as Arrow batches.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, BooleanArray, Float64Array, Int64Array, PrimitiveArray, RecordBatch, RecordBatchOptions,
    StringArray, StructArray, TimestampNanosecondArray,
};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, OffsetBuffer, ScalarBuffer};
use arrow::datatypes::{
    ArrowPrimitiveType, Float64Type, Int64Type, SchemaRef, TimestampNanosecondType, UInt64Type,
};
use windlass_base::ColumnKind;
use windlass_scan::{Datum, Distinct, Frame, Moments, Vector};

use crate::error::OVERFLOW_ADVICE;
use crate::functions::{Selector, finisher};
use crate::push::Pick;
use crate::table::TIME_TYPE;
use crate::{Error, Result};

const BATCH_ROWS: usize = 16_384;
/// A frame holds a repeated string once and a batch holds it for every row, so batches are cut by size too.
const BATCH_BYTES: usize = 2 << 20;

/// The rows of `frame`, with one column for each pick.
pub(super) fn batches(
    frame: Frame,
    picks: Arc<[Pick]>,
    schema: SchemaRef,
) -> impl Iterator<Item = Result<RecordBatch>> {
    let row_bytes = row_bytes(&frame, &picks);
    let step = (BATCH_BYTES / row_bytes).clamp(1, BATCH_ROWS);
    (0..frame.len()).step_by(step).map(move |start| {
        let rows = start..frame.len().min(start + step);
        crate::guard::claim(rows.len() * row_bytes)?;
        picks.iter().try_for_each(|&pick| check_overflow(&frame, pick, rows.clone()))?;
        let columns = picks.iter().map(|&pick| column(&frame, pick, rows.clone())).collect::<Result<_>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
        Ok(RecordBatch::try_new_with_options(schema.clone(), columns, &options)?)
    })
}

/// The most that the values of one row take.
pub(crate) fn row_bytes(frame: &Frame, picks: &[Pick]) -> usize {
    let widest = |vector: &Vector| vector.texts.iter().map(str::len).max().unwrap_or(0);
    let width = |pick: &Pick| match *pick {
        Pick::Vector(index) | Pick::Point(index) => size_of::<u64>() + widest(&frame.vectors[index]),
        Pick::Pieces(place) => size_of::<u64>() + widest(&frame.vectors[frame.vectors.len() - 1 - place]),
        _ => size_of::<u64>(),
    };
    picks.iter().map(width).sum::<usize>().max(1)
}

/// A sum that has wrapped is off by a multiple of 2^64, and one in floats by far less than half of that.
fn check_overflow(frame: &Frame, pick: Pick, mut rows: Range<usize>) -> Result<()> {
    let Pick::IntegerSum { sum, rough } = pick else { return Ok(()) };
    let (sums, rough) = (&frame.vectors[sum], &frame.vectors[rough]);
    let exact = |word: u64| if sums.kind == ColumnKind::Integer { word as i64 as f64 } else { word as f64 };
    let has_wrapped =
        |row| (exact(sums.words[row]) - f64::from_bits(rough.words[row])).abs() >= i64::MAX as f64;
    match rows.any(has_wrapped) {
        true => Err(Error::Invalid(format!("a sum of integers overflows; {OVERFLOW_ADVICE}"))),
        false => Ok(()),
    }
}

pub(crate) fn column(frame: &Frame, pick: Pick, rows: Range<usize>) -> Result<ArrayRef> {
    Ok(match pick {
        Pick::Time => Arc::new(TimestampNanosecondArray::from(frame.time[rows].to_vec())),
        Pick::Vector(index) | Pick::IntegerSum { sum: index, .. } => values(&frame.vectors[index], rows),
        Pick::Times(index) => words::<TimestampNanosecondType>(&frame.vectors[index], rows),
        Pick::Count(index) => Arc::new(Int64Array::new(buffer(&frame.vectors[index], rows), None)),
        Pick::FloatSum(sum) => sums(&frame.vectors[sum], rows, |_| 1),
        Pick::Average { sum, count } => {
            sums(&frame.vectors[sum], rows, |row| frame.vectors[count].words[row])
        }
        Pick::Statistic { first, function } => {
            let finish = finisher(function).expect("it was picked by that name");
            let parts = |row: usize| {
                std::array::from_fn(|part| f64::from_bits(frame.vectors[first + part].words[row]))
            };
            Arc::new(rows.map(|row| finish(Moments::from_parts(parts(row)))).collect::<Float64Array>())
        }
        Pick::Distinct(index) => {
            let count = |row| {
                if let Datum::Text(set) = frame.vectors[index].get(row) { Distinct::count(set) } else { 0 }
            };
            Arc::new(Int64Array::from_iter_values(rows.map(|row| count(row) as i64)))
        }
        Pick::Pieces(place) => values(&frame.vectors[frame.vectors.len() - 1 - place], rows),
        Pick::Point(index) => {
            let halves = [
                column(frame, Pick::Vector(index), rows.clone())?,
                column(frame, Pick::Times(index + 1), rows)?,
            ];
            Arc::new(StructArray::new(
                Selector::fields(halves[0].data_type(), &TIME_TYPE),
                halves.into(),
                None,
            ))
        }
    })
}

/// SQL's sums start from zero and an owner's from the first value, which differs only in giving -0.0.
pub(crate) fn sum_over(sum: u64, divisor: u64) -> f64 {
    (0.0 + f64::from_bits(sum)) / divisor.max(1) as f64
}

fn sums(vector: &Vector, rows: Range<usize>, divisor: impl Fn(usize) -> u64) -> ArrayRef {
    let values = rows.clone().map(|row| sum_over(vector.words[row], divisor(row)));
    Arc::new(Float64Array::new(values.collect(), nulls(vector, rows)))
}

fn values(vector: &Vector, rows: Range<usize>) -> ArrayRef {
    match vector.kind {
        ColumnKind::Float => words::<Float64Type>(vector, rows),
        ColumnKind::Integer => words::<Int64Type>(vector, rows),
        ColumnKind::Unsigned => words::<UInt64Type>(vector, rows),
        ColumnKind::Boolean => {
            let words = &vector.words[rows.clone()];
            let flags = BooleanBuffer::collect_bool(words.len(), |row| words[row] != 0);
            Arc::new(BooleanArray::new(flags, nulls(vector, rows)))
        }
        ColumnKind::Tag | ColumnKind::String => texts(vector, rows),
    }
}

/// A tag is the same for all the rows of a series, so each run is written by doubling it.
fn texts(vector: &Vector, rows: Range<usize>) -> ArrayRef {
    let typical = vector.texts.data.len().div_ceil(vector.texts.len().max(1));
    let (mut offsets, mut data) =
        (Vec::with_capacity(rows.len() + 1), Vec::with_capacity(rows.len() * typical));
    offsets.push(0);
    let mut row = rows.start;
    while row < rows.end {
        let count = run_length(&vector.words[row..rows.end]);
        let count = run_length(&vector.valid[row..row + count]);
        let (text, start) =
            (if vector.valid[row] { vector.texts.get(vector.words[row]) } else { "" }, data.len());
        let (mut offset, width) = (start as i32, text.len() as i32);
        offsets.extend((0..count).map(|_| {
            offset += width;
            offset
        }));
        data.extend_from_slice(text.as_bytes());
        let end = start + count * text.len();
        while data.len() < end {
            data.extend_from_within(start..data.len().min(start + end - data.len()));
        }
        row += count;
    }
    assert!(i32::try_from(data.len()).is_ok(), "batches are cut by size");
    // SAFETY: `data` is whole strings end to end, and `offsets` rise from 0 through the end of each, one for each row.
    Arc::new(unsafe {
        StringArray::new_unchecked(
            OffsetBuffer::new_unchecked(offsets.into()),
            data.into(),
            nulls(vector, rows),
        )
    })
}

/// How many of `values` in a row equal the first.
fn run_length<T: Copy + PartialEq>(values: &[T]) -> usize {
    const BLOCK: usize = 128;
    let mut length = values.iter().take(BLOCK).take_while(|&&value| value == values[0]).count();
    if length == BLOCK {
        // Equal values make a block that equals the one before it, which one comparison of memory shows.
        while values.get(length..length + BLOCK) == Some(&values[..BLOCK]) {
            length += BLOCK;
        }
        length += values[length..].iter().take_while(|&&value| value == values[0]).count();
    }
    length
}

fn words<T: ArrowPrimitiveType>(vector: &Vector, rows: Range<usize>) -> ArrayRef {
    Arc::new(PrimitiveArray::<T>::new(buffer(vector, rows.clone()), nulls(vector, rows)))
}

fn buffer<T: arrow::datatypes::ArrowNativeType>(vector: &Vector, rows: Range<usize>) -> ScalarBuffer<T> {
    Buffer::from_vec(vector.words[rows].to_vec()).into()
}

fn nulls(vector: &Vector, rows: Range<usize>) -> Option<NullBuffer> {
    let valid = &vector.valid[rows];
    valid
        .iter()
        .fold(false, |so_far, valid| so_far | !valid)
        .then(|| BooleanBuffer::collect_bool(valid.len(), |row| valid[row]).into())
}
