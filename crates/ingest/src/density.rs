//! How many points a body has for its size, by its first lines.

use std::io::Read;

use flate2::bufread::GzDecoder;
use windlass_base::ColumnKind;
use windlass_line::{Clock, Line, Precision, first_line, next_line, skip_line};

use crate::Sent;

/// Lines are counted until so much is read, which holds one of a thousand fields.
const SAMPLE_BYTES: usize = 24 << 10;
const SAMPLE_LINES: usize = 32;

impl Sent<'_> {
    /// The bytes and the points of its first lines that are well formed.
    pub fn density(self) -> (u64, u64) {
        let mut inflated = Vec::new();
        if self.is_gzipped {
            _ = GzDecoder::new(self.bytes).take(SAMPLE_BYTES as u64).read_to_end(&mut inflated);
        }
        let text =
            if self.is_gzipped { &inflated } else { &self.bytes[..self.bytes.len().min(SAMPLE_BYTES)] };
        let clock = Clock { precision: Precision::Nanoseconds, now: 0 };
        let starts =
            std::iter::successors(first_line(text), |&start| next_line(text, skip_line(text, start)));
        let sizes = starts.take(SAMPLE_LINES).filter_map(|start| {
            let line = Line::parse(text, start, clock).ok()?;
            Some((line.end - start, line.columns.iter().filter(|it| it.kind != ColumnKind::Tag).count()))
        });
        sizes.fold((0, 0), |all, (bytes, points)| (all.0 + bytes as u64, all.1 + points as u64))
    }
}
