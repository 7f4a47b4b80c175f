//! One request's reading of one stream: from the node's lane if it is that far, and otherwise by itself.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};
use windlass_base::{Budget, DatabaseId, HashMap, Sequence};
use windlass_stream::message::Until;

use crate::cursor::Place;
use crate::lane::{self, Tap};
use crate::source::{self, Strand, Stretch};
use crate::{Error, Node};

/// The slot to which the past leads after the last of a stream that has closed.
pub(crate) const CLOSED: u64 = u64::MAX;
const READS_AT_ONCE: usize = 8;
const PARKED_FOR: Duration = Duration::from_secs(3);

/// What a node's consumers read by themselves.
pub(crate) struct Backlog {
    memory: Budget,
    turns: Semaphore,
    /// What did not fit in a page, by its first slot. A read is much larger, and the consumer will soon be back.
    parked: Mutex<HashMap<(Strand, u64), Stretch>>,
}

impl Backlog {
    pub fn new(memory: Budget) -> Self {
        Self { memory, turns: Semaphore::new(READS_AT_ONCE), parked: Mutex::default() }
    }
}

pub(crate) struct Leg {
    pub place: Place,
    /// From that place on.
    pub ahead: Stretch,
    pub tap: Option<Tap>,
    /// Every write that was acknowledged before the request lies before this slot.
    mark: Option<u64>,
}

impl Leg {
    pub fn new(place: Place) -> Self {
        Self { place, ahead: Stretch { through: place.slot, ..Stretch::default() }, tap: None, mark: None }
    }

    /// No row that is still to come is stamped below this.
    pub fn horizon(&self) -> Sequence {
        self.ahead.pieces.front().map_or(self.ahead.horizon, |piece| piece.stamp)
    }

    pub fn has_mark(&self) -> bool {
        self.mark.is_some()
    }

    pub fn has_caught_up(&self) -> bool {
        self.mark.is_some_and(|mark| self.place.slot >= mark)
    }

    /// Reads on if it has run out of rows. `asked` is a moment after the request's read of the catalog's tail.
    pub async fn fill(
        &mut self,
        node: &Arc<Node>,
        database: DatabaseId,
        asked: Instant,
    ) -> Result<(), Error> {
        let (strand, from) = ((database, self.place.stream), self.place.slot);
        if !self.ahead.pieces.is_empty() {
            return Ok(());
        }
        let mut tap = self.tap.take().or_else(|| node.lanes.tap(strand));
        let read = if from == CLOSED {
            Stretch {
                through: from,
                horizon: Sequence(u64::MAX),
                current_at: Some(Instant::now()),
                ..Stretch::default()
            }
        } else if let Some(read) = tap.as_mut().and_then(|tap| tap.since(from)) {
            self.tap = tap;
            read
        } else {
            let read = Box::pin(read_alone(node, strand, from)).await?;
            if read.current_at.is_some() {
                lane::open(node, strand, &read);
                self.tap = node.lanes.tap(strand);
            }
            read
        };
        self.mark = self.mark.or((read.current_at >= Some(asked)).then_some(read.through));
        self.ahead = Stretch { horizon: read.horizon.max(self.ahead.horizon), ..read };
        self.settle();
        Ok(())
    }

    /// Moves past the next piece.
    pub fn pass(&mut self) {
        self.ahead.pieces.pop_front();
        self.settle();
    }

    fn settle(&mut self) {
        let slot = self.ahead.pieces.front().map_or(self.ahead.through, |piece| piece.slot);
        if slot != self.place.slot {
            self.place = Place { slot, rows: (0, 0), ..self.place };
        }
    }

    /// Keeps what it has read by itself for the next request.
    pub fn park(self, node: &Arc<Node>, database: DatabaseId) {
        let (key, memory) = (((database, self.place.stream), self.place.slot), &node.backlog.memory);
        let is_shared = self.tap.and_then(|mut tap| tap.since(key.1)).is_some();
        if !is_shared && !self.ahead.pieces.is_empty() && memory.used() <= memory.limit() / 2 {
            node.backlog.parked.lock().insert(key, self.ahead);
            let shared = node.clone();
            node.env.spawn(async move {
                sleep(PARKED_FOR).await;
                shared.backlog.parked.lock().remove(&key);
            });
        }
    }
}

async fn read_alone(node: &Node, strand: Strand, from: u64) -> Result<Stretch, Error> {
    let Backlog { memory, turns, parked } = &node.backlog;
    if let Some(parked) = parked.lock().remove(&(strand, from)) {
        return Ok(parked);
    }
    let _turn = turns.acquire().await;
    if memory.used() > memory.limit() {
        return Err(Error::Unavailable("this node has too many feeds that are catching up".into()));
    }
    source::read(node, strand, from, Until::Now, memory).await
}
