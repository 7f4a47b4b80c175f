//! Writes that add columns, writes that do not, and queries, each on a fixed schedule.
//!
//! Latency counts from when a request was due, resends included. A fifth of the new columns are raced for
//! by three nodes, one of which has the wrong type: exactly one type must win. With a [`Race`], all of them are
//! raced for, by more nodes and with one type.

use std::fmt::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use windlass_load::client::{Body, Nodes, WRITE_TIMEOUT, rows};
use windlass_load::data::Rng;
use windlass_load::mix::{Latency, unix_now};

use crate::estate::Estate;

const RACED: f64 = 0.2;
/// Agents stamp lines as they gather them, and send them in a batch later.
const LINE_AGE: Duration = Duration::from_secs(5);
const FAILURES_SHOWN: usize = 12;
const PLAIN_FIELDS: usize = 20;
/// Each takes a socket. Further writes wait here, which counts in their latency.
const MAX_OPEN_WRITES: usize = 5000;
/// A write that has waited this long for a socket fails, so that a run which collapses still ends.
const MAX_QUEUED: Duration = Duration::from_secs(30);
const MAX_ATTEMPTS: usize = 10;
const RESEND_AFTER: Duration = Duration::from_millis(50);
/// In a race, writers behave as agents do: they wait as a refusal tells them to, and soon have newer data.
const RACERS_ATTEMPTS: usize = 3;
const RETRY_AFTER: Duration = Duration::from_secs(1);

#[derive(clap::Args, Clone, Copy)]
#[command(next_help_heading = "Traffic")]
pub struct Mix {
    /// New columns in each write that adds any
    #[arg(long, default_value_t = 20)]
    pub columns_per_write: usize,
    /// One-line writes a second that need no new schema
    #[arg(long, default_value_t = 200.0)]
    pub plain_writes: f64,
    /// Queries a second, of the table that gets the most new columns
    #[arg(long, default_value_t = 5.0)]
    pub queries: f64,
}

/// How many nodes are sent each group of new columns at once.
#[derive(clap::Args, Clone, Copy)]
pub struct Race {
    /// How many nodes most groups are sent through
    #[arg(long, default_value_t = 4)]
    racers: usize,
    /// One group in this many is sent through every node
    #[arg(long, default_value_t = 150, value_parser = clap::value_parser!(u64).range(1..))]
    everywhere_one_in: u64,
}

/// What happened in one stretch of traffic.
#[derive(Default)]
pub struct Tally {
    pub adding: Latency,
    pub plain: Latency,
    pub queries: Latency,
    pub columns: u64,
    /// Attempts that got no answer, or one that asks for a resend.
    pub resends: u64,
    /// What the first few of them got, and from which node.
    pub failures: Vec<String>,
    /// Racers that failed every attempt.
    pub abandoned: u64,
    /// The table and the first column of each raced group that was acknowledged.
    pub added: Vec<(usize, String)>,
    pub wrong: Vec<String>,
}

pub struct Traffic {
    pub nodes: Nodes,
    estate: Arc<Estate>,
    mix: Mix,
    race: Option<Race>,
    seed: u64,
    /// Numbers the requests, which makes their names and random draws distinct.
    requests: AtomicU64,
    /// For writes that are raced and for the others, so that a flood of the first does not queue the second here.
    open_writes: [Semaphore; 2],
    tally: Mutex<Tally>,
}

impl Traffic {
    pub fn new(nodes: Nodes, estate: Arc<Estate>, seed: u64, mix: Mix, race: Option<Race>) -> Arc<Self> {
        let (requests, tally) = (AtomicU64::new(0), Mutex::default());
        Arc::new(Self {
            nodes,
            estate,
            mix,
            race,
            seed,
            requests,
            tally,
            open_writes: [0; 2].map(|_| Semaphore::new(MAX_OPEN_WRITES)),
        })
    }

    /// Offers traffic with `rate` new columns a second for as long as `during` runs.
    pub async fn offer<T>(self: &Arc<Self>, rate: f64, during: impl Future<Output = T>) -> (Tally, T) {
        let (tasks, stop) = (TaskTracker::new(), CancellationToken::new());
        self.schedule(&tasks, &stop, rate / self.mix.columns_per_write as f64, Self::add_columns);
        self.schedule(&tasks, &stop, self.mix.plain_writes, Self::write_plainly);
        self.schedule(&tasks, &stop, self.mix.queries, Self::query);
        let outcome = during.await;
        stop.cancel();
        tasks.close();
        tasks.wait().await;
        (std::mem::take(&mut self.tally.lock()), outcome)
    }

    fn schedule<F: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        tasks: &TaskTracker,
        stop: &CancellationToken,
        per_second: f64,
        request: fn(Arc<Self>, u64, Instant) -> F,
    ) {
        let (traffic, spawner, start) = (self.clone(), tasks.clone(), Instant::now());
        tasks.spawn(stop.clone().run_until_cancelled_owned(async move {
            for count in (0u32..).take_while(|_| per_second > 0.0) {
                let due = start + Duration::from_secs_f64(f64::from(count) / per_second);
                sleep_until(due).await;
                spawner.spawn(request(traffic.clone(), traffic.requests.fetch_add(1, Relaxed), due));
            }
        }));
    }

    async fn race(&self, race: Race, number: u64, due: Instant) {
        let (mut rng, nodes) = (Rng::new(self.seed, number + 1), self.nodes.urls.len());
        let (table, count) = (self.estate.draw_from_half(&mut rng, true), self.mix.columns_per_write);
        let racers = if rng.chance(1.0 / race.everywhere_one_in as f64) { nodes } else { race.racers };
        let names: Vec<_> =
            (0..count).map(|index| format!("WTUR_New{}_{number}_{index}", self.seed)).collect();
        let mut order: Vec<_> = (0..nodes).collect();
        (0..racers.min(nodes)).for_each(|place| order.swap(place, place + rng.below(nodes - place)));
        let write = async |racer: usize| {
            let node = Some(order[racer % nodes]);
            let saved = self.write(node, table, racer as u64, names.iter().cloned(), "1.5").await;
            let mut tally = self.tally.lock();
            match saved {
                Ok(()) => tally.adding.record(due.elapsed()),
                Err(Some(status @ ..500)) => tally.wrong.push(format!("a racer got {status}")),
                Err(_) => tally.abandoned += 1,
            }
            saved.is_ok()
        };
        if join_all((0..racers).map(write)).await.contains(&true) {
            let mut tally = self.tally.lock();
            tally.columns += count as u64;
            tally.added.extend(names.into_iter().take(1).map(|name| (table, name)));
        }
    }

    async fn add_columns(self: Arc<Self>, number: u64, due: Instant) {
        if let Some(race) = self.race {
            return self.race(race, number, due).await;
        }
        let mut rng = Rng::new(self.seed, number + 1);
        let (table, count) = (self.estate.draw_table(&mut rng), self.mix.columns_per_write);
        let values = if rng.chance(RACED) { &["1.5", "2.5", "3i"][..] } else { &["1.5"] };
        let write = async |value: &&str| {
            let names = (0..count).map(|index| format!("WTUR_New{number}_{index}"));
            let saved = self.write(None, table, number, names, value).await;
            self.tally.lock().adding.record(due.elapsed());
            saved
        };
        let saved = join_all(values.iter().map(write)).await;
        let mut tally = self.tally.lock();
        match saved[..] {
            [Ok(())] | [Ok(()), Ok(()), Err(Some(400))] | [Err(Some(400)), Err(Some(400)), Ok(())] => {
                tally.columns += count as u64;
            }
            _ => tally.wrong.push(format!("writes of {values:?} to table {table} ended in {saved:?}")),
        }
    }

    async fn write_plainly(self: Arc<Self>, number: u64, due: Instant) {
        let rng = &mut Rng::new(self.seed, number + 1);
        let table = match self.race {
            Some(_) => self.estate.draw_from_half(rng, false),
            None => self.estate.draw_table(rng),
        };
        let names = (1..self.estate.width().min(PLAIN_FIELDS)).map(|index| self.estate.column(table, index));
        let saved = self.write(None, table, number, names, "1.5").await;
        let mut tally = self.tally.lock();
        tally.plain.record(due.elapsed());
        match saved {
            Err(None | Some(500..)) if self.race.is_some() => tally.abandoned += 1,
            Err(status) => tally.wrong.push(format!("a plain write ended in {status:?}")),
            Ok(()) => {}
        }
    }

    /// Reads the table that gets the most new columns.
    async fn query(self: Arc<Self>, _: u64, due: Instant) {
        let (field, table) = (self.estate.column(0, 1), self.estate.table(0));
        let sql =
            format!("SELECT \"{field}\" AS v FROM {table} WHERE device = 'd0' ORDER BY time DESC LIMIT 1");
        let mut failure = String::new();
        for _ in 0..MAX_ATTEMPTS {
            match self.nodes.query(self.nodes.pick(), &self.estate.database(0), &sql).await {
                Ok(result) if rows(&result).is_ok() => {
                    return self.tally.lock().queries.record(due.elapsed());
                }
                other => failure = format!("a query ended in {other:?}"),
            }
            self.tally.lock().resends += 1;
            sleep(RESEND_AFTER).await;
        }
        self.tally.lock().wrong.push(failure);
    }

    /// Writes one line to `node` or any other, again and again if need be. The error is the last status.
    async fn write(
        &self,
        mut node: Option<usize>,
        table: usize,
        number: u64,
        fields: impl Iterator<Item = String>,
        value: &str,
    ) -> Result<(), Option<u16>> {
        let mut line = format!("{},device=d{}", self.estate.table(table), number % 10);
        for (index, name) in fields.enumerate() {
            let _ = write!(line, "{}{name}={value}", if index == 0 { ' ' } else { ',' });
        }
        let _ = write!(line, " {}", (unix_now() - LINE_AGE).as_nanos());
        let _open = timeout(MAX_QUEUED, self.open_writes[usize::from(node.is_some())].acquire())
            .await
            .map_err(|_| None)?;
        let (body, database, mut status) = (Body::plain(line), self.estate.database(table), None);
        let (attempts, pause) =
            self.race.map_or((MAX_ATTEMPTS, RESEND_AFTER), |_| (RACERS_ATTEMPTS, RETRY_AFTER));
        for _ in 0..attempts {
            let node = node.take().unwrap_or_else(|| self.nodes.pick());
            let asked = match self.nodes.write(node, &database, &body, WRITE_TIMEOUT).await {
                Ok(()) => return Ok(()),
                Err(failure) if failure.is_final() => return Err(failure.status),
                Err(failure) => {
                    let failures = &mut self.tally.lock().failures;
                    failures.extend(
                        (failures.len() < FAILURES_SHOWN)
                            .then(|| format!("{}: {failure}", self.nodes.urls[node])),
                    );
                    status = failure.status;
                    failure.retry_after
                }
            };
            self.tally.lock().resends += 1;
            sleep(asked.unwrap_or_default().max(pause)).await;
        }
        Err(status)
    }
}

/// The median, the 99th percentile and the slowest.
pub fn spread(latency: &Latency) -> String {
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|quantile| latency.millis(quantile));
    format!("p50 {p50:.1} ms, p99 {p99:.1} ms, slowest {max:.0} ms, of {}", latency.count())
}
