//! The generator is held to the benchmark's description of the mix.

use std::collections::{HashMap, HashSet};

use super::*;

fn fleet(seed: u64) -> Fleet {
    Fleet::new(Shape::brightwater(seed, 0.1, 1_800_000_000))
}

#[track_caller]
fn near(actual: f64, expected: f64, tolerance: f64) {
    assert!((actual - expected).abs() <= tolerance, "{actual} is not within {tolerance} of {expected}");
}

#[test]
fn the_mix_has_the_stated_size_and_shares() {
    for seed in 1..4 {
        let fleet = fleet(seed);
        let columns: usize = fleet.tables.iter().map(|table| table.catalog_fields + table.tags).sum();
        near(columns as f64, 500_000.0, 25_000.0);

        let mut shares: HashMap<String, f64> = HashMap::new();
        let mut add = |name: &str, amount: f64| *shares.entry(name.to_owned()).or_default() += amount;
        for device in 0..fleet.devices.len() {
            let line = fleet.line(device, device as i64);
            let values: Vec<Value> = (0..line.table.fields.len()).filter_map(|f| line.value(f)).collect();
            add("points", values.len() as f64);
            add(&format!("{:?}", fleet.senders[line.device.sender].kind), values.len() as f64);
            add("late", f64::from(line.is_late()));
            add("decimal", values.iter().filter(|v| matches!(v, Value::Decimal { .. })).count() as f64);
            add("precise", values.iter().filter(|v| matches!(v, Value::Float(_))).count() as f64);
            add("integer", values.iter().filter(|v| matches!(v, Value::Integer(_))).count() as f64);
        }
        near(shares["points"], 300_000.0, 3_000.0);
        near(shares["late"] / 6000.0, 0.02, 0.006);
        for (name, share) in
            [("Agent", 0.7), ("Gateway", 0.29), ("decimal", 0.7), ("precise", 0.1), ("integer", 0.15)]
        {
            near(shares[name] / shares["points"], share, 0.012);
        }
    }
}

#[test]
fn walk_steps_are_uniform_and_uncorrelated() {
    let fleet = fleet(1);
    let digits = |device, sample| match fleet.line(device, sample).value(HEADLINE_FIELD) {
        Some(Value::Decimal { digits, .. }) => digits,
        other => panic!("the headline field is {other:?}"),
    };
    let steps: Vec<i64> = (0..105)
        .flat_map(|d| (-1000..1000).map(move |s| (d, s)))
        .map(|(d, s)| digits(d, s + 1) - digits(d, s))
        .collect();
    for step in -52..=52 {
        near(steps.iter().filter(|&&s| s == step).count() as f64, 2000.0, 250.0);
    }
    let variance: i64 = steps.iter().map(|step| step * step).sum();
    near(steps.windows(2).map(|pair| pair[0] * pair[1]).sum::<i64>() as f64 / variance as f64, 0.0, 0.02);
}

#[test]
fn a_device_never_repeats_a_time_and_a_table_never_repeats_a_name() {
    let fleet = fleet(2);
    let times: HashSet<i64> = (-360..100_000).map(|sample| fleet.line(5, sample).time()).collect();
    assert_eq!(times.len(), 100_360);
    assert!(times.iter().all(|&time| time > fleet.time_before_all()));
    let names: HashSet<String> = (0..1000).map(|index| fleet.field(3, index).name).collect();
    assert_eq!(names.len(), 1000);
}

#[test]
fn decimals_parse_to_the_number_that_the_checker_expects() {
    for digits in (-2000..2000).chain([123_456_789]) {
        for decimals in 1..=3 {
            let (value, mut text) = (Value::Decimal { digits, decimals }, Vec::new());
            value.write(&mut text);
            assert!(value.matches(&serde_json::from_slice(&text).unwrap()), "{value:?}");
        }
    }
}

#[test]
fn peer_lines_hold_the_readings_that_the_checker_expects() {
    let data = PeerData::new(1, 1500, 10, 1_800_000_000);
    let mut batch = data.batches().remove(1);
    for reading in data.readings(1000, 3).take(5) {
        let mut body = Vec::new();
        assert_eq!(data.write_next(&mut batch, &mut body), 25_000);
        let first = String::from_utf8(body).unwrap().lines().next().unwrap().to_owned();
        assert!(first.contains(&format!(",sensor_03={reading:.3},")), "{first}");
    }
}
