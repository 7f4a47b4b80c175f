//! Timestamps as text. Arrow's own formatter goes through the calendar and `fmt` for every value; rows of
//! one result mostly share their day, so this one works the date out only when it changes.

use arrow::array::{Array, AsArray};
use arrow::datatypes::{DataType, FieldRef, TimeUnit, TimestampNanosecondType};
use arrow::error::ArrowError;
use arrow::json::writer::{Encoder, EncoderFactory, EncoderOptions, NullableEncoder};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use chrono::{DateTime, Datelike};

use super::text::Numerics;
use crate::numeric::NUMERIC;
use crate::table::TIME_TYPE;

const SECOND: i64 = 1_000_000_000;
const DAY: i64 = 86_400 * SECOND;

pub(super) struct Times<'a> {
    values: &'a [i64],
    clock: Clock,
}

/// The day of the last time that was written, and its date.
#[derive(Default)]
pub(crate) struct Clock(Option<(i64, [u8; DATE.len()])>);

const DATE: [u8; 11] = *b"0000-00-00T";

impl<'a> Times<'a> {
    /// `None` unless `array` holds times without a zone.
    pub fn of(array: &'a dyn Array) -> Option<Self> {
        let values = (*array.data_type() == TIME_TYPE)
            .then(|| array.as_primitive::<TimestampNanosecondType>())?
            .values();
        Some(Self { values, clock: Clock::default() })
    }

    pub fn write(&mut self, row: usize, out: impl FnMut(&str)) {
        self.clock.write(self.values[row], out);
    }
}

impl Clock {
    pub fn write_quoted(&mut self, nanos: i64, out: &mut Vec<u8>) {
        out.push(b'"');
        self.write(nanos, |part| out.extend_from_slice(part.as_bytes()));
        out.push(b'"');
    }

    /// Gives `out` the text of one time, in parts. It has 0, 3, 6 or 9 decimals.
    fn write(&mut self, nanos: i64, mut out: impl FnMut(&str)) {
        self.0.take_if(|(day, _)| *day != nanos.div_euclid(DAY));
        let (_, date) = self.0.get_or_insert_with(|| {
            let (date, mut text) = (DateTime::from_timestamp_nanos(nanos).date_naive(), DATE);
            digits(&mut text[0..4], date.year().into());
            digits(&mut text[5..7], date.month().into());
            digits(&mut text[8..10], date.day().into());
            (nanos.div_euclid(DAY), text)
        });
        let (seconds, fraction) = (nanos.rem_euclid(DAY) / SECOND, nanos.rem_euclid(SECOND));
        let mut clock = *b"00:00:00.000000000";
        digits(&mut clock[0..2], seconds / 3600);
        digits(&mut clock[3..5], seconds / 60 % 60);
        digits(&mut clock[6..8], seconds % 60);
        digits(&mut clock[9..], fraction);
        let length = match fraction {
            0 => 8,
            _ if fraction % 1_000_000 == 0 => 12,
            _ if fraction % 1_000 == 0 => 15,
            _ => 18,
        };
        out(str::from_utf8(date).expect("digits are ASCII"));
        out(str::from_utf8(&clock[..length]).expect("digits are ASCII"));
    }
}

fn digits(out: &mut [u8], mut value: i64) {
    for digit in out.iter_mut().rev() {
        *digit = b'0' + (value % 10) as u8;
        value /= 10;
    }
}

/// Has Arrow's JSON writer use [`Times`] and [`Numerics`].
#[derive(Debug)]
pub(super) struct JsonTimes;

impl EncoderFactory for JsonTimes {
    fn make_default_encoder<'a>(
        &self,
        _field: &'a FieldRef,
        array: &'a dyn Array,
        _options: &'a EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        if *array.data_type() == NUMERIC {
            return Ok(Some(NullableEncoder::new(
                Box::new(Numerics(array.as_primitive())),
                array.nulls().cloned(),
            )));
        }
        // Arrow's writer gives the text of an error in place of a value that the calendar does not reach.
        if array.data_type().is_temporal()
            && !matches!(array.data_type(), DataType::Timestamp(TimeUnit::Nanosecond, _))
        {
            let formatter = ArrayFormatter::try_new(array, &FormatOptions::new())?;
            (0..array.len()).try_for_each(|row| formatter.value(row).try_to_string().map(drop))?;
        }
        Ok(Times::of(array).map(|times| NullableEncoder::new(Box::new(times), array.nulls().cloned())))
    }
}

impl Encoder for Times<'_> {
    fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
        self.clock.write_quoted(self.values[row], out);
    }
}
