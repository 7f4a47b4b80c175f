//! The buckets that a [seam](windlass_catalog::Rollup::seams) divides, as past states had rolled them up whole.
//!
//! Those figures are void, so they are computed again, once for each version of a manifest and for each deletion that its
//! states were subject to. Versions that list the same raw rows share an extract. What a state had not rolled up is left to
//! [`super::states`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use windlass_base::{RollupId, Sequence, ShardId, TableId};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Cut, Database, FinalExpiry, Places, Rollup, RowDelete, Settlement};
use windlass_cuts::keys::{self, Kept};
use windlass_files::cache::StoredSegment;
use windlass_files::{Error, segment_format};
use windlass_manifest::{Manifest, Part};
use windlass_scan::TimeRange;
use windlass_segment::{Erase, Keep, Rolled};

use super::{Settling, buckets, extract, read, roll_only, unless_lost};
use crate::buckets::{Extracts, known_deletes, name_of_parts};
use crate::graft::undelete::erased_but_for;
use crate::lists;
use crate::state::State;

/// A bucket with a seam that a settlement knows.
#[derive(Clone, Copy)]
struct Divided {
    rollup: RollupId,
    since: Sequence,
    time: TimeRange,
}

impl Divided {
    fn all<'a>(now: &'a Database, settlement: &'a Settlement) -> impl Iterator<Item = Self> {
        let of = |rollup: &Rollup, seam: &FinalExpiry| Self {
            rollup: rollup.id,
            since: seam.sequence,
            time: TimeRange {
                min: rollup.bucket_start(seam.before),
                max: rollup.bucket_end(seam.before) - 1,
            },
        };
        let all = now.rollups().iter().flat_map(move |rollup| {
            // One entry makes several, for different tables.
            let entries = rollup.seams().chunk_by(|a, b| (a.sequence, a.before) == (b.sequence, b.before));
            entries.map(move |it| of(rollup, &it[0]))
        });
        all.filter(|it| it.since <= settlement.entry && it.time.min < settlement.end(now))
    }

    /// The entries of those `deletes` that reach into it.
    fn entries<'a>(self, deletes: impl Iterator<Item = &'a RowDelete>) -> BTreeSet<Sequence> {
        let reaches =
            |it: &&RowDelete| self.time.overlaps(TimeRange { min: it.rows.first, max: it.rows.last });
        deletes.filter(reaches).map(|it| it.sequence).collect()
    }

    /// Its raw segments among the `parts` that a shard has below an entry, if the seam voids a figure that those call whole.
    /// They come with those of the deletions' `entries` that they are subject to.
    fn raw(
        self,
        parts: &[Part],
        below: Sequence,
        entries: &BTreeSet<Sequence>,
    ) -> Option<(Vec<Part>, BTreeSet<Sequence>)> {
        let layer = |of| {
            parts.iter().filter(move |it| it.summary.rollup == of && it.summary.time.overlaps(self.time))
        };
        let rolled =
            layer(None).filter_map(|it| Some(it.rolled?.sequence)).min().filter(|&it| it < self.since)?;
        // An owner may have dropped a void figure before it has computed the new one.
        let mut voids = entries.iter().chain([&self.since]);
        let had_figure =
            layer(Some(self.rollup)).next().is_some() || voids.any(|&it| rolled < it && it <= below);
        let oldest = layer(None).map(|it| it.summary.stamp).min().filter(|_| had_figure)?;
        let applying = entries.iter().filter(|&&it| oldest < it && it <= below);
        Some((layer(None).cloned().collect(), applying.copied().collect()))
    }

    fn key(
        self,
        settlement: &Settlement,
        (now, shard): (&Database, ShardId),
        raw: &[Part],
        last: Sequence,
    ) -> Kept {
        let of = ((self.rollup, (self.since, self.time.min)), (shard, last)).encode();
        extract(settlement, &[of, name_of_parts(now.id, raw)].concat())
    }
}

/// The parts that go above a state's own, for a copy of some `tables`. The rollups that lack some are added to `lacking`.
pub(crate) async fn figures(
    state: &State<'_>,
    tables: &[TableId],
    [then, now]: [&Database; 2],
    lacking: &mut BTreeSet<Arc<str>>,
) -> Result<Vec<Part>, Error> {
    let mut parts = Vec::new();
    for settlement in Vec::from_iter(now.settlements()) {
        for bucket in Vec::from_iter(Divided::all(now, &settlement)) {
            let was_open = |rollup: &&Arc<Rollup>| {
                let was_open = |&table| {
                    let first = rollup.follows_from(table).max(bucket.time.min);
                    rollup.covers(table)
                        && first < settlement.whole_from(now, rollup.id, table)
                        && first <= bucket.time.max
                };
                rollup.id == bucket.rollup && tables.iter().any(was_open)
            };
            let Some(rollup) = then.listed_rollups().find(was_open) else { continue };
            let in_force = bucket.entries(then.tables_with_rules().flat_map(|it| &it.1.deletes));
            for shard in state.table.map_or(then.shards(), |table| then.shards_of_table(table)) {
                for version in state.keeper.files().versions_below(state.catalog, shard, state.below).await? {
                    let (of, listed) = ((now, version.shard), version.confined().parts);
                    let Some((raw, mut entries)) = bucket.raw(&listed, state.below, &in_force) else {
                        continue;
                    };
                    let key = bucket.key(&settlement, of, &raw, entries.pop_last().unwrap_or_default());
                    match read(state.keeper, now.id, &key).await? {
                        // A parent's has the series of its other heirs too.
                        Some(kept) => {
                            parts.extend(kept.into_iter().map(|it| Part { visible: shard.region(), ..it }))
                        }
                        None => _ = lacking.insert(rollup.terms.name.clone()),
                    }
                }
            }
        }
    }
    Ok(parts)
}

impl Settling<'_> {
    pub(super) async fn keep_seams(&self, horizon: Cut) -> Result<(), Error> {
        let Self { keeper, catalog, database, ref settlement, .. } = *self;
        let divided = Vec::from_iter(Divided::all(database, settlement));
        if divided.is_empty() {
            return Ok(());
        }
        let mut deletes =
            known_deletes(keeper, catalog, database, &Extracts::of(keeper, database).await?).await?;
        deletes.iter_mut().for_each(|(&table, known)| known.extend(database.finals_of(table)));
        let with_entries = |it: Divided| (it, it.entries(deletes.values().flatten()));
        let divided = Vec::from_iter(divided.into_iter().map(with_entries));
        let (deletes, mut made, mut previous) = (Arc::new(deletes), BTreeSet::new(), None);
        for ((shard, until, counter), last) in self.versions().await? {
            let began = previous.replace((shard, until)).filter(|it| it.0 == shard).map(|it| it.1);
            let key = Kept::Version { shard, until, counter }.key(database.id);
            let manifest = match last {
                _ if until < horizon.sequence => None,
                None => lists::manifest_under(keeper, shard, &key).await?,
                read => read,
            };
            let parts = manifest.map(|it| it.confined().parts).unwrap_or_default();
            for (bucket, known) in &divided {
                let Some((raw, mut entries)) = bucket.raw(&parts, until, known) else { continue };
                let during = entries.split_off(&began.unwrap_or_default());
                let lasts = [Sequence(0)].into_iter().chain(entries.pop_last());
                for last in lasts.chain(during) {
                    let key = bucket.key(settlement, (database, shard), &raw, last);
                    if made.insert(key.key(database.id)) {
                        let deletes = deletes.clone();
                        let before = move |table| {
                            let all = deletes.get(&table).into_iter().flatten();
                            all.filter(|it| it.sequence <= last).cloned().collect()
                        };
                        unless_lost(self.keep_seam(key, *bucket, raw.clone(), before).await)?;
                    }
                }
            }
        }
        Ok(())
    }

    /// Every version of a manifest, by its shard, the entry that ended it and its counter. The last ones have been read.
    async fn versions(&self) -> Result<BTreeMap<(ShardId, Sequence, u64), Option<Manifest>>, Error> {
        let last = lists::last_manifests(self.keeper, self.database.id).await?;
        let mut all =
            BTreeMap::from_iter(last.into_iter().map(|it| ((it.shard, Sequence(u64::MAX), 0), Some(it))));
        for listed in self.keeper.bucket.list(&keys::all_versions(self.database.id), None).await? {
            if let Some((_, Kept::Version { shard, until, counter })) = Kept::parse(&listed.key) {
                all.insert((shard, until, counter), None);
            }
        }
        Ok(all)
    }

    /// `raw` is subject to all final deletions, and to those that `deletes` gives for each table.
    async fn keep_seam(
        &self,
        key: Kept,
        bucket: Divided,
        mut raw: Vec<Part>,
        deletes: impl Fn(TableId) -> Vec<RowDelete> + Send + Sync + 'static,
    ) -> Result<(), Error> {
        let (catalog, now, settlement) =
            (self.catalog.clone(), self.database.clone(), self.settlement.clone());
        let of_table = move |table| {
            let mut erasures = erased_but_for(&catalog, &now, table, &deletes(table), i64::MIN);
            let settled = buckets(&now, None, &settlement, bucket.rollup, table);
            let settled = settled.start.max(bucket.time.min)..settled.end.min(bucket.time.max + 1);
            roll_only(&mut erasures, bucket.rollup, settled, |seam| seam == bucket.since);
            erasures
        };
        let erase = Erase { sequence: self.catalog.sequence(), of_table: Arc::new(of_table) };
        let engine = self.keeper.engine.erasing(erase).writing(segment_format(self.catalog));
        // Other versions with these segments may have rolled up more of them.
        let rolled = Some(Rolled { sequence: Sequence(0), pending: TimeRange::EMPTY });
        raw.iter_mut().for_each(|it| it.rolled = rolled);
        let (raw, keep): (_, Keep) = (self.raw(raw).await?, Arc::new(|_| Some(Places::ALL)));
        let inputs = raw.iter().map(StoredSegment::for_engine).collect();
        self.keep(key, &raw, vec![engine.roll_up(bucket.rollup, inputs, keep, i64::MIN, bucket.since)]).await
    }
}
