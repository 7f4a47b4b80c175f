//! Setting the two releases' answers to one query against each other.
//!
//! Both forks stand still, so most answers are equal at once. The rest are asked for in turns that begin and end with the
//! present release. What goes by the time or by chance then differs within a release, and is told apart from a change.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use serde_json::Value;

use super::answer::{Answer, Row, Rows, ask};
use super::inputs::{self, OfCluster};
use super::probes::Probe;
use super::rows::{Floats, narrowed};
use super::shape::Shape;
use crate::client::Client;

/// How often the new release is asked before a difference counts. The fewer are for a query that is slow.
const TURNS: [usize; 2] = [8, 3];
const SLOW: Duration = Duration::from_secs(1);
/// The new release's quickest run must take so many times the present one's slowest but one, and this much more.
const SLOWER: (u32, Duration) = (3, Duration::from_millis(250));
const SHOWN_ROWS: usize = 3;

const AGREES_IF_FIXED: &str = "it goes by the time or by chance; with those fixed it agrees";
const AGREES_IF_UNLIMITED: &str = "its LIMIT may keep any of several rows; without that it agrees";

#[derive(Clone, Debug, PartialEq)]
pub enum Outcome {
    Same {
        has_rows: bool,
    },
    /// Both refuse it for what it says.
    Refused(String),
    Varies(String),
    Changed(Change),
    Unknown(String),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Change {
    pub what: String,
    /// A few of the rows that only the present release has, and of those that only the new one has.
    pub rows: [Vec<Value>; 2],
}

pub fn changed(what: impl Into<String>) -> Outcome {
    Outcome::Changed(Change { what: what.into(), ..Change::default() })
}

/// Whether a failure may be the source's, which can be away, or have deleted an object since the present release read it.
fn is_of_source(why: &str) -> bool {
    why.contains("missing") || why.contains("fork's source")
}

/// Of a step that the new release's fork has failed.
pub fn failed(what: String) -> Outcome {
    if what.contains("fork's source") { Outcome::Unknown(what) } else { changed(what) }
}

/// The present release's fork, and the new one's.
pub type Pair<'a> = [&'a Client; 2];

/// `None` if one answer of each does not settle it.
pub async fn at_a_glance([old, new]: Pair<'_>, probe: &Probe) -> Option<Outcome> {
    let (old, new) = tokio::join!(ask(old, probe), ask(new, probe));
    Some(judge(probe, &[old], &[new])).filter(|it| matches!(it, Outcome::Same { .. } | Outcome::Refused(_)))
}

/// Nothing else may be asked meanwhile. What the answers leave open is settled by a query that does not leave it so.
pub async fn in_turns(pair: Pair<'_>, probe: &Probe) -> Outcome {
    // A window that has rows now has them at this time too, however long the turns take.
    let now = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
    let [old, new] = turns(pair, probe).await;
    let outcome = judge(probe, &old, &new);
    let (Answer::Rows(one), Answer::Rows(other)) = (&old[0], &new[0]) else { return outcome };
    let Shape { order, unlimited, with_keys, .. } = shape(probe, one);
    let keys = |it: &Rows| Some(Rows::of(narrowed(it.kept.as_ref()?, &Vec::from_iter(&order))));
    let may_be_ties = one.columns == other.columns
        && probe.floats.agree(one, other) == Some(false)
        && keys(one)
            .zip(keys(other))
            .is_some_and(|(one, other)| probe.floats.agree(&one, &other) == Some(true));
    let fixed =
        Some((inputs::fixed(probe.text(), &now), Some(AGREES_IF_FIXED))).filter(|it| !it.0.is_empty());
    let unlimited = unlimited.map(|it| (vec![it], Some(AGREES_IF_UNLIMITED)));
    let restated = match &outcome {
        _ if probe.of_cluster() != OfCluster::Nothing => None,
        Outcome::Same { .. } | Outcome::Refused(_) => None,
        Outcome::Varies(_) => fixed,
        Outcome::Unknown(_) => fixed.or(with_keys.map(|it| (vec![it], None))).or(unlimited),
        Outcome::Changed(_) => unlimited.filter(|_| may_be_ties),
    };
    let Some((texts, why)) = restated else { return outcome };
    match (of_all(pair, probe, texts).await, why) {
        // No row was compared, though it had some to the last.
        (Outcome::Same { has_rows: false }, _) if matches!(old.last(), Some(Answer::Rows(it)) if it.count > 0) => {
            outcome
        }
        (Outcome::Same { .. }, Some(why)) => Outcome::Varies(why.into()),
        (Outcome::Refused(_), _) => outcome,
        (Outcome::Changed(_) | Outcome::Unknown(_), _) if matches!(outcome, Outcome::Changed(_)) => outcome,
        (settled, _) => settled,
    }
}

/// The worst outcome of a probe with each of these texts.
async fn of_all(pair: Pair<'_>, probe: &Probe, texts: Vec<String>) -> Outcome {
    let mut all = Vec::new();
    for probe in texts.into_iter().map(|it| probe.restated(it)) {
        all.push(match at_a_glance(pair, &probe).await {
            Some(outcome) => outcome,
            None => Box::pin(in_turns(pair, &probe)).await,
        });
    }
    let rank = |it: &Outcome| match it {
        Outcome::Refused(_) => 0,
        Outcome::Same { has_rows } => 1 + u8::from(*has_rows),
        Outcome::Varies(_) => 3,
        Outcome::Unknown(_) => 4,
        Outcome::Changed(_) => 5,
    };
    all.into_iter().max_by_key(rank).expect("there is a text")
}

async fn turns([old, new]: Pair<'_>, probe: &Probe) -> [Vec<Answer>; 2] {
    let (mut answers, began) = ([vec![ask(old, probe).await], Vec::new()], tokio::time::Instant::now());
    for turn in 0..TURNS[0] {
        if turn >= TURNS[1] && began.elapsed() > SLOW * turn as u32 {
            break;
        }
        answers[1].push(ask(new, probe).await);
        answers[0].push(ask(old, probe).await);
    }
    answers
}

fn shape(probe: &Probe, answer: &Rows) -> Shape {
    let names = Vec::from_iter(answer.columns.iter().map(|it| it.0.as_str()));
    Shape::of(probe.text(), &names)
}

fn all_rows(answers: &[Answer]) -> Option<Vec<&Rows>> {
    answers.iter().map(|it| if let Answer::Rows(rows) = it { Some(rows) } else { None }).collect()
}

/// The status and the reason, if each answer is a refusal with that status.
fn refusal(answers: &[Answer]) -> Option<(u16, &str)> {
    let Answer::Refused(status, why) = &answers[0] else { return None };
    answers
        .iter()
        .all(|it| matches!(it, Answer::Refused(other, _) if other == status))
        .then_some((*status, why))
}

fn judge(probe: &Probe, old: &[Answer], new: &[Answer]) -> Outcome {
    let is_about_text =
        |why: &str| !["of memory", "ran for longer than", "disk"].iter().any(|it| why.contains(it));
    let is_own_failure = |it: &Answer| matches!(it, Answer::Failed(why) if !is_of_source(why));
    let trouble = || {
        let why = new.iter().chain(old).find_map(|it| {
            if let Answer::Failed(why) | Answer::Refused(_, why) = it { Some(why) } else { None }
        });
        why.cloned().unwrap_or_default()
    };
    match (all_rows(old), all_rows(new), refusal(old), refusal(new)) {
        (Some(old), Some(new), ..) => judge_rows(probe, &old, &new),
        (Some(_), _, _, Some((status, why))) => changed(format!("it now gets {status}: {why}")),
        (Some(_), ..) if new.iter().all(is_own_failure) => changed(format!("it now fails: {}", trouble())),
        (_, Some(_), Some((status, why)), _) => {
            changed(format!("it is now answered, and got {status}: {why}"))
        }
        (.., Some((was, _)), Some((status, why))) if was != status => {
            changed(format!("it now gets {status} in place of {was}: {why}"))
        }
        (.., Some((400, was)), Some((_, why))) if is_about_text(was) && is_about_text(why) => {
            Outcome::Refused(why.into())
        }
        _ => Outcome::Unknown(trouble()),
    }
}

fn judge_rows(probe: &Probe, old: &[&Rows], new: &[&Rows]) -> Outcome {
    let (one, other) = (old[0], new[0]);
    if one.columns != other.columns {
        let only = |these: &Rows, those: &Rows| {
            Vec::from_iter(
                these
                    .columns
                    .iter()
                    .filter(|it| !those.columns.contains(it))
                    .map(|(name, kind)| format!("{name} {kind}")),
            )
        };
        let what = match (only(one, other).join(", "), only(other, one).join(", ")) {
            (was, is) if was == is => "its columns come in another order".into(),
            (was, is) => format!("its columns were [{was}], and are [{is}]"),
        };
        let first =
            |it: &Rows| Vec::from_iter(it.kept.iter().flatten().take(1).map(|it| serde_json::json!(it)));
        return Outcome::Changed(Change { what, rows: [one, other].map(first) });
    }
    match probe.of_cluster() {
        OfCluster::Nothing => judge_values(probe, old, new),
        OfCluster::Some => match judge_values(probe, old, new) {
            Outcome::Changed(Change { what, .. }) => {
                Outcome::Unknown(format!("{what}, which may be because it also describes the cluster"))
            }
            outcome => outcome,
        },
        OfCluster::All => Outcome::Varies(
            "it describes the cluster or its release, so only its columns are compared".into(),
        ),
    }
}

fn judge_values(probe: &Probe, old: &[&Rows], new: &[&Rows]) -> Outcome {
    let (one, other, floats) = (old[0], new[0], probe.floats);
    let is_steady = |runs: &[&Rows]| {
        runs[1..]
            .iter()
            .map(|it| floats.agree(runs[0], it))
            .collect::<Option<Vec<_>>>()
            .map(|it| !it.contains(&false))
    };
    match (is_steady(old).zip(is_steady(new)), floats.agree(one, other)) {
        (None, _) | (Some((true, true)), None) => Outcome::Unknown(format!(
            "its floats are not all equal, and its {} rows are too many to tell whether by rounding",
            one.count
        )),
        (Some((true, true)), Some(true)) if one.unspelt != other.unspelt => Outcome::Changed(Change {
            what: "other values of it are NaN or infinite".into(),
            rows: [one, other].map(|it| vec![serde_json::json!(it.unspelt)]),
        }),
        (Some((true, true)), Some(true)) => order_or_speed(probe, old, new),
        (Some((true, true)), _) => rows_differ(floats, one, other),
        (Some((true, false)), _) if shape(probe, one).unlimited.is_none() => {
            changed("its answer was steady, and now differs from run to run")
        }
        _ => judge_steady_columns(floats, old, new),
    }
}

fn order_or_speed(probe: &Probe, old: &[&Rows], new: &[&Rows]) -> Outcome {
    // A query of a view need not keep the view's order.
    let Shape { order, hides_keys, .. } =
        if probe.definition.is_none() { shape(probe, old[0]) } else { Shape::default() };
    let mut times = Vec::from_iter(old.iter().map(|it| it.took));
    times.sort();
    let (usual, least) =
        (times[times.len().saturating_sub(2)], new.iter().map(|it| it.took).min().unwrap_or_default());
    let is_in_order = |keys: &[&String]| match old[0].kept.as_ref().zip(new[0].kept.as_ref()) {
        Some((one, other)) => narrowed(one, keys)
            .iter()
            .zip(&narrowed(other, keys))
            .all(|(one, other)| probe.floats.is_same(one, other)),
        // These agree only if each float is equal.
        None => keys.iter().all(|&it| old[0].sequences.get(it) == new[0].sequences.get(it)),
    };
    if !is_in_order(&Vec::from_iter(&order)) {
        changed("its rows come in another order")
    } else if hides_keys && !is_in_order(&Vec::from_iter(old[0].sequences.keys())) {
        Outcome::Unknown(
            "its rows come in another order, and it does not show the keys that may be tied".into(),
        )
    } else if least > usual * SLOWER.0 + SLOWER.1 {
        changed(format!("it takes {least:.2?}, and took {usual:.2?}"))
    } else {
        Outcome::Same { has_rows: old[0].count > 0 }
    }
}

fn rows_differ(floats: Floats, one: &Rows, other: &Rows) -> Outcome {
    let Some((old, new)) = one.kept.as_ref().zip(other.kept.as_ref()) else {
        return changed(format!("its rows differ: they were {}, and are {}", one.count, other.count));
    };
    let [lacking, added] = floats.unshared([old, new]);
    let what = format!("{} of its {} rows are gone, and {} are new", lacking.len(), one.count, added.len());
    let shown = |rows: Vec<&Row>| rows.into_iter().take(SHOWN_ROWS).map(|it| serde_json::json!(it)).collect();
    Outcome::Changed(Change { what, rows: [lacking, added].map(shown) })
}

/// A column such as `now()` does not hide a change in the others.
fn judge_steady_columns(floats: Floats, old: &[&Rows], new: &[&Rows]) -> Outcome {
    let kept = |runs: &[&Rows], columns: &[&String]| {
        runs.iter().map(|it| Some(Rows::of(narrowed(it.kept.as_ref()?, columns)))).collect::<Option<Vec<_>>>()
    };
    let is_steady = |columns: &[&String]| {
        [old, new].iter().all(|runs| {
            kept(runs, columns)
                .is_some_and(|runs| runs.iter().all(|it| floats.agree(&runs[0], it) == Some(true)))
        })
    };
    let names = BTreeSet::from_iter(
        [old[0], new[0]].into_iter().flat_map(|it| it.kept.iter().flatten()).flat_map(Row::keys),
    );
    let (steady, others): (Vec<_>, Vec<_>) = names.into_iter().partition(|name| is_steady(&[name]));
    match kept(old, &steady).zip(kept(new, &steady)).filter(|_| is_steady(&steady)) {
        Some((old, new)) if floats.agree(&old[0], &new[0]) == Some(false) => {
            rows_differ(floats, &old[0], &new[0])
        }
        Some(_) if steady.is_empty() => {
            Outcome::Unknown("all its values differ from run to run, so none was compared".into())
        }
        Some(_) => {
            let others = Vec::from_iter(others.into_iter().map(String::as_str));
            Outcome::Varies(format!(
                "one release gives other values from run to run in {}; the rest agrees",
                others.join(", ")
            ))
        }
        None => Outcome::Unknown("one release gives other rows from run to run".into()),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn rows(rows: Value) -> Answer {
        let columns = vec![("a".into(), "Float64".into()), ("b".into(), "Float64".into())];
        Answer::Rows(Rows { columns, ..Rows::of(serde_json::from_value::<Vec<Row>>(rows).unwrap()) })
    }

    fn word(sql: &str, old: &[Answer], new: &[Answer]) -> &'static str {
        match judge(&Probe::new("query", "q", "db", sql.into()), old, new) {
            Outcome::Same { .. } => "same",
            Outcome::Refused(_) => "refused",
            Outcome::Varies(_) => "varies",
            Outcome::Changed(_) => "changed",
            Outcome::Unknown(_) => "unknown",
        }
    }

    #[test]
    fn what_was_not_compared_is_never_the_same() {
        let (fine, refused) =
            (rows(json!([{"a": 1}])), |status, why: &str| Answer::Refused(status, why.into()));
        let (gone, failed) =
            (Answer::Failed("shard/1/2/3 is missing".into()), Answer::Failed("500: a panic".into()));
        for (old, new, wanted) in [
            (&fine, &fine, "same"),
            (&fine, &refused(400, "no such function"), "changed"),
            (&refused(400, "no such function"), &fine, "changed"),
            (&fine, &failed, "changed"),
            (&refused(400, "no such table"), &refused(400, "it is not there"), "refused"),
            (&refused(400, "its 9 MiB of memory"), &refused(400, "its 9 MiB of memory"), "unknown"),
            (&refused(400, "no field memory"), &refused(400, "no field memory"), "refused"),
            (&refused(404, "no such database"), &refused(404, "no such database"), "unknown"),
            (&fine, &gone, "unknown"),
            (&failed, &fine, "unknown"),
            (&failed, &failed, "unknown"),
        ] {
            assert_eq!(
                word("", &[old.clone(), old.clone()], std::slice::from_ref(new)),
                wanted,
                "{old:?} {new:?}"
            );
        }
        assert_eq!(word("", &[fine.clone(), fine.clone()], &[fine, failed]), "unknown");
    }

    #[test]
    fn a_column_that_varies_hides_no_change_in_another() {
        let run = |a: f64, b: f64| rows(json!([{"a": a, "b": b}]));
        let old = [run(48.0, 1.0), run(48.0, 3.0)];
        assert_eq!([48.0, 46.0].map(|a| word("", &old, &[run(a, 2.0)])), ["varies", "changed"]);
    }

    #[test]
    fn a_steady_answer_must_stay_so_unless_a_limit_leaves_the_choice() {
        let run = |a: f64| rows(json!([{"a": a, "b": 0}]));
        let (old, new) = ([run(1.0), run(1.0), run(1.0)], [run(1.0), run(2.0)]);
        let words = ["", "LIMIT 1"].map(|it| word(&format!("SELECT a, b FROM t {it}"), &old, &new));
        assert_eq!(words, ["changed", "varies"]);
    }

    #[test]
    fn no_float_is_too_small_or_too_large_to_change() {
        for values in [[0.0, 1e-11], [1.7e9, 1.7e9 + 1.0]] {
            let [old, new] = values.map(|a| [rows(json!([{"a": a}]))]);
            assert_eq!(word("", &old, &new), "changed");
        }
    }

    #[test]
    fn a_table_that_is_called_system_is_compared() {
        let [old, new] = [1, 2].map(|a| [rows(json!([{"a": a}]))]);
        let words =
            ["SELECT system.a FROM system", "SELECT a FROM system.nodes", "SELECT a FROM t, system.nodes"]
                .map(|it| word(it, &old, &new));
        assert_eq!(words, ["changed", "varies", "unknown"]);
    }

    #[test]
    fn an_order_counts_where_the_query_asks_for_it_and_speed_if_it_is_far_worse() {
        let (one, other) = (json!({"a": 1, "b": 1}), json!({"a": 1, "b": 2}));
        let (old, new) = ([rows(json!([one, other]))], [rows(json!([other, one]))]);
        let words =
            ["", "ORDER BY a", "ORDER BY a, b"].map(|it| word(&format!("SELECT * FROM t {it}"), &old, &new));
        assert_eq!(words, ["same", "same", "changed"]);
        assert_eq!(word("SELECT * FROM t ORDER BY a, -b", &old, &new), "unknown");
        let [old, new] = [old, new].map(|[it]| match it {
            Answer::Rows(rows) => [Answer::Rows(Rows { kept: None, ..rows })],
            other => [other],
        });
        let unkept =
            ["", "ORDER BY a", "ORDER BY a, b"].map(|it| word(&format!("SELECT * FROM t {it}"), &old, &new));
        assert_eq!(unkept, words);
        let taking = |all: &[u64]| {
            Vec::from_iter(
                all.iter().map(|&it| Answer::Rows(Rows { took: Duration::from_millis(it), ..Rows::of([]) })),
            )
        };
        let words = [[900, 800], [900, 500]].map(|new| word("", &taking(&[100, 100, 5000]), &taking(&new)));
        assert_eq!(words, ["changed", "same"]);
    }
}
