//! Where things are in the bucket.
//!
//! ```text
//! wal/INCARNATION/SLOT                 the writes that one node took, for all its shards
//! shard/DATABASE/SHARD/manifest        what a shard consists of
//! shard/DATABASE/SHARD/EPOCH-SET-PART  a segment
//! ```

use windlass_base::{DatabaseId, Epoch, Incarnation, ShardId};
use windlass_segment::SegmentId;

pub(crate) const WAL_ROOT: &str = "wal/";

/// The position of an object in one incarnation's WAL. The first is 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Slot(pub u64);

impl Slot {
    pub const FIRST: Self = Self(1);

    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

pub(crate) fn wal_directory(incarnation: Incarnation) -> String {
    format!("{WAL_ROOT}{incarnation}/")
}

/// Slots are padded, so that keys sort in write order.
pub(crate) fn wal_key(incarnation: Incarnation, slot: Slot) -> String {
    format!("{WAL_ROOT}{incarnation}/{:016}", slot.0)
}

pub(crate) fn parse_wal_key(key: &str) -> Option<(Incarnation, Slot)> {
    let (incarnation, slot) = key.strip_prefix(WAL_ROOT)?.split_once('/')?;
    Some((Incarnation(incarnation.parse().ok()?), Slot(slot.parse().ok()?)))
}

pub(crate) fn database_directory(database: DatabaseId) -> String {
    format!("shard/{database}/")
}

pub(crate) fn shard_directory(database: DatabaseId, shard: ShardId) -> String {
    format!("shard/{database}/{shard}/")
}

pub(crate) fn manifest_key(database: DatabaseId, shard: ShardId) -> String {
    format!("shard/{database}/{shard}/manifest")
}

/// Names a segment within its database.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct FileId {
    /// The shard that wrote it, which after a split is an ancestor of those that read it.
    pub shard: ShardId,
    /// Tells a sweep whether its writer can still list it in a manifest.
    pub epoch: Epoch,
    pub segment: SegmentId,
}

impl FileId {
    pub fn key(self, database: DatabaseId) -> String {
        let Self { shard, epoch, segment: SegmentId { set, part } } = self;
        format!("shard/{database}/{shard}/{epoch}-{set:016x}-{part}")
    }

    /// `None` for a key that is not a segment's.
    pub fn parse(key: &str) -> Option<Self> {
        let mut parts = key.rsplit('/');
        let (epoch, segment) = parts.next()?.split_once('-')?;
        let (set, part) = segment.split_once('-')?;
        Some(Self {
            shard: ShardId(parts.next()?.parse().ok()?),
            epoch: Epoch(epoch.parse().ok()?),
            segment: SegmentId { set: u64::from_str_radix(set, 16).ok()?, part: part.parse().ok()? },
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_are_pinned_and_parse_back() {
        assert_eq!(wal_key(Incarnation(3), Slot(12)), "wal/3/0000000000000012");
        assert_eq!(parse_wal_key("wal/3/0000000000000012"), Some((Incarnation(3), Slot(12))));
        let file = FileId { shard: ShardId(5), epoch: Epoch(70), segment: SegmentId { set: 0xab, part: 1 } };
        assert_eq!(file.key(DatabaseId(2)), "shard/2/5/70-00000000000000ab-1");
        assert_eq!(FileId::parse(&file.key(DatabaseId(2))), Some(file));
        assert_eq!(manifest_key(DatabaseId(2), ShardId(5)), "shard/2/5/manifest");
        assert_eq!(FileId::parse("shard/2/5/manifest"), None);
    }
}
