//! Bad input. `tests/clients` checks the answers to good input, through a cluster.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::Value;
use windlass_base::{ColumnKind, DatabaseId, TableId};
use windlass_catalog::TableSchema;
use windlass_sql::Result;

use crate::ast::Body;
use crate::{parser, select};

fn sql_for(text: &str) -> Result<String> {
    let mut table = TableSchema::new(DatabaseId(1), TableId(1), "m");
    for (name, kind) in [("id", ColumnKind::Tag), ("v", ColumnKind::Float), ("a\"b", ColumnKind::Integer)] {
        table.push(name, kind);
    }
    let mut sql = String::new();
    for statement in parser::parse(text, &Value::Null)? {
        if let Body::Select(select) = &statement.body {
            sql.extend(select::translate(&statement, select, &table, 0)?.map(|part| part.sql));
        }
    }
    Ok(sql)
}

#[test]
fn quotes_in_names_and_values_stay_quoted() {
    let sql = sql_for(r#"SELECT "a\"b" AS "x\" --" FROM m WHERE id = 'it\'s' AND id =~ /'\//"#).unwrap();
    for part in [r#""a""b""#, r#"AS "x"" --""#, "= 'it''s'", "~ '''/'"] {
        assert!(sql.contains(part), "{part} is not in {sql}");
    }
}

#[test]
fn oversized_statements_are_refused() {
    for text in [
        format!("SELECT {}v FROM m", "- ".repeat(100)),
        format!("SELECT v{} FROM m", " + v".repeat(5_000)),
        format!("SELECT {}* FROM m", "*, ".repeat(400)),
        format!("SELECT v FROM {}/m/", "/m/, ".repeat(500)),
        "SELECT v FROM /(x{1000}){1000}/".into(),
    ] {
        assert!(sql_for(&text).is_err(), "{text:.60}");
    }
    assert!(sql_for(&format!("SELECT v{} FROM m", " + v".repeat(490))).is_ok());
}

#[test]
fn damaged_statements_never_panic() {
    let whole = "SELECT moving_average ( derivative ( mean ( v ) , 1m ) , 3 ) * 2 AS x FROM db . rp . m WHERE \
                 id =~ /a/ AND time > now ( ) - 1h GROUP BY time ( 1m , -5s ) , * fill ( 0 ) ORDER BY time DESC \
                 LIMIT 5 OFFSET 2 SLIMIT 1 tz ( 'UTC' ) ; SHOW TAG VALUES FROM m WITH KEY IN ( id )";
    let words: Vec<_> = whole.split(' ').collect();
    #[rustfmt::skip]
    let odd = ["", "µ", "é", "'", "\"", "\\", "/", "/*", "--", "$", "::", "0s", "1µ", "9223372036854775807", "9223372036854775807ns", "1e999", "log ( )"];
    let (mut rng, mut accepted) = (StdRng::seed_from_u64(1), 0);
    for _ in 0..20_000 {
        let mut damaged = words.clone();
        for _ in 0..rng.random_range(1..4) {
            let from = if rng.random() { &words[..] } else { &odd[..] };
            damaged[rng.random_range(0..words.len())] = from.choose(&mut rng).unwrap();
        }
        accepted +=
            usize::from(sql_for(&damaged.join(if rng.random_ratio(9, 10) { " " } else { "" })).is_ok());
    }
    assert!(accepted > 200, "only {accepted} reached the translator");
}
