//! How much this node may have on its way to one home, the writer of some streams.
//!
//! Receiving a request costs a home nearly as much as serving it. If every node sent all it has, a home that fell behind
//! would spend itself on requests whose clients have gone. So they wait at their receivers, where they can still fail
//! cleanly, and where databases take turns. Only the home's answer or the link's end gives credit back: a request that its
//! client has given up is still ahead of the next.
//!
//! The credit doubles in each round trip in which it is used, and loses a quarter in each in which the home reports a queue
//! for its slots. A queue for its link or its cores is one that it cannot see. Nor does a late answer show one, since a batch
//! may wait for a distant store or for new columns, and be in nobody's way. A ping waits for neither, and so decides.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until, timeout};
use windlass_base::{DatabaseId, Env, HashMap};

use crate::config::QUIET;

/// A home with a queue is sent what it answers in this time.
const LATE: Duration = Duration::from_millis(250);
/// A core gets through this much in about that time. The members share it at first, as if there were at least so many.
const HOME_BYTES: usize = 16 << 20;
const FEW_MEMBERS: usize = 16;
const MAX_BYTES: usize = 64 << 20;
/// A request costs its home about as much as this much text.
const REQUEST_BYTES: usize = 2 << 10;
const SMALL_BYTES: usize = 32 << 10;
/// In the line, a byte of backlog counts for so many.
const BACKLOG_WEIGHT: u64 = 16;
/// For a while after a queue, the credit grows this many times slower. The next is only seen a round trip after it has begun.
const CAREFUL: (Duration, usize) = (Duration::from_secs(3), 4);
/// While a database's batches are refused for its own backlog, each of a few members tries one this often.
const TRIAL_EVERY: Duration = Duration::from_millis(20);

/// Calls the home behind all that has been sent to it, and tells whether it has answered.
pub type Ping = Box<dyn Fn() -> BoxFuture<'static, bool> + Send + Sync>;

#[derive(Clone)]
pub struct Credit(Arc<Shared>);

struct Shared {
    env: Env,
    ping: Ping,
    state: Mutex<State>,
}

/// A request need not wait for those of a later kind, not even for their answers.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Kind {
    Small,
    Large,
    SmallBacklog,
    Backlog,
}

struct State {
    members: usize,
    /// A request may go while fewer bytes than this are on their way, whatever its own size.
    limit: usize,
    careful_until: Instant,
    next_ping: Instant,
    /// The bytes that are on their way, and the requests in the line, of each kind.
    sent: [usize; 4],
    waiting: [usize; 4],
    /// By their places, and then their order of arrival.
    line: BTreeMap<(u64, u64), (Kind, usize, oneshot::Sender<Turn>)>,
    arrivals: u64,
    /// The place of the request that went last. One that comes is put its own bytes behind that, or behind the last like it.
    front: u64,
    last_places: HashMap<(DatabaseId, Kind), u64>,
    /// When each database that is held back may try again.
    held_back: HashMap<DatabaseId, Instant>,
}

/// The right to send one request.
pub struct Turn {
    /// `None` once it has been given back.
    credit: Option<Credit>,
    kind: Kind,
    bytes: usize,
    began: Instant,
    /// What was on its way when this went, with it.
    beside: usize,
    /// Whether it has waited for a home that has a queue, so that the answer will take its time too.
    pub is_behind_queue: bool,
}

/// What a verdict says of the home.
#[derive(Clone, Copy)]
pub enum Sign {
    Clear,
    /// Batches queue for a slot or for memory.
    Congested,
    /// The batch's own database must wait, and no other.
    HeldBack,
}

impl State {
    fn sent_up_to(&self, kind: Kind) -> usize {
        self.sent[..=kind as usize].iter().sum()
    }

    fn all_sent(&self) -> usize {
        self.sent_up_to(Kind::Backlog)
    }

    fn is_careful(&self) -> bool {
        Instant::now() < self.careful_until
    }

    fn send(&mut self, credit: &Credit, kind: Kind, bytes: usize) -> Turn {
        self.sent[kind as usize] += bytes;
        let (began, beside) = (Instant::now(), self.all_sent());
        Turn { credit: Some(credit.clone()), kind, bytes, began, beside, is_behind_queue: false }
    }

    fn send_waiting(&mut self, credit: &Credit) {
        while self.all_sent() < self.limit
            && let Some(((place, _), (kind, bytes, grant))) = self.line.pop_first()
        {
            self.front = place;
            self.waiting[kind as usize] -= 1;
            if self.line.is_empty() {
                self.last_places.clear();
            }
            let mut turn = self.send(credit, kind, bytes);
            turn.is_behind_queue = self.is_careful();
            if let Err(mut unwanted) = grant.send(turn) {
                unwanted.credit = None;
                self.sent[kind as usize] -= bytes;
            }
        }
    }

    fn narrow_to(&mut self, limit: usize) {
        (self.limit, self.careful_until) = (self.limit.min(limit), Instant::now() + CAREFUL.0);
    }
}

fn first_bytes(members: usize) -> usize {
    HOME_BYTES / members.max(FEW_MEMBERS)
}

impl Credit {
    pub fn new(env: &Env, members: usize, ping: Ping) -> Self {
        let (sent, waiting, line, arrivals, front, last_places, held_back) = Default::default();
        let state = State {
            members,
            limit: first_bytes(members),
            careful_until: Instant::now(),
            next_ping: Instant::now(),
            sent,
            waiting,
            line,
            arrivals,
            front,
            last_places,
            held_back,
        };
        Self(Arc::new(Shared { env: env.clone(), ping, state: Mutex::new(state) }))
    }

    pub(crate) fn share_among(&self, members: usize) {
        self.0.state.lock().members = members;
    }

    /// For a batch that is as much work as `bytes` of text.
    pub async fn turn(&self, database: DatabaseId, bytes: usize, is_backlog: bool) -> Turn {
        while let Some(again) = self.held_until(database) {
            sleep_until(again).await;
        }
        self.wait_in_line(database, bytes, is_backlog).await
    }

    pub(crate) async fn wait_in_line(&self, database: DatabaseId, bytes: usize, is_backlog: bool) -> Turn {
        let (kind, weight) = match bytes {
            ..=SMALL_BYTES if is_backlog => (Kind::SmallBacklog, BACKLOG_WEIGHT),
            _ if is_backlog => (Kind::Backlog, BACKLOG_WEIGHT),
            ..=SMALL_BYTES => (Kind::Small, 1),
            _ => (Kind::Large, 1),
        };
        let bytes = bytes + REQUEST_BYTES;
        let mut granted = {
            let state = &mut *self.0.state.lock();
            let is_first = state.waiting[..=kind as usize].iter().all(|&count| count == 0);
            if is_first && state.sent_up_to(kind) < state.limit {
                return state.send(self, kind, bytes);
            }
            let (grant, granted) = oneshot::channel();
            let place = state.last_places.entry((database, kind)).or_default();
            *place = state.front.max(*place) + weight * bytes as u64;
            state.arrivals += 1;
            state.waiting[kind as usize] += 1;
            state.line.insert((*place, state.arrivals), (kind, bytes, grant));
            granted
        };
        let mut patience = QUIET;
        loop {
            if let Ok(turn) = timeout(patience, &mut granted).await {
                return turn.expect("a credit outlives those who wait for it");
            }
            self.look_for_queue(None);
            patience = LATE;
        }
    }

    /// `None` if the database may send now. If it is held back, this is then its one trial.
    fn held_until(&self, database: DatabaseId) -> Option<Instant> {
        let state = &mut *self.0.state.lock();
        let (again, now) = (state.held_back.get_mut(&database)?, Instant::now());
        if *again > now {
            return Some(*again);
        }
        *again = next_trial(state.members);
        None
    }

    /// Pings the home. Behind a queue, the credit falls to what a late answer has shown to be `fitting`. Without one, whatever
    /// holds the credit is not in the way of those who wait for it.
    fn look_for_queue(&self, fitting: Option<usize>) {
        let (mut state, began) = (self.0.state.lock(), Instant::now());
        if began < state.next_ping || fitting.is_none() && state.is_careful() {
            return;
        }
        state.next_ping = began + LATE;
        drop(state);
        let credit = self.clone();
        self.0.env.spawn(async move {
            let has_queue = timeout(QUIET, (credit.0.ping)()).await != Ok(true);
            let state = &mut *credit.0.state.lock();
            if !has_queue && !state.is_careful() && !state.line.is_empty() {
                state.limit = (2 * state.all_sent()).min(MAX_BYTES).max(state.limit);
                state.next_ping = began + QUIET;
                state.send_waiting(&credit);
            } else if let Some(fitting) = fitting.filter(|_| has_queue) {
                // The queue may be of other work, such as scans, and then stays however little is sent.
                state.narrow_to(fitting.max(HOME_BYTES / FEW_MEMBERS / state.members));
            }
        });
    }
}

fn next_trial(members: usize) -> Instant {
    Instant::now() + TRIAL_EVERY * members.div_ceil(FEW_MEMBERS) as u32
}

/// A call that is on its way. It goes on when this is dropped.
struct Carried<'a, F: Future + Send + 'static>(Option<Pin<Box<F>>>, &'a mut Turn);

impl<F: Future + Send + 'static> Drop for Carried<'_, F> {
    fn drop(&mut self) {
        if let Some(call) = self.0.take()
            && let Some(credit) = self.1.credit.take()
        {
            let (env, turn) = (credit.0.env.clone(), Turn { credit: Some(credit), ..*self.1 });
            env.spawn(async move {
                call.await;
                turn.note_time();
            });
        }
    }
}

impl Turn {
    /// Waits for a call to the home. If the caller gives up, the call keeps the credit until it ends.
    pub async fn carry<F: Future + Send + 'static>(&mut self, call: F) -> F::Output {
        let mut carried = Carried(Some(Box::pin(call)), self);
        let outcome = carried.0.as_mut().expect("it was just put there").await;
        carried.0 = None;
        outcome
    }

    fn note_time(&self) {
        let share = LATE.div_duration_f64(self.began.elapsed());
        // No credit is narrower than one request, and in a large cluster most go alone.
        if let Some(credit) = self.credit.as_ref().filter(|_| share < 1.0)
            && self.beside.max(credit.0.state.lock().all_sent()) > self.bytes
        {
            credit.look_for_queue(Some((self.beside as f64 * share) as usize));
        }
    }

    pub fn end(self, database: DatabaseId, sign: Sign) {
        self.note_time();
        let Some(credit) = &self.credit else { return };
        let state = &mut *credit.0.state.lock();
        let (limit, used) = (state.limit, self.beside.max(state.all_sent()));
        // Credit that is not used would let a burst through that nobody has agreed to.
        let widest = (2 * used).clamp(first_bytes(state.members), MAX_BYTES);
        match sign {
            Sign::Clear if limit >= widest => {}
            Sign::Clear => {
                let slowness = if state.is_careful() { CAREFUL.1 } else { 1 };
                state.limit = widest.min(limit + self.bytes.div_ceil(slowness));
            }
            Sign::Congested => state.narrow_to(limit.min(used).saturating_sub(self.bytes / 4).max(1)),
            Sign::HeldBack => {
                state.held_back.insert(database, next_trial(state.members));
                return;
            }
        }
        state.held_back.remove(&database);
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let Some(credit) = self.credit.take() else { return };
        let mut state = credit.0.state.lock();
        state.sent[self.kind as usize] -= self.bytes;
        state.send_waiting(&credit);
    }
}
