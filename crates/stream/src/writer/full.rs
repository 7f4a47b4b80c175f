//! Letting a site close though its store is full.
//!
//! A slot that the store refuses is put again without end, and no cut gets past it. So a site could neither hand over nor tell
//! its stranded rows. A seal is small enough to be taken, and a closed site cuts no further slot.

use bytes::Bytes;
use tokio::time::{Duration, sleep};
use windlass_blob::Created;

use super::Writer;
use crate::slot::seal;

const LOOK_EVERY: Duration = Duration::from_millis(500);

impl Writer {
    /// Runs beside the put of a slot, and returns what that would, if it has sealed the generation there.
    pub(super) async fn seal_if_full_and_closed(&self, key: &str, slot: &Bytes) -> Created {
        loop {
            sleep(LOOK_EVERY).await;
            let (catalog, hasty) = (self.node.log.current(), self.node.bucket.with_patience(Duration::ZERO));
            let sealed = async {
                hasty.create(key, slot.clone()).await.err().filter(|error| error.is_full())?;
                let seal = seal(catalog.cluster());
                hasty.create(key, seal.clone()).await.ok()?;
                hasty.get(key).await.ok()?.filter(|it| it.body == seal)
            };
            if catalog.closure().is_some()
                && let Some(seal) = Box::pin(sealed).await
            {
                return Created::Lost(seal);
            }
        }
    }
}
