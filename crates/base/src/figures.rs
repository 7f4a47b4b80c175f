//! Files in which the kernel shows its latest figures. An idle node does little but read those, so they stay open.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;

/// Enough for all but the list of the cores of a large machine.
const USUAL_BYTES: usize = 4096;

pub(crate) struct Figures {
    path: String,
    /// Unset while the file cannot be opened, as when descriptors have run out.
    file: OnceLock<File>,
}

impl Figures {
    pub fn at(path: impl Into<String>) -> Self {
        Self { path: path.into(), file: OnceLock::new() }
    }

    /// `None` where there is no `/proc`.
    pub fn read<T>(&self, parse: impl FnOnce(&str) -> Option<T>) -> Option<T> {
        let file =
            self.file.get().or_else(|| File::open(&self.path).ok().map(|it| self.file.get_or_init(|| it)))?;
        let mut text = vec![0; USUAL_BYTES];
        loop {
            match file.read_at(&mut text, 0).ok()? {
                length if length < text.len() => return parse(str::from_utf8(&text[..length]).ok()?),
                length => text.resize(2 * length, 0),
            }
        }
    }
}

#[test]
fn a_file_is_read_whole_and_anew_from_when_it_can_be_opened() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("figures");
    let figures = Figures::at(path.to_str().unwrap());
    assert_eq!(figures.read(|text| Some(text.len())), None);
    for length in [3, USUAL_BYTES, 5 * USUAL_BYTES, 1] {
        std::fs::write(&path, "7".repeat(length)).unwrap();
        assert_eq!(figures.read(|text| Some(text.len())), Some(length));
    }
}
