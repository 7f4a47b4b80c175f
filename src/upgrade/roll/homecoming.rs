//! How long a roll waits for restarted nodes to get their shards back. Until then their stand-ins carry two loads, and the
//! next drain would give them a third.

use tokio::time::Instant;

use crate::upgrade::restart::Patience;

pub struct Homecoming {
    patience: Patience,
    began: Instant,
    /// The fewest shards that have been due, and since when.
    fewest: (usize, Instant),
}

impl Homecoming {
    pub fn new(patience: Patience) -> Self {
        Self { patience, began: Instant::now(), fewest: (usize::MAX, Instant::now()) }
    }

    /// Whether to wait on, with so many shards `due`. A cluster that cannot move them may need the rest of the roll for its cure.
    pub fn goes_on(&mut self, due: usize) -> bool {
        if due < self.fewest.0 {
            self.fewest = (due, Instant::now());
        }
        let is_late =
            self.fewest.1.elapsed() > self.patience.start || self.began.elapsed() > self.patience.whole;
        if due > 0 && is_late {
            println!("going on, although {due} shards have yet to return to their nodes");
        }
        due > 0 && !is_late
    }
}

#[tokio::test(start_paused = true)]
async fn it_lasts_while_shards_keep_coming_and_no_longer_than_a_step_may() {
    use std::time::Duration;
    let patience = Patience { whole: Duration::from_secs(300), start: Duration::from_secs(40) };
    let waited = async |due: fn(usize) -> usize| {
        let (mut homecoming, mut seconds) = (Homecoming::new(patience), 0);
        while homecoming.goes_on(due(seconds)) {
            tokio::time::sleep(Duration::from_secs(1)).await;
            seconds += 1;
        }
        seconds
    };
    assert_eq!([waited(|_| 0).await, waited(|second| 3 - second / 30).await], [0, 90]);
    assert_eq!([waited(|_| 5).await, waited(|second| 1000 - second).await], [41, 301]);
}
