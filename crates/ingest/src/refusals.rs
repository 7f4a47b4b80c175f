//! The refused lines of one request, in bounded memory.

use std::collections::BTreeMap;
use std::fmt::Display;

use memchr::{memchr, memchr_iter};

use crate::{MAX_QUOTED_BYTES, MAX_REFUSALS_LISTED, Outcome, RefusedLine};

/// Lines are known by their offsets. Numbers are worked out at the end, so good lines pay nothing for them.
#[derive(Default)]
pub(crate) struct Refusals {
    first: BTreeMap<usize, String>,
    count: usize,
}

impl Refusals {
    pub fn add(&mut self, start: usize, reason: impl Display) {
        self.count += 1;
        if self.first.len() == MAX_REFUSALS_LISTED {
            match self.first.last_entry() {
                Some(last) if *last.key() > start => drop(last.remove()),
                _ => return,
            }
        }
        self.first.insert(start, reason.to_string());
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// The answer, once every line that is to be saved has been.
    pub fn into_outcome(self, body: &[u8]) -> Outcome {
        if self.is_empty() {
            return Outcome::Saved;
        }
        let (mut number, mut counted) = (1, 0);
        let describe = |(start, reason)| {
            number += memchr_iter(b'\n', &body[counted..start]).count();
            counted = start;
            RefusedLine { number, text: quote(&body[start..]), reason }
        };
        Outcome::Refused { lines: self.first.into_iter().map(describe).collect(), count: self.count }
    }
}

fn quote(text: &[u8]) -> String {
    // A few bytes more, so that the cut can fall on a character's boundary.
    let text = &text[..text.len().min(MAX_QUOTED_BYTES + size_of::<char>())];
    let line = String::from_utf8_lossy(&text[..memchr(b'\n', text).unwrap_or(text.len())]);
    line[..line.floor_char_boundary(MAX_QUOTED_BYTES)].trim_end_matches('\r').to_owned()
}
