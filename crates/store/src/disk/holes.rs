//! Giving back the dead parts of a file without moving the rest.

use std::fs::{self, OpenOptions};
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use super::extent::Extent;
use super::{FileId, patiently};

/// Smaller holes would fragment the file for little. Their space comes back by copying, if it adds up.
pub const SMALLEST: u64 = 256 << 10;
const PAGE: u64 = 4096;

/// The disk space that a file takes, which leaves out its holes.
pub fn space_taken(file: &fs::Metadata) -> u64 {
    file.len().min(file.blocks() * 512)
}

/// The dead parts of one file.
pub struct Holes {
    file: fs::File,
    /// Those that are still to be freed.
    gaps: Vec<Range<u64>>,
}

impl Holes {
    /// What lies between the `live` extents of a file. No checkpoint may still refer to anything else in it.
    pub fn between(dir: &Path, id: FileId, live: &[Extent]) -> io::Result<Self> {
        let file = patiently(|| OpenOptions::new().write(true).open(id.path(dir)))?;
        Ok(Self { gaps: gaps(live, file.metadata()?.len()), file })
    }

    pub fn are_made(&self) -> bool {
        self.gaps.is_empty()
    }

    /// Frees so many more bytes, which are whole pages, or all that are left.
    pub fn punch(&mut self, mut bytes: u64) -> io::Result<()> {
        while bytes > 0
            && let Some(gap) = self.gaps.pop()
        {
            let start = gap.start.max(gap.end.saturating_sub(bytes));
            deallocate(&self.file, start..gap.end)?;
            bytes -= gap.end - start;
            self.gaps.extend(Some(gap.start..start).filter(|rest| !rest.is_empty()));
        }
        Ok(())
    }
}

/// The whole pages that no extent touches, in runs that are worth a hole.
fn gaps(live: &[Extent], len: u64) -> Vec<Range<u64>> {
    let mut taken: Vec<(u64, u64)> = live.iter().map(|it| (it.at.offset, it.end().offset)).collect();
    taken.sort_unstable();
    let (mut gaps, mut free_from) = (Vec::new(), 0u64);
    for (start, end) in taken.into_iter().chain([(len, len)]) {
        let gap = free_from.next_multiple_of(PAGE)..start - start % PAGE;
        if gap.start + SMALLEST <= gap.end {
            gaps.push(gap);
        }
        free_from = free_from.max(end);
    }
    gaps
}

#[cfg(target_os = "linux")]
fn deallocate(file: &fs::File, gap: Range<u64>) -> io::Result<()> {
    use rustix::fs::{FallocateFlags as Flags, fallocate};
    Ok(fallocate(file, Flags::PUNCH_HOLE | Flags::KEEP_SIZE, gap.start, gap.end - gap.start)?)
}

#[cfg(not(target_os = "linux"))]
fn deallocate(_: &fs::File, _: Range<u64>) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::Position;

    const FILE: FileId = FileId::Log(1);

    fn extent(offset: u64, len: u32) -> Extent {
        Extent { at: Position { file: FILE, offset }, len }
    }

    #[test]
    fn a_gap_keeps_clear_of_its_neighbours_and_their_checksums() {
        // The first body ends on a page boundary only if its four bytes of checksum are forgotten.
        let live = [extent(900_000, 10), extent(0, 4096), extent(1_000_000, 10)];
        assert_eq!(gaps(&live, 2_000_000), [8192..897_024, 1_003_520..1_998_848]);
        assert_eq!(gaps(&[extent(100, 1 << 20)], (1 << 20) + 1000), []);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn punching_frees_space_and_keeps_every_live_byte() {
        [PAGE, 1 << 20, u64::MAX].into_iter().for_each(punch_in_steps_of);
    }

    #[cfg(target_os = "linux")]
    fn punch_in_steps_of(bytes: u64) {
        let dir = tempfile::tempdir().unwrap();
        let before: Vec<u8> = (0..4u32 << 20).map(|n| (n % 251) as u8 + 1).collect();
        fs::write(FILE.path(dir.path()), &before).unwrap();
        let live = [extent(1_000_001, 70_000), extent(3_000_000, 1)];
        let (mut holes, mut steps) = (Holes::between(dir.path(), FILE, &live).unwrap(), 0);
        let dead: u64 = holes.gaps.iter().map(|gap| gap.end - gap.start).sum();
        while !holes.are_made() {
            match holes.punch(bytes) {
                Err(error) if error.kind() == io::ErrorKind::Unsupported => return,
                punched => steps += punched.map(|()| 1).unwrap(),
            }
        }
        assert_eq!(steps, dead.div_ceil(bytes));
        let after = fs::read(FILE.path(dir.path())).unwrap();
        assert_eq!(after.len(), before.len());
        for range in live.map(|it| it.at.offset as usize..it.end().offset as usize) {
            assert_eq!(after[range.clone()], before[range]);
        }
        assert!(space_taken(&fs::metadata(FILE.path(dir.path())).unwrap()) < 1 << 20);
    }
}
