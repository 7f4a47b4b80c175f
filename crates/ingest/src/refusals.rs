//! The refused lines of one request, of which only the first are kept with their reasons.

use std::collections::BTreeMap;
use std::fmt::Display;

use memchr::{memchr, memchr_iter};

use crate::input::Input;
use crate::{MAX_QUOTED_BYTES, MAX_REFUSALS_LISTED, Outcome, RefusedLine};

/// Lines are known by their offsets. Numbers are worked out at the end, so good lines pay nothing for them.
#[derive(Default)]
pub(crate) struct Refusals {
    first: BTreeMap<usize, String>,
    /// Of all of them, in no order.
    starts: Vec<usize>,
    /// Set if any is refused for its age.
    pub may_have_expired: bool,
}

impl Refusals {
    pub fn add(&mut self, start: usize, reason: impl Display) {
        self.starts.push(start);
        if self.first.len() == MAX_REFUSALS_LISTED {
            match self.first.last_entry() {
                Some(last) if *last.key() > start => drop(last.remove()),
                _ => return,
            }
        }
        self.first.insert(start, reason.to_string());
    }

    /// Adds the refusals of other lines of the same body.
    pub fn merge(&mut self, other: Self) {
        self.starts.extend(other.starts);
        self.first.extend(other.first);
        self.may_have_expired |= other.may_have_expired;
        while self.first.len() > MAX_REFUSALS_LISTED {
            self.first.pop_last();
        }
    }

    /// In order.
    pub fn starts(&self) -> Vec<usize> {
        let mut starts = self.starts.clone();
        starts.sort_unstable();
        starts
    }

    /// Of the first lines, in order.
    pub fn reasons(&self) -> impl Iterator<Item = &str> {
        self.first.values().map(String::as_str)
    }

    pub fn count(&self) -> usize {
        self.starts.len()
    }

    pub fn is_empty(&self) -> bool {
        self.starts.is_empty()
    }

    /// The answer, once every line that is to be saved has been.
    pub fn into_outcome(self, input: Input<'_>) -> Outcome {
        if self.is_empty() {
            return Outcome::Saved;
        }
        let (mut number, mut counted) = (1, 0);
        let describe = |(start, reason)| match input {
            Input::Text(body) => {
                number += memchr_iter(b'\n', &body[counted..start]).count();
                counted = start;
                RefusedLine { number, text: quote(&body[start..]), reason }
            }
            Input::Frame(frame) => {
                RefusedLine { number: start + 1, text: quote(frame.quote(start).as_bytes()), reason }
            }
        };
        Outcome::Refused { lines: self.first.into_iter().map(describe).collect(), count: self.starts.len() }
    }
}

fn quote(text: &[u8]) -> String {
    // A few bytes more, so that the cut can fall on a character's boundary.
    let text = &text[..text.len().min(MAX_QUOTED_BYTES + size_of::<char>())];
    let line = String::from_utf8_lossy(&text[..memchr(b'\n', text).unwrap_or(text.len())]);
    line[..line.floor_char_boundary(MAX_QUOTED_BYTES)].trim_end_matches('\r').to_owned()
}
