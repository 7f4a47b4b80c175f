//! Why a line is malformed.

use crate::{MAX_LINE_BYTES, MAX_LINE_COLUMNS, MAX_NAME_BYTES, MAX_STRING_BYTES, MAX_TAG_BYTES};

/// A fault that no state of the catalog could excuse.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SyntaxError {
    #[error("the table name is empty")]
    EmptyTable,
    #[error("a tag has no name")]
    EmptyTagName,
    #[error("tag '{0}' has no value")]
    EmptyTagValue(String),
    #[error("expected a field, written name=value, after the table, its tags and a space")]
    NoField,
    #[error("expected = after '{0}'; write a comma in a name or tag value as \\, and decimals with a point")]
    StrayComma(String),
    #[error("a name or tag value may not end in a backslash")]
    TrailingBackslash,
    #[error("a name or value is not valid UTF-8")]
    NotUtf8,
    #[error("'time' is reserved and cannot name a tag or field")]
    ReservedName,
    #[error("'{0}' appears more than once among the tags and fields")]
    Repeated(String),
    #[error("the value of field '{0}' is not a number, a boolean or a quoted string")]
    BadValue(String),
    #[error("the value of field '{0}' is out of range for its type")]
    OutOfRange(String),
    #[error("the string in field '{0}' has no closing quote")]
    UnclosedString(String),
    #[error("the timestamp is not an integer, or text follows it")]
    BadTimestamp,
    #[error("the timestamp does not fit in 64 bits of nanoseconds; check the precision")]
    TimestampOutOfRange,
    #[error("lines must end in LF or CR LF, not in CR alone")]
    BareCarriageReturn,
    #[error("a name is longer than the limit of {MAX_NAME_BYTES} bytes")]
    NameTooLong,
    #[error("the string in field '{0}' is longer than the limit of {MAX_STRING_BYTES} bytes")]
    StringTooLong(String),
    #[error("the tag values together are longer than the limit of {MAX_TAG_BYTES} bytes")]
    TagsTooLong,
    #[error("the line has more than the limit of {MAX_LINE_COLUMNS} tags and fields")]
    TooManyColumns,
    #[error("the line is longer than the limit of {MAX_LINE_BYTES} bytes")]
    LineTooLong,
}
