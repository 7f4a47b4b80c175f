//! Sorts and groups that outgrow a query's memory go on in files.
//!
//! The allocator's quota is what stops a query. DataFusion spills when its own pool says no, so each query gets one
//! that says so well before that, and only to the operators that can spill.

use std::cell::Cell;
use std::fmt;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use datafusion::common::{Result, internal_datafusion_err, resources_err};
use datafusion::execution::disk_manager::{DiskManager, DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::memory_pool::{
    FairSpillPool, MemoryConsumer, MemoryLimit, MemoryPool, MemoryReservation, UnboundedMemoryPool,
};
use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use datafusion::execution::{SpillFile, SpillWriter};
use parking_lot::Mutex;

/// Operators that can spill share a query's memory over this. They count less than they allocate.
const SPILLING_SHARE: usize = 3;
/// A sorter that holds less copies it into one batch, and cannot be refused the room for that.
const SORTED_IN_PLACE_BYTES: usize = 1 << 20;
/// A merge holds up to four batches of each, and takes fewer if those are large.
const FILES_AT_ONCE: usize = 12;
/// Unless they are given a bound, a node's queries together write no more than this, nor more than the disk's free space over the second.
const MAX_DISK_BYTES: u64 = 32 << 30;
const FREE_DISK_SHARE: u64 = 4;
/// The node keeps its newest slots in this part of the folder.
const SPARES: &str = "spares";

/// A node's folder for that, if it has one.
#[derive(Clone)]
pub(crate) struct Spills(Arc<RuntimeEnv>);

impl Default for Spills {
    fn default() -> Self {
        let none = DiskManagerBuilder::default().with_mode(DiskManagerMode::Disabled);
        Self(RuntimeEnvBuilder::new().with_disk_manager_builder(none).build_arc().expect("it opens nothing"))
    }
}

impl Spills {
    /// Deletes all that an earlier process left in `folder`, but for [`SPARES`].
    pub fn in_folder(folder: &Path) -> Result<Self> {
        std::fs::create_dir_all(folder)?;
        std::fs::set_permissions(folder, std::os::unix::fs::PermissionsExt::from_mode(0o700))?;
        for left in std::fs::read_dir(folder)?.flatten().filter(|it| it.file_name() != SPARES) {
            match left.file_type()?.is_dir() {
                true => std::fs::remove_dir_all(left.path())?,
                false => std::fs::remove_file(left.path())?,
            }
        }
        let disk = rustix::fs::statvfs(folder).map_err(std::io::Error::from)?;
        let files = DiskManagerBuilder::default()
            .with_mode(DiskManagerMode::Directories(vec![folder.into()]))
            .with_max_spill_merge_fan_in(FILES_AT_ONCE)
            .with_max_temp_directory_size(
                MAX_DISK_BYTES.min(disk.f_bavail * disk.f_frsize / FREE_DISK_SHARE),
            );
        RuntimeEnvBuilder::new().with_disk_manager_builder(files).build_arc().map(Self)
    }

    /// In the place of the bound that goes by the free disk.
    pub fn limit_to(&self, bytes: u64) -> Result<()> {
        self.0.disk_manager.set_max_temp_directory_size(bytes)
    }

    pub fn disk(&self) -> Arc<DiskManager> {
        self.0.disk_manager.clone()
    }

    /// For the operators of one query.
    pub fn runtime(&self, memory_bytes: usize) -> Arc<RuntimeEnv> {
        if !self.0.disk_manager.tmp_files_enabled() {
            return self.0.clone();
        }
        let bytes = memory_bytes / SPILLING_SHARE;
        let pool = Pools {
            spilling: FairSpillPool::new(bytes),
            others: Default::default(),
            sorts: Sorts { bytes, all: Mutex::default() },
        };
        Arc::new(RuntimeEnv { memory_pool: Arc::new(pool), ..RuntimeEnv::clone(&self.0) })
    }
}

/// A file in that folder, which is written at its end and read anywhere. Dropping it deletes it.
pub struct ScratchFile {
    file: Arc<dyn SpillFile>,
    writer: Box<dyn SpillWriter>,
    pub reader: Arc<File>,
}

impl ScratchFile {
    pub fn new(disk: &Arc<DiskManager>, purpose: &str) -> Result<Self> {
        let file = disk.create_tmp_file(purpose)?;
        let path = file.path().ok_or_else(|| internal_datafusion_err!("a file has no path"))?;
        Ok(Self { reader: Arc::new(File::open(path)?), writer: file.open_writer()?, file })
    }

    /// For work that no query does.
    pub fn on_node(engine: &crate::Engine, purpose: &str) -> crate::Result<Self> {
        Ok(Self::new(&engine.shared.spills.lock().disk(), purpose)?)
    }

    pub fn read(&self, bytes: &mut [u8], start: u64) -> Result<()> {
        Ok(std::os::unix::fs::FileExt::read_exact_at(&*self.reader, bytes, start)?)
    }

    /// Gives where `bytes` begin.
    pub fn append(&mut self, bytes: &[u8]) -> Result<u64> {
        let start = self.file.size().unwrap_or_default();
        self.writer.write_all(bytes)?;
        self.writer.flush()?;
        Ok(start)
    }
}

#[derive(Debug)]
struct Pools {
    spilling: FairSpillPool,
    others: UnboundedMemoryPool,
    sorts: Sorts,
}

/// A sort has two consumers: a sorter, which can spill, and a merge, which says that it cannot. While it merges what is in
/// memory, a refusal would fail the query. Once it merges files, a refusal makes it read fewer at once, or in smaller
/// batches. That is so when its sorter has been refused, and is gone.
#[derive(Debug)]
struct Sorts {
    /// For the merges of files, in equal shares.
    bytes: usize,
    all: Mutex<Vec<Sort>>,
}

#[derive(Debug)]
struct Sort {
    sorter: Option<usize>,
    merge: usize,
    has_spilled: bool,
}

thread_local! {
    /// A sort registers its merge right after its sorter.
    static LAST_REGISTERED: Cell<usize> = const { Cell::new(0) };
}

impl Sorts {
    fn register(&self, consumer: &MemoryConsumer) {
        let sorter = Some(LAST_REGISTERED.replace(consumer.id()));
        if consumer.name().starts_with("ExternalSorterMerge") {
            self.all.lock().push(Sort { sorter, merge: consumer.id(), has_spilled: false });
        }
    }

    fn unregister(&self, id: usize) {
        self.all.lock().retain_mut(|sort| {
            sort.sorter.take_if(|sorter| *sorter == id);
            sort.merge != id
        });
    }

    fn note_refusal(&self, id: usize) {
        self.all.lock().iter_mut().for_each(|sort| sort.has_spilled |= sort.sorter == Some(id));
    }

    /// A first request is granted, since a batch must be read to be halved.
    fn check(&self, reservation: &MemoryReservation, bytes: usize) -> Result<()> {
        let (all, id, held) = (self.all.lock(), reservation.consumer().id(), reservation.size());
        let merges_files = all.iter().any(|it| it.merge == id && it.has_spilled && it.sorter.is_none());
        if merges_files && held > 0 && held + bytes > self.bytes / all.len() {
            return resources_err!("the rows of a sort are too large for the query's memory");
        }
        Ok(())
    }
}

impl Pools {
    /// A nested-loop join could spill too, but would then read a side twice.
    fn of(&self, consumer: &MemoryConsumer) -> &dyn MemoryPool {
        if consumer.can_spill() && !consumer.name().contains("Join") { &self.spilling } else { &self.others }
    }
}

impl fmt::Display for Pools {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.spilling.fmt(f)
    }
}

impl MemoryPool for Pools {
    fn name(&self) -> &str {
        "query"
    }

    fn register(&self, consumer: &MemoryConsumer) {
        self.of(consumer).register(consumer);
        self.sorts.register(consumer);
    }

    fn unregister(&self, consumer: &MemoryConsumer) {
        self.of(consumer).unregister(consumer);
        self.sorts.unregister(consumer.id());
    }

    fn grow(&self, reservation: &MemoryReservation, bytes: usize) {
        self.of(reservation.consumer()).grow(reservation, bytes);
    }

    fn shrink(&self, reservation: &MemoryReservation, bytes: usize) {
        self.of(reservation.consumer()).shrink(reservation, bytes);
    }

    fn try_grow(&self, reservation: &MemoryReservation, bytes: usize) -> Result<()> {
        let consumer = reservation.consumer();
        self.sorts.check(reservation, bytes)?;
        // An operator that holds little has nothing to spill, and would fail its query.
        let is_sorter = consumer.name().starts_with("ExternalSorter[");
        let holds_little = reservation.size() < if is_sorter { SORTED_IN_PLACE_BYTES } else { 1 };
        if holds_little && consumer.can_spill() && bytes <= self.sorts.bytes {
            self.grow(reservation, bytes);
            return Ok(());
        }
        self.of(consumer).try_grow(reservation, bytes).inspect_err(|_| self.sorts.note_refusal(consumer.id()))
    }

    fn reserved(&self) -> usize {
        self.spilling.reserved() + self.others.reserved()
    }

    fn memory_limit(&self) -> MemoryLimit {
        self.spilling.memory_limit()
    }
}
