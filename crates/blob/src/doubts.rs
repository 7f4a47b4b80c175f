//! Deleting keys that may be used again.
//!
//! A delete has no condition, and one that got no answer may land later and take the key's next object. So a note is put before
//! each attempt, and is deleted by that very request. Whoever is about to use such keys first asks whether a note is left.

use std::time::Duration;

use windlass_base::Env;

use crate::bucket::KEYS_PER_DELETE;
use crate::{Bucket, StoreError};

/// The folder of the notes, which are empty and named by their times. No backup holds them.
pub const DOUBTS: &str = "cluster/doubts/";
/// S3 refuses a request that was signed longer ago.
const LANDS_WITHIN: Duration = Duration::from_secs(15 * 60);
/// It outlasts a failover in the store.
const NOTE_PATIENCE: Duration = Duration::from_secs(5);

impl Bucket {
    /// Deletes from both tiers, and leaves a note if a request may yet land.
    pub async fn delete_for_reuse(&self, env: &Env, keys: &[String]) -> Result<(), StoreError> {
        for keys in keys.chunks(KEYS_PER_DELETE - 1) {
            let note = format!("{DOUBTS}{}-{:016x}", env.wall_nanos(), env.random());
            match self.with_patience(NOTE_PATIENCE).put(&note, Default::default()).await {
                // Only deletes make room.
                Err(error) if error.is_full() => {}
                put => put?,
            }
            if self.delete_once(keys, note).await.is_err() {
                self.segments().delete_all(keys).await?;
            }
        }
        Ok(())
    }

    async fn delete_once(&self, keys: &[String], note: String) -> Result<(), StoreError> {
        self.segments()
            .ask(|store| async move { store.with_patience(Duration::ZERO).delete_all(keys).await })
            .await?;
        let (once, note) = (self.with_patience(Duration::ZERO), [note]);
        if self.deletes_in_bulk() {
            return once.delete_all(&[keys, &note].concat()).await;
        }
        once.delete_all(keys).await?;
        self.delete_all(&note).await
    }

    /// Fails, and says for how long, while a request of [`Self::delete_for_reuse`] may yet land.
    pub async fn check_deletes_have_ended(&self, env: &Env) -> Result<(), StoreError> {
        let (notes, now) =
            (Vec::from_iter(self.list(DOUBTS, None).await?.into_iter().map(|it| it.key)), env.wall_nanos());
        let sent = notes
            .iter()
            .filter_map(|it| it.strip_prefix(DOUBTS)?.split_once('-')?.0.parse::<i64>().ok())
            .max();
        let age = sent.map(|it| Duration::from_nanos(now.saturating_sub(it).max(0) as u64));
        match age.and_then(|it| LANDS_WITHIN.checked_sub(it)) {
            Some(left) => Err(StoreError::Refused(format!(
                "a delete got no answer, and may yet take an object that is about to be put; try again in {} min",
                left.as_secs().div_ceil(60)
            ))),
            None => self.delete_all(&notes).await,
        }
    }
}
