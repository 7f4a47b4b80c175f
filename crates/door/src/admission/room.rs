//! One figure for how much more a node could take.

use std::time::Duration;

use tokio::time::Instant;
use windlass_base::Env;

/// The figure covers at least so long, however often it is asked for.
const SPAN: Duration = Duration::from_secs(5);

pub(super) struct Room {
    /// The last two readings that lie a span apart, the older first.
    readings: [Reading; 2],
}

#[derive(Clone, Copy)]
struct Reading {
    at: Instant,
    cpu_demand: Duration,
    shed: u64,
}

impl Room {
    pub fn new(env: &Env) -> Self {
        Self { readings: [Reading { at: Instant::now(), cpu_demand: env.cpu_demand(), shed: 0 }; 2] }
    }

    /// What is left of the cores or of the memory for requests, whichever is fuller. Nothing is while writes are `shed`,
    /// whatever they lack and at whichever node.
    pub fn percent(&mut self, env: &Env, shed: u64, memory_share: f64) -> usize {
        let now = Reading { at: Instant::now(), cpu_demand: env.cpu_demand(), shed };
        if now.at - self.readings[1].at >= SPAN {
            self.readings = [self.readings[1], now];
        }
        let then = self.readings[0];
        let cpu_share = (now.cpu_demand - then.cpu_demand).div_duration_f64(SPAN.max(now.at - then.at));
        if now.shed > then.shed { 0 } else { ((1.0 - cpu_share.max(memory_share)) * 100.0) as usize }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn no_room_is_left_for_a_span_after_a_write_was_shed() {
        let env = Env::seeded(0);
        let mut room = Room::new(&env);
        let mut figures = Vec::new();
        for shed in [0, 1, 1, 1, 1] {
            figures.push(room.percent(&env, shed, 0.25));
            tokio::time::sleep(SPAN / 2).await;
        }
        assert_eq!(figures, [75, 0, 0, 0, 75]);
    }
}
