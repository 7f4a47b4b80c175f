//! One group's files.
//!
//! | File | Holds |
//! |---|---|
//! | `N.log` | Votes and log entries, each entry followed by its body |
//! | `N.pack` | Bodies alone: those that outlived their log file, and those fetched from a peer |
//! | `checkpoint` | The state, where each of its chunks lies, and the log position to replay from |
//!
//! A body is served from the very place in the log where it was first written, so a put costs each
//! replica one write and one sync. Files are only appended to, and never again after a restart. Once
//! a checkpoint has passed a file, its dead parts may become holes.

pub mod chunks;
pub mod extent;
pub mod holes;
pub mod record;
pub mod replay;
pub mod room;
pub mod sealed;
pub mod writer;

use std::fs::{self, File};
use std::io::{self, IoSlice, Write};
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use rustix::io::Errno;

use crate::codec::codec;

/// A file is closed once it reaches this size.
pub const FILE_BYTES: u64 = 32 << 20;

/// Written bytes leave the page cache in aligned steps of this size, which no cached page straddles. So a
/// slow log, such as the catalog's, keeps its recent entries in memory.
const UNCACHE_STEP: u64 = 2 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FileId {
    Log(u64),
    Pack(u64),
}
codec!(enum FileId { 1 => Log(number), 2 => Pack(number) });

impl FileId {
    pub fn path(self, dir: &Path) -> PathBuf {
        dir.join(match self {
            Self::Log(number) => format!("{number:010}.log"),
            Self::Pack(number) => format!("{number:010}.pack"),
        })
    }

    pub fn next(self) -> Self {
        match self {
            Self::Log(number) => Self::Log(number + 1),
            Self::Pack(number) => Self::Pack(number + 1),
        }
    }

    fn parse(name: &str) -> Option<Self> {
        match name.split_once('.')? {
            (number, "log") => number.parse().ok().map(Self::Log),
            (number, "pack") => number.parse().ok().map(Self::Pack),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub file: FileId,
    pub offset: u64,
}
codec!(struct Position { file, offset });

impl Position {
    pub fn start_of(file: FileId) -> Self {
        Self { file, offset: 0 }
    }

    pub fn plus(self, bytes: u64) -> Self {
        Self { offset: self.offset + bytes, ..self }
    }

    /// This position, or the start of the next file if this one is full.
    pub fn rolled(self) -> Self {
        if self.offset < FILE_BYTES { self } else { Self::start_of(self.file.next()) }
    }
}

/// Opens something, waiting for a descriptor if need be. Running out of those says nothing about the disk,
/// and must not stop the process or mark a chunk as damaged.
pub fn patiently<T>(open: impl Fn() -> io::Result<T>) -> io::Result<T> {
    loop {
        match open() {
            Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::NFILE)) => {
                std::thread::sleep(Duration::from_millis(5))
            }
            opened => return opened,
        }
    }
}

/// The log and pack files in `dir` in order, each with its `size`.
pub fn list(dir: &Path, size: fn(&fs::Metadata) -> u64) -> io::Result<Vec<(FileId, u64)>> {
    let mut files = Vec::new();
    for entry in patiently(|| fs::read_dir(dir))? {
        let entry = entry?;
        if let Some(id) = entry.file_name().to_str().and_then(FileId::parse) {
            files.push((id, size(&entry.metadata()?)));
        }
    }
    files.sort_unstable();
    Ok(files)
}

/// Creates a folder and makes its name durable.
pub fn create_dir(dir: &Path) -> io::Result<()> {
    fs::create_dir_all(dir)?;
    sync_dir(&dir.join(".."))
}

pub fn sync_dir(dir: &Path) -> io::Result<()> {
    patiently(|| File::open(dir))?.sync_all()
}

/// Writes consecutive pieces to a series of new files.
///
/// Little of what is written is ever read: WAL only after a crash, and segments from the nodes' own
/// caches. So synced bytes leave the page cache, and the next writes reuse the same few pages.
pub struct Appender {
    dir: PathBuf,
    open: Option<Open>,
    waits_for_room: bool,
}

struct Open {
    id: FileId,
    file: File,
    len: u64,
    /// Where the bytes that may be in the page cache begin.
    cached_from: u64,
}

impl Appender {
    /// After any error the appender is of no more use.
    pub fn new(dir: &Path) -> Self {
        Self { dir: dir.to_owned(), open: None, waits_for_room: false }
    }

    /// One to which a full disk is a delay, and not an error.
    pub fn waiting_for_room(dir: &Path) -> Self {
        Self { waits_for_room: true, ..Self::new(dir) }
    }

    pub fn append(&mut self, id: FileId, pieces: &[Bytes]) -> io::Result<()> {
        if self.open.as_ref().is_none_or(|open| open.id != id) {
            if let Some(full) = self.open.take() {
                full.file.sync_data()?;
                uncache(&full.file, full.cached_from, None);
            }
            let create = || patiently(|| File::create_new(id.path(&self.dir)));
            let file = if self.waits_for_room { room::insist(create) } else { create() }?;
            self.open = Some(Open { id, file, len: 0, cached_from: 0 });
            sync_dir(&self.dir)?;
        }
        let open = self.open.as_mut().expect("opened above");
        let mut slices: Vec<IoSlice<'_>> = pieces.iter().map(|piece| IoSlice::new(piece)).collect();
        let mut rest = &mut slices[..];
        while !rest.is_empty() {
            let mut write = || open.file.write_vectored(rest);
            match if self.waits_for_room { room::insist(write) } else { write() }? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written => {
                    IoSlice::advance_slices(&mut rest, written);
                    open.len += written as u64;
                }
            }
        }
        Ok(())
    }

    pub fn sync(&mut self) -> io::Result<()> {
        let Some(open) = &mut self.open else { return Ok(()) };
        open.file.sync_data()?;
        let end = open.len - open.len % UNCACHE_STEP;
        if let Some(len) = NonZeroU64::new(end - open.cached_from) {
            uncache(&open.file, open.cached_from, Some(len));
            open.cached_from = end;
        }
        Ok(())
    }
}

/// Drops synced bytes from the page cache: `len` of them, or all to the end. It is only advice.
fn uncache(file: &File, from: u64, len: Option<NonZeroU64>) {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(file, from, len, rustix::fs::Advice::DontNeed);
    #[cfg(not(target_os = "linux"))]
    let _ = (file, from, len);
}
