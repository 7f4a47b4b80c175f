//! What a batch knows of the client that it is written for.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::time::Instant;
use windlass_base::Sequence;
use windlass_catalog::TokenHash;

/// A receiver remembers this many of a writer's replies, this far apart.
const SIGHTINGS: usize = 64;
const BETWEEN_SIGHTINGS: Duration = Duration::from_millis(100);

/// The default is the cluster itself, which has no token and never gives up.
#[derive(Clone, Default)]
pub struct Author {
    /// The writer refuses the batch once this token is revoked, or this group may no longer write there.
    pub token: Option<TokenHash>,
    pub presence: Option<Presence>,
    /// Whether it sends old rows, which give way to live ones.
    pub is_backlog: bool,
}

impl Author {
    /// See [`Presence::doubt`].
    pub fn in_doubt_since(&self) -> Option<Instant> {
        self.presence.as_ref()?.in_doubt_since()
    }
}

/// Whether a client is known to wait for its answer. Clones share it.
#[derive(Clone, Default)]
pub struct Presence {
    doubted: Arc<OnceLock<Instant>>,
    has_lapsed: Option<Arc<dyn Fn() -> bool + Send + Sync>>,
}

impl Presence {
    /// The same client, whose batches count as given up once its token `has_lapsed`.
    #[must_use]
    pub fn until(self, has_lapsed: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self { has_lapsed: Some(Arc::new(has_lapsed)), ..self }
    }

    pub(crate) fn waits(&self) -> bool {
        self.in_doubt_since().is_none() && self.has_lapsed.as_ref().is_none_or(|it| !it())
    }

    /// Says, for good, that the client may have given up at any time after `since`. Its batches are then
    /// late ones: they are saved unless they would undo what has come since.
    pub fn doubt(&self, since: Instant) {
        let _ = self.doubted.set(since);
    }

    pub fn in_doubt_since(&self) -> Option<Instant> {
        self.doubted.get().copied()
    }
}

/// How far a stream and the catalog had come by some recent moments. The newest is always there.
#[derive(Default)]
pub(crate) struct Sightings(VecDeque<(Instant, u64, Sequence)>);

impl Sightings {
    pub fn note(&mut self, now: Instant, settled: u64, sequence: Sequence) {
        if self.0.iter().nth_back(1).is_some_and(|before| now - before.0 < BETWEEN_SIGHTINGS) {
            self.0.pop_back();
        } else if self.0.len() == SIGHTINGS {
            self.0.pop_front();
        }
        self.0.push_back((now, settled, sequence));
    }

    /// The first unsettled slot and a catalog, both reached by `moment`.
    pub fn by(&self, moment: Instant) -> Option<(u64, Sequence)> {
        self.0.iter().rfind(|it| it.0 <= moment).map(|&(_, settled, sequence)| (settled, sequence))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sighting_is_never_later_than_the_moment_asked_for_and_seldom_much_earlier() {
        let (mut sightings, began) = (Sightings::default(), Instant::now());
        let at = |millis| began + Duration::from_millis(millis);
        (0..10_000).for_each(|millis| sightings.note(at(millis), millis, Sequence(millis)));
        for millis in 7_000..10_000 {
            let (settled, _) = sightings.by(at(millis)).unwrap();
            assert!((millis - 100..=millis).contains(&settled), "{settled} by {millis}");
        }
        assert_eq!(sightings.by(at(60_000)), Some((9_999, Sequence(9_999))));
        assert_eq!(sightings.by(at(1_000)), None);
    }
}
