//! What a manifest knows of a volume: a part that stands for many older ones.
//!
//! The volume's object lists them. A split or a merge treats it as any other part, so the range for which it counts
//! narrows theirs.

use std::collections::{BTreeMap, BTreeSet};

use windlass_base::{DecodeError, Reader, Sequence, ShardId, Writer};
use windlass_catalog::Region;
use windlass_segment::SegmentFormat;

use crate::Part;

/// Totals over all that a volume lists, at any depth.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Volume {
    /// One more than the deepest volume that it lists.
    pub depth: u8,
    pub bytes: u64,
    pub series: u64,
    /// The highest stamp. Its summary has the lowest.
    pub stamp: Sequence,
    /// How many segments there are of each format.
    pub segments: BTreeMap<SegmentFormat, u64>,
    /// The shards in whose directories they lie.
    pub writers: BTreeSet<ShardId>,
    /// Some listing names an order by a tag.
    pub is_keyed: bool,
    /// Some part lies in another database's folder.
    pub has_loans: bool,
}

impl Volume {
    pub fn of<'a>(parts: impl Iterator<Item = &'a Part>) -> Self {
        let mut all = Self::default();
        for part in parts {
            all.depth = all.depth.max(part.depth() + 1);
            all.bytes += part.stored_bytes();
            all.series += part.series();
            all.stamp = all.stamp.max(part.newest_stamp());
            part.formats().for_each(|(format, count)| *all.segments.entry(format).or_default() += count);
            all.writers.extend(part.writers());
            all.is_keyed |= part.is_keyed();
            all.has_loans |= part.has_loans();
        }
        all
    }

    /// Without `is_keyed`, which is an extra of its own.
    pub(crate) fn put(&self, out: &mut Vec<u8>) {
        out.put_u8(self.depth);
        [self.bytes, self.series, self.stamp.0].into_iter().for_each(|number| out.put_varint(number));
        out.put_list(&self.segments, |out, (format, &count)| {
            out.put_u8(format.0);
            out.put_varint(count);
        });
        out.put_list(&self.writers, |out, &writer| out.put_varint(writer));
    }

    pub(crate) fn take(input: &mut Reader<'_>, is_keyed: bool) -> Result<Self, DecodeError> {
        Ok(Self {
            depth: input.u8()?,
            bytes: input.varint()?,
            series: input.varint()?,
            stamp: input.varint()?,
            segments: input.list(|it| Ok((SegmentFormat(it.u8()?), it.varint()?)))?.into_iter().collect(),
            writers: input.list(Reader::varint)?.into_iter().collect(),
            is_keyed,
            has_loans: false,
        })
    }
}

impl Part {
    /// The parts in this volume's `listing` that may have rows in `region`, for the region in which they now count.
    pub fn listed(&self, listing: &[u8], region: &Region) -> Result<Vec<Self>, DecodeError> {
        let mut parts = Self::decode_all(listing)?;
        if parts.iter().any(|part| part.depth() >= self.depth()) {
            return Err(DecodeError("a volume lists one that is as deep"));
        }
        parts = parts.into_iter().filter_map(|part| self.lend_along(part)).collect();
        parts.retain_mut(|part| {
            part.visible.intersect(&self.visible).is_some_and(|visible| {
                part.visible = visible;
                part.may_reach(region)
            })
        });
        Ok(parts)
    }

    /// 0 unless it is a volume.
    pub fn depth(&self) -> u8 {
        self.volume.as_ref().map_or(0, |volume| volume.depth)
    }

    /// With all that it lists.
    pub fn stored_bytes(&self) -> u64 {
        self.summary.bytes.saturating_add(self.volume.as_ref().map_or(0, |volume| volume.bytes))
    }

    /// A series counts once for each segment that has it.
    pub fn series(&self) -> u64 {
        self.volume.as_ref().map_or(self.summary.series, |volume| volume.series)
    }

    /// None of its rows was written under a later catalog.
    pub fn newest_stamp(&self) -> Sequence {
        self.volume.as_ref().map_or(self.summary.stamp, |volume| volume.stamp)
    }

    /// How many segments of rows it stands for, by format.
    pub fn formats(&self) -> impl Iterator<Item = (SegmentFormat, u64)> {
        let listed = self.volume.iter().flat_map(|volume| &volume.segments);
        listed
            .map(|(&format, &count)| (format, count))
            .chain(self.volume.is_none().then_some((self.summary.format, 1)))
    }

    pub fn segments(&self) -> u64 {
        self.formats().fold(0, |all, (_, count)| all.saturating_add(count))
    }

    /// The shards of its database whose objects it needs.
    pub fn writers(&self) -> impl Iterator<Item = ShardId> {
        let all = self.volume.iter().flat_map(|volume| &volume.writers).copied().chain([self.shard]);
        all.filter(|_| self.loans.is_empty())
    }
}
