//! When a read of the tail begins, and whom it asks.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until, timeout};
use windlass_base::{EventLoop, Sequence};
use windlass_peer::Address;

use super::READ_TIMEOUT;
use super::read::Source;
use super::relays::Plan;
use crate::LogError;
use crate::replica::Replica;
use crate::share::ReadPrice;

/// The most reads in flight at once, and the most to which another is added only because they are slow.
const MAX_READS: usize = 16;
const MAX_HEDGED_READS: usize = 4;
/// The least time between overlapping requests to a relay, which cost nothing at the store.
const RELAY_SPACING: Duration = Duration::from_millis(1);
/// How many reads of the store overlap. A caller waits that fraction of a read for one to begin, and on S3
/// each costs a large cluster about $250 a month.
const STORE_OVERLAP: u32 = 2;
/// How long callers wait on reads in flight before another is begun for them.
const HEDGE_AFTER: Duration = Duration::from_millis(250);
/// The shortest sleep there is.
const TIMER_TICK: Duration = Duration::from_millis(1);
const RETRY_AFTER: Duration = Duration::from_millis(50);
/// How many relays one read may ask. The next is asked when a read has taken this many times the usual.
const RELAYS_ASKED: usize = 2;
const RELAY_PATIENCE: u32 = 3;
const MIN_RELAY_PATIENCE: Duration = Duration::from_millis(10);
const MAX_RELAY_PATIENCE: Duration = Duration::from_millis(200);
/// How soon a relay that was passed over is tried first again.
const REPLAN_EVERY: Duration = Duration::from_secs(5);
/// What a relayed read is taken to cost until some have been timed.
const FIRST_GUESS: Duration = Duration::from_millis(20);

/// A moving average of how long reads take.
#[derive(Clone, Copy)]
struct Typical(Duration);

impl Typical {
    fn note(&mut self, took: Duration) {
        // Capped, so that one slow read does not hold back those after it.
        self.0 = (self.0 * 7 + took.min(self.0 * 4 + Duration::from_millis(1))) / 8;
    }
}

struct Read {
    number: u64,
    began: Instant,
    relayed: bool,
    first_asked: Option<Address>,
}

struct Pace<'a> {
    replica: &'a Replica,
    direct: Typical,
    relayed: Typical,
    last_begun: Instant,
    /// The read that could not begin at once, for want of a share, may then.
    affordable_at: Instant,
    failed_at: Option<Instant>,
    plan: Plan,
    /// The topology, the nearness of the store and the membership that the plan is for.
    planned_for: (Sequence, bool, bool),
    replan_at: Instant,
}

impl<'a> Pace<'a> {
    fn next_start(&self, in_flight: usize) -> Option<Instant> {
        let tail = &self.replica.tail;
        let wanted = tail.wanted.load(SeqCst);
        let start = if in_flight == MAX_READS {
            return None;
        } else if wanted > tail.begun.load(SeqCst) {
            self.last_begun + if self.failed_at.is_some() { RETRY_AFTER } else { self.spacing(in_flight) }
        } else if wanted > *tail.done.borrow() && in_flight < MAX_HEDGED_READS {
            let failed = self.failed_at.filter(|_| in_flight == 0);
            failed.map_or(self.last_begun + HEDGE_AFTER, |at| at + RETRY_AFTER)
        } else {
            return None;
        };
        Some(start.max(self.affordable_at))
    }

    fn spacing(&self, in_flight: usize) -> Duration {
        match in_flight {
            // Evenly, or the savings would go in a burst and leave a long gap.
            _ if let ReadPrice::Relay(price) = self.plan.read_price
                && self.replica.bucket.kind().is_billed() =>
            {
                price
            }
            0 => Duration::ZERO,
            _ if !self.plan.relays.is_empty() => RELAY_SPACING.max(self.relayed.0 / MAX_READS as u32),
            // A timer would take longer than the read. Past the overlap, the end of a read starts the next.
            _ if self.direct.0 < TIMER_TICK && in_flight < STORE_OVERLAP as usize => Duration::ZERO,
            _ => self.direct.0 / STORE_OVERLAP * (in_flight as u32).div_ceil(STORE_OVERLAP),
        }
    }

    /// Whom to ask now. `None` if there is only the store, and the share is spent.
    fn source(&mut self) -> Option<Source<'a>> {
        let (replica, catalog) = (self.replica, self.replica.chain.current());
        let nearby = !replica.bucket.kind().is_billed();
        let wanted = (catalog.topology_sequence(), nearby, replica.chain.me().is_some());
        if std::mem::replace(&mut self.planned_for, wanted) != wanted || self.replan_at <= Instant::now() {
            self.replan_at = Instant::now() + REPLAN_EVERY;
            self.plan = Plan::new(replica, &catalog, nearby);
        }
        let Plan { read_price, ref relays, pulls } = self.plan;
        if relays.is_empty() {
            let share = if matches!(read_price, ReadPrice::Relay(_)) {
                &replica.tail.relay_share
            } else {
                &replica.tail.share
            };
            let permit = share.try_permit(read_price);
            return permit.inspect_err(|&later| self.affordable_at = later).ok().map(Source::Store);
        }
        let direct = nearby && !pulls && catalog.members().len() <= replica.config.nearby_readers;
        let spare = direct.then(|| replica.tail.share.spare(read_price)).flatten();
        let patience = (self.relayed.0 * RELAY_PATIENCE).clamp(MIN_RELAY_PATIENCE, MAX_RELAY_PATIENCE);
        Some(Source::Relays { spare, relays: relays.iter().take(RELAYS_ASKED).cloned().collect(), patience })
    }

    /// Asks for another read if callers wait on a relay that has begun to drain. It may leave before it answers, and
    /// only then would the next be asked.
    fn avoid_draining_relay(&self) {
        let (tail, catalog) = (&self.replica.tail, self.replica.chain.current());
        if tail.wanted.load(SeqCst) > *tail.done.borrow()
            && let Some(relay) = self.plan.relays.first()
            && !catalog.members().any(|it| *it.peer_address.as_str() == **relay && catalog.is_on_duty(it))
        {
            tail.request();
        }
    }

    fn begin(&mut self, source: &Source<'_>) -> Read {
        self.last_begun = Instant::now();
        let number = self.replica.tail.begun.fetch_add(1, SeqCst) + 1;
        let relayed = matches!(source, Source::Relays { spare: None, .. });
        Read { number, began: self.last_begun, relayed, first_asked: self.plan.relays.first().cloned() }
    }

    fn finished(&mut self, read: Read, outcome: Result<Option<Address>, LogError>) {
        let (tail, now) = (&self.replica.tail, Instant::now());
        self.failed_at = outcome.is_err().then_some(now);
        *tail.failure.lock() = outcome.as_ref().err().map(LogError::to_string);
        let Ok(relay) = outcome else { return };
        // A relay that was overtaken by the next goes to the back, so a slow one costs each node one wait.
        // A read from before the order changed says nothing about the relay that is first now.
        let asked_in_order = read.first_asked.as_ref() == self.plan.relays.first();
        if asked_in_order && relay.is_some() && relay.as_ref() == self.plan.relays.get(1) {
            self.plan.relays.rotate_left(1);
        }
        // Nor does that wait count as usual, or the next silent relay would be given longer still.
        if !read.relayed {
            self.direct.note(now - read.began);
        } else if relay.is_none() || relay == read.first_asked {
            self.relayed.note(now - read.began);
        }
        tail.done.send_if_modified(|done| read.number > std::mem::replace(done, read.number.max(*done)));
    }
}

/// Makes the reads that callers want.
pub(crate) async fn serve_readers(replica: Arc<Replica>) {
    // The first loop has the channels to the store. From another, each read would wait for two more beats.
    EventLoop::default().keep_this_task();
    let (replica, now) = (&*replica, Instant::now());
    let mut pace = Pace {
        replica,
        direct: Typical(Duration::ZERO),
        relayed: Typical(FIRST_GUESS),
        last_begun: now,
        affordable_at: now,
        failed_at: None,
        plan: Plan { read_price: ReadPrice::Free, relays: Vec::new(), pulls: false },
        planned_for: (Sequence(0), false, false),
        replan_at: now,
    };
    let (mut reads, mut topology) = (FuturesUnordered::new(), replica.chain.topology.subscribe());
    loop {
        let start = pace.next_start(reads.len());
        if start.is_some_and(|start| start <= Instant::now()) {
            reads.extend(pace.source().map(|source| {
                let read = pace.begin(&source);
                async move {
                    let too_slow = |_| Err(LogError::Unavailable("the blob store does not answer".into()));
                    (read, timeout(READ_TIMEOUT, replica.read(source)).await.unwrap_or_else(too_slow))
                }
            }));
            continue;
        }
        tokio::select! {
            biased;
            Some((read, outcome)) = reads.next() => pace.finished(read, outcome),
            Ok(()) = topology.changed() => pace.avoid_draining_relay(),
            () = replica.tail.wake.notified() => {}
            () = sleep_until(start.unwrap_or(now)), if start.is_some() => {}
        }
    }
}
