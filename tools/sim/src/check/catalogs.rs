//! P2 and P3, checked on the snapshots that nodes hold.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use windlass_base::{Level, Sequence};
use windlass_catalog::Catalog;

use crate::world::{NodeId, World};

/// The first snapshot seen at each sequence number.
#[derive(Default)]
pub(crate) struct Catalogs(Mutex<BTreeMap<Sequence, Arc<Catalog>>>);

impl Catalogs {
    /// Checks a snapshot held by a node whose binary has `level`. Nodes get theirs by replay, from
    /// the coordinator and from checkpoints, so this also checks that the three agree.
    pub fn observe(&self, world: &World, node: NodeId, level: Level, catalog: &Arc<Catalog>) {
        let (sequence, committed) = (catalog.sequence(), catalog.committed_level());
        let mut seen = self.0.lock();
        let first = seen.entry(sequence).or_insert_with(|| catalog.clone());
        if first != catalog {
            world.violate(format_args!(
                "P2: node {node} has another catalog at {sequence}: {catalog:?}, {first:?}"
            ));
        }
        if level < committed {
            world.violate(format_args!("P3: node {node} of level {level} applied level {committed}"));
        }
        if let Some(member) = catalog.members().find(|member| member.level < committed) {
            world.violate(format_args!(
                "P3: {} is a member below level {committed} at {sequence}",
                member.name
            ));
        }
        if let Some((&earlier, before)) = seen.range(..sequence).next_back()
            && before.committed_level() > committed
            && !catalog.is_lowered_since(earlier)
        {
            world.violate(format_args!("P3: the level fell to {committed} at {sequence}"));
        }
        if let Some((_, newest)) = seen.last_key_value().filter(|(_, newest)| newest.lowering().is_some()) {
            let mut let_in = world.store.let_in.lock();
            let_in.insert(node, level);
            let_in.retain(|_, &mut level| newest.needs_base(level) && level >= newest.committed_level());
        }
    }

    pub fn newest(&self) -> Option<Arc<Catalog>> {
        self.0.lock().last_key_value().map(|(_, catalog)| catalog.clone())
    }
}
