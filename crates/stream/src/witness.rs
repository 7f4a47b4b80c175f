//! What the slots say of the catalog.
//!
//! No entry names the log's last, so its loss would pass for an earlier end. The IDs that it gave out would be given
//! again, and rows would turn up in another table. But a row is acknowledged only in a slot that names an entry at
//! least as new as its table.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use windlass_base::{ClusterId, Sequence};
use windlass_blob::{Bucket, StoreError};

use crate::slot::{ROT_PATIENCE, SEAL_BYTES, STREAMS, SlotId, WAL, landmark};
use crate::succession::HEADS_TRIED;

/// The newest entry under which a slot was cut, with its key or its landmark's. This goes by the bucket alone, since the catalog
/// may have lost the entry that opened a stream.
pub async fn newest_stamp(
    bucket: &Bucket,
    cluster: ClusterId,
) -> Result<Option<(Sequence, String)>, StoreError> {
    let mut streams = BTreeMap::<_, Vec<_>>::new();
    for listed in bucket.list(WAL, Some(STREAMS)).await? {
        if let Some(id) = SlotId::parse(&listed.key).filter(|_| listed.size != SEAL_BYTES) {
            streams.entry(id.stream).or_default().push(id);
        }
    }
    let last_stamp = |slots: Vec<SlotId>| async move {
        for id in slots.into_iter().rev().take(HEADS_TRIED) {
            let hasty = bucket.with_patience(ROT_PATIENCE);
            let mut head = id.read_head(&hasty, cluster).await;
            // A store that lists the slot and still fails its get has let it rot. That is as good as wrong bytes.
            if head.is_err() && id.is_listed(bucket).await? {
                head = id.read_head(&hasty, cluster).await;
            }
            if let Ok(Ok(head)) = head
                && !head.salvaged
            {
                return Ok(Some((head.own.stamp, id.key())));
            }
        }
        Ok::<_, StoreError>(None)
    };
    let (by_slots, by_landmarks) = futures::try_join!(
        try_join_all(streams.into_values().map(last_stamp)),
        landmark::newest_stamp(bucket, cluster)
    )?;
    Ok(by_slots.into_iter().flatten().max().max(by_landmarks))
}
