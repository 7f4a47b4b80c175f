//! Appending whole lines to a file that may be rotated, shared with other nodes, or on a full disk.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

/// A collector in the node's group may read it.
const MODE: u32 = 0o640;
/// More than this is not kept between appends.
const KEPT_BYTES: usize = 1 << 20;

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
        let (path, file) = (path.to_owned(), open(path)?);
        let lines = if ends_within_line(&path, &file) { b"\n".into() } else { Vec::new() };
        Ok(Self { path, file, lines, taken: 0, refused_at: None })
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
        // A line that the disk cut short goes on where it stopped, unless that is no longer the file's end.
        if self.refused_at.is_some_and(|length| is_rotated || length != own.len()) {
            let start = self.lines[..self.taken].iter().rposition(|&it| it == b'\n').map_or(0, |at| at + 1);
            self.lines.splice(..start, ends_within_line(&self.path, &self.file).then_some(b'\n'));
            self.taken = 0;
        }
        while self.taken < self.lines.len() {
            self.taken += self.file.write(&self.lines[self.taken..])?;
        }
        Ok(())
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
