//! What each format does with a message.

use std::time::Instant;

use anyhow::Result;

use super::message::{Link, Message};

pub trait Reader {
    /// Whether messages on this topic hold nothing that it reads.
    fn passes_over(&self, _topic: &str) -> bool {
        false
    }

    /// Appends the message's rows as lines with times in nanoseconds. An error says why some or all were left out.
    fn read(&mut self, message: &Message, out: &mut Vec<u8>) -> Result<()>;

    /// Called before messages are acknowledged, with the offsets of the lines that were refused, in their order.
    fn go_on(&mut self, _refused: &[usize]) -> Result<()> {
        Ok(())
    }

    /// The topics and payloads that it wants published now, on the connection of `link`.
    fn requests(&mut self, _link: Link, _now: Instant) -> Vec<(String, Vec<u8>)> {
        Vec::new()
    }

    /// Called at a stop, if all that it has read is saved.
    fn stop(&mut self) -> Result<()> {
        Ok(())
    }
}
