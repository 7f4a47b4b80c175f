//! A disk with no room left, as when something else has filled it.
//!
//! A write that finds no room has harmed nothing, so it waits and is repeated. But space comes back only
//! through a delete in the log and then a checkpoint, which need room themselves. So a file holds some in
//! reserve, and gives it up bit by bit.

use std::fs::{self, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;

use crate::metrics::METRICS;

/// The reserve on a disk with plenty of room, where a large one would be a waste: enough for some deletes,
/// and for each key's part of a checkpoint.
const LEAST_RESERVE: u64 = 512 << 10;
const RESERVE_PER_KEY: u64 = 256;

/// The reserve once the disk is within this many times `--min-free` of being full, for the bodies that may be
/// in the log ahead of a delete. It is at most a quarter of `--min-free`.
const NEARLY_FULL: u64 = 4;
const RESERVE_FOR_BODIES: u64 = 64 << 20;

const TRY_AGAIN_AFTER: Duration = Duration::from_millis(100);

static RESERVE: OnceLock<PathBuf> = OnceLock::new();

pub fn is_lack_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

pub fn free_bytes(dir: &Path) -> io::Result<u64> {
    let disk = rustix::fs::statvfs(dir)?;
    Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
}

pub fn keep_reserve_in(dir: &Path) {
    RESERVE.get_or_init(|| dir.join("reserve"));
}

/// Brings the reserve to the size that suits the disk, if that leaves room to spare.
pub fn adjust_reserve(free: u64, min_free: u64, keys: u64) -> io::Result<()> {
    let Some(path) = RESERVE.get() else { return Ok(()) };
    let held = fs::metadata(path).map_or(0, |file| file.len());
    let least = LEAST_RESERVE + (RESERVE_PER_KEY * keys / LEAST_RESERVE) * LEAST_RESERVE;
    let most = least + RESERVE_FOR_BODIES.min(min_free / 4);
    let nearly_full = free.saturating_add(held) < min_free.saturating_mul(NEARLY_FULL);
    let open = || OpenOptions::new().append(true).create(true).open(path);
    let wanted = match nearly_full {
        false if held > least => return open()?.set_len(least),
        true if free > min_free.saturating_add(most) => most,
        _ if free > 4 * least => least,
        _ => 0,
    };
    if held < wanted {
        // Random, so that a file system which compresses has to give it the space.
        let mut filling = vec![0; (wanted - held) as usize];
        rand::fill(&mut filling[..]);
        open()?.write_all(&filling)?;
    }
    Ok(())
}

/// Gives up half of the reserve, and returns whether there was any.
fn draw_on_reserve() -> bool {
    let file = RESERVE.get().and_then(|path| OpenOptions::new().write(true).open(path).ok());
    let held = file.as_ref().and_then(|file| file.metadata().ok()).map_or(0, |file| file.len());
    held > 0 && file.is_some_and(|file| file.set_len(held / 2).is_ok())
}

/// Repeats `write`, which must be repeatable, until the disk has room for it.
pub fn insist<T>(mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let mut waiting = false;
    let written = loop {
        match write() {
            Err(error) if is_lack_of_room(&error) && draw_on_reserve() => {}
            Err(error) if is_lack_of_room(&error) => {
                if !std::mem::replace(&mut waiting, true) {
                    METRICS.waiting_for_room.inc();
                    tracing::error!("the disk is full to the last byte; waiting for room");
                }
                std::thread::sleep(TRY_AGAIN_AFTER);
            }
            written => break written,
        }
    };
    METRICS.waiting_for_room.dec_by(waiting.into());
    written
}
