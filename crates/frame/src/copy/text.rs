//! The text format and CSV, read and written.

use super::{Cells, Start};

const END_MARK: &[u8] = b"\\.";
/// The letter after a backslash, and the byte that the two stand for.
const ESCAPES: [(u8, u8); 6] =
    [(b'b', 8), (b'f', 12), (b'n', b'\n'), (b'r', b'\r'), (b't', b'\t'), (b'v', 11)];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Dialect {
    pub delimiter: u8,
    pub null: String,
    /// Of CSV: the quote, and what escapes one.
    pub quoting: Option<(u8, u8)>,
}

/// Text with its backslashes' escapes resolved.
pub fn unescaped(text: &[u8]) -> Vec<u8> {
    let mut out = Vec::new();
    unescape(text, &mut out);
    out
}

fn unescape(mut text: &[u8], out: &mut Vec<u8>) {
    while let Some(at) = text.iter().position(|&byte| byte == b'\\').filter(|at| at + 1 < text.len()) {
        out.extend_from_slice(&text[..at]);
        text = &text[at + 1..];
        let number = |digits: &[u8], radix: u32, most: usize| {
            let digits = digits.iter().take(most).map_while(|&digit| char::from(digit).to_digit(radix));
            digits.fold((0, 0), |(sum, count), digit| (sum * radix + digit, count + 1))
        };
        let (byte, length) = match (number(text, 8, 3), text[0], number(&text[1..], 16, 2)) {
            ((octal, count @ 1..), ..) => (octal as u8, count),
            (_, b'x', (hexadecimal, count @ 1..)) => (hexadecimal as u8, count + 1),
            (_, letter, _) => (ESCAPES.iter().find(|it| it.0 == letter).map_or(letter, |it| it.1), 1),
        };
        out.push(byte);
        text = &text[length..];
    }
    out.extend_from_slice(text);
}

impl Dialect {
    /// With `is_all`, the last line needs no end.
    pub(super) fn row(&self, bytes: &[u8], is_all: bool, cells: &mut Cells) -> Start {
        let mut at = 0;
        loop {
            let start = cells.bytes.len();
            let Some(length) = self.cell(&bytes[at..], &mut cells.bytes) else { return Start::Incomplete };
            cells
                .ranges
                .push((bytes[at..][..length] != *self.null.as_bytes()).then_some(start..cells.bytes.len()));
            at += length;
            let ending = match bytes[at..] {
                [next, ..] if next == self.delimiter => {
                    at += 1;
                    continue;
                }
                [] | [b'\r'] if !is_all => return Start::Incomplete,
                [b'\r', b'\n', ..] => 2,
                [] => 0,
                _ => 1,
            };
            return if bytes[..at] == *END_MARK { Start::End(at + ending) } else { Start::Row(at + ending) };
        }
    }

    /// Appends the value that `bytes` begin with, and gives the length of its text. `None` if a quote is still open at their end.
    #[inline]
    fn cell(&self, bytes: &[u8], out: &mut Vec<u8>) -> Option<usize> {
        let (mut at, special) = (0, self.quoting.map_or(b'\\', |it| it.0));
        let plain = |rest: &[u8]| {
            let is_stop =
                |&byte: &u8| byte == self.delimiter || byte == special || matches!(byte, b'\n' | b'\r');
            rest.iter().position(is_stop).unwrap_or(rest.len())
        };
        let Some((quote, escape)) = self.quoting else {
            at += plain(bytes);
            while bytes.get(at) == Some(&special) {
                at = bytes.len().min(at + 2);
                at += plain(&bytes[at..]);
            }
            unescape(&bytes[..at], out);
            return Some(at);
        };
        loop {
            let end = at + plain(&bytes[at..]);
            out.extend_from_slice(&bytes[at..end]);
            if bytes.get(end) != Some(&quote) {
                return Some(end);
            }
            at = end + 1;
            loop {
                match bytes[at..] {
                    [first, next, ..] if first == escape && (next == quote || next == escape) => {
                        out.push(next);
                        at += 2;
                    }
                    [first, ..] if first == quote => break at += 1,
                    [first, ..] => {
                        out.push(first);
                        at += 1;
                    }
                    [] => return None,
                }
            }
        }
    }

    /// Appends a line. `None` is NULL.
    pub fn write<'a>(&self, cells: impl Iterator<Item = Option<&'a [u8]>>, out: &mut Vec<u8>) {
        for (place, cell) in cells.enumerate() {
            out.extend((place > 0).then_some(self.delimiter));
            match (cell, self.quoting) {
                (None, _) => out.extend_from_slice(self.null.as_bytes()),
                (Some(cell), None) => self.write_escaped(cell, out),
                (Some(cell), Some((quote, escape))) => {
                    let is_special = |&byte: &u8| [self.delimiter, quote, b'\n', b'\r'].contains(&byte);
                    if cell == self.null.as_bytes() || cell == END_MARK || cell.iter().any(is_special) {
                        out.push(quote);
                        for &byte in cell {
                            out.extend(
                                (byte == quote || byte == escape).then_some(escape).into_iter().chain([byte]),
                            );
                        }
                        out.push(quote);
                    } else {
                        out.extend_from_slice(cell);
                    }
                }
            }
        }
        out.push(b'\n');
    }

    fn write_escaped(&self, cell: &[u8], out: &mut Vec<u8>) {
        for &byte in cell {
            match byte {
                ..b' ' if let Some(&(letter, _)) = ESCAPES.iter().find(|it| it.1 == byte) => {
                    out.extend([b'\\', letter])
                }
                _ if byte == b'\\' || byte == self.delimiter => out.extend([b'\\', byte]),
                _ => out.push(byte),
            }
        }
    }
}
