//! Whether a release can still run in a cluster, found out before any process is stopped for it.

use anyhow::{Result, anyhow, ensure};
use windlass_base::Level;
use windlass_cluster::{Membership, OLDEST_RELEASE};
use windlass_roll::level_of;
use windlass_server::api::ClusterView;

/// Fails if this command does not roll the cluster, or if a node of the release `to` could not join it.
pub fn check_release(view: &ClusterView, to: Option<&str>) -> Result<()> {
    let (committed, (oldest, level)) = (view.committed_level, OLDEST_RELEASE);
    ensure!(
        committed >= level.0,
        "the cluster is at level {committed}, but this release rolls only from level {level}; nothing was restarted. \
         With the binary of release {oldest}, roll the cluster to that and run `windlass upgrade finalize` first, \
         or stop every node and start this release with --migrate"
    );
    ensure!(
        view.upgrade.lowering.as_ref().is_none_or(|it| it.to_level >= level.0),
        "the level is being lowered below {level}, where this release does not run; nothing was restarted. \
         `windlass upgrade lower --abandon` ends that"
    );
    for node in &view.nodes {
        Membership::check_neighbour(&node.name, &node.version)
            .map_err(|why| anyhow!("{why}. Nothing was restarted"))?;
    }
    let Some((to, supported)) = to.and_then(|to| Some((to, level_of(to)?))) else { return Ok(()) };
    Membership::check_way_back(to, Level(supported))
        .map_err(|why| anyhow!("{why}. Nothing was restarted"))?;
    ensure!(
        supported >= committed,
        "the cluster is at level {committed}, and release {to} has only level {supported}; nothing was restarted"
    );
    Ok(())
}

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
            // Up to 0.3.0 it names no level, and the store had only its first.
            return Some(Self { database: level_of(version.trim())?, store: 1 });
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

#[test]
fn a_release_is_refused_if_the_level_keeps_it_out_or_it_is_too_old() {
    let passes = |committed_level, to| {
        check_release(&ClusterView { committed_level, ..ClusterView::default() }, to).is_ok()
    };
    assert!(passes(94, None) && passes(94, Some("0.8.1")) && passes(99, Some("9.0.0")));
    for (level, to) in [(94, Some("0.8.0")), (94, Some("0.7.0")), (95, Some("0.8.1")), (93, None), (22, None)]
    {
        assert!(!passes(level, to), "{level} {to:?}");
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_table_of_releases_has_this_builds_level() {
        let listed = super::level_of(env!("CARGO_PKG_VERSION"));
        assert_eq!(listed, Some(windlass_catalog::SUPPORTED_LEVEL.0));
    }
}
