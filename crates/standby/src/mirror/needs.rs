//! The objects that a cut names.

pub(super) mod undeletes;

use windlass_assets::{Place, pages_listed_in};
use windlass_base::HashSet;
use windlass_catalog::Catalog;
use windlass_shard::{AsOf, ManifestCopy};
use windlass_stream::slot::SlotId;

use futures::{StreamExt, TryStreamExt, stream};

use super::copy::Wanted;
use super::{Mirror, Shown};
use crate::cut::REQUESTS_AT_ONCE;
use crate::{Result, unavailable};

/// For objects whose size no cut gives.
const USUAL_BYTES: u64 = 64 << 10;

#[derive(Default)]
pub(super) struct Needs {
    pub objects: Vec<Wanted>,
    /// Some of them list others, and are not here to be read.
    pub may_be_more: bool,
}

impl Mirror {
    /// What a cut needs beyond `base`, and perhaps some of that one's objects too. Its manifests are stored.
    pub(super) async fn needs(&self, catalog: &Catalog, rows: &AsOf, base: Option<&Shown>) -> Result<Needs> {
        let (mut needs, held) = (Needs::default(), base.map(|it| &it.held.cut.rows));
        // The oldest slots first, since the primary deletes those first.
        for stream in catalog.streams() {
            let new = stream.floor.max(held.map_or(0, |it| it.end_of(stream.id)))..rows.end_of(stream.id);
            let kept = new.filter(|&slot| !stream.is_trimmed(slot));
            needs.objects.extend(kept.map(|slot| (SlotId::of(stream, slot).key(), USUAL_BYTES)));
        }
        let pairs = rows.manifests.iter().map(|&new| (new, held.and_then(|it| it.manifest_of(new.shard))));
        let walks: Vec<_> =
            pairs.filter(|&(new, old)| Some(new) != old).map(|(new, old)| self.segments(new, old)).collect();
        let known: HashSet<_> = base.iter().flat_map(|it| asset_indexes(&it.catalog)).collect();
        let reads: Vec<_> =
            asset_indexes(catalog).filter(|it| !known.contains(it)).map(|it| self.pages(it)).collect();
        let mut all = (stream::iter(walks).buffered(REQUESTS_AT_ONCE))
            .chain(stream::iter(reads).buffered(REQUESTS_AT_ONCE));
        while let Some(Needs { objects, may_be_more }) = all.try_next().await? {
            needs.objects.extend(objects);
            needs.may_be_more |= may_be_more;
        }
        Ok(needs)
    }

    async fn segments(&self, new: ManifestCopy, old: Option<ManifestCopy>) -> Result<Needs> {
        let bucket = &self.site.bucket;
        let mut parts = new.read(bucket, self.cluster).await?.parts;
        if let Some(old) = old
            && let Ok(old) = old.read(bucket, self.cluster).await
        {
            let held: HashSet<_> = old.parts.iter().map(|it| it.file()).collect();
            parts.retain(|it| !held.contains(&it.file()));
        }
        let (objects, is_whole) = new.objects(bucket, self.cluster, parts).await?;
        Ok(Needs { objects, may_be_more: !is_whole })
    }

    async fn pages(&self, index: Place) -> Result<Needs> {
        let object = self.site.bucket.get(&index.key()).await?;
        let pages = object
            .map(|it| pages_listed_in(self.cluster, index, &it.body))
            .transpose()
            .map_err(unavailable)?;
        let objects = pages.iter().flatten().chain([&index]).map(|it| (it.key(), USUAL_BYTES)).collect();
        Ok(Needs { objects, may_be_more: pages.is_none() })
    }
}

fn asset_indexes(catalog: &Catalog) -> impl Iterator<Item = Place> {
    let tables = catalog.databases().flat_map(|database| database.asset_tables());
    tables.filter_map(|table| Some(Place::of(&table, table.rows.index?)))
}
