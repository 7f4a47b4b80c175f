//! Lines whose tags are those of the line before, but for a few letters of their values.
//!
//! A sender lists one device's rows together, or devices whose names count up. Comparing such a line with the last
//! shows which bytes of the key change, with no wait for one tag's end before the next can begin.

use std::sync::Arc;

use crate::layout::Columns;
use crate::short::{Key, Place};
use crate::window::{Vectors, WINDOW, Window};

/// Of the text from the first tag's comma to the space after the last.
const MAX_BYTES: usize = 8 * WINDOW - 1;
/// With more letters changed in one window, reading the tags anew is as quick.
const MAX_CHANGES: u32 = 4;
/// After this many lines in a row that are unlike the one before, so many more are not compared.
const MAX_FAILURES: u32 = 4;
const UNTRIED_LINES: u32 = 60;

/// The tags of the last line, as text.
#[derive(Debug, Default)]
pub(crate) struct LastHead {
    /// Held, so that no other can come to have its address.
    layout: Option<Arc<Columns>>,
    last_slot: u32,
    /// Of the text. 0 unless the encoder's key is of that text.
    length: usize,
    text: Vec<Window>,
    /// For each byte of the text, where it is in the key if it is of a value, and otherwise 0. Empty until it is needed.
    places: Vec<u8>,
    failures: u32,
}

impl LastHead {
    /// Turns `key` from the last line's into this one's, and moves to the space after the tags. If this returns false,
    /// the key is spoilt.
    #[inline(always)]
    pub fn follow(
        &mut self,
        vectors: impl Vectors,
        place: &mut Place<'_>,
        body: &[u8],
        key: &mut Key,
    ) -> bool {
        let length = std::mem::take(&mut self.length);
        let is_same_layout = self.layout.as_deref().is_some_and(|it| std::ptr::eq(it, place.layout));
        let (1.., true, Some(text)) = (length, is_same_layout, windows(body, place.at, length)) else {
            return false;
        };
        for (index, new) in text.iter().enumerate() {
            let within = !u32::MAX.unbounded_shl((length - index * WINDOW) as u32);
            let mut changes = !vectors.equal(new, &self.text[index]) & within;
            if changes == 0 {
                continue;
            }
            if changes & vectors.tag_stops(new) != 0 || changes.count_ones() > MAX_CHANGES {
                return false;
            }
            if self.places.is_empty() {
                self.find_places(length, &key.bytes[..key.length]);
            }
            while changes != 0 {
                let at = changes.trailing_zeros() as usize;
                let place @ 1.. = self.places[index * WINDOW + at] else { return false };
                (key.bytes[usize::from(place)], changes) = (new[at], changes & (changes - 1));
            }
            self.text[index] = *new;
        }
        (place.slot, place.at) = (place.layout.slot(self.last_slot), place.at + length - 1);
        (self.length, self.failures) = (length, 0);
        true
    }

    /// Notes tags that lie from `start` to the space at `place`. All are [short](crate::short::tags), and in order.
    #[inline(always)]
    pub fn note(&mut self, layout: &Arc<Columns>, body: &[u8], start: usize, place: &Place<'_>) {
        self.failures = (self.failures + 1) % (MAX_FAILURES + UNTRIED_LINES);
        let length = place.at + 1 - start;
        if self.failures <= MAX_FAILURES
            && length <= MAX_BYTES
            && let Some(text) = windows(body, start, length)
        {
            if !self.layout.as_ref().is_some_and(|it| Arc::ptr_eq(it, layout)) {
                self.layout = Some(layout.clone());
            }
            text.clone_into(&mut self.text);
            self.places.clear();
            (self.length, self.last_slot) = (length, layout.number_of(place.slot));
        }
    }

    /// A short tag has two bytes before its value in a key. Without escapes, its name in the text ends at the first `=`.
    #[inline(never)]
    fn find_places(&mut self, length: usize, key: &[u8]) {
        let (text, mut at, mut place) = (&self.text.as_flattened()[..length], 0, 0);
        self.places.resize(length, 0);
        if text.contains(&b'\\') {
            return;
        }
        while let Some(name) = text[at..].iter().position(|&byte| byte == b'=') {
            let value = place + 2..place + 2 + usize::from(key[place + 1]);
            (at, place) = (at + name + 1, value.end);
            for place in value {
                self.places[at] = place as u8;
                at += 1;
            }
        }
    }
}

/// The whole windows that cover `length` bytes from `start`.
#[inline(always)]
fn windows(body: &[u8], start: usize, length: usize) -> Option<&[Window]> {
    body.get(start..)?.as_chunks().0.get(..length.div_ceil(WINDOW))
}
