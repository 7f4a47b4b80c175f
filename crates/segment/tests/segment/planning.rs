//! The compaction policy, on summaries alone.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use windlass_base::{ColumnId, Sequence, TableId};
use windlass_batch::{RowsBuilder, SeriesKey, Value};
use windlass_scan::TimeRange;
use windlass_segment::{Binding, VolumePlan, plan_volume};
use windlass_segment::{Effort, Plan, SegmentId, Summary, plan_compaction, plan_compaction_within};

use crate::shard::Shard;

const MEGABYTE: u64 = 1 << 20;

fn summary(set: u64, bytes: u64, time: TimeRange) -> Summary {
    let (id, tables, hashes) = (SegmentId { set, part: 0 }, TableId(1)..=TableId(1), 0..=u64::MAX);
    Summary {
        renumbered: Default::default(),
        rollup: None,
        format: windlass_segment::SegmentFormat::SECOND,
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

/// A settled set an hour, each after a thin one whose rows are up to a month late.
#[test]
fn a_year_of_sets_keeps_a_short_list_and_its_write_order() {
    // Each entry has its depth, and the hours and times of the sets within it.
    type Entry = (Summary, u8, Vec<(u64, TimeRange)>);
    let (mut list, mut most) = (Vec::<Entry>::new(), 0);
    let join = |inputs: &[Entry], id, bytes, depth| {
        let time = inputs.iter().fold(TimeRange::EMPTY, |time, it| time.union(it.0.time));
        (summary(id, bytes, time), depth, inputs.iter().flat_map(|it| it.2.clone()).collect())
    };
    for hour in 0..365 * 24 {
        let (late, timely) =
            (TimeRange { min: hour as i64 - 720, max: hour as i64 - 1 }, TimeRange::at(hour as i64));
        list.push((summary(hour * 100, 2 * MEGABYTE, late), 0, vec![(hour, late)]));
        for part in 0..8 {
            let whole = summary(hour * 100 + 1, 16 * MEGABYTE, timely);
            let within = Vec::from_iter((part == 0).then_some((hour, timely)));
            list.push((Summary { id: SegmentId { part, ..whole.id }, ..whole }, 0, within));
        }
        let start = list.iter().rposition(|it| it.1 > 0).map_or(0, |volume| volume + 1);
        let open: Vec<_> = list[start..].iter().map(|it| &it.0).collect();
        if let Some(Plan { inputs, anchor }) = plan_compaction(&open, Effort::Routine) {
            let merged: Vec<_> = inputs.iter().map(|&at| list[start + at].clone()).collect();
            list[start + anchor] = join(&merged, hour * 100 + 2, merged.iter().map(|it| it.0.bytes).sum(), 0);
            inputs.iter().rev().filter(|&&at| at != anchor).for_each(|&at| _ = list.remove(start + at));
        }
        while let Some(VolumePlan { inputs, place }) =
            plan_volume(&list.iter().map(|it| (&it.0, it.1)).collect::<Vec<_>>(), Binding::default())
        {
            let mut bound: Vec<_> = inputs.iter().rev().map(|&at| list.remove(at)).collect();
            bound.reverse();
            let depth = bound.iter().map(|it| it.1).max().unwrap() + 1;
            list.insert(place, join(&bound, hour * 100 + 2 + u64::from(depth), 0, depth));
        }
        most = most.max(list.len());
    }
    let order: Vec<_> = list.iter().flat_map(|it| &it.2).collect();
    assert_eq!(order.len(), 2 * 365 * 24);
    for (position, (hour, time)) in order.iter().enumerate() {
        assert!(order[position..].iter().take(200).all(|later| later.0 >= *hour || !later.1.overlaps(*time)));
    }
    assert!(most <= 160, "{most} parts");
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

#[test]
fn a_merge_with_little_memory_takes_fewer_sets_but_still_takes_some() {
    let uneven = |set: u64| Summary {
        series: 100_000,
        ..summary(set, (16 + set % 2 * 4) * MEGABYTE, TimeRange { min: 0, max: 9 })
    };
    let list: Vec<_> = (0..16).map(uneven).collect();
    for effort in [Effort::Routine, Effort::Full] {
        let taken = |held| {
            plan_compaction_within(&list.iter().collect::<Vec<_>>(), effort, held).unwrap().inputs.len()
        };
        assert_eq!([0, 130 * MEGABYTE, 320 * MEGABYTE].map(taken), [6, 8, 16]);
    }
}

#[test]
fn sparse_sets_merge_beyond_the_usual_size_and_sooner_if_their_series_recur() {
    let sparse = |set: u64, series: u64, readings: u64| Summary {
        format: windlass_segment::SegmentFormat::THIRD,
        series,
        points: series * readings * 3,
        ..summary(set, series * (11 + 3 * readings), TimeRange::at(set as i64 * 900_000_000_000))
    };
    let in_parts = |sets: &[(u64, u64)]| -> Vec<_> {
        let part =
            |set, readings, part| Summary { id: SegmentId { set, part }, ..sparse(set, 500_000, readings) };
        let each = (0..).zip(sets).map(|(set, &(millions, readings))| (set, 2 * millions as u32, readings));
        each.flat_map(|(set, parts, readings)| (0..parts).map(move |at| part(set, readings, at))).collect()
    };
    let merged = |sets: &[_]| plan(&in_parts(sets), Effort::Routine).map_or(0, |plan| plan.inputs.len());
    assert_eq!(merged(&[(10, 1); 6]), 120);
    assert_eq!(merged(&[(10, 1); 5]), 0, "nothing shows that their series recur");
    assert_eq!(merged(&[(10, 2), (4, 1), (4, 1)]), 36);
    assert_eq!(merged(&[(10, 2), (4, 1)]), 0);
    let list = in_parts(&[(30, 4); 4]);
    assert_eq!(plan_volume(&Vec::from_iter(list.iter().map(|it| (it, 0))), Binding::default()), None);
}
