//! The messages of one request, and their lines.

use std::ops::Range;

use super::broker::{Delivery, Receipt};
use super::filters::Fate;
use super::message::Message;
use super::reader::Reader;

const RETAINED: &str =
    "it is the broker's retained copy of an older message, which may have been saved and corrected since";

#[derive(Default)]
pub struct Batch {
    pub text: Vec<u8>,
    pub entries: Vec<Entry>,
    /// Also of the copies that were passed over.
    pub receipts: Vec<Receipt>,
}

pub struct Entry {
    pub message: Message,
    /// Its lines, in the batch's text.
    pub lines: Range<usize>,
    /// The first reason why some or all of it is not saved.
    pub fault: Option<String>,
}

impl Batch {
    pub fn add(&mut self, Delivery { message, fate, receipt }: Delivery, reader: &mut dyn Reader) {
        self.receipts.push(receipt);
        let start = self.text.len();
        let fault = match fate {
            Fate::PassedOver => return,
            _ if reader.passes_over(&message.topic) => None,
            Fate::SetAside(why) => Some(why.into()),
            Fate::Read if message.is_retained => Some(RETAINED.into()),
            Fate::Read => reader.read(&message, &mut self.text).err().map(|error| format!("{error:#}")),
        };
        self.entries.push(Entry { message, lines: start..self.text.len(), fault });
    }

    /// Notes that the line at this offset was refused.
    pub fn blame(&mut self, offset: usize, reason: &str) {
        let at = self.entries.partition_point(|entry| entry.lines.end <= offset);
        self.entries[at].fault.get_or_insert_with(|| reason.into());
    }
}
