//! The frames of a load that wait in a file until it is known that they overwrite nothing.

use std::collections::VecDeque;

use windlass_frame::{Frame, Parked};
use windlass_sql::{Engine, Result, ScratchFile};

pub(super) struct Waiting {
    engine: Engine,
    file: Option<ScratchFile>,
    /// Each with the start and the length of its values.
    frames: VecDeque<(Parked, u64, usize)>,
}

impl Waiting {
    pub fn new(engine: &Engine) -> Self {
        Self { engine: engine.clone(), file: None, frames: VecDeque::new() }
    }

    pub fn bytes(&self) -> u64 {
        self.frames.back().map_or(0, |&(_, start, length)| start + length as u64)
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn push(&mut self, frame: &Frame) -> Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(ScratchFile::on_node(&self.engine, "holding back the rows of a load")?),
        };
        let (parked, values) = frame.park()?;
        self.frames.push_back((parked, file.append(&values)?, values.len()));
        Ok(())
    }

    pub fn pop(&mut self) -> Result<Option<Frame>> {
        let Some(((parked, start, length), file)) = self.frames.pop_front().zip(self.file.as_ref()) else {
            return Ok(None);
        };
        let mut values = vec![0; length];
        file.read(&mut values, start)?;
        self.file.take_if(|_| self.frames.is_empty());
        Ok(Some(parked.fetch(&values)?))
    }
}
