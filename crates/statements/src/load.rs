//! Loading more rows into a table without time than the text of a statement can hold.

use std::sync::Arc;

use arrow::array::{ArrayRef, StringBuilder};
use serde_json::value::RawValue;
use windlass_assets::Operation;
use windlass_sql::{Error, Result};

use crate::edit::positions;
use crate::insert::COMMAND;
use crate::{Context, Step};

const ROWS_AT_ONCE: usize = 4096;

impl Context {
    pub(crate) async fn load(&self, table: String, body: &[u8]) -> Step {
        let target = self.find(&self.pass.request().database, table).await?;
        let table = target.assets_for("load rows")?;
        let text = str::from_utf8(body)
            .map_err(|error| Error::Invalid(format!("the rows are not text: {error}")))?;
        let mut lines = (1..).zip(text.lines());
        let names = serde_json::from_str::<Vec<String>>(lines.next().map_or("", |(_, line)| line));
        let given = positions(
            &table,
            &names.map_err(|_| at_line(1, "it must be a JSON array of the columns' names"))?,
        )?;
        let mut editor = self.editor(&table, Operation::Load(given.clone())).await?;
        while let Some(columns) = columns_of(lines.by_ref().take(ROWS_AT_ONCE), given.len())? {
            editor.push(&given, &columns).await?;
        }
        editor.finish(COMMAND, target).await
    }
}

fn at_line(number: u64, why: impl std::fmt::Display) -> Error {
    Error::Invalid(format!("line {number}: {why}"))
}

/// Values are kept as their text, so a number loses no digit before its column's type is known. `None` after the last line.
fn columns_of<'a>(
    lines: impl Iterator<Item = (u64, &'a str)>,
    width: usize,
) -> Result<Option<Vec<ArrayRef>>> {
    let (mut lines, mut columns) =
        (lines.peekable(), Vec::from_iter((0..width).map(|_| StringBuilder::new())));
    if lines.peek().is_none() {
        return Ok(None);
    }
    for (number, line) in lines.filter(|(_, line)| !line.trim().is_empty()) {
        let cells: Vec<&RawValue> =
            serde_json::from_str(line).map_err(|why| at_line(number, format!("{:.200}", why.to_string())))?;
        if cells.len() != width || width == 0 {
            return Err(at_line(number, format!("it has {} values for {width} columns", cells.len())));
        }
        for (cell, column) in cells.iter().map(|cell| cell.get()).zip(&mut columns) {
            match cell.as_bytes()[0] {
                b'n' => column.append_null(),
                b'[' | b'{' => return Err(at_line(number, "a value cannot be an array or an object")),
                b'"' if !cell.contains('\\') => column.append_value(&cell[1..cell.len() - 1]),
                b'"' => column
                    .append_value(serde_json::from_str::<String>(cell).map_err(|why| at_line(number, why))?),
                _ => column.append_value(cell),
            }
        }
    }
    Ok(Some(columns.iter_mut().map(|column| Arc::new(column.finish()) as ArrayRef).collect()))
}

#[tokio::test]
async fn a_mutated_line_is_read_or_refused_by_its_number() {
    let (env, line) = (windlass_base::Env::seeded(1), r#"["é\"\u00e9", -1.5e3, null, true, ""]"#);
    let letters: Vec<_> = line.chars().chain("{}\\d8".chars()).collect();
    for _ in 0..20_000 {
        let (mut text, pick) = (Vec::from_iter(line.chars()), |bound: usize| env.random() as usize % bound);
        for _ in 0..=pick(3) {
            let at = pick(text.len());
            text.splice(at..at + pick(2), (0..pick(2)).map(|_| letters[pick(letters.len())]));
        }
        match columns_of([(7, &*String::from_iter(text))].into_iter(), 5) {
            Ok(columns) => assert!(columns.unwrap().iter().all(|column| column.len() == 1)),
            Err(error) => assert!(error.to_string().starts_with("line 7: ")),
        }
    }
}
