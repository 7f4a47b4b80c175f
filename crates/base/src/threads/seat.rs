//! Which event loop a task belongs to.
//!
//! A task has a random *lot*, which names a loop for any number of loops. It begins with the lot of the task that spawned it,
//! so that the steps of one request stay together. It draws its own once it has lasted, and again if its loop is full.

use std::cell::Cell;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use tokio::net::TcpStream;

/// A task that lives longer is no step of a request.
const LASTING: Duration = Duration::from_millis(100);

thread_local! {
    /// That of the task which is being polled.
    pub(super) static SEAT: Cell<Option<Seat>> = const { Cell::new(None) };
    /// The number of the loop that this thread runs. The other threads leave their sockets and timers to the first.
    pub(super) static LOOP: Cell<Option<usize>> = const { Cell::new(None) };
}

#[derive(Clone, Copy)]
pub(super) enum Seat {
    /// With when the task was first polled.
    Inherited(u64, Option<Instant>),
    Drawn(u64),
    Kept(usize),
}

impl Seat {
    /// For a new task. Half of those that a full loop spawns try their luck.
    pub fn new(should_shed: bool) -> Self {
        match SEAT.get() {
            Some(Self::Inherited(lot, _) | Self::Drawn(lot)) if !should_shed || rand::random() => {
                Self::Inherited(lot, None)
            }
            _ => Self::Drawn(rand::random()),
        }
    }

    #[must_use]
    pub fn after_poll(self, now: Instant, should_leave: bool) -> Self {
        match self {
            Self::Inherited(lot, None) => Self::Inherited(lot, Some(now)),
            Self::Inherited(_, Some(first)) if now - first > LASTING => Self::Drawn(rand::random()),
            Self::Drawn(_) if should_leave => Self::Drawn(rand::random()),
            _ => self,
        }
    }

    /// This is Lamping and Veach's jump hash: a loop that is added takes its share from each, and no other task moves.
    pub fn among(self, loops: usize) -> usize {
        let (mut lot, mut found, mut next) = match self {
            Self::Inherited(lot, _) | Self::Drawn(lot) => (lot, 0, 0),
            Self::Kept(number) => return number,
        };
        while next < loops as u64 && loops > 1 {
            (found, lot) = (next, lot.wrapping_mul(2_862_933_555_777_941_757).wrapping_add(1));
            next = ((found + 1) << 31) / ((lot >> 33) + 1);
        }
        found as usize
    }
}

/// One of a node's event loops. There is only the first in a simulation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct EventLoop(usize);

impl EventLoop {
    /// The one that serves the sockets which this thread opens.
    pub fn current() -> Self {
        Self::running().unwrap_or_default()
    }

    /// The one that this thread runs, if any.
    pub fn running() -> Option<Self> {
        LOOP.get().map(Self)
    }

    /// Keeps this task on that loop, from its next poll on.
    pub fn keep_this_task(self) {
        SEAT.set(SEAT.get().map(|_| Seat::Kept(self.0)));
    }

    /// Has the loop that runs this task serve a socket that was `self`'s, so that its bytes wake no other thread.
    ///
    /// What waits for the socket is forgotten. So only the one task that does may call this, before it polls the socket.
    #[inline]
    pub fn hand_over(&mut self, socket: &mut TcpStream) {
        if let Some(here) = LOOP.get().filter(|&here| here != self.0) {
            // Out of descriptors, it is served as well from where it is.
            if let Ok(copy) =
                socket.as_fd().try_clone_to_owned().and_then(|it| TcpStream::from_std(it.into()))
            {
                *socket = copy;
            }
            self.0 = here;
        }
    }
}

#[test]
fn each_loop_gets_its_share_and_only_a_new_one_gains_tasks() {
    use rand::{RngExt, SeedableRng};
    let mut rng = rand::rngs::StdRng::seed_from_u64(1);
    let seats = Vec::from_iter((0..10_000).map(|_| Seat::Drawn(rng.random())));
    for loops in 2..9 {
        let mut counts = vec![0usize; loops];
        for seat in &seats {
            assert!([seat.among(loops - 1), loops - 1].contains(&seat.among(loops)));
            counts[seat.among(loops)] += 1;
        }
        assert!(counts.iter().all(|count| count.abs_diff(seats.len() / loops) < 150), "{counts:?}");
    }
}
