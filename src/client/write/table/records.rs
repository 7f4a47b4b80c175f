//! Cutting CSV text into rows and cells, strictly: nothing is replaced, and a bad quote costs one line.
//!
//! The `csv` crate does not serve, since it finds some reading for any quotes and does not say which cells had them.

use std::borrow::Cow;
use std::io::{self, Read};

use encoding_rs::{Decoder, DecoderResult, Encoding, UTF_8};
use memchr::{memchr, memchr2_iter, memchr3};
use windlass_sql::Format;

use super::row::{Fate, Form, Row};

const BLOCK_BYTES: usize = 64 << 10;
/// How far the end of a quote is looked for.
const MAX_QUOTED_BYTES: usize = 16 << 20;
/// Stands for bytes that are not of the encoding. No UTF-8 has it.
const MALFORMED: u8 = 0xff;
pub const NOT_TEXT: &str =
    "it is not UTF-8, or not of the encoding given: name the file's own, as in --encoding windows-1252";
const NEVER_CLOSED: &str = "a quote is never closed";
const STRAY_QUOTE: &str =
    "a quote opens a cell and does not close at its end: quote the whole cell, and double the quotes in it";

pub struct Records<R> {
    input: R,
    /// `None` once the input has ended.
    decoder: Option<Decoder>,
    delimiter: u8,
    /// UTF-8, of which `text[start..]` is yet to be cut.
    text: Vec<u8>,
    start: usize,
    line: u64,
}

impl<R: Read> Records<R> {
    /// A byte-order mark overrules `encoding`.
    pub fn new(input: R, encoding: Option<&'static Encoding>, delimiter: u8) -> Self {
        let decoder = Some(encoding.unwrap_or(UTF_8).new_decoder());
        Self { input, decoder, delimiter, text: Vec::new(), start: 0, line: 1 }
    }

    /// Reads the next row, if there is one. One of several lines stands only if `is_one_row` says so of it and its text.
    pub fn next(
        &mut self,
        row: &mut Row,
        mut is_one_row: impl FnMut(&Row, &[u8]) -> bool,
    ) -> io::Result<bool> {
        let mut stray = None;
        loop {
            let (rest, has_more) = (&self.text[self.start..], self.decoder.is_some());
            if rest.is_empty() && !has_more {
                return Ok(false);
            }
            row.begin(self.line);
            match cut(rest, self.delimiter, stray.is_none(), row) {
                Ok(length) if length == rest.len() && has_more => self.fill()?,
                Err(NEVER_CLOSED) if has_more && rest.len() < MAX_QUOTED_BYTES => self.fill()?,
                Err(problem) => stray = Some(problem),
                Ok(length) => {
                    let breaks =
                        line_breaks(rest[..length - 1].strip_suffix(b"\r").unwrap_or(&rest[..length - 1]));
                    if breaks > 0 && !is_one_row(row, &rest[..length]) {
                        stray = Some(STRAY_QUOTE);
                        continue;
                    }
                    if let (Some(problem), Fate::Data) = (stray, &row.fate) {
                        row.fate = Fate::Bad(problem.into());
                    }
                    (self.start, self.line) = (self.start + length, self.line + breaks + 1);
                    return Ok(true);
                }
            }
        }
    }

    /// Reads at least as much as is waiting, so that a long row is not cut again for every block.
    fn fill(&mut self) -> io::Result<()> {
        self.text.drain(..std::mem::take(&mut self.start));
        let (wanted, mut bytes) = (self.text.len().max(BLOCK_BYTES), Vec::new());
        let is_last = self.input.by_ref().take(wanted as u64).read_to_end(&mut bytes)? < wanted;
        let (mut rest, mut decoded) = (&bytes[..], [0; BLOCK_BYTES]);
        while let Some(decoder) = &mut self.decoder {
            let (result, read, written) =
                decoder.decode_to_utf8_without_replacement(rest, &mut decoded, is_last);
            self.text.extend_from_slice(&decoded[..written]);
            rest = &rest[read..];
            match result {
                DecoderResult::InputEmpty if is_last => self.decoder = None,
                DecoderResult::InputEmpty => break,
                DecoderResult::OutputFull => {}
                DecoderResult::Malformed(..) => self.text.push(MALFORMED),
            }
        }
        Ok(())
    }
}

fn line_breaks(text: &[u8]) -> u64 {
    memchr2_iter(b'\r', b'\n', text).filter(|&at| !text[at..].starts_with(b"\r\n")).count() as u64
}

/// The first and the last line of `text` as rows, with their quotes taken for ordinary characters.
pub fn outer_lines(text: &[u8], delimiter: u8) -> Option<[Row; 2]> {
    let lines = text.split(|byte| b"\r\n".contains(byte)).map(move |line| {
        let mut row = Row::default();
        _ = cut(line, delimiter, false, &mut row);
        row
    });
    let mut lines = lines.filter(|line| !line.is_blank());
    Some([lines.next()?, lines.next_back()?])
}

/// Adds the cells that `text` starts with to `row`, and gives their length with the CR, LF or both that end them.
fn cut(text: &[u8], delimiter: u8, has_quotes: bool, row: &mut Row) -> Result<usize, &'static str> {
    let after_blanks = |at: usize| {
        at + text[at..].iter().take_while(|&&byte| b" \t".contains(&byte) && byte != delimiter).count()
    };
    // Files that were joined have each kept their byte-order mark.
    let mut at = if text.starts_with("\u{feff}".as_bytes()) { 3 } else { 0 };
    loop {
        let start = after_blanks(at);
        let is_quoted = has_quotes && text.get(start) == Some(&b'"');
        let bytes = if is_quoted {
            let mut end = start + 1;
            loop {
                end += memchr(b'"', &text[end..]).ok_or(NEVER_CLOSED)?;
                if text.get(end + 1) != Some(&b'"') {
                    break;
                }
                end += 2;
            }
            at = after_blanks(end + 1);
            &text[start + 1..end]
        } else {
            at = memchr3(delimiter, b'\r', b'\n', &text[start..]).map_or(text.len(), |length| start + length);
            &text[start..at]
        };
        let cell = String::from_utf8_lossy(bytes);
        if let Cow::Owned(_) = cell {
            row.fate = Fate::Bad(NOT_TEXT.into());
        }
        let cell: Cow<str> = match is_quoted {
            true if cell.contains('"') => cell.replace("\"\"", "\"").into(),
            true => cell,
            false => cell.trim().into(),
        };
        if is_quoted {
            row.starts_quoted |= row.width() == 0;
            row.has_spare_quotes = row.has_spare_quotes || !Format::needs_quotes_in_csv(&cell, delimiter);
        }
        row.push(&cell, if cell.is_empty() && !is_quoted { Form::Null } else { Form::Text });
        match text[at..] {
            [] => return Ok(at),
            [b'\r', b'\n', ..] => return Ok(at + 2),
            [b'\r' | b'\n', ..] => return Ok(at + 1),
            [next, ..] if next == delimiter => at += 1,
            _ => return Err(STRAY_QUOTE),
        }
    }
}
