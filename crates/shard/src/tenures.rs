//! An owner's tenures, which begin and end as the log says.

use std::collections::BTreeMap;
use std::sync::Arc;

use windlass_base::{Epoch, Sequence, ShardId, insist};
use windlass_catalog::Catalog;
use windlass_files::Fenced;
use windlass_log::LogError;

use crate::owner::Owner;
use crate::takeover;
use crate::tenure::Tenure;

#[derive(Default)]
pub(crate) struct Tenures {
    /// The catalog's topology that these reflect.
    as_of: Sequence,
    by_shard: BTreeMap<ShardId, Arc<Tenure>>,
}

impl Owner {
    pub async fn follow_log(self: Arc<Self>) {
        let mut topology = self.log.subscribe_topology();
        loop {
            self.reconcile();
            if topology.changed().await.is_err() {
                return;
            }
        }
    }

    /// Begins and ends tenures to match the newest catalog that this node has.
    pub fn reconcile(self: &Arc<Self>) {
        let catalog = self.log.current();
        if self.tenures.read().as_of >= catalog.topology_sequence() {
            return;
        }
        let mut tenures = self.tenures.write();
        if tenures.as_of >= catalog.topology_sequence() {
            return;
        }
        tenures.as_of = catalog.topology_sequence();
        let ended = tenures.by_shard.extract_if(.., |_, tenure| !self.holds_in(&catalog, tenure.id()));
        ended.for_each(|(_, tenure)| tenure.end());
        let assigned = catalog.shards_of(self.me).filter(|shard| !tenures.by_shard.contains_key(&shard.id));
        let new: Vec<_> = assigned.map(|shard| Arc::new(Tenure::new(self, shard.clone()))).collect();
        tenures.by_shard.extend(new.iter().map(|tenure| (tenure.shard.id, tenure.clone())));
        if !new.is_empty() {
            takeover::start(self, new);
        }
    }

    /// Whether `catalog` gives this node that shard at exactly that epoch.
    pub fn holds_in(&self, catalog: &Catalog, (shard, epoch): (ShardId, Epoch)) -> bool {
        catalog.shard(shard).is_some_and(|shard| shard.is_held_by(self.me, epoch))
    }

    /// Reads the catalog's tail, and ends a tenure that does not last there.
    pub async fn confirm(&self, tenure: &Tenure) -> Result<(), Fenced> {
        let catalog = insist(&self.env, "read the catalog tail", || self.log.fresh()).await;
        if !self.holds_in(&catalog, tenure.id()) {
            tenure.end();
            return Err(Fenced);
        }
        Ok(())
    }

    /// The tenure that a peer names, or `None` if it is over or was never this node's. A peer may have
    /// heard of an assignment first.
    pub async fn tenure(self: &Arc<Self>, id: (ShardId, Epoch)) -> Result<Option<Arc<Tenure>>, LogError> {
        if let Some(tenure) = self.find(id) {
            return Ok(Some(tenure));
        }
        self.log.catch_up(Sequence(id.1.0)).await?;
        self.reconcile();
        Ok(self.find(id))
    }

    pub fn tenures(&self) -> Vec<Arc<Tenure>> {
        self.tenures.read().by_shard.values().cloned().collect()
    }

    pub fn tenure_count(&self) -> usize {
        self.tenures.read().by_shard.len()
    }

    pub fn tenure_of(&self, shard: ShardId) -> Option<Arc<Tenure>> {
        self.tenures.read().by_shard.get(&shard).cloned()
    }

    fn find(&self, id: (ShardId, Epoch)) -> Option<Arc<Tenure>> {
        self.tenure_of(id.0).filter(|tenure| tenure.id() == id)
    }
}
