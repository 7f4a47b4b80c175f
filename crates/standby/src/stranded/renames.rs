//! Which field a stranded point belongs to, after the renames that the old site had made when it saved it.
//!
//! A comment after the row's line says so, since the lines may be sent in any pieces.

use std::collections::BTreeMap;
use std::io::Write;

use serde_json::{Value, json};

use crate::{Result, refused, unavailable};

const COMMENT: &str = "# LINEAGES: ";
/// It has the renames from or to the line's names, and is all that release 0.8.1 knows. The sites' levels have been apart since the
/// fork, so it is always sent.
const LIST_COMMENT: &str = "# AFTER-RENAMES: ";

/// The former name of a field, and its next.
type Rename = (String, String);

/// A name, and how many renames had taken that name from other fields since the fork.
pub(super) type Holder = (String, u32);

/// How a field came by its name: what it was first, at the fork or at its creation, and what it is now.
pub(super) type Lineage = [Holder; 2];

/// Those since the fork, by the name of their table, as rows are merged.
#[derive(Default)]
pub(super) struct Renames(BTreeMap<String, OfTable>);

#[derive(Default)]
struct OfTable {
    /// What each renamed field was first, by its present name.
    origins: BTreeMap<String, Holder>,
    /// How often each name has been left.
    left: BTreeMap<String, u32>,
    /// For [`LIST_COMMENT`].
    list: Vec<Rename>,
}

impl Renames {
    pub fn add(&mut self, table: &str, from: &str, to: &str) {
        self.0.entry(table.into()).or_default().add(from, to);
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

    /// Notes what concerns a line with these fields. A primary passes over the comments that it does not know.
    pub fn write_comment(&self, table: &str, fields: &[&str], out: &mut Vec<u8>) {
        let Some(table) = self.0.get(table) else { return };
        let lineages = Vec::from_iter(fields.iter().filter_map(|name| table.lineage(name)));
        if !lineages.is_empty() {
            _ = writeln!(out, "{COMMENT}{}", json!(lineages));
        }
        let concerns = |(from, to): &&Rename| fields.contains(&&**from) || fields.contains(&&**to);
        let own = Vec::from_iter(table.list.iter().filter(concerns));
        if !own.is_empty() {
            _ = writeln!(out, "{LIST_COMMENT}{}", json!(own));
        }
    }
}

impl OfTable {
    fn holder(&self, name: &str) -> Holder {
        (name.into(), self.left.get(name).copied().unwrap_or(0))
    }

    fn add(&mut self, from: &str, to: &str) {
        let origin = self.origins.remove(from).unwrap_or_else(|| self.holder(from));
        self.origins.insert(to.into(), origin);
        *self.left.entry(from.into()).or_default() += 1;
        add_to_list(&mut self.list, from, to);
    }

    /// `None` if no rename has touched the name.
    fn lineage(&self, name: &str) -> Option<Lineage> {
        let left = || self.left.contains_key(name).then(|| self.holder(name));
        Some([self.origins.get(name).cloned().or_else(left)?, self.holder(name)])
    }
}

/// A field that gets an earlier name back has had none of its renames since then.
fn add_to_list(all: &mut Vec<Rename>, from: &str, to: &str) {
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

/// Those that are noted in the text between a line and the next, by the fields' names.
pub(super) fn noted_in(text: &[u8]) -> Result<BTreeMap<String, Lineage>> {
    let noted = |comment: &str| {
        text.split(|&byte| byte == b'\n').find_map(|line| line.strip_prefix(comment.as_bytes()))
    };
    let lineages: Vec<Lineage> = match (noted(COMMENT), noted(LIST_COMMENT)) {
        (Some(lineages), _) => serde_json::from_slice(lineages).map_err(refused)?,
        (None, Some(list)) => {
            let (list, mut table) =
                (serde_json::from_slice::<Vec<Rename>>(list).map_err(refused)?, OfTable::default());
            list.iter().for_each(|(from, to)| table.add(from, to));
            table.origins.keys().chain(table.left.keys()).filter_map(|name| table.lineage(name)).collect()
        }
        (None, None) => Vec::new(),
    };
    Ok(lineages.into_iter().map(|it| (it[1].0.clone(), it)).collect())
}
