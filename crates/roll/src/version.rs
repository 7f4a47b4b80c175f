//! The order of releases.

pub(crate) fn numbers(version: &str) -> Vec<u64> {
    version.split(['.', '-']).map_while(|it| it.parse().ok()).collect()
}

/// Whether a node of this release can store a roll, and honours named holds.
pub fn knows_rolls(version: &str) -> bool {
    numbers(version) >= numbers("0.5.0")
}
