//! One owner's WAL as a queue in virtual time, under the product's policy and its rivals.
//!
//! Objects settle in order, each after a put and a read of the catalog tail. Store latencies are uniform
//! within half of their mean. Run with `cargo run --release`.

#[allow(dead_code)]
#[path = "../../../crates/stream/src/config.rs"]
mod config;
#[path = "../../../crates/stream/src/pace.rs"]
mod pace;

use std::collections::VecDeque;
use std::time::Duration;

use config::PutBudget;
use pace::{Pace, Pacing};
use tokio::time::Instant;

const STEP: f64 = 0.0001;
const WARM_UP: f64 = 60.0;
const SECONDS: f64 = 600.0;
const MAX_IN_FLIGHT: usize = 8;
/// S3 Standard's price of a put and a get, for one of each a second on 150 nodes for 30 days.
const MONTHLY_DOLLARS: f64 = (5e-6 + 4e-7) * 150.0 * 30.0 * 86_400.0;

#[derive(Clone, Copy, Debug)]
enum Policy {
    /// Put whenever anything waits.
    AtOnce,
    /// Group commit: put when the last put is done.
    OneAtATime,
    /// Put at each multiple of this many milliseconds.
    Tick(u32),
    /// Puts begin at least this many milliseconds apart.
    Spaced(u32),
    /// The product's, with this linger in milliseconds and this budget.
    Paced(u64, PutBudget),
}

#[derive(Clone, Copy)]
enum Writers {
    /// Requests a second, at random.
    Open(f64),
    /// Clients that each send again half a millisecond after their answer.
    Closed(usize),
}

struct Object {
    arrivals: Vec<f64>,
    done: f64,
}

/// Returns puts a second, and the median and 99th percentile of the wait in milliseconds.
fn run(policy: Policy, writers: Writers, (put, get): (f64, f64)) -> (f64, f64, f64) {
    let mut state = 0x9e37_79b9_7f4a_7c15_u64;
    let mut uniform = move || {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (state >> 11) as f64 / (1u64 << 53) as f64
    };
    let origin = Instant::now();
    let at = |seconds: f64| origin + Duration::from_secs_f64(seconds);
    let (linger, budget) = match policy {
        Policy::Paced(linger, budget) => (Duration::from_millis(linger), budget),
        _ => (Duration::ZERO, PutBudget::Unlimited),
    };
    let mut pace = Pace::new(Pacing { linger, budget, billed_puts: 1.7, billed_full_bytes: 1 << 20 }, origin);
    pace.is_billed = put > 0.015;
    let mut coming: VecDeque<f64> = match writers {
        Writers::Open(_) => [0.0].into(),
        Writers::Closed(clients) => (0..clients).map(|client| client as f64 * 0.001).collect(),
    };
    let (mut queue, mut in_flight, mut waits) = (Vec::new(), VecDeque::<Object>::new(), Vec::new());
    let (mut puts, mut last_put) = (0.0, f64::MIN);
    for step in 0..((WARM_UP + SECONDS) / STEP) as u64 {
        let now = step as f64 * STEP;
        while let Some(arrival) = coming.pop_front_if(|arrival| *arrival <= now) {
            queue.push(arrival);
            if let Writers::Open(rate) = writers {
                coming.push_back(arrival - (1.0 - uniform()).ln() / rate);
            }
        }
        while let Some(object) = in_flight.pop_front_if(|object| object.done <= now) {
            let alone = in_flight.is_empty() && queue.is_empty();
            pace.settled(object.arrivals.len(), alone);
            for (index, arrival) in object.arrivals.into_iter().enumerate() {
                waits.extend((now >= WARM_UP).then_some((now - arrival) * 1000.0));
                if let Writers::Closed(_) = writers {
                    coming.push_back(now + 0.0005 + index as f64 * STEP);
                }
            }
        }
        let due = || match policy {
            Policy::AtOnce => true,
            Policy::OneAtATime => in_flight.is_empty(),
            Policy::Tick(millis) => step % (u64::from(millis) * 10) == 0,
            Policy::Spaced(millis) => now - last_put >= f64::from(millis) / 1000.0,
            Policy::Paced(..) => pace.due(at(now), queue.len(), 0, at(queue[0])) <= at(now),
        };
        if !queue.is_empty() && in_flight.len() < MAX_IN_FLIGHT && due() {
            pace.began(at(now));
            let done = now + put * (0.5 + uniform()) + get * (0.5 + uniform());
            in_flight.push_back(Object { arrivals: std::mem::take(&mut queue), done });
            (puts, last_put) = (puts + f64::from(now >= WARM_UP), now);
        }
    }
    waits.sort_by(f64::total_cmp);
    (puts / SECONDS, waits[waits.len() / 2], waits[waits.len() * 99 / 100])
}

fn main() {
    use {Policy::*, PutBudget::*};
    let paced = |linger| Paced(linger, Automatic);
    println!("A nearby store (put 2.5 ms, get 0.5 ms): puts a second, p50 and p99 in ms");
    println!("| Policy | 1 client | 16 clients | 200 requests a second |");
    for policy in [AtOnce, OneAtATime, Tick(40), Spaced(40), paced(10), paced(20), paced(40), paced(60)] {
        let cells = [Writers::Closed(1), Writers::Closed(16), Writers::Open(200.0)].map(|writers| {
            let (puts, p50, p99) = run(policy, writers, (0.0025, 0.0005));
            format!("{puts:.0}, {p50:.1}, {p99:.1}")
        });
        println!("| {policy:?} | {} |", cells.join(" | "));
    }
    println!("\nS3 (put 50 ms, get 15 ms), 10 requests a second at each of 150 nodes");
    println!("| Policy | Puts a second | p50 ms | p99 ms | Dollars a month |");
    let budgets = [4.0, 2.5, 1.9, 1.7, 1.5, 1.0].map(|per_second| Paced(40, PerSecond(per_second)));
    for policy in [AtOnce, OneAtATime, Tick(500), Paced(40, Unlimited)].into_iter().chain(budgets) {
        let (puts, p50, p99) = run(policy, Writers::Open(10.0), (0.05, 0.015));
        println!("| {policy:?} | {puts:.1} | {p50:.0} | {p99:.0} | {:.0} |", puts * MONTHLY_DOLLARS);
    }
}
