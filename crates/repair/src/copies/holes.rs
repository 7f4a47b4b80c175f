//! Finding the tables of contents and the kept manifests that are lost. Nothing records their keys, so each shows only as a
//! hole among the others, and is named by where that ends.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::{DatabaseId, Sequence, ShardId, StreamId};
use windlass_catalog::Catalog;
use windlass_cuts::keys::{self, Kept};
use windlass_files::layout::witnessed_version;
use windlass_files::{Damage, Error};
use windlass_manifest::{Manifest, Part};

use crate::census::{Census, READS_AT_ONCE};
use crate::reading::Read;
use crate::{Finding, Object};

/// What a manifest says of the states that may be taken from it.
#[derive(Clone, Copy)]
pub(super) struct Stamps {
    newest: Sequence,
    claimed: Sequence,
}

impl Stamps {
    fn of(manifest: &Manifest) -> Self {
        let newest = manifest.parts.iter().map(Part::newest_stamp).max().unwrap_or_default();
        Self { newest, claimed: Sequence(manifest.claimed.unwrap_or_default().0) }
    }
}

/// Every slot that has been trimmed since `then`, the catalog at the horizon, must have a table of contents or a gap.
pub(super) fn in_contents(now: &Catalog, then: &Catalog, listed: &[String]) -> Vec<Finding> {
    let open = now.streams().chain(then.streams()).map(|it| (it.id, Vec::new()));
    let mut streams = BTreeMap::<StreamId, Vec<_>>::from_iter(open);
    for (id, slots) in listed.iter().filter_map(|key| keys::parse_contents(key)) {
        streams.entry(id).or_default().push((slots.start, slots.end));
    }
    let mut findings = Vec::new();
    for (id, mut runs) in streams.into_iter().filter(|(id, _)| !then.has_closed(*id)) {
        let end = match now.stream(id) {
            Some(open) => open.trimmed_to(),
            None if now.has_closed(id) => u64::MAX,
            None => continue,
        };
        // A stream that was about to be closed may have taken more rows after all, so only its last end is true.
        let closing = runs.iter().filter(|run| run.1 == u64::MAX && end == u64::MAX).max().copied();
        runs.retain(|run| run.1 < u64::MAX);
        runs.extend(closing);
        let ends = ends_of_holes(runs, then.stream(id).map_or(0, |it| it.trimmed_to()), end);
        findings.extend(ends.into_iter().map(|end| {
            let place = if end == u64::MAX { "its end".into() } else { format!("the slots before {end}") };
            let damage =
                Damage::missing(format!("the table of contents in {}s{id}/ for {place}", keys::ROOT));
            Finding { damage, holds: Vec::new(), object: Object::Kept(Default::default()) }
        }));
    }
    findings
}

/// Of those that begin within `next..end`. Runs may overlap.
fn ends_of_holes(mut runs: Vec<(u64, u64)>, mut next: u64, end: u64) -> Vec<u64> {
    let mut ends = Vec::new();
    runs.sort_unstable();
    for (first, until) in runs {
        ends.extend((next < first.min(end)).then_some(first));
        next = next.max(until);
    }
    ends.extend((next < end).then_some(end));
    ends
}

/// The manifests that are in place. Read them before the versions are listed, since each change keeps its version first.
pub(super) async fn present(census: &Census) -> Result<BTreeMap<(DatabaseId, ShardId), Stamps>, Error> {
    let lineages = census
        .catalog
        .shards()
        .flat_map(|shard| shard.ancestors.iter().chain([&shard.id]).map(|&id| (shard.database, id)));
    let read = async |(database, id)| match census.manifests(database).read(id).await {
        // That is a finding of its own.
        Err(Error::Damage(_)) => Ok(None),
        read => read.map(|stored| Some(((database, id), Stamps::of(&stored?.manifest)))),
    };
    let reads = Vec::from_iter(BTreeSet::from_iter(lineages).into_iter().map(read));
    let found: Vec<_> = stream::iter(reads).buffered(READS_AT_ONCE).try_collect().await?;
    Ok(found.into_iter().flatten().collect())
}

/// The kept manifests that are damaged or lost. A manifest stands for every state since the version before it, so it must have
/// no rows from after that. One that has lost only parts has a witness instead.
pub(super) async fn in_versions(
    census: &Census,
    then: Option<&Catalog>,
    present: BTreeMap<(DatabaseId, ShardId), Stamps>,
    listed: &[String],
) -> Result<Vec<Finding>, Error> {
    let (catalog, mut lost) = (&census.catalog, Vec::new());
    let kept = listed.iter().filter_map(|key| Some((key, Kept::parse(key)?)));
    let kept = Vec::from_iter(kept.filter(|(_, (database, kept))| {
        catalog.database(*database).is_some() && kept.until().is_some_and(|until| catalog.keeps(until))
    }));
    let mut chains = BTreeMap::from_iter(present.keys().map(|&shard| (shard, Vec::new())));
    for (key, (database, kept)) in &kept {
        if let Kept::Version { shard, until, .. } = *kept {
            chains.entry((*database, shard)).or_default().push((*key, until));
        }
    }
    let witnesses =
        Vec::from_iter(kept.iter().map(|it| &it.1).filter(|it| matches!(it.1, Kept::Parts { .. })));
    for ((database, shard), versions) in chains {
        let own = witnesses.iter().filter(|it| it.0 == database).map(|it| &it.1);
        // A listing may have passed a version just before it and its witness were put, but then a second check finds it.
        let witnessed =
            own.filter_map(|it| witnessed_version(shard, it)).map(|version| version.key(database));
        lost.extend(
            witnessed
                .filter(|key| listed.binary_search(key).is_err())
                .map(|key| (database, Damage::missing(key))),
        );

        let reads = Vec::from_iter(versions.iter().map(|&(key, _)| read(census, shard, key)));
        let read: Vec<_> = stream::iter(reads).buffered(READS_AT_ONCE).try_collect().await?;
        let all = read.into_iter().chain(present.get(&(database, shard)).copied().map(Ok));
        for (at, stamps) in all.enumerate() {
            let Some(Stamps { newest, claimed }) =
                stamps.map_err(|damage| lost.push((database, damage))).ok()
            else {
                continue;
            };
            let has_no_parent = catalog.shard(shard).is_some_and(|it| it.ancestors.is_empty());
            let since = match at.checked_sub(1) {
                Some(before) => versions[before].1.next(),
                None if has_no_parent || then.is_some_and(|it| it.shard(shard).is_some()) => Sequence(0),
                // An heir begins with the rows of its parents.
                None => claimed.next(),
            };
            if newest >= since && catalog.keeps(newest) {
                let folder = format!("{}version/{shard}/", keys::of_database(database));
                lost.push((
                    database,
                    Damage::missing(format!("the manifest in {folder} from before entry {newest}")),
                ));
            }
        }
    }
    let finding = |(database, damage)| {
        let holds = Vec::from_iter(census.rows(database, |_| true, None));
        Finding { damage, holds, object: Object::Kept(database) }
    };
    Ok(lost.into_iter().map(finding).collect())
}

async fn read(census: &Census, shard: ShardId, key: &str) -> Result<Result<Stamps, Damage>, Error> {
    Ok(match census.read_object(key).await? {
        Read::Gone => Err(Damage::missing(key)),
        Read::Withheld(why) => Err(Damage::unreadable(key, why)),
        Read::Found(body) => Manifest::decode(census.catalog.cluster(), shard, &body)
            .map(|it| Stamps::of(&it))
            .map_err(|why| Damage::unreadable(key, why)),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_holes_are_those_that_a_walk_over_every_slot_finds() {
        // Every choice of three runs, and of the slots that are needed, among six.
        let all = Vec::from_iter((0..6).flat_map(|first| (first + 1..=6).map(move |end| (first, end))));
        for choice in 0..all.len().pow(4) {
            let [a, b, c, (from, end)] =
                [0, 1, 2, 3].map(|digit| all[choice / all.len().pow(digit) % all.len()]);
            let is_lost = |slot| ![a, b, c].iter().any(|run| (run.0..run.1).contains(&slot));
            let firsts = (from..end).filter(|&slot| is_lost(slot) && (slot == from || !is_lost(slot - 1)));
            let expected = firsts.map(|first| (first..6).find(|&slot| !is_lost(slot)).unwrap_or(end));
            assert_eq!(ends_of_holes(vec![a, b, c], from, end), Vec::from_iter(expected));
        }
    }
}
