//! A note, kept outside a group's folder, of how far the replica had got.
//!
//! A log that has lost its end, or a folder that has lost its files, looks just like one that never had them.
//! The mark tells them apart. It is only a lower bound, so it is written in place and is seldom synced. The file
//! holds it twice, a page apart, each time as a length, a CRC-32 and the bytes.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;

use super::stamp::{Stamp, is_foreign};
use super::{FOREIGN, FileId, Position, patiently, report_damage, room, sync_dir};
use crate::codec::{Codec, encode, take};
use crate::raft::{LogId, ORIGIN};

const COPIES_AT: [usize; 2] = [0, 4096];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    /// An entry that this replica has applied, and that is therefore committed.
    pub applied: LogId,
    /// The log was durable up to here.
    pub synced: Position,
    /// The replica may have acknowledged entries of which it has no trace, and has not caught up since.
    pub forgetful: bool,
    /// Its files may hold bodies that no checkpoint names, so none is freed until it has every chunk again.
    pub keeps_files: bool,
    /// The replica may have acknowledged entries up to this one, and its log has not got there. 0.8.0 and earlier drop it.
    pub floor: LogId,
    /// The number of the last run on this disk. 0.8.0 and earlier drop it too.
    pub run: u64,
    /// The replica has gone on from a loss, and has yet to look for deleted keys that have come back. 0.9.0 and earlier drop it.
    pub may_hold_revived: bool,
}

impl Default for Mark {
    fn default() -> Self {
        Self {
            applied: ORIGIN,
            synced: Position::start_of(FileId::Log(0)),
            forgetful: false,
            keeps_files: false,
            floor: ORIGIN,
            run: 0,
            may_hold_revived: false,
        }
    }
}

impl Mark {
    pub fn sealed(&self, stamp: Option<Stamp>) -> Vec<u8> {
        let mut bytes = encode(&((self.applied, self.synced), (self.forgetful, self.keeps_files)));
        // A replica has its stamp before it has a floor or a run.
        if let Some(stamp) = stamp {
            bytes.extend(encode(&stamp.digest()));
            bytes.extend(Some(self.floor).filter(|it| *it > ORIGIN || self.run > 0).iter().flat_map(encode));
            bytes.extend(Some(self.run).filter(|it| *it > 0).iter().flat_map(encode));
            bytes
                .extend(Some(true).filter(|_| self.may_hold_revived && self.run > 0).iter().flat_map(encode));
        }
        [encode(&(bytes.len() as u32, crc32fast::hash(&bytes))), bytes].concat()
    }

    /// Bytes after the known fields are passed over, so that a later release can add some.
    fn unseal(mut bytes: Bytes) -> Option<(Self, Option<u64>)> {
        let (len, sum) = <(u32, u32)>::get(&mut bytes).ok()?;
        let mut bytes = take(&mut bytes, len as usize).ok().filter(|bytes| crc32fast::hash(bytes) == sum)?;
        let ((applied, synced), (forgetful, keeps_files)) = Codec::get(&mut bytes).ok()?;
        let (stamp, floor) = (u64::get(&mut bytes).ok(), LogId::get(&mut bytes).unwrap_or(ORIGIN));
        let (run, may_hold_revived) =
            (u64::get(&mut bytes).unwrap_or(0), bool::get(&mut bytes).unwrap_or(false));
        Some((Self { applied, synced, forgetful, keeps_files, floor, run, may_hold_revived }, stamp))
    }

    pub fn load(path: &Path, own: Option<Stamp>) -> io::Result<Option<Self>> {
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            Err(error) if super::is_bad_sector(&error) => Bytes::new(),
            other => Bytes::from(other?),
        };
        let found = COPIES_AT.into_iter().find_map(|at| Self::unseal(bytes.slice(at.min(bytes.len())..)));
        if is_foreign(found.and_then(|(_, stamp)| stamp), own) {
            report_damage(path, FOREIGN);
            return Ok(None);
        }
        Ok(found.map(|(mark, _)| mark))
    }

    pub fn write(&self, path: &Path, stamp: Option<Stamp>, durably: bool) -> io::Result<()> {
        let (bytes, is_new) = (self.sealed(stamp), !path.exists());
        room::insist(|| {
            let file = patiently(|| File::options().write(true).create(true).truncate(false).open(path))?;
            COPIES_AT.into_iter().try_for_each(|at| file.write_all_at(&bytes, at as u64))?;
            if durably || is_new { file.sync_data() } else { Ok(()) }
        })?;
        if is_new { sync_dir(path.parent().expect("a file is in a folder")) } else { Ok(()) }
    }
}
