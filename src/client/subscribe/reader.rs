//! What each format does with a message.

use anyhow::Result;

use super::broker::Message;

pub trait Reader {
    /// Appends the message's rows as lines with times in nanoseconds. An error says why some or all were left out.
    fn read(&mut self, message: &Message, out: &mut Vec<u8>) -> Result<()>;

    /// Called before messages are acknowledged.
    fn go_on(&mut self) -> Result<()> {
        Ok(())
    }

    /// Called at a stop, if all that it has read is saved.
    fn stop(&mut self) -> Result<()> {
        Ok(())
    }
}
