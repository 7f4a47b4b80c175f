//! InfluxQL's parser, and its translation of `SELECT` to SQL.
#![no_main]

// The few names that these files take from Arrow, the SQL engine and from their own crate's root are given below, which
// spares building DataFusion.
extern crate self as arrow;
extern crate self as windlass_sql;

pub mod compute {
    pub mod kernels {
        pub use arrow_cast::parse as cast_utils;
    }
}

#[path = "../../crates/influxql/src/ast.rs"]
mod ast;
#[path = "../../crates/influxql/src/condition.rs"]
mod condition;
#[path = "../../crates/influxql/src/fields.rs"]
mod fields;
#[path = "../../crates/influxql/src/lexer.rs"]
mod lexer;
#[path = "../../crates/influxql/src/parser.rs"]
mod parser;
#[path = "../../crates/influxql/src/select.rs"]
mod select;
#[path = "../../crates/influxql/src/text.rs"]
mod text;

use windlass_base::{ColumnKind, DatabaseId, TableId};
use windlass_catalog::TableSchema;

const MEASUREMENT: &str = "iox::measurement";
const SEEDS: [&str; 6] = [
    r#"SELECT mean("v") * 2 AS "x", last(s) FROM "db"."rp"."m" WHERE (id =~ /^a|b$/ OR id != 'c') AND time > now() - 1h GROUP BY time(10s, 1s), "id" fill(previous) ORDER BY time DESC LIMIT 5 OFFSET 1 SLIMIT 2 tz('Europe/Oslo')"#,
    "SELECT *, id::tag, v::float FROM /m/ WHERE time >= '2025-03-01T00:00:00Z' AND time < 1740787200000ms AND v > $p GROUP BY *",
    "SELECT non_negative_derivative(max(v), 1s), moving_average(mean(n), 3), cumulative_sum(sum(v)) FROM m GROUP BY time(1m) fill(0)",
    "SELECT percentile(v, 95), count(distinct(n)), spread(/v/), difference(first(v)) FROM m; SELECT abs(-v) % 2 FROM m -- c",
    r#"SHOW TAG VALUES ON db FROM m WITH KEY IN ("id", "x") WHERE id = 'a' LIMIT 3; SHOW FIELD KEYS; SHOW TAG KEYS"#,
    "SHOW MEASUREMENTS WITH MEASUREMENT =~ /(?i)m/; SHOW RETENTION POLICIES; SHOW DATABASES",
];

#[derive(Debug)]
pub struct Error;
pub type Result<T, E = Error> = std::result::Result<T, E>;

struct Part {
    sql: String,
    tags: usize,
}

fn invalid(_: impl Into<String>) -> Error {
    Error
}

libfuzzer_sys::fuzz_target!(init: windlass_fuzz::seed(SEEDS), |text: &str| {
    let mut table = TableSchema::new(DatabaseId(1), TableId(1), "m");
    use ColumnKind::{Boolean, Float, Integer, String, Tag};
    for (name, kind) in [("id", Tag), ("v", Float), ("n", Integer), ("s", String), ("b", Boolean)] {
        table.push(name, kind);
    }
    for statement in parser::parse(text, &serde_json::json!({ "p": 1, "q": "a" })).unwrap_or_default() {
        if let ast::Body::Select(select) = &statement.body {
            _ = select::translate(&statement, select, &table, 1 << 60);
        }
    }
});
