//! Agents that each send batches for a few devices, and resend what fails, as Telegraf does.
//!
//! Their lines are pieced together from readings that were spelled out beforehand. Five times a cluster's
//! capacity would otherwise take more cores to offer than the cluster has.

use std::io::Write;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::timeline::Timeline;
use crate::client::{Body, Nodes, WRITE_TIMEOUT, rows};
use crate::data::{PEER_FIELDS, PeerData, Rng, SECOND, Zipf};
use crate::mix::unix_now;

const DEVICES: u64 = 20;
const DATABASES: usize = 20;
const TABLES: usize = 10;
/// The readings of so many devices and samples are shared by all.
const WALKS: usize = 64;
const WALK_LENGTH: usize = 256;
const FIRST_PAUSE: Duration = Duration::from_millis(100);
/// How long the cluster has to answer for what it was sent, once the load has ended.
const AUDIT_PATIENCE: Duration = Duration::from_secs(120);

/// For each sample and walk, the fields of a line.
static READINGS: LazyLock<Vec<Vec<String>>> = LazyLock::new(|| {
    let data = PeerData::new(unix_now().as_secs(), WALKS, 1, 0);
    let mut batch = data.batches().remove(0);
    let sample = |_| {
        let mut text = Vec::new();
        data.write_next(&mut batch, &mut text);
        let fields = |line: &str| line.split(' ').nth(1).expect("a line has fields").to_owned();
        String::from_utf8_lossy(&text).lines().map(fields).collect()
    };
    (0..WALK_LENGTH).map(sample).collect()
});

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Layout {
    /// Batches of 200 lines, for 20 databases of 10 tables, both of Zipf sizes.
    Uneven,
    /// The same for one table.
    OneTable,
    /// Batches of 1,000 lines, for 10 tables of one database.
    Backfill,
    /// Batches of 20 lines, for one table.
    Small,
}

struct Agent {
    database: String,
    table: usize,
    /// The number of the first batch that has not been acknowledged. It is locked while that is being sent.
    next: Mutex<u64>,
}

pub(super) struct Agents {
    nodes: Arc<Nodes>,
    agents: Vec<Agent>,
    /// How many lines a batch has for each device.
    samples: u64,
    is_impatient: bool,
    acknowledged: AtomicU64,
    turns: AtomicUsize,
}

impl Agents {
    pub fn new(nodes: Arc<Nodes>, name: &str, layout: Layout, count: usize, is_impatient: bool) -> Arc<Self> {
        let (databases, tables, samples) = match layout {
            Layout::Uneven => (DATABASES, TABLES, 10),
            Layout::OneTable => (1, 1, 10),
            Layout::Backfill => (1, TABLES, 50),
            Layout::Small => (1, 1, 1),
        };
        let (databases, tables, mut rng) = (Zipf::new(databases), Zipf::new(tables), Rng::new(1, 0));
        let agent = |_| Agent {
            database: format!("{name}_{}", databases.draw(&mut rng)),
            table: tables.draw(&mut rng),
            next: Mutex::new(0),
        };
        let agents = (0..count).map(agent).collect();
        Arc::new(Self { nodes, agents, samples, is_impatient, acknowledged: 0.into(), turns: 0.into() })
    }

    /// Where the first agent writes.
    pub fn first_table(&self) -> (&str, String) {
        (&self.agents[0].database, format!("t{}", self.agents[0].table))
    }

    pub fn batch_points(&self) -> u64 {
        DEVICES * self.samples * PEER_FIELDS as u64
    }

    /// How many have been acknowledged.
    pub fn points(&self) -> u64 {
        self.acknowledged.load(Relaxed) * self.batch_points()
    }

    /// Creates every table, by one batch each.
    pub async fn introduce(&self) -> Result<()> {
        let (timeline, mut firsts) = (Timeline::begin(), Vec::from_iter(0..self.agents.len()));
        let table = |agent: &usize| (&self.agents[*agent].database, self.agents[*agent].table);
        firsts.sort_by_key(table);
        firsts.dedup_by_key(|agent| table(agent));
        let all = stream::iter(firsts)
            .for_each_concurrent(8, |agent| self.deliver(agent, Instant::now(), Duration::MAX, &timeline));
        timeout_at(timeline.start + AUDIT_PATIENCE, all).await.context("the tables could not be created")
    }

    /// Sends for the agents in turn on some connections, each as soon as it has its answer.
    pub async fn saturate(self: &Arc<Self>, connections: usize, duration: Duration) -> Arc<Timeline> {
        self.run_for(connections, duration, async |agents, _, timeline| {
            loop {
                let agent = agents.turns.fetch_add(1, Relaxed) % agents.agents.len();
                agents.deliver(agent, Instant::now(), Duration::MAX, &timeline).await;
            }
        })
        .await
    }

    /// Has batches fall due at `rate` points a second. An agent that is behind sends its backlog without a pause.
    pub async fn offer(self: &Arc<Self>, rate: f64, duration: Duration) -> Arc<Timeline> {
        let gap = Duration::from_secs_f64(self.batch_points() as f64 / rate);
        self.run_for(self.agents.len(), duration, move |agents, agent, timeline| async move {
            for turn in (agent as u32..).step_by(agents.agents.len()) {
                let due = timeline.start + gap * turn;
                sleep_until(due).await;
                agents.deliver(agent, due, gap * agents.agents.len() as u32, &timeline).await;
            }
        })
        .await
    }

    async fn run_for<F: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        clients: usize,
        duration: Duration,
        client: impl Fn(Arc<Self>, usize, Arc<Timeline>) -> F,
    ) -> Arc<Timeline> {
        let timeline = Timeline::begin();
        let mut running =
            JoinSet::from_iter((0..clients).map(|number| client(self.clone(), number, timeline.clone())));
        sleep_until(timeline.start + duration).await;
        running.shutdown().await;
        timeline
    }

    /// Sends an agent's next batch until it is acknowledged. Whatever it is told, it tries again when the next
    /// falls due after a `period`, so that refusals do not lower the load.
    async fn deliver(&self, agent: usize, due: Instant, period: Duration, timeline: &Timeline) {
        let mut pause = FIRST_PAUSE;
        while let Err(retry_after) = self.attempt(agent, due, timeline).await {
            let jitter = 0.5 + Rng::new(unix_now().as_nanos() as u64, agent as u64).unit();
            let asked = retry_after.filter(|_| !self.is_impatient).unwrap_or(pause.mul_f64(jitter));
            sleep(if asked > period { period.mul_f64(jitter) } else { asked }).await;
            pause = WRITE_TIMEOUT.min(pause * 2);
        }
    }

    /// Sends it once. A failure gives the `Retry-After`, if there was one.
    pub async fn attempt(
        &self,
        agent: usize,
        due: Instant,
        timeline: &Timeline,
    ) -> Result<(), Option<Duration>> {
        let mut next = self.agents[agent].next.lock().await;
        let (body, sent) = (self.body(agent, *next), Instant::now());
        let outcome =
            self.nodes.write(self.nodes.pick(), &self.agents[agent].database, &body, WRITE_TIMEOUT).await;
        outcome
            .inspect_err(|failure| timeline.failed(sent, failure))
            .map_err(|failure| failure.retry_after)?;
        *next += 1;
        self.acknowledged.fetch_add(1, Relaxed);
        timeline.succeeded(due);
        Ok(())
    }

    fn body(&self, agent: usize, batch: u64) -> Body {
        const ORIGIN: u64 = 1_700_000_000;
        let mut text = Vec::with_capacity((DEVICES * self.samples) as usize * 1000);
        for sample in batch * self.samples..(batch + 1) * self.samples {
            // There and back, so that a walk has no jump.
            let step = (sample as usize % (2 * WALK_LENGTH - 2)).abs_diff(WALK_LENGTH - 1);
            let (table, time) = (self.agents[agent].table, (ORIGIN + 10 * sample) * SECOND as u64);
            for device in (agent as u64 * DEVICES..).take(DEVICES as usize) {
                let fields = &READINGS[step][device as usize % WALKS];
                writeln!(text, "t{table},device=d{device},site=s{agent} {fields} {time}")
                    .expect("a vector takes any text");
            }
        }
        Body::plain(text)
    }

    /// Checks that each table has every acknowledged line, and at most one batch more for each of its agents.
    pub async fn audit(&self) -> Result<()> {
        let mut tables = std::collections::BTreeMap::<_, (u64, u64)>::new();
        for agent in &self.agents {
            let (lines, (least, most)) =
                (DEVICES * self.samples, tables.entry((&agent.database, agent.table)).or_default());
            let batches = *agent.next.lock().await;
            (*least, *most) = (*least + batches * lines, *most + (batches + 1) * lines);
        }
        let deadline = Instant::now() + AUDIT_PATIENCE;
        let check = async |((database, table), (least, most)): ((&String, usize), (u64, u64))| {
            let sql = format!("SELECT count(sensor_00) AS n FROM t{table}");
            let answer = loop {
                match self.nodes.query(self.nodes.pick(), database, &sql).await {
                    Err(failure) if !failure.is_final() && Instant::now() < deadline => {
                        sleep(FIRST_PAUSE).await
                    }
                    answer => break answer.with_context(|| format!("cannot count {database}.t{table}"))?,
                }
            };
            let found = rows(&answer)?.first().and_then(|row| row.get("n")?.as_u64()).unwrap_or(0);
            ensure!(
                (least..=most).contains(&found),
                "WRONG: {database}.t{table} has {found} lines of {least} acknowledged"
            );
            Ok(())
        };
        stream::iter(tables).map(check).buffer_unordered(8).try_collect().await
    }
}
