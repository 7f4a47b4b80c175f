//! Dividing planned moves into waves, each of which is flushed and committed before the next begins.
//!
//! Moving all of a node's shards at once asks the store for hundreds of segments, manifests and WAL objects
//! in a few milliseconds, and every acknowledgement and query in the cluster waits behind them. A wave has
//! few old owners and few new ones, so each WAL is read by few, and only for the moment since its flush.

use std::collections::BTreeMap;

use windlass_catalog::{Catalog, Change};

/// Each wave takes a flush and a commit, which on S3 is a third of a second.
const MAX_WAVES: usize = 6;
/// This many moves are no burden at once.
const FEW_MOVES: usize = 8;

/// Moves between the same two members stay together.
pub(crate) fn waves(catalog: &Catalog, moves: Vec<Change>) -> Vec<Vec<Change>> {
    let size = moves.len().div_ceil(MAX_WAVES).max(FEW_MOVES);
    let mut routes = BTreeMap::<_, Vec<Change>>::new();
    for change in moves {
        let route = match change {
            Change::Assign { shard, owner, .. } => catalog.shard(shard).map(|shard| (shard.owner, owner)),
            _ => None,
        };
        routes.entry(route).or_default().push(change);
    }
    let mut waves: Vec<Vec<Change>> = Vec::new();
    for route in routes.into_values() {
        match waves.last_mut().filter(|wave| wave.len() < size) {
            Some(wave) => wave.extend(route),
            None => waves.push(route),
        }
    }
    waves
}
