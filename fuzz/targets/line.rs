//! Line protocol. The fast encoder and the plain parser must agree on every line.
#![no_main]

#[path = "../../crates/line/tests/line/database.rs"]
mod database;

use windlass_line::{Clock, Precision};

fn seeds() -> Vec<String> {
    let cases: serde_json::Value =
        serde_json::from_str(include_str!("../../tests/cluster/cases/line-protocol-and-sql.json")).unwrap();
    let steps = cases.as_array().unwrap().iter().flat_map(|case| case["steps"].as_array().unwrap());
    steps.filter_map(|step| Some(format!("0{}", step["write"].as_str()?))).collect()
}

libfuzzer_sys::fuzz_target!(init: windlass_fuzz::seed(seeds()), |input: &[u8]| {
    let Some((&precision, body)) = input.split_first() else { return };
    let precisions = [Precision::Nanoseconds, Precision::Auto, Precision::Milliseconds, Precision::Hours];
    let clock = Clock { precision: precisions[usize::from(precision % 4)], now: 1 << 60 };
    database::Database::default().read(body, clock);
});
