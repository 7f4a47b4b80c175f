//! When to send a slow put a second time.
//!
//! Every later write waits for it, and a copy usually gets past whatever holds it up. But if the store is
//! slow because it is overloaded, copies make that worse. So a put must be slow compared with recent ones,
//! and only one in ten may be copied.

use std::time::Duration;

const MIN_DELAY: Duration = Duration::from_millis(400);
const TIMES_USUAL: u32 = 4;
const PUTS_PER_COPY: u32 = 10;
/// Enough saved up to copy all that is in flight when a store process hangs.
const MAX_CREDIT: u32 = 8 * PUTS_PER_COPY;

pub(super) struct Hedge {
    /// A moving average of the time that a put takes.
    usual: Duration,
    credit: u32,
}

impl Hedge {
    pub fn new() -> Self {
        Self { usual: Duration::ZERO, credit: MAX_CREDIT }
    }

    pub fn delay(&self) -> Duration {
        MIN_DELAY.max(self.usual * TIMES_USUAL)
    }

    /// Whether a copy may be sent now.
    pub fn spend(&mut self) -> bool {
        self.credit.checked_sub(PUTS_PER_COPY).map(|left| self.credit = left).is_some()
    }

    pub fn landed(&mut self, took: Duration) {
        self.usual = (self.usual * 7 + took) / 8;
        self.credit = MAX_CREDIT.min(self.credit + 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_that_is_slow_throughout_gets_few_copies() {
        let mut hedge = Hedge::new();
        let mut copies = 0;
        for _ in 0..1000 {
            copies += u32::from(hedge.spend());
            hedge.landed(Duration::from_secs(1));
        }
        assert!((100..=108).contains(&copies), "{copies}");
        assert!(hedge.delay() > Duration::from_secs(3));
    }
}
