//! What a replica keeps in its machine's shared memory, which outlives a crash of the process and is in no copy of the disk.
//! `group::resuming` says what it proves.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;

use parking_lot::Mutex;
use rustix::fs::OFlags;
use xxhash_rust::xxh3::xxh3_64;

use super::stamp::Stamp;
use crate::codec::{Codec, codec, encode};
use crate::layout::Slot;
use crate::raft::{Ballot, LogId};

const FOLDER: &str = "/dev/shm";
/// Its writes stay within the page that the first one took, so they cannot fail for room.
const MOST_BYTES: u64 = 4096;

/// A replica's ballot, and the end of its log.
pub type Standing = (Ballot, LogId);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Memo {
    /// As of the last sync.
    pub standing: Standing,
    pub company: Company,
}
codec!(struct Memo { standing, company });

/// Among whom a replica ran, the last ticket that it had from each, and the floor that it had yet to reach.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Company {
    pub members: u128,
    pub floor: LogId,
    pub tickets: Vec<(Slot, u64)>,
}
codec!(struct Company { members, floor, tickets });

fn path(stamp: Stamp) -> PathBuf {
    format!("{FOLDER}/windlass-store-{:016x}", stamp.digest()).into()
}

impl Memo {
    /// Any user may have put something there, but none knows the tickets.
    pub fn read(stamp: Stamp) -> Option<Self> {
        Some(Self::open(stamp)?.0)
    }

    /// The memo of a process that still runs is locked, and says nothing of a copy of its disk.
    fn open(stamp: Stamp) -> Option<(Self, File)> {
        let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK;
        let file = File::options()
            .read(true)
            .write(true)
            .custom_flags(flags.bits() as i32)
            .open(path(stamp))
            .ok()?;
        let mut bytes = Vec::new();
        file.try_lock_shared().ok()?;
        (&file).take(MOST_BYTES).read_to_end(&mut bytes).ok()?;
        let (sum, memo): (u64, Self) = Codec::get(&mut bytes.into()).ok()?;
        (sum == xxh3_64(&encode(&memo))).then_some((memo, file))
    }

    fn write(&self, file: &File) -> io::Result<()> {
        let body = encode(self);
        file.write_all_at(&[encode(&xxh3_64(&body)), body].concat(), 0)
    }
}

/// Keeps a replica's memo up to date.
pub struct MemoPad(Mutex<(Standing, Option<(Memo, File)>)>);

impl MemoPad {
    pub fn new(standing: Standing) -> Self {
        Self(Mutex::new((standing, None)))
    }

    /// This must come before anybody hears of the sync.
    pub fn note_sync(&self, synced: Standing) -> io::Result<()> {
        let (standing, open) = &mut *self.0.lock();
        *standing = synced;
        let Some((memo, file)) = open else { return Ok(()) };
        memo.standing = synced;
        memo.write(file)
    }

    /// After an error there is no memo, or still one that is kept up to date, or an earlier run's.
    pub fn note_company(&self, stamp: Stamp, company: Company) -> io::Result<()> {
        let (standing, open) = &mut *self.0.lock();
        if open.as_ref().is_some_and(|(memo, _)| memo.company == company) {
            return Ok(());
        }
        remove(stamp)?;
        *open = None;
        let (memo, file) = (Memo { standing: *standing, company }, File::create_new(path(stamp))?);
        file.try_lock()?;
        memo.write(&file)?;
        *open = Some((memo, file));
        Ok(())
    }

    /// Drops tickets from this run's memo, or from the one that an earlier run has left.
    pub fn strike(&self, stamp: Stamp, is_void: impl Fn(&Company, Slot) -> bool) -> io::Result<()> {
        let (_, open) = &mut *self.0.lock();
        let mut left = if open.is_none() { Memo::open(stamp) } else { None };
        let Some((memo, file)) = open.as_mut().or(left.as_mut()) else { return Ok(()) };
        let company = memo.company.clone();
        memo.company.tickets.retain(|(giver, _)| !is_void(&company, *giver));
        memo.write(file)
    }
}

pub fn remove(stamp: Stamp) -> io::Result<()> {
    match fs::remove_file(path(stamp)) {
        Err(_) if !path(stamp).exists() => Ok(()),
        removed => removed,
    }
}
