//! Bounding the entries that a node is sending to others.
//!
//! When large entries come fast, every member lacks megabytes, and each of its calls to a relay would be given a copy.
//! They wait there for the relay's link, and the longer they wait the more often the members ask.

use bytes::Bytes;
use windlass_base::{Budget, Reservation};

use crate::handle::SIDE_NEWS_BYTES;

/// The most that a reply carries of the entries its asker lacks. The largest entry must fit.
const NEWS_BYTES: usize = 8 << 20;
const UNSENT_BYTES: usize = 4 * NEWS_BYTES;

/// The large replies that have been made and not yet sent.
pub(crate) struct Unsent(Budget);

struct Counted(Vec<u8>, #[expect(dead_code, reason = "it is held")] Reservation);

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Default for Unsent {
    fn default() -> Self {
        Self(Budget::new(UNSENT_BYTES))
    }
}

impl Unsent {
    /// How many bytes of entries the next reply may carry. Its asker gets the rest by a push, or from another node or the store.
    pub fn room(&self) -> usize {
        if self.0.used() < self.0.limit() { NEWS_BYTES } else { SIDE_NEWS_BYTES }
    }

    /// Counts a reply until the network has dropped it.
    pub fn count(&self, reply: Vec<u8>) -> Bytes {
        if reply.len() <= SIDE_NEWS_BYTES {
            return reply.into();
        }
        let reservation = self.0.reserve_anyway(reply.len());
        Bytes::from_owner(Counted(reply, reservation))
    }
}
