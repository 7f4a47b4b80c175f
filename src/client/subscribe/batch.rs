//! The messages of one request, and their lines.

use std::ops::Range;

use anyhow::Result;

use super::broker::Message;

#[derive(Default)]
pub struct Batch {
    pub text: Vec<u8>,
    pub entries: Vec<Entry>,
}

pub struct Entry {
    pub message: Message,
    /// Its lines, in the batch's text.
    pub lines: Range<usize>,
    /// The first reason why some or all of it is not saved.
    pub fault: Option<String>,
}

impl Batch {
    pub fn add(&mut self, message: Message, read: impl FnOnce(&Message, &mut Vec<u8>) -> Result<()>) {
        let start = self.text.len();
        let fault = read(&message, &mut self.text).err().map(|error| format!("{error:#}"));
        self.entries.push(Entry { message, lines: start..self.text.len(), fault });
    }

    /// Notes that the line at this offset was refused.
    pub fn blame(&mut self, offset: usize, reason: &str) {
        let at = self.entries.partition_point(|entry| entry.lines.end <= offset);
        self.entries[at].fault.get_or_insert_with(|| reason.into());
    }
}
