//! Whether a release can still run in a cluster, found out before any process is stopped for it.

use anyhow::{Result, ensure};

/// The releases whose `--version` names no level. All of them have store level 1.
const SILENT_RELEASES: [(&str, u16); 3] = [("0.1.0", 22), ("0.2.0", 31), ("0.3.0", 32)];

/// The highest levels that a binary supports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Levels {
    pub database: u16,
    pub store: u16,
}

impl Levels {
    /// Reads what `--version` prints after the program's name.
    pub fn of(version: &str) -> Option<Self> {
        let Some((_, levels)) = version.split_once(" (level ") else {
            let known = SILENT_RELEASES.iter().find(|(release, _)| *release == version.trim())?;
            return Some(Self { database: known.1, store: 1 });
        };
        let mut numbers = levels.split(|it: char| !it.is_ascii_digit()).filter_map(|it| it.parse().ok());
        Some(Self { database: numbers.next()?, store: numbers.next()? })
    }

    pub fn reach(self, committed: Self) -> Result<()> {
        let pairs = [("cluster", self.database, committed.database), ("store", self.store, committed.store)];
        for (what, supported, committed) in pairs {
            ensure!(
                supported >= committed,
                "the {what} is at level {committed}, and that binary has only level {supported}; nothing was restarted"
            );
        }
        Ok(())
    }
}

#[test]
fn levels_come_from_the_version_or_from_the_list_of_releases() {
    let levels = |database, store| Levels { database, store };
    assert_eq!(Levels::of("0.4.0 (level 47, store level 2)\n"), Some(levels(47, 2)));
    assert_eq!((Levels::of("0.3.0\n"), Levels::of("nightly")), (Some(levels(32, 1)), None));
    let reached = [levels(47, 2), levels(48, 1), levels(32, 3)].map(|it| levels(47, 2).reach(it).is_ok());
    assert_eq!(reached, [true, false, false]);
}
