//! How a plan's rows are spread over the values of a key, and cutting those into shares.
//!
//! Owners count rows from their indexes, so this costs little beside reading them.

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::logical_expr::LogicalPlan;
use futures::TryStreamExt;
use futures::future::try_join_all;
use windlass_base::{ColumnId, ColumnKind};
use windlass_scan::{
    Aggregate, Column, Comparison, Datum, Literal, Output, Predicate, Scan, Test, TimeRange,
};

use super::groups::Groups;
use super::keys::{Key, Way, buckets_in, bytes_per_value};
use crate::Result;
use crate::fetch::Fetch;
use crate::session::Session;

/// A tag with more values than this is not counted to its end.
const MAX_KEYS: usize = 200_000;
/// Each part costs a plan and a round of scans.
const MAX_PARTS: u64 = 4096;
/// A longer list of a tag's values is sent as a range, which owners must test every series against.
const MAX_LISTED: usize = 256;

/// The bytes that the plan would hold of what the scans read.
pub(super) enum Spread {
    /// For each value of a tag, NULL first.
    Tags(BTreeMap<Option<String>, u64>),
    /// In all, taken to be even over this range.
    Time(TimeRange, u64),
}

/// The rows of one part.
#[derive(Debug)]
pub(super) enum Share {
    Null,
    Listed(Vec<String>),
    /// From the first to the second, both included.
    Between(String, String),
    Time(TimeRange),
}

impl Spread {
    /// Also gives how many values they read, and tells `way` what is held of them. `None` if the key has too many.
    pub async fn of(plan: &LogicalPlan, way: &mut Way, session: &Session) -> Result<Option<(Self, u64)>> {
        let counts = way.scans.iter().map(|(fetch, key)| count(plan, fetch, *key, session));
        let counts = try_join_all(counts.collect::<Vec<_>>()).await?;
        let Some(counts) = counts.into_iter().collect::<Option<Vec<_>>>() else { return Ok(None) };
        let read: Vec<u64> = counts.iter().map(|each| each.values().map(|it| it.values).sum()).collect();
        let size = |fetch: &Arc<Fetch>| {
            way.scans.iter().position(|it| Arc::ptr_eq(&it.0, fetch)).map_or(0, |at| read[at])
        };
        way.held_bytes =
            way.scans.iter().filter_map(|(fetch, _)| bytes_per_value(plan, fetch, &size)).collect();
        let (mut tags, mut time, mut total) = (BTreeMap::new(), TimeRange::EMPTY, 0);
        for (each, bytes) in counts.into_iter().zip(&way.held_bytes) {
            for (tag, count) in each {
                let held = (count.values * bytes).max(count.group_bytes);
                (time, total) = (time.union(count.time), total + held);
                *tags.entry(tag).or_insert(0) += held;
            }
        }
        let spread = if way.scans[0].1 == Key::Time { Self::Time(time, total) } else { Self::Tags(tags) };
        Ok(Some((spread, read.iter().sum())))
    }

    pub fn bytes(&self) -> u64 {
        match self {
            Self::Tags(tags) => tags.values().sum(),
            Self::Time(_, bytes) => *bytes,
        }
    }

    /// Shares of about `wanted` bytes that hold every row that was counted, and the size of the largest.
    pub fn shares(&self, wanted: u64) -> (Vec<Share>, u64) {
        let wanted = wanted.max(self.bytes().div_ceil(MAX_PARTS)).max(1);
        let tags = match self {
            Self::Tags(tags) => tags,
            Self::Time(TimeRange { min, max }, bytes) => {
                let span = u128::from(max.abs_diff(*min)) + 1;
                let count = u128::from(bytes.div_ceil(wanted)).clamp(1, span);
                let start = |part: u128| i128::from(*min) + (span * part / count) as i128;
                let share = |part| TimeRange { min: start(part) as i64, max: (start(part + 1) - 1) as i64 };
                return ((0..count).map(share).map(Share::Time).collect(), bytes / count as u64);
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
struct Count {
    time: TimeRange,
    values: u64,
    group_bytes: u64,
}

/// `None` if the key has too many values.
async fn count(
    plan: &LogicalPlan,
    fetch: &Arc<Fetch>,
    key: Key,
    session: &Session,
) -> Result<Option<BTreeMap<Option<String>, Count>>> {
    let (width, groups) = (fetch.picks.len() as u64 + 1, Groups::of(plan, fetch).unwrap_or_default());
    // Other groups go on in files, which costs less than more parts.
    let further = match &fetch.scan.output {
        Output::Aggregate { group_by, .. } if fetch.is_merged() && !fetch.has_small_groups() => &group_by[..],
        _ => &[],
    };
    let mut frames = session.scan_alike(&fetch.table, &counting(fetch, key, further)).await?;
    let mut counts = BTreeMap::<_, Count>::new();
    while let Some(frame) = frames.try_next().await? {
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
            count.time = count.time.union(span);
            count.values += width * if is_grouped { buckets } else { rows.words[row] };
            count.group_bytes += buckets * groups.bytes;
        }
        if counts.len() > MAX_KEYS {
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
        group_by: match key {
            Key::Tag(tag) => {
                [tag].into_iter().chain(further.iter().copied().filter(|&it| it != tag)).collect()
            }
            Key::Time => Vec::new(),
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
    }
}

impl Share {
    /// Leaves `scan` only the rows of this share.
    pub fn restrict(&self, scan: &mut Scan, key: Key) {
        let text = |value: &String| Literal::Text(value.clone());
        let tests = match self {
            Self::Time(range) => return scan.time = scan.time.intersect(*range),
            Self::Null => vec![Test::IsNull],
            Self::Listed(values) => vec![Test::In(values.iter().map(text).collect())],
            Self::Between(first, last) => vec![
                Test::Compare(Comparison::GreaterOrEqual, text(first)),
                Test::Compare(Comparison::LessOrEqual, text(last)),
            ],
        };
        let Key::Tag(tag) = key else { unreachable!("the values of a tag divide scans by that tag") };
        scan.filters.extend(tests.into_iter().map(|test| Predicate::Test(Column::tag(tag), test)));
    }
}
