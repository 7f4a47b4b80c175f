//! What must be kept, or a second site must have, to finish an undelete.

use windlass_base::ClusterId;
use windlass_blob::Bucket;
use windlass_catalog::{Catalog, Graft, GraftKind};
use windlass_cuts::PastError;
use windlass_cuts::keys::Kept;
use windlass_files::Error;
use windlass_files::volume::Volumes;
use windlass_scan::TimeRange;

use crate::lists::{List, StandIns};
use crate::settle;

/// Its own, and those of the figures that settlements may have kept for it.
pub fn lists_of_graft(graft: &Graft, catalog: &Catalog) -> Vec<Kept> {
    let mut lists = vec![Kept::Parts { until: graft.below, id: graft.id }];
    if let GraftKind::Undelete { table, deletes } = &graft.kind
        && let Some((database, delete)) = catalog.database(graft.source).zip(deletes.first())
    {
        let later = database.settlements().filter(|it| graft.below <= it.entry);
        lists.extend(later.map(|it| settle::undeletes::key(&it, *table, delete)));
    }
    lists
}

/// The keys and sizes of the objects that a graft reads, as far as the lists and volumes in `bucket` tell. `stand_ins` are
/// the keys of its source's.
pub async fn objects_of_graft(
    bucket: &Bucket,
    cluster: ClusterId,
    (graft, catalog): (&Graft, &Catalog),
    stand_ins: &[String],
) -> Result<Vec<(String, u64)>, Error> {
    let stand_ins = StandIns::among(stand_ins.iter().filter_map(|key| Some(Kept::parse(key)?.1)));
    let (database, mut objects) = (graft.source, Vec::new());
    let mut lists = lists_of_graft(graft, catalog);
    while let Some(list) = lists.pop() {
        objects.push((list.key(database), 0));
        let parts = match List::read_from(bucket, cluster, database, &list).await {
            Err(PastError::Lost { .. }) => continue,
            read => read?.parts,
        };
        let mut note = |part, _| {
            let name = StandIns::name(database, &part);
            match stand_ins.0.get(&name) {
                Some(&until) => lists.push(Kept::Instead { name, until }),
                None => objects.push((part.file().key(database), part.summary.bytes)),
            }
        };
        Volumes { bucket, cluster, database, time: TimeRange::ALL }.walk(parts, &mut note).await?;
    }
    Ok(objects)
}
