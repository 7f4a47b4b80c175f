//! A small result as JSON, straight from its frames.
//!
//! By way of Arrow, each column of a latest reading costs eight allocations for its one value. The text is the same.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::ColumnKind;
use windlass_scan::{Datum, Frame, Output};

use super::Direct;
use crate::encode::Clock;
use crate::fetch::{row_bytes, sum_over};
use crate::push::Pick;
use crate::session::Session;
use crate::{Format, Result};

/// A result that may be longer than this, before escapes, is encoded in pieces.
const MAX_BYTES: usize = 128 << 10;
/// What a value takes besides its name and its own bytes: quotes, separators, and more digits than bytes.
const CELL_BYTES: usize = 24;

impl Direct {
    /// About the length of the text, if [`Self::json`] can write these frames.
    pub fn json_bytes(&self, frames: &[Frame]) -> Option<usize> {
        let picks = &self.fetch.picks;
        let is_plain = |pick: &Pick| {
            matches!(
                pick,
                Pick::Time | Pick::Vector(_) | Pick::Count(_) | Pick::FloatSum(_) | Pick::Average { .. }
            )
        };
        let is_by_time = matches!(self.order[..], [(key, _)] if picks[key] == Pick::Time);
        let names = self.names.data.len() + self.names.len() * CELL_BYTES;
        let bytes = frames.iter().map(|frame| frame.len() * (names + row_bytes(frame, picks))).sum();
        let suits = self.fetch.ties_after.is_none() && (self.is_in_order() || is_by_time);
        (suits && picks.iter().all(is_plain) && bytes <= MAX_BYTES).then_some(bytes)
    }

    /// The whole result of `frames`, which take about `bytes`, in either of the JSON formats.
    pub async fn json(
        self,
        mut frames: Vec<Frame>,
        bytes: usize,
        format: Format,
        session: &Arc<Session>,
    ) -> Result<Bytes> {
        if !matches!(&frames[..], [only] if self.fetch.is_whole(only))
            && !matches!(self.fetch.scan.output, Output::Rows(_))
        {
            let parts = stream::iter(frames).map(Ok).boxed();
            frames =
                Box::pin(self.fetch.clone().complete(parts, session.clone())).await?.try_collect().await?;
        }
        let mut rows: Vec<_> =
            frames.iter().flat_map(|frame| (0..frame.len()).map(move |row| (frame, row))).collect();
        if !self.is_in_order() {
            let flip = if self.order[0].1.descending { -1 } else { 0 };
            rows.sort_by_key(|&(frame, row)| frame.time[row] ^ flip);
        }
        let (mut out, mut clock, is_array) =
            (Vec::with_capacity(bytes), Clock::default(), format == Format::Json);
        let names_are_plain = is_plain(&self.names.data);
        out.extend(is_array.then_some(b'['));
        for (index, &(frame, row)) in
            rows.iter().skip(self.skip).take(self.limit.unwrap_or(usize::MAX)).enumerate()
        {
            out.extend((is_array && index > 0).then_some(b','));
            self.write_row((frame, row), names_are_plain, &mut clock, &mut out);
            out.extend((!is_array).then_some(b'\n'));
        }
        out.extend(is_array.then_some(b']'));
        Ok(out.into())
    }

    fn write_row(
        &self,
        (frame, row): (&Frame, usize),
        names_are_plain: bool,
        clock: &mut Clock,
        out: &mut Vec<u8>,
    ) {
        out.push(b'{');
        let start = out.len();
        for (name, &pick) in self.names.iter().zip(&self.fetch.picks) {
            let (kind, value) = match pick {
                Pick::Vector(index) => (frame.vectors[index].kind, frame.vectors[index].get(row)),
                Pick::Count(index) => (ColumnKind::Integer, Datum::Word(frame.vectors[index].words[row])),
                Pick::FloatSum(sum) | Pick::Average { sum, .. } if !frame.vectors[sum].valid[row] => continue,
                Pick::FloatSum(sum) => float(sum_over(frame.vectors[sum].words[row], 1)),
                Pick::Average { sum, count } => {
                    float(sum_over(frame.vectors[sum].words[row], frame.vectors[count].words[row]))
                }
                _ => (ColumnKind::Integer, Datum::Word(frame.time[row] as u64)),
            };
            if value == Datum::Null {
                continue;
            }
            if out.len() > start {
                out.push(b',');
            }
            if names_are_plain {
                out.push(b'"');
                out.extend_from_slice(name.as_bytes());
                out.extend_from_slice(b"\":");
            } else {
                write_text(name, out);
                out.push(b':');
            }
            match (kind, value) {
                _ if pick == Pick::Time => clock.write_quoted(frame.time[row], out),
                (_, Datum::Text(text)) => write_text(text, out),
                (ColumnKind::Float, Datum::Word(word)) if f64::from_bits(word).is_finite() => {
                    write_float(f64::from_bits(word), out)
                }
                (ColumnKind::Integer, Datum::Word(word)) => write_number(word as i64, out),
                (ColumnKind::Unsigned, Datum::Word(word)) => write_number(word, out),
                (ColumnKind::Boolean, Datum::Word(0)) => out.extend_from_slice(b"false"),
                (ColumnKind::Boolean, _) => out.extend_from_slice(b"true"),
                _ => out.extend_from_slice(b"null"),
            }
        }
        out.push(b'}');
    }
}

fn float(value: f64) -> (ColumnKind, Datum<'static>) {
    (ColumnKind::Float, Datum::Word(value.to_bits()))
}

/// Whether JSON escapes nothing in it.
fn is_plain(text: &str) -> bool {
    text.bytes().fold(true, |so_far, byte| so_far & (byte >= b' ') & (byte != b'"') & (byte != b'\\'))
}

fn write_text(text: &str, out: &mut Vec<u8>) {
    serde_json::to_writer(out, text).expect("a vector takes any text");
}

/// Most readings have at most three decimals, and need no search for their shortest digits.
fn write_float(value: f64, out: &mut Vec<u8>) {
    let thousandths = (value.abs() * 1e3 + 0.5) as i64;
    // No two numbers of up to 15 digits are the same float, so digits that give it back are the shortest. Above this
    // range the library writes an exponent.
    if !(1..1_000_000_000_000).contains(&thousandths) || thousandths as f64 / 1e3 != value.abs() {
        return write_number(value, out);
    }
    if value < 0.0 {
        out.push(b'-');
    }
    write_number((thousandths / 1000) as u32, out);
    let [tenths, hundredths, last] = [100, 10, 1].map(|unit| (thousandths % 1000 / unit % 10) as u8);
    out.extend_from_slice(&[b'.', b'0' + tenths, b'0' + hundredths, b'0' + last]);
    out.truncate(out.len() - usize::from(last == 0) - usize::from(hundredths | last == 0));
}

/// With the library that Arrow uses, so that the digits are the same.
fn write_number(number: impl lexical_core::ToLexical, out: &mut Vec<u8>) {
    out.extend_from_slice(lexical_core::write(number, &mut [0; lexical_core::BUFFER_SIZE]));
}

#[test]
fn floats_and_plain_names_are_written_as_by_the_libraries() {
    let near_powers = (0..18).flat_map(|power| (-1100..1100).map(move |step| 10i64.pow(power) + step));
    let scattered = (0..20_000i64).map(|seed| seed.wrapping_mul(0x1e37_79b9_7f4a_7c15) >> (seed % 64));
    for digits in near_powers.chain(scattered) {
        let decimals = [1.0, 1e1, 1e2, 1e3, 1e4, 1e9].map(|power| digits as f64 / power);
        for value in decimals.into_iter().flat_map(|it| [it, -it, it.next_up(), it.next_down()]) {
            let (mut ours, mut theirs) = (Vec::new(), Vec::new());
            write_float(value, &mut ours);
            write_number(value, &mut theirs);
            assert_eq!(ours, theirs, "{value:?}");
        }
    }
    for text in ('\0'..'\u{2100}').map(String::from) {
        assert_eq!(is_plain(&text), serde_json::to_string(&text).unwrap() == format!("\"{text}\""));
    }
}
