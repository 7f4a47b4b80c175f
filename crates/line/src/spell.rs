//! Writing names and strings as line protocol.

use crate::text::Token;

/// Text that no escape can spell.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "line protocol cannot hold {0:?}: a name or tag value may not be empty, begin with a tab, hold a line break, or end in \\, \
     and a table's may not begin with # or a byte-order mark"
)]
pub struct Unspellable(String);

/// Appends the name of a table, as the start of a line.
pub fn table(name: &str, out: &mut Vec<u8>) -> Result<(), Unspellable> {
    // The line would be a comment, or be read without that character, and so as another table's.
    if name.starts_with(['#', '\r', '\u{feff}']) {
        Err(Unspellable(name.into()))
    } else {
        table_in_key(name, out)
    }
}

/// The same in the key of a series, which is only shown.
pub fn table_in_key(name: &str, out: &mut Vec<u8>) -> Result<(), Unspellable> {
    token(Token::Table, name, out)
}

/// Appends `,key=value`.
pub fn tag(key: &str, value: &str, out: &mut Vec<u8>) -> Result<(), Unspellable> {
    out.push(b',');
    name(key, out)?;
    out.push(b'=');
    name(value, out)
}

/// Appends the name of a tag or field, or the value of a tag.
pub fn name(name: &str, out: &mut Vec<u8>) -> Result<(), Unspellable> {
    token(Token::ColumnName, name, out)
}

/// Whether [`name`] takes it.
#[inline]
pub fn is_spellable(text: &str) -> bool {
    !matches!(text.as_bytes(), [] | [b'\t', ..] | [.., b'\\']) && !text.as_bytes().contains(&b'\n')
}

fn token(kind: Token, text: &str, out: &mut Vec<u8>) -> Result<(), Unspellable> {
    let bytes = text.as_bytes();
    if !is_spellable(text) {
        return Err(Unspellable(format!("{text:.100}")));
    }
    for (index, &byte) in bytes.iter().enumerate() {
        // InfluxDB 1 keeps both of two backslashes, so one is doubled only where it must be.
        if kind.can_escape(byte) && (byte != b'\\' || kind.can_escape(bytes[index + 1])) {
            out.push(b'\\');
        }
        out.push(byte);
    }
    Ok(())
}

/// Appends the value of a string field, with its quotes.
pub fn string(text: &str, out: &mut Vec<u8>) {
    out.push(b'"');
    for byte in text.bytes() {
        out.extend(matches!(byte, b'"' | b'\\').then_some(b'\\'));
        out.push(byte);
    }
    out.push(b'"');
}

#[test]
fn what_is_spelt_reads_back() {
    use crate::{Clock, Line, Precision};
    for text in ["a b,c=d", "a\tb\t", "D:\\logs", "a\\\\b\\,", "\"é\"", "\\ \\=x", "a\\\tb\\\\\t"] {
        let mut line = Vec::new();
        table(text, &mut line).unwrap();
        line.push(b' ');
        name(text, &mut line).unwrap();
        line.push(b'=');
        string(text, &mut line);
        let read = Line::parse(&line, 0, Clock { precision: Precision::Auto, now: 0 }).unwrap();
        assert_eq!((&*read.table, &*read.columns[0].name), (text, text));
    }
    assert!(
        ["", "a\\", "a\nb", "\tb", "#a", "\ra", "\u{feff}a"]
            .iter()
            .all(|text| table(text, &mut Vec::new()).is_err())
    );
}
