//! When a sender is asked to connect anew, so that senders spread out over the nodes.
//!
//! A client behind DNS or a balancer stays with its node for as long as its connection lasts. Those that leave a node
//! in a roll or an outage would never come back to it. So once a node has come on duty, each older connection is closed
//! after one of its writes, at a random moment. That deals all of them anew, which is even whichever way they pick a node,
//! and needs no word from the other nodes.

use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use windlass_base::{Env, HashSet, Incarnation};
use windlass_node::Node;

/// When connections are closed after a node has come. A balancer must first see that it is ready.
const AFTER_ARRIVAL: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(20);
/// And in any case, for what the cluster does not see: a balancer that is slower, or a cut between clients and a zone.
const AFTER_OPENING: Range<Duration> = Duration::from_secs(10 * 60)..Duration::from_secs(20 * 60);
const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Spread(Mutex<Duty>);

#[derive(Default)]
struct Duty {
    members: HashSet<Incarnation>,
    /// When they were last looked at.
    seen: Option<Instant>,
    /// The last moment before the latest of them came.
    arrival: Option<Instant>,
}

/// How long one connection stays.
pub struct Stay {
    opened: Instant,
    /// Its place in each range of times, from 0 to 1.
    lot: f64,
    ends: Instant,
}

impl Stay {
    pub fn begin(env: &Env) -> Self {
        let (opened, lot) = (Instant::now(), env.random() as f64 / u64::MAX as f64);
        Self { opened, lot, ends: opened + within(AFTER_OPENING, lot) }
    }
}

fn within(Range { start, end }: Range<Duration>, lot: f64) -> Duration {
    start + (end - start).mul_f64(lot)
}

impl Spread {
    /// Whether the connection should be closed after the write that is being answered.
    pub fn is_over(&self, stay: &mut Stay) -> bool {
        if let Some(arrival) = self.0.lock().arrival.filter(|&arrival| stay.opened < arrival) {
            stay.ends = stay.ends.min(arrival + LOOK_EVERY + within(AFTER_ARRIVAL, stay.lot));
        }
        Instant::now() >= stay.ends
    }

    /// Notices the nodes that come on duty, for as long as it is polled.
    pub async fn watch(&self, env: &Env, node: &Node) -> Infallible {
        let mut noted = None;
        loop {
            if let Some(catalog) = node.session().map(|session| session.log.current()) {
                let topology = (catalog.cluster(), catalog.topology_sequence());
                if noted.replace(topology) == Some(topology) {
                    self.0.lock().seen = Some(Instant::now());
                } else {
                    self.note(catalog.members().filter(|it| catalog.is_on_duty(it)).map(|it| it.incarnation));
                }
            }
            env.doze(LOOK_EVERY).await;
        }
    }

    fn note(&self, members: impl Iterator<Item = Incarnation>) {
        let (mut duty, members) = (self.0.lock(), HashSet::from_iter(members));
        let arrival = if members.is_subset(&duty.members) { duty.arrival } else { duty.seen };
        *duty = Duty { members, seen: Some(Instant::now()), arrival };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODES: usize = 6;
    const SENDERS: usize = 6000;

    /// Senders that write each second, and pick a running node at random whenever their connection is closed.
    struct Fleet {
        env: Env,
        spread: Spread,
        members: [Option<Incarnation>; NODES],
        senders: Vec<(usize, Stay)>,
    }

    impl Fleet {
        fn new() -> Self {
            let env = Env::seeded(0);
            let senders = (0..SENDERS).map(|number| (number % NODES, Stay::begin(&env))).collect();
            let members = std::array::from_fn(|node| Some(Incarnation(node as u64 + 1)));
            Self { env, spread: Spread::default(), members, senders }
        }

        /// Returns the most that connected anew in one second.
        async fn run(&mut self, seconds: u32) -> usize {
            let (up, mut most) = (Vec::from_iter((0..NODES).filter(|&it| self.members[it].is_some())), 0);
            for _ in 0..seconds {
                tokio::time::sleep(LOOK_EVERY).await;
                self.spread.note(self.members.into_iter().flatten());
                let mut moved = 0;
                for (node, stay) in &mut self.senders {
                    if !up.contains(node) || self.spread.is_over(stay) {
                        (*node, *stay) = (up[self.env.random() as usize % up.len()], Stay::begin(&self.env));
                        moved += 1;
                    }
                }
                most = most.max(moved);
            }
            most
        }

        fn counts(&self) -> [usize; NODES] {
            std::array::from_fn(|node| self.senders.iter().filter(|it| it.0 == node).count())
        }

        fn assert_even(&self) {
            assert!(self.counts().iter().all(|count| (850..1150).contains(count)), "{:?}", self.counts());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn no_node_collects_senders_in_a_roll_and_all_are_even_after_it() {
        let mut fleet = Fleet::new();
        assert_eq!(fleet.run(60).await, 0);
        for node in 0..NODES {
            fleet.members[node] = None;
            fleet.run(4).await;
            assert!(fleet.counts().iter().all(|&count| count < 1450), "{:?}", fleet.counts());
            fleet.members[node] = Some(Incarnation(node as u64 + 10));
            fleet.run(14).await;
        }
        fleet.run(8).await;
        fleet.assert_even();
        assert_eq!(fleet.run(60).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_zone_that_returns_gets_its_share_a_few_at_a_time() {
        let mut fleet = Fleet::new();
        let members = fleet.members;
        fleet.members[..2].fill(None);
        fleet.run(40).await;
        fleet.members = members;
        assert!(fleet.run(22).await < SENDERS / 12);
        fleet.assert_even();
    }

    #[tokio::test(start_paused = true)]
    async fn senders_spread_out_in_the_end_whatever_has_gathered_them() {
        let mut fleet = Fleet::new();
        fleet.senders.iter_mut().for_each(|(node, _)| *node = 0);
        assert!(fleet.run(20 * 60).await < SENDERS / 100);
        fleet.assert_even();
    }
}
