//! What differs between a body of text and a frame. A row of a frame is a line whose offset is its index.

use std::borrow::Cow;

use windlass_batch::RowsBuilder;
use windlass_frame::Frame;
use windlass_line::{Layouts, Line, first_line, next_line, skip_line};

use crate::receiver::Request;
use crate::refusals::Refusals;

/// What a line may cost besides its text: a row's header, and its entry while it waits for schema.
const LINE_OVERHEAD_BYTES: usize = 96;

/// The lines of a write.
#[derive(Clone, Copy)]
pub(crate) enum Input<'a> {
    Text(&'a [u8]),
    Frame(&'a Frame),
}

/// Some lines of an input, at the offsets that they had there.
pub(crate) enum Rest {
    Text(Vec<u8>),
    Frame(Frame),
}

impl Input<'_> {
    pub fn bytes(self) -> usize {
        match self {
            Self::Text(body) => body.len(),
            Self::Frame(frame) => frame.bytes(),
        }
    }

    /// The most lines that it may have, and the memory for their rows.
    pub fn measure(self) -> (usize, usize) {
        let lines = match self {
            // No line is shorter than `m f=1` and its newline.
            Self::Text(body) => (memchr::memchr_iter(b'\n', body).count() + 1).min(body.len().div_ceil(6)),
            Self::Frame(frame) => frame.len(),
        };
        (lines, self.bytes() + LINE_OVERHEAD_BYTES * lines)
    }

    /// The lines whose rows were at `places`.
    pub fn only(self, places: &[u32], refusals: &Refusals) -> Rest {
        let (refused, mut place) = (refusals.starts(), 0);
        let mut is_kept = |start: usize| {
            refused.binary_search(&start).is_err() && {
                place += 1;
                places.binary_search(&(place - 1)).is_ok()
            }
        };
        match self {
            Self::Frame(frame) => Rest::Frame(frame.only(frame.rows().filter(|&row| is_kept(row)))),
            Self::Text(body) => {
                let mut rest = vec![b'\n'; body.len()];
                let line_at = |start: Option<usize>| start.map(|start| start..skip_line(body, start));
                let lines =
                    std::iter::successors(line_at(first_line(body)), |it| line_at(next_line(body, it.end)));
                for line in lines.filter(|line| is_kept(line.start)) {
                    rest[line.clone()].copy_from_slice(&body[line]);
                }
                Rest::Text(rest)
            }
        }
    }
}

impl Rest {
    pub fn as_input(&self) -> Input<'_> {
        match self {
            Self::Text(body) => Input::Text(body),
            Self::Frame(frame) => Input::Frame(frame),
        }
    }
}

impl<'a> Request<'a> {
    /// One that the first pass has found well formed.
    pub fn line(&self, start: usize) -> Line<'a> {
        let line = match self.input {
            Input::Text(body) => Line::parse(body, start, self.clock).ok(),
            Input::Frame(frame) => frame.line(start).ok(),
        };
        line.expect("the first pass parsed it")
    }

    pub fn table(&self, start: usize) -> Option<Cow<'a, str>> {
        match self.input {
            Input::Text(body) => Line::table(body, start),
            Input::Frame(frame) => Some(frame.table().into()),
        }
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
        match request.input {
            Input::Text(body) => self.lines.encode(body, start, request.clock, layouts, out).is_some(),
            Input::Frame(frame) => {
                self.frames.get_or_insert_default().encode(frame, start, layouts, out).is_some()
            }
        }
    }

    pub fn points(&self) -> u64 {
        self.lines.points() + self.frames.as_ref().map_or(0, |it| it.points())
    }
}
