//! Which store answers. A process that was started without its peers, or that belongs to another store, has
//! the right address and may have the right keys. It would take puts, and say that every key is missing.

use std::fmt;
use std::str::FromStr;

use futures::{Stream, StreamExt};
use parking_lot::Mutex;

/// In every response of `windlass store`: its [`StoreName`]. In a request: the store that it is meant for.
pub const STORE_HEADER: &str = "x-windlass-store";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoreName {
    /// Drawn at random when the store was founded.
    pub id: u128,
    /// It is one process, with no replicas.
    pub is_lone: bool,
}

impl fmt::Display for StoreName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}{}", self.id, if self.is_lone { "; lone" } else { "" })
    }
}

impl FromStr for StoreName {
    type Err = std::num::ParseIntError;

    /// Passes over words that a later release may add.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut words = text.split(';').map(str::trim);
        let id = u128::from_str_radix(words.next().unwrap_or_default(), 16)?;
        Ok(Self { id, is_lone: words.any(|word| word == "lone") })
    }
}

/// The store that a client takes for its own.
#[derive(Default)]
pub struct OwnStore {
    /// And whether most endpoints have borne it out, after which it never changes.
    chosen: Mutex<Option<(StoreName, bool)>>,
    polling: tokio::sync::Mutex<()>,
}

impl OwnStore {
    pub fn name(&self) -> Option<StoreName> {
        self.chosen.lock().map(|(name, _)| name)
    }

    fn verdict(&self, named: StoreName) -> Option<bool> {
        let (name, is_final) = (*self.chosen.lock())?;
        (name == named || is_final).then_some(name == named)
    }

    /// Whether `named` is our store. If that is open, `poll` asks each of the `endpoints` for its store's name.
    pub async fn is<S: Stream<Item = Option<StoreName>> + Unpin>(
        &self,
        named: StoreName,
        endpoints: usize,
        poll: impl FnOnce() -> S,
    ) -> bool {
        if let Some(verdict) = self.verdict(named) {
            return verdict;
        }
        let _one_poll = self.polling.lock().await;
        if let Some(verdict) = self.verdict(named) {
            return verdict;
        }
        if endpoints == 1 {
            *self.chosen.lock() = Some((named, true));
            return true;
        }
        let (mut answers, mut votes) = (poll(), Vec::new());
        let count = |votes: &[StoreName], name| votes.iter().filter(|vote| **vote == name).count();
        while let Some(answer) = answers.next().await {
            votes.extend(answer);
            if let Some(name) = answer.filter(|name| 2 * count(&votes, *name) > endpoints) {
                *self.chosen.lock() = Some((name, true));
                return name == named;
            }
        }
        // The rest are down, or of a release that gives no name. A lone process is no store of several.
        let rivals = votes.iter().filter(|vote| **vote != named && !vote.is_lone);
        let leads =
            !named.is_lone && rivals.map(|rival| count(&votes, *rival)).max() < Some(count(&votes, named));
        if leads {
            *self.chosen.lock() = Some((named, false));
        }
        leads
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OURS: StoreName = StoreName { id: 1, is_lone: false };
    const OTHER: StoreName = StoreName { id: 2, is_lone: false };
    const LONE: StoreName = StoreName { id: 3, is_lone: true };

    async fn is(own: &OwnStore, named: StoreName, answers: [Option<StoreName>; 3]) -> bool {
        own.is(named, 3, || futures::stream::iter(answers)).await
    }

    #[tokio::test]
    async fn the_store_of_most_endpoints_is_chosen_for_good() {
        let own = OwnStore::default();
        assert!(!is(&own, LONE, [Some(LONE), None, None]).await);
        assert!(!is(&own, OTHER, [Some(OTHER), Some(OURS), None]).await);
        assert!(is(&own, OTHER, [Some(OTHER), None, None]).await);
        assert!(is(&own, OURS, [Some(OTHER), Some(OURS), Some(OURS)]).await);
        assert!(!is(&own, OTHER, [Some(OTHER); 3]).await);
    }

    #[test]
    fn the_header_is_as_released_and_may_grow() {
        assert_eq!(LONE.to_string(), "00000000000000000000000000000003; lone");
        assert_eq!("03; new; lone".parse(), Ok(LONE));
        assert_eq!(OURS.to_string().parse(), Ok(OURS));
    }
}
