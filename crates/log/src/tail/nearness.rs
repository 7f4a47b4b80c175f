//! Telling a store next door, which is free to read, from a cloud's, which charges for each request.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

/// S3 does not answer this fast, but for a fluke.
const FAST: Duration = Duration::from_millis(6);
/// One fast read puts the store on trial for this many more.
const TRIAL_READS: u32 = 32;
/// This many fast reads in a row settle it. Load cannot undo that, or a busy cluster would fall back on the
/// few relays that are meant to save money.
const PROOF: u32 = 8;

#[derive(Default)]
pub(super) struct Nearness {
    trial_left: AtomicU32,
    fast_in_a_row: AtomicU32,
}

impl Nearness {
    /// Reads that end at once may be miscounted, which does no harm.
    pub fn note(&self, took: Duration) {
        let streak = self.fast_in_a_row.load(Relaxed);
        if streak < PROOF {
            let left = self.trial_left.load(Relaxed).saturating_sub(1);
            let (streak, left) = if took < FAST { (streak + 1, TRIAL_READS) } else { (0, left) };
            self.fast_in_a_row.store(streak, Relaxed);
            self.trial_left.store(left, Relaxed);
        }
    }

    pub fn is_nearby(&self) -> bool {
        self.trial_left.load(Relaxed) > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fluke_is_forgotten_and_proof_is_not() {
        for (fast_reads, nearby) in [(0, false), (PROOF - 1, false), (PROOF, true)] {
            let nearness = Nearness::default();
            (0..fast_reads).for_each(|_| nearness.note(FAST / 2));
            assert_eq!(nearness.is_nearby(), fast_reads > 0);
            (0..TRIAL_READS).for_each(|_| nearness.note(FAST * 2));
            assert_eq!(nearness.is_nearby(), nearby);
        }
    }
}
