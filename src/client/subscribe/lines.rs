//! Messages of line protocol.

use anyhow::{Result, anyhow, bail};
use windlass_line::{Precision, first_line, next_line, skip_line};

use super::message::Message;
use super::reader::Reader;
use crate::client::write::rewrite::{Rewriter, Stamps, Unfit};
use crate::client::write::stamp::Stamp;

pub struct Lines {
    precision: Precision,
    stamps: Stamps,
}

impl Lines {
    pub fn new(precision: Precision) -> Self {
        Self { precision, stamps: Stamps::default() }
    }

    pub fn stamped_by(self, stamp: Stamp) -> Self {
        Self { stamps: stamp.into(), ..self }
    }
}

impl Reader for Lines {
    /// Only well-formed lines are passed on, so a stray quote cannot join one sender's message to another's.
    fn read(&mut self, message: &Message, out: &mut Vec<u8>) -> Result<()> {
        let (text, mut outcome) = (&message.payload[..], Ok(()));
        let mut rewriter = Rewriter::new(&[], self.precision, &mut self.stamps);
        rewriter.give_nanos();
        rewriter.set_time(message.arrived);
        let mut next = first_line(text);
        if next.is_none() && !text.is_empty() {
            bail!("it has no line of data");
        }
        while let Some(start) = next {
            let end = skip_line(text, start);
            outcome = outcome.and(rewriter.append(&text[start..end], out).map_err(|unfit| match unfit {
                Unfit::Malformed(error) => anyhow!(error),
                Unfit::OtherUnit => anyhow!("its timestamps look like different units: pass --precision"),
            }));
            next = next_line(text, end);
        }
        outcome
    }
}
