//! Keys that differ from the one before in a few letters of one value, as those of devices listed in order do.
//!
//! ```text
//! patch   its offset times 8, plus its length less 1, unless it lies where the last did | the new bytes
//! ```
//!
//! A patch puts ASCII in the place of ASCII, within a value. So the key stays canonical without being read again.

use std::ops::Range;

use windlass_base::{DecodeError, Reader, Writer};

use super::digits::Digits;
use super::{PATCH, SAME_PLACE};
use crate::key::take_tag;

const WORD: usize = size_of::<u64>();
const NOT_ASCII: u64 = 0x8080_8080_8080_8080;
const BAD_PATCH: DecodeError = DecodeError("a key is patched outside the ASCII of a value");

/// What the writer and the readers of a frame know of the patches since a key was last spelt.
#[derive(Default)]
pub(super) struct Patches {
    last: Range<usize>,
    /// The value that holds it.
    value: Range<usize>,
    /// Those of the last, if it was of digits.
    digits: Option<Digits>,
}

impl Patches {
    /// Writes the patch that turns `old` into `new`, if there is one, and returns its flags.
    #[inline(always)]
    pub fn put(&mut self, old: &[u8], new: &[u8], out: &mut Vec<u8>) -> Option<u8> {
        if self.digits.as_ref().is_some_and(|digits| digits.put(old, new, out)) {
            return Some(PATCH | SAME_PLACE);
        } else if self.digits.take().is_some() {
            self.last = 0..0;
        }
        let mut place = difference(old, new)?;
        if old[place.start] == new[place.start] && !self.last.is_empty() {
            place = self.last.clone();
        }
        let flags = if place == self.last {
            PATCH | SAME_PLACE
        } else {
            self.move_to(place.clone(), old)?;
            out.put_count(place.start * WORD + place.len() - 1);
            PATCH
        };
        new[place].iter().for_each(|&byte| out.push(byte));
        Some(flags)
    }

    /// The same for a patch of digits in a new place.
    pub fn put_digits(&mut self, old: &[u8], new: &[u8], out: &mut Vec<u8>) -> Option<u8> {
        let first = old.iter().zip(new).position(|(old, new)| old != new)?;
        self.move_to(first..first + 1, old)?;
        self.digits = Some(Digits::put_new(self.value.clone(), old, new, out)?);
        Some(PATCH)
    }

    /// Patches the first `length` bytes of `key`, which has a word to spare after them.
    #[inline(always)]
    pub fn apply(
        &mut self,
        flags: u8,
        input: &mut Reader<'_>,
        key: &mut [u8],
        length: usize,
    ) -> Result<(), DecodeError> {
        if flags & SAME_PLACE == 0 {
            let code = input.varint::<u32>()? as usize;
            self.digits = if Digits::is_code(code) {
                let is_in_value = |place| self.move_to(place, &key[..length]).is_some();
                Some(Digits::take_place(code, input, key, is_in_value).ok_or(BAD_PATCH)?)
            } else {
                self.move_to(code / WORD..code / WORD + code % WORD + 1, &key[..length]).ok_or(BAD_PATCH)?;
                None
            };
        }
        if let Some(digits) = &self.digits {
            return digits.apply(input, key).ok_or(BAD_PATCH);
        }
        let (Some(place), Some(&new), 1..) =
            (key[self.last.start..].first_chunk_mut(), input.rest().first_chunk(), self.last.len())
        else {
            return Err(BAD_PATCH);
        };
        let (old, new) = (u64::from_le_bytes(*place), u64::from_le_bytes(new));
        let mask = u64::MAX >> (8 * (WORD - self.last.len()));
        *place = (old & !mask | new & mask).to_le_bytes();
        if (old | new) & mask & NOT_ASCII == 0 {
            input.raw(self.last.len()).map(drop)
        } else {
            Err(BAD_PATCH)
        }
    }

    /// `None` unless one value of `key` holds `place`.
    #[inline(always)]
    fn move_to(&mut self, place: Range<usize>, key: &[u8]) -> Option<()> {
        let mut rest = key;
        while place.start < self.value.start || self.value.end < place.end {
            let (_, value) = take_tag(&mut rest)?;
            self.value = key.len() - rest.len() - value.len()..key.len() - rest.len();
        }
        self.last = place;
        Some(())
    }
}

/// From one to eight bytes of ASCII outside which two keys are the same. The first differs, unless none does.
#[inline(always)]
fn difference(old: &[u8], new: &[u8]) -> Option<Range<usize>> {
    let last = new.len().checked_sub(WORD).filter(|_| old.len() == new.len())?;
    let word = |key: &[u8], at: usize| Some(u64::from_le_bytes(*key.get(at..)?.first_chunk()?));
    let (mut place, mut next, mut seen) = (new.len() - 1..new.len(), 0, 0);
    while next < new.len() {
        let at = next.min(last);
        let (old, new) = (word(old, at)?, word(new, at)?);
        if old != new {
            place.start = place.start.min(at + (old ^ new).trailing_zeros() as usize / 8);
            (place.end, seen) = (at + WORD - (old ^ new).leading_zeros() as usize / 8, seen | old | new);
            if place.len() > WORD {
                return None;
            }
        }
        next += WORD;
    }
    ((seen | u64::from(new[place.start])) & NOT_ASCII == 0).then_some(place)
}
