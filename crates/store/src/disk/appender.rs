//! Writing a series of files from start to end.
//!
//! Little of what is written is ever read: WAL only after a crash, and segments from the nodes' own caches. So
//! writes go round the page cache, where allocating, clearing and dropping pages cost more than all else. That
//! takes whole blocks: the last one is filled up with zeros, and is written again when more follows.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;

use super::{FileId, patiently, room, sync_dir};

const BLOCK: usize = 4096;
const BUFFER_BYTES: usize = 2 << 20;

/// Writes consecutive pieces to a series of new files. After any error it is of no more use.
pub struct Appender {
    dir: PathBuf,
    open: Option<(FileId, File)>,
    waits_for_room: bool,
    /// Has `BUFFER_BYTES` at an address that is a multiple of `BLOCK`.
    memory: Vec<u8>,
    /// The place in the file of the buffer's start, and how much of the buffer is in use.
    offset: u64,
    filled: usize,
    /// Whether the buffer holds bytes that the file does not.
    is_dirty: bool,
}

impl Appender {
    pub fn new(dir: &Path) -> Self {
        let (dir, memory) = (dir.to_owned(), Vec::new());
        Self { dir, open: None, waits_for_room: false, memory, offset: 0, filled: 0, is_dirty: false }
    }

    /// One to which a full disk is a delay, and not an error.
    pub fn waiting_for_room(dir: &Path) -> Self {
        Self { waits_for_room: true, ..Self::new(dir) }
    }

    pub fn append(&mut self, id: FileId, pieces: &[Bytes]) -> io::Result<()> {
        if self.open.as_ref().is_none_or(|(open, _)| *open != id) {
            self.sync()?;
            let file = self.with_room(|| patiently(|| File::create_new(id.path(&self.dir))))?;
            bypass_cache(&file, true);
            (self.open, self.offset, self.filled) = (Some((id, file)), 0, 0);
            self.memory.resize(BUFFER_BYTES + BLOCK, 0);
            sync_dir(&self.dir)?;
        }
        for mut piece in pieces.iter().map(|piece| &piece[..]) {
            while !piece.is_empty() {
                let (at, part);
                (part, piece) = piece.split_at(piece.len().min(BUFFER_BYTES - self.filled));
                at = self.start() + self.filled;
                self.memory[at..at + part.len()].copy_from_slice(part);
                (self.filled, self.is_dirty) = (self.filled + part.len(), true);
                if self.filled == BUFFER_BYTES {
                    self.write_out()?;
                }
            }
        }
        Ok(())
    }

    pub fn sync(&mut self) -> io::Result<()> {
        if self.is_dirty {
            self.write_out()?;
        }
        self.open.as_ref().map_or(Ok(()), |(_, file)| file.sync_data())
    }

    fn start(&self) -> usize {
        self.memory.as_ptr().addr().wrapping_neg() % BLOCK
    }

    fn with_room<T>(&self, mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        if self.waits_for_room { room::insist(write) } else { write() }
    }

    /// Writes the buffer, and keeps in it what there is of its last block.
    fn write_out(&mut self) -> io::Result<()> {
        let (start, (_, file)) = (self.start(), self.open.as_ref().expect("bytes come after their file"));
        let (end, padded) = (start + self.filled, start + self.filled.next_multiple_of(BLOCK));
        self.memory[end..padded].fill(0);
        let write = || self.with_room(|| file.write_all_at(&self.memory[start..padded], self.offset));
        match write() {
            // The device has larger blocks than ours.
            Err(error) if error.kind() == ErrorKind::InvalidInput => {
                bypass_cache(file, false);
                write()?
            }
            written => written?,
        }
        let rest = self.filled % BLOCK;
        self.memory.copy_within(end - rest..end, start);
        (self.offset, self.filled, self.is_dirty) = (self.offset + (self.filled - rest) as u64, rest, false);
        Ok(())
    }
}

/// Not every system or file system can, and nothing but speed depends on it.
fn bypass_cache(file: &File, bypass: bool) {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fcntl_setfl(
        file,
        if bypass { rustix::fs::OFlags::DIRECT } else { rustix::fs::OFlags::empty() },
    );
    #[cfg(not(target_os = "linux"))]
    let _ = (file, bypass);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_each_sync_a_file_holds_what_was_appended_and_then_only_zeros() {
        let dir = tempfile::tempdir().unwrap();
        let mut appender = Appender::new(dir.path());
        for id in [FileId::Log(1), FileId::Log(2)] {
            let mut all = Vec::new();
            for len in [1, BLOCK - 1, BLOCK, 5000, 0, BUFFER_BYTES - 904, 2 * BUFFER_BYTES + 7, 3] {
                let piece = Bytes::from_iter((0..len).map(|n| ((n + len) % 251) as u8 + 1));
                all.extend_from_slice(&piece);
                appender.append(id, &[piece]).and_then(|()| appender.sync()).unwrap();
                let padding = vec![0; all.len().next_multiple_of(BLOCK) - all.len()];
                assert!(
                    std::fs::read(id.path(dir.path())).unwrap() == [&all[..], &padding].concat(),
                    "{len}"
                );
            }
        }
    }
}
