//! What the segments of a shard whose manifest is damaged say of the catalog.
//!
//! Only a manifest says under which entry a segment was written. But no segment names a table or a column before the log
//! has it. One that does shows that the log has lost its end, until that ID is given out again.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::{ColumnId, DatabaseId, Sequence, TableId};
use windlass_files::layout::database_directory;
use windlass_files::{Error, is_unborn_shard};
use windlass_manifest::{FileId, Part};
use windlass_segment::inspect;

use super::census::Census;
use super::reading::Read;

/// Each is read whole.
const SEGMENTS_AT_ONCE: usize = 4;

/// The newest epoch in the keys of the segments of those shards' databases, as the entry that began it, with that key.
pub(super) async fn newest_tenure(census: &Census) -> Result<Option<(Sequence, String)>, Error> {
    let mut newest = None;
    for database in BTreeSet::from_iter(census.unknown().map(|(shard, _)| shard.database)) {
        let listed = census.bucket.segments().list(&database_directory(database)).await?;
        let files = listed.into_iter().filter_map(|it| Some((FileId::parse(&it.key)?, it.key)));
        // A standby that was promoted may have copied segments from beyond its cut.
        let is_own =
            |file: &FileId| census.catalog.site_term() == 0 || is_unborn_shard(&census.catalog, file.shard);
        newest = newest
            .max(files.filter(|it| is_own(&it.0)).map(|(file, key)| (Sequence(file.epoch.0), key)).max());
    }
    Ok(newest)
}

/// The segments of such shards that name an ID which the census's catalog has not given out, among their newest `bytes`.
pub(super) async fn find(census: &Census, mut bytes: u64) -> Result<Vec<(DatabaseId, Part)>, Error> {
    let mut files = Vec::new();
    let writers = census.unknown().flat_map(|(shard, _)| {
        shard.ancestors.iter().chain([&shard.id]).map(|&writer| (writer, shard.database))
    });
    for (writer, database) in BTreeMap::from_iter(writers) {
        let listed = census.stored_by(database, writer).await?;
        let raw = listed.iter().filter_map(|it| Some((FileId::parse(&it.key)?, it.size)));
        let mut raw: Vec<_> = raw.filter(|(file, _)| file.rollup.is_none()).collect();
        raw.sort_by_key(|(file, _)| Reverse((file.rank, file.epoch)));
        files.extend(raw.into_iter().zip(0..).map(|((file, size), age)| (age, database, file, size)));
    }
    files.sort_by_key(|it| it.0);
    files.retain(|&(.., size)| bytes.checked_sub(size).map(|left| bytes = left).is_some());
    let reads: Vec<_> =
        files.into_iter().map(|(_, database, file, _)| stray(census, database, file)).collect();
    let found: Vec<_> = stream::iter(reads).buffered(SEGMENTS_AT_ONCE).try_collect().await?;
    Ok(found.into_iter().flatten().collect())
}

/// A segment that is damaged shows nothing, and is not listed again either.
async fn stray(
    census: &Census,
    database: DatabaseId,
    file: FileId,
) -> Result<Option<(DatabaseId, Part)>, Error> {
    let body = match census.read_object(&file.key(database)).await? {
        Read::Found(body) => body,
        // It may be back, and be listed, after a node has given its IDs out again.
        Read::Withheld(why) if census.is_for_start => return Err(why.into()),
        Read::Gone | Read::Withheld(_) => return Ok(None),
    };
    let (catalog, cluster) = (&census.catalog, census.catalog.cluster());
    let read = move || {
        let summary = inspect(&body, cluster, file.segment).ok().filter(|it| !it.is_volume())?;
        Some((summary.highest_columns(&body, cluster).ok()?, summary))
    };
    let Some((named, summary)) = census.env.compute(read).await else { return Ok(None) };
    let tables = census.tables_of(database).unwrap_or_default();
    let is_lost =
        |(id, highest): (TableId, Option<ColumnId>)| match tables.binary_search_by_key(&id, |it| it.id) {
            Ok(at) => highest >= Some(tables[at].next_column()),
            Err(_) => !catalog.may_hold_table(database, id) && !catalog.is_table_dropped(database, id),
        };
    Ok(named
        .into_iter()
        .any(is_lost)
        .then(|| (database, Part::new(file.shard, file.epoch, file.rank, summary))))
}
