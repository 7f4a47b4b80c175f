//! Who stood still, and why: evidence for whoever has to explain a late answer. No rule depends on it.
//!
//! A thread that only sleeps shows stalls of the whole machine, and a task that only sleeps shows those of the
//! checker's clients. A process that is slow to answer `/health` has its threads looked up in `/proc`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use windlass_harness::{Cluster, Process};

use crate::event::Event;
use crate::history::History;

const TICK: Duration = Duration::from_millis(50);
const NOTICEABLE: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
const KERNEL_FRAMES: usize = 6;

/// Records stalls for as long as it is polled.
pub async fn watch(cluster: Arc<Cluster>, history: Arc<History>) {
    let record = |history: &History, who: &str, took: Duration| {
        if took > NOTICEABLE {
            history.record(Event::Stalled { who: who.into(), millis: millis(took), seen: String::new() });
        }
    };
    let weak = Arc::downgrade(&history);
    std::thread::spawn(move || {
        loop {
            let start = Instant::now();
            std::thread::sleep(TICK);
            let Some(history) = weak.upgrade() else { return };
            record(&history, "the machine", start.elapsed());
        }
    });
    let clients = async {
        loop {
            let start = Instant::now();
            sleep(TICK).await;
            record(&history, "the checker", start.elapsed());
        }
    };
    let processes = cluster.processes();
    tokio::join!(clients, join_all(processes.iter().map(|process| probe(&cluster, process, &history))));
}

async fn probe(cluster: &Cluster, process: &Process, history: &History) {
    loop {
        sleep(2 * TICK).await;
        let request = cluster.client().get(format!("{}/health", process.url)).timeout(PROBE_TIMEOUT).send();
        let (start, mut answer, mut threads) = (Instant::now(), Box::pin(request), Threads::default());
        // The checker's own copy of the ID: the pid file's lock must be left to a process that is starting.
        let pid = || cluster.process(&process.name).map_or(0, |process| process.pid);
        while timeout(NOTICEABLE, &mut answer).await.is_err() {
            threads.sample(pid());
        }
        if !threads.times.is_empty() && !threads.paused {
            let (who, millis) = (process.name.clone(), millis(start.elapsed()));
            // The kernel counts a wait for a core only once it is over.
            threads.sample(pid());
            history.record(Event::Stalled { who, millis, seen: threads.describe() });
        }
    }
}

fn millis(duration: Duration) -> u64 {
    duration.as_millis() as u64
}

/// What the threads of one process did during one stall.
#[derive(Default)]
struct Threads {
    /// By a signal of the checker.
    paused: bool,
    /// Threads that were neither idle nor waiting for a lock.
    states: BTreeSet<String>,
    /// Nanoseconds on a core and in the queue for one, at each thread's first sample and at its last.
    times: BTreeMap<String, ([u64; 2], [u64; 2])>,
}

impl Threads {
    fn sample(&mut self, pid: u32) {
        for thread in std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten() {
            let read = |file| std::fs::read_to_string(thread.path().join(file)).unwrap_or_default();
            let (stat, name, stack) = (read("stat"), read("comm"), read("stack"));
            let state = stat.rsplit_once(") ").and_then(|(_, rest)| rest.chars().next()).unwrap_or('?');
            self.paused |= state == 'T';
            let frames = stack.lines().filter_map(|line| line.split([' ', '+']).nth(1));
            let frames = frames.take(KERNEL_FRAMES).collect::<Vec<_>>().join(" < ");
            if state != 'S' || !["futex", "epoll", "ep_poll"].iter().any(|idle| frames.contains(idle)) {
                self.states.insert(format!("{} {state} {frames}", name.trim()));
            }
            let schedule = read("schedstat");
            let mut numbers = schedule.split(' ').map(|number| number.parse().unwrap_or(0));
            let times = [(); 2].map(|()| numbers.next().unwrap_or(0));
            self.times.entry(thread.file_name().display().to_string()).or_insert((times, times)).1 = times;
        }
    }

    fn describe(&self) -> String {
        let most = |kind: usize| {
            let spent = self.times.values().map(|(first, last)| last[kind].saturating_sub(first[kind]));
            spent.max().unwrap_or(0) / 1_000_000
        };
        format!(
            "a thread ran {} ms at most, and queued {} ms for a core; {:?}",
            most(0),
            most(1),
            self.states
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[cfg(target_os = "linux")]
    fn a_thread_that_runs_is_seen() {
        let mut threads = Threads::default();
        threads.sample(std::process::id());
        assert!(!threads.paused && threads.describe().contains(" R "), "{}", threads.describe());
    }
}
