//! Segments that belong to no shard, and lists of parts that are no manifest.
//!
//! ```text
//! list   seal | tables | deletions | parts
//! ```

use std::collections::BTreeMap;

use bytes::Bytes;
use windlass_base::{ClusterId, DatabaseId, Epoch, Sequence, ShardId, TableId};
use windlass_blob::Bucket;
use windlass_catalog::wire::Wire;
use windlass_catalog::{Region, RowDelete};
use windlass_cuts::keys::{self, Kept};
use windlass_cuts::{FormatError, PastError, seal};
use windlass_files::layout::{NO_SHARD, database_directory, shard_of_manifest, stand_in_name};
use windlass_files::{Error, volume};
use windlass_manifest::{Manifest, Part, Rank};
use windlass_segment::Built;

use crate::Keeper;

const MAGIC: &[u8; 4] = b"WLPL";

#[derive(Debug, Default, PartialEq)]
pub(super) struct List {
    /// For a restore, those that it copies.
    pub tables: Vec<TableId>,
    /// For an undelete, the others that its rows are subject to, which the catalog may have forgotten.
    pub deletes: Vec<RowDelete>,
    pub parts: Vec<Part>,
}

impl List {
    pub fn of(parts: Vec<Part>) -> Self {
        Self { parts, ..Self::default() }
    }

    pub fn encode(&self, cluster: ClusterId) -> Bytes {
        let parts = Part::encode_all(self.parts.iter());
        seal(MAGIC, cluster)
            .wrap(|out| ((self.tables.clone(), self.deletes.clone()), &parts[..]).put(out))
            .into()
    }

    fn decode(cluster: ClusterId, object: &[u8]) -> Result<Self, FormatError> {
        let ((tables, deletes), parts) = Wire::decode(seal(MAGIC, cluster).open(object)?.1)?;
        Ok(Self { tables, deletes, parts: Part::decode_all(parts)? })
    }

    /// Also reads a kept manifest as one.
    pub async fn read(keeper: &Keeper, database: DatabaseId, kept: &Kept) -> Result<Self, PastError> {
        Self::read_from(&keeper.bucket, keeper.cluster, database, kept).await
    }

    pub async fn read_from(
        bucket: &Bucket,
        cluster: ClusterId,
        database: DatabaseId,
        kept: &Kept,
    ) -> Result<Self, PastError> {
        let key = kept.key(database);
        let object = bucket.get(&key).await?.ok_or_else(|| PastError::missing(&key))?.body;
        match *kept {
            Kept::Version { shard, .. } => Manifest::decode(cluster, shard, &object)
                .map(|manifest| Self::of(manifest.parts))
                .map_err(|why| PastError::lost(&key, why)),
            _ => Self::decode(cluster, &object).map_err(|why| PastError::lost(&key, why)),
        }
    }

    /// Its parts. One that has expired meanwhile, or is lost, has none that anybody could use.
    pub async fn parts(keeper: &Keeper, database: DatabaseId, kept: &Kept) -> Result<Vec<Part>, PastError> {
        match Self::read(keeper, database, kept).await {
            Err(PastError::Lost { .. }) => Ok(Vec::new()),
            read => Ok(read?.parts),
        }
    }
}

/// What lies under the keys of a database's manifests. A shard that was split or merged has its last version there, until that
/// is moved into the past. So read these before listing the past.
pub(super) async fn last_manifests(keeper: &Keeper, database: DatabaseId) -> Result<Vec<Manifest>, Error> {
    let mut all = Vec::new();
    for listed in keeper.bucket.list(&database_directory(database), None).await? {
        if let Some(shard) = shard_of_manifest(&listed.key) {
            all.extend(manifest_under(keeper, shard, &listed.key).await?);
        }
    }
    Ok(all)
}

/// `None` if it is lost, which whoever needs it is told.
pub(super) async fn manifest_under(
    keeper: &Keeper,
    shard: ShardId,
    key: &str,
) -> Result<Option<Manifest>, Error> {
    let object = keeper.bucket.get(key).await?;
    Ok(object.and_then(|it| Manifest::decode(keeper.cluster, shard, &it.body).ok()))
}

/// Stores a segment that is marked from the start, so that it goes once neither the past nor a copy needs it.
pub(super) async fn store(
    keeper: &Keeper,
    database: DatabaseId,
    built: Built,
    rank: Rank,
) -> Result<Part, Error> {
    let until = keeper.log.fresh().await?.sequence();
    let part = Part::new(NO_SHARD, Epoch(until.0), rank, built.summary);
    let (key, list) =
        (part.file().key(database), Kept::Parts { until, id: keeper.env.random() }.key(database));
    // From the list, a scrub learns how to read it.
    keeper.bucket.put(&list, List::of(vec![part.clone()]).encode(keeper.cluster)).await?;
    keeper.past().mark(database, std::slice::from_ref(&key), until, part.summary.bytes).await?;
    keeper.bucket.segments().put(&key, built.bytes).await?;
    Ok(part)
}

/// The lists that take the place of a database's scrubbed parts.
#[derive(Default)]
pub(crate) struct StandIns(pub BTreeMap<u128, Sequence>);

impl StandIns {
    pub async fn of(keeper: &Keeper, database: DatabaseId) -> Result<Self, Error> {
        let listed = keeper.bucket.list(&keys::stand_ins(database), None).await?;
        Ok(Self::among(listed.iter().filter_map(|it| Some(Kept::parse(&it.key)?.1))))
    }

    pub fn among(kept: impl Iterator<Item = Kept>) -> Self {
        let named = kept
            .filter_map(|it| if let Kept::Instead { name, until } = it { Some((name, until)) } else { None });
        Self(named.collect())
    }

    /// It is the same for all the regions in which the database lists a segment.
    pub fn name(database: DatabaseId, part: &Part) -> u128 {
        Self::name_of_own(&part.file().key(database)) ^ u128::from(part.loans_hash())
    }

    pub fn name_of_own(key: &str) -> u128 {
        stand_in_name(key)
    }

    /// Puts them in the place of what they stand in for, and opens the volumes that list any of that.
    pub async fn apply(
        &self,
        keeper: &Keeper,
        database: DatabaseId,
        parts: Vec<Part>,
    ) -> Result<Vec<Part>, Error> {
        if self.0.is_empty() {
            return Ok(parts);
        }
        let mut all = Vec::new();
        for part in parts {
            let name = Self::name(database, &part);
            let within = match self.0.get(&name) {
                Some(&until) => {
                    let instead = List::read(keeper, database, &Kept::Instead { name, until }).await?.parts;
                    instead.into_iter().map(|it| Part { visible: part.visible.clone(), ..it }).collect()
                }
                None if part.volume.is_some() => {
                    volume::contents(keeper.cluster, &keeper.handle(database, part.clone()), &Region::ALL)
                        .await?
                }
                None => {
                    all.push(part);
                    continue;
                }
            };
            let applied = Box::pin(self.apply(keeper, database, within.clone())).await?;
            match part.volume.is_some() && applied == within {
                true => all.push(part),
                false => all.extend(applied.into_iter().map(|it| Part { rolled: part.rolled, ..it })),
            }
        }
        Ok(all)
    }
}
