//! Appending whole lines to a file that may be rotated, shared with other nodes, or on a full disk.

use std::fs::{File, OpenOptions, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// A collector in the node's group may read it.
const MODE: u32 = 0o640;
/// More than this is not kept between appends.
const KEPT_BYTES: usize = 1 << 20;

/// A node that was paused in its turn at a shared file holds up another for so many pauses, and no longer.
const TURN_PAUSES: usize = 500;
const TURN_PAUSE: Duration = Duration::from_millis(1);

pub(super) struct LogFile {
    path: PathBuf,
    file: File,
    lines: Vec<u8>,
    /// So many of those bytes are in the file.
    taken: usize,
    /// Its length when it last refused the rest of them.
    refused_at: Option<u64>,
}

fn open(path: &Path) -> io::Result<File> {
    OpenOptions::new().append(true).create(true).mode(MODE).open(path)
}

impl LogFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self { path: path.into(), file: open(path)?, lines: Vec::new(), taken: 0, refused_at: None })
    }

    pub fn has_taken_all(&self) -> bool {
        self.refused_at.is_none()
    }

    pub fn buffer(&mut self) -> &mut Vec<u8> {
        &mut self.lines
    }

    /// What it fails to append stays for the next call.
    pub fn append(&mut self) -> io::Result<()> {
        if self.lines.is_empty() {
            return Ok(());
        }
        let appended = self.write_rest();
        self.refused_at = appended.is_err().then(|| self.file.metadata().map_or(0, |it| it.len()));
        _ = self.file.unlock();
        appended?;
        self.taken = 0;
        self.lines.clear();
        self.lines.shrink_to(KEPT_BYTES);
        Ok(())
    }

    fn write_rest(&mut self) -> io::Result<()> {
        let own = self.file.metadata()?;
        let is_rotated = !self.path.metadata().is_ok_and(|it| (it.dev(), it.ino()) == (own.dev(), own.ino()));
        if is_rotated {
            self.file = open(&self.path)?;
        }
        self.wait_for_turn();
        // A line that the disk cut short goes on where it stopped, if that is still the file's end. Any other begins anew, and
        // apart from what this node or another has left unfinished.
        let start = self.lines[..self.taken].iter().rposition(|&it| it == b'\n').map_or(0, |at| at + 1);
        if start == self.taken || is_rotated || self.refused_at != Some(self.file.metadata()?.len()) {
            let start = start + self.lines[start..].iter().take_while(|&&it| it == b'\n').count();
            self.lines.splice(..start, ends_within_line(&self.path, &self.file).then_some(b'\n'));
            self.taken = 0;
        }
        while self.taken < self.lines.len() {
            self.taken += self.file.write(&self.lines[self.taken..])?;
        }
        Ok(())
    }

    /// Without it, a line that another node is just writing would look unfinished.
    fn wait_for_turn(&self) {
        let is_busy = |_: &usize| matches!(self.file.try_lock(), Err(TryLockError::WouldBlock));
        (0..TURN_PAUSES).take_while(is_busy).for_each(|_| std::thread::sleep(TURN_PAUSE));
    }
}

fn ends_within_line(path: &Path, file: &File) -> bool {
    use std::os::unix::fs::FileExt;

    let (length, mut last) = (file.metadata().map_or(0, |it| it.len()), [0]);
    length > 0
        && File::open(path).and_then(|it| it.read_exact_at(&mut last, length - 1)).is_ok()
        && last != *b"\n"
}

#[cfg(test)]
mod tests {
    use std::fs::{read_to_string, remove_file, rename, write};

    use super::*;

    fn append(log: &mut LogFile, lines: &str) -> bool {
        log.buffer().extend(lines.bytes());
        log.append().is_ok()
    }

    #[test]
    fn it_follows_its_path_and_begins_on_a_line_of_its_own() {
        let folder = tempfile::tempdir().unwrap();
        let [path, older] = ["log", "log.1"].map(|it| folder.path().join(it));
        write(&path, "cut").unwrap();
        let mut log = LogFile::open(&path).unwrap();
        assert!(append(&mut log, "a\n"));
        rename(&path, &older).unwrap();
        assert!(append(&mut log, "b\n"));
        assert_eq!([older, path].map(|it| read_to_string(it).unwrap()), ["cut\na\n", "b\n"]);
    }

    #[test]
    fn a_line_that_a_full_disk_cut_short_is_finished_or_else_written_again() {
        for (found, whole) in [("a\nb", "a\nbb\n"), ("", "bb\n"), ("a\nbother", "a\nbother\nbb\n")] {
            let folder = tempfile::tempdir().unwrap();
            let path = folder.path().join("log");
            let mut log = LogFile::open(&path).unwrap();
            write(&path, found).unwrap();
            (log.lines, log.taken, log.refused_at) = ("a\nbb\n".into(), 3, Some(3));
            assert!(log.append().is_ok() && log.has_taken_all());
            assert_eq!(read_to_string(&path).unwrap(), whole);
        }
    }

    #[test]
    fn no_line_runs_into_one_that_another_node_has_left_unfinished() {
        // The disk has refused this node nothing, or all of its lines, or those and its end to the other's.
        for (waiting, refused_at) in [("", None), ("a\n", Some(3)), ("\na\n", Some(3))] {
            let folder = tempfile::tempdir().unwrap();
            let path = folder.path().join("log");
            let mut log = LogFile::open(&path).unwrap();
            write(&path, "cut").unwrap();
            (log.lines, log.refused_at) = (waiting.into(), refused_at);
            assert!(append(&mut log, "b\n"));
            assert_eq!(read_to_string(&path).unwrap(), format!("cut\n{}b\n", waiting.trim_start()));
        }
    }

    #[test]
    fn lines_wait_while_the_path_takes_none() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("log");
        let mut log = LogFile::open(&path).unwrap();
        remove_file(&path).unwrap();
        std::fs::create_dir(&path).unwrap();
        assert!(!append(&mut log, "a\n") && !log.has_taken_all());
        std::fs::remove_dir(&path).unwrap();
        assert!(log.append().is_ok());
        assert_eq!(read_to_string(&path).unwrap(), "a\n");
    }
}
