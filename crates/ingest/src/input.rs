//! What differs between a body of text and a frame. A row of a frame is a line whose offset is its index.

use std::borrow::Cow;

use windlass_batch::RowsBuilder;
use windlass_frame::Frame;
use windlass_line::{Layouts, Line};

use crate::receiver::Request;
use crate::refusals::Refusals;

impl<'a> Request<'a> {
    /// One that the first pass has found well formed.
    pub fn line(&self, start: usize) -> Line<'a> {
        let line = match self.frame {
            Some(frame) => frame.line(start).ok(),
            None => Line::parse(self.body, start, self.clock).ok(),
        };
        line.expect("the first pass parsed it")
    }

    pub fn table(&self, start: usize) -> Option<Cow<'a, str>> {
        self.frame.map(|frame| frame.table().into()).or_else(|| Line::table(self.body, start))
    }
}

#[derive(Default)]
pub(crate) struct Encoders {
    pub lines: windlass_line::Encoder,
    frames: Option<Box<windlass_frame::Encoder>>,
}

impl Encoders {
    /// Whether the line fitted, and has its row in `out`.
    #[inline]
    pub fn encode(
        &mut self,
        request: &Request<'_>,
        start: usize,
        layouts: &mut impl Layouts,
        out: &mut RowsBuilder,
    ) -> bool {
        match request.frame {
            Some(frame) => self.frames.get_or_insert_default().encode(frame, start, layouts, out).is_some(),
            None => self.lines.encode(request.body, start, request.clock, layouts, out).is_some(),
        }
    }

    pub fn points(&self) -> u64 {
        self.lines.points() + self.frames.as_ref().map_or(0, |it| it.points())
    }
}

/// A frame that has only the rows which were at `places`.
pub(crate) fn only_rows(frame: &Frame, places: &[u32], refusals: &Refusals) -> Frame {
    let refused = refusals.starts();
    let rows = frame.rows().filter(|row| refused.binary_search(row).is_err());
    frame.only(rows.zip(0..).filter(|(_, place)| places.binary_search(place).is_ok()).map(|it| it.0))
}
