//! Checking queries over all the devices of a table.
//!
//! When a run is split into parts, one part knows nothing of how far the others have come. Its own devices
//! have one right answer; those of the others may have any of their lines so far.

use anyhow::Result;

use crate::answer::{compare, row};
use crate::client::Row;

/// What one device sends in a query's range. Sources come in the order of their names.
pub(super) struct Source<'a, R> {
    pub device: &'a str,
    /// Whether all of `readings` are known to have been acknowledged.
    pub is_complete: bool,
    pub readings: R,
}

pub(super) trait Readings: Iterator<Item = f64> + Clone {}
impl<R: Iterator<Item = f64> + Clone> Readings for R {}

impl<R> Source<'_, R> {
    fn cell<'a>(&self, rows: &'a [Row], column: &str) -> Option<&'a serde_json::Value> {
        rows.iter().find(|row| row.get("device").is_some_and(|name| name == self.device))?.get(column)
    }
}

/// The ten devices with the highest peaks.
pub(super) fn check_top_ten<R: Readings>(sources: &[Source<R>], actual: &[Row]) -> Result<()> {
    let peak = |source: &Source<R>| match source.is_complete {
        true => source.readings.clone().reduce(f64::max),
        false => {
            source.cell(actual, "peak")?.as_f64().filter(|&peak| source.readings.clone().any(|it| it == peak))
        }
    };
    let mut peaks: Vec<_> =
        sources.iter().filter_map(|source| Some((source.device, peak(source)?))).collect();
    peaks.sort_by(|a, b| b.1.total_cmp(&a.1));
    let to_row = |&(device, peak): &(&str, f64)| row([("device", device.into()), ("peak", peak.into())]);
    compare(actual, &peaks.iter().take(10).map(to_row).collect::<Vec<_>>())
}

/// How many readings of each device are above a threshold.
pub(super) fn check_threshold<R: Readings>(sources: &[Source<R>], above: f64, actual: &[Row]) -> Result<()> {
    let to_row = |source: &Source<R>| {
        let mut readings = source.readings.clone().filter(|&reading| reading > above).count() as u64;
        if !source.is_complete && readings > 0 {
            readings = readings.min(source.cell(actual, "readings")?.as_u64()?);
        }
        (readings > 0).then(|| row([("device", source.device.into()), ("readings", readings.into())]))
    };
    compare(actual, &sources.iter().filter_map(to_row).collect::<Vec<_>>())
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;

    fn sources() -> [Source<'static, std::array::IntoIter<f64, 2>>; 2] {
        [
            Source { device: "mine", is_complete: true, readings: [1.5, 4.5].into_iter() },
            Source { device: "other", is_complete: false, readings: [2.5, 6.5].into_iter() },
        ]
    }

    fn rows<T: Copy + Into<Value>>(column: &str, cells: &[(&str, T)]) -> Vec<Row> {
        cells.iter().map(|&(device, cell)| row([("device", device.into()), (column, cell.into())])).collect()
    }

    #[test]
    fn another_part_may_lag_but_not_invent_peaks() {
        let passes = |cells: &[(&str, f64)]| check_top_ten(&sources(), &rows("peak", cells)).is_ok();
        assert!(passes(&[("other", 6.5), ("mine", 4.5)]));
        assert!(passes(&[("mine", 4.5), ("other", 2.5)]));
        assert!(passes(&[("mine", 4.5)]));
        assert!(!passes(&[("mine", 4.5), ("other", 6.5)]), "out of order");
        assert!(!passes(&[("other", 5.5), ("mine", 4.5)]), "never sent");
        assert!(!passes(&[("other", 6.5), ("mine", 1.5)]), "an acknowledged reading is missing");
        assert!(!passes(&[("other", 6.5)]));
    }

    #[test]
    fn another_part_may_lag_but_not_invent_readings() {
        let passes =
            |cells: &[(&str, u64)]| check_threshold(&sources(), 1.0, &rows("readings", cells)).is_ok();
        assert!(passes(&[("mine", 2), ("other", 2)]) && passes(&[("mine", 2), ("other", 1)]));
        assert!(passes(&[("mine", 2)]));
        assert!(!passes(&[("mine", 2), ("other", 3)]));
        assert!(!passes(&[("mine", 1), ("other", 2)]));
        assert!(!passes(&[("mine", 2), ("stranger", 1)]));
    }
}
