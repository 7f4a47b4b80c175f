//! InfluxQL's parser, and the arithmetic of its conditions and buckets.
#![no_main]
#![allow(dead_code, unused_imports)]

// The few names that these files take from the SQL engine and from their own crate's root are given below, which
// spares building DataFusion.
extern crate self as windlass_sql;

#[path = "../../crates/influxql/src/formula.rs"]
mod formula;
#[path = "../../crates/influxql/src/syntax/mod.rs"]
mod syntax;
#[path = "../../crates/influxql/src/time.rs"]
mod time;
#[path = "../../crates/influxql/src/value.rs"]
mod value;

use windlass_base::ColumnKind;

use crate::syntax::{Read, Statement};
use crate::value::Value;

const SEEDS: [&str; 6] = [
    r#"SELECT mean("v") * 2 AS "x", last(s) FROM "db"."rp"."m" WHERE (id =~ /^a|b$/ OR id != 'c') AND time > now() - 1h GROUP BY time(10s, 1s), "id" fill(previous) ORDER BY time DESC LIMIT 5 OFFSET 1 SLIMIT 2 tz('Europe/Oslo')"#,
    "SELECT *, id::tag, v::float FROM /m/ WHERE time >= '2025-03-01T00:00:00Z' AND time < 1740787200000ms AND v > $p GROUP BY *",
    "SELECT non_negative_derivative(max(v), 1s), moving_average(mean(n), 3), cumulative_sum(sum(v)) FROM m GROUP BY time(1m) fill(0)",
    "SELECT percentile(v, 95), count(distinct(n)), spread(/v/), difference(first(v)) FROM m; SELECT abs(-v) % 2 FROM m -- c",
    r#"SHOW TAG VALUES ON db FROM m WITH KEY IN ("id", "x") WHERE id = 'a' LIMIT 3; SHOW FIELD KEYS; SHOW TAG KEYS"#,
    "SHOW MEASUREMENTS WITH MEASUREMENT =~ /(?i)m/; SHOW RETENTION POLICIES; SHOW DATABASES",
];

#[derive(Debug, PartialEq)]
pub struct Error;
pub type Result<T, E = Error> = std::result::Result<T, E>;

pub enum Param {
    Null,
    Boolean(bool),
    Number(serde_json::Number),
    Text(String),
    Typed(String, ParamType),
}

pub enum ParamType {
    Decimal {},
}

impl Param {
    fn text(&self) -> Option<&str> {
        if let Self::Text(text) = self { Some(text) } else { None }
    }
}

pub struct Params([(&'static str, Param); 2]);

impl Params {
    fn get(&self, name: &str) -> Result<&Param> {
        self.0.iter().find(|(known, _)| *known == name).map(|(_, value)| value).ok_or(Error)
    }
}

fn zone_grain<Zone>(_: &Zone, range: windlass_scan::TimeRange) -> Option<i64> {
    (range.min > 0).then_some(3_600_000_000_000)
}

fn check_match(_regex: &str, _text: &str) -> Result<()> {
    Ok(())
}

fn invalid(_: impl Into<String>) -> Error {
    Error
}

libfuzzer_sys::fuzz_target!(init: windlass_fuzz::seed(SEEDS), |text: &str| {
    let row = [Value::Text(value::text("a")), Value::Float(-1.5), Value::Integer(i64::MIN), Value::Unsigned(u64::MAX)];
    let params = Params([("p", Param::Number(1.into())), ("q", Param::Text("a".into()))]);
    for statement in syntax::parse(text, &params).unwrap_or_default() {
        let Statement::Read(Read::Select(select)) = statement else { continue };
        let clock = time::Clock { now: 1 << 60, zone: select.zone };
        let Ok(condition) = clock.condition(select.condition.as_ref()) else { continue };
        if let Some((width, _)) = select.buckets {
            let buckets = time::Buckets { width, offset: width / 3, zone: select.zone };
            _ = [condition.range.min, condition.range.max].map(|time| buckets.next(buckets.start(time)));
        }
        let mut slot = |column: &syntax::Reference| Some((column.name.len() % row.len(), ColumnKind::Float));
        if let Some(Ok(formula)) = condition.rest.map(|rest| formula::Formula::condition(&rest, "m", &mut slot)) {
            _ = formula.holds(0, &row);
        }
    }
});
