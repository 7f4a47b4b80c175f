//! Files outside `--dir`, by which a machine remembers that its process's store has rings that `--peers` does not name.
//!
//! Without their volumes, the processes of a first ring are otherwise exactly those of a new store.
//!
//! | Mistake | The file is named after | It counts |
//! |---|---|---|
//! | The volume is not mounted | `--dir` and the place in `--peers` | Always |
//! | `--dir` is wrong | That place, the network and the access key | While the folder that it leads to has a roster |

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, symlink};
use std::os::unix::net::UnixDatagram;
use std::path::{self, PathBuf};

use nix::libc;
use xxhash_rust::xxh3::xxh3_64;

use crate::Args;

/// The first outlasts a reboot. The second is left to a service that has a private `/var/tmp`, or a read-only root.
const FOLDERS: [&str; 2] = ["/var/tmp", "/dev/shm"];

pub struct Reminder {
    /// For whoever finds the file. Only its name counts.
    text: String,
    paths: [PathBuf; 2],
    roster: PathBuf,
    /// Symbolic links to that.
    links: [PathBuf; 2],
}

/// Tells the network namespaces of a machine apart, since each can have a store of its own at the same addresses.
fn network() -> Option<u64> {
    let (socket, mut cookie, mut len) = (UnixDatagram::unbound().ok()?, 0u64, 8);
    // SAFETY: the socket is open, and `cookie` has the `len` bytes that the kernel may write.
    let status = unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_NETNS_COOKIE,
            (&raw mut cookie).cast(),
            &mut len,
        )
    };
    // Linux has no cookie before 5.14. The inode's number is used again once its namespace has ended.
    if status == 0 { Some(cookie) } else { fs::metadata("/proc/self/ns/net").ok().map(|it| it.ino()) }
}

impl Reminder {
    pub fn of(args: &Args) -> Self {
        let dir = path::absolute(&args.dir).unwrap_or_else(|_| args.dir.clone());
        let place = format!("--peers {} --index {}", args.peers.as_deref().unwrap_or_default(), args.index);
        let flags = format!("--dir {} {place}", dir.display());
        let named_after = |text: &str| {
            FOLDERS.map(|folder| {
                format!("{folder}/windlass-store-grown-{:016x}", xxh3_64(text.as_bytes())).into()
            })
        };
        Self {
            paths: named_after(&flags),
            text: format!("The store of `windlass store {flags}` has further rings.\n"),
            roster: dir.join("roster"),
            links: named_after(&format!("{place} {:?} {}", network(), args.access_key)),
        }
    }

    /// Writes them anew, since old files are cleaned out of those folders. Neither need be writable.
    pub fn leave(&self) {
        for (path, link) in self.paths.iter().zip(&self.links) {
            _ = fs::remove_file(path);
            _ = File::create_new(path).and_then(|mut file| file.write_all(self.text.as_bytes()));
            _ = fs::remove_file(link);
            _ = symlink(&self.roster, link);
        }
    }

    /// Another user's files do not count.
    pub fn find(&self) -> Vec<String> {
        let is_own = |path: &&PathBuf| {
            path.symlink_metadata().is_ok_and(|it| it.uid() == rustix::process::geteuid().as_raw())
        };
        let own = self.roster.canonicalize().ok();
        let leads_elsewhere = |link: &&PathBuf| link.canonicalize().is_ok_and(|it| Some(it) != own);
        let found = self.paths.iter().chain(self.links.iter().filter(leads_elsewhere));
        found.filter(is_own).map(|path| path.display().to_string()).collect()
    }
}
