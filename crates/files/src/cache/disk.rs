//! Copies of segments on the local disk.
//!
//! Each segment has one sparse file of pages, and each page begins with a checksum of its content, its
//! position and the segment's name. A hole, a torn write and a flipped bit all fail that check and
//! read as a miss. So there is no index to keep in step, nothing is ever synced, and a restart finds
//! the cache warm. The kernel's page cache keeps the hot pages in memory.
//!
//! Beside each file lies an empty *label*, whose name says which database it is of.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use windlass_base::{DatabaseId, HashMap};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const PAGE_BYTES: usize = 4096;
const CHECKSUM_BYTES: usize = 8;
/// How many bytes of a segment one page holds.
pub const PAGE_CONTENT: usize = PAGE_BYTES - CHECKSUM_BYTES;
const PAGES_PER_WRITE: usize = 64;
/// Opening and closing a file costs more than reading a page of it, so this many stay open.
const MAX_OPEN_FILES: usize = 512;
/// The cache leaves this much of its disk free, or half of a smaller one. A store may need the room.
const SPARED_BYTES: u64 = 2 << 30;
const EXTENSION: &str = "pages";
/// A label's name ends in this and a database's ID.
const LABEL: &str = "of-";

/// A hash of the cluster and a segment's key.
pub type Name = u128;

/// Every method may block.
pub struct Disk {
    folder: PathBuf,
    limit: u64,
    usage: Mutex<Usage>,
    open: Cache<Name, Arc<File>>,
    /// The folder is on a `tmpfs`, which has no device to wait for, and refuses a read that says it will not wait.
    pub is_in_memory: bool,
}

/// The files, their sizes, and the order in which they were last used.
#[derive(Default)]
struct Usage {
    files: HashMap<Name, Held>,
    by_use: BTreeMap<u64, Name>,
    clock: u64,
    bytes: u64,
}

#[derive(Clone, Copy)]
struct Held {
    used: u64,
    bytes: u64,
    /// Unknown for a file that has no label, as those of releases before 0.7.0, until it is read.
    database: Option<DatabaseId>,
}

impl Usage {
    fn insert(&mut self, name: Name, bytes: u64, database: Option<DatabaseId>) {
        self.remove(name);
        self.clock += 1;
        self.files.insert(name, Held { used: self.clock, bytes, database });
        self.by_use.insert(self.clock, name);
        self.bytes += bytes;
    }

    fn remove(&mut self, name: Name) -> Option<Held> {
        let held = self.files.remove(&name)?;
        self.by_use.remove(&held.used);
        self.bytes -= held.bytes;
        Some(held)
    }
}

impl Disk {
    /// Adopts the files of an earlier run, and leaves any others in the folder alone.
    pub fn open(folder: PathBuf, limit: u64) -> io::Result<Self> {
        fs::create_dir_all(&folder)?;
        // It holds every tenant's rows. An earlier release may have made it, with the usual mode.
        fs::set_permissions(&folder, fs::Permissions::from_mode(0o700))?;
        let (mut found, mut labels) = (Vec::new(), HashMap::default());
        for entry in fs::read_dir(&folder)?.flatten() {
            let file_name = entry.file_name();
            let Some((name, ending)) = file_name.to_str().and_then(|it| it.split_once('.')) else { continue };
            let Ok(name) = Name::from_str_radix(name, 16) else { continue };
            if let Some(database) = ending.strip_prefix(LABEL).and_then(|id| id.parse().ok()) {
                labels.insert(name, DatabaseId(database));
            } else if ending == EXTENSION
                && let Ok(metadata) = entry.metadata()
            {
                found.push((metadata.mtime(), name, disk_bytes(&metadata)));
            }
        }
        found.sort_unstable();
        let (is_in_memory, open) = (is_tmpfs(&folder), Cache::new(MAX_OPEN_FILES));
        let disk = Self { folder, limit, usage: Mutex::default(), open, is_in_memory };
        found
            .into_iter()
            .for_each(|(_, name, bytes)| disk.usage.lock().insert(name, bytes, labels.remove(&name)));
        labels.into_iter().for_each(|(name, database)| _ = fs::remove_file(disk.label_path(name, database)));
        disk.make_room(0);
        Ok(disk)
    }

    pub fn bytes(&self) -> u64 {
        self.usage.lock().bytes
    }

    pub fn limit(&self) -> u64 {
        self.limit
    }

    pub fn has_any_of(&self, name: Name) -> bool {
        self.usage.lock().files.contains_key(&name)
    }

    /// Whether a segment's file is large enough to have no hole. Its pages may still be damaged.
    pub fn has_all_of(&self, name: Name, size: usize) -> bool {
        let whole = size.div_ceil(PAGE_CONTENT) * PAGE_BYTES;
        self.usage.lock().files.get(&name).is_some_and(|held| held.bytes >= whole as u64)
    }

    /// Counts as a use. Returns whether there is such a file.
    fn touch(&self, name: Name, database: DatabaseId) -> bool {
        self.label(name, database);
        let mut usage = self.usage.lock();
        usage.remove(name).map(|held| usage.insert(name, held.bytes, held.database)).is_some()
    }

    /// Notes which database a file is of, if there is one and that is not known yet.
    fn label(&self, name: Name, database: DatabaseId) {
        let known = self.usage.lock().files.get_mut(&name).map(|held| held.database.replace(database));
        if known == Some(None) {
            let _ = File::create(self.label_path(name, database));
        }
    }

    pub fn open_file(&self, name: Name, database: DatabaseId) -> Option<Arc<File>> {
        self.touch(name, database).then_some(())?;
        self.open.get_or_insert_with(&name, || File::open(self.path(name)).map(Arc::new)).ok()
    }

    /// Keeps `bytes`, which begin at a page and end at one or at the end of the segment.
    pub fn write(&self, name: Name, database: DatabaseId, offset: usize, bytes: &[u8]) -> io::Result<()> {
        self.touch(name, database);
        if !self.make_room(bytes.len() as u64) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if !self.has_any_of(name) {
            File::create(self.label_path(name, database))?;
        }
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(self.path(name))?;
        let mut buffer = Vec::with_capacity(PAGES_PER_WRITE * PAGE_BYTES);
        let firsts = (offset / PAGE_CONTENT..).step_by(PAGES_PER_WRITE);
        let written =
            bytes.chunks(PAGES_PER_WRITE * PAGE_CONTENT).zip(firsts).try_for_each(|(part, first)| {
                buffer.clear();
                for (content, page) in part.chunks(PAGE_CONTENT).zip(first..) {
                    buffer.extend_from_slice(&checksum(name, page, content));
                    buffer.extend_from_slice(content);
                }
                file.write_all_at(&buffer, (first * PAGE_BYTES) as u64)
            });
        let size = disk_bytes(&file.metadata()?);
        // A reader that raced with a removal may have left a handle on an earlier file of this name.
        self.open.insert(name, Arc::new(file));
        self.usage.lock().insert(name, size, Some(database));
        written
    }

    pub fn remove(&self, name: Name) {
        let held = self.usage.lock().remove(name);
        if let Some(held) = held {
            let _ = fs::remove_file(self.path(name));
            let _ = held.database.map(|database| fs::remove_file(self.label_path(name, database)));
            self.open.remove(&name);
        }
    }

    /// Evicts the least recently used files until `more` bytes fit both the limit and the disk, if they can.
    pub fn make_room(&self, more: u64) -> bool {
        let space = rustix::fs::statvfs(&self.folder)
            .map(|it| (it.f_bavail * it.f_frsize, it.f_blocks * it.f_frsize));
        let affordable =
            |(free, size): (u64, u64)| (self.bytes() + free).saturating_sub(SPARED_BYTES.min(size / 2));
        let allowed = space.map_or(self.limit, affordable).min(self.limit);
        let kept = allowed.checked_sub(more).unwrap_or(allowed);
        let victim = || {
            let usage = self.usage.lock();
            usage.by_use.values().next().copied().filter(|_| usage.bytes > kept)
        };
        while let Some(name) = victim() {
            self.remove(name);
        }
        more <= allowed
    }

    /// Rises with each use of a file.
    pub fn clock(&self) -> u64 {
        self.usage.lock().clock
    }

    /// Removes the files that `is_unwanted` picks by their name, their last use and their database.
    pub fn remove_if(&self, is_unwanted: impl Fn(Name, u64, Option<DatabaseId>) -> bool) {
        let usage = self.usage.lock();
        let unwanted =
            usage.files.iter().filter(|&(&name, held)| is_unwanted(name, held.used, held.database));
        let names: Vec<_> = unwanted.map(|(&name, _)| name).collect();
        drop(usage);
        names.into_iter().for_each(|name| self.remove(name));
    }

    fn path(&self, name: Name) -> PathBuf {
        self.folder.join(format!("{name:032x}.{EXTENSION}"))
    }

    fn label_path(&self, name: Name, database: DatabaseId) -> PathBuf {
        self.folder.join(format!("{name:032x}.{LABEL}{database}"))
    }
}

/// Whether a read may wait for the device, or must be served from the kernel's page cache.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Wait {
    Yes,
    No,
}

/// Reads a range of a segment of `size` bytes, if every page of it is there and intact.
pub fn read(file: &File, name: Name, size: usize, range: Range<usize>, wait: Wait) -> Option<Bytes> {
    let pages = range.start / PAGE_CONTENT..range.end.div_ceil(PAGE_CONTENT);
    let start = pages.start * PAGE_CONTENT;
    let content = size.min(pages.end * PAGE_CONTENT) - start;
    let mut buffer = vec![0; content + pages.len() * CHECKSUM_BYTES];
    let offset = (pages.start * PAGE_BYTES) as u64;
    match wait {
        Wait::Yes => file.read_exact_at(&mut buffer, offset).ok()?,
        Wait::No => read_resident(file, &mut buffer, offset)?,
    }
    for (index, page) in pages.enumerate() {
        let at = index * PAGE_BYTES + CHECKSUM_BYTES;
        let end = buffer.len().min(at + PAGE_CONTENT);
        if buffer[at - CHECKSUM_BYTES..at] != checksum(name, page, &buffer[at..end]) {
            return None;
        }
        buffer.copy_within(at..end, index * PAGE_CONTENT);
    }
    Some(Bytes::from(buffer).slice(range.start - start..range.end - start))
}

#[cfg(target_os = "linux")]
fn read_resident(file: &File, buffer: &mut [u8], offset: u64) -> Option<()> {
    use rustix::io::{ReadWriteFlags, preadv2};
    let wanted = buffer.len();
    let read = preadv2(file, &mut [io::IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT);
    (read == Ok(wanted)).then_some(())
}

#[cfg(not(target_os = "linux"))]
fn read_resident(_: &File, _: &mut [u8], _: u64) -> Option<()> {
    None
}

#[cfg(target_os = "linux")]
fn is_tmpfs(folder: &Path) -> bool {
    const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
    rustix::fs::statfs(folder).is_ok_and(|it| it.f_type == TMPFS_MAGIC)
}

#[cfg(not(target_os = "linux"))]
fn is_tmpfs(_: &Path) -> bool {
    false
}

fn disk_bytes(metadata: &fs::Metadata) -> u64 {
    (metadata.blocks() * 512).max(PAGE_BYTES as u64)
}

fn checksum(name: Name, page: usize, content: &[u8]) -> [u8; CHECKSUM_BYTES] {
    xxh3_64_with_seed(content, name as u64 ^ page as u64).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZE: usize = 300_000;
    const DATABASE: DatabaseId = DatabaseId(1);

    impl Disk {
        fn read(&self, name: Name, size: usize, range: Range<usize>) -> Option<Bytes> {
            read(&*self.open_file(name, DATABASE)?, name, size, range, Wait::Yes)
        }
    }

    fn segment() -> Vec<u8> {
        (0..SIZE).map(|at| (at % 251) as u8).collect()
    }

    #[test]
    fn pages_outlive_a_restart_but_holes_and_damage_are_misses() {
        let (folder, segment) = (tempfile::tempdir().unwrap(), segment());
        let open = || Disk::open(folder.path().into(), 1 << 30).unwrap();
        open().write(1, DATABASE, 2 * PAGE_CONTENT, &segment[2 * PAGE_CONTENT..]).unwrap();
        let disk = open();
        for range in [9000..9001, 9000..SIZE, SIZE - 1..SIZE, 3 * PAGE_CONTENT..4 * PAGE_CONTENT] {
            assert_eq!(disk.read(1, SIZE, range.clone()).unwrap(), segment[range]);
        }
        assert_eq!(disk.read(1, SIZE, 8000..9000), None);
        let file = File::options().write(true).open(disk.path(1)).unwrap();
        file.write_all_at(&[0xff], 5 * PAGE_BYTES as u64 + 100).unwrap();
        assert_eq!(disk.read(1, SIZE, 9000..SIZE), None);
        assert!(disk.read(1, SIZE, 9000..9001).is_some());
    }

    #[test]
    fn the_least_recently_used_file_goes_first() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Disk::open(folder.path().into(), 700_000).unwrap();
        for name in 1..=3 {
            disk.write(name, DATABASE, 0, &segment()).unwrap();
            assert!(disk.read(1, SIZE, 0..1).is_some());
        }
        assert_eq!(disk.read(2, SIZE, 0..1), None);
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 4, "two files and their labels");
    }

    #[test]
    fn a_file_is_known_by_its_database_after_a_restart() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Disk::open(folder.path().into(), 1 << 30).unwrap();
        for id in 1..=3 {
            open().write(id.into(), DatabaseId(id), 0, &segment()).unwrap();
        }
        // As an earlier release would remove it.
        fs::remove_file(open().path(3)).unwrap();
        open().remove_if(|_, _, database| database == Some(DatabaseId(2)));
        assert!(open().has_any_of(1) && !open().has_any_of(2));
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 2);
    }
}
