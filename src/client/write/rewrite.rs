//! What is checked and changed in a line before it is sent.

use std::collections::HashSet;
use std::hash::BuildHasher;
use std::io::Write;

use foldhash::fast::FixedState;
use windlass_base::ColumnKind;
use windlass_line::{Clock, Line, Precision, SyntaxError};

use super::stamp::Stamp;

/// How many readings are remembered as having the current stamp.
const MAX_STAMPED_READINGS: usize = 1_000_000;
/// A smaller timestamp is in the first years after 1970 in any unit up to seconds, so it tells nothing.
const LEAST_TELLING_IN_IMPORT: u64 = 100_000_000;

pub struct Rewriter<'a> {
    floats: &'a [String],
    precision: Precision,
    /// The nanoseconds in the unit of the timestamps so far, if that is guessed.
    unit: Option<i64>,
    /// No unit is guessed from a timestamp below this.
    least_telling: u64,
    /// Timestamps go out in nanoseconds, whatever they came in.
    gives_nanos: bool,
    stamps: &'a mut Stamps,
}

/// The times that lines without one were given, in all the inputs of a command.
#[derive(Default)]
pub struct Stamps {
    /// The time of a line that has none. A resent line must be the same point, so the node's clock will not do.
    stamp: Stamp,
    /// A hash of the series and field of each value that was given that time.
    readings: HashSet<u64>,
}

impl From<Stamp> for Stamps {
    fn from(stamp: Stamp) -> Self {
        Self { stamp, readings: HashSet::new() }
    }
}

/// Why a line was not appended.
#[derive(Debug)]
pub enum Unfit {
    /// Its timestamp would be read in another unit than the earlier ones.
    OtherUnit,
    /// A node, which is told of nanoseconds, might take it.
    Malformed(SyntaxError),
}

impl<'a> Rewriter<'a> {
    pub fn new(floats: &'a [String], precision: Precision, stamps: &'a mut Stamps) -> Self {
        Self { floats, precision, unit: None, least_telling: 1, gives_nanos: false, stamps }
    }

    /// Ends the guessing of units. Unless `is_certain`, a timestamp that looks like another unit's is still unfit.
    pub fn expect_nanos(&mut self, is_certain: bool) {
        self.unit = Some(1);
        self.least_telling = if is_certain { u64::MAX } else { LEAST_TELLING_IN_IMPORT };
    }

    /// The unit in which a node must read what is appended.
    pub fn precision(&self) -> Precision {
        let is_told = self.precision == Precision::Auto && self.least_telling > 1;
        if self.gives_nanos || is_told { Precision::Nanoseconds } else { self.precision }
    }

    /// Whether [`Self::give_nanos`] must come before `line`, since a coarse unit has no room between two readings.
    pub fn needs_nanos(&self, line: &[u8]) -> bool {
        self.precision().unit(i64::MAX) > 1 && timestamp(line).is_none()
    }

    pub fn give_nanos(&mut self) {
        self.gives_nanos = true;
    }

    /// Says when the next lines arrived. Cut to the precision, that would be the time of another command's lines too.
    pub fn set_time(&mut self, now: i64) {
        if self.stamps.stamp.follow(now) {
            self.stamps.readings.clear();
        }
    }

    /// Appends `line` to `out`. A malformed line mostly goes as it is, for the node to refuse.
    pub fn append(&mut self, line: &[u8], out: &mut Vec<u8>) -> Result<(), Unfit> {
        let timestamp = timestamp(line);
        let telling = timestamp.filter(|timestamp| timestamp.unsigned_abs() >= self.least_telling);
        let unit = telling.map(|timestamp| self.precision.unit(timestamp));
        let is_plain = timestamp.is_some()
            && (unit.is_none() || unit == self.unit)
            && self.floats.is_empty()
            && !self.gives_nanos;
        let clock = Clock { precision: self.precision, now: 0 };
        let parsed = match (!is_plain).then(|| Line::parse(line, 0, clock)) {
            Some(Ok(parsed)) => parsed,
            Some(Err(error)) if self.gives_nanos => return Err(Unfit::Malformed(error)),
            _ => {
                out.extend_from_slice(line);
                return Ok(());
            }
        };
        if unit.is_some_and(|unit| *self.unit.get_or_insert(unit) != unit) {
            return Err(Unfit::OtherUnit);
        }
        let mut copied = 0;
        for column in &parsed.columns {
            let is_whole = matches!(column.kind, ColumnKind::Integer | ColumnKind::Unsigned);
            if is_whole && self.floats.iter().any(|name| name == "*" || *name == column.name) {
                out.extend_from_slice(&line[copied..column.end - 1]);
                copied = column.end;
            }
        }
        out.extend_from_slice(&line[copied..parsed.columns.last().map_or(copied, |last| last.end)]);
        let time = match timestamp {
            None => self.stamp(line, &parsed),
            Some(_) if self.gives_nanos => parsed.time,
            Some(timestamp) => timestamp,
        };
        _ = writeln!(out, " {time}");
        Ok(())
    }

    /// A second reading of a series and field comes a nanosecond after the first, or it would overwrite it.
    fn stamp(&mut self, line: &[u8], parsed: &Line) -> i64 {
        let (tags, fields) =
            parsed.columns.split_at(parsed.columns.partition_point(|it| it.kind == ColumnKind::Tag));
        let text = tags.last().map_or(parsed.table.as_bytes(), |last| &line[..last.end]);
        // Neither the order of tags nor their escapes count. Two series that share a hash only cost a nanosecond.
        let unescaped: Vec<u8> = text.iter().copied().filter(|&byte| byte != b'\\').collect();
        let hasher = FixedState::default();
        let series =
            unescaped.split(|&byte| byte == b',').map(|it| hasher.hash_one(it)).fold(0, u64::wrapping_add);
        let readings = fields.iter().map(|field| hasher.hash_one((series, &field.name)));
        if self.stamps.readings.len() >= MAX_STAMPED_READINGS
            || readings.clone().any(|it| self.stamps.readings.contains(&it))
        {
            self.stamps.stamp.advance();
            self.stamps.readings.clear();
        }
        self.stamps.readings.extend(readings);
        self.stamps.stamp.time
    }
}

/// The last word of a line, if it is an integer. No field ends in a space and digits, so this needs no parsing.
pub fn timestamp(line: &[u8]) -> Option<i64> {
    let line = line.trim_ascii_end();
    str::from_utf8(&line[memchr::memrchr(b' ', line)? + 1..]).ok()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rewritten(floats: &[String], lines: &[&str]) -> String {
        let (mut stamps, mut out) = (Stamps::default(), Vec::new());
        let mut rewriter = Rewriter::new(floats, Precision::Auto, &mut stamps);
        rewriter.set_time(5_000_000_000);
        lines.iter().for_each(|line| rewriter.append(line.as_bytes(), &mut out).unwrap());
        String::from_utf8(out).unwrap()
    }

    #[test]
    fn readings_without_a_time_never_overwrite_each_other() {
        let lines = ["a,id=1 v=1\n", "a,id=2 v=1\r\n", "a,id=1 w=\"x 6\"\n", "a,id=1 v=2", "not a line\n"];
        let expected = "a,id=1 v=1 5000000000\na,id=2 v=1 5000000000\na,id=1 w=\"x 6\" 5000000000\n\
                        a,id=1 v=2 5000000001\nnot a line\n";
        assert_eq!(rewritten(&[], &lines), expected);
        let lines = ["a,i=1,j=x=y u=1,v=1", "a,j=x\\=y,i=1 v=2"];
        let expected = "a,i=1,j=x=y u=1,v=1 5000000000\na,j=x\\=y,i=1 v=2 5000000001\n";
        assert_eq!(rewritten(&[], &lines), expected);
    }

    #[test]
    fn only_the_named_integers_become_floats() {
        let (line, floats) =
            (["a,v=1i k\\ w=-7i,n=2i,s=\"3i\",u=4u 9\n"], ["k w".into(), "u".into(), "s".into()]);
        let changed = |floats| rewritten(floats, &line);
        assert_eq!(changed(&floats), "a,v=1i k\\ w=-7,n=2i,s=\"3i\",u=4 9\n");
        assert_eq!(changed(&["*".into()]), "a,v=1i k\\ w=-7,n=2,s=\"3i\",u=4 9\n");
    }
}
