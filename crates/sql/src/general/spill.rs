//! Sorts and groups that outgrow a query's memory go on in files.
//!
//! The allocator's quota is what stops a query. DataFusion spills when its own pool says no, so each query gets one
//! that says so well before that, and only to the operators that can spill.

use std::fmt;
use std::path::Path;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::memory_pool::{
    FairSpillPool, MemoryConsumer, MemoryLimit, MemoryPool, MemoryReservation, UnboundedMemoryPool,
};
use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};

/// Operators that can spill share a query's memory over this. They count less than they allocate.
const SPILLING_SHARE: usize = 3;
/// A merge holds two batches of each.
const FILES_AT_ONCE: usize = 12;
/// A node's queries together write no more than this, nor more than the disk's free space over the second.
const MAX_DISK_BYTES: u64 = 32 << 30;
const FREE_DISK_SHARE: u64 = 4;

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
    /// Empties `folder` of what an earlier process left.
    pub fn in_folder(folder: &Path) -> Result<Self> {
        if folder.exists() {
            std::fs::remove_dir_all(folder)?;
        }
        std::os::unix::fs::DirBuilderExt::mode(&mut std::fs::DirBuilder::new(), 0o700)
            .recursive(true)
            .create(folder)?;
        let disk = rustix::fs::statvfs(folder).map_err(std::io::Error::from)?;
        let files = DiskManagerBuilder::default()
            .with_mode(DiskManagerMode::Directories(vec![folder.into()]))
            .with_max_spill_merge_fan_in(FILES_AT_ONCE)
            .with_max_temp_directory_size(
                MAX_DISK_BYTES.min(disk.f_bavail * disk.f_frsize / FREE_DISK_SHARE),
            );
        RuntimeEnvBuilder::new().with_disk_manager_builder(files).build_arc().map(Self)
    }

    /// For the operators of one query.
    pub fn runtime(&self, memory_bytes: usize) -> Arc<RuntimeEnv> {
        if !self.0.disk_manager.tmp_files_enabled() {
            return self.0.clone();
        }
        let pool =
            Pools { spilling: FairSpillPool::new(memory_bytes / SPILLING_SHARE), others: Default::default() };
        Arc::new(RuntimeEnv { memory_pool: Arc::new(pool), ..RuntimeEnv::clone(&self.0) })
    }
}

#[derive(Debug)]
struct Pools {
    spilling: FairSpillPool,
    others: UnboundedMemoryPool,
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
    }

    fn unregister(&self, consumer: &MemoryConsumer) {
        self.of(consumer).unregister(consumer);
    }

    fn grow(&self, reservation: &MemoryReservation, bytes: usize) {
        self.of(reservation.consumer()).grow(reservation, bytes);
    }

    fn shrink(&self, reservation: &MemoryReservation, bytes: usize) {
        self.of(reservation.consumer()).shrink(reservation, bytes);
    }

    fn try_grow(&self, reservation: &MemoryReservation, bytes: usize) -> Result<()> {
        self.of(reservation.consumer()).try_grow(reservation, bytes)
    }

    fn reserved(&self) -> usize {
        self.spilling.reserved() + self.others.reserved()
    }

    fn memory_limit(&self) -> MemoryLimit {
        self.spilling.memory_limit()
    }
}
