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
use windlass_load::client::{Body, Failure, QUERY_TIMEOUT, Row, send};
use windlass_load::data::SECOND;

use super::{TOKEN_PATH, Workload, rollups};
use crate::event::{Event, Rewind, Time};

const SERIES: usize = 4;
/// Unix seconds. A retention of an hour expires the first two and keeps the last two.
const TIMES: [i64; 4] = [1_600_000_000, 1_600_000_001, 4_000_000_000, 4_000_000_001];
/// The database whose rounds have a rollup, once the level allows.
const ROLLED_UP: &str = "erase_rolled_up";
const ROUNDS_KEPT: usize = 60;
/// Around the flush interval of a check, so that an erasure meets both flushed and unflushed rows.
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
/// A restore has the writes that were acknowledged this long before its time.
const IN_THE_PAST: Duration = Duration::from_millis(1100);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Erasure {
    DropTable,
    DropDatabase,
    DropField,
    RenameField,
    DeleteRows,
    /// A delete that is taken back.
    Undelete,
    /// A delete that must reach the past too.
    FinalDelete,
    Retention,
    RevokeToken,
}

impl Erasure {
    pub const ALL: [Self; 9] = [
        Self::DropTable,
        Self::DropDatabase,
        Self::DropField,
        Self::RenameField,
        Self::DeleteRows,
        Self::Undelete,
        Self::FinalDelete,
        Self::Retention,
        Self::RevokeToken,
    ];
}

#[derive(Clone)]
pub(super) struct Round {
    erasure: Erasure,
    /// The node that is asked to erase.
    operator: usize,
    database: String,
    table: String,
    /// The fields at each series and time.
    model: BTreeMap<(usize, i64), Row>,
    /// If the table is known to have a rollup: the rows that only that has, since they have expired.
    only_rolled_up: Option<BTreeMap<(usize, i64), Row>>,
    deleted: Option<Deleted>,
}

#[derive(Clone)]
struct Deleted {
    /// When the delete was sent.
    at: Time,
    rows: BTreeMap<(usize, i64), Row>,
    is_undoable: bool,
}

pub(super) type Rounds = VecDeque<Round>;

impl Workload {
    pub(super) async fn erase_in_rounds(&self) {
        loop {
            let erasure = *self.rng.lock().pick(&Erasure::ALL);
            // Faults and the level make many rounds fail, and that is no violation.
            _ = self.erase_through(self.nodes.pick(), erasure).await;
            self.pause().await;
        }
    }

    /// Plays one round. The error is the status and text of the request that ended it early.
    pub async fn erase_through(&self, operator: usize, erasure: Erasure) -> Result<(), String> {
        let number = self.new_id();
        let may_divide = match erasure {
            Erasure::Retention => Some(self.may_divide_buckets.read().await),
            _ => None,
        };
        let database = match erasure {
            Erasure::DropDatabase => format!("erase_{number}"),
            _ if may_divide.as_deref() == Some(&false) => "erase".into(),
            _ if self.rng.lock().below(2) == 0 => ROLLED_UP.into(),
            _ => "erase".into(),
        };
        let mut round = Round {
            erasure,
            operator,
            database,
            table: format!("round_{number}"),
            model: BTreeMap::new(),
            only_rolled_up: None,
            deleted: None,
        };
        let outcome = self.play(&mut round).await;
        let retired = if outcome.is_ok() {
            let mut rounds = self.rounds.lock();
            rounds.push_back(round);
            (rounds.len() > ROUNDS_KEPT).then(|| rounds.pop_front()).flatten()
        } else {
            Some(round)
        };
        if let Some(round) = retired {
            _ = self.remove(&Round { operator: self.nodes.pick(), ..round }).await;
        }
        outcome.map_err(|failure| failure.to_string())
    }

    /// Compares finished rounds again, for as long as it is polled.
    pub(super) async fn revisit_rounds(&self) {
        loop {
            sleep(Duration::from_millis(250)).await;
            let round = Some(self.rounds.lock()).filter(|rounds| !rounds.is_empty());
            if let Some(round) = round.map(|rounds| rounds[self.rng.lock().below(rounds.len())].clone()) {
                self.compare(self.nodes.pick(), &round, true).await;
            }
        }
    }

    /// Returns whether every query was answered.
    pub(super) async fn compare_all_rounds(&self, node: usize) -> bool {
        let (rounds, mut answered) = (self.rounds.lock().clone(), true);
        for round in &rounds {
            answered &= self.compare(node, round, true).await;
        }
        answered
    }

    async fn play(&self, round: &mut Round) -> Result<(), Failure> {
        self.fill(round, SERIES, json!({ "x": 1, "y": 1 })).await?;
        if round.database == ROLLED_UP && self.ensure_rollup(ROLLED_UP, rollups::ROUND_SECONDS).await {
            round.only_rolled_up = Some(BTreeMap::new());
        }
        self.pause().await;
        let erased = self.erase(round).await;
        // A clear refusal must have changed nothing.
        if erased.as_ref().err().is_none_or(|failure| matches!(failure.status, Some(400..=503))) {
            self.compare(self.nodes.pick(), round, false).await;
        }
        erased?;
        let keeps_x = round.model.values().any(|fields| fields.contains_key("x"));
        self.fill(
            round,
            SERIES / 2,
            if keeps_x { json!({ "x": 2 }) } else { json!({ "x": "another type" }) },
        )
        .await?;
        self.compare(self.nodes.pick(), round, false).await;
        match (round.erasure, round.deleted.take()) {
            (Erasure::Undelete, Some(deleted)) => self.undelete(round, deleted).await?,
            (Erasure::FinalDelete, Some(deleted)) => self.look_in_the_past(round, &deleted).await,
            _ => {}
        }
        Ok(())
    }

    /// The rows must return beneath those that were written since.
    async fn undelete(&self, round: &mut Round, deleted: Deleted) -> Result<(), Failure> {
        let body = json!({ "db": round.database, "table": round.table });
        let ask = async |node| {
            if !deleted.is_undoable {
                return Err(Failure {
                    status: Some(200),
                    retry_after: None,
                    detail: "the delete offered no undo".into(),
                });
            }
            send(self.nodes.post(node, "/api/v3/undelete").json(&body).timeout(QUERY_TIMEOUT), 200).await
        };
        match self.rewind(Rewind::Undelete, deleted.at, ask).await {
            // The judge knows whether an offer was due.
            Err(_) if !deleted.is_undoable => return Ok(()),
            answer => _ = answer?,
        }
        for (place, mut fields) in deleted.rows {
            fields.extend(round.model.remove(&place).unwrap_or_default());
            round.model.insert(place, fields);
        }
        self.compare(self.nodes.pick(), round, false).await;
        Ok(())
    }

    /// A restore to just before a final delete must have all rows but those.
    async fn look_in_the_past(&self, round: &Round, deleted: &Deleted) {
        let sql = format!("SELECT count(*) AS n FROM {} WHERE y = 1", round.table);
        if let Ok(answer) = self.ask_as_of(&round.database, deleted.at, &sql).await {
            let expected = json!([{ "n": SERIES * TIMES.len() - deleted.rows.len() }]);
            self.record_comparison(round, expected, serde_json::from_slice(&answer).unwrap_or_default());
        }
    }

    async fn erase(&self, round: &mut Round) -> Result<(), Failure> {
        let (db, table) = (&round.database, &round.table);
        let order = async |method, path: &str, body: Json| {
            send(self.nodes.request(round.operator, method, path).json(&body).timeout(QUERY_TIMEOUT), 200)
                .await
        };
        match round.erasure {
            Erasure::DropTable | Erasure::DropDatabase => {
                self.remove(round).await.map(|()| round.model.clear())?
            }
            Erasure::DropField => {
                order(
                    Method::DELETE,
                    &format!("/api/v3/configure/field?db={db}&table={table}&field=x"),
                    json!({}),
                )
                .await?;
                round.model.values_mut().for_each(|fields| drop(fields.remove("x")));
            }
            Erasure::RenameField => {
                let body = json!({ "db": db, "table": table, "field": "x", "new_name": "z" });
                order(Method::PUT, "/api/v3/configure/field", body).await?;
                for fields in round.model.values_mut() {
                    let value = fields.remove("x");
                    fields.extend(value.map(|value| ("z".into(), value)));
                }
            }
            Erasure::DeleteRows | Erasure::Undelete | Erasure::FinalDelete => {
                let [start, stop] = [TIMES[1], TIMES[3]].map(|time| time_text(time * SECOND) + "Z");
                let mut body = json!({ "db": db, "table": table, "start": start, "stop": stop, "tags": { "series": "s1" } });
                if round.erasure == Erasure::FinalDelete {
                    body["now"] = true.into();
                    sleep(IN_THE_PAST).await;
                }
                let at = self.history.now();
                let answer = order(Method::POST, "/api/v3/delete", body).await?;
                let answer: Json = serde_json::from_slice(&answer).unwrap_or_default();
                let rows = round.model.extract_if((1, TIMES[1])..(1, TIMES[3]), |_, _| true).collect();
                round.deleted = Some(Deleted { at, rows, is_undoable: !answer["undo_until"].is_null() });
            }
            Erasure::Retention => {
                let mut body = json!({ "db": db, "table": table, "retention_period": "1h" });
                if round.only_rolled_up.is_some() {
                    body["now"] = true.into();
                }
                order(Method::PUT, "/api/v3/configure/table", body).await?;
                let expired = round.model.extract_if(.., |&(_, time), _| time < TIMES[2]).collect();
                round.only_rolled_up = round.only_rolled_up.is_some().then_some(expired);
            }
            Erasure::RevokeToken => self.issue_and_revoke(round).await?,
        }
        Ok(())
    }

    /// A token works on any node once it is issued, only for what it allows, and nowhere once it is revoked.
    async fn issue_and_revoke(&self, round: &Round) -> Result<(), Failure> {
        let name = &round.table;
        let permissions = json!([{ "resource_names": [round.database], "actions": ["read"] }]);
        let holder = self.issue_token(round.operator, name, permissions).await?;
        let expect = |status: u16, outcome: Result<(), Failure>| match outcome {
            Err(failure) if !failure.is_final() => {}
            outcome => self.record_comparison(
                round,
                status.into(),
                outcome.map_or_else(|f| f.status, |()| Some(200)).into(),
            ),
        };
        let (sql, line) = (format!("SELECT * FROM {name}"), Body::plain(format!("{name},series=s9 y=9i")));
        let read = async || holder.query(self.nodes.pick(), &round.database, &sql).await.map(drop);
        expect(200, read().await);
        expect(403, holder.write(self.nodes.pick(), &round.database, &line, QUERY_TIMEOUT).await);
        let revoke =
            self.nodes.request(round.operator, Method::DELETE, &format!("{TOKEN_PATH}?token_name={name}"));
        send(revoke.timeout(QUERY_TIMEOUT), 200).await?;
        expect(401, read().await);
        Ok(())
    }

    async fn remove(&self, round: &Round) -> Result<(), Failure> {
        let path = match round.erasure {
            Erasure::DropDatabase => format!("/api/v3/configure/database?db={}", round.database),
            _ => format!("/api/v3/configure/table?db={}&table={}", round.database, round.table),
        };
        send(self.nodes.request(round.operator, Method::DELETE, &path).timeout(QUERY_TIMEOUT), 200)
            .await
            .map(drop)
    }

    /// Writes `fields` at every time of the first few series.
    async fn fill(&self, round: &mut Round, series: usize, fields: Json) -> Result<(), Failure> {
        let fields = fields.as_object().expect("fields have names");
        let spell = |(name, value): (&String, &Json)| {
            format!("{name}={value}{}", if value.is_i64() { "i" } else { "" })
        };
        let (text, mut body) = (fields.iter().map(spell).collect::<Vec<_>>().join(","), String::new());
        // Lines that have expired would be refused.
        let is_expiring = round.erasure == Erasure::Retention && !round.model.is_empty();
        let times = if is_expiring { &TIMES[2..] } else { &TIMES[..] };
        for (series, time) in (0..series).flat_map(|series| times.iter().map(move |&time| (series, time))) {
            body += &format!("{},series=s{series} {text} {}\n", round.table, time * SECOND);
            round.model.entry((series, time)).or_default().extend(fields.clone());
        }
        let written =
            self.nodes.write(self.nodes.pick(), &round.database, &Body::plain(body), QUERY_TIMEOUT).await;
        if let Some(refusal) = written.as_ref().err().filter(|failure| failure.is_final()) {
            self.record_comparison(round, "a write that is accepted".into(), refusal.to_string().into());
        }
        written
    }

    /// Returns whether the query was answered. A `finished` round may be retired while the query runs.
    async fn compare(&self, node: usize, round: &Round, finished: bool) -> bool {
        let row = |(&(series, time), fields): (&(usize, i64), &Row)| {
            let keys = [("series", format!("s{series}")), ("time", time_text(time * SECOND))];
            Json::Object(
                keys.into_iter()
                    .map(|(name, cell)| (name.into(), cell.into()))
                    .chain(fields.clone())
                    .collect(),
            )
        };
        let raw = (
            format!("SELECT * FROM {} ORDER BY series, time", round.table),
            round.model.iter().map(row).collect(),
        );
        let rolled_up = round.only_rolled_up.clone().map(|mut rows| {
            rows.extend(round.model.clone());
            rollups::query_of_round(&round.table, &rows)
        });
        for (sql, expected) in [raw].into_iter().chain(rolled_up) {
            let actual = match self.nodes.query(node, &round.database, &sql).await {
                Ok(body) => serde_json::from_slice(&body).unwrap_or_default(),
                Err(failure) if failure.is_final() && round.model.is_empty() => json!([]),
                Err(failure) if failure.is_final() => failure.detail.into(),
                Err(_) => return false,
            };
            if !finished || self.rounds.lock().iter().any(|kept| kept.table == round.table) {
                self.record_comparison(round, expected, actual);
            }
        }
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
