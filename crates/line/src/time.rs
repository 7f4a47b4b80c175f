//! Timestamps and the end of a line.

use crate::text::{byte, skip_spaces};
use crate::window::{self, Vectors, Window};
use crate::{SyntaxError, number};

/// The unit of a request's timestamps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Precision {
    /// Guessed for each line from the size of its timestamp.
    Auto,
    Hours,
    Minutes,
    Seconds,
    Milliseconds,
    Microseconds,
    Nanoseconds,
}

impl Precision {
    /// Reads the value of a `precision` parameter.
    pub fn from_name(name: &str) -> Option<Self> {
        Some(match name {
            "auto" => Self::Auto,
            "h" => Self::Hours,
            "m" => Self::Minutes,
            "s" | "second" => Self::Seconds,
            "ms" | "millisecond" => Self::Milliseconds,
            "us" | "u" | "µs" | "µ" | "microsecond" => Self::Microseconds,
            "ns" | "n" | "nanosecond" => Self::Nanoseconds,
            _ => return None,
        })
    }

    /// Its shortest name.
    pub fn name(self) -> &'static str {
        match self {
            Self::Auto => "auto",
            Self::Hours => "h",
            Self::Minutes => "m",
            Self::Seconds => "s",
            Self::Milliseconds => "ms",
            Self::Microseconds => "u",
            Self::Nanoseconds => "n",
        }
    }

    /// The nanoseconds in one unit of `timestamp`.
    pub fn unit(self, timestamp: i64) -> i64 {
        match (self, timestamp.unsigned_abs()) {
            (Self::Hours, _) => 3_600_000_000_000,
            (Self::Minutes, _) => 60_000_000_000,
            (Self::Seconds, _) | (Self::Auto, ..5_000_000_000) => 1_000_000_000,
            (Self::Milliseconds, _) | (Self::Auto, ..5_000_000_000_000) => 1_000_000,
            (Self::Microseconds, _) | (Self::Auto, ..5_000_000_000_000_000) => 1_000,
            (Self::Nanoseconds | Self::Auto, _) => 1,
        }
    }
}

/// How one request's lines get their times.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    pub precision: Precision,
    /// Nanoseconds since the Unix epoch. Cut to the precision, it is the time of lines that give none.
    pub now: i64,
}

impl Clock {
    /// Reads what follows the last field. Returns the line's time and where the next line may start.
    #[inline]
    pub(crate) fn finish_line(self, body: &[u8], at: usize) -> Result<(i64, usize), SyntaxError> {
        let start = skip_spaces(body, at);
        if let Some(end) = line_break(body, start) {
            return Ok((self.now - self.now % self.precision.unit(i64::MAX), end));
        }
        let (timestamp, after) = number::integer(body, start).ok_or(SyntaxError::BadTimestamp)?;
        let end = line_break(body, skip_spaces(body, after)).ok_or(SyntaxError::BadTimestamp)?;
        let time = timestamp.and_then(|timestamp| timestamp.checked_mul(self.precision.unit(timestamp)));
        Ok((time.ok_or(SyntaxError::TimestampOutOfRange)?, end))
    }
}

/// The end of the last line that had a timestamp. A sender mostly gives many lines the same.
#[derive(Debug, Default)]
pub(crate) struct LastEnding {
    text: Window,
    /// Its length up to and with the newline, the precision that it was read in, and its time.
    meaning: Option<(usize, Precision, i64)>,
}

impl LastEnding {
    /// As [`Clock::finish_line`].
    #[inline(always)]
    pub fn finish_line(
        &mut self,
        vectors: impl Vectors,
        clock: Clock,
        body: &[u8],
        at: usize,
    ) -> Option<(i64, usize)> {
        let Some(text) = window::at(body, at) else { return clock.finish_line(body, at).ok() };
        if let Some((length, precision, time)) = self.meaning
            && vectors.equal(text, &self.text).trailing_ones() as usize >= length
            && precision == clock.precision
        {
            return Some((time, at + length));
        }
        let (time, end) = clock.finish_line(body, at).ok()?;
        if text[1].is_ascii_digit() && text[0] == b' ' && text.get(end - at - 1) == Some(&b'\n') {
            *self = Self { text: *text, meaning: Some((end - at, clock.precision, time)) };
        }
        Some((time, end))
    }
}

/// If the line ends at `at`, the offset after its line break.
#[inline]
pub(crate) fn line_break(body: &[u8], at: usize) -> Option<usize> {
    let at = at + usize::from(byte(body, at) == b'\r');
    (byte(body, at) == b'\n').then(|| body.len().min(at + 1))
}
