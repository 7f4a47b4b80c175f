//! A consumer's place, which it keeps as text.
//!
//! ```text
//! text    the bytes in Base64 for URLs
//! bytes   version (1) | the fields of `Cursor` | CRC-32 of all that (4)
//! ```
//!
//! It is not signed. Whatever it says, a consumer gets only rows of a database that it may read, and none that were erased.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use windlass_base::{DatabaseId, Sequence, StreamId, StreamPosition};
use windlass_batch::Premise;
use windlass_catalog::wire::Wire;
use windlass_catalog::{Catalog, Entry, wire_struct};

use crate::Error;
use crate::arrears::{Arrears, FIRST_SPARE};

/// Any node may get the cursor next, so another version needs a level of its own.
const VERSION: u8 = 1;
const MAX_TEXT_BYTES: usize = 16 << 10;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cursor {
    /// Half of the cluster's ID.
    pub(crate) cluster: u64,
    /// How many promotions the cluster had seen.
    pub(crate) term: u32,
    pub(crate) database: DatabaseId,
    /// The last entry that has been dealt with, and half of its hash.
    pub(crate) sequence: Sequence,
    pub(crate) hash: u32,
    /// Every row that is stamped below this has been dealt with, wherever it lies.
    pub(crate) since: Sequence,
    /// In each stream that carries the database, by their IDs. Then come its [`Arrears`].
    pub(crate) places: Vec<Place>,
    /// A checksum of the table and the condition that were last found to fit.
    pub(crate) vetted: u32,
    pub(crate) knows_of_drop: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Place {
    pub stream: StreamId,
    pub slot: u64,
    /// How many of the database's rows in that slot have been dealt with, and the slot's count or
    /// [order](crate::source::Plain::order) then. If a scrub has changed that, the slot is begun again.
    pub rows: (u32, u32),
}

wire_struct!(Cursor { cluster, term, database, sequence, hash, since, places, vetted, knows_of_drop });
wire_struct!(Place { stream, slot, rows });

impl From<StreamPosition> for Place {
    fn from(StreamPosition { stream, slot }: StreamPosition) -> Self {
        Self { stream, slot, rows: (0, 0) }
    }
}

impl Cursor {
    /// Past an entry, and in each stream at its end in `ends`.
    pub fn at_cut(catalog: &Catalog, database: DatabaseId, entry: &Entry, ends: &[StreamPosition]) -> Self {
        Self {
            cluster: catalog.cluster().0 as u64,
            term: catalog.site_term(),
            database,
            sequence: entry.sequence,
            hash: entry.hash() as u32,
            since: entry.sequence,
            places: ends.iter().copied().map(Place::from).collect(),
            vetted: 0,
            knows_of_drop: false,
        }
    }

    /// For a write that must not replace anything which lies ahead.
    pub fn premise(&self) -> Premise {
        let real = self.places.iter().filter(|it| it.stream < FIRST_SPARE);
        let places = real.map(|&Place { stream, slot, .. }| StreamPosition { stream, slot });
        Premise { sequence: self.sequence, places: places.collect() }
    }

    pub fn encode(&self) -> String {
        let mut bytes = vec![VERSION];
        self.put(&mut bytes);
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        BASE64_URL_SAFE_NO_PAD.encode(bytes)
    }

    pub fn parse(text: &str) -> Result<Self, Error> {
        let bytes =
            (text.len() <= MAX_TEXT_BYTES).then(|| BASE64_URL_SAFE_NO_PAD.decode(text).ok()).flatten();
        let parts = bytes.as_deref().and_then(<[u8]>::split_last_chunk);
        match parts.filter(|&(body, sum)| crc32fast::hash(body) == u32::from_le_bytes(*sum)) {
            Some(([VERSION, fields @ ..], _)) => {
                Self::decode(fields).ok().filter(Self::is_sound).ok_or_else(Self::damaged)
            }
            Some(([version, ..], _)) if *version > VERSION => Err(Error::Invalid(format!(
                "the cursor is of version {version}, which needs a newer release"
            ))),
            _ => Err(Self::damaged()),
        }
    }

    pub(crate) fn damaged() -> Error {
        Error::Invalid("the cursor is damaged: send it exactly as the feed gave it".into())
    }

    pub(crate) fn is_sound(&self) -> bool {
        Sequence(0) < self.since
            && self.since <= self.sequence
            && self.places.is_sorted_by(|a, b| a.stream < b.stream)
            && self.places.iter().all(|place| place.rows.0 <= place.rows.1)
    }

    /// False if it has passed something that a promotion has lost, or that is yet to come. A restore shows by the hash.
    pub(crate) fn is_within(&self, catalog: &Catalog) -> bool {
        let is_before = |end: &StreamPosition| {
            self.places.iter().all(|it| it.stream != end.stream || (it.slot, it.rows.0) <= (end.slot, 0))
        };
        // One that has gone back for its arrears does not tell how far it had come.
        let has_gone_back =
            || Arrears::take_from(&mut self.places.clone()).is_ok_and(|it| it.due_at.is_some());
        let mut losses = catalog.promotions().filter(|it| it.term > self.term && it.from.is_none());
        self.sequence <= catalog.sequence()
            && self.term <= catalog.site_term()
            && losses.all(|it| self.sequence <= it.after && it.ends.iter().all(is_before) && !has_gone_back())
    }

    pub(crate) fn is_of(&self, catalog: &Catalog) -> bool {
        self.cluster == catalog.cluster().0 as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PINNED: &str = "Ae-br834rNGRAQEHhAft_QPSBgEC8KIEAygFAKVknTk";

    #[test]
    fn its_text_is_pinned_and_any_damage_is_noticed() {
        let cursor = Cursor {
            cluster: 0x0123_4567_89ab_cdef,
            term: 1,
            database: DatabaseId(7),
            sequence: Sequence(900),
            hash: 0xfeed,
            since: Sequence(850),
            places: vec![Place { stream: StreamId(2), slot: 70_000, rows: (3, 40) }],
            vetted: 5,
            knows_of_drop: false,
        };
        assert_eq!((cursor.encode().as_str(), Cursor::parse(PINNED)), (PINNED, Ok(cursor.clone())));
        for at in 0..PINNED.len() {
            assert!(Cursor::parse(&PINNED[..at]).is_err());
            for letter in ["A", "z", "_", "=", "é"].into_iter().filter(|it| **it != PINNED[at..=at]) {
                assert!(Cursor::parse(&[&PINNED[..at], letter, &PINNED[at + 1..]].concat()).is_err());
            }
        }
        let twice = Cursor { places: cursor.places.repeat(2), ..cursor };
        assert!(Cursor::parse(&twice.encode()).is_err());
    }
}
