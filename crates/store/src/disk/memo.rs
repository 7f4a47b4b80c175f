//! What a replica keeps in its machine's shared memory, which outlives a crash of the process and is in no copy of the disk.
//! `group::resuming` says what it proves.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::fs::OFlags;
use xxhash_rust::xxh3::xxh3_64;

use super::stamp::Stamp;
use crate::codec::{Codec, Encoder, Malformed, codec, encode};
use crate::layout::Slot;
use crate::raft::{Ballot, LogId, ORIGIN};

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
    /// Only 0.8.0 and earlier look at this.
    pub seating: u64,
    pub tickets: Vec<(Slot, u64)>,
    pub floor: LogId,
}

/// Without a floor this is as 0.8.0 has it. That release would not keep to one, and takes such a memo for damaged.
impl Codec for Company {
    fn put(&self, out: &mut Encoder) {
        (self.members, self.seating).put(out);
        self.tickets.put(out);
        if self.floor > ORIGIN {
            self.floor.put(out);
        }
    }

    fn get(input: &mut Bytes) -> Result<Self, Malformed> {
        let ((members, seating), tickets) = Codec::get(input)?;
        let floor = if input.is_empty() { ORIGIN } else { Codec::get(input)? };
        Ok(Self { members, seating, tickets, floor })
    }
}

static SALT: OnceLock<u64> = OnceLock::new();

/// A copy of a store has its original's stamps, and may have its machine. Once a process `may_be_of_a_copy`, its memos are
/// named after its address too.
pub fn keep_apart(dir: &Path, may_be_of_a_copy: bool, address: &str) {
    let sign = dir.join("moved");
    if may_be_of_a_copy {
        _ = fs::write(&sign, "This process names its files in /dev/shm after its address.\n");
    }
    if sign.exists() {
        _ = SALT.set(xxh3_64(address.as_bytes()));
    }
}

fn open_file(stamp: Stamp) -> io::Result<File> {
    let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK;
    File::options().read(true).write(true).custom_flags(flags.bits() as i32).open(path(stamp))
}

fn path(stamp: Stamp) -> PathBuf {
    format!("{FOLDER}/windlass-store-{:016x}", stamp.digest() ^ SALT.get().unwrap_or(&0)).into()
}

impl Memo {
    /// Any user may have put something there, but none knows the tickets.
    pub fn read(stamp: Stamp) -> Option<Self> {
        Some(Self::open(stamp)?.0)
    }

    /// The memo of a process that still runs is locked, and says nothing of a copy of its disk.
    fn open(stamp: Stamp) -> Option<(Self, File)> {
        let file = open_file(stamp).ok()?;
        let mut bytes = Vec::new();
        file.try_lock_shared().ok()?;
        (&file).take(MOST_BYTES).read_to_end(&mut bytes).ok()?;
        let (sum, memo): (u64, Self) = Codec::get(&mut bytes.into()).ok()?;
        (sum == xxh3_64(&encode(&memo))).then_some((memo, file))
    }

    /// A crash leaves either the old memo or this one.
    fn replace(&self, stamp: Stamp) -> io::Result<File> {
        let draft = path(stamp).with_extension("new");
        _ = fs::remove_file(&draft);
        let file = File::create_new(&draft)?;
        file.try_lock()?;
        self.write(&file)?;
        fs::rename(draft, path(stamp)).map(|()| file)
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
        let memo = Memo { standing: *standing, company };
        match memo.replace(stamp) {
            Ok(file) => *open = Some((memo, file)),
            Err(error) => {
                remove(stamp)?;
                *open = None;
                return Err(error);
            }
        }
        Ok(())
    }

    pub fn remove(&self, stamp: Stamp) -> io::Result<()> {
        let (_, open) = &mut *self.0.lock();
        remove(stamp).map(|()| *open = None)
    }

    /// Drops tickets from this run's memo, or from the one that an earlier run has left.
    pub fn strike(&self, stamp: Stamp, is_void: impl Fn(&Company, Slot) -> bool) -> io::Result<()> {
        let (_, open) = &mut *self.0.lock();
        let mut left = if open.is_none() { Memo::open(stamp) } else { None };
        let Some((memo, file)) = open.as_mut().or(left.as_mut()) else { return Ok(()) };
        let company = memo.company.clone();
        // The file keeps its length, so one write does it.
        memo.company
            .tickets
            .iter_mut()
            .filter(|(giver, _)| is_void(&company, *giver))
            .for_each(|it| it.1 = 0);
        memo.write(file)
    }
}

pub fn remove(stamp: Stamp) -> io::Result<()> {
    match fs::remove_file(path(stamp)) {
        Err(_) if !path(stamp).exists() => Ok(()),
        removed => removed,
    }
}
