//! Giving verdicts, and what their replies say of the writer. None of this takes the intake's lock.

use std::cell::LazyCell;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;
use windlass_batch::{Cause, Verdict};

use super::Writer;
use crate::judge::Judge;
use crate::message::{Reply, bytes_of};

const CONGESTED_AFTER: Duration = Duration::from_millis(30);

#[derive(Default)]
pub(super) struct Congestion {
    /// When the oldest waiting batch came, if the store has not taken what it was given, so that more waits than the next slot
    /// will take away. Slots that are many but small only show that it is far away.
    pub blocked_since: Option<Instant>,
    /// When a batch last found no memory.
    pub overflowed: Option<Instant>,
}

impl Congestion {
    /// Whether more has waited for a slot, and for longer, than gathering one explains, or more has come than
    /// fits. A batch takes memory before it can be refused, so only the receivers' windows bound that.
    fn is_present(&self) -> bool {
        self.overflowed.is_some_and(|at| at.elapsed() < CONGESTED_AFTER)
            || self.blocked_since.is_some_and(|at| at.elapsed() > CONGESTED_AFTER)
    }
}

impl Writer {
    pub(super) fn give(&self, judge: Judge, verdict: Verdict) {
        judge.give(verdict, || self.judged(verdict));
    }

    pub(super) fn refuse(&self, judge: Judge, cause: Cause) {
        self.node.metrics.refused.inc();
        self.give(judge, Verdict::Refused(cause));
    }

    /// For the batches of a slot that has settled. They share one reply.
    pub(super) fn acknowledge(&self, judges: &mut Vec<Judge>) {
        let reply = LazyCell::new(|| self.reply(Verdict::Saved));
        for judge in judges.drain(..) {
            judge.give(Verdict::Saved, || self.counted(reply.clone()));
        }
    }

    /// The reply to one call.
    pub fn judged(&self, verdict: Verdict) -> Bytes {
        self.counted(self.reply(verdict))
    }

    /// Also returns whether it reports a queue.
    fn reply(&self, verdict: Verdict) -> (Bytes, bool) {
        let (sequence, settled) = (self.node.log.current().sequence(), self.settled());
        let (verdict, congested) = (verdict.code().into(), self.congestion.lock().is_present());
        (bytes_of(&Reply::Judged { verdict, sequence, settled, congested }, 0), congested)
    }

    fn counted(&self, (reply, congested): (Bytes, bool)) -> Bytes {
        self.node.note_verdict(congested);
        reply
    }
}
