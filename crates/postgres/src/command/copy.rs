//! Reading a `COPY` statement.

use windlass_frame::copy::{Dialect, Format, Header, unescaped};

use super::Words;
use crate::error::{Error, Result};
use crate::lexer::Lexeme;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Copy {
    pub way: Way,
    pub format: Format,
    pub header: Header,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Way {
    /// Without `columns`, all.
    In { database: Option<String>, table: String, columns: Vec<String> },
    /// Of this query.
    Out(String),
}

fn syntax(why: &str) -> Error {
    Error::new("42601", format!("SQL syntax error in COPY: {why}"))
}

impl<'a, I: Iterator<Item = Lexeme<'a>> + Clone> Words<I> {
    pub(super) fn copy(&mut self, sql: &str) -> Result<Copy> {
        let way = self.way(sql)?.ok_or_else(|| {
            Error::unsupported("a COPY other than TABLE FROM STDIN, TABLE TO STDOUT and (QUERY) TO STDOUT")
        })?;
        let (mut format, mut header, mut given) = ("text".to_owned(), Header::None, [const { None }; 4]);
        // The older syntax has no brackets or commas.
        while let Some(option) = self.skip(&["WITH", "USING", "(", ",", ")"]).name() {
            let of_text = ["delimiter", "null", "quote", "escape"].iter().position(|it| *it == option);
            match &*option {
                "format" => format = self.text()?,
                "binary" | "csv" => format = option,
                "header" if self.take("MATCH") => header = Header::Matched,
                "header" if ["FALSE", "OFF", "0", "'false'"].iter().any(|it| self.take(it)) => {
                    header = Header::None
                }
                "header" => (header, _) = (Header::PassedOver, self.skip(&["TRUE", "ON", "1", "'true'"])),
                "encoding" if matches!(&*self.text()?.to_ascii_lowercase(), "utf8" | "utf-8") => {}
                _ if let Some(at) = of_text => given[at] = Some(self.text()?),
                _ => return Err(Error::unsupported(format!("this use of COPY's option {option:.60}"))),
            }
        }
        let format = match &*format.to_ascii_lowercase() {
            "binary" if header == Header::None && given.iter().all(Option::is_none) => Format::Binary,
            "binary" => return Err(syntax("the binary format takes no options")),
            "text" => Format::Lines(dialect(given, false)?),
            "csv" => Format::Lines(dialect(given, true)?),
            _ => return Err(syntax("the formats are text, csv and binary")),
        };
        Ok(Copy { way, format, header })
    }

    fn way(&mut self, sql: &str) -> Result<Option<Way>> {
        if let Some(open) = self.0.next_if(|it| it.is("(")) {
            let mut depth = 1;
            let close = self.0.find(|it| {
                depth += i32::from(it.is("(")) - i32::from(it.is(")"));
                depth == 0
            });
            let close = close.filter(|_| self.take("TO STDOUT"));
            return Ok(close.map(|close| Way::Out(sql[open.end()..close.start].into())));
        }
        let (path, mut columns) = (self.list("."), Vec::new());
        if self.take("(") {
            columns = self.list(",");
            self.take(")").then_some(()).ok_or_else(|| syntax("the list of columns does not end"))?;
        }
        let texts = |names: &[Lexeme], joint| Vec::from_iter(names.iter().map(|it| it.text)).join(joint);
        if self.take("TO STDOUT") {
            let columns = if columns.is_empty() { "*".into() } else { texts(&columns, ", ") };
            return Ok(Some(Way::Out(format!("SELECT {columns} FROM {}", texts(&path, ".")))));
        }
        let (database, table) = match &Vec::from_iter(path.iter().map(Lexeme::value))[..] {
            [.., schema, _] if !windlass_sql::is_plain_schema(schema) => {
                return Err(syntax("the schema must be public"));
            }
            [table] | [_, table] => (None, table.clone()),
            [database, _, table] => (Some(database.clone()), table.clone()),
            _ => return Ok(None),
        };
        let columns = columns.iter().map(Lexeme::value).collect();
        Ok(self.take("FROM STDIN").then_some(Way::In { database, table, columns }))
    }

    fn list(&mut self, joint: &str) -> Vec<Lexeme<'a>> {
        let mut items = Vec::from_iter(self.0.next());
        while self.take(joint) {
            items.extend(self.0.next());
        }
        items
    }

    fn text(&mut self) -> Result<String> {
        let word = self.skip(&["AS"]).0.next().ok_or_else(|| syntax("an option lacks its value"))?;
        Ok(match word.text.strip_prefix(['e', 'E']).filter(|it| it.starts_with('\'')) {
            Some(text) => {
                String::from_utf8_lossy(&unescaped(Lexeme { text, ..word }.value().as_bytes())).into()
            }
            None => word.value(),
        })
    }
}

fn dialect([delimiter, null, quote, escape]: [Option<String>; 4], is_csv: bool) -> Result<Dialect> {
    if !is_csv && (quote.is_some() || escape.is_some()) {
        return Err(syntax("only CSV takes QUOTE and ESCAPE"));
    }
    let byte = |text: Option<String>, usual: u8| match text.as_ref().map(String::as_bytes) {
        None => Ok(usual),
        Some(&[byte]) if !matches!(byte, b'\r' | b'\n') => Ok(byte),
        Some(_) => Err(syntax("a delimiter, quote or escape is one byte, and no line's end")),
    };
    let (delimiter, quote) = (byte(delimiter, if is_csv { b',' } else { b'\t' })?, byte(quote, b'"')?);
    let null = null.unwrap_or(if is_csv { "" } else { "\\N" }.into());
    let is_taken = match is_csv {
        true => delimiter == quote || null.as_bytes().contains(&quote),
        false => matches!(delimiter, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9'),
    };
    if is_taken || null.bytes().any(|it| [delimiter, b'\r', b'\n'].contains(&it)) {
        return Err(syntax("the delimiter, the quote and the text of NULL could be mistaken for each other"));
    }
    Ok(Dialect { delimiter, null, quoting: is_csv.then_some((quote, byte(escape, quote)?)) })
}
