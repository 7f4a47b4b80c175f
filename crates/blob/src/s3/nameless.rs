//! Answers that name no store. Those are right from S3. From a process that was started without its peers they would
//! lose data, so the other endpoints are asked.

use std::time::Duration;

use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use tokio::time::Instant;

/// How long a poll that too few have answered is relied on.
const TRUST: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq)]
enum Known {
    /// Our store names itself. That is final.
    Named,
    /// Most endpoints give no name, and none has given one since: this is S3.
    NoNames,
    /// The others were down then, so there was no ground to refuse.
    Undecided(Instant),
}

#[derive(Default)]
pub(super) struct Strays {
    known: Mutex<Option<Known>>,
    polling: tokio::sync::Mutex<()>,
}

impl Strays {
    /// A process of our store has named it.
    pub fn note_a_name(&self) {
        self.note(Known::Named);
    }

    /// Returns whether our store names itself.
    fn note(&self, found: Known) -> bool {
        let mut known = self.known.lock();
        known.take_if(|it| *it != Known::Named);
        *known.get_or_insert(found) == Known::Named
    }

    fn verdict(&self) -> Option<bool> {
        match (*self.known.lock())? {
            Known::Named => Some(true),
            Known::NoNames => Some(false),
            Known::Undecided(at) => (at.elapsed() < TRUST).then_some(false),
        }
    }

    /// Whether an answer with no name is a stray's. If that is open, `poll` asks each of the `endpoints`, and gives
    /// `true` for those that are of our store, and `false` for those that have no name either.
    pub async fn is_one<S: Stream<Item = bool> + Unpin>(
        &self,
        endpoints: usize,
        poll: impl FnOnce() -> S,
    ) -> bool {
        if let Some(verdict) = self.verdict().or((endpoints == 1).then_some(false)) {
            return verdict;
        }
        let _one_poll = self.polling.lock().await;
        if let Some(verdict) = self.verdict() {
            return verdict;
        }
        let (mut answers, mut nameless) = (poll(), 0);
        while let Some(is_ours) = answers.next().await {
            if is_ours {
                return self.note(Known::Named);
            }
            nameless += 1;
            if 2 * nameless > endpoints {
                return self.note(Known::NoNames);
            }
        }
        self.note(Known::Undecided(Instant::now()))
    }
}
