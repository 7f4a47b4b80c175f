//! The renames that the old site had made when it saved a stranded row. If the primary repeats one, that row has had it already.
//!
//! A comment after the row's line lists them, since the lines may be sent in any pieces.

use std::collections::BTreeMap;
use std::io::Write;

use serde_json::{Value, json};

use crate::{Result, refused, unavailable};

const COMMENT: &str = "# AFTER-RENAMES: ";

/// The former name of a field, and its next.
pub(super) type Rename = (String, String);

/// Those since the fork, by the name of their table, as rows are merged.
#[derive(Default)]
pub(super) struct Renames(BTreeMap<String, Vec<Rename>>);

impl Renames {
    pub fn add(&mut self, table: &str, from: &str, to: &str) {
        add(self.0.entry(table.into()).or_default(), from, to);
    }

    pub fn follow(&mut self, event: &str) -> Result<()> {
        let event: Value = serde_json::from_str(event).map_err(unavailable)?;
        if let [Some("rename_field"), Some(table), Some(from), Some(to)] =
            ["event", "table", "field", "to"].map(|key| event[key].as_str())
        {
            self.add(table, from, to);
        }
        Ok(())
    }

    /// Notes those that concern a line, which `has` some fields.
    pub fn write_comment(&self, table: &str, has: impl Fn(&str) -> bool, out: &mut Vec<u8>) {
        let all = self.0.get(table).into_iter().flatten();
        let own = Vec::from_iter(all.filter(|(from, to)| has(from) || has(to)));
        if !own.is_empty() {
            _ = writeln!(out, "{COMMENT}{}", json!(own));
        }
    }
}

/// A field that gets an earlier name back has had none of its renames since then.
fn add(all: &mut Vec<Rename>, from: &str, to: &str) {
    let (mut name, mut own) = (from, Vec::new());
    for (at, (former, next)) in all.iter().enumerate().rev() {
        if next == name && name != to {
            own.push(at);
            name = former;
        }
    }
    match name == to {
        true => own.into_iter().for_each(|at| _ = all.remove(at)),
        false => all.push((from.into(), to.into())),
    }
}

/// Those that are noted in the text between a line and the next.
pub(super) fn noted_in(text: &[u8]) -> Result<Vec<Rename>> {
    let mut lines = text.split(|&byte| byte == b'\n');
    let noted = lines.find_map(|line| line.strip_prefix(COMMENT.as_bytes()));
    noted.map_or(Ok(Vec::new()), |it| serde_json::from_slice(it).map_err(refused))
}
