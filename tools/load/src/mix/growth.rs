//! Whether memory, unflushed data and the compaction backlog are level over a run.

use std::collections::BTreeMap;

use super::monitor::{BACKLOG, Second, UNFLUSHED};

/// Below this many bytes a quantity is too small for its ratio to mean anything.
const FLOOR: f64 = (1 << 20) as f64;

pub(super) fn growths(seconds: &[Second]) -> BTreeMap<&'static str, f64> {
    let memory = |second: &Second| Some(second.memory.values().copied().reduce(|a, b| a + b)? as f64);
    let gauge = |name| seconds.iter().map(|second| second.gauges.get(name).copied()).collect::<Vec<_>>();
    let all = [
        ("memory", growth(&seconds.iter().map(memory).collect::<Vec<_>>(), FLOOR, 1.0)),
        (UNFLUSHED, growth(&gauge(UNFLUSHED), FLOOR, 1.0)),
        (BACKLOG, growth(&gauge(BACKLOG), 16.0, 1.0)),
    ];
    all.into_iter().filter_map(|(name, growth)| Some((name, growth?))).collect()
}

/// A quantile of the last third of the readings over the same of the middle third.
fn growth(readings: &[Option<f64>], floor: f64, quantile: f64) -> Option<f64> {
    let level = |third: usize| {
        let span = &readings[readings.len() * third / 3..readings.len() * (third + 1) / 3];
        let mut span: Vec<f64> = span.iter().flatten().copied().collect();
        span.sort_by(f64::total_cmp);
        Some(span[(span.len().checked_sub(1)? as f64 * quantile) as usize].max(floor))
    };
    Some(level(2)? / level(1)?)
}
