//! The compaction policy, on summaries alone.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use windlass_base::{ColumnId, Sequence, TableId};
use windlass_batch::{RowsBuilder, SeriesKey, Value};
use windlass_scan::TimeRange;
use windlass_segment::{Effort, Plan, SegmentId, Summary, plan_compaction};

use crate::shard::Shard;

const MEGABYTE: u64 = 1 << 20;

fn summary(set: u64, bytes: u64, time: TimeRange) -> Summary {
    let (id, tables, hashes) = (SegmentId { set, part: 0 }, TableId(1)..=TableId(1), 0..=u64::MAX);
    Summary {
        id,
        bytes,
        root_bytes: 0,
        tables,
        hashes,
        time,
        bulk: time,
        series: 1000,
        points: bytes,
        stamp: Sequence(1),
    }
}

fn plan(list: &[Summary], effort: Effort) -> Option<Plan> {
    plan_compaction(&list.iter().collect::<Vec<_>>(), effort)
}

#[test]
fn no_plan_moves_a_segment_past_one_that_shares_time_with_it() {
    let mut leaps = 0;
    for seed in crate::seeds(1000) {
        let mut rng = StdRng::seed_from_u64(seed);
        let random = |set| {
            let min = if rng.random_bool(0.8) { set as i64 * 10 } else { rng.random_range(0..300) };
            summary(set, 1 << rng.random_range(18..30), TimeRange { min, max: min + rng.random_range(0..12) })
        };
        let mut list: Vec<_> = (0..30).map(random).collect();
        // Some sets have several parts, which need not be listed together.
        for position in (2..list.len()).filter(|_| rng.random_bool(0.2)) {
            list[position].id = SegmentId { part: position as u32, ..list[position - 1 - position % 2].id };
        }
        for Plan { inputs, anchor } in
            [Effort::Routine, Effort::Full].into_iter().filter_map(|effort| plan(&list, effort))
        {
            assert!(inputs.contains(&anchor));
            for &input in &inputs {
                for passed in
                    (input.min(anchor)..input.max(anchor)).filter(|position| !inputs.contains(position))
                {
                    assert!(!list[passed].time.overlaps(list[input].time));
                    leaps += 1;
                }
            }
        }
    }
    assert!(leaps > 0);
}

/// Returns the most sets at any time, and how often a byte was rewritten. Each flush reaches `late` minutes back.
fn flush_each_minute(minutes: u64, late: i64, mut size: impl FnMut(u64) -> u64) -> (usize, f64) {
    let (mut list, mut most, mut flushed, mut rewritten) = (Vec::new(), 0, 0, 0);
    for minute in 0..minutes {
        list.push(summary(minute, size(minute), TimeRange { min: minute as i64 - late, max: minute as i64 }));
        flushed += list[list.len() - 1].bytes;
        most = most.max(list.len());
        while let Some(Plan { inputs, anchor }) = plan(&list, Effort::Routine) {
            let bytes = inputs.iter().map(|&input| list[input].bytes).sum();
            let time = inputs.iter().fold(TimeRange::EMPTY, |time, &input| time.union(list[input].time));
            list[anchor] = summary(list[anchor].id.set, bytes, time);
            inputs.iter().rev().filter(|&&input| input != anchor).for_each(|&input| _ = list.remove(input));
            rewritten += bytes;
        }
    }
    (most, rewritten as f64 / flushed as f64)
}

#[test]
fn a_week_of_flushes_keeps_few_sets_and_rewrites_little() {
    let mut rng = StdRng::seed_from_u64(1);
    let steady = flush_each_minute(7 * 1440, 0, |_| MEGABYTE / 32);
    let uneven = flush_each_minute(7 * 1440, 0, |_| 1 << rng.random_range(6..19));
    println!("most sets and rewrites: steady {steady:?}, uneven {uneven:?}");
    for (most, rewrites) in [steady, uneven] {
        assert!(most <= 32 && rewrites <= 6.0);
    }
}

#[test]
fn uneven_flushes_that_overlap_are_merged_too() {
    let mut rng = StdRng::seed_from_u64(1);
    for every in [2, 3, 5, 6, 10] {
        let size = |minute| if minute % every == 0 { rng.random_range(12_000..36_000) } else { 400 };
        let (most, rewrites) = flush_each_minute(3 * 1440, 10, size);
        println!("a large flush every {every}: {most} sets, {rewrites} rewrites");
        assert!(most <= 60 && rewrites <= 7.0);
    }
}

#[test]
fn one_huge_series_beside_small_ones_is_not_merged_into_a_larger() {
    let part = |set, part, bytes, series| Summary {
        id: SegmentId { set, part },
        series,
        ..summary(set, bytes, TimeRange::at(set as i64))
    };
    let list: Vec<_> =
        (0..16).flat_map(|set| [part(set, 0, 30 * MEGABYTE, 1), part(set, 1, 900, 5000)]).collect();
    assert_eq!(plan(&list, Effort::Routine), None);
    assert_eq!(plan(&list, Effort::Full).unwrap().inputs, [0, 1, 2, 3]);
}

#[tokio::test]
async fn late_rows_are_parted_from_a_large_set_of_timely_ones() {
    let (mut shard, mut rng) = (Shard::new(1), StdRng::seed_from_u64(1));
    for minute in 0..6 {
        let mut builder = RowsBuilder::default();
        for key in (0..100).map(|device| SeriesKey::encode([(ColumnId(0), &*device.to_string())])) {
            for time in (minute * 60..minute * 60 + 60).chain([-rng.random_range(1..2_500_000)]) {
                builder.push(
                    TableId(1),
                    &key,
                    time,
                    (1..40).map(|id| (ColumnId(id), Value::Unsigned(rng.random()))),
                );
            }
        }
        shard.write(builder.finish());
        shard.flush().await;
    }
    shard.compact(Effort::Routine).await;
    let [late, timely] = [0, 1].map(|position| &shard.segments[position].summary);
    assert!(late.time.max < 0 && late.points == 6 * 100 * 39);
    assert_eq!((timely.time, timely.points), (TimeRange { min: 0, max: 359 }, 360 * 100 * 39));
    assert_eq!(shard.plan(Effort::Full), None);
}
