//! Volumes, which keep a shard's list of segments short however long its history is.
//!
//! A volume is a segment with no rows that stands for a run of segments which will not be merged again, or of other
//! volumes. Its summary covers theirs, and its guide holds their tag values, so a scan opens only the volumes that it
//! needs.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use windlass_base::{ClusterId, DecodeError, TableId};
use windlass_batch::Places;
use windlass_scan::TimeRange;

use crate::compact::{SETTLED_BYTES, Set, sets};
use crate::format::{GuideWriter, Root};
use crate::lookup::Sought;
use crate::tags::Probes;
use crate::{Built, Engine, Erasures, Keep, Segment, SegmentError, SegmentFormat, SegmentId, Summary};

/// A volume of more distinct tag values than this gets no guide. Making one takes 16 bytes for each.
const MAX_GUIDE_ENTRIES: usize = 8 << 20;

/// When segments are put in a volume. No answer depends on these; tests shrink them.
#[derive(Clone, Copy, Debug)]
pub struct Binding {
    /// A set of this size is too large for routine merges to take.
    pub settled_bytes: u64,
    /// A volume is made of at least this many segments, and as many newer ones stay outside.
    pub segments: usize,
    /// This many volumes of one depth make a deeper one.
    pub volumes: usize,
}

impl Default for Binding {
    fn default() -> Self {
        Self { settled_bytes: SETTLED_BYTES, segments: 48, volumes: 8 }
    }
}

/// The next volume to make.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VolumePlan {
    /// Rising positions in the list.
    pub inputs: Vec<usize>,
    /// The volume goes in front of the segment at this position, which is the first input or before it.
    pub place: usize,
}

/// Each of `listed` comes with its depth: 0 for a segment, and for a volume one more than the deepest that it lists.
pub fn plan_volume(listed: &[(&Summary, u8)], binding: Binding) -> Option<VolumePlan> {
    let deepest = listed.iter().map(|it| it.1).max()?;
    let of_volumes = (1..=deepest).find_map(|depth| {
        runs(listed, |other| other <= depth).find_map(|run| {
            // Whatever lies before and between them goes along.
            let last = run.clone().filter(|&at| listed[at].1 == depth).nth(binding.volumes - 1)?;
            Some(VolumePlan { inputs: (run.start..=last).collect(), place: run.start })
        })
    });
    let old = &listed[..listed.len().saturating_sub(binding.segments)];
    of_volumes.or_else(|| {
        runs(old, |depth| depth == 0).filter(|run| !run.is_empty()).find_map(|run| {
            let mut sets = sets(listed[run.clone()].iter().map(|it| it.0));
            // A set is never divided, since the guide to it is in its last segment.
            sets.pop_if(|_| listed[run.end].0.id.set == listed[run.end - 1].0.id.set);
            let inputs = settled(&sets, binding)?.into_iter().map(|position| run.start + position);
            Some(VolumePlan { inputs: inputs.collect(), place: run.start })
        })
    })
}

/// The longest runs of positions whose depths all `fit`.
fn runs(listed: &[(&Summary, u8)], fits: impl Fn(u8) -> bool) -> impl Iterator<Item = Range<usize>> {
    let mut start = 0;
    listed.split(move |it| !fits(it.1)).map(move |run| {
        start += run.len() + 1;
        start - run.len() - 1..start - 1
    })
}

/// The oldest settled sets, if they are enough. They move in front of the thin sets of late rows between them, which
/// so go on merging with one another. A small set that shares time with a later settled one cannot be passed, and
/// goes along.
fn settled(sets: &[Set], binding: Binding) -> Option<Vec<usize>> {
    let (mut taken, mut passed) = (Vec::new(), Vec::<&Set>::new());
    for set in sets {
        if set.bytes < binding.settled_bytes || set.is_sparse() {
            passed.push(set);
            // Merges have had their chance with so many.
            if passed.len() < binding.segments {
                continue;
            }
            taken.extend(passed.drain(..).flat_map(|set| &set.positions));
        } else {
            let trapped = passed.iter().rposition(|other| other.time.overlaps(set.time));
            taken.extend(passed.drain(..trapped.map_or(0, |last| last + 1)).flat_map(|set| &set.positions));
            taken.extend(&set.positions);
        }
        if taken.len() >= binding.segments {
            taken.sort_unstable();
            return Some(taken);
        }
    }
    None
}

/// What was given to [`Engine::bind`], out of the last `root_bytes` of the volume.
pub fn listing_of(root: &[u8], cluster: ClusterId, volume: &Summary) -> Result<Bytes, SegmentError> {
    Root::decode(root, cluster, volume)?.listing.ok_or(DecodeError("a segment is not a volume").into())
}

impl Segment {
    pub(crate) fn unpack(
        &self,
        listing: &[u8],
        wanted: &dyn Fn(&Summary) -> bool,
    ) -> Result<Vec<Self>, DecodeError> {
        self.reader.clone().unpack(listing, wanted).inspect_err(|_| self.reader.suspect())
    }
}

impl Engine {
    /// Makes a volume that stands for `segments`, of which there is at least one. `listing` is what the
    /// [`crate::RangeReader`] of the volume will find them by. This reads all their indexes.
    pub async fn bind(&self, segments: &[Segment], listing: Bytes) -> Result<Built, SegmentError> {
        let mut bytes = Vec::new();
        let listed_tables = self.tables_of(segments).await?;
        let entries = self.guide_to(segments).await?;
        let guide;
        (guide, bytes) = self
            .env
            .compute(move || (entries.map(|mut it| it.finish(SegmentFormat::VOLUME, &mut bytes)), bytes))
            .await;
        let (id, format) = (SegmentId { set: self.env.random(), part: 0 }, SegmentFormat::VOLUME);
        let root = Root { tables: Vec::new(), listing: Some(listing), listed_tables, guide }.encode(
            self.cluster,
            id,
            format,
        );
        bytes.extend_from_slice(&root);
        let summary = Summary::of_volume(id, bytes.len(), root.len(), segments.iter().map(|it| &it.summary));
        Ok(Built { bytes: bytes.into(), summary })
    }

    /// False if nothing that a volume lists has been erased, or nothing but what was `known` to another engine and
    /// what that kept. This reads only the volume.
    pub async fn may_erase_from(
        &self,
        volume: &Segment,
        keep: &Keep,
        known: Option<&(Self, Keep)>,
    ) -> Result<bool, SegmentError> {
        let (root, stamp) = (self.root(volume).await?, volume.summary.stamp);
        for &(table, time) in &root.listed_tables {
            let of = |engine: &Self| {
                Erasures::of(engine.for_layer(volume.summary.rollup).erase.as_ref(), table, time, stamp)
            };
            let (now, before) = (of(self), known.map_or_else(Erasures::default, |known| of(&known.0)));
            let is_kept = keep(table).is_some();
            if !is_kept && known.is_none_or(|known| known.1(table).is_some()) {
                return Ok(true);
            }
            // Another shard's erased rows count too, since this volume keeps their segments in the bucket.
            let places = Places::ALL;
            let is_new = |dropped: &(_, _)| dropped.1 > stamp && !before.dropped_columns.contains(dropped);
            if (is_kept && now.keep_from > time.min && before.keep_from <= time.max)
                || now.dropped_columns.iter().any(is_new)
            {
                return Ok(true);
            }
            for delete in now.deletes.iter().filter(|delete| !before.deletes.contains(delete)) {
                let probes = &Probes::all_of(&delete.tags);
                if self
                    .may_list(
                        volume,
                        &root,
                        &Sought { table, places: &places, time: delete.time, probes, may_fail: false },
                    )
                    .await?
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    async fn tables_of(&self, segments: &[Segment]) -> Result<Vec<(TableId, TimeRange)>, SegmentError> {
        let mut tables = BTreeMap::new();
        for segment in segments {
            let root = self.root(segment).await?;
            for (table, time) in
                root.tables.iter().map(|it| (it.table, it.time)).chain(root.listed_tables.iter().copied())
            {
                tables.entry(table).and_modify(|all: &mut TimeRange| *all = all.union(time)).or_insert(time);
            }
        }
        // Lent segments may have none of the borrower's tables, and a volume must name one.
        if let Some(Segment { summary, .. }) = segments.first().filter(|_| tables.is_empty()) {
            tables.insert(*summary.tables.start(), summary.time);
        }
        Ok(tables.into_iter().collect())
    }

    async fn guide_to(&self, segments: &[Segment]) -> Result<Option<GuideWriter>, SegmentError> {
        let mut all = GuideWriter::default();
        for segment in segments {
            let root = self.root(segment).await?;
            if root.listing.is_some() {
                // A guide's hashes are of the table IDs that it was written with.
                let guide = root.guide.clone().filter(|_| segment.summary.renumbered.is_empty());
                let Some(guide) = guide else { return Ok(None) };
                let bytes = segment.read_one(guide.range()).await?;
                let add = move || all.add_stored(&guide, &bytes, 0).map(|()| all);
                all = self.env.compute(add).await.inspect_err(|_| segment.reader.suspect())?;
            }
            for entry in &root.tables {
                let (index, table) = (self.read_index(segment, entry, None).await?, entry.table);
                let add = move || {
                    (0..index.series_count()).for_each(|series| all.add_series(table, index.key(series), 0));
                    all
                };
                all = self.env.compute(add).await;
            }
            let size;
            (size, all) = self.env.compute(move || (all.size(), all)).await;
            if size > MAX_GUIDE_ENTRIES {
                return Ok(None);
            }
        }
        Ok(Some(all))
    }
}

impl Summary {
    /// The sizes are the volume's own, and it has no series. All else covers `listed`.
    fn of_volume<'a>(
        id: SegmentId,
        bytes: usize,
        root_bytes: usize,
        mut listed: impl Iterator<Item = &'a Self>,
    ) -> Self {
        let first = listed.next().expect("a volume lists something").clone();
        let all = listed.fold(first, |all, next| Self {
            tables: *all.tables.start().min(next.tables.start())..=*all.tables.end().max(next.tables.end()),
            hashes: *all.hashes.start().min(next.hashes.start())..=*all.hashes.end().max(next.hashes.end()),
            time: TimeRange::union(all.time, next.time),
            bulk: TimeRange::union(all.bulk, next.bulk),
            points: all.points + next.points,
            // Scans take the lowest stamp to leave out the deletes that no segment needs.
            stamp: all.stamp.min(next.stamp),
            ..all
        });
        let (format, bytes, root_bytes) = (SegmentFormat::VOLUME, bytes as u64, root_bytes as u32);
        Self { id, format, bytes, root_bytes, series: 0, renumbered: Default::default(), ..all }
    }
}
