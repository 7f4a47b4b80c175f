//! Freeing what a checkpoint no longer refers to, without holding up the log.
//!
//! A file system may discard the blocks of a file as it frees them, and a device serves no write meanwhile. The WAL is deleted
//! by the gigabyte, on all replicas at once. So while slots pass, space is freed in steps, with rests that follow what the
//! steps cost. See `journal/writes-seconds.md`.

use std::collections::BTreeMap;
use std::io;
use std::time::{Duration, Instant};

use tokio::sync::Mutex;
use tokio::time::sleep;

use super::Group;
use super::storage::blocking;
use crate::disk::FileId;
use crate::disk::extent::Extent;
use crate::disk::holes::Holes;

const STEP_BYTES: u64 = 4 << 20;
const REST_PER_STEP: u32 = 2;
/// A step that is quicker than this has not waited for the device.
const COSTLESS: Duration = Duration::from_micros(500);
/// What is left after this long goes at once. So freeing keeps up with any load, and repairs wait no longer.
const LONGEST_SPREAD: Duration = Duration::from_secs(3);

/// The groups of a process share its disk.
static STEPPING: Mutex<()> = Mutex::const_new(());

/// For each of some files that a durable checkpoint has passed, all that it refers to there.
pub type Remains = BTreeMap<FileId, Vec<Extent>>;

impl Group {
    /// Frees all else in those files: the whole of each, or holes in it.
    pub(super) async fn free_around(&self, remains: Remains) -> io::Result<()> {
        let (began, peers) = (Instant::now(), &self.peers);
        let gives_way =
            || peers.wal.is_passing() && began.elapsed() < LONGEST_SPREAD && !peers.is_low_on_space(peers.me);
        for (file, live) in remains {
            let (dir, path, is_dead) =
                (self.storage.dir.clone(), file.path(&self.storage.dir), live.is_empty());
            let punch = async {
                let holes = blocking(move || Holes::between(&dir, file, &live)).await?;
                punch(holes, gives_way).await
            };
            // Not every file system has holes. The file still looks part empty, and is copied in time.
            if (!is_dead || gives_way())
                && let Err(error) = punch.await
            {
                tracing::debug!("cannot make holes in {}: {error}", path.display());
            }
            if is_dead {
                blocking(move || std::fs::remove_file(path)).await?;
            }
        }
        Ok(())
    }
}

async fn punch(mut holes: Holes, gives_way: impl Fn() -> bool) -> io::Result<()> {
    while !holes.are_made() && gives_way() {
        let (_alone, began) = (STEPPING.lock().await, Instant::now());
        holes = blocking(move || holes.punch(STEP_BYTES).map(|()| holes)).await?;
        if began.elapsed() > COSTLESS {
            sleep((REST_PER_STEP * began.elapsed()).min(LONGEST_SPREAD)).await;
        }
    }
    if holes.are_made() { Ok(()) } else { blocking(move || holes.punch(u64::MAX)).await }
}
