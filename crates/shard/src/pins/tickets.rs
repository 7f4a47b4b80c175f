//! The scans that are under way on a node, in the order in which they began.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use windlass_catalog::Shard;

/// Clones share them.
#[derive(Clone, Default)]
pub(crate) struct Tickets(Arc<Mutex<Issued>>);

#[derive(Default)]
struct Issued {
    next: u64,
    open: BTreeMap<u64, Arc<Shard>>,
}

/// A scan takes one before it looks for its view, and holds it for as long as it reads.
pub(crate) struct Ticket {
    all: Tickets,
    number: u64,
}

impl Tickets {
    pub fn take(&self, shard: Arc<Shard>) -> Ticket {
        let mut issued = self.0.lock();
        let number = issued.next;
        issued.next += 1;
        issued.open.insert(number, shard);
        Ticket { all: self.clone(), number }
    }

    pub fn next(&self) -> u64 {
        self.0.lock().next
    }

    /// Whether a ticket with a number below `before` is held for such a shard.
    pub fn any(&self, before: u64, is_meant: impl Fn(&Shard) -> bool) -> bool {
        self.0.lock().open.range(..before).any(|(_, shard)| is_meant(shard))
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.all.0.lock().open.remove(&self.number);
    }
}
