//! Where things are in the bucket.
//!
//! ```text
//! wal/INCARNATION/SLOT                        the writes that one node of an old release took
//! shard/DATABASE/SHARD/manifest               what a shard consists of
//! shard/DATABASE/SHARD/EPOCH-SET-PART[-RANK]  a segment
//! ```

use windlass_base::{DatabaseId, Incarnation, ShardId};
use windlass_cuts::keys::Kept;
pub use windlass_manifest::{FileId, Slot};

pub const WAL_ROOT: &str = "wal/";
pub const SHARD_ROOT: &str = "shard/";
/// No shard has this ID.
pub const NO_SHARD: ShardId = ShardId(0);

pub fn wal_directory(incarnation: Incarnation) -> String {
    format!("{WAL_ROOT}{incarnation}/")
}

/// Slots are padded, so that keys sort in write order.
pub fn wal_key(incarnation: Incarnation, slot: Slot) -> String {
    format!("{WAL_ROOT}{incarnation}/{:016}", slot.0)
}

pub fn parse_wal_key(key: &str) -> Option<(Incarnation, Slot)> {
    let (incarnation, slot) = key.strip_prefix(WAL_ROOT)?.split_once('/')?;
    Some((Incarnation(incarnation.parse().ok()?), Slot(slot.parse().ok()?)))
}

pub fn database_directory(database: DatabaseId) -> String {
    format!("shard/{database}/")
}

/// The database of a manifest's or a segment's key.
pub fn database_of(key: &str) -> Option<DatabaseId> {
    Some(DatabaseId(key.strip_prefix(SHARD_ROOT)?.split_once('/')?.0.parse().ok()?))
}

/// The shard in whose folder a key lies.
pub fn shard_of(key: &str) -> Option<ShardId> {
    key.strip_prefix(SHARD_ROOT)?.split('/').nth(1)?.parse().ok().map(ShardId)
}

pub fn shard_of_manifest(key: &str) -> Option<ShardId> {
    database_of(key)?;
    key.strip_suffix("/manifest")?.rsplit_once('/')?.1.parse().ok().map(ShardId)
}

pub fn shard_directory(database: DatabaseId, shard: ShardId) -> String {
    format!("shard/{database}/{shard}/")
}

pub fn manifest_key(database: DatabaseId, shard: ShardId) -> String {
    format!("shard/{database}/{shard}/manifest")
}

/// The name of the list that stands in for a database's own segment once that is scrubbed.
pub fn stand_in_name(key: &str) -> u128 {
    xxhash_rust::xxh3::xxh3_128(key.as_bytes())
}

/// The bits of a witness's ID that are its version's counter. The others are a hash of the shard.
pub const WITNESS_COUNTER: u64 = u32::MAX as u64;

pub fn witness_id(shard: ShardId, counter: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64(shard.to_string().as_bytes()) & !WITNESS_COUNTER | counter.min(WITNESS_COUNTER)
}

/// The version that an object of the past vouches for, if it is one of this shard's witnesses.
pub fn witnessed_version(shard: ShardId, kept: &Kept) -> Option<Kept> {
    let &Kept::Parts { until, id } = kept else { return None };
    let counter = id & WITNESS_COUNTER;
    (id == witness_id(shard, counter)).then_some(Kept::Version { shard, until, counter })
}

#[cfg(test)]
mod tests {
    use windlass_base::Epoch;
    use windlass_manifest::Rank;
    use windlass_segment::SegmentId;

    use super::*;

    #[test]
    fn keys_are_pinned_and_parse_back() {
        assert_eq!(wal_key(Incarnation(3), Slot(12)), "wal/3/0000000000000012");
        assert_eq!(parse_wal_key("wal/3/0000000000000012"), Some((Incarnation(3), Slot(12))));
        let file = FileId {
            shard: ShardId(5),
            epoch: Epoch(70),
            segment: SegmentId { set: 0xab, part: 1 },
            rank: Rank::NONE,
            rollup: None,
            lender: None,
        };
        assert_eq!(file.key(DatabaseId(2)), "shard/2/5/70-00000000000000ab-1");
        assert_eq!(FileId::parse(&file.key(DatabaseId(2))), Some(file));
        let ranked = FileId { rank: Rank::NONE.next(Epoch(70)), ..file };
        assert_eq!(ranked.key(DatabaseId(2)), "shard/2/5/70-00000000000000ab-1-46000000");
        assert_eq!(FileId::parse(&ranked.key(DatabaseId(2))), Some(ranked));
        let rolled_up = FileId { rollup: Some(windlass_base::RollupId(0x90)), ..ranked };
        assert_eq!(rolled_up.key(DatabaseId(2)), "shard/2/5/70-00000000000000ab-1-46000000-90");
        assert_eq!(FileId::parse(&rolled_up.key(DatabaseId(2))), Some(rolled_up));
        assert_eq!(manifest_key(DatabaseId(2), ShardId(5)), "shard/2/5/manifest");
        assert_eq!(FileId::parse("shard/2/5/manifest"), None);
    }
}
