//! A fair queue for something that databases share, such as threads or seats. It needs no set-up.
//!
//! The next turn goes to the tenant that holds the fewest. A tenant leaves half as many free as it holds, so one
//! alone takes two thirds, and a newcomer mostly does not wait at all. Within a tenant, turns go in order of arrival.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// For places that are refused, not waited for: whether a tenant that holds `own` of the `taken` ones gets another.
///
/// There are twice `limit`, and a tenant leaves as many free as it holds. So one alone takes `limit`, and the next half as many.
pub fn has_place(limit: usize, taken: usize, own: impl FnOnce() -> usize) -> bool {
    taken < limit || taken + own() < 2 * limit
}

/// Clones share the turns.
#[derive(Clone)]
pub struct Turns(Arc<Mutex<State>>);

/// Given back when it is dropped.
pub struct Turn {
    turns: Turns,
    tenant: u64,
    /// Its tenant has had to wait since it last held none.
    pub is_of_backlog: bool,
}

struct State {
    free: usize,
    granted: u64,
    /// Those that hold a turn or wait for one.
    tenants: BTreeMap<u64, Tenant>,
}

#[derive(Default)]
struct Tenant {
    held: usize,
    /// [`State::granted`] at its last turn.
    last: u64,
    has_waited: bool,
    waiting: VecDeque<oneshot::Sender<Turn>>,
}

impl Tenant {
    fn may_take(&self, free: usize) -> bool {
        free > self.held.div_ceil(2)
    }

    fn forget_those_who_left(&mut self) {
        while self.waiting.pop_front_if(|waiter| waiter.is_closed()).is_some() {}
    }
}

impl Turns {
    pub fn new(count: usize) -> Self {
        Self(Arc::new(Mutex::new(State { free: count, granted: 0, tenants: BTreeMap::new() })))
    }

    /// Enough for one tenant alone to hold `count`.
    pub fn leaving_one(count: usize) -> Self {
        Self::new(count + count.div_ceil(2))
    }

    pub fn try_take(&self, tenant: u64) -> Option<Turn> {
        let mut state = self.0.lock();
        let may_take = |own: &Tenant| own.waiting.is_empty() && own.may_take(state.free);
        state.tenants.get(&tenant).map_or(state.free > 0, may_take).then(|| self.grant(&mut state, tenant))
    }

    pub fn has_none(&self, tenant: u64) -> bool {
        self.0.lock().tenants.get(&tenant).is_none_or(|own| own.held == 0)
    }

    pub async fn take(&self, tenant: u64) -> Turn {
        if let Some(turn) = self.try_take(tenant) {
            return turn;
        }
        let (waiter, turn) = oneshot::channel();
        self.change(|state| state.tenants.entry(tenant).or_default().waiting.push_back(waiter));
        turn.await.expect("a waiter is dropped only once it has left")
    }

    fn grant(&self, state: &mut State, tenant: u64) -> Turn {
        (state.free, state.granted) = (state.free - 1, state.granted + 1);
        let own = state.tenants.entry(tenant).or_default();
        (own.held, own.last) = (own.held + 1, state.granted);
        Turn { turns: self.clone(), tenant, is_of_backlog: own.has_waited }
    }

    /// Hands out the turns that are due after `change`.
    fn change(&self, change: impl FnOnce(&mut State)) {
        let (mut state, mut due) = (self.0.lock(), Vec::new());
        change(&mut state);
        loop {
            state.tenants.values_mut().for_each(Tenant::forget_those_who_left);
            let free = state.free;
            let ready =
                state.tenants.iter_mut().filter(|(_, it)| !it.waiting.is_empty() && it.may_take(free));
            let Some((&next, own)) = ready.min_by_key(|(_, it)| (it.held, it.last)) else { break };
            let waiter = own.waiting.pop_front().expect("it is waiting");
            own.has_waited = true;
            due.push((waiter, self.grant(&mut state, next)));
        }
        state.tenants.retain(|_, it| it.held > 0 || !it.waiting.is_empty());
        // A turn that is not taken is dropped, which takes the lock.
        drop(state);
        due.into_iter().for_each(|(waiter, turn)| drop(waiter.send(turn)));
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.turns.change(|state| {
            state.free += 1;
            state.tenants.entry(self.tenant).and_modify(|own| own.held -= 1);
        });
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn each_stuck_tenant_leaves_half_of_the_places_to_the_next() {
        let mut taken = 0;
        for expected in [512, 256, 128, 64] {
            let held = (0..).find(|&own| !has_place(512, taken + own, || own)).unwrap();
            assert_eq!(held, expected);
            taken += held;
        }
    }

    #[test]
    fn a_tenant_with_a_backlog_leaves_room_and_is_overtaken() {
        let turns = Turns::leaving_one(4);
        let mut heavy: Vec<_> = std::iter::from_fn(|| turns.try_take(1)).collect();
        assert_eq!(heavy.len(), 4);
        let mut backlog = Box::pin(turns.take(1));
        assert!((&mut backlog).now_or_never().is_none());
        let others = [2, 3].map(|tenant| turns.try_take(tenant).unwrap());

        let (mut left, mut late) = (Box::pin(turns.take(4)), Box::pin(turns.take(5)));
        assert!((&mut left).now_or_never().is_none() && (&mut late).now_or_never().is_none());
        drop((left, heavy.pop()));
        let late = late.now_or_never().unwrap();
        assert!((&mut backlog).now_or_never().is_none());

        drop((others, late));
        drop((backlog.now_or_never().unwrap(), heavy));
        let state = turns.0.lock();
        assert_eq!((state.free, state.tenants.len()), (6, 0));
    }
}
