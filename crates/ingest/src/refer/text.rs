//! A referred write as it is sent, and what its home says of it.

use std::borrow::Cow;

use windlass_base::{Budget, DecodeError, Reservation};
use windlass_catalog::wire::Wire;
use windlass_catalog::wire_struct;
use windlass_line::influx1;

use crate::gzip;
use crate::refusals::Refusals;

#[derive(Debug, PartialEq)]
pub(super) struct Text<'a> {
    pub precision: &'a str,
    /// The receiver's clock, for lines that have no time.
    pub now: i64,
    pub means_default: bool,
    pub is_gzipped: bool,
    pub body: &'a [u8],
}

wire_struct!(Text<'a> { precision, now, means_default, is_gzipped, body });

/// Follows a text whose receiver takes a [`Remark`]. Release 0.8.1 neither sends nor reads it.
const TAKES_REMARK: u8 = 1;

impl<'a> Text<'a> {
    pub fn seal(&self, takes_remark: bool) -> Vec<u8> {
        const HEADER_BYTES: usize = 32;
        let mut sealed = Vec::with_capacity(HEADER_BYTES + self.body.len());
        self.put(&mut sealed);
        sealed.extend(takes_remark.then_some(TAKES_REMARK));
        sealed
    }

    pub fn unseal(sealed: &'a [u8]) -> Result<(Self, bool), DecodeError> {
        match (Self::decode(sealed), sealed) {
            (Err(_), [text @ .., TAKES_REMARK]) => Ok((Self::decode(text)?, true)),
            (text, _) => Ok((text?, false)),
        }
    }
}

/// Comes with the refusal of a batch, from the home that has parsed it.
#[derive(Debug, PartialEq)]
pub(super) struct Remark<'a> {
    pub asked_for_columns: bool,
    /// The offsets of the lines that can never succeed, in order. If there are any, all the others were found sound.
    pub refused: Vec<u64>,
    /// For the first of those.
    pub reasons: Vec<&'a str>,
    pub may_have_expired: bool,
}

wire_struct!(Remark<'a> { asked_for_columns, refused, reasons, may_have_expired });

impl<'a> Remark<'a> {
    pub fn new(asked_for_columns: bool, refusals: &'a Refusals) -> Self {
        Self {
            asked_for_columns,
            refused: refusals.starts().into_iter().map(|start| start as u64).collect(),
            reasons: refusals.reasons().collect(),
            may_have_expired: refusals.may_have_expired,
        }
    }

    /// The refusals, at the offsets that `place` gives their lines. `None` if it knows no such line, or one is named twice.
    pub fn refusals(&self, place: impl Fn(usize) -> Option<usize>) -> Option<Refusals> {
        if !self.refused.is_sorted_by(|a, b| a < b) {
            return None;
        }
        let mut refusals = Refusals::default();
        refusals.may_have_expired = self.may_have_expired;
        for (index, &start) in self.refused.iter().enumerate() {
            refusals.add(place(usize::try_from(start).ok()?)?, self.reasons.get(index).unwrap_or(&""));
        }
        Some(refusals)
    }
}

/// The lines of a body.
pub(super) struct Opened<'a> {
    pub lines: Cow<'a, [u8]>,
    _memory: Option<Reservation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Unopened {
    NoMemory,
    /// Only the door that it came by can read it: it is not one sound gzip member, or has escapes that differ by API.
    Odd,
}

pub(super) fn text_bytes(body: &[u8], is_gzipped: bool) -> usize {
    if is_gzipped { gzip::size_hint(body) } else { body.len() }
}

pub(super) fn open<'a>(body: &'a [u8], is_gzipped: bool, memory: &Budget) -> Result<Opened<'a>, Unopened> {
    let mut opened = Opened { lines: body.into(), _memory: None };
    if is_gzipped {
        let _memory = Some(memory.try_reserve(gzip::size_hint(body)).ok_or(Unopened::NoMemory)?);
        let mut lines = Vec::with_capacity(gzip::size_hint(body));
        gzip::inflate_member(body, &mut lines).ok().filter(|rest| rest.is_empty()).ok_or(Unopened::Odd)?;
        opened = Opened { lines: lines.into(), _memory };
    }
    influx1::respelt_bytes(&opened.lines).is_none().then_some(opened).ok_or(Unopened::Odd)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_text_keeps_its_bytes() {
        let text = || Text { precision: "s", now: 1, means_default: false, is_gzipped: true, body: b"m" };
        for (takes_remark, bytes) in
            [(false, &b"\x01s\x02\0\x01\x01m"[..]), (true, b"\x01s\x02\0\x01\x01m\x01")]
        {
            assert_eq!(text().seal(takes_remark), bytes);
            assert_eq!(Text::unseal(bytes).unwrap(), (text(), takes_remark));
        }
        let ends_alike = Text { body: &[TAKES_REMARK], ..text() };
        assert!(!Text::unseal(&ends_alike.seal(false)).unwrap().1);
    }

    #[test]
    fn the_remark_keeps_its_bytes_and_names_only_lines_that_were_sent() {
        let mut refusals = Refusals::default();
        refusals.add(9, "b");
        refusals.add(2, "a");
        let remark = Remark::new(true, &refusals);
        assert_eq!(remark.encode(), b"\x01\x02\x02\x09\x02\x01a\x01b\0");
        let moved = remark.refusals(|start| Some(start + 1)).unwrap();
        assert_eq!((moved.starts(), moved.reasons().collect()), (vec![3, 10], vec!["a", "b"]));
        assert!(remark.refusals(|start| (start == 2).then_some(0)).is_none());
        assert!(Remark { refused: vec![2, 2], ..remark }.refusals(Some).is_none());
    }
}
