//! What a key's name says about where it lives and how urgent it is.

/// `windlass store` keeps the keys with this prefix in a group of their own.
pub const CATALOG: &str = "catalog/";
pub(super) const CHECKPOINTS: &str = "catalog/checkpoint/";

/// `windlass store` serves its snapshots under this folder, and stores no key there.
pub const SNAPSHOTS: &str = ".snapshot/";
/// Getting this key takes one, and gives its name.
pub const NEW_SNAPSHOT: &str = ".snapshot/new";

/// S3's limit.
pub const MAX_KEY_BYTES: usize = 1024;

/// Every acknowledgement waits for the WAL and the catalog's tail, so those do not queue behind each other,
/// behind the schema loads of a cold node, or behind segments. Keys with none of these prefixes share a lane.
const PREFIX_LANES: [&str; 3] = [CHECKPOINTS, CATALOG, "wal/"];

/// Manifests are tiny, and a takeover claims a hundred at once while writes and queries wait.
pub(super) const MANIFEST_LANE: usize = PREFIX_LANES.len() + 1;
/// A cold node's scans ask for thousands of blocks at once. Large gets would wait behind them all.
pub(super) const BLOCK_LANE: usize = MANIFEST_LANE + 1;
const MAX_BLOCK_BYTES: u64 = 128 << 10;
/// Flushes and trimming wait for puts, and writes for those. So no read is ahead of one.
const PUT_LANE: usize = BLOCK_LANE + 1;
pub(super) const LANES: usize = PUT_LANE + 1;

pub(crate) fn lane(key: &str) -> usize {
    if key.ends_with("/manifest") {
        return MANIFEST_LANE;
    }
    PREFIX_LANES.iter().position(|prefix| key.starts_with(prefix)).unwrap_or(PREFIX_LANES.len())
}

/// The lane for a get of so many bytes of an object.
pub(super) fn lane_of_range(key: &str, bytes: u64) -> usize {
    match lane(key) {
        shared if shared == PREFIX_LANES.len() && bytes <= MAX_BLOCK_BYTES => BLOCK_LANE,
        own => own,
    }
}

pub(super) fn lane_of_put(key: &str) -> usize {
    match lane(key) {
        shared if shared == PREFIX_LANES.len() => PUT_LANE,
        own => own,
    }
}

/// The unit that `windlass store` places on a group: up to two folders of a key.
///
/// ```
/// # use windlass_blob::s3::directory;
/// assert_eq!(["wal/7/12", "shard/3/a/b", "hint/x", "x"].map(directory), ["wal/7/", "shard/3/", "hint/", ""]);
/// ```
pub fn directory(key: &str) -> &str {
    &key[..key.match_indices('/').take(2).last().map_or(0, |(at, _)| at + 1)]
}

/// Refuses a key that a URL or a listing could not carry unchanged.
pub(super) fn check(key: &str) -> Result<(), crate::BackendError> {
    let is_plain = key.len() <= MAX_KEY_BYTES
        && (!key.contains(char::is_control) || key == crate::pairing::GUARD)
        && key.split('/').all(|part| !matches!(part, "" | "." | ".."));
    is_plain.then_some(()).ok_or_else(|| crate::BackendError::Refused(format!("{key:?} cannot be a key")))
}
