//! What is checked and changed in a line before it is sent.

use std::collections::HashSet;
use std::io::Write;

use windlass_base::ColumnKind;
use windlass_line::{Clock, Line, Precision};

/// How many series are remembered as having the current stamp.
const MAX_STAMPED_SERIES: usize = 100_000;

pub struct Rewriter<'a> {
    floats: &'a [String],
    precision: Precision,
    /// The nanoseconds in the unit of the timestamps so far, if that is guessed.
    unit: Option<i64>,
    /// The time of a line that has none. A resent line must be the same point, so the node's clock will not do.
    stamp: i64,
    /// The lines that were given `stamp`, each up to the name of its first field.
    stamped: HashSet<Vec<u8>>,
}

impl<'a> Rewriter<'a> {
    pub fn new(floats: &'a [String], precision: Precision) -> Self {
        Self { floats, precision, unit: None, stamp: super::input::now(), stamped: HashSet::new() }
    }

    /// Says when the next lines arrived.
    pub fn set_time(&mut self, now: i64) {
        self.stamp = now.max(self.stamp + 1);
        self.stamped.clear();
    }

    /// Appends `line` to `out`, unless its timestamp would be read in another unit than the earlier ones.
    /// A malformed line goes as it is, for the node to refuse.
    #[must_use]
    pub fn append(&mut self, line: &[u8], out: &mut Vec<u8>) -> bool {
        let timestamp = timestamp(line);
        let unit =
            timestamp.filter(|&timestamp| timestamp != 0).map(|timestamp| self.precision.unit(timestamp));
        let is_plain = timestamp.is_some() && (unit.is_none() || unit == self.unit) && self.floats.is_empty();
        let clock = Clock { precision: self.precision, now: 0 };
        let Some(Ok(parsed)) = (!is_plain).then(|| Line::parse(line, 0, clock)) else {
            out.extend_from_slice(line);
            return true;
        };
        if unit.is_some_and(|unit| *self.unit.get_or_insert(unit) != unit) {
            return false;
        }
        let mut copied = 0;
        for column in &parsed.columns {
            let is_whole = matches!(column.kind, ColumnKind::Integer | ColumnKind::Unsigned);
            if is_whole && self.floats.iter().any(|name| name == "*" || *name == column.name) {
                out.extend_from_slice(&line[copied..column.end - 1]);
                copied = column.end;
            }
        }
        out.extend_from_slice(line[copied..].trim_ascii_end());
        if timestamp.is_none() {
            let stamp = self.stamp(line, &parsed);
            _ = write!(out, " {stamp}");
        }
        out.push(b'\n');
        true
    }

    /// A second reading of a series comes a nanosecond after the first, or it would overwrite it.
    fn stamp(&mut self, line: &[u8], parsed: &Line) -> i64 {
        let tags = parsed.columns.iter().take_while(|column| column.kind == ColumnKind::Tag).count();
        let series =
            tags.checked_sub(1).map_or(parsed.table.as_bytes(), |last| &line[..parsed.columns[last].end]);
        let reading = [series, b" ", parsed.columns[tags].name.as_bytes()].concat();
        if self.stamped.contains(&reading) || self.stamped.len() == MAX_STAMPED_SERIES {
            self.set_time(self.stamp);
        }
        self.stamped.insert(reading);
        self.stamp / self.precision.unit(i64::MAX)
    }
}

/// The last word of a line, if it is an integer. No field ends in a space and digits, so this needs no parsing.
fn timestamp(line: &[u8]) -> Option<i64> {
    let line = line.trim_ascii_end();
    str::from_utf8(&line[memchr::memrchr(b' ', line)? + 1..]).ok()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rewritten(mut rewriter: Rewriter, lines: &[&str]) -> String {
        let mut out = Vec::new();
        rewriter.stamp = 5_000_000_000;
        assert!(lines.iter().all(|line| rewriter.append(line.as_bytes(), &mut out)));
        String::from_utf8(out).unwrap()
    }

    #[test]
    fn readings_without_a_time_never_overwrite_each_other() {
        let lines = ["a,id=1 v=1\n", "a,id=2 v=1\r\n", "a,id=1 w=\"x 6\"\n", "a,id=1 v=2", "not a line\n"];
        let expected = "a,id=1 v=1 5000000000\na,id=2 v=1 5000000000\na,id=1 w=\"x 6\" 5000000000\n\
                        a,id=1 v=2 5000000001\nnot a line\n";
        assert_eq!(rewritten(Rewriter::new(&[], Precision::Auto), &lines), expected);
        assert_eq!(rewritten(Rewriter::new(&[], Precision::Seconds), &["a v=1"]), "a v=1 5\n");
    }

    #[test]
    fn only_the_named_integers_become_floats() {
        let (line, floats) =
            (["a,v=1i k\\ w=-7i,n=2i,s=\"3i\",u=4u 9\n"], ["k w".into(), "u".into(), "s".into()]);
        let changed = |floats| rewritten(Rewriter::new(floats, Precision::Auto), &line);
        assert_eq!(changed(&floats), "a,v=1i k\\ w=-7,n=2i,s=\"3i\",u=4 9\n");
        assert_eq!(changed(&["*".into()]), "a,v=1i k\\ w=-7,n=2,s=\"3i\",u=4 9\n");
    }
}
