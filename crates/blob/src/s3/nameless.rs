//! Answers that name no store. Those are right from S3, and from a process of 0.3.0 or earlier that is part of our
//! store. From one that was started without its peers they would lose data, so the other processes are asked.

use std::time::Duration;

use futures::{Stream, StreamExt};
use http::HeaderMap;
use parking_lot::Mutex;
use tokio::time::Instant;

/// In every response of `windlass store`: a word for [`Nameless`].
pub const NAMELESS_HEADER: &str = "x-windlass-nameless";

/// How long the word that a store has nameless processes, or the lack of any word, is relied on.
const TRUST: Duration = Duration::from_secs(2);

/// Whether a store has processes that do not name it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Nameless {
    Some,
    /// None that the process which answers can reach. A rollback may bring one.
    NoneNow,
    /// Its level keeps them out.
    Never,
}

impl Nameless {
    pub fn word(self) -> &'static str {
        match self {
            Self::Some => "some",
            Self::NoneNow => "none",
            Self::Never => "never",
        }
    }

    /// A process of 0.4.0 does not say, so its store may have some.
    pub(super) fn said_in(headers: &HeaderMap) -> Self {
        let is_said = |it: &Self| headers.get(NAMELESS_HEADER).is_some_and(|word| word == it.word());
        [Self::NoneNow, Self::Never].into_iter().find(is_said).unwrap_or(Self::Some)
    }
}

#[derive(Clone, Copy)]
enum Known {
    /// Most endpoints give no name, and none has given one since: this is S3, or an old store.
    NoNames,
    Said(Nameless, Instant),
}

#[derive(Default)]
pub(super) struct Strays {
    known: Mutex<Option<Known>>,
    polling: tokio::sync::Mutex<()>,
}

impl Strays {
    /// Takes in the word of a process of our store.
    pub fn note(&self, said: Nameless) {
        let mut known = self.known.lock();
        if !matches!(*known, Some(Known::Said(Nameless::Never, _))) {
            *known = Some(Known::Said(said, Instant::now()));
        }
    }

    fn verdict(&self) -> Option<bool> {
        match (*self.known.lock())? {
            Known::NoNames => Some(false),
            Known::Said(Nameless::Never, _) => Some(true),
            Known::Said(Nameless::Some, at) if at.elapsed() < TRUST => Some(false),
            Known::Said(..) => None,
        }
    }

    /// Whether an answer with no name is a stray's. If that is open, `poll` asks each of the `endpoints`, and gives
    /// the word of those that are of our store, and `None` for those that have no name either.
    pub async fn is_one<S: Stream<Item = Option<Nameless>> + Unpin>(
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
        while let Some(answer) = answers.next().await {
            if let Some(said) = answer {
                self.note(said);
                return said != Nameless::Some;
            }
            nameless += 1;
            if 2 * nameless > endpoints {
                self.known.lock().take_if(|it| !matches!(it, Known::Said(Nameless::Never, _)));
                return !matches!(self.known.lock().get_or_insert(Known::NoNames), Known::NoNames);
            }
        }
        // The rest are down. The last word stands, and without one there is no ground to refuse.
        let is_stray = matches!(*self.known.lock(), Some(Known::Said(said, _)) if said != Nameless::Some);
        if !is_stray {
            self.note(Nameless::Some);
        }
        is_stray
    }
}
