//! A connection as others reach it: to make room, to drain, to cancel its query or to revoke its token.

use std::collections::hash_map::Entry;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;
use windlass_base::HashMap;
use windlass_door::slots::{Occupant, Order, Wait};
use windlass_door::{Caller, Client, Door};

use crate::error::{Error, Result};

const REVIEW_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct Presence {
    state: Mutex<State>,
    changed: Notify,
    /// A statement that changes something is not broken off from outside, since only it can tell what it has done.
    pub is_changing: AtomicBool,
}

struct State {
    wait: Option<(Wait, Instant)>,
    /// Since when the node is stopping.
    finishing: Option<Instant>,
    ended: Option<Error>,
    /// In doubt once the client has cancelled what it last sent. Some drivers then wait for no answer, and write elsewhere.
    awaited: windlass_ingest::Presence,
}

/// The node waits for the client until this is dropped.
pub(crate) struct Waiting<'a>(&'a Presence, Option<(Wait, Instant)>);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.state.lock().wait = self.1;
    }
}

impl Presence {
    pub fn new() -> Self {
        let state = State { wait: None, finishing: None, ended: None, awaited: Default::default() };
        Self { state: state.into(), changed: Notify::new(), is_changing: false.into() }
    }

    pub fn waits(&self, wait: Wait) -> Waiting<'_> {
        Waiting(self, self.state.lock().wait.replace((wait, Instant::now())))
    }

    fn end(&self, why: Error) {
        self.state.lock().ended.get_or_insert(why);
        self.changed.notify_waiters();
    }

    fn cancel(&self) {
        self.state.lock().awaited.doubt(Instant::now().into());
        self.changed.notify_waiters();
    }

    /// The client has sent something anew, which no earlier request to cancel was meant for.
    pub fn forget_cancel(&self) {
        if self.is_cancelled() {
            self.state.lock().awaited = Default::default();
        }
    }

    pub fn is_cancelled(&self) -> bool {
        self.state.lock().awaited.in_doubt_since().is_some()
    }

    pub async fn cancelled(&self) -> Error {
        loop {
            let changed = self.changed.notified();
            if self.is_cancelled() {
                return Error::cancelled();
            }
            changed.await;
        }
    }

    /// Runs `work` until `interruption` comes, or until the change that it is making then is over.
    pub async fn run_until(
        &self,
        work: impl Future<Output = Result>,
        interruption: impl Future<Output = Error>,
    ) -> Result {
        let mut work = pin!(work);
        let why = tokio::select! {
            biased;
            outcome = &mut work => return outcome,
            why = interruption => why,
        };
        let is_changing = || self.is_changing.load(Relaxed);
        poll_fn(|context| match is_changing().then(|| work.as_mut().poll(context)) {
            Some(polled) if polled.is_ready() || is_changing() => polled,
            _ => Poll::Ready(Err(why.clone())),
        })
        .await
    }

    /// Fails once the node has been stopping for longer than `grace`.
    pub fn check_not_stopping(&self, grace: Duration) -> Result {
        let is_over = self.state.lock().finishing.is_some_and(|since| since.elapsed() >= grace);
        if is_over { Err(stopping()) } else { Ok(()) }
    }

    /// Resolves once the connection must close. One that `is_idle` does so as soon as the node stops.
    pub async fn ended(&self, is_idle: bool) -> Error {
        loop {
            let changed = self.changed.notified();
            let why = {
                let state = self.state.lock();
                state.ended.clone().or_else(|| (is_idle && state.finishing.is_some()).then(stopping))
            };
            match why {
                Some(why) => return why,
                None => changed.await,
            }
        }
    }
}

fn stopping() -> Error {
    Error::new("57P01", "this node is stopping: connect again, to another")
}

impl Client for Presence {
    fn presence(&self) -> windlass_ingest::Presence {
        self.state.lock().awaited.clone()
    }

    async fn is_abandoned(&self, _has_turn: bool) -> bool {
        self.is_cancelled()
    }
}

impl Occupant for Presence {
    fn wait(&self) -> Option<(Wait, Instant)> {
        let state = self.state.lock();
        let (wait, since) = state.wait?;
        Some((
            if wait == Wait::InSession && state.finishing.is_some() { Wait::BetweenRequests } else { wait },
            since,
        ))
    }

    fn order(&self, order: Order) {
        let is_finishing = self.state.lock().finishing.is_some();
        match order {
            Order::Close if is_finishing => self.end(stopping()),
            Order::Close => self.end(Error::new("57P05", "the connection was idle for too long")),
            Order::Finish => {
                self.state.lock().finishing.get_or_insert_with(Instant::now);
                self.changed.notify_waiters();
            }
        }
    }
}

/// What a client shows in order to cancel. Both halves are random.
pub(crate) type Key = (i32, i32);

/// The connections that have shown a token.
#[derive(Default)]
pub(crate) struct Register(Mutex<HashMap<Key, (Arc<Presence>, Caller)>>);

pub(crate) struct Registered<'a> {
    register: &'a Register,
    pub key: Key,
}

impl Drop for Registered<'_> {
    fn drop(&mut self) {
        self.register.0.lock().remove(&self.key);
    }
}

impl Register {
    pub fn add(&self, presence: &Arc<Presence>, caller: &Caller) -> Registered<'_> {
        loop {
            let key = (rand::random_range(1..i32::MAX), rand::random());
            if let Entry::Vacant(place) = self.0.lock().entry(key) {
                place.insert((presence.clone(), caller.clone()));
                return Registered { register: self, key };
            }
        }
    }

    pub fn cancel(&self, key: Key) {
        if let Some((presence, _)) = self.0.lock().get(&key) {
            presence.cancel();
        }
    }

    /// Closes the connections of tokens that have lapsed. The catalog at hand will do: each query reads the log's tail.
    pub async fn end_revoked(&self, door: &Door) {
        loop {
            door.env.doze(REVIEW_INTERVAL).await;
            let (Some(session), open) = (door.node.session(), self.0.lock()) else { continue };
            // Taken under the lock, so that it is no older than any of these tokens.
            let catalog = session.log.current();
            for (presence, caller) in open.values() {
                if let Err(lapsed) = caller.confirm(&session, &catalog) {
                    presence.end(lapsed.into());
                }
            }
        }
    }
}
