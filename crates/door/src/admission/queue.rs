//! Whose write goes next: live rows before backlog, and then start-time fair queueing among databases, by bytes.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::Instant;
use windlass_base::{Budget, HashMap};

use super::age::{Ages, Class};
use super::lane::{Lane, Waiter};
use super::lobby::Lobby;
use super::window::{Charge, Era, Fading, Window};

/// Once a queue has stood for so long, it takes no more than so many seconds of its database's writes. One that
/// empties sooner was a burst or a failover. The first row refuses only what would have waited in vain, and counts
/// only the time since the queue last stalled, because the rate says nothing then.
const MOVING: (Duration, f64) = (Duration::from_secs(1), 2.8);
const STANDING: (Duration, f64) = (Duration::from_secs(3), 2.0);
/// Each write in a queue holds a connection, and its sender opens another for the next. So when those are spent, this
/// stands in for the first row, even while the rate may be growing.
const CROWDED: (Duration, f64) = (Duration::from_secs(1), 0.5);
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

/// One database's writes of one class.
pub(super) type LaneKey = (Key, Class);

/// One database's writes at this node.
pub(super) struct Tenant {
    /// How many there are, in any state.
    pub requests: usize,
    pub memory: Budget,
    lobby: Lobby,
    lanes: [Lane; 2],
    ages: Ages,
    /// The class whose queue keeps further bodies in the lobby, and has them refused. It is backlog only if the database
    /// sends nothing else, since a body's class is not known until it is read.
    foremost: Class,
    /// It has a small share of what is being saved.
    is_small: bool,
    /// Since when some write has been waiting, read or not.
    waiting_since: Instant,
    moving_since: Instant,
    last_saved: Instant,
    served_bytes: Fading,
    served: Fading,
    refused: Fading,
}

impl Tenant {
    /// Whether another write would only wait until it was refused.
    pub fn is_overloaded(&self, window_bytes: usize, lacks_connections: bool, now: Instant) -> bool {
        let exceeds = |since: Instant, (after, seconds): (Duration, f64)| {
            // The rate has had only so long to rise.
            let risen = 1.0 - (-(now - since).div_duration_f64(RATE_SPAN)).exp();
            now - since >= after && self.waiting() as f64 * risen > self.served.rate(now) * seconds
        };
        let is_growing = || self.lanes[self.foremost as usize].may_be_growing(window_bytes);
        let moving = if lacks_connections { CROWDED } else { MOVING };
        self.waiting() > 0
            && (exceeds(self.waiting_since, STANDING)
                || (lacks_connections || !is_growing())
                    && now - self.last_saved < STALLED_AFTER
                    && exceeds(self.waiting_since.max(self.moving_since), moving))
    }

    fn waiting(&self) -> usize {
        self.lanes[self.foremost as usize].waiters.len() + self.lobby.len()
    }

    pub fn judge(&mut self, age: Duration, bytes: usize, now: Instant) -> Class {
        let class = self.ages.judge(age, bytes, now);
        self.foremost = if self.ages.is_live(now) { Class::Live } else { Class::Backlog };
        class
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
    /// The lanes that have waiters and room for another write, by their classes and places.
    line: BTreeSet<(Class, u64, Key)>,
    /// For each class, the place of the lane that was last at the front.
    clocks: [u64; 2],
    arrivals: u64,
    era: Era,
    /// What the writes of each class take of the window, and the part of that which it never forgets.
    taken: [usize; 2],
    kept: [usize; 2],
    /// Of all writes in progress.
    running_bytes: usize,
    running_lanes: usize,
    waiting_lanes: usize,
    waiting_backlog_bytes: usize,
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
            clocks: [0; 2],
            arrivals: 0,
            era: 0,
            taken: [0; 2],
            kept: [0; 2],
            running_bytes: 0,
            running_lanes: 0,
            waiting_lanes: 0,
            waiting_backlog_bytes: 0,
            unread_bytes: 0,
            most_unread_bytes,
        }
    }

    pub fn arrive(&mut self, key: Key, now: Instant) -> &mut Tenant {
        if now - self.forgotten >= FORGET_INTERVAL {
            self.tenants.retain(|_, tenant| tenant.requests > 0 || tenant.ages.is_live(now));
            self.forgotten = now;
        }
        self.tenants.entry(key).or_insert_with(|| Tenant {
            requests: 0,
            memory: Budget::new(usize::MAX),
            lanes: [now; 2].map(Lane::new),
            ages: Ages::default(),
            foremost: Class::Live,
            is_small: true,
            waiting_since: now,
            moving_since: now,
            last_saved: now,
            lobby: Lobby::default(),
            served_bytes: Fading::new(RATE_SPAN, now),
            served: Fading::new(RATE_SPAN, now),
            refused: Fading::new(RATE_SPAN, now),
        })
    }

    pub fn tenant(&mut self, key: Key) -> &mut Tenant {
        self.tenants.get_mut(&key).expect("a tenant with a request is kept")
    }

    pub fn lane(&mut self, (key, class): LaneKey) -> &mut Lane {
        &mut self.tenant(key).lanes[class as usize]
    }

    pub fn waiting(&self) -> usize {
        let waiting =
            |it: &Tenant| it.lobby.len() + it.lanes.iter().map(|it| it.waiters.len()).sum::<usize>();
        self.tenants.values().map(waiting).sum()
    }

    pub fn running_bytes(&self) -> usize {
        self.running_bytes
    }

    pub fn unread_bytes(&self) -> usize {
        self.unread_bytes
    }

    pub fn is_backed_up(&self) -> bool {
        self.waiting_lanes > 0 || self.unread_bytes > 0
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

    /// The lanes that wait have one window of bodies ready between them.
    fn room_to_read(&self, key: Key) -> usize {
        let tenant = &self.tenants[&key];
        let waiting_bytes = tenant.lanes[tenant.foremost as usize].waiting_bytes;
        (self.window.bytes() / self.waiting_lanes.max(1)).saturating_sub(waiting_bytes)
    }

    pub fn charge(&mut self, lane: LaneKey, cost: usize, now: Instant) -> Charge {
        let is_far = self.lane(lane).is_far();
        self.window.charge(cost, is_far, now)
    }

    /// Starts a write if none waits ahead of it and there is room, as there nearly always is.
    pub fn try_start(&mut self, key: LaneKey, charge: Charge, now: Instant) -> Option<Era> {
        let is_first = self.line.first().is_none_or(|&(class, ..)| key.1 < class);
        let lane = &self.tenants[&key.0].lanes[key.1 as usize];
        let has_room = lane.waiters.is_empty()
            && lane.has_room(&self.window, (self.running_lanes, self.running_bytes), now);
        (is_first && has_room && self.share(key.1) == usize::MAX).then(|| self.start(key, charge))
    }

    /// Returns the waiter's number. It may have been woken already. `None` if it is backlog that the lobby could not hold
    /// back, and as much of that is waiting as may be.
    pub fn push(&mut self, (key, class): LaneKey, waiter: Waiter, now: Instant) -> Option<u64> {
        self.arrivals += 1;
        let (number, cost) = (self.arrivals, waiter.charge.cost);
        let is_full = self.waiting_backlog_bytes >= self.window.widest();
        let tenant = self.tenant(key);
        if tenant.waiting() == 0 {
            tenant.waiting_since = now;
        }
        let lane = &mut tenant.lanes[class as usize];
        let is_only = lane.waiters.is_empty();
        if !is_only && class != tenant.foremost && is_full {
            return None;
        }
        lane.waiting_bytes += cost;
        lane.waiters.insert(number, waiter);
        self.waiting_lanes += usize::from(is_only);
        self.waiting_backlog_bytes += if class == Class::Backlog { cost } else { 0 };
        self.line_up((key, class), now);
        self.start_waiters(now);
        Some(number)
    }

    /// Puts a lane in line if it belongs there. One that has no room has a write in progress, whose end brings it here again.
    fn line_up(&mut self, (key, class): LaneKey, now: Instant) {
        let lane = &mut self.tenants.get_mut(&key).expect("it has a request").lanes[class as usize];
        let is_due = !lane.waiters.is_empty()
            && lane.has_room(&self.window, (self.running_lanes, self.running_bytes), now);
        if is_due && !self.line.contains(&(class, lane.place, key)) {
            lane.place = lane.place.max(self.clocks[class as usize]);
            self.line.insert((class, lane.place, key));
        }
    }

    /// Takes a waiter out of the line, unless it has been started.
    pub fn withdraw(&mut self, (key, class): LaneKey, number: u64) -> Option<Waiter> {
        let lane = self.lane((key, class));
        let waiter = lane.waiters.remove(&number)?;
        lane.waiting_bytes -= waiter.charge.cost;
        if lane.waiters.is_empty() {
            let place = lane.place;
            self.line.remove(&(class, place, key));
            self.waiting_lanes -= 1;
        }
        self.waiting_backlog_bytes -= if class == Class::Backlog { waiter.charge.cost } else { 0 };
        self.change_lobby(key, |_| ());
        Some(waiter)
    }

    /// `took` is `None` if the write's speed says nothing.
    pub fn note_saved(&mut self, (key, class): LaneKey, cost: usize, took: Option<Duration>, now: Instant) {
        self.window.note_saved(cost, took, now);
        let (is_backed_up, rate) = (self.is_backed_up(), self.window.rate(now));
        let is_beside_backlog = class == Class::Live && self.taken[Class::Backlog as usize] > 0;
        let tenant = self.tenants.get_mut(&key).expect("it has a request");
        let is_light = tenant.waiting() == 0 && cost <= SMALL_WRITE_BYTES;
        tenant.is_small = tenant.served_bytes.rate(now) < SMALL_SHARE * rate;
        if is_beside_backlog || is_light && (!is_backed_up || tenant.is_small) {
            self.window.note_small_tenant(now);
        }
        tenant.lanes[class as usize].note_saved(cost, took, &self.window, now);
        tenant.served_bytes.add(cost, now);
        tenant.served.add(1, now);
        if now - std::mem::replace(&mut tenant.last_saved, now) >= STALLED_AFTER {
            tenant.moving_since = now;
        }
    }

    /// Frees the window of the writes in progress, as far as the memory for them allows.
    pub fn forget_running(&mut self, now: Instant) {
        if self.running_bytes < self.window.widest() {
            (self.era, self.taken) = (self.era + 1, self.kept);
            self.start_waiters(now);
        }
    }

    /// Whether the window alone would be too narrow for what is sent.
    pub fn needs_forgetting(&self) -> bool {
        !self.line.is_empty() || self.running_bytes > self.window.bytes()
    }

    /// For a write that began in `era`.
    pub fn end(&mut self, key: LaneKey, charge: Charge, era: Era, now: Instant) {
        self.taken[key.1 as usize] -= if charge.is_kept || era == self.era { charge.bytes } else { 0 };
        self.kept[key.1 as usize] -= if charge.is_kept { charge.bytes } else { 0 };
        self.running_bytes -= charge.cost;
        let lane = self.lane(key);
        lane.running_bytes -= charge.cost;
        self.running_lanes -= usize::from(lane.running_bytes == 0);
        if self.waiting_lanes > 0 {
            self.line_up(key, now);
            self.start_waiters(now);
        }
    }

    fn start(&mut self, key: LaneKey, charge: Charge) -> Era {
        self.taken[key.1 as usize] += charge.bytes;
        self.kept[key.1 as usize] += if charge.is_kept { charge.bytes } else { 0 };
        self.running_bytes += charge.cost;
        let lane = self.lane(key);
        lane.running_bytes += charge.cost;
        self.running_lanes += usize::from(lane.running_bytes == charge.cost);
        self.era
    }

    fn start_waiters(&mut self, now: Instant) {
        while let Some((class, place, key)) = self.next() {
            let clock = self.in_line(class).next().map_or(place, |(_, first, _)| first);
            self.clocks[class as usize] = clock;
            let number = *self.lane((key, class)).waiters.keys().next().expect("a lane in line has a waiter");
            self.line.remove(&(class, place, key));
            let Waiter { charge, wake } = self.withdraw((key, class), number).expect("it was just found");
            let era = self.start((key, class), charge);
            self.lane((key, class)).place += charge.cost as u64;
            self.line_up((key, class), now);
            let _ = wake.send(era);
        }
    }

    fn in_line(&self, class: Class) -> impl Iterator<Item = (Class, u64, Key)> {
        self.line.range((class, 0, 0)..=(class, u64::MAX, Key::MAX)).copied()
    }

    fn next(&self) -> Option<(Class, u64, Key)> {
        [Class::Live, Class::Backlog].into_iter().find_map(|class| {
            let share = Some(self.share(class)).filter(|&share| share > 0)?;
            let is_behind_live = self.is_behind_live(class);
            self.in_line(class).find(|(.., key)| {
                let tenant = &self.tenants[key];
                let running_bytes = tenant.lanes[class as usize].running_bytes;
                // A flood of live rows must not shut out a loader, or the late rows of a small database.
                let may_run_one = tenant.foremost == Class::Backlog || tenant.is_small;
                if is_behind_live { may_run_one && running_bytes == 0 } else { running_bytes < share }
            })
        })
    }

    fn is_behind_live(&self, class: Class) -> bool {
        self.line.first().is_some_and(|&(first, ..)| first < class)
    }

    /// A lane may start a write while it has fewer bytes than this running.
    ///
    /// All lanes share one window. A second is kept for those that have less than their share of it running, so that they
    /// wait neither for a flood nor for writes that are stuck behind one shard. Live writes do not count the backlog that
    /// is running.
    fn share(&self, class: Class) -> usize {
        let window = self.window.bytes();
        match self.taken[..=class as usize].iter().sum::<usize>() / window {
            _ if self.running_bytes >= 2 * self.window.widest() => 0,
            0 => usize::MAX,
            1 => window / (self.running_lanes + 1),
            _ => 0,
        }
    }
}
