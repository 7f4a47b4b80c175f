//! Holding all that a job makes until it has made the last of it.

use std::collections::VecDeque;
use std::io::Read;
use std::sync::Arc;

use datafusion::common::DataFusionError;
use datafusion::execution::DiskManager;

use crate::engine::Shared;
use crate::general::ScratchFile;
use crate::{Job, Result};

/// Pieces of bytes, which come out in the order that they went in. They wait in a file among those of queries that
/// spill, or in the job's memory on a node that has no folder for that.
pub struct Spool {
    disk: Arc<DiskManager>,
    file: Option<ScratchFile>,
    pieces: VecDeque<Piece>,
}

enum Piece {
    Held(Vec<u8>),
    /// So many bytes.
    InFile(usize),
}

impl Job {
    pub fn spool(&self) -> Spool {
        Spool::new(&self.engine)
    }
}

impl Spool {
    pub(crate) fn new(engine: &Shared) -> Self {
        Self { disk: engine.spills.lock().disk(), file: None, pieces: VecDeque::new() }
    }

    pub fn push(&mut self, piece: Vec<u8>) -> Result<()> {
        if self.pieces.is_empty() || !self.disk.tmp_files_enabled() {
            self.pieces.push_back(Piece::Held(piece));
            return Ok(());
        }
        self.file()?.append(&piece)?;
        self.pieces.push_back(Piece::InFile(piece.len()));
        Ok(())
    }

    fn file(&mut self) -> Result<&mut ScratchFile> {
        Ok(match &mut self.file {
            Some(file) => file,
            none => none.insert(ScratchFile::new(&self.disk, "holding rows that are to be written")?),
        })
    }
}

/// Its file, for an edit that keeps track of the pieces itself.
pub(crate) struct Runs {
    spool: Spool,
    /// After a failed write, the file's length is not known.
    is_full: bool,
}

impl Runs {
    pub fn new(engine: &Shared) -> Self {
        Self { spool: Spool::new(engine), is_full: false }
    }
}

impl windlass_assets::Scratch for Runs {
    fn append(&mut self, bytes: &[u8]) -> Option<u64> {
        let start = (!self.is_full).then(|| self.spool.file().ok()?.append(bytes).ok()).flatten();
        self.is_full = start.is_none();
        start
    }

    fn read(&self, bytes: &mut [u8], start: u64) -> windlass_assets::Result<()> {
        let file = self.spool.file.as_ref().expect("a piece has been written");
        file.read(bytes, start).map_err(|error| windlass_assets::Error::Unavailable(error.to_string()))
    }
}

impl Iterator for Spool {
    type Item = Result<Vec<u8>>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut piece = match self.pieces.pop_front()? {
            Piece::Held(piece) => return Some(Ok(piece)),
            Piece::InFile(bytes) => vec![0; bytes],
        };
        let mut reader = &*self.file.as_ref().expect("a piece has been written").reader;
        Some(
            reader
                .read_exact(&mut piece)
                .map(|()| piece)
                .map_err(|error| DataFusionError::from(error).into()),
        )
    }
}
