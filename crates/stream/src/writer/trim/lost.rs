//! The slots that cannot be packed, since they are missing or damaged.
//!
//! Each leaves a gap in the past, and is then trimmed like any other. Its key is watched for as long as that gap lasts, so
//! that putting the slot back fills it.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;
use windlass_base::Sequence;
use windlass_blob::StoreError;
use windlass_catalog::{ShardRange, Stream};
use windlass_cuts::Gap;

use crate::gaps::{Remains, fill_gap, put_reels};
use crate::slot::{SlotId, directory};
use crate::writer::Writer;

/// A stream with a gap stays open for as long as a feed's cursor must last. After that it takes a repair to fill the gap.
const AWAITED_FOR: Duration = Duration::from_secs(360);
/// A round reads so many of those that are in the bucket.
const READS_PER_ROUND: usize = 32;

#[derive(Default)]
pub(super) struct Lost {
    /// By their keys, once they are known.
    slots: Option<BTreeMap<String, SlotId>>,
    awaited_until: Option<Instant>,
    /// Where the last round has left off.
    read_to: String,
}

impl Lost {
    /// Whether a slot is for [`Self::look_for`] to delete, since it may have just been put back.
    pub fn has(&self, key: &str) -> bool {
        self.slots.as_ref().is_some_and(|slots| slots.contains_key(key))
    }

    pub fn is_known(&self) -> bool {
        self.slots.is_some()
    }

    pub fn is_any_awaited(&self) -> bool {
        self.awaited_until.is_some_and(|until| Instant::now() < until)
    }

    /// Puts a slot's gap. The slot before it had the stamp `after`, or a higher one.
    pub async fn record(
        &mut self,
        writer: &Writer,
        slot: u64,
        read: Option<Remains>,
        after: Sequence,
    ) -> Result<(), StoreError> {
        let (id, past) = (SlotId::of(&writer.stream, slot), writer.past());
        let Some(catalog) = writer.node.log.fresh().await.ok().filter(|it| writer.is_open_in(it)) else {
            return Err(StoreError::Unavailable("a successor may have trimmed a slot".into()));
        };
        let Remains { stamp, pieces, lacking } = match read {
            Some(remains) => remains,
            None => recall(writer, slot).await,
        };
        let (reels, stamp) = (put_reels(past, &catalog, id.stream, pieces).await?, stamp.max(after));
        self.slots.get_or_insert_default().insert(id.key(), id);
        self.awaited_until = Some(Instant::now() + AWAITED_FOR);
        tracing::error!(
            key = id.key(),
            "a slot is missing or damaged, so the past and the feed lack its rows"
        );
        past.put_gap(&Gap { id: id.into(), slot_key: id.key(), stamp, reels, lacking, is_given_up: false })
            .await
    }

    /// Learns of earlier writers' gaps, and forgets those that have been filled or have expired.
    pub async fn refresh(&mut self, writer: &Writer) -> Result<(), StoreError> {
        let gaps = match &self.slots {
            Some(slots) if slots.is_empty() => Vec::new(),
            None if writer.generation.first_slot == 0 => Vec::new(),
            _ => writer.past().gaps(Some(writer.stream.id)).await?,
        };
        let until = self.awaited_until.unwrap_or(Instant::now() + AWAITED_FOR);
        self.awaited_until = gaps.first().map(|_| until);
        self.slots = Some(gaps.into_iter().map(SlotId::from).map(|id| (id.key(), id)).collect());
        Ok(())
    }

    /// Packs those that are back, and deletes them and the damaged ones if they are trimmed.
    pub async fn look_for(&mut self, writer: &Writer, stream: &Stream) -> Result<(), StoreError> {
        let (bucket, Some(slots)) = (&writer.node.bucket, self.slots.as_ref().filter(|it| !it.is_empty()))
        else {
            return Ok(());
        };
        let mut listed = bucket.list(&directory(stream.id), None).await?;
        listed.sort_by_key(|it| it.key <= self.read_to);
        for id in
            Vec::from_iter(listed.iter().filter_map(|it| slots.get(&it.key).copied()).take(READS_PER_ROUND))
        {
            self.read_to = id.key();
            let Some(object) = bucket.get(&id.key()).await? else { continue };
            fill_gap(bucket, &writer.node.log.current(), id, &object.body).await?;
            if stream.is_trimmed(id.slot) {
                bucket.delete(&id.key()).await?;
            }
        }
        Ok(())
    }
}

/// What other slots' heads have told of one whose own is lost.
async fn recall(writer: &Writer, slot: u64) -> Remains {
    if let Some(index) = writer.feed.lock().index.of(slot) {
        let lacking = index.parts.iter().map(|part| part.database).collect();
        return Remains { stamp: index.stamp, lacking, ..Remains::default() };
    }
    let (holes, catalog) = (writer.inherited().await.unwrap_or_default(), writer.node.log.current());
    let (suspects, others): (Vec<_>, _) = catalog
        .databases()
        .map(|it| it.id)
        .partition(|&id| holes.of(id, ShardRange::ALL, slot).next() == Some(slot));
    Remains { lacking: if suspects.is_empty() { others } else { suspects }, ..Remains::default() }
}
