//! A bound on memory that is shared by many tasks.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// A number of bytes to reserve from. Clones share it. Nothing waits on a budget: who finds it spent refuses.
#[derive(Clone, Debug)]
pub struct Budget {
    limit: usize,
    used: Arc<AtomicUsize>,
}

/// Bytes taken from a [`Budget`], and given back on drop.
#[derive(Debug)]
pub struct Reservation {
    budget: Budget,
    bytes: usize,
}

impl Budget {
    pub fn new(limit: usize) -> Self {
        Self { limit, used: Arc::default() }
    }

    pub fn limit(&self) -> usize {
        self.limit
    }

    pub fn used(&self) -> usize {
        self.used.load(Relaxed)
    }

    /// Takes `bytes` if they fit.
    pub fn try_reserve(&self, bytes: usize) -> Option<Reservation> {
        let mut reservation = Reservation { budget: self.clone(), bytes: 0 };
        reservation.try_grow(bytes).then_some(reservation)
    }

    /// Takes `bytes` even past the limit, for memory that cannot be refused but should hold others back.
    pub fn reserve_anyway(&self, bytes: usize) -> Reservation {
        self.used.fetch_add(bytes, Relaxed);
        Reservation { budget: self.clone(), bytes }
    }
}

impl Reservation {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Takes `more` bytes if they fit.
    #[must_use]
    pub fn try_grow(&mut self, more: usize) -> bool {
        let fits = |used: usize| used.checked_add(more).filter(|&total| total <= self.budget.limit);
        let taken = self.budget.used.fetch_update(Relaxed, Relaxed, fits).is_ok();
        if taken {
            self.bytes += more;
        }
        taken
    }

    /// Takes over another reservation from the same budget.
    pub fn absorb(&mut self, mut other: Self) {
        assert!(Arc::ptr_eq(&self.budget.used, &other.budget.used), "reservations of different budgets");
        self.bytes += std::mem::take(&mut other.bytes);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.budget.used.fetch_sub(self.bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spent_budget_refuses_until_bytes_come_back() {
        let budget = Budget::new(10);
        let mut first = budget.try_reserve(6).unwrap();
        assert!(budget.try_reserve(5).is_none());
        first.absorb(budget.reserve_anyway(5));
        assert_eq!(budget.used(), 11);
        assert!(!first.try_grow(1));
        drop(first);
        assert_eq!(budget.used(), 0);
    }
}
