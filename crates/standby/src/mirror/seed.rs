//! The beginning of a standby: copying the catalog up to a checkpoint.

use windlass_base::{HashSet, Sequence};
use windlass_blob::RESTORED_KEY;
use windlass_catalog::Catalog;
use windlass_catalog::checkpoint::Root;
use windlass_log::stored::{
    self, BASE_KEY, PACK_DIRECTORY, ROOT_KEY, entry_key, history_key, pack_key, sequence_of_entry,
};

use super::Mirror;
use super::copy::Wanted;
use crate::message::{Request, contents};
use crate::{Result, unavailable};

impl Mirror {
    /// Copies what this site lacks of the primary's checkpoint and of all entries up to it, and returns its catalog.
    pub(super) async fn seed(&self) -> Result<Catalog> {
        let bucket = &self.site.bucket;
        let mut here: HashSet<_> =
            bucket.list(stored::DIRECTORY, None).await?.into_iter().map(|it| it.key).collect();
        if bucket.get(RESTORED_KEY).await?.is_some() {
            // Those after the checkpoint that a rejoin has copied may be of the history that this site has left.
            let first = self.first_after_checkpoint().await?;
            here.retain(|key| sequence_of_entry(key).is_none_or(|it| it < first));
        }
        self.copy_catalog(&mut here).await
    }

    /// The same, for a site that has the keys in `here`. It adds those that it stores.
    pub(super) async fn copy_catalog(&self, here: &mut HashSet<String>) -> Result<Catalog> {
        let fetched = self.ask_primary(&Request::Objects(vec![ROOT_KEY.into()])).await?;
        let Some(object) = contents!(fetched, Objects)?.pop().flatten() else {
            return Ok(Catalog::empty(self.cluster));
        };
        let root = Root::decode(&object, self.config.level)?;
        let mut copy = async |mut wanted: Vec<Wanted>| {
            wanted.retain(|(key, _)| !here.contains(key) || key == BASE_KEY);
            let gone = self.copy(wanted, &mut |key| _ = here.insert(key)).await?;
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
        self.site.bucket.put(ROOT_KEY, object).await?;
        here.insert(ROOT_KEY.into());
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
