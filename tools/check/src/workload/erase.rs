//! Things that take data away: what is erased must stay away, and nothing else may go with it.
//!
//! A round fills a table of its own, erases something, writes again, and compares the table with a plain model
//! after each step, on a random node. Finished rounds are compared again later, after flushes, compactions
//! and failovers. A round in which any request has an unknown outcome is abandoned.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use reqwest::Method;
use serde_json::{Value as Json, json};
use tokio::time::sleep;
use windlass_load::answer::time_text;
use windlass_load::client::Row;

use super::Workload;
use super::wire::exchange;
use crate::event::{Answer, Event};
use crate::keys::time_of;

const SERIES: u32 = 4;
const SLOTS: u32 = 4;
const ROUNDS_KEPT: usize = 30;
/// Around the flush interval of a check, so that an erasure meets both flushed and unflushed rows.
const LONGEST_PAUSE: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Erasure {
    DropTable,
    DropDatabase,
}

const ERASURES: [Erasure; 2] = [Erasure::DropTable, Erasure::DropDatabase];

#[derive(Clone)]
pub(super) struct Round {
    erasure: Erasure,
    database: String,
    table: String,
    /// The fields of each (series, slot).
    model: BTreeMap<(u32, u32), Row>,
}

pub(super) type Rounds = VecDeque<Round>;

impl Workload {
    pub(super) async fn erase_in_rounds(&self) {
        loop {
            let (erasure, number) = (*self.rng.lock().pick(&ERASURES), self.new_id());
            let database =
                if erasure == Erasure::DropDatabase { format!("erase_{number}") } else { "erase".into() };
            let mut round =
                Round { erasure, database, table: format!("round_{number}"), model: BTreeMap::new() };
            let finished = self.play(&mut round).await.is_some();
            let retired = match finished {
                true => {
                    let mut rounds = self.rounds.lock();
                    rounds.push_back(round);
                    (rounds.len() > ROUNDS_KEPT).then(|| rounds.pop_front()).flatten()
                }
                false => Some(round),
            };
            if let Some(round) = retired {
                self.remove(&round).await;
            }
            self.pause().await;
        }
    }

    /// Compares finished rounds again, for as long as it is polled.
    pub(super) async fn revisit_rounds(&self) {
        loop {
            sleep(Duration::from_millis(250)).await;
            let round = Some(self.rounds.lock()).filter(|rounds| !rounds.is_empty()).map(|rounds| {
                // The oldest may be removed while the query runs.
                rounds[rounds.len() - 1 - self.rng.lock().below(rounds.len().min(ROUNDS_KEPT / 2))].clone()
            });
            if let Some(round) = round {
                self.compare(self.nodes.pick(), &round).await;
            }
        }
    }

    /// Returns whether every query was answered.
    pub(super) async fn compare_all_rounds(&self, node: usize) -> bool {
        let (rounds, mut answered) = (self.rounds.lock().clone(), true);
        for round in &rounds {
            answered &= self.compare(node, round).await;
        }
        answered
    }

    async fn play(&self, round: &mut Round) -> Option<()> {
        self.fill(round, SERIES, json!({ "x": 1, "y": 1 })).await?;
        self.pause().await;
        self.erase(round).await?;
        self.compare(self.nodes.pick(), round).await;
        self.fill(round, SERIES / 2, json!({ "x": "another type" })).await?;
        self.compare(self.nodes.pick(), round).await;
        Some(())
    }

    async fn erase(&self, round: &mut Round) -> Option<()> {
        match round.erasure {
            Erasure::DropTable | Erasure::DropDatabase => {
                self.remove(round).await?;
                round.model.clear();
            }
        }
        Some(())
    }

    async fn remove(&self, round: &Round) -> Option<()> {
        let path = match round.erasure {
            Erasure::DropDatabase => format!("/api/v3/configure/database?db={}", round.database),
            _ => format!("/api/v3/configure/table?db={}&table={}", round.database, round.table),
        };
        self.configure(Method::DELETE, &path).await
    }

    async fn configure(&self, method: Method, path: &str) -> Option<()> {
        let (answer, _) = exchange(self.nodes.request(self.nodes.pick(), method, path)).await.ok()?;
        matches!(answer, Answer::Status { code: 200..300, .. }).then_some(())
    }

    /// Writes `fields` at every slot of the first few series.
    async fn fill(&self, round: &mut Round, series: u32, fields: Json) -> Option<()> {
        let fields = fields.as_object().expect("fields have names");
        let spell = |(name, value): (&String, &Json)| {
            format!("{name}={value}{}", if value.is_i64() { "i" } else { "" })
        };
        let (text, mut body) = (fields.iter().map(spell).collect::<Vec<_>>().join(","), String::new());
        for (series, slot) in (0..series).flat_map(|series| (0..SLOTS).map(move |slot| (series, slot))) {
            body += &format!("{},series=s{series} {text} {}\n", round.table, time_of(slot));
            round.model.entry((series, slot)).or_default().extend(fields.clone());
        }
        let path = format!("/api/v3/write_lp?db={}&precision=ns", round.database);
        let (answer, _) = exchange(self.nodes.post(self.nodes.pick(), &path).body(body)).await.ok()?;
        if let Answer::Status { code: 400..500, text, .. } = &answer {
            self.record_comparison(round, "a write that is accepted".into(), text.as_str().into());
        }
        super::is_saved(&answer).then_some(())
    }

    /// Returns whether the query was answered.
    async fn compare(&self, node: usize, round: &Round) -> bool {
        let sql = format!("SELECT * FROM {} ORDER BY series, time", round.table);
        let actual = match self.nodes.query(node, &round.database, &sql).await {
            Ok(body) => serde_json::from_slice(&body).unwrap_or_default(),
            Err(failure) if failure.is_final() && round.model.is_empty() => json!([]),
            Err(failure) if failure.is_final() => failure.detail.into(),
            Err(_) => return false,
        };
        let row = |(&(series, slot), fields): (&(u32, u32), &Row)| {
            let keys = [("series", format!("s{series}")), ("time", time_text(time_of(slot)))];
            Json::Object(
                keys.into_iter()
                    .map(|(name, cell)| (name.into(), cell.into()))
                    .chain(fields.clone())
                    .collect(),
            )
        };
        self.record_comparison(round, round.model.iter().map(row).collect(), actual);
        true
    }

    fn record_comparison(&self, round: &Round, expected: Json, actual: Json) {
        let (erasure, table) =
            (format!("{:?}", round.erasure), format!("{}.{}", round.database, round.table));
        self.history.record(Event::Erased { erasure, table, expected, actual });
    }

    async fn pause(&self) {
        let pause = LONGEST_PAUSE.mul_f64(self.rng.lock().unit().powi(3));
        sleep(pause).await;
    }
}
