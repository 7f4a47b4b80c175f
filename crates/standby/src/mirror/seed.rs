//! The beginning of a standby: emptying what it cannot use, and copying the catalog up to a checkpoint.

use std::time::Duration;

use tokio::time::sleep;
use windlass_base::{HashSet, Sequence};
use windlass_blob::RESTORED_KEY;
use windlass_catalog::Catalog;
use windlass_catalog::checkpoint::Root;
use windlass_log::stored::{self, BASE_KEY, PACK_DIRECTORY, ROOT_KEY, entry_key, history_key, pack_key};
use windlass_stream::slot::SEAL_BYTES;

use super::Mirror;
use super::copy::{Wanted, is_segment};
use crate::head::{self, Stage};
use crate::message::{Request, contents};
use crate::{Result, unavailable};

/// The site's other nodes have stopped acting as members after this long, unless they are paused.
const TIME_TO_NOTICE: Duration = Duration::from_millis(1500);

impl Mirror {
    /// Deletes all whose key the primary may use for something else. Segments stay, and mostly need not be copied again.
    pub(super) async fn clear(&self) -> Result<()> {
        let bucket = &self.site.bucket;
        sleep(TIME_TO_NOTICE).await;
        let stays = |key: &str| {
            [head::KEY, head::SPARE_KEY].contains(&key)
                || !key.contains('/')
                || ["cluster/", windlass_assets::ROOT].iter().any(|it| key.starts_with(it))
                || is_segment(key) && !key.ends_with("/manifest")
        };
        let mut listed = bucket.list("", None).await?;
        // A seal stays, since a stalled writer could win its key.
        listed.retain(|it| !(stays(&it.key) || it.key.starts_with("wal/") && it.size == SEAL_BYTES));
        for keys in Vec::from_iter(listed.into_iter().map(|it| it.key)).chunks(1000) {
            self.update_as_leader(|_| {}).await?;
            bucket.delete_all(keys).await?;
        }
        let past = bucket.segments().list(windlass_cuts::keys::ROOT).await?;
        bucket.segments().delete_all(&Vec::from_iter(past.into_iter().map(|it| it.key))).await?;
        // The nodes' notes of how far the log had come no longer hold.
        bucket.put(RESTORED_KEY, format!("rejoin-{:016x}", self.env.random()).into()).await?;
        self.update_as_leader(|it| it.stage = Stage::Following).await
    }

    /// Copies the primary's checkpoint and all entries up to it, and returns its catalog.
    pub(super) async fn seed(&self) -> Result<Catalog> {
        let bucket = &self.site.bucket;
        let fetched = self.ask_primary(&Request::Objects(vec![ROOT_KEY.into()])).await?;
        let Some(object) = contents!(fetched, Objects)?.pop().flatten() else {
            return Ok(Catalog::empty(self.cluster));
        };
        let root = Root::decode(&object, self.config.level)?;
        let here: HashSet<_> =
            bucket.list(stored::DIRECTORY, None).await?.into_iter().map(|it| it.key).collect();
        let copy = async |mut wanted: Vec<Wanted>| {
            wanted.retain(|(key, _)| !here.contains(key) || key == BASE_KEY);
            let gone = self.copy(wanted, &mut drop).await?;
            gone.first().map_or(Ok(()), |key| Err(unavailable(format!("the primary no longer has {key}"))))
        };
        copy(packs_of(&root)).await?;
        // Packs sort before entries. So a second listing has each stretch that was packed during the first.
        for _ in 0..2 {
            let mut listed =
                contents!(self.ask_primary(&Request::List(stored::DIRECTORY.into())).await?, Listing)?;
            listed.retain(|(key, _)| {
                key != ROOT_KEY && !key.starts_with(PACK_DIRECTORY) && !is_after(key, root.sequence())
            });
            copy(listed).await?;
        }
        self.update_as_leader(|_| {}).await?;
        bucket.put(ROOT_KEY, object).await?;
        Ok(Catalog::clone(&root.catalog))
    }
}

pub(super) fn packs_of(root: &Root) -> Vec<Wanted> {
    let packs =
        root.runs.iter().flat_map(|run| run.blocks.chunk_by(|a, b| a.pack == b.pack).map(|it| (run.id, it)));
    packs.map(|(run, blocks)| (pack_key(run, blocks[0].pack), blocks[blocks.len() - 1].range().end)).collect()
}

/// Whether a key is that of a later entry, or of a pack of only such.
fn is_after(key: &str, last: Sequence) -> bool {
    let folder = |key: &str| key.rsplit_once('/').map(|it| it.0.to_owned());
    [entry_key(last), history_key(last)]
        .iter()
        .any(|bound| folder(bound) == folder(key) && key > bound.as_str())
}
