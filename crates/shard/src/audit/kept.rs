//! Checking the segments that only the past has, which an undelete or a restore to an earlier time may need.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::DatabaseId;
use windlass_cuts::keys::{self, Kept};
use windlass_manifest::FileId;

use super::census::{Census, READS_AT_ONCE};
use super::reading::Read;
use super::{Depth, Finding, Object, Report, fault_in};
use crate::layout::database_directory;
use crate::past::{NO_SHARD, StandIns};
use crate::{Damage, Error};

pub(super) const COST: &str = "only the past has it, so no query is affected, but an undelete or a restore to an earlier time that needs it fails";

/// Call this once `report` has all that the present needs.
pub(super) async fn check(
    census: &Census,
    depth: Depth,
    only: Option<&BTreeSet<String>>,
    report: &mut Report,
) -> Result<(), Error> {
    if census.catalog.horizon().is_none() || census.is_behind {
        return Ok(());
    }
    report.findings.extend(super::gaps::check(census).await?);
    let folders = census.files().past().folders().await?;
    let databases = folders.iter().filter_map(|it| keys::database_of(it));
    for database in Vec::from_iter(databases.filter(|&id| census.catalog.database(id).is_some())) {
        let mut segments = marked(census, database).await?;
        segments.retain(|key, _| {
            !report.needed.contains(key)
                && only.is_none_or(|it| it.contains(key))
                && !census.intact.lock().contains(key)
        });
        if depth == Depth::Listings && !segments.is_empty() {
            let listed = census.bucket.segments().list(&database_directory(database)).await?;
            listed.iter().filter(|it| it.size > 0).for_each(|it| _ = segments.remove(&it.key));
        }
        let checks = Vec::from_iter(segments.into_iter().map(|(key, bytes)| damage_of(census, key, bytes)));
        let found: Vec<_> = stream::iter(checks).buffered(READS_AT_ONCE).try_collect().await?;
        let holds = Vec::from_iter(census.rows(database, |_| true, None));
        let finding = |damage| Finding { damage, holds: holds.clone(), object: Object::Kept(database) };
        report.findings.extend(found.into_iter().flatten().map(finding));
    }
    Ok(())
}

/// Those that have neither expired nor been scrubbed, with the sizes that their markers give.
async fn marked(census: &Census, database: DatabaseId) -> Result<BTreeMap<String, u64>, Error> {
    let mut kept = BTreeMap::new();
    for folder in [keys::markers(database), keys::stand_ins(database)] {
        let listed = census.bucket.list(&folder, None).await?;
        kept.extend(listed.into_iter().filter_map(|it| Kept::parse(&it.key).map(|(_, kept)| (it.key, kept))));
    }
    let stand_ins = StandIns::among(kept.values().cloned());
    let lasting = kept.into_iter().filter_map(|(key, kept)| match kept {
        Kept::Marker { until, bytes, .. } if census.catalog.keeps(until) => {
            Some((keys::marked_segment(&key)?, bytes))
        }
        _ => None,
    });
    Ok(lasting.filter(|(key, _)| !stand_ins.0.contains_key(&StandIns::name_of_own(key.as_bytes()))).collect())
}

async fn damage_of(census: &Census, key: String, marked_bytes: u64) -> Result<Option<Damage>, Error> {
    let (cluster, name) = (census.catalog.cluster(), key.clone());
    let fault = match census.read_object(&key).await? {
        // A restore marks its segments before it puts them, and may have failed in between.
        Read::Gone if FileId::parse(&key).is_none_or(|it| it.shard == NO_SHARD) => return Ok(None),
        Read::Gone => return Ok(Some(Damage::missing(key))),
        // A sweep has found it unlisted, as it finds each damaged segment that a repair has given up.
        _ if marked_bytes == 0 => return Ok(None),
        Read::Withheld(why) => Some(why.to_string()),
        Read::Found(body) => census.env.compute(move || fault_in(cluster, &name, &body)).await,
    };
    census.intact.lock().extend(fault.is_none().then(|| key.clone()));
    Ok(fault.map(|why| Damage::unreadable(key, why)))
}
