//! Reading, now and then, all that a starting node would, so that damage is found while a good copy is left.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use windlass_base::Sequence;

use crate::LogError;
use crate::replica::Replica;

/// The time between two reads. On S3 they cost under a dollar a month.
const PAUSE: Duration = Duration::from_secs(5);
const BLOCKS_PER_READ: usize = 8;

/// Scrubs while this node is the coordinator.
pub(crate) async fn scrub(replica: Arc<Replica>) {
    let mut turn = 0;
    loop {
        sleep(PAUSE).await;
        if replica.chain.is_coordinator() {
            if let Err(error) = replica.scrub_one(turn).await {
                tracing::debug!(%error, "could not scrub the catalog");
            }
            turn += 1;
        }
    }
}

impl Replica {
    /// Takes the root, some blocks and an entry in turn.
    async fn scrub_one(&self, turn: usize) -> Result<(), LogError> {
        let (root, round) = (self.chain.schemas.lock().root.clone(), turn / 3);
        match turn % 3 {
            0 => self.refresh_root().await.map(drop),
            1 => {
                let reads = root
                    .runs
                    .iter()
                    .flat_map(|run| run.blocks.chunks(BLOCKS_PER_READ).map(|places| (run.id, places)));
                let reads: Vec<_> = reads.collect();
                let Some(&(run, places)) = reads.get(round % reads.len().max(1)) else { return Ok(()) };
                self.read_or_repair(run, places).await.map(drop)
            }
            _ => {
                let entries = self.chain.sequence().0 - root.sequence().0 + 1;
                self.restore_entry(Sequence(root.sequence().0 + round as u64 % entries)).await
            }
        }
    }
}
