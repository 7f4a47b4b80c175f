//! The list of a backup's objects. It is text: a heading, a line for each key, and a last line with the XXH3-128
//! of all before it, so that an index which was cut or altered is never taken for a smaller backup.
//!
//! ```text
//! windlass backup 2
//! SUM SIZE STAMP KEY
//! lost KEY
//! end SUM
//! ```
//!
//! A key with both kinds of line is of an object that was copied although it is damaged, for the sake of its intact
//! parts. Releases up to 0.5.0 go by the second line.

use std::collections::BTreeMap;
use std::fmt::Write;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use windlass_blob::Version;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

const HEADING: &str = "windlass backup 2\n";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    /// XXH3-128 of the object.
    pub sum: u128,
    pub size: u64,
    /// A hash of its version in the bucket, by which a listing shows that it has not changed.
    pub stamp: u64,
    pub is_damaged: bool,
}

impl Entry {
    pub fn of(body: &[u8], version: &Version) -> Self {
        Self { sum: xxh3_128(body), size: body.len() as u64, stamp: stamp(version), is_damaged: false }
    }
}

pub fn stamp(version: &Version) -> u64 {
    xxh3_64(version.0.trim_matches('"').as_bytes())
}

/// `None` stands for an object that is needed, and of which there is no copy.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Index(pub BTreeMap<String, Option<Entry>>);

impl Index {
    pub fn get(&self, key: &str) -> Option<Entry> {
        *self.0.get(key)?
    }

    /// The keys of which it has no intact copy.
    pub fn gaps(&self) -> impl Iterator<Item = &String> {
        self.0.iter().filter(|(_, entry)| entry.is_none_or(|it| it.is_damaged)).map(|(key, _)| key)
    }

    pub fn encode(&self) -> Bytes {
        let mut text = HEADING.to_owned();
        for (key, entry) in &self.0 {
            if let Some(Entry { sum, size, stamp, .. }) = entry {
                _ = writeln!(text, "{sum:032x} {size} {stamp:016x} {key}");
            }
            if entry.is_none_or(|it| it.is_damaged) {
                _ = writeln!(text, "lost {key}");
            }
        }
        format!("{text}end {:032x}\n", xxh3_128(text.as_bytes())).into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let whole = str::from_utf8(bytes).ok().and_then(|text| text.strip_suffix('\n')?.rsplit_once("end "));
        let whole =
            whole.filter(|(text, sum)| u128::from_str_radix(sum, 16) == Ok(xxh3_128(text.as_bytes())));
        let (text, _) = whole.context("it is cut short or damaged")?;
        ensure!(text.starts_with(HEADING), "a later release wrote it");
        let line = |line: &str| {
            if let Some(key) = line.strip_prefix("lost ") {
                return Some((key.to_owned(), None));
            }
            let [sum, size, stamp, key] = line.splitn(4, ' ').collect::<Vec<_>>().try_into().ok()?;
            let (sum, stamp) = (u128::from_str_radix(sum, 16).ok()?, u64::from_str_radix(stamp, 16).ok()?);
            Some((key.to_owned(), Some(Entry { sum, size: size.parse().ok()?, stamp, is_damaged: false })))
        };
        let mut index = Self::default();
        for read in text.lines().skip(1).map(line) {
            let (key, entry) = read.context("a line is malformed")?;
            let damaged = index.get(&key).map(|it| Entry { is_damaged: true, ..it });
            index.0.insert(key, entry.or(damaged));
        }
        Ok(index)
    }

    /// The form of release 0.3.0: a line of sum and key for each object. It cannot say that one is lost.
    pub fn decode_old(bytes: &[u8]) -> Option<Self> {
        let line = |line: &str| {
            let (sum, key) = line.split_once(' ')?;
            Some((
                key.to_owned(),
                Some(Entry {
                    sum: u128::from_str_radix(sum, 16).ok()?,
                    size: 0,
                    stamp: 0,
                    is_damaged: false,
                }),
            ))
        };
        str::from_utf8(bytes).ok()?.lines().map(line).collect::<Option<_>>().map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_text_is_as_released_and_any_cut_or_flipped_bit_is_refused() {
        let entry = Entry { sum: 1, size: 2, stamp: 3, is_damaged: false };
        let index = Index([("a b".into(), Some(entry)), ("the end ".into(), None)].into());
        let text = index.encode();
        assert!(text.starts_with(
            b"windlass backup 2\n00000000000000000000000000000001 2 0000000000000003 a b\nlost the end \nend "
        ));
        assert_eq!(Index::decode(&text).unwrap(), index);
        let damaged = Index([("a".into(), Some(Entry { is_damaged: true, ..entry }))].into());
        assert_eq!(Index::decode(&damaged.encode()).unwrap(), damaged);
        for at in 0..text.len() {
            let mut flipped = text.to_vec();
            flipped[at] ^= 1;
            assert!(Index::decode(&text[..at]).is_err() && Index::decode(&flipped).is_err(), "{at}");
        }
    }
}
