//! The order of releases.

/// Each release up to this one, with the highest feature level and store level that it supports.
const LEVELS: [(&str, u16, u16); 11] = [
    ("0.1.0", 22, 1),
    ("0.2.0", 31, 1),
    ("0.3.0", 32, 1),
    ("0.4.0", 55, 2),
    ("0.5.0", 67, 2),
    ("0.6.0", 67, 2),
    ("0.7.0", 67, 3),
    ("0.8.0", 94, 3),
    ("0.8.1", 94, 3),
    ("0.9.0", 109, 3),
    ("0.9.1", 113, 3),
];

/// The feature level of a release, unless it is later than this one.
pub fn level_of(version: &str) -> Option<u16> {
    LEVELS.iter().find(|it| it.0 == version).map(|it| it.1)
}

/// Its store level.
pub fn store_level_of(version: &str) -> Option<u16> {
    LEVELS.iter().find(|it| it.0 == version).map(|it| it.2)
}

/// Versions are ordered by these.
pub fn numbers(version: &str) -> Vec<u64> {
    version.split(['.', '-']).map_while(|it| it.parse().ok()).collect()
}

#[test]
fn every_listed_release_has_its_level_and_so_has_this_one() {
    let lines = || include_str!("../../../releases.toml").lines();
    let versions = lines().filter_map(|line| line.strip_prefix("version = ")).map(|it| it.trim_matches('"'));
    let levels = lines().filter_map(|line| line.strip_prefix("level = ")).map(|it| it.parse().ok());
    assert_eq!(Vec::from_iter(versions.map(level_of)), Vec::from_iter(levels));
    assert!(level_of(env!("CARGO_PKG_VERSION")).is_some());
}
