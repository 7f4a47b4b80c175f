//! Whether memory, unflushed data and the compaction backlog are level over a run.
//!
//! Memory and unflushed data are judged by their peaks. The backlog is a spike for each merge, as high as
//! the merge is large however promptly it is done, so its peaks say which merges fell in a span and not
//! whether compaction keeps up. It is judged by its median, which is zero while merges are done as they come,
//! and by its lowest reading at the end, for compaction that stuck too late in the run to move a median.

use std::collections::BTreeMap;

use super::monitor::{BACKLOG, Second, UNFLUSHED};

/// Below this many bytes a quantity is too small for its ratio to mean anything.
const FLOOR: f64 = (1 << 20) as f64;
const PEAK: f64 = 1.0;
const MEDIAN: f64 = 0.5;
const LOWEST: f64 = 0.0;
/// Within this many last seconds, the backlog must have been back at its level.
const END_SECONDS: usize = 20;

pub(super) fn growths(seconds: &[Second]) -> BTreeMap<&'static str, f64> {
    let memory = |second: &Second| Some(second.memory.values().copied().reduce(|a, b| a + b)? as f64);
    let gauge = |name| seconds.iter().map(|second| second.gauges.get(name).copied()).collect::<Vec<_>>();
    let all = [
        ("memory", growth(&seconds.iter().map(memory).collect::<Vec<_>>(), PEAK)),
        (UNFLUSHED, growth(&gauge(UNFLUSHED), PEAK)),
        (BACKLOG, backlog_growth(&gauge(BACKLOG))),
    ];
    all.into_iter().filter_map(|(name, growth)| Some((name, growth?))).collect()
}

fn backlog_growth(readings: &[Option<f64>]) -> Option<f64> {
    let end = level(&readings[readings.len().saturating_sub(END_SECONDS)..], LOWEST)?;
    Some(growth(readings, MEDIAN)?.max(end / level(third(readings, 1), MEDIAN)?))
}

/// A quantile of the last third of the readings over the same of the middle third.
fn growth(readings: &[Option<f64>], quantile: f64) -> Option<f64> {
    Some(level(third(readings, 2), quantile)? / level(third(readings, 1), quantile)?)
}

fn third<T>(readings: &[T], number: usize) -> &[T] {
    &readings[readings.len() * number / 3..readings.len() * (number + 1) / 3]
}

fn level(readings: &[Option<f64>], quantile: f64) -> Option<f64> {
    let mut readings: Vec<f64> = readings.iter().flatten().copied().collect();
    readings.sort_by(f64::total_cmp);
    Some(readings[(readings.len().checked_sub(1)? as f64 * quantile) as usize].max(FLOOR))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mix::report::GROWTH_LIMIT;

    const MB: f64 = 1e6;

    type Judge = fn(&[Option<f64>]) -> Option<f64>;
    const BY_PEAKS: Judge = |readings| growth(readings, PEAK);

    fn judged_level(judge: Judge, bytes_at: impl Fn(u32) -> f64) -> bool {
        let readings: Vec<_> = (0..240).map(|second| Some(bytes_at(second))).collect();
        judge(&readings).unwrap() <= GROWTH_LIMIT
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
        assert!(judged_level(backlog_growth, merges));
        assert!(!judged_level(BY_PEAKS, merges));
    }

    #[test]
    fn a_backlog_that_is_not_worked_off_fails_even_beneath_a_higher_spike() {
        for behind_from in [0, 80, 160, 190, 205, 212] {
            let behind = |second: u32| 0.2 * MB * f64::from(second.saturating_sub(behind_from));
            assert!(!judged_level(backlog_growth, |second| merges(second) + behind(second)), "{behind_from}");
            let early_spike = |second| if second == 100 { 500.0 * MB } else { behind(second) };
            assert!(!judged_level(backlog_growth, early_spike) && judged_level(BY_PEAKS, early_spike));
        }
    }
}
