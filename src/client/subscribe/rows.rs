//! Spelling named values as lines of one table.

use std::io::Write;

use anyhow::{Result, anyhow, ensure};
use windlass_base::ColumnKind;
use windlass_line::spell;

use crate::client::write::table::Known;
use crate::client::write::table::number::Decimal;
use crate::client::write::table::row::Form;
use crate::client::write::table::value::{self, Value};

pub struct Table {
    spelt: Vec<u8>,
    /// The columns that it had at the start, or that a flag names. Values are converted to their kinds.
    pub known: Known,
}

/// A field's value, and the kind that it gets in a new column.
pub struct Cell<'a> {
    pub text: &'a str,
    pub form: Form,
    pub kind: ColumnKind,
}

/// The fields of a line.
#[derive(Default)]
pub struct Fields {
    text: Vec<u8>,
    /// Where each ends.
    ends: Vec<usize>,
}

impl Fields {
    /// Each one's value as it is saved, after its name and an `=`.
    pub fn each(&self) -> impl Iterator<Item = &[u8]> {
        [0].iter().chain(&self.ends).zip(&self.ends).map(|(start, end)| &self.text[start + 1..*end])
    }
}

impl Table {
    pub fn new(name: &str, known: Known) -> Result<Self> {
        let mut spelt = Vec::new();
        spell::table(name, &mut spelt)?;
        Ok(Self { spelt, known })
    }

    /// On an error, `fields` is as it was.
    pub fn add(&self, name: &str, cell: &Cell, Fields { text: fields, ends }: &mut Fields) -> Result<()> {
        let kind = self.known.get(name).copied().unwrap_or(cell.kind);
        ensure!(kind != ColumnKind::Tag && name != "time", "no field can be called {name}");
        let value = value::read(kind, (cell.text, cell.form), Decimal::Point, &mut Vec::new())
            .map_err(|why| anyhow!("{name:.100}: {:.100} {why}", cell.text))?;
        // A file shows its mark in other cells. A message may be all there is.
        let is_number = matches!(value, Value::Float(_) | Value::Integer(_) | Value::Unsigned(_));
        ensure!(
            !(is_number
                && cell.text.contains(',')
                && Decimal::Comma.read(cell.text.trim(), &mut Vec::new()).is_some()),
            "{name:.100}: the comma in {:.100} may mark thousands or a fraction: send it as a number",
            cell.text
        );
        let start = fields.len();
        fields.push(if start == 0 { b' ' } else { b',' });
        spell::name(name, fields).inspect_err(|_| fields.truncate(start))?;
        fields.push(b'=');
        match value {
            Value::Float(number) => write!(fields, "{number:?}")?,
            Value::Integer(number) => write!(fields, "{number}i")?,
            Value::Unsigned(number) => write!(fields, "{number}u")?,
            Value::Boolean(flag) => write!(fields, "{flag}")?,
            Value::Text => spell::string(cell.text, fields),
        }
        ends.push(fields.len());
        Ok(())
    }

    /// Appends a whole line or nothing. A tag without text is left out.
    pub fn line(&self, tags: &[(&str, &str)], fields: &Fields, time: i64, out: &mut Vec<u8>) -> Result<()> {
        ensure!(!fields.text.is_empty(), "a row has no field with a value");
        let start = out.len();
        out.extend(&self.spelt);
        for (name, value) in tags.iter().filter(|(_, value)| !value.is_empty()) {
            spell::tag(name, value, out).inspect_err(|_| out.truncate(start))?;
        }
        out.extend(&fields.text);
        Ok(writeln!(out, " {time}")?)
    }
}
