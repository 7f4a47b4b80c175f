//! Whose files these are.
//!
//! A checkpoint, log or mark that was copied in from another group, process or store passes every checksum. So
//! each says which replica wrote it, and one that names another counts as damaged. The stamp lies where every
//! release passes over it, so it needs no level. A file that an older release wrote has none, and is believed.
//!
//! | File | Where the stamp is |
//! |---|---|
//! | A log | The body of its first record, which is the lowest vote |
//! | A checkpoint | Its digest, as the offset of a chunk that no state can name |
//! | A mark | Its digest, after the other fields |

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::Path;

use xxhash_rust::xxh3::xxh3_64;

use super::record::{self, Head};
use super::{FileId, Position, patiently};
use crate::body::Body;
use crate::codec::{Codec, codec, encode};
use crate::layout::{GroupId, Slot};
use crate::raft::{ORIGIN, Vote};

/// More than the first record of a log takes.
const RECORD_BYTES: u64 = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    pub store: u128,
    pub slot: Slot,
    pub group: GroupId,
}
codec!(struct Stamp { store, slot, group });

impl Stamp {
    pub fn digest(&self) -> u64 {
        xxh3_64(&encode(self))
    }

    /// The record that a log file begins with.
    pub fn record(&self) -> (Head, Body) {
        (Head::Vote(Vote { leader_id: ORIGIN.leader_id, committed: false }), Body::new(encode(self).into()))
    }

    /// The stamp of a log file, unless it has none or that cannot be read. Bytes after it are passed over.
    pub fn of_log(dir: &Path, file: FileId) -> Option<Self> {
        let mut bytes = Vec::new();
        patiently(|| File::open(file.path(dir))).ok()?.take(RECORD_BYTES).read_to_end(&mut bytes).ok()?;
        match record::read(Position::start_of(file), bytes.into()) {
            Ok(Some((Head::Vote(_), Some(body), _))) => Self::get(&mut body.data().clone()).ok(),
            _ => None,
        }
    }
}

/// Whether a file that bears the digest `found` is another's than that of the replica `own`.
pub fn is_foreign(found: Option<u64>, own: Option<Stamp>) -> bool {
    found.zip(own).is_some_and(|(found, own)| found != own.digest())
}

/// The store and the slot that the newest logs of most groups in a process's folder name.
pub fn holder_of(dir: &Path) -> io::Result<Option<(u128, Slot)>> {
    let mut votes = BTreeMap::<_, usize>::new();
    for entry in patiently(|| fs::read_dir(dir))? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with("group-") && entry.path().is_dir() {
            let files = super::list(&entry.path(), fs::Metadata::len)?;
            let newest = files.iter().rfind(|(file, _)| matches!(file, FileId::Log(_)));
            if let Some(stamp) = newest.and_then(|(file, _)| Stamp::of_log(&entry.path(), *file)) {
                *votes.entry((stamp.store, stamp.slot)).or_default() += 1;
            }
        }
    }
    let all: usize = votes.values().sum();
    Ok(votes.into_iter().find(|(_, count)| 2 * count > all).map(|(holder, _)| holder))
}
