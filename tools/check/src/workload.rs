//! The checker's clients. They never retry on the quiet: every attempt is an event with its own answer.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde_json::{Value as Json, json};
use tokio::time::{MissedTickBehavior, interval};
use tokio_util::task::TaskTracker;
use windlass_load::answer::{parse_time, time_text};
use windlass_load::client::{Nodes, rows, send};
use windlass_load::data::Rng;

use crate::event::{Answer, Call, Event, Line, LineId, Outcome, Row, View};
use crate::history::History;
use crate::keys::{DATABASES, HOT_SLOTS, Table, database_name, series_of, slot_at, time_of};

/// Longer than any pause, so that what a node answers on waking is heard.
const PATIENCE: Duration = Duration::from_secs(150);
const VIEW_INTERVAL: Duration = Duration::from_millis(100);
const VIEW_TIMEOUT: Duration = Duration::from_secs(2);
/// The share of requests that ignore readiness. A node that is cut off must not answer wrongly either.
const BLIND_SHARE: f64 = 0.15;
const MOST_LINES: usize = 8;
const RECENT_SLOTS: u32 = 400;
const QUOTED_CHARACTERS: usize = 300;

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
    rng: Mutex<Rng>,
    next_id: AtomicU64,
    next_slot: [AtomicU32; DATABASES as usize],
}

impl Workload {
    pub fn new(nodes: Nodes, history: Arc<History>, seed: u64) -> Arc<Self> {
        let (rng, next_slot) = (Mutex::new(Rng::new(seed, 100)), std::array::from_fn(|_| HOT_SLOTS.into()));
        Arc::new(Self { nodes, history, tasks: TaskTracker::new(), rng, next_id: 1.into(), next_slot })
    }

    /// Writes every hot slot once. That fixes the type of `a`, which some bad lines rely on.
    pub async fn seed(&self) -> Result<()> {
        for database in 0..DATABASES {
            let lines = (0..HOT_SLOTS).map(|slot| self.line(slot)).collect();
            let batch = Batch { database, lines, all_or_nothing: false };
            let mut answer = Answer::NotSent;
            for _ in 0..10 {
                answer = self.write(self.call(0, false), &batch).await;
                if is_saved(&answer) {
                    break;
                }
            }
            ensure!(is_saved(&answer), "the first write was answered {answer:?}");
        }
        Ok(())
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
            every(period, &write),
            every(period * 2, &read),
            every(VIEW_INTERVAL, &view)
        );
    }

    /// Puts writes, new columns and queries in flight at one node, for a fault to land among.
    pub fn burst(self: &Arc<Self>, node: usize) {
        for _ in 0..16 {
            self.start_write((node, false));
            self.start_read((node, false));
            let (this, batch) =
                (self.clone(), self.fresh_batch(self.rng.lock().below(DATABASES.into()) as u8, true));
            self.tasks.spawn(async move { this.write(this.call(node, false), &batch).await });
        }
    }

    /// Whether a node can write to every database and read all its current tables.
    pub async fn serves(&self, node: usize) -> bool {
        let probe = async |database: u8| {
            let saved =
                is_saved(&self.write(self.call(node, false), &self.fresh_batch(database, true)).await);
            let newest = self.newest_slot(database);
            let reads = Table::around(database, newest)
                .map(|table| self.read(self.call(node, false), table, recent(newest)));
            saved && futures::future::join_all(reads).await.into_iter().all(|answered| answered)
        };
        futures::future::join_all((0..DATABASES).map(probe)).await.into_iter().all(|served| served)
    }

    /// Reads everything on one node, and looks for schema left by bad lines. Returns whether all was answered.
    pub async fn read_everything(&self, node: usize) -> bool {
        let mut answered = true;
        for database in 0..DATABASES {
            for table in Table::below(database, self.newest_slot(database) + 1) {
                answered &= self.read(self.call(node, true), table, table.slots()).await;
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

    /// Asks a node for its view of the cluster, and records it.
    pub async fn view(&self, node: usize) -> Option<View> {
        let body = send(self.nodes.get(node, "/api/cluster").timeout(VIEW_TIMEOUT), 200).await.ok()?;
        let view: View =
            serde_json::from_slice(&body).inspect_err(|error| eprintln!("/api/cluster: {error}")).ok()?;
        self.history.record(Event::Viewed { node, view: view.clone() });
        Some(view)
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
        Call { node, ready, start: self.history.now() }
    }

    fn newest_slot(&self, database: u8) -> u32 {
        self.next_slot[usize::from(database)].load(Relaxed) - 1
    }

    fn line(&self, slot: u32) -> Line {
        Line { id: self.next_id.fetch_add(1, Relaxed), slot, new_column: false, bad: false }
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
        let database = rng.below(DATABASES.into()) as u8;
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
        let database = rng.below(DATABASES.into()) as u8;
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
        let request = self.next_id.fetch_add(1, Relaxed);
        self.history.record(Event::Sent { request, call, database, lines, all_or_nothing });
        let answer = exchange(self.nodes.post(call.node, &path).body(body))
            .await
            .map_or_else(|answer| answer, |(answer, _)| answer);
        self.history.record(Event::Answered { request, answer: answer.clone() });
        answer
    }

    /// Returns whether the query was answered.
    async fn read(&self, call: Call, table: Table, slots: Range<u32>) -> bool {
        let [from, to] = [slots.start, slots.end].map(|slot| time_text(time_of(slot)));
        let sql = format!("SELECT * FROM {} WHERE time >= '{from}Z' AND time < '{to}Z'", table.name());
        let request = json!({ "db": database_name(table.database), "q": sql, "format": "json" });
        let outcome = match exchange(self.nodes.post(call.node, "/api/v3/query_sql").json(&request)).await {
            Ok((Answer::Status { code: 200, .. }, body)) => {
                parse_rows(&body).map_or_else(|error| Outcome::Garbled(format!("{error:#}")), Outcome::Rows)
            }
            Ok((Answer::Status { code: 400 | 404, text, .. }, _)) => Outcome::Unknown(text),
            Ok((answer, _)) | Err(answer) => Outcome::Failed(answer),
        };
        let answered = !matches!(outcome, Outcome::Failed(_));
        self.history.record(Event::Read { call, table, slots, outcome });
        answered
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

fn line_text(database: u8, line: &Line) -> String {
    let Line { id, slot, .. } = *line;
    let (table, series, time) = (Table::of(database, slot).name(), series_of(slot), time_of(slot));
    match (line.bad, line.new_column) {
        (true, _) if id % 2 == 0 => {
            format!("{table},series={series} ghost_{id}={id}i,b={id}i,a=\"text\" {time}\n")
        }
        (true, _) => format!("ghost_{id},series={series} a={id}i,a={id}i {time}\n"),
        (false, true) => format!("{table},series={series} a={id}i,c{id}={id}i,b={id}i {time}\n"),
        (false, false) => format!("{table},series={series} a={id}i,b={id}i {time}\n"),
    }
}

/// The answer and its body, or why there is none.
async fn exchange(request: reqwest::RequestBuilder) -> Result<(Answer, Vec<u8>), Answer> {
    let lost = |error: reqwest::Error| match error.is_connect() {
        true => Answer::NotSent,
        false => Answer::Lost(format!("{:#}", anyhow::Error::from(error.without_url()))),
    };
    let response = request.timeout(PATIENCE).send().await.map_err(lost)?;
    let (code, retry_after) = (response.status().as_u16(), response.headers().contains_key("retry-after"));
    let body = Vec::from(response.bytes().await.map_err(lost)?);
    let (mut bad_lines, mut text) = (Vec::new(), String::new());
    if code >= 300 {
        text = String::from_utf8_lossy(&body).chars().take(QUOTED_CHARACTERS).collect();
        let error: Json = serde_json::from_slice(&body).unwrap_or_default();
        let listed = error["data"].as_array().map_or(std::slice::from_ref(&error["data"]), Vec::as_slice);
        bad_lines.extend(listed.iter().filter_map(|line| Some(line["line_number"].as_u64()? as usize)));
    }
    Ok((Answer::Status { code, retry_after, bad_lines, text }, body))
}

fn parse_rows(body: &[u8]) -> Result<Vec<Row>> {
    let parse = |cells: &windlass_load::client::Row| {
        let slot = slot_at(parse_time(cells.get("time")?)?)?;
        let mut row = Row(slot, None, None, Vec::new());
        for (name, cell) in cells.iter().filter(|(name, _)| !["time", "series"].contains(&name.as_str())) {
            match (name.as_str(), cell.as_u64()?) {
                ("a", id) => row.1 = Some(id),
                ("b", id) => row.2 = Some(id),
                (name, id) => row.3.push((name == format!("c{id}")).then_some(id)?),
            }
        }
        (*cells.get("series")? == series_of(slot)).then_some(row)
    };
    rows(body)?
        .into_iter()
        .map(|cells| parse(&cells).with_context(|| Json::Object(cells).to_string()))
        .collect()
}
