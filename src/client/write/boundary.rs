//! Where a line of an export ends. A database leaves no quote open, so this goes by the grammar alone.

use memchr::{memchr, memchr2};
use windlass_line::closing_quote;

#[derive(Debug, PartialEq)]
pub enum End {
    /// After this many bytes.
    At(usize),
    /// The text ends first, outside any string.
    Unseen,
    /// The text ends first, inside a string.
    InString,
    /// A string of several lines closes in the middle of a value, so no database wrote this.
    Lost,
}

/// Of the line that `text` starts with. In the names of InfluxDB 1, a backslash does not escape another.
pub fn end_of_line(text: &[u8], is_influx1: bool) -> End {
    if let Some(at) = memchr2(b'\n', b'"', text).filter(|&at| text[at] == b'\n') {
        return End::At(at + 1);
    }
    let (mut at, mut in_fields) = (0, false);
    loop {
        at += match text[at..] {
            [] => return End::Unseen,
            [b'\n', ..] => return End::At(at + 1),
            [b'\\', b'\\', ..] if is_influx1 => 1,
            [b'\\', escaped, ..] if escaped != b'\n' => 2,
            [b'=', b'"', ref rest @ ..] if in_fields => {
                let Some((length, _)) = closing_quote(rest, 0) else { return End::InString };
                let ends_value = rest.get(length + 1).is_none_or(|next| b", \r\n".contains(next));
                if !ends_value && memchr(b'\n', &rest[..length]).is_some() {
                    return End::Lost;
                }
                length + 3
            }
            [other, ..] => {
                in_fields |= other == b' ';
                1
            }
        };
    }
}
