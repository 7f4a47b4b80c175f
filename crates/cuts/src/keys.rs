//! Where the past is kept. A listing alone tells what has expired.
//!
//! ```text
//! past/DATABASE/version/SHARD/UNTIL-COUNTER        a manifest, which was replaced under the entry UNTIL
//! past/DATABASE/replaced/SHARD/NAME.UNTIL.BYTES    empty: no manifest lists shard/DATABASE/SHARD/NAME after UNTIL
//! past/DATABASE/rows/STREAM/END-FIRST-STAMP        a reel, with the stamp of its first slot
//! past/DATABASE/parts/UNTIL-ID                     a list of parts that is no manifest
//! past/DATABASE/instead/NAME.UNTIL                 the parts that stand in for one with erased rows
//! past/sSTREAM/END-FIRST                           which reels hold a run of slots
//! past/sSTREAM/END.GENERATION                      the gap that the slot before END has left
//! past/catalog/expired                             whose rows the expired reels had
//! past/catalog/root/SEQUENCE, past/catalog/packs/  anchors
//! ```

use std::ops::Range;

use windlass_base::{DatabaseId, Sequence, ShardId, StreamId};

use crate::{GapId, ReelId};

pub const ROOT: &str = "past/";
/// Empty. Either says that this bucket holds the past that its catalog names. There are two, so that one may be lost.
pub const BEGUN: [&str; 2] = ["past/catalog/begun", "past/catalog/kept"];
pub(crate) const EXPIRED: &str = "past/catalog/expired";
/// All keys of the past after this are tables of contents.
pub(crate) const BEFORE_CONTENTS: &str = "past/s";
pub(crate) const ANCHORS: &str = "past/catalog/root/";
pub const ANCHOR_PACKS: &str = "past/catalog/packs/";

/// An object of one database's past.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Kept {
    Version {
        shard: ShardId,
        until: Sequence,
        counter: u64,
    },
    /// `segment` is its key within the database's folder.
    Marker {
        segment: String,
        until: Sequence,
        bytes: u64,
    },
    Reel(ReelId),
    Parts {
        until: Sequence,
        id: u64,
    },
    Instead {
        name: u128,
        until: Sequence,
    },
}

pub fn of_database(database: DatabaseId) -> String {
    format!("{ROOT}{database}/")
}

/// The database of a folder that [`of_database`] gives.
pub fn database_of(folder: &str) -> Option<DatabaseId> {
    folder.strip_prefix(ROOT)?.strip_suffix('/')?.parse().ok().map(DatabaseId)
}

pub(crate) fn versions(database: DatabaseId, shard: ShardId) -> String {
    format!("{}{shard}/", all_versions(database))
}

pub fn markers(database: DatabaseId) -> String {
    format!("{ROOT}{database}/replaced/")
}

pub fn reels(database: DatabaseId) -> String {
    format!("{ROOT}{database}/rows/")
}

pub fn all_versions(database: DatabaseId) -> String {
    format!("{ROOT}{database}/version/")
}

pub fn lists(database: DatabaseId) -> String {
    format!("{ROOT}{database}/parts/")
}

pub fn stand_ins(database: DatabaseId) -> String {
    format!("{ROOT}{database}/instead/")
}

pub fn contents_of(stream: StreamId) -> String {
    format!("{ROOT}s{stream}/")
}

pub(crate) fn contents(stream: StreamId, slots: &Range<u64>) -> String {
    format!("{}{:020}-{}", contents_of(stream), slots.end, slots.start)
}

pub fn gap(GapId { stream, generation, slot }: GapId) -> String {
    format!("{}{:020}.{generation}", contents_of(stream), slot + 1)
}

/// A table of contents, or a gap, as its key describes it.
pub(crate) struct Table {
    pub stream: StreamId,
    pub slots: Range<u64>,
    pub gap: Option<GapId>,
}

impl Table {
    pub fn parse(key: &str) -> Option<Self> {
        let (stream, name) = key.strip_prefix(BEFORE_CONTENTS)?.split_once('/')?;
        let stream = StreamId(stream.parse().ok()?);
        if let Some([end, generation]) = numbers(name, '.') {
            let slot = end.checked_sub(1)?;
            return Some(Self { stream, slots: slot..end, gap: Some(GapId { stream, generation, slot }) });
        }
        numbers(name, '-').map(|[end, first]| Self { stream, slots: first..end, gap: None })
    }

    pub fn key(&self) -> String {
        self.gap.map_or_else(|| contents(self.stream, &self.slots), gap)
    }
}

/// The stream and the slots of a table of contents, or of a gap.
pub fn parse_contents(key: &str) -> Option<(StreamId, Range<u64>)> {
    Table::parse(key).map(|it| (it.stream, it.slots))
}

pub(crate) fn anchor(sequence: Sequence) -> String {
    format!("{ANCHORS}{:020}", sequence.0)
}

fn numbers<const N: usize>(text: &str, between: char) -> Option<[u64; N]> {
    text.split(between).map(|word| word.parse().ok()).collect::<Option<Vec<_>>>()?.try_into().ok()
}

impl Kept {
    pub fn key(&self, database: DatabaseId) -> String {
        match *self {
            Self::Version { shard, until, counter } => {
                format!("{}{:020}-{counter:020}", versions(database, shard), until.0)
            }
            Self::Marker { ref segment, until, bytes } => {
                format!("{}{segment}.{until}.{bytes}", markers(database))
            }
            Self::Reel(ReelId { stream, first, end, stamp }) => {
                format!("{}{stream}/{end:020}-{first}-{stamp}", reels(database))
            }
            Self::Parts { until, id } => format!("{}{until}-{id}", lists(database)),
            Self::Instead { name, until } => format!("{}{name:032x}.{until}", stand_ins(database)),
        }
    }

    pub fn parse(key: &str) -> Option<(DatabaseId, Self)> {
        let (database, rest) = key.strip_prefix(ROOT)?.split_once('/')?;
        let kept = match rest.split_once('/')? {
            ("version", rest) => {
                let (shard, name) = rest.split_once('/')?;
                let [until, counter] = numbers(name, '-')?;
                Self::Version { shard: ShardId(shard.parse().ok()?), until: Sequence(until), counter }
            }
            ("replaced", rest) => {
                let (segment, rest) = rest.split_once('.')?;
                let [until, bytes] = numbers(rest, '.')?;
                Self::Marker { segment: segment.into(), until: Sequence(until), bytes }
            }
            ("rows", rest) => {
                let (stream, name) = rest.split_once('/')?;
                let [end, first, stamp] = numbers(name, '-')?;
                Self::Reel(ReelId {
                    stream: StreamId(stream.parse().ok()?),
                    first,
                    end,
                    stamp: Sequence(stamp),
                })
            }
            ("parts", name) => {
                let [until, id] = numbers(name, '-')?;
                Self::Parts { until: Sequence(until), id }
            }
            ("instead", rest) => {
                let (name, until) = rest.split_once('.')?;
                Self::Instead {
                    name: u128::from_str_radix(name, 16).ok()?,
                    until: Sequence(until.parse().ok()?),
                }
            }
            _ => return None,
        };
        Some((DatabaseId(database.parse().ok()?), kept))
    }

    /// The last entry below which a state needs it. A reel has none, and goes by its stream's floor.
    pub fn until(&self) -> Option<Sequence> {
        match *self {
            Self::Version { until, .. }
            | Self::Marker { until, .. }
            | Self::Parts { until, .. }
            | Self::Instead { until, .. } => Some(until),
            Self::Reel(_) => None,
        }
    }
}

/// The key of the segment that a marker's key is about.
pub fn marked_segment(key: &str) -> Option<String> {
    match Kept::parse(key)? {
        (database, Kept::Marker { segment, .. }) => Some(format!("shard/{database}/{segment}")),
        _ => None,
    }
}
