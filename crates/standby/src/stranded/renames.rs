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

/// Those since the fork, by table.
#[derive(Default)]
pub(super) struct Renames(BTreeMap<String, Vec<Rename>>);

impl Renames {
    /// Splits what [`Self::cursor`] has made.
    pub fn in_cursor(cursor: &str) -> Result<(Self, &str)> {
        match cursor.split_once(' ') {
            Some((cursor, all)) => Ok((Self(serde_json::from_str(all).map_err(refused)?), cursor)),
            None => Ok((Self::default(), cursor)),
        }
    }

    /// Adds them to a cursor of the feed.
    pub fn cursor(&self, cursor: &str) -> String {
        if self.0.is_empty() { cursor.into() } else { format!("{cursor} {}", json!(self.0)) }
    }

    pub fn follow(&mut self, event: &str) -> Result<()> {
        let event: Value = serde_json::from_str(event).map_err(unavailable)?;
        if let [Some("rename_field"), Some(table), Some(from), Some(to)] =
            ["event", "table", "field", "to"].map(|key| event[key].as_str())
        {
            self.0.entry(table.into()).or_default().push((from.into(), to.into()));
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

/// Those that are noted in the text between a line and the next.
pub(super) fn noted_in(text: &[u8]) -> Result<Vec<Rename>> {
    let mut lines = text.split(|&byte| byte == b'\n');
    let noted = lines.find_map(|line| line.strip_prefix(COMMENT.as_bytes()));
    noted.map_or(Ok(Vec::new()), |it| serde_json::from_slice(it).map_err(refused))
}
