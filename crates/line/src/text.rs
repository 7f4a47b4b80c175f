//! Names, strings, escapes and the boundaries of lines.
//!
//! Reads past the end of the body see newlines, so the last line needs no special case.

use memchr::{memchr, memchr2, memrchr};

use crate::number::BadValue;
use crate::time::line_break;
use crate::{Clock, Line, MAX_STRING_BYTES, Precision, SyntaxError, window};

pub(crate) const EACH_BYTE: u64 = 0x0101_0101_0101_0101;

#[inline(always)]
pub(crate) fn byte(body: &[u8], at: usize) -> u8 {
    body.get(at).copied().unwrap_or(b'\n')
}

/// The eight bytes at `at`, the first in the lowest bits.
#[inline(always)]
pub(crate) fn word(body: &[u8], at: usize) -> u64 {
    #[cold]
    fn padded(body: &[u8], at: usize) -> u64 {
        u64::from_le_bytes(std::array::from_fn(|index| byte(body, at + index)))
    }
    match body.get(at..).and_then(<[u8]>::first_chunk) {
        Some(bytes) => u64::from_le_bytes(*bytes),
        None => padded(body, at),
    }
}

#[inline(always)]
pub(crate) fn skip_spaces(body: &[u8], mut at: usize) -> usize {
    while byte(body, at) == b' ' {
        at += 1;
    }
    at
}

/// What Windows puts at the start of a file.
pub const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// The lines after it are this program's own. They have nanoseconds, the usual escapes, no stray quote, and each
/// database by its full name.
pub const OWN_HEADING: &str = "# WINDLASS EXPORT";

/// Where the first line starts, after any byte-order mark, blanks and comments.
pub fn first_line(body: &[u8]) -> Option<usize> {
    next_line(body, 0)
}

/// Where the next line starts, given where the previous one ended.
#[inline]
pub fn next_line(body: &[u8], mut at: usize) -> Option<usize> {
    loop {
        match body.get(at)? {
            b' ' | b'\t' | b'\r' | b'\n' => at += 1,
            // Files that were joined have a mark each.
            0xef if body[at..].starts_with(BYTE_ORDER_MARK) => at += BYTE_ORDER_MARK.len(),
            // A file whose lines end in CR alone must not pass for one long comment.
            b'#' => at += memchr2(b'\n', b'\r', &body[at..])?,
            _ => return Some(at),
        }
    }
}

/// Where the line that begins at `start` ends, whether or not it is well formed.
///
/// A string counts only if it closes and a delimiter follows, and one that holds a newline only if its closing quote
/// is not a later line's. So a stray quote costs one line and not the rest of the batch, while text inside a true string is
/// never mistaken for a line.
pub fn skip_line(body: &[u8], start: usize) -> usize {
    line_end(body, start).0
}

/// As [`skip_line`], for a body that may go on. Gives `None` if what follows could move the line's end.
pub fn skip_whole_line(body: &[u8], start: usize) -> Option<usize> {
    let (end, settled) = line_end(body, start);
    settled.then_some(end)
}

/// Where a line ends, and whether that was found without reaching the end of the body.
#[inline]
fn line_end(body: &[u8], start: usize) -> (usize, bool) {
    let newline = memchr2(b'\n', b'"', &body[start..]).map_or(body.len(), |found| start + found);
    let mut at = if byte(body, newline) == b'\n' { newline } else { start };
    let (mut in_fields, mut settled) = (false, true);
    loop {
        at += match (byte(body, at), byte(body, at + 1)) {
            (b'\n', _) => return (body.len().min(at + 1), settled && at < body.len()),
            (b'\\', escaped) if escaped != b'\n' => 2,
            (b'=', b'"') if in_fields => match closing_quote(body, at + 2) {
                Some((quote, _)) if is_stray(body, at + 2, quote) => {
                    settled &= memchr(b'\n', &body[quote..]).is_some();
                    1
                }
                Some((quote, _)) if ends_value(body, quote + 1) => quote + 1 - at,
                Some(_) => 1,
                None => {
                    settled = false;
                    1
                }
            },
            (other, _) => {
                in_fields |= other == b' ';
                1
            }
        };
    }
}

/// Whether the string whose opening quote is at `at` lacks a closing one of its own.
pub(crate) fn is_unclosed(body: &[u8], at: usize) -> bool {
    closing_quote(body, at + 1).is_none_or(|(quote, _)| is_stray(body, at + 1, quote))
}

/// Whether the quote that would close the text from `start` on belongs to a later line.
fn is_stray(body: &[u8], start: usize, quote: usize) -> bool {
    let Some(newline) = memrchr(b'\n', &body[start..quote]) else { return false };
    // Looking no further than this keeps a body of such strings from being read again for each line.
    let rest = &body[quote + 1..];
    let rest = &rest[..memchr(b'\n', rest).unwrap_or(rest.len())];
    let line = body[start + newline..quote + 1 + rest.len()].trim_ascii_start();
    // More fields seem to follow, so the quote is a later line's only if that line is sound.
    let goes_on = || byte(rest, 0) == b',' && !byte(rest, 1).is_ascii_whitespace();
    let is_sound = || Line::parse(line, 0, Clock { precision: Precision::Nanoseconds, now: 0 }).is_ok();
    !ends_value(rest, 0)
        || may_precede_quote(&body[start + newline..quote])
            && !is_rest_of_line(rest)
            && (!goes_on() || is_sound())
}

/// Whether a line that starts with `text` may go on with a quote: in a comment, in its tags, or to open a string.
fn may_precede_quote(text: &[u8]) -> bool {
    let text = text.trim_ascii_start();
    let has_fields = text.windows(2).any(|pair| pair[0] != b'\\' && pair[1] == b' ');
    let has_tags = text.contains(&b',') && text.contains(&b'=');
    text.starts_with(b"#") || if has_fields { text.ends_with(b"=") } else { has_tags }
}

/// Whether `text` has the shape of more fields and a timestamp, even if their values are bad.
fn is_rest_of_line(text: &[u8]) -> bool {
    let (mut at, mut scratch) = (0, Vec::new());
    while byte(text, at) == b',' {
        at = match Token::ColumnName.read(text, at + 1, &mut scratch) {
            Ok((_, end)) if byte(text, end) == b'=' => end + 1,
            _ => return false,
        };
        if byte(text, at) == b'"' {
            let Some((quote, _)) = closing_quote(text, at + 1) else { return true };
            at = quote + 1;
        } else {
            at += text[at..].iter().take_while(|byte| !b", \"".contains(byte)).count();
        }
    }
    ends_value(text, at) && memchr2(b'"', b'=', &text[at..]).is_none()
}

/// Whether what stands at `at` may follow a field value.
#[inline(always)]
pub(crate) fn ends_value(body: &[u8], at: usize) -> bool {
    matches!(byte(body, at), b',' | b' ') || line_break(body, at).is_some()
}

/// The three kinds of unquoted text, which differ in what ends them and what can be escaped.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Token {
    Table,
    ColumnName,
    TagValue,
}

impl Token {
    pub(crate) fn can_escape(self, byte: u8) -> bool {
        matches!(byte, b',' | b' ' | b'\\') || (byte == b'=' && self != Self::Table)
    }

    /// Reads the token at `at`, unescaping it into `scratch` if need be. Returns it, possibly
    /// empty and not checked for UTF-8, and the offset of the byte that ended it.
    #[inline(always)]
    pub(crate) fn read<'a>(
        self,
        body: &'a [u8],
        at: usize,
        scratch: &'a mut Vec<u8>,
    ) -> Result<(&'a [u8], usize), SyntaxError> {
        // A tab there is a blank that the line may not have, and not the start of a name.
        let end = if byte(body, at) == b'\t' { at } else { self.find_stop(body, at) };
        if byte(body, end) == b'\\' { self.unescape(body, at, scratch) } else { Ok((&body[at..end], end)) }
    }

    /// The first delimiter, space, newline or backslash.
    #[inline(always)]
    fn find_stop(self, body: &[u8], mut at: usize) -> usize {
        // Exact for the lowest match, which is the only one used.
        let below = |word: u64, limit: u8| word.wrapping_sub(EACH_BYTE * u64::from(limit)) & !word;
        let equal = |word: u64, byte: u8| below(word ^ (EACH_BYTE * u64::from(byte)), 1);
        loop {
            let word = word(body, at);
            let equals = if self == Self::ColumnName { equal(word, b'=') } else { 0 };
            let found = below(word, b' ' + 1) | equal(word, b',') | equals | equal(word, b'\\');
            let skipped = (found & (EACH_BYTE * 0x80)).trailing_zeros() as usize / 8;
            at += skipped;
            if skipped < 8 {
                match byte(body, at) {
                    b' '.. | b'\n' => return at,
                    0 if self == Self::Table => return at,
                    _ => at += 1,
                }
            }
        }
    }

    fn unescape<'a>(
        self,
        body: &[u8],
        mut at: usize,
        text: &'a mut Vec<u8>,
    ) -> Result<(&'a [u8], usize), SyntaxError> {
        text.clear();
        loop {
            let stop = self.find_stop(body, at);
            text.extend_from_slice(&body[at..stop]);
            match (byte(body, stop), byte(body, stop + 1)) {
                (b'\\', b'\n') => return Err(SyntaxError::TrailingBackslash),
                (b'\\', escaped) if self.can_escape(escaped) => text.push(escaped),
                (b'\\', other) => text.extend_from_slice(&[b'\\', other]),
                _ if text.ends_with(b"\\") => return Err(SyntaxError::TrailingBackslash),
                _ => return Ok((text, stop)),
            }
            at = stop + 2;
        }
    }
}

/// The quote that closes a string whose text starts at `at`, and whether a backslash came first.
#[inline]
pub fn closing_quote(body: &[u8], mut at: usize) -> Option<(usize, bool)> {
    let mut escapes = false;
    loop {
        at += memchr2(b'"', b'\\', body.get(at..)?)?;
        if body[at] == b'"' {
            return Some((at, escapes));
        }
        (at, escapes) = (at + 2, true);
    }
}

/// Reads the string whose opening quote is at `at`, unescaping it into `scratch` if need be.
#[inline(always)]
pub(crate) fn quoted<'a>(
    body: &'a [u8],
    at: usize,
    scratch: &'a mut Vec<u8>,
) -> Result<(&'a str, usize), BadValue> {
    if let Some(text) = window::at(body, at + 1) {
        let quote = window::find(text, b'"').trailing_zeros();
        if quote < (window::find(text, b'\\') | window::non_ascii(text)).trailing_zeros() {
            // SAFETY: every byte before the quote has just been found to be ASCII.
            return Ok((
                unsafe { str::from_utf8_unchecked(&text[..quote as usize]) },
                at + quote as usize + 2,
            ));
        }
    }
    any_quoted(body, at, scratch)
}

/// [`quoted`], for a string that is long, has escapes or is not ASCII.
#[inline(never)]
fn any_quoted<'a>(body: &'a [u8], at: usize, scratch: &'a mut Vec<u8>) -> Result<(&'a str, usize), BadValue> {
    let (quote, escapes) = closing_quote(body, at + 1).ok_or(BadValue::Unclosed)?;
    let mut text = &body[at + 1..quote];
    if escapes {
        scratch.clear();
        while let Some(backslash) = memchr(b'\\', text) {
            let escaped = usize::from(matches!(text[backslash + 1], b'"' | b'\\'));
            scratch.extend_from_slice(&text[..backslash]);
            scratch.push(text[backslash + escaped]);
            text = &text[backslash + escaped + 1..];
        }
        scratch.extend_from_slice(text);
        text = scratch;
    }
    if text.len() > MAX_STRING_BYTES {
        return Err(BadValue::TooLong);
    }
    Ok((str::from_utf8(text).map_err(|_| BadValue::NotUtf8)?, quote + 1))
}
