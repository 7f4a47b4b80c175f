//! Which places each piece of an index holds, so that a run of places is read without the rest.

use std::ops::{Range, RangeInclusive};

use windlass_base::{DecodeError, Reader, Writer};

/// No place is in two pieces.
#[derive(Debug)]
pub struct Spread {
    /// Each one's first place, and the number of its series.
    pub pieces: Vec<(u64, u32)>,
    pub last: u64,
}

impl Spread {
    pub fn run(&self) -> RangeInclusive<u64> {
        self.pieces[0].0..=self.last
    }

    /// The pieces that may have series in `run`.
    pub fn pieces_in(&self, run: &RangeInclusive<u64>) -> Range<u32> {
        let begun_by = |place: u64| self.pieces.partition_point(|piece| piece.0 <= place) as u32;
        match run.is_empty() || *run.start() > self.last {
            true => 0..0,
            false => begun_by(*run.start()).saturating_sub(1)..begun_by(*run.end()),
        }
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        out.put_list(&self.pieces, |out, &(place, series)| {
            out.put_u64(place);
            out.put_varint(series);
        });
        out.put_u64(self.last);
    }

    pub fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (pieces, last) = (reader.list(|it| Ok((it.u64()?, it.varint()?)))?, reader.u64()?);
        let is_sound = pieces.is_sorted_by(|a, b| a.0 < b.0) && pieces.last().is_some_and(|it| it.0 <= last);
        is_sound
            .then_some(Self { pieces, last })
            .ok_or(DecodeError("the places of an index are out of order"))
    }
}
