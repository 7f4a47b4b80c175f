//! One group's files.
//!
//! | File | Holds |
//! |---|---|
//! | `N.log` | Votes and log entries, each entry followed by its body |
//! | `N.pack` | Bodies alone: those that outlived their log file, and those fetched from a peer |
//! | `checkpoint` | The state, where each of its chunks lies, and the log position to replay from |
//! | `checkpoint.copy` | The same again |
//! | `../group-N.mark` | How far the replica had got |
//!
//! A body is served from the very place in the log where it was first written, so a put costs each
//! replica one write and one sync. Files are only appended to, and never again after a restart. Once
//! a checkpoint has passed a file, its dead parts may become holes.

mod appender;
pub mod chunks;
pub mod extent;
pub mod holes;
pub mod mark;
pub mod memo;
pub mod record;
pub mod replay;
pub mod room;
pub mod sealed;
pub mod stamp;
pub mod writer;

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::io::Errno;

pub use self::appender::Appender;
use crate::codec::codec;

/// A file is closed once it reaches this size.
pub const FILE_BYTES: u64 = 32 << 20;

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

/// Whether the device or the file system has lost the bytes that were asked for.
pub fn is_bad_sector(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG))
}

/// What is wrong with a file whose [`stamp`] is not that of its place.
const FOREIGN: &str = "it belongs to another group, process or store";

/// Logs and counts damage to something other than a body.
pub fn report_damage(path: &Path, why: &str) {
    crate::metrics::METRICS.damaged_files.inc();
    tracing::warn!("{} is damaged: {why}", path.display());
}

/// Takes every right to `path`, and to what is under it, from all but its owner.
pub fn make_private(path: &Path) -> io::Result<()> {
    let file = fs::symlink_metadata(path)?;
    let mode = file.permissions().mode();
    if file.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| make_private(&entry?.path()))?;
    }
    if mode & 0o077 == 0 || file.is_symlink() {
        return Ok(());
    }
    fs::set_permissions(path, fs::Permissions::from_mode(mode & !0o077))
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
