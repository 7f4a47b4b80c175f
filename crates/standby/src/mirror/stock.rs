//! Making sure that a node could start on the standby's bucket.
//!
//! Running nodes have much of it in memory, so a loss may show only once they join. In a switch that is after the primary
//! has handed over. So the bucket is checked at each sweep, and before the primary is asked to yield.

use std::sync::Arc;

use windlass_base::{DatabaseId, HashMap, HashSet, Sequence};
use windlass_blob::Listed;
use windlass_blob::pairing::SEGMENTS;
use windlass_catalog::Catalog;
use windlass_log::stored::{PACK_DIRECTORY, read_root};
use windlass_manifest::FileId;
use windlass_shard::ManifestCopy;

use super::follow::{Progress, STAGED};
use super::room::GIVEN_UP;
use super::seed::packs_of;
use super::{Mirror, Shown};
use crate::message::Request;
use crate::{Result, unavailable};

/// How the bucket stands to a cut.
pub(super) enum Stock {
    /// It has all the rows, and these objects besides.
    Whole(Vec<Listed>),
    /// It has lost this manifest, which only the next cut can bring again.
    LacksManifest(String),
}

impl Mirror {
    /// Passes if this site could take over as of its cut. It may need another round first.
    pub(super) async fn make_ready(self: &Arc<Self>, progress: &mut Progress) -> Result<()> {
        let shown = self.newest().await?;
        self.restock_catalog(&shown).await?;
        let mut surplus = match self.restock_rows(&shown).await? {
            Stock::Whole(surplus) => Vec::from_iter(surplus.into_iter().map(|it| it.key)),
            Stock::LacksManifest(key) => {
                progress.wants_all_manifests = true;
                return Err(lost(&key));
            }
        };
        // They are of a history that this site has left, and would pass for proof that the catalog has lost its end.
        surplus.retain(|key| is_unborn(key, &shown.catalog));
        if !surplus.is_empty() {
            // One that was copied from the primary has its folder in this cut at the latest.
            self.round(progress).await?;
            let later = self.newest().await?;
            surplus.retain(|key| later.held.number > shown.held.number && is_unborn(key, &later.catalog));
            self.site.bucket.segments().delete_all(&surplus).await?;
        }
        Ok(())
    }

    /// Fetches again the slots, segments and pages of a cut that the store has lost.
    pub(super) async fn restock_rows(&self, shown: &Shown) -> Result<Stock> {
        let (bucket, rows) = (&self.site.bucket, &shown.held.cut.rows);
        let mut listed = bucket.segments().list(SEGMENTS).await?;
        listed.extend(bucket.segments().list(windlass_cuts::keys::ROOT).await?.into_iter().rev());
        for directory in ["wal/", windlass_assets::ROOT, ManifestCopy::DIRECTORY, STAGED, GIVEN_UP] {
            listed.extend(bucket.list(directory, None).await?);
        }
        let mut here: HashSet<_> = listed.iter().map(|it| it.key.clone()).collect();
        if let Some(key) = rows.manifests.iter().map(|it| it.key()).find(|key| !here.contains(key)) {
            tracing::error!(key, "the standby's store has lost a manifest");
            return Ok(Stock::LacksManifest(key));
        }
        loop {
            let needs = match self.needs(&shown.catalog, rows, None).await {
                Ok(needs) => needs,
                Err(error) => {
                    return self.rotten_manifest(shown).await?.map(Stock::LacksManifest).ok_or(error);
                }
            };
            let needed: HashMap<_, _> =
                needs.objects.into_iter().chain(rows.manifests.iter().map(|it| (it.key(), 0))).collect();
            let mut lacking = Vec::from_iter(needed.clone());
            lacking.retain(|(key, _)| !here.contains(key));
            match lacking.first() {
                Some((key, _)) => {
                    tracing::error!(count = lacking.len(), key, "the standby's store has lost objects")
                }
                None if needs.may_be_more => return Err(unavailable("a volume cannot be read here")),
                None => {}
            }
            if let Some(key) = self.copy(lacking, &mut |key| _ = here.insert(key)).await?.first() {
                return Err(lost(key));
            }
            if !needs.may_be_more {
                listed.retain(|it| !needed.contains_key(&it.key));
                return Ok(Stock::Whole(listed));
            }
        }
    }

    /// Fetches again the lost entries, and fails unless a node could start on the catalog.
    pub(super) async fn restock_catalog(self: &Arc<Self>, shown: &Shown) -> Result<()> {
        let (bucket, level, last) = (&self.site.bucket, self.config.level, shown.catalog.sequence());
        let root = read_root(bucket, level).await?;
        let here: HashSet<_> =
            bucket.list(PACK_DIRECTORY, None).await?.into_iter().map(|it| it.key).collect();
        if let Some((root, version)) = &root
            && let Some((key, _)) = packs_of(root).into_iter().find(|(key, _)| !here.contains(key))
        {
            return Err(match read_root(bucket, level).await?.is_some_and(|now| now.1 != *version) {
                true => unavailable("the checkpoint has changed while it was checked"),
                false => lost(&key),
            });
        }
        let checkpoint = root.map_or(Sequence(0), |it| it.0.sequence()).min(last);
        self.restock_entries(checkpoint.next()..=last).await?;
        // Only backups need those. If the primary has lost one too, taking over makes nothing worse.
        if let Err(error) = self.restock_entries(Sequence(1)..=checkpoint).await {
            tracing::warn!(%error, "the catalog's history is not whole");
            self.ask_primary(&Request::Report).await?;
        }
        Ok(())
    }
}

pub(super) fn lost(key: &str) -> crate::Error {
    unavailable(format!("the standby's store has lost {key}"))
}

/// Whether `key` is a segment's, of a database or a shard that `catalog` has never had.
fn is_unborn(key: &str, catalog: &Catalog) -> bool {
    let database = || Some(DatabaseId(key.strip_prefix(SEGMENTS)?.split_once('/')?.0.parse().ok()?));
    database().zip(FileId::parse(key)).is_some_and(|(database, FileId { shard, .. })| {
        catalog.database(database).is_none() && !catalog.is_database_dropped(database)
            || catalog.heirs_of(shard).next().is_none() && !catalog.is_shard_dropped(shard)
    })
}
