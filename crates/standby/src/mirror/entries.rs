//! Putting back the catalog's entries that the standby's store has lost or damaged.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::pin::pin;

use bytes::Bytes;
use futures::TryStreamExt;
use windlass_base::{HashSet, Sequence};
use windlass_catalog::Entry;
use windlass_catalog::wire::Wire;
use windlass_log::stored::{self, entry_key, history_key, read_entries, read_root};

use super::Mirror;
use super::follow::STAGED;
use super::stock::lost;
use crate::cut::put_all;
use crate::message::{Request, contents};
use crate::{Result, unavailable};

impl Mirror {
    pub(super) async fn first_after_checkpoint(&self) -> Result<Sequence> {
        let root = read_root(&self.site.bucket, self.config.level).await?;
        Ok(root.map_or(Sequence(1), |it| it.0.sequence().next()))
    }

    /// All of `range` must be of the shown cut. It fails at the first that stays lost, once the later ones are back.
    pub(super) async fn restock_entries(&self, range: RangeInclusive<Sequence>) -> Result<()> {
        let bucket = &self.site.bucket;
        let here: HashSet<_> =
            bucket.list(stored::DIRECTORY, None).await?.into_iter().map(|it| it.key).collect();
        let is_listed = |it| here.contains(&history_key(it)) || here.contains(&entry_key(it));
        let (mut found, mut outcome) = (BTreeMap::<Sequence, Entry>::new(), Ok(()));
        // Backwards, since each entry has the hash of the one before.
        for sequence in (range.start().0..=range.end().0).rev().map(Sequence) {
            // It may have been packed during the listing.
            if is_listed(sequence) || self.stored_entry(sequence).await?.is_some() {
                continue;
            }
            let next = match found.get(&sequence.next()) {
                Some(next) => Some(next.previous),
                None => self.stored_entry(sequence.next()).await?.map(|it| it.previous),
            };
            let shown = self.shown().filter(|it| it.catalog.sequence() == sequence);
            match self.entry_again(sequence, next.or(shown.map(|it| it.catalog.hash()))).await {
                Ok(entry) => _ = found.insert(sequence, entry),
                Err(error) => {
                    outcome = Err(error);
                    break;
                }
            }
        }
        if let Some(&first) = found.keys().next() {
            tracing::error!(
                count = found.len(),
                key = entry_key(first),
                "the standby's store has lost entries"
            );
            self.update(|it| it.shown.as_ref().map(drop).ok_or_else(|| unavailable("it is copying anew")))
                .await?;
            put_all(bucket, found.into_values().map(|it| (entry_key(it.sequence), it.object)).collect())
                .await?;
        }
        outcome
    }

    /// Replaces an entry of the shown cut if it has rotted. One that is missing is left to [`Self::restock_entries`].
    pub(super) async fn reread_entry(&self, sequence: Sequence) -> Result<()> {
        let (bucket, key) = (&self.site.bucket, entry_key(sequence));
        if bucket.get(&key).await?.is_none_or(|it| Entry::decode(it.body).is_ok()) {
            return Ok(());
        }
        tracing::error!(key, "an entry has rotted in the standby's store");
        let hash = match self.shown().filter(|it| it.catalog.sequence() == sequence) {
            Some(shown) => shown.catalog.hash(),
            None => {
                self.stored_entry(sequence.next())
                    .await?
                    .ok_or_else(|| lost(&entry_key(sequence.next())))?
                    .previous
            }
        };
        let entry = self.entry_again(sequence, Some(hash)).await?;
        self.update(|it| it.shown.as_ref().map(drop).ok_or_else(|| unavailable("it is copying anew")))
            .await?;
        Ok(bucket.put(&key, entry.object).await?)
    }

    async fn stored_entry(&self, sequence: Sequence) -> Result<Option<Entry>> {
        Ok(pin!(read_entries(&self.site.bucket, sequence, 1)).try_next().await?)
    }

    /// From this node's memory, from where it waited for its cut, or from the primary.
    async fn entry_again(&self, sequence: Sequence, hash: Option<u64>) -> Result<Entry> {
        let fits = |it: &Entry| it.sequence == sequence && hash.is_none_or(|hash| it.hash() == hash);
        if let Some(entry) = self.log.get().and_then(|log| log.held_entry(sequence)) {
            return Ok(entry);
        }
        let (bucket, mut staged) = (&self.site.bucket, Vec::new());
        for listed in bucket.list(STAGED, Some(&format!("{STAGED}{:020}", sequence.0))).await? {
            let Some(object) = bucket.get(&listed.key).await? else { continue };
            // It may be a placeholder.
            let objects = Vec::<Bytes>::decode(&object.body).unwrap_or_default();
            staged.extend(objects.into_iter().flat_map(Entry::decode).filter(fits));
        }
        staged.dedup_by_key(|it| it.hash());
        if let Ok([entry]) = <[_; 1]>::try_from(staged) {
            return Ok(entry);
        }
        let (ask, lost) = (Request::Entries { first: sequence, last: sequence }, lost(&entry_key(sequence)));
        let reply = self.ask_primary(&ask).await.map_err(|why| unavailable(format!("{lost} ({why})")))?;
        contents!(reply, Entries)?.into_iter().flat_map(Entry::decode).find(fits).ok_or(lost)
    }
}
