//! The utility's senders. Each keeps a connection of its own to one node, as a client behind a balancer does. It picks
//! a node anew when that connection breaks or is closed, or the node is not ready.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until};

use super::{RETURNING_SHARE, Supply};
use crate::client::{Body, Nodes, WRITE_TIMEOUT};
use crate::data::Rng;
use crate::data::utility::{KINDS, Kind};
use crate::mix::writes::OPEN_SECONDS;
use crate::mix::{Class, LEAD, Run, background};

/// A request of backlog holds this many rounds of its group.
pub(super) const ROUNDS_PER_REPLAY: i64 = 5;
/// Backlogs are sent at the rate that brings the whole load to this many times the usual.
const CATCH_UP_LOAD: f64 = 3.0;
const BRIGHTWATER_POINTS_PER_SECOND: f64 = 3e6;

struct Sender {
    run: Arc<Run>,
    supply: Arc<Supply>,
    number: usize,
    client: Nodes,
    node: Mutex<Option<usize>>,
}

impl Run {
    pub(super) fn schedule_sender(
        self: &Arc<Self>,
        supply: &Arc<Supply>,
        number: usize,
        start: Instant,
        end: Instant,
    ) {
        let (run, least) = (self.clone(), least_connections(supply.data.kind));
        let client = if self.lacks_files {
            self.nodes.bounded_client(least, least)
        } else {
            self.nodes.another_client()
        };
        let sender = Arc::new(Sender { run, supply: supply.clone(), number, client, node: Mutex::default() });
        let (kind, measured) = (supply.data.kind, start + self.args.warm_up);
        if supply.returns(number) {
            // It ends by itself, since a request that is cut off would leave its rows in doubt.
            self.tasks.spawn(sender.clone().replay(measured, end));
        }
        // A fleet that sends in bursts begins one with the measurement.
        self.schedule(sender.send_live(if kind.is_bursty() { measured } else { start }, end));
    }
}

/// Enough for a sender to keep up while answers take 0.4 s.
pub(super) fn least_connections(kind: &Kind) -> usize {
    const ANSWER_NANOS: usize = 400_000_000;
    ANSWER_NANOS.div_ceil(kind.window as usize / kind.groups)
}

/// How many times as fast as its live rows a sender sends its backlog.
fn replay_speed() -> f64 {
    let usual = BRIGHTWATER_POINTS_PER_SECOND + KINDS.iter().map(Kind::points_per_second).sum::<f64>();
    let with_backlog: f64 = KINDS.iter().filter(|it| it.gap_rounds() > 0).map(Kind::points_per_second).sum();
    (CATCH_UP_LOAD - 1.0) * usual / (RETURNING_SHARE * with_backlog)
}

impl Sender {
    /// Each request's number, turn, group, and time from the first turn's start.
    fn requests(&self) -> impl Iterator<Item = (i64, i64, usize, Duration)> + use<> {
        let kind = self.supply.data.kind;
        let phase = Rng::new(self.run.fleet.shape.seed ^ kind.fields as u64, self.number as u64).unit();
        (0..).map(move |request: i64| {
            let (turn, group) = (request / kind.groups as i64, request as usize % kind.groups);
            let within = kind.window as f64 * (group as f64 + phase) / kind.groups as f64;
            (request, turn, group, Duration::from_nanos((turn * kind.round + within as i64) as u64))
        })
    }

    async fn send_live(self: Arc<Self>, start: Instant, end: Instant) {
        let kind = self.supply.data.kind;
        let apart = Duration::from_nanos(kind.window as u64) / kind.groups as u32;
        let open = (Duration::from_secs(OPEN_SECONDS as u64) + LEAD).div_duration_f64(apart) as usize;
        let turns = Arc::new(Semaphore::new(open.max(1)));
        for (request, round, group, after) in self.requests().take_while(|it| start + it.3 < end) {
            sleep_until(start + after - LEAD).await;
            let (turn, it) = (turns.clone().acquire_owned().await, self.clone());
            self.run.tasks.spawn(async move {
                let progress = &it.supply.live[it.number];
                progress.lock().sending(request);
                if it.send(Class::Write, group, round..round + 1, start + after).await {
                    progress.lock().acknowledge(request);
                }
                drop(turn);
            });
        }
    }

    /// One request at a time, as agents empty their buffers, so a cluster that refuses some slows it down.
    async fn replay(self: Arc<Self>, start: Instant, end: Instant) {
        for (request, turn, group, after) in self.requests() {
            let rounds = self.supply.backlog_rounds(turn..turn + 1);
            let due = (start + after.mul_f64(ROUNDS_PER_REPLAY as f64 / replay_speed())).max(Instant::now());
            if rounds.is_empty() || due >= end || self.run.stopped.is_cancelled() {
                return;
            }
            sleep_until(due - LEAD).await;
            if !self.send(Class::Backlog, group, rounds, due).await {
                return;
            }
            self.supply.replayed[self.number].store(request + 1, Relaxed);
        }
    }

    /// Whether it was acknowledged.
    async fn send(&self, class: Class, group: usize, rounds: Range<i64>, due: Instant) -> bool {
        let (supply, number) = (self.supply.clone(), self.number);
        let (body, points) = background::run(move || {
            let (data, mut lines) = (&supply.data, Vec::new());
            let write = |device| data.write(device, data.samples(rounds.clone()), &mut lines);
            let points: u64 = data.devices_of(number, group).map(write).sum();
            (if data.kind.is_gzipped { Body::gzip(&lines) } else { Body::plain(lines) }, points)
        })
        .await;
        let (run, database) = (&self.run, self.supply.data.kind.name);
        let pick = || {
            let mut kept = self.node.lock();
            kept.take_if(|node| !run.nodes.is_ready(*node));
            *kept.get_or_insert_with(|| run.nodes.pick())
        };
        let body = &body;
        let attempt = |node| async move {
            let outcome = self.client.write(node, database, body, WRITE_TIMEOUT).await;
            let is_broken = outcome.as_ref().is_err_and(|failure| failure.status.is_none());
            if self.client.was_sent_away() || is_broken {
                self.node.lock().take();
            }
            outcome
        };
        let outcome = run.request_at(pick, class, database, due, attempt).await;
        match &outcome {
            Ok(()) => run.recorder.saved(points, 0),
            Err(failure) => run.recorder.wrong(format!("a write to {database} ended in {failure}")),
        }
        outcome.is_ok()
    }
}
