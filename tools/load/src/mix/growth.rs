//! Whether memory, unflushed data and the compaction backlog are level over a run.
//!
//! Memory and unflushed data are judged by their peaks. The backlog is a spike for each merge, as high as
//! the merge is large however promptly it is done, so its peaks say which merges fell in a span and not
//! whether compaction keeps up. It is judged by its median, which is zero while merges are done as they come.

use std::collections::BTreeMap;

use super::monitor::{BACKLOG, Second, UNFLUSHED};

/// Below this many bytes a quantity is too small for its ratio to mean anything.
const FLOOR: f64 = (1 << 20) as f64;
const PEAK: f64 = 1.0;
const MEDIAN: f64 = 0.5;

pub(super) fn growths(seconds: &[Second]) -> BTreeMap<&'static str, f64> {
    let memory = |second: &Second| Some(second.memory.values().copied().reduce(|a, b| a + b)? as f64);
    let gauge = |name| seconds.iter().map(|second| second.gauges.get(name).copied()).collect::<Vec<_>>();
    let all = [
        ("memory", growth(&seconds.iter().map(memory).collect::<Vec<_>>(), PEAK)),
        (UNFLUSHED, growth(&gauge(UNFLUSHED), PEAK)),
        (BACKLOG, growth(&gauge(BACKLOG), MEDIAN)),
    ];
    all.into_iter().filter_map(|(name, growth)| Some((name, growth?))).collect()
}

/// A quantile of the last third of the readings over the same of the middle third.
fn growth(readings: &[Option<f64>], quantile: f64) -> Option<f64> {
    let level = |third: usize| {
        let span = &readings[readings.len() * third / 3..readings.len() * (third + 1) / 3];
        let mut span: Vec<f64> = span.iter().flatten().copied().collect();
        span.sort_by(f64::total_cmp);
        Some(span[(span.len().checked_sub(1)? as f64 * quantile) as usize].max(FLOOR))
    };
    Some(level(2)? / level(1)?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mix::report::GROWTH_LIMIT;

    const MB: f64 = 1e6;

    fn judged_level(quantile: f64, bytes_at: impl Fn(u32) -> f64) -> bool {
        let readings: Vec<_> = (0..240).map(|second| Some(bytes_at(second))).collect();
        growth(&readings, quantile).unwrap() <= GROWTH_LIMIT
    }

    /// A merge every 20 s that is done in 2, and one large one late in the run.
    fn merges(second: u32) -> f64 {
        match second {
            200..204 => 90.0 * MB,
            _ if second % 20 < 2 => 30.0 * MB,
            _ => 0.0,
        }
    }

    #[test]
    fn a_large_merge_that_is_done_at_once_is_no_growth() {
        assert!(judged_level(MEDIAN, merges));
        assert!(!judged_level(PEAK, merges));
    }

    #[test]
    fn a_backlog_that_is_not_worked_off_fails_even_beneath_a_higher_spike() {
        for behind_from in [0, 80, 160, 190] {
            let behind = |second: u32| 0.2 * MB * f64::from(second.saturating_sub(behind_from));
            assert!(!judged_level(MEDIAN, |second| merges(second) + behind(second)), "{behind_from}");
            let early_spike = |second| if second == 100 { 500.0 * MB } else { behind(second) };
            assert!(!judged_level(MEDIAN, early_spike) && judged_level(PEAK, early_spike));
        }
    }
}
