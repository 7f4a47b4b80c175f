//! How a plan's rows are spread over the values of a key, and cutting those into shares.
//!
//! Owners count rows from their indexes, so this costs little beside reading them. Very many series are not counted
//! but [sampled](super::stripes).

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::logical_expr::LogicalPlan;
use futures::TryStreamExt;
use futures::future::try_join_all;
use windlass_base::{ColumnId, ColumnKind};
use windlass_scan::{Aggregate, Datum, Output, Predicate, Scan, Stripe, TimeBucket, TimeRange};

use super::dealing::{self, DEALT_BYTES};
use super::groups::Groups;
use super::keys::{Key, Way, buckets_in, bytes_per_value, may_read_much};
use super::share::Share;
use super::stripes::{self, Sample, Stripes};
use crate::Result;
use crate::fetch::Fetch;
use crate::session::Session;

/// A tag with more values than this is not counted to its end.
const MAX_KEYS: usize = 200_000;
/// Each part costs a plan and a round of scans.
pub(super) const MAX_PARTS: u64 = 4096;
/// An owner aggregates about this many values in the time that one takes to come here and be worked on.
const AGGREGATED_PER_SENT: u64 = 8;
/// A longer list of a tag's values is sent as a range, which owners must test every series against.
const MAX_LISTED: usize = 256;

/// The bytes that the plan would hold of what the scans read.
#[derive(Debug)]
pub(super) enum Spread {
    /// For each value of a tag, NULL first.
    Tags(BTreeMap<Option<String>, u64>),
    /// In all, taken to be even over this range. It is cut only between the buckets.
    Time(TimeRange, u64, Option<TimeBucket>),
    Stripes(Stripes),
}

/// How much the scans of a plan read.
#[derive(Clone, Copy, Default)]
pub(super) struct Amount {
    /// Those that the owners send.
    pub values: u64,
    /// So many would be as much work as those, and the ones that the owners aggregate.
    pub work: u64,
    /// Only if they were sampled.
    pub series: u64,
}

impl Spread {
    /// Also tells `way` what is held of them. `None` if the way is of no use.
    pub async fn of(plan: &LogicalPlan, way: &mut Way, session: &Session) -> Result<Option<(Self, Amount)>> {
        let (is_by_time, deals) = (way.scans[0].1 == Key::Time, dealing::is_in(plan));
        let sample = match session.view.has_stripes() {
            true if !is_by_time || way.buckets.is_some() => stripes::sample(plan, way, session).await?,
            false if deals => return Ok(None),
            _ => Sample::FewValues,
        };
        let is_sampled = matches!(sample, Sample::Many(_));
        let counts = match sample {
            // Each part would decode all of each series' few chunks.
            Sample::Many(_) if is_by_time => return Ok(None),
            Sample::Many(counts) => counts,
            Sample::FewSeries if !may_read_much(plan) => {
                return Ok(Some((Self::Tags(BTreeMap::new()), Amount::default())));
            }
            Sample::FewValues if !may_read_much(plan) => return Ok(None),
            _ => {
                let counts = way.scans.iter().map(|(fetch, key)| count(plan, fetch, *key, None, session));
                let counts = try_join_all(counts.collect::<Vec<_>>()).await?;
                let Some(counts) = counts.into_iter().collect() else { return Ok(None) };
                counts
            }
        };
        let read: Vec<u64> = counts.iter().map(|each| each.values().map(|it| it.values).sum()).collect();
        let aggregated: u64 = counts.iter().flat_map(Counts::values).map(|it| it.aggregated).sum();
        let series = counts.iter().flat_map(Counts::values).filter(|_| is_sampled).map(|it| it.series).sum();
        let values = read.iter().sum();
        let amount = Amount { values, work: values + aggregated / AGGREGATED_PER_SENT, series };
        let size = |fetch: &Arc<Fetch>| {
            way.scans.iter().position(|it| Arc::ptr_eq(&it.0, fetch)).map_or(0, |at| read[at])
        };
        way.held_bytes =
            way.scans.iter().filter_map(|(fetch, _)| bytes_per_value(plan, fetch, &size)).collect();
        let (mut tags, mut time, mut total) = (BTreeMap::new(), TimeRange::EMPTY, 0);
        for (each, bytes) in counts.into_iter().zip(&way.held_bytes) {
            for (tag, count) in each {
                let held = (count.values * bytes).max(count.group_bytes)
                    + u64::from(deals) * count.series * DEALT_BYTES;
                (time, total) = (time.union(count.time), total + held);
                *tags.entry(tag).or_insert(0) += held;
            }
        }
        let spread = match is_by_time {
            true => Self::Time(time, total, way.buckets),
            false if is_sampled || deals => {
                let heaviest = if is_sampled { None } else { tags.into_values().max() };
                Self::Stripes(Stripes::new(way, total, heaviest, deals, session))
            }
            false => Self::Tags(tags),
        };
        Ok(Some((spread, amount)))
    }

    pub fn bytes(&self) -> u64 {
        match self {
            Self::Tags(tags) => tags.values().sum(),
            Self::Time(_, bytes, _) => *bytes,
            Self::Stripes(stripes) => stripes.bytes,
        }
    }

    /// Shares of about `wanted` bytes that hold every row that was counted, and the size of the largest.
    pub fn shares(&self, wanted: u64) -> (Vec<Share>, u64) {
        let wanted = wanted.max(self.bytes().div_ceil(MAX_PARTS)).max(1);
        let tags = match self {
            Self::Tags(tags) => tags,
            Self::Stripes(stripes) => return stripes.shares(wanted),
            &Self::Time(TimeRange { min, max }, bytes, buckets) => {
                let span = u128::from(max.abs_diff(min)) + 1;
                let count = u128::from(bytes.div_ceil(wanted)).clamp(1, span);
                let start = |part: u128| (i128::from(min) + (span * part / count) as i128) as i64;
                let start = |part| buckets.map_or(start(part), |it| it.containing(start(part)).min.max(min));
                let mut starts = Vec::from_iter((0..count).map(start));
                starts.dedup();
                let ends = starts[1..].iter().map(|next| next - 1).chain([max]);
                let ranges =
                    Vec::from_iter(starts.iter().zip(ends).map(|(&min, max)| TimeRange { min, max }));
                let longest =
                    ranges.iter().map(|it| u128::from(it.max.abs_diff(it.min)) + 1).fold(0, u128::max);
                return (
                    ranges.into_iter().map(Share::Time).collect(),
                    (u128::from(bytes) * longest / span) as u64,
                );
            }
        };
        let (mut shares, mut largest, mut listed, mut size) = (Vec::new(), 0, Vec::new(), 0);
        let mut left = tags.iter().peekable();
        while let Some((tag, bytes)) = left.next() {
            listed.extend(tag.clone());
            size += bytes;
            if tag.is_some() && left.peek().is_some_and(|(_, next)| size + **next / 2 <= wanted) {
                continue;
            }
            largest = largest.max(std::mem::take(&mut size));
            shares.push(match std::mem::take(&mut listed) {
                none if none.is_empty() => Share::Null,
                few if few.len() <= MAX_LISTED => Share::Listed(few),
                many => Share::Between(many[0].clone(), many[many.len() - 1].clone()),
            });
        }
        (shares, largest)
    }
}

/// What one scan reads of one value of a tag.
#[derive(Default)]
pub(super) struct Count {
    time: TimeRange,
    pub values: u64,
    pub aggregated: u64,
    pub group_bytes: u64,
    /// Only a sample tells all the series apart.
    pub series: u64,
}

pub(super) type Counts = BTreeMap<Option<String>, Count>;

/// `None` if the key has too many values.
pub(super) async fn count(
    plan: &LogicalPlan,
    fetch: &Arc<Fetch>,
    key: Key,
    sample: Option<Stripe>,
    session: &Session,
) -> Result<Option<Counts>> {
    let (width, groups) = (fetch.picks.len() as u64 + 1, Groups::of(plan, fetch).unwrap_or_default());
    // Other groups go on in files, which costs less than more parts.
    let tags = Vec::from_iter(fetch.tags());
    let further = match &fetch.scan.output {
        _ if sample.is_some() => &tags[..],
        Output::Aggregate { group_by, .. } if fetch.is_merged() && !fetch.has_small_groups() => &group_by[..],
        _ => &[],
    };
    let scan = Scan { stripe: sample, ..counting(fetch, key, further) };
    let (mut frames, mut counts, mut seen) =
        (session.scan_alike(&fetch.table, &scan).await?, Counts::new(), 0);
    while let Some(frame) = frames.try_next().await? {
        seen += frame.len();
        let [tag @ .., rows, first, last] = &frame.vectors[..] else { continue };
        for row in 0..frame.len() {
            let span = TimeRange { min: first.words[row] as i64, max: last.words[row] as i64 };
            let buckets = rows.words[row].min(groups.bucket.map_or(1, |it| buckets_in(span, it)));
            let is_grouped = matches!(fetch.scan.output, Output::Aggregate { .. });
            let tag = if let Some(Datum::Text(text)) = tag.first().map(|it| it.get(row)) {
                Some(text.into())
            } else {
                None
            };
            let count = counts.entry(tag).or_default();
            count.series += 1;
            count.time = count.time.union(span);
            count.values += width * if is_grouped { buckets } else { rows.words[row] };
            count.aggregated += if is_grouped { width * rows.words[row] } else { 0 };
            count.group_bytes += buckets * groups.bytes;
        }
        if MAX_KEYS < if sample.is_some() { seen } else { counts.len() } {
            return Ok(None);
        }
    }
    Ok(Some(counts))
}

pub(super) fn is_of_tags(filter: &Predicate) -> bool {
    let mut so_far = true;
    filter.for_each_column(&mut |column| so_far &= column.kind == ColumnKind::Tag);
    so_far
}

/// Conditions on fields are left out, since owners would have to read the rows for them. A dividing tag comes before the `further` ones.
fn counting(fetch: &Fetch, key: Key, further: &[ColumnId]) -> Scan {
    let output = Output::Aggregate {
        group_by: match key.tag() {
            Some(tag) => [tag].into_iter().chain(further.iter().copied().filter(|&it| it != tag)).collect(),
            None => Vec::new(),
        },
        bucket: None,
        aggregates: vec![Aggregate::CountRows, Aggregate::MinTime, Aggregate::MaxTime],
    };
    let filters = fetch.scan.filters.iter().filter(|it| is_of_tags(it)).cloned().collect();
    Scan {
        table: fetch.scan.table,
        time: fetch.scan.time,
        filters,
        output,
        formulas: Vec::new(),
        rollup: None,
        stripe: None,
    }
}
