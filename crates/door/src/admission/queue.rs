//! Whose write goes next: start-time fair queueing among databases, by bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::Instant;
use windlass_base::{Budget, HashMap};

use super::lobby::Lobby;
use super::window::{Fading, Window};

/// Once a queue has stood for so long, it takes no more than so many seconds of its database's writes. One that
/// empties sooner was a burst or a failover. The first row refuses only what would have waited in vain, and counts
/// only the time since the queue last stalled, because the rate says nothing then.
const MOVING: (Duration, f64) = (Duration::from_secs(1), 2.8);
const STANDING: (Duration, f64) = (Duration::from_secs(3), 2.0);
/// A queue has stalled if none of its writes was saved for this long.
const STALLED_AFTER: Duration = Duration::from_millis(300);
/// A tenant is small if it has less than this share of the bytes that are being saved, in small writes.
const SMALL_SHARE: f64 = 0.05;
const SMALL_WRITE_BYTES: usize = 128 << 10;
const RATE_SPAN: Duration = Duration::from_secs(1);
/// How often the databases that have no request here are forgotten.
const FORGET_INTERVAL: Duration = Duration::from_secs(10);
/// Retries are spread over at least the first of these many seconds, and at most the second.
const RETRY_SECONDS: std::ops::RangeInclusive<f64> = 2.0..=10.0;

/// A hash of a database's name.
pub(super) type Key = u64;

pub(super) struct Waiter {
    /// The bytes that it stands for, and those that it takes of the window.
    pub cost: usize,
    pub charge: usize,
    pub wake: oneshot::Sender<()>,
}

/// One database's writes at this node.
pub(super) struct Tenant {
    /// How many there are, in any state.
    pub requests: usize,
    pub memory: Budget,
    lobby: Lobby,
    /// By their order of arrival.
    waiters: BTreeMap<u64, Waiter>,
    waiting_bytes: usize,
    /// Since when some write has been waiting, read or not.
    waiting_since: Instant,
    moving_since: Instant,
    last_saved: Instant,
    running_bytes: usize,
    /// Its place in line: the clock when it came, and every byte that it has been served since.
    place: u64,
    served_bytes: Fading,
    served: Fading,
    refused: Fading,
}

impl Tenant {
    /// Whether another write would only wait until it was refused.
    pub fn is_overloaded(&self, now: Instant) -> bool {
        let exceeds = |since: Instant, (after, seconds): (Duration, f64)| {
            // The rate has had only so long to rise.
            let risen = 1.0 - (-(now - since).div_duration_f64(RATE_SPAN)).exp();
            now - since >= after && self.waiting() as f64 * risen > self.served.rate(now) * seconds
        };
        self.waiting() > 0
            && (exceeds(self.waiting_since, STANDING)
                || now - self.last_saved < STALLED_AFTER
                    && exceeds(self.waiting_since.max(self.moving_since), MOVING))
    }

    fn waiting(&self) -> usize {
        self.waiters.len() + self.lobby.len()
    }

    /// Notes a refusal, and gives the seconds over which to spread the retries: more, the more are refused.
    pub fn refuse(&mut self, now: Instant) -> u64 {
        self.refused.add(1, now);
        let excess = self.refused.rate(now) / self.served.rate(now).max(1.0);
        (RETRY_SECONDS.start() * (1.0 + excess)).min(*RETRY_SECONDS.end()) as u64
    }
}

pub(super) struct Queue {
    pub window: Window,
    tenants: HashMap<Key, Tenant>,
    forgotten: Instant,
    /// The tenants that have waiters, by their places.
    line: BTreeSet<(u64, Key)>,
    /// The place of the tenant that was last at the front.
    clock: u64,
    arrivals: u64,
    pub running_bytes: usize,
    running_tenants: usize,
    /// In all lobbies, and the most that may be: the kernel holds them.
    unread_bytes: usize,
    most_unread_bytes: usize,
}

/// What becomes of a body that has not been read.
pub(super) enum Entry {
    Read,
    Wait(oneshot::Receiver<()>),
    Refuse,
}

impl Queue {
    pub fn new(window: Window, most_unread_bytes: usize, now: Instant) -> Self {
        let (tenants, line) = Default::default();
        Self {
            window,
            tenants,
            forgotten: now,
            line,
            clock: 0,
            arrivals: 0,
            running_bytes: 0,
            running_tenants: 0,
            unread_bytes: 0,
            most_unread_bytes,
        }
    }

    pub fn arrive(&mut self, key: Key, now: Instant) -> &mut Tenant {
        if now - self.forgotten >= FORGET_INTERVAL {
            self.tenants.retain(|_, tenant| tenant.requests > 0);
            self.forgotten = now;
        }
        self.tenants.entry(key).or_insert_with(|| Tenant {
            requests: 0,
            memory: Budget::new(usize::MAX),
            waiters: BTreeMap::new(),
            waiting_bytes: 0,
            waiting_since: now,
            moving_since: now,
            last_saved: now,
            lobby: Lobby::default(),
            running_bytes: 0,
            place: 0,
            served_bytes: Fading::new(RATE_SPAN, now),
            served: Fading::new(RATE_SPAN, now),
            refused: Fading::new(RATE_SPAN, now),
        })
    }

    pub fn tenant(&mut self, key: Key) -> &mut Tenant {
        self.tenants.get_mut(&key).expect("a tenant with a request is kept")
    }

    pub fn waiting(&self) -> usize {
        self.tenants.values().map(Tenant::waiting).sum()
    }

    pub fn unread_bytes(&self) -> usize {
        self.unread_bytes
    }

    pub fn is_backed_up(&self) -> bool {
        !self.line.is_empty() || self.unread_bytes > 0
    }

    /// Gives a body of `bytes` its number. Unless it is refused, [`Self::leave_lobby`] must follow.
    pub fn enter_lobby(&mut self, key: Key, bytes: usize, now: Instant) -> (u64, Entry) {
        self.arrivals += 1;
        let (number, room) = (self.arrivals, self.room_to_read(key));
        let free = self.most_unread_bytes.saturating_sub(self.unread_bytes);
        let tenant = self.tenant(key);
        if tenant.lobby.len() == 0 && tenant.lobby.reading_bytes < room {
            tenant.lobby.reading_bytes += bytes;
            return (number, Entry::Read);
        }
        // However many databases flood the node, there is room for one that does not.
        if tenant.lobby.unread_bytes > 4 * free {
            return (number, Entry::Refuse);
        }
        if tenant.waiting() == 0 {
            tenant.waiting_since = now;
        }
        let woken = tenant.lobby.push(number, bytes);
        self.unread_bytes += bytes;
        (number, Entry::Wait(woken))
    }

    pub fn leave_lobby(&mut self, key: Key, number: u64, bytes: usize) {
        self.change_lobby(key, |lobby| lobby.leave(number, bytes));
    }

    fn change_lobby(&mut self, key: Key, change: impl FnOnce(&mut Lobby)) {
        let room = self.room_to_read(key);
        let lobby = &mut self.tenant(key).lobby;
        let before = lobby.unread_bytes;
        change(lobby);
        lobby.let_in(room);
        let after = lobby.unread_bytes;
        self.unread_bytes -= before - after;
    }

    /// The tenants in line have one window of bodies ready between them.
    fn room_to_read(&self, key: Key) -> usize {
        (self.window.bytes() / self.line.len().max(1)).saturating_sub(self.tenants[&key].waiting_bytes)
    }

    /// Starts a write if nobody waits and there is room, as there nearly always is.
    pub fn try_start(&mut self, key: Key, charge: usize) -> bool {
        let has_room = self.line.is_empty() && self.running_bytes < self.window.bytes();
        if has_room {
            self.start(key, charge);
        }
        has_room
    }

    /// Returns the waiter's number. It may have been woken already.
    pub fn push(&mut self, key: Key, waiter: Waiter, now: Instant) -> u64 {
        self.arrivals += 1;
        let (number, clock) = (self.arrivals, self.clock);
        let tenant = self.tenant(key);
        if tenant.waiting() == 0 {
            tenant.waiting_since = now;
        }
        if tenant.waiters.is_empty() {
            tenant.place = tenant.place.max(clock);
        }
        tenant.waiting_bytes += waiter.cost;
        tenant.waiters.insert(number, waiter);
        let place = tenant.place;
        self.line.insert((place, key));
        self.start_waiters();
        number
    }

    /// Takes a waiter out of the line, unless it has been started.
    pub fn withdraw(&mut self, key: Key, number: u64) -> Option<Waiter> {
        let tenant = self.tenant(key);
        let waiter = tenant.waiters.remove(&number)?;
        tenant.waiting_bytes -= waiter.cost;
        if tenant.waiters.is_empty() {
            let place = tenant.place;
            self.line.remove(&(place, key));
        }
        self.change_lobby(key, |_| ());
        Some(waiter)
    }

    pub fn note_saved(&mut self, key: Key, cost: usize, took: Duration, now: Instant) {
        self.window.note_saved(cost, took, now);
        let is_backed_up = self.is_backed_up();
        let tenant = self.tenant(key);
        let is_light = tenant.waiting() == 0 && cost <= SMALL_WRITE_BYTES;
        let rate = tenant.served_bytes.rate(now);
        if is_light && (!is_backed_up || rate < SMALL_SHARE * self.window.rate(now)) {
            self.window.note_small_tenant(now);
        }
        let tenant = self.tenant(key);
        tenant.served_bytes.add(cost, now);
        tenant.served.add(1, now);
        if now - std::mem::replace(&mut tenant.last_saved, now) >= STALLED_AFTER {
            tenant.moving_since = now;
        }
    }

    pub fn end(&mut self, key: Key, charge: usize) {
        self.running_bytes -= charge;
        let tenant = self.tenant(key);
        tenant.running_bytes -= charge;
        self.running_tenants -= usize::from(tenant.running_bytes == 0);
        self.start_waiters();
    }

    fn start(&mut self, key: Key, charge: usize) {
        self.running_bytes += charge;
        let tenant = self.tenant(key);
        tenant.running_bytes += charge;
        self.running_tenants += usize::from(tenant.running_bytes == charge);
    }

    fn start_waiters(&mut self) {
        while let Some((place, key)) = self.next() {
            self.clock = self.line.first().map_or(place, |(first, _)| *first);
            let number = *self.tenant(key).waiters.keys().next().expect("a tenant in line has a waiter");
            self.line.remove(&(place, key));
            let Waiter { cost, charge, wake } = self.withdraw(key, number).expect("it was just found");
            self.start(key, charge);
            let tenant = self.tenant(key);
            tenant.place += cost as u64;
            if !tenant.waiters.is_empty() {
                self.line.insert((place + cost as u64, key));
            }
            let _ = wake.send(());
        }
    }

    /// All tenants share one window. A second is kept for those that have less than their share of it running, so
    /// that they wait neither for a flood nor for writes that are stuck behind one shard.
    fn next(&self) -> Option<(u64, Key)> {
        let window = self.window.bytes();
        let share = match self.running_bytes / window {
            0 => usize::MAX,
            1 => window / (self.running_tenants + 1),
            _ => return None,
        };
        self.line.iter().copied().find(|(_, key)| self.tenants[key].running_bytes < share)
    }
}
