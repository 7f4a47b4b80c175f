//! A file that names a process for exactly as long as it runs.

use std::fs::{File, OpenOptions, TryLockError};
use std::io::{Read, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};

/// [`PidFile::holder`] takes the lock for an instant, so one refusal proves nothing.
const CLAIM_ATTEMPTS: u32 = 20;
const CLAIM_PAUSE: Duration = Duration::from_millis(10);

/// Holds the file's lock. The kernel releases it however the process ends, so a process ID read from a
/// locked file is never one that has been reused.
pub struct PidFile {
    _locked: File,
}

impl PidFile {
    /// Locks `path` and writes this process's ID there.
    pub fn claim(path: &Path) -> Result<Self> {
        let mut file = OpenOptions::new()
            .write(true)
            .create(true)
            .truncate(false)
            .open(path)
            .with_context(|| format!("cannot open {}", path.display()))?;
        for _ in 0..CLAIM_ATTEMPTS {
            match file.try_lock() {
                Ok(()) => {
                    file.set_len(0)?;
                    file.write_all(format!("{}\n", std::process::id()).as_bytes())?;
                    return Ok(Self { _locked: file });
                }
                Err(TryLockError::WouldBlock) => std::thread::sleep(CLAIM_PAUSE),
                Err(TryLockError::Error(error)) => {
                    return Err(error).with_context(|| format!("cannot lock {}", path.display()));
                }
            }
        }
        let holder = Self::holder(path).map_or("another process".into(), |pid| format!("process {pid}"));
        bail!("already running: {holder} holds {}", path.display())
    }

    /// The ID of the running process that has claimed `path`.
    pub fn holder(path: &Path) -> Option<u32> {
        let mut file = File::open(path).ok()?;
        let Err(TryLockError::WouldBlock) = file.try_lock_shared() else { return None };
        let mut text = String::new();
        file.read_to_string(&mut text).ok()?;
        text.trim().parse().ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_its_holder_only_while_held() {
        let path = std::env::temp_dir().join(format!("windlass-pid-test-{}", std::process::id()));
        let held = PidFile::claim(&path).unwrap();
        assert_eq!(PidFile::holder(&path), Some(std::process::id()));
        assert!(PidFile::claim(&path).is_err());
        drop(held);
        assert_eq!(PidFile::holder(&path), None);
        std::fs::remove_file(path).unwrap();
    }
}
