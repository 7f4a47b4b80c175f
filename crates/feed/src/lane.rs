//! The newest rows of a database in a stream. A node fetches and unpacks them once, however many follow.
//!
//! A lane never waits for a consumer. One that falls out of its window reads for itself until it is back.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until};
use windlass_base::{Budget, HashMap};
use windlass_stream::message::Until;

use crate::leg::CLOSED;
use crate::source::{self, Strand, Stretch};
use crate::{Error, Node};

/// A lane asks its writer at most once in this time. So rows wait up to this long, and a consumer is woken no more often.
const PACE: Duration = Duration::from_millis(30);
/// How long rows stay in the window, and how long a lane runs on with nobody reading.
const KEPT_FOR: Duration = Duration::from_secs(2);

pub(crate) struct Lanes {
    open: Mutex<HashMap<Strand, Arc<Lane>>>,
    memory: Budget,
}

struct Lane {
    window: watch::Sender<Window>,
    /// What the next question is to wait for at most, if somebody needs an answer without rows.
    urged: Mutex<Option<Until>>,
    stirred: Notify,
    /// When a consumer last let go of it.
    used: Mutex<Instant>,
}

#[derive(Default)]
struct Window {
    from: u64,
    stretch: Stretch,
    is_closed: bool,
}

/// One request's hold on a lane.
pub(crate) struct Tap {
    lane: Arc<Lane>,
    window: watch::Receiver<Window>,
}

impl Lanes {
    pub fn new(memory: Budget) -> Self {
        Self { open: Mutex::default(), memory }
    }

    pub fn tap(&self, strand: Strand) -> Option<Tap> {
        self.open.lock().get(&strand).map(|lane| Tap { lane: lane.clone(), window: lane.window.subscribe() })
    }
}

/// Has a lane go on from a stretch that is current, unless there is one.
pub(crate) fn open(node: &Arc<Node>, strand: Strand, after: &Stretch) {
    node.lanes.open.lock().entry(strand).or_insert_with(|| {
        let stretch = Stretch { pieces: Default::default(), ..*after };
        let window = watch::Sender::new(Window { from: after.through, stretch, is_closed: false });
        let lane = Arc::new(Lane {
            window,
            urged: Mutex::default(),
            stirred: Notify::new(),
            used: Instant::now().into(),
        });
        let (it, shared) = (lane.clone(), node.clone());
        node.env.spawn(async move {
            it.run(&shared, strand).await;
            shared.lanes.open.lock().remove(&strand);
            it.window.send_replace(Window { is_closed: true, ..Window::default() });
        });
        lane
    });
}

impl Lane {
    /// It also ends on an error that lasts, which each consumer then meets for itself.
    async fn run(&self, node: &Node, strand: Strand) {
        let (mut usual, mut ends) = (Until::Rows, std::collections::VecDeque::new());
        while self.window.receiver_count() > 0 || self.used.lock().elapsed() < KEPT_FOR {
            let (began, from) = (Instant::now(), self.window.borrow().stretch.through);
            if from == CLOSED {
                return;
            }
            let stirred = pin!(self.stirred.notified());
            let until = self.urged.lock().take().unwrap_or(usual);
            let read = tokio::select! {
                biased;
                read = source::read(node, strand, from, until, &node.lanes.memory) => read,
                () = stirred, if until == Until::Rows => continue,
            };
            let is_behind = read.as_ref().is_ok_and(|read| read.current_at.is_none() && read.through > from);
            // Only a question that is not held finds a silent writer out.
            usual = if read.is_ok() && !is_behind { Until::Rows } else { Until::Now };
            match read {
                Ok(read) => {
                    let (now, memory, through) = (Instant::now(), &node.lanes.memory, read.through);
                    self.window.send_modify(|window| {
                        window.extend(read);
                        let is_due = |(at, _): &mut (Instant, u64)| {
                            now >= *at + KEPT_FOR || memory.used() > memory.limit()
                        };
                        while let Some((_, end)) = ends.pop_front_if(is_due) {
                            window.forget_before(end);
                        }
                    });
                    ends.push_back((now, through));
                }
                Err(Error::Unavailable(_)) => {}
                Err(_) => return,
            }
            if !is_behind {
                sleep_until(began + PACE).await;
            }
        }
    }
}

impl Window {
    fn extend(&mut self, read: Stretch) {
        let stretch = &mut self.stretch;
        stretch.pieces.extend(read.pieces);
        (stretch.through, stretch.horizon) = (read.through, stretch.horizon.max(read.horizon));
        stretch.current_at = read.current_at.or(stretch.current_at);
    }

    /// A consumer that has had the last of these rows stays within the window, however long it is quiet.
    fn forget_before(&mut self, slot: u64) {
        while let Some(oldest) = self.stretch.pieces.pop_front_if(|it| it.slot < slot) {
            self.from = oldest.slot + 1;
        }
    }
}

impl Tap {
    /// The rows from a slot on, if the lane has all of them.
    pub fn since(&mut self, slot: u64) -> Option<Stretch> {
        let Window { from, stretch, is_closed } = &*self.window.borrow_and_update();
        (*from <= slot && !is_closed).then(|| Stretch {
            pieces: stretch
                .pieces
                .range(stretch.pieces.partition_point(|it| it.slot < slot)..)
                .cloned()
                .collect(),
            through: stretch.through.max(slot),
            ..*stretch
        })
    }

    pub async fn changed(&mut self) {
        _ = self.window.changed().await;
    }

    /// Has the writer asked soon, and answer without waiting for rows.
    pub fn urge(&self, until: Until) {
        let mut urged = self.lane.urged.lock();
        *urged = (*urged).max(Some(until));
        self.lane.stirred.notify_waiters();
    }
}

impl Drop for Tap {
    fn drop(&mut self) {
        *self.lane.used.lock() = Instant::now();
    }
}
