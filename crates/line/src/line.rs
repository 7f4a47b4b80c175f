//! Reading a line without a schema.

use std::borrow::Cow;

use windlass_base::ColumnKind;
use windlass_batch::Value;

use crate::number::{self, BadValue};
use crate::text::{self, Token, byte, ends_value, skip_spaces};
use crate::{
    Clock, MAX_LINE_BYTES, MAX_LINE_COLUMNS, MAX_NAME_BYTES, MAX_TAG_BYTES, SyntaxError, TAG_OVERHEAD_BYTES,
};

/// A tag or field that a line uses.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Column<'a> {
    pub name: Cow<'a, str>,
    pub kind: ColumnKind,
    /// The offset after its value.
    pub end: usize,
}

/// The schema that a well-formed line needs. Its values have been checked, and are not kept.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Line<'a> {
    pub table: Cow<'a, str>,
    /// The tags, then the fields, as written. No name appears twice.
    pub columns: Vec<Column<'a>>,
    pub time: i64,
    /// The offset after the line.
    pub end: usize,
}

impl<'a> Line<'a> {
    /// Reads the line that begins at `start`.
    pub fn parse(body: &'a [u8], start: usize, clock: Clock) -> Result<Self, SyntaxError> {
        Self::read(body, start, clock).map_err(|error| {
            let text = body[start..].split(|&byte| byte == b'\n').next().unwrap_or_default();
            let at_an_end = matches!(error, SyntaxError::BadValue(_) | SyntaxError::BadTimestamp);
            if at_an_end && text.trim_ascii_end().contains(&b'\r') {
                SyntaxError::BareCarriageReturn
            } else {
                error
            }
        })
    }

    fn read(body: &'a [u8], start: usize, clock: Clock) -> Result<Self, SyntaxError> {
        let mut reader = Reader { body, at: start, scratch: Vec::new(), columns: Vec::new() };
        let table = reader.name(Token::Table)?;
        if table.is_empty() {
            return Err(SyntaxError::EmptyTable);
        }
        reader.tags()?;
        reader.fields()?;
        let (time, end) = clock.finish_line(body, reader.at)?;
        if end - start > MAX_LINE_BYTES {
            return Err(SyntaxError::LineTooLong);
        }
        let mut names: Vec<&str> = reader.columns.iter().map(|column| &*column.name).collect();
        names.sort_unstable();
        if let Some(pair) = names.windows(2).find(|pair| pair[0] == pair[1]) {
            return Err(SyntaxError::Repeated(pair[0].to_owned()));
        }
        Ok(Self { table, columns: reader.columns, time, end })
    }

    /// The names and values of the tags of a line that [`Self::parse`] has read from `body`.
    pub fn tags(&self, body: &'a [u8], start: usize) -> Option<Vec<(Cow<'a, str>, Cow<'a, str>)>> {
        let mut reader = Reader { body, at: start, scratch: Vec::new(), columns: Vec::new() };
        reader.name(Token::Table).ok()?;
        let next = |_| {
            let name = reader.take(b',').then(|| reader.name(Token::ColumnName))?.ok()?;
            Some((name, reader.take(b'=').then(|| reader.text(Token::TagValue))?.ok()?))
        };
        self.columns.iter().filter(|it| it.kind == ColumnKind::Tag).map(next).collect()
    }

    /// Reads only the table's name, if that much of the line is well formed.
    pub fn table(body: &'a [u8], start: usize) -> Option<Cow<'a, str>> {
        Reader { body, at: start, scratch: Vec::new(), columns: Vec::new() }.name(Token::Table).ok()
    }
}

struct Reader<'a> {
    body: &'a [u8],
    at: usize,
    scratch: Vec<u8>,
    columns: Vec<Column<'a>>,
}

impl<'a> Reader<'a> {
    fn tags(&mut self) -> Result<(), SyntaxError> {
        let mut size = 0;
        while self.take(b',') {
            let name = self.name(Token::ColumnName)?;
            if name.is_empty() {
                return Err(SyntaxError::EmptyTagName);
            }
            self.refuse_comma_after(&name)?;
            let value = if self.take(b'=') { self.text(Token::TagValue)? } else { "".into() };
            if value.is_empty() {
                return Err(SyntaxError::EmptyTagValue(name.into_owned()));
            }
            size += value.len() + TAG_OVERHEAD_BYTES;
            if size > MAX_TAG_BYTES {
                return Err(SyntaxError::TagsTooLong);
            }
            self.add(name, ColumnKind::Tag)?;
        }
        Ok(())
    }

    fn fields(&mut self) -> Result<(), SyntaxError> {
        if !self.take(b' ') {
            return Err(SyntaxError::NoField);
        }
        self.at = skip_spaces(self.body, self.at);
        loop {
            let name = self.name(Token::ColumnName)?;
            self.refuse_comma_after(&name)?;
            if name.is_empty() || !self.take(b'=') {
                return Err(SyntaxError::NoField);
            }
            let kind = self.value().map_err(|problem| explain(problem, &name))?;
            self.add(name, kind)?;
            if !self.take(b',') {
                return Ok(());
            }
        }
    }

    fn refuse_comma_after(&self, name: &str) -> Result<(), SyntaxError> {
        if byte(self.body, self.at) == b',' { Err(SyntaxError::StrayComma(name.into())) } else { Ok(()) }
    }

    fn value(&mut self) -> Result<ColumnKind, BadValue> {
        if byte(self.body, self.at) == b'"' && text::is_unclosed(self.body, self.at) {
            return Err(BadValue::Unclosed);
        }
        let (value, end) = field_value(self.body, self.at, &mut self.scratch)?;
        self.at = end;
        if ends_value(self.body, end) { Ok(value.kind()) } else { Err(BadValue::Malformed) }
    }

    fn add(&mut self, name: Cow<'a, str>, kind: ColumnKind) -> Result<(), SyntaxError> {
        if name == "time" {
            return Err(SyntaxError::ReservedName);
        }
        if self.columns.len() == MAX_LINE_COLUMNS {
            return Err(SyntaxError::TooManyColumns);
        }
        self.columns.push(Column { name, kind, end: self.at });
        Ok(())
    }

    fn name(&mut self, token: Token) -> Result<Cow<'a, str>, SyntaxError> {
        let name = self.text(token)?;
        if name.len() > MAX_NAME_BYTES { Err(SyntaxError::NameTooLong) } else { Ok(name) }
    }

    fn text(&mut self, token: Token) -> Result<Cow<'a, str>, SyntaxError> {
        let (text, end) = token.read(self.body, self.at, &mut self.scratch)?;
        let written = &self.body[self.at..end];
        self.at = end;
        let text = match text.len() == written.len() {
            true => str::from_utf8(written).map(Cow::Borrowed),
            false => str::from_utf8(text).map(|text| Cow::Owned(text.to_owned())),
        };
        text.map_err(|_| SyntaxError::NotUtf8)
    }

    fn take(&mut self, expected: u8) -> bool {
        let found = byte(self.body, self.at) == expected;
        self.at += usize::from(found);
        found
    }
}

/// Reads a field's value. The caller checks that a delimiter follows it.
#[inline(always)]
pub(crate) fn field_value<'a>(
    body: &'a [u8],
    at: usize,
    scratch: &'a mut Vec<u8>,
) -> Result<(Value<'a>, usize), BadValue> {
    if byte(body, at) == b'"' {
        text::quoted(body, at, scratch).map(|(text, end)| (Value::String(text), end))
    } else {
        number::unquoted(body, at)
    }
}

fn explain(problem: BadValue, field: &str) -> SyntaxError {
    let field = field.to_owned();
    match problem {
        BadValue::Malformed => SyntaxError::BadValue(field),
        BadValue::OutOfRange => SyntaxError::OutOfRange(field),
        BadValue::Unclosed => SyntaxError::UnclosedString(field),
        BadValue::TooLong => SyntaxError::StringTooLong(field),
        BadValue::NotUtf8 => SyntaxError::NotUtf8,
    }
}
