//! Which nodes run the newest release, and who judges it when no command does.

use windlass_catalog::{Catalog, Departure, Hold, RosterEntry};

use crate::KeptBaseline;
use crate::version::numbers;

/// The nodes that run or have crashed, by release. Those that were stopped are left out.
pub struct Trial<'a> {
    catalog: &'a Catalog,
    /// Those of the newest release, in the order in which they joined.
    pub newest: Vec<&'a RosterEntry>,
    /// The members of earlier ones: those of the latest first, and then as they joined.
    pub earlier: Vec<&'a RosterEntry>,
}

/// Releases are ordered by this. A build with unfinished formats counts as a later one.
pub fn release(version: &str, level: u16) -> (Vec<u64>, u16) {
    (numbers(version), level)
}

impl<'a> Trial<'a> {
    pub fn of(catalog: &'a Catalog) -> Self {
        Self::among(
            catalog,
            catalog.roster().filter(|node| node.departure.is_none_or(|it| it == Departure::Evicted)),
        )
    }

    /// The same without those that have crashed.
    pub fn of_members(catalog: &'a Catalog) -> Self {
        Self::among(catalog, catalog.roster().filter(|node| node.departure.is_none()))
    }

    fn among(catalog: &'a Catalog, nodes: impl Iterator<Item = &'a RosterEntry>) -> Self {
        let of = |node: &&RosterEntry| release(&node.version, node.level.0);
        let mut nodes = Vec::from_iter(nodes);
        nodes.sort_by_cached_key(|node| (std::cmp::Reverse(of(node)), node.incarnation));
        let latest = nodes.first().map(of);
        let mut earlier = nodes.split_off(nodes.partition_point(|node| Some(of(node)) == latest));
        earlier.retain(|node| node.departure.is_none());
        Self { catalog, newest: nodes, earlier }
    }

    pub fn is_mixed(&self) -> bool {
        !self.earlier.is_empty()
    }

    /// The hold that a judge has begun, or the graver of two.
    pub fn doubt(&self) -> Option<Hold> {
        self.catalog.hold_named(Hold::ANSWERS).or_else(|| self.catalog.hold_named(Hold::FIGURES))
    }

    /// Whether a judge has been able to measure both releases.
    pub fn is_compared(&self) -> bool {
        let kept = self.catalog.baseline().and_then(|json| serde_json::from_slice::<KeptBaseline>(json).ok());
        let judge = kept.and_then(|kept| kept.compared_by);
        self.newest.iter().any(|node| Some(node.incarnation.0) == judge)
    }

    /// Those of the newest release that are down.
    pub fn crashed(&self) -> Vec<&'a RosterEntry> {
        self.newest.iter().copied().filter(|node| node.departure.is_some()).collect()
    }
}
