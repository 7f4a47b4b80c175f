//! Whose write goes next: start-time fair queueing among databases, by bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::Instant;
use windlass_base::{Budget, HashMap};

use super::window::{Fading, Window};

/// A queue that empties within this was a burst or a failover, and nothing is shed for it.
const STANDING_AFTER: Duration = Duration::from_secs(3);
/// A standing queue takes no more than this many seconds of its database's writes.
const STANDING_SECONDS: f64 = 1.5;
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
    /// By their order of arrival.
    waiters: BTreeMap<u64, Waiter>,
    waiting_bytes: usize,
    waiting_since: Instant,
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
        !self.waiters.is_empty()
            && now - self.waiting_since >= STANDING_AFTER
            && self.waiting_bytes as f64 > self.served_bytes.rate(now) * STANDING_SECONDS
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
}

impl Queue {
    pub fn new(window: Window, now: Instant) -> Self {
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
        self.line.iter().map(|(_, key)| self.tenants[key].waiters.len()).sum()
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
        let share = SMALL_SHARE * self.window.rate(now);
        if waiter.cost <= SMALL_WRITE_BYTES && self.tenant(key).served_bytes.rate(now) < share {
            self.window.note_small_tenant(now);
        }
        let tenant = self.tenant(key);
        if tenant.waiters.is_empty() {
            (tenant.place, tenant.waiting_since) = (tenant.place.max(clock), now);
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
        Some(waiter)
    }

    pub fn note_saved(&mut self, key: Key, cost: usize, took: Duration, now: Instant) {
        self.window.note_saved(cost, took, now);
        let tenant = self.tenant(key);
        tenant.served_bytes.add(cost, now);
        tenant.served.add(1, now);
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
