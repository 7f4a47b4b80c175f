//! Finding out whether a node can do with the store what a writer must.

use std::time::Duration;

use tokio::time::timeout;
use windlass_base::{StreamId, insist};

use crate::slot::{SlotId, directory};
use crate::streams::Node;

/// More than a store that is full still takes, and than any packet holds.
const TRIAL_BYTES: usize = 512 << 10;
pub(crate) const TRIAL_PATIENCE: Duration = Duration::from_secs(1);

impl Node {
    /// Whether this node can promptly put a large object, and read where the stream's slots are.
    pub async fn store_works(&self, stream: StreamId) -> bool {
        // Always the same key, since a put that was given up can land after its deletion.
        let (key, folder) = (format!("cluster/trial-{:016x}", self.me.0), directory(stream));
        let last = SlotId { stream, generation: u64::MAX, slot: 0 }.key();
        let trial = async {
            futures::try_join!(
                self.bucket.put(&key, vec![0; TRIAL_BYTES].into()),
                self.bucket.list(&folder, Some(&last))
            )
        };
        let works = matches!(timeout(TRIAL_PATIENCE, trial).await, Ok(Ok(_)));
        let (env, bucket) = (self.env.clone(), self.bucket.clone());
        self.env.spawn(async move { insist(&env, "delete a trial object", || bucket.delete(&key)).await });
        works
    }
}
