//! The checker's clients. They never retry on the quiet: every attempt is an event with its own answer.

mod churn;
mod contest;
mod coverage;
mod derived;
mod erase;
mod feeds;
mod restores;
mod rollups;
mod wire;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde_json::{Value as Json, json};
use tokio::time::{MissedTickBehavior, interval};
use tokio_util::task::TaskTracker;
use windlass_load::client::{Failure, Nodes, QUERY_TIMEOUT, rows, send};
use windlass_load::data::{Rng, hash};

pub use self::erase::Erasure;
use self::wire::{exchange, line_text, select};
use crate::event::{Answer, Call, Consumer, Event, Line, LineId, Outcome, Time, View};
use crate::history::History;
use crate::keys::{HOT_SLOTS, Table, database_name};

/// The newest databases take nearly all requests.
const DATABASES_IN_USE: u8 = 4;
const RETIRED_SHARE: f64 = 0.03;
const VIEW_INTERVAL: Duration = Duration::from_millis(100);
const VIEW_TIMEOUT: Duration = Duration::from_secs(2);
/// The share of requests that ignore readiness. A node that is cut off must not answer wrongly either.
const BLIND_SHARE: f64 = 0.15;
const TOKEN_PATH: &str = "/api/v3/configure/token";
const MOST_LINES: usize = 8;
const RECENT_SLOTS: u32 = 400;

/// One request's lines.
#[derive(Clone)]
pub struct Batch {
    database: u8,
    lines: Vec<Line>,
    all_or_nothing: bool,
}

pub struct Workload {
    pub nodes: Nodes,
    pub history: Arc<History>,
    /// The requests in flight.
    pub tasks: TaskTracker,
    /// Whether a round may give `retain --now` under a rollup. One that does keeps this locked.
    pub may_divide_buckets: tokio::sync::RwLock<bool>,
    /// The same nodes, reached with a scoped token.
    scoped: OnceLock<Nodes>,
    rng: Mutex<Rng>,
    next_id: AtomicU64,
    rounds: Mutex<erase::Rounds>,
    cursors: Mutex<BTreeMap<Consumer, String>>,
    /// How many databases have been opened.
    databases: AtomicU8,
    next_slot: [AtomicU32; u8::MAX as usize],
}

impl Workload {
    pub fn new(nodes: Nodes, history: Arc<History>, seed: u64) -> Arc<Self> {
        let (rng, next_slot) = (Mutex::new(Rng::new(seed, 100)), std::array::from_fn(|_| HOT_SLOTS.into()));
        Arc::new(Self {
            nodes,
            history,
            tasks: TaskTracker::new(),
            may_divide_buckets: true.into(),
            scoped: OnceLock::new(),
            rng,
            next_id: 1.into(),
            rounds: Mutex::default(),
            cursors: Mutex::default(),
            databases: 0.into(),
            next_slot,
        })
    }

    /// Offers `rate` writes a second, half as many queries, and polls the catalog, until dropped.
    pub async fn offer(self: Arc<Self>, rate: f64) {
        let every = async |period: Duration, act: &(dyn Fn() + Sync)| {
            let mut ticks = interval(period);
            ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
            loop {
                ticks.tick().await;
                act();
            }
        };
        let (write, read) = (|| self.start_write(self.choose_node()), || self.start_read(self.choose_node()));
        let view = || {
            let (this, node) = (self.clone(), self.rng.lock().below(self.nodes.urls.len()));
            self.tasks.spawn(async move { this.view(node).await });
        };
        let period = Duration::from_secs_f64(1.0 / rate);
        tokio::join!(
            self.nodes.watch_readiness(),
            self.open_databases(),
            self.heat_tables(),
            self.erase_in_rounds(),
            self.erase_in_rounds(),
            self.revisit_rounds(),
            self.erase_beside_writes(),
            self.rename_under_writes(),
            self.check_derived_queries(),
            self.watch_coverage(),
            self.restore_the_past(),
            self.follow_feeds(),
            every(period, &write),
            every(period * 2, &read),
            every(VIEW_INTERVAL, &view)
        );
    }

    /// From now on half of the recorded requests carry a scoped token, which nodes must look up in the store.
    /// Release 0.1.0 has none, and goes on without.
    pub async fn adopt_scoped_token(&self) -> Result<()> {
        let permissions = json!([{ "resource_names": ["*"], "actions": ["read", "write"] }]);
        match self.issue_token(self.nodes.pick(), "recorded", permissions).await {
            Ok(holder) => _ = self.scoped.set(holder),
            Err(refusal) if refusal.status == Some(404) => {
                self.history.note("this release has no scoped tokens")
            }
            Err(failure) => return Err(failure).context("cannot create a token"),
        }
        Ok(())
    }

    async fn issue_token(&self, node: usize, name: &str, permissions: Json) -> Result<Nodes, Failure> {
        let body = json!({ "token_name": name, "permissions": permissions });
        let issued = send(self.nodes.post(node, TOKEN_PATH).json(&body).timeout(QUERY_TIMEOUT), 201).await?;
        let issued: Json = serde_json::from_slice(&issued).unwrap_or_default();
        Ok(Nodes::new(self.nodes.urls.clone(), issued["token"].as_str().unwrap_or_default()))
    }

    fn client(&self, call: Call) -> &Nodes {
        self.scoped.get().filter(|_| call.scoped).unwrap_or(&self.nodes)
    }

    /// Puts writes, new columns and queries in flight at one node, for a fault to land among.
    pub fn burst(self: &Arc<Self>, node: usize) {
        for _ in 0..16 {
            self.start_write((node, false));
            self.start_read((node, false));
            let (this, batch) =
                (self.clone(), self.fresh_batch(self.choose_database(&mut self.rng.lock()), true));
            self.tasks.spawn(async move { this.write(this.call(node, false), &batch).await });
        }
    }

    /// Whether a node can write to every database and read all its current tables.
    pub async fn serves(&self, node: usize) -> bool {
        let probe =
            async |database| self.takes_write(node, database).await & self.answers(node, database).await;
        futures::future::join_all(self.in_use().map(probe)).await.into_iter().all(|served| served)
    }

    pub async fn takes_write(&self, node: usize, database: u8) -> bool {
        is_saved(&self.write(self.call(node, false), &self.fresh_batch(database, true)).await)
    }

    /// Whether a node can read all of a database's current tables.
    pub async fn answers(&self, node: usize, database: u8) -> bool {
        let newest = self.newest_slot(database);
        let reads = Table::around(database, newest)
            .map(|table| self.read(self.call(node, false), table, recent(newest)));
        futures::future::join_all(reads).await.iter().all(Outcome::is_answer)
    }

    /// Reads everything on one node, and looks for schema left by bad lines. Returns whether all was answered.
    pub async fn read_everything(&self, node: usize) -> bool {
        let mut answered = self.compare_all_rounds(node).await;
        for database in 0..self.databases.load(Relaxed) {
            for table in Table::below(database, self.newest_slot(database) + 1) {
                answered &= self.read(self.call(node, true), table, table.slots()).await.is_answer();
            }
            match self.ghosts(node, database).await {
                Ok(ids) => self.history.record(Event::Ghosts { database, ids }),
                Err(error) => {
                    self.history.note(format!("cannot list the columns: {error:#}"));
                    answered = false;
                }
            }
        }
        answered
    }

    /// Every table that has been written so far.
    pub fn tables(&self) -> Vec<Table> {
        let of = |database| Table::below(database, self.newest_slot(database) + 1);
        (0..self.databases.load(Relaxed)).flat_map(of).collect()
    }

    /// Reads a table from the one node of a `copy`, restored from a backup that `began` then.
    pub async fn read_restored(&self, copy: &Nodes, table: Table, began: Time) -> Result<()> {
        let outcome = select(copy, 0, table, &table.slots()).await;
        ensure!(outcome.is_answer(), "the restored cluster does not answer: {outcome:?}");
        self.history.record(Event::Restored {
            call: Call { node: 0, ready: true, scoped: false, start: began },
            table,
            outcome,
        });
        Ok(())
    }

    /// Asks a node for its view of the cluster, and records it.
    pub async fn view(&self, node: usize) -> Option<View> {
        let body = send(self.nodes.get(node, "/api/cluster").timeout(VIEW_TIMEOUT), 200).await.ok()?;
        let view: View =
            serde_json::from_slice(&body).inspect_err(|error| eprintln!("/api/cluster: {error}")).ok()?;
        self.history.record(Event::Viewed { node, view: view.clone() });
        Some(view)
    }

    pub fn in_use(&self) -> Range<u8> {
        let opened = self.databases.load(Relaxed);
        opened - DATABASES_IN_USE..opened
    }

    fn choose_database(&self, rng: &mut Rng) -> u8 {
        let Range { start, end } = self.in_use();
        let first = if rng.chance(RETIRED_SHARE) { 0 } else { start };
        first + rng.below((end - first).into()) as u8
    }

    fn choose_node(&self) -> (usize, bool) {
        let mut rng = self.rng.lock();
        if rng.chance(BLIND_SHARE) {
            (rng.below(self.nodes.urls.len()), false)
        } else {
            (self.nodes.pick(), true)
        }
    }

    fn call(&self, node: usize, ready: bool) -> Call {
        let start = self.history.now();
        let scoped = self.scoped.get().is_some() && hash(3, start).is_multiple_of(2);
        Call { node, ready, scoped, start }
    }

    fn newest_slot(&self, database: u8) -> u32 {
        self.next_slot[usize::from(database)].load(Relaxed) - 1
    }

    fn new_id(&self) -> u64 {
        self.next_id.fetch_add(1, Relaxed)
    }

    fn line(&self, slot: u32) -> Line {
        Line { id: self.new_id(), slot, new_column: false, bad: false }
    }

    fn fresh_line(&self, database: u8) -> Line {
        self.line(self.next_slot[usize::from(database)].fetch_add(1, Relaxed))
    }

    fn fresh_batch(&self, database: u8, new_column: bool) -> Batch {
        let mut lines: Vec<Line> = (0..MOST_LINES).map(|_| self.fresh_line(database)).collect();
        lines[0].new_column = new_column;
        Batch { database, lines, all_or_nothing: false }
    }

    /// New points, overwrites of hot, recent and old ones, new columns, and now and then a bad line.
    fn random_batch(&self, rng: &mut Rng) -> Batch {
        let database = self.choose_database(rng);
        let (newest, mut lines) = (self.newest_slot(database), Vec::<Line>::new());
        for _ in 0..=rng.below(MOST_LINES) {
            let line = match rng.unit() {
                ..0.20 => self.line(rng.below(HOT_SLOTS as usize) as u32),
                ..0.30 => self.line(newest.saturating_sub(rng.below(RECENT_SLOTS as usize) as u32)),
                ..0.35 => self.line(rng.below(newest as usize) as u32),
                _ => Line { new_column: rng.chance(0.03), ..self.fresh_line(database) },
            };
            if lines.iter().all(|other| other.slot != line.slot) {
                lines.push(line);
            }
        }
        if rng.chance(0.05) {
            let bad = Line { bad: true, ..self.line(rng.below(HOT_SLOTS as usize) as u32) };
            lines.insert(rng.below(lines.len() + 1), bad);
        }
        Batch { database, lines, all_or_nothing: rng.chance(0.2) }
    }

    fn start_write(self: &Arc<Self>, (node, ready): (usize, bool)) {
        let mut rng = self.rng.lock();
        let (this, batch, resend) = (self.clone(), self.random_batch(&mut rng), rng.chance(0.3));
        self.tasks.spawn(async move {
            let answer = this.write(this.call(node, ready), &batch).await;
            // Most failures stand, so that what each left behind can be told.
            if resend && !matches!(answer, Answer::Status { code: 204 | 400, .. }) {
                this.write(this.call(this.nodes.pick(), true), &batch).await;
            }
        });
    }

    fn start_read(self: &Arc<Self>, (node, ready): (usize, bool)) {
        let mut rng = self.rng.lock();
        let database = self.choose_database(&mut rng);
        let newest = self.newest_slot(database);
        let (near, slots) = match rng.unit() {
            ..0.35 => (rng.below(HOT_SLOTS as usize) as u32, 0..HOT_SLOTS),
            ..0.85 => (newest, recent(newest)),
            _ => {
                let old = rng.below(newest as usize) as u32;
                (old, old..old + RECENT_SLOTS)
            }
        };
        let this = self.clone();
        self.tasks
            .spawn(async move { this.read(this.call(node, ready), Table::of(database, near), slots).await });
    }

    async fn write(&self, call: Call, batch: &Batch) -> Answer {
        let Batch { database, lines, all_or_nothing } = batch.clone();
        let body: String = lines.iter().map(|line| line_text(database, line)).collect();
        let path = format!(
            "/api/v3/write_lp?db={}&precision=ns&accept_partial={}",
            database_name(database),
            !all_or_nothing
        );
        let request = self.new_id();
        self.history.record(Event::Sent { request, call, database, lines, all_or_nothing });
        let answer = exchange(self.client(call).post(call.node, &path).body(body))
            .await
            .map_or_else(|answer| answer, |(answer, _)| answer);
        self.history.record(Event::Answered { request, answer: answer.clone() });
        answer
    }

    async fn read(&self, call: Call, table: Table, slots: Range<u32>) -> Outcome {
        let outcome = select(self.client(call), call.node, table, &slots).await;
        self.history.record(Event::Read { call, table, slots, outcome: outcome.clone() });
        outcome
    }

    async fn ghosts(&self, node: usize, database: u8) -> Result<Vec<LineId>> {
        let sql = "SELECT table_name, column_name FROM information_schema.columns WHERE table_schema = 'iox'";
        let columns = rows(&self.nodes.query(node, &database_name(database), sql).await?)?;
        ensure!(!columns.is_empty(), "information_schema lists no column");
        let names = columns.iter().flat_map(|row| row.values()).filter_map(Json::as_str);
        Ok(names.filter_map(|name| name.strip_prefix("ghost_")?.parse().ok()).collect())
    }
}

/// Reaches past the newest slot, to catch lines that are sent while the query runs.
fn recent(newest: u32) -> Range<u32> {
    newest.saturating_sub(RECENT_SLOTS)..newest + RECENT_SLOTS
}

fn is_saved(answer: &Answer) -> bool {
    matches!(answer, Answer::Status { code: 204, .. })
}
