//! Sets a node on trial against others on the cluster's stored views, which are the only clients' queries that it knows.
//!
//! Rows keep arriving, and a view may go by the time or by chance. So the nodes are asked in turns, and only a row
//! counts that every answer of one release has, and none of the other.

use std::collections::VecDeque;
use std::time::Duration;

use serde_json::{Map, Value};
use tokio::time::Instant;

use super::questions::{Reply, ask, column, list_databases, quote, quoted};
use crate::client::Client;

/// A view with more rows is compared by the aggregates of its columns.
const MOST_ROWS: usize = 500;
/// How often the node on trial is asked before a difference counts.
const TURNS: usize = 3;
/// In how many windows a view is tried whose rows neither agree nor differ.
const TRIES: u32 = 3;
/// One window's comparisons begin within this. The next window goes on with the rest.
const LONGEST: Duration = Duration::from_secs(30);
/// Floats are summed in another order by each node. These are shares of the number, and of the largest in its row.
const FLOAT_TOLERANCE: [f64; 2] = [1e-6, 1e-9];
/// A decimal that one release gives with so many places is the same with more.
const PLACES: std::ops::RangeInclusive<i32> = 4..=10;

type Row = Map<String, Value>;

/// A node, by its name.
pub type Asked = (String, Client);

#[derive(Default)]
pub struct Views {
    /// The databases whose views have yet to be listed. `None` until those are.
    unlisted: Option<Vec<String>>,
    due: VecDeque<View>,
    given_up: Vec<String>,
}

struct View {
    database: String,
    name: String,
    tries: u32,
}

#[derive(Debug, PartialEq)]
enum Outcome {
    Same,
    /// What the node on trial has done, for a sentence that begins with its name.
    Differs(String),
    Unknown,
}

impl Views {
    /// Returns the evidence of each view that differs. Those are compared again the next time, and those that agree are not.
    pub async fn compare(&mut self, trial: &Asked, others: &[Asked]) -> Vec<String> {
        let (deadline, mut evidence) = (Instant::now() + LONGEST, Vec::new());
        self.list(&others[0].1, deadline).await;
        let (mut differing, mut undecided) = (Vec::new(), Vec::new());
        while Instant::now() < deadline
            && let Some(mut view) = self.due.pop_front()
        {
            match view.compare(trial, others).await {
                Outcome::Same => {}
                Outcome::Differs(what) => {
                    let View { database, name, .. } = &view;
                    evidence.push(format!("{} {what}, for the view {name} of database {database}", trial.0));
                    differing.push(view);
                }
                Outcome::Unknown if view.tries + 1 < TRIES => {
                    view.tries += 1;
                    undecided.push(view);
                }
                Outcome::Unknown => self.given_up.push(view.full_name()),
            }
        }
        self.due = differing.into_iter().chain(self.due.drain(..)).chain(undecided).collect();
        evidence
    }

    /// The views on which the releases have not been seen to agree.
    pub fn not_compared(&self) -> Vec<String> {
        let unlisted = self.unlisted.iter().flatten().map(|database| format!("{database}.*"));
        self.given_up.iter().cloned().chain(self.due.iter().map(View::full_name)).chain(unlisted).collect()
    }

    async fn list(&mut self, client: &Client, deadline: Instant) {
        if self.unlisted.is_none() {
            let listing = list_databases(client).await;
            self.unlisted = listing.rows.is_some().then(|| column(&listing, "iox::database"));
        }
        let Some(unlisted) = &mut self.unlisted else { return };
        while Instant::now() < deadline
            && let Some(database) = unlisted.pop()
        {
            let sql = "SELECT table_name, view_definition FROM information_schema.views";
            let reply = ask(client, &database, sql).await;
            if reply.rows.is_none() && reply.status != Some(404) {
                return unlisted.insert(0, database);
            }
            for row in rows_of(&reply).unwrap_or_default() {
                let text = |name| row.get(name).and_then(Value::as_str).unwrap_or_default();
                let view = View { database: database.clone(), name: text("table_name").into(), tries: 0 };
                match may_differ_by_node(text("view_definition")) {
                    true => self.given_up.push(view.full_name()),
                    false => self.due.push_back(view),
                }
            }
        }
    }
}

/// Such a view may have one steady answer at one node, and another at the next.
fn may_differ_by_node(definition: &str) -> bool {
    let text = definition.to_lowercase();
    text.contains("system.")
        || text.contains("version(")
        || text.contains("limit ") && !text.contains("order by")
}

impl View {
    fn full_name(&self) -> String {
        format!("{}.{}", self.database, self.name)
    }

    async fn compare(&self, trial: &Asked, others: &[Asked]) -> Outcome {
        let mut others = others.iter().cycle().map(|other| &other.1);
        let mut other = || others.next().expect("there is another node");
        let mut sql = format!("SELECT * FROM {} LIMIT {}", quoted(&self.name), MOST_ROWS + 1);
        let first = ask(other(), &self.database, &sql).await;
        // A view that has been dropped, or that the earlier release refuses, has nothing to lose.
        if first.is_refusal() {
            return Outcome::Same;
        }
        let Some(mut first) = rows_of(&first) else { return Outcome::Unknown };
        let is_large = first.len() > MOST_ROWS;
        let rows =
            |reply: &Reply| Some(if is_large { one_to_a_row(rows_of(reply)?) } else { rows_of(reply)? });
        if is_large {
            sql = aggregates_of(&self.name, &first);
            let Some(figures) = rows(&ask(other(), &self.database, &sql).await) else {
                return Outcome::Unknown;
            };
            first = figures;
        }
        let (mut usual, mut tried, mut outcome) = (vec![first], Vec::new(), Outcome::Unknown);
        for _ in 0..TURNS {
            let reply = ask(&trial.1, &self.database, &sql).await;
            let Some(again) = rows(&ask(other(), &self.database, &sql).await) else {
                return Outcome::Unknown;
            };
            usual.push(again);
            outcome = match rows(&reply) {
                Some(answer) if answer.len() > MOST_ROWS && usual.iter().any(|it| it.len() > MOST_ROWS) => {
                    Outcome::Unknown
                }
                Some(answer) => {
                    tried.push(answer);
                    judge(&usual, &tried)
                }
                None if reply.status == Some(400) && tried.is_empty() => {
                    Outcome::Differs("refused what the earlier release answers".into())
                }
                None => Outcome::Unknown,
            };
            if !matches!(outcome, Outcome::Differs(_)) {
                break;
            }
        }
        outcome
    }
}

fn rows_of(reply: &Reply) -> Option<Vec<Row>> {
    reply.rows.as_ref()?.as_array()?.iter().map(|row| row.as_object().cloned()).collect()
}

/// A query of figures that depend on all of a view's rows, and not on their order.
fn aggregates_of(view: &str, sample: &[Row]) -> String {
    let columns = Row::from_iter(sample.iter().flatten().map(|(name, value)| (name.clone(), value.clone())));
    let mut figures = vec!["count(*) AS \"rows\"".to_owned()];
    for (name, value) in columns {
        let functions: &[_] = match value {
            Value::Number(_) => &["count", "min", "max", "avg"],
            Value::String(_) => &["count", "min", "max"],
            _ => &["count"],
        };
        let figure = |it| format!("{it}({}) AS {}", quoted(&name), quoted(&format!("{it} of {name}")));
        figures.extend(functions.iter().map(figure));
    }
    format!("SELECT {} FROM {}", figures.join(", "), quoted(view))
}

/// So that a figure which stands still is compared, though others change.
fn one_to_a_row(rows: Vec<Row>) -> Vec<Row> {
    rows.into_iter().flatten().map(|figure| Row::from_iter([figure])).collect()
}

/// The answers of the earlier release were given before, between and after those of the node on trial.
fn judge(usual: &[Vec<Row>], tried: &[Vec<Row>]) -> Outcome {
    let counts = |answers: &[Vec<Row>], row: &Row| {
        let counts = answers.iter().map(|rows| rows.iter().filter(|it| is_same_row(it, row)).count());
        counts.fold((usize::MAX, 0), |(least, most), count| (least.min(count), most.max(count)))
    };
    let text = |row: &Row| quote(&Value::Object(row.clone()));
    let lacking = usual[0].iter().find(|row| counts(usual, row).0 > counts(tried, row).1);
    let steady = usual[0].iter().filter(|row| counts(usual, row).0 > 0).count();
    let stands_still = usual.iter().all(|rows| rows.len() == steady);
    let added = tried[0].iter().find(|row| stands_still && counts(tried, row).0 > counts(usual, row).1);
    match (lacking.map(text), added.map(text)) {
        (Some(lacking), Some(added)) => {
            Outcome::Differs(format!("answered {added} and the earlier release {lacking}"))
        }
        (Some(lacking), None) => Outcome::Differs(format!("lacked the earlier release's row {lacking}")),
        (None, Some(added)) => Outcome::Differs(format!("answered {added}, which the earlier release lacks")),
        (None, None) if steady > 0 || stands_still => Outcome::Same,
        (None, None) => Outcome::Unknown,
    }
}

fn is_same_row(one: &Row, other: &Row) -> bool {
    let scale =
        || one.values().filter(|it| it.is_f64()).filter_map(Value::as_f64).fold(0.0, |a, b| b.abs().max(a));
    let is_same = |(name, one): (&String, &Value)| match (one, other.get(name)) {
        (_, Some(other)) if one == other => true,
        (Value::Number(one), Some(Value::Number(other))) if one.is_f64() || other.is_f64() => {
            one.as_f64().zip(other.as_f64()).is_some_and(|(one, other)| is_same_number(one, other, scale()))
        }
        _ => false,
    };
    one.len() == other.len() && one.iter().all(is_same)
}

fn is_same_number(one: f64, other: f64, scale: f64) -> bool {
    let gap = (one - other).abs();
    let has_places = |number: f64, unit: f64| ((number / unit).round() * unit - number).abs() <= unit * 1e-3;
    let is_cut = |unit: f64| gap < unit && has_places(one, unit) != has_places(other, unit);
    gap <= one.abs() * FLOAT_TOLERANCE[0] + scale * FLOAT_TOLERANCE[1]
        || PLACES.map(|places| 10_f64.powi(-places)).any(is_cut)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn answers(all: &[&[f64]]) -> Vec<Vec<Row>> {
        let row = |value: &f64| Row::from_iter([("v".into(), json!(value))]);
        all.iter().map(|values| values.iter().map(row).collect()).collect()
    }

    /// `None` if it is unknown.
    fn differs(usual: &[&[f64]], tried: &[&[f64]]) -> Option<bool> {
        let outcome = judge(&answers(usual), &answers(tried));
        (outcome != Outcome::Unknown).then_some(outcome != Outcome::Same)
    }

    #[test]
    fn only_rows_that_stand_still_count_and_their_order_does_not() {
        assert_eq!(differs(&[&[1., 2.], &[2., 1.]], &[&[2., 1.]]), Some(false));
        assert_eq!(differs(&[&[], &[]], &[&[]]), Some(false));
        assert_eq!(differs(&[&[1., 2.], &[1., 4.]], &[&[1., 3.]]), Some(false));
        assert_eq!(differs(&[&[2.], &[4.]], &[&[9.]]), None);
        assert_eq!(differs(&[&[1., 2.], &[1., 4.]], &[&[7., 3.]]), Some(true));
        assert_eq!(differs(&[&[1.], &[1.], &[1.]], &[&[2.], &[1.]]), Some(false));
        for wrong in [&[1.][..], &[1., 1., 1.], &[1., 1., 2.], &[]] {
            assert_eq!(differs(&[&[1., 1.], &[1., 1.]], &[wrong]), Some(true), "{wrong:?}");
        }
    }

    #[test]
    fn a_number_is_the_same_but_for_rounding_and_further_places() {
        let is_same = |(one, other)| is_same_number(one, other, 0.0) && is_same_number(other, one, 0.0);
        assert!(
            [(0.3333, 1. / 3.), (0.6667, 2. / 3.), (0.1 + 0.2, 0.3), (1e12, 1e12 + 1.)]
                .into_iter()
                .all(is_same)
        );
        assert!(![(2.5, 2.55), (0.000_01, 0.000_02), (0.3333, 0.3334), (48., 50.)].into_iter().any(is_same));
    }
}
