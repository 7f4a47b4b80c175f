//! Some times of some series, gathered within a bound on their memory.

use std::ops::RangeInclusive;

use windlass_base::HashMap;
use windlass_batch::PlaceBy;
use windlass_scan::TimeRange;

use crate::erase::coalesce;

/// What a series takes besides its key and its ranges.
const SERIES_BYTES: usize = 80;
/// The ranges of one series may take this share of the room.
const SERIES_SHARE: usize = 8;

#[derive(Default)]
pub struct Windows(HashMap<Box<[u8]>, Vec<TimeRange>>);

impl Windows {
    /// They rise, and neither overlap nor adjoin.
    #[inline]
    pub fn of(&self, key: &[u8]) -> &[TimeRange] {
        self.0.get(key).map_or(&[], Vec::as_slice)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Those of all series together.
    pub fn all(&self) -> Vec<TimeRange> {
        let mut all: Vec<_> = self.0.values().flatten().copied().collect();
        coalesce(&mut all);
        all
    }
}

/// The position of the first of some rising `windows` that does not end before `time`.
#[inline]
pub fn window_at(windows: &[TimeRange], time: i64) -> usize {
    windows.partition_point(|window| window.max < time)
}

#[inline]
pub fn reaches(windows: &[TimeRange], time: TimeRange) -> bool {
    windows.get(window_at(windows, time.min)).is_some_and(|window| window.min <= time.max)
}

/// [`Windows`] that are being found.
#[derive(Default)]
pub struct Gathering {
    windows: Windows,
    bytes: usize,
    room: usize,
}

impl Gathering {
    pub fn new(room: usize) -> Self {
        Self { room, ..Self::default() }
    }

    /// A series that has too many ranges gets its shortest gaps too.
    pub fn add(&mut self, key: Box<[u8]>, ranges: Vec<TimeRange>) {
        let own_bytes = SERIES_BYTES + key.len();
        let held = self.windows.0.entry(key).or_default();
        self.bytes -= size_of_val(&held[..]);
        if held.is_empty() {
            (*held, self.bytes) = (ranges, self.bytes + own_bytes);
        } else {
            held.extend(ranges);
        }
        let most = (self.room / SERIES_SHARE / size_of::<TimeRange>()).max(2);
        if held.len() > most {
            close_gaps(held, most / 2);
        }
        self.bytes += size_of_val(&held[..]);
    }

    pub fn is_overfull(&self) -> bool {
        self.bytes > self.room
    }

    /// An earlier end for `run`, in which it became overfull, that leaves out half of its series or more.
    pub fn earlier_end(&self, by: PlaceBy, run: &RangeInclusive<u64>) -> u64 {
        let mut places = Vec::from_iter(self.windows.0.keys().map(|key| by.place(key)));
        let fitting = places.len() * self.room / self.bytes.max(self.room) / 2;
        places.select_nth_unstable(fitting).1.saturating_sub(1).max(*run.start())
    }

    /// How many places would fill most of the room, if their series were like those of `run`, which it has.
    pub fn next_width(&self, run: &RangeInclusive<u64>) -> u64 {
        let share = self.bytes as f64 / (0.75 * self.room as f64);
        (((run.end() - run.start()) as f64 + 1.0) / share) as u64
    }

    pub fn finish(mut self) -> Windows {
        self.windows.0.values_mut().for_each(coalesce);
        self.windows
    }
}

/// Leaves no more than `most`.
fn close_gaps(ranges: &mut Vec<TimeRange>, most: usize) {
    coalesce(ranges);
    if let Some(excess) = ranges.len().checked_sub(most + 1) {
        let mut gaps = Vec::from_iter(ranges.windows(2).map(|two| two[1].min.abs_diff(two[0].max)));
        let widest = *gaps.select_nth_unstable(excess).1;
        ranges.dedup_by(|next, held| {
            let joins = next.min.abs_diff(held.max) <= widest;
            held.max = if joins { next.max } else { held.max };
            joins
        });
    }
    ranges.shrink_to_fit();
}
