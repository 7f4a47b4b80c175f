//! A file outside `--dir`, by which a machine remembers that its process's store has rings that `--peers` does not name.
//!
//! Without their volumes, the processes of a first ring are otherwise exactly those of a new store.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{self, PathBuf};

use xxhash_rust::xxh3::xxh3_64;

use crate::Args;

/// The first outlasts a reboot. The second is left to a service that has a private `/var/tmp`, or a read-only root.
const FOLDERS: [&str; 2] = ["/var/tmp", "/dev/shm"];

pub struct Reminder {
    /// For whoever finds the file. Only its name counts.
    text: String,
    paths: [PathBuf; 2],
}

impl Reminder {
    pub fn of(args: &Args) -> Self {
        let dir = path::absolute(&args.dir).unwrap_or_else(|_| args.dir.clone());
        let peers = args.peers.as_deref().unwrap_or_default();
        let flags = format!("--dir {} --peers {peers} --index {}", dir.display(), args.index);
        let path =
            |folder| format!("{folder}/windlass-store-grown-{:016x}", xxh3_64(flags.as_bytes())).into();
        Self {
            paths: FOLDERS.map(path),
            text: format!("The store of `windlass store {flags}` has further rings.\n"),
        }
    }

    /// Writes it anew, since old files are cleaned out of those folders. Neither need be writable.
    pub fn leave(&self) {
        for path in &self.paths {
            _ = fs::remove_file(path);
            _ = File::create_new(path).and_then(|mut file| file.write_all(self.text.as_bytes()));
        }
    }

    /// Another user's files do not count.
    pub fn find(&self) -> Vec<String> {
        let is_own = |path: &&PathBuf| {
            path.symlink_metadata().is_ok_and(|it| it.uid() == rustix::process::geteuid().as_raw())
        };
        self.paths.iter().filter(is_own).map(|path| path.display().to_string()).collect()
    }
}
