//! The account of what a load has passed over or guessed at, for either sort of table.

use anyhow::Result;

use super::Header;
use crate::client::write::{Step, Steps};

/// How often something happened, and on which line first.
#[derive(Default)]
pub struct Occurrences(u64, u64);

impl Occurrences {
    pub fn add(&mut self, line: u64) {
        *self = Self(self.0 + 1, if self.0 == 0 { line } else { self.1 });
    }
}

#[derive(Default)]
pub struct Notes {
    pub comments: Occurrences,
    pub hashed: Occurrences,
    pub markers: Occurrences,
    pub valueless: Occurrences,
    pub nameless: Occurrences,
    pub multiline: Occurrences,
    pub repeats: Occurrences,
}

/// The columns whose type may not be the one that was meant.
#[derive(Default)]
pub struct Guesses<'a> {
    /// They were taken for text by what they hold.
    pub text: Vec<&'a str>,
    /// They were taken for numbers although they have leading zeros, as codes do.
    pub zero_padded: Vec<&'a str>,
}

impl Notes {
    pub fn tell(self, header: &Header, guesses: &Guesses, steps: Steps) -> Result<()> {
        let counted = [
            (Occurrences(header.preamble as u64, 1), "lines above the header, which were passed over"),
            (self.comments, "comments and repeated headers, which were passed over"),
            (self.hashed, "rows that begin with #, which were saved"),
            (self.markers, "cells such as NaN or N/A, which were taken as empty"),
            (self.valueless, "rows without any value, which were passed over"),
            (self.nameless, "rows with a value in a column without a name, which was not saved"),
            (self.multiline, "rows with a text of several lines, which was saved as one value"),
            (
                self.repeats,
                "rows that overwrite an earlier one of the same time and tags (is --tags or --zone missing?)",
            ),
        ];
        let notes = counted.into_iter().filter(|(seen, _)| seen.0 > 0);
        let notes =
            notes.map(|(Occurrences(count, line), what)| format!("{what}: {count}, from line {line}"));
        let guessed = [
            (&guesses.text, "columns that were saved as text"),
            (
                &guesses.zero_padded,
                "columns that were saved as numbers, without their leading zeros (--strings keeps them)",
            ),
        ];
        let guesses = guessed.into_iter().filter(|(names, _)| !names.is_empty());
        let guesses = guesses.map(|(names, what)| format!("{what}: {:.500}", names.join(", ")));
        notes.chain(guesses).try_for_each(|note| steps(Step::Note(note)))
    }
}
