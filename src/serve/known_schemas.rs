//! Remembering across a planned restart which tables a node was being sent.
//!
//! A node that came back without their schemas would have to load thousands in its first half second, with
//! requests waiting for each. The file is only a hint: one that is missing or damaged costs that half second.

use std::fs;
use std::path::{Path, PathBuf};

use windlass_base::{DatabaseId, TableId};
use windlass_catalog::Part;

/// One part a line: a database's ID, and a table's unless it is the database's directory.
pub struct KnownSchemas(Option<PathBuf>);

impl KnownSchemas {
    pub fn new(dir: Option<&Path>) -> Self {
        Self(dir.map(|dir| dir.join("recent-tables")))
    }

    /// Forgets them too, so that a node that crashes later rejoins at once.
    pub fn take(&self) -> Vec<Part> {
        let Some(file) = &self.0 else { return Vec::new() };
        let text = fs::read_to_string(file).unwrap_or_default();
        let _ = fs::remove_file(file);
        let parse = |line: &str| match line.split_once(' ') {
            Some((database, table)) => {
                Some(Part::table(DatabaseId(database.parse().ok()?), TableId(table.parse().ok()?)))
            }
            None => Some(Part::directory(DatabaseId(line.parse().ok()?))),
        };
        text.lines().filter_map(parse).collect()
    }

    pub fn keep(&self, parts: &[Part]) {
        let line = |&Part { database, table }: &Part| match table {
            Some(table) => format!("{} {}\n", database.0, table.0),
            None => format!("{}\n", database.0),
        };
        if let Some(file) = &self.0
            && let Err(error) = fs::write(file, parts.iter().map(line).collect::<String>())
        {
            tracing::warn!(%error, file = %file.display(), "cannot note the tables in use");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_come_back_once_and_damage_is_passed_over() {
        let dir = tempfile::tempdir().unwrap();
        let known = KnownSchemas::new(Some(dir.path()));
        let parts = [Part::directory(DatabaseId(1)), Part::table(DatabaseId(1), TableId(20))];
        known.keep(&parts);
        assert_eq!(known.take(), parts);
        assert_eq!(known.take(), []);
        fs::write(dir.path().join("recent-tables"), "x\n1 2 3\n99999999999\n1\n").unwrap();
        assert_eq!(known.take(), parts[..1]);
    }
}
