//! Dividing very many series by their places, which needs no list of them. A small stripe tells how many they are.

use std::sync::Arc;

use datafusion::logical_expr::LogicalPlan;
use futures::future::try_join_all;
use windlass_base::ColumnId;
use windlass_scan::Stripe;

use super::keys::{Key, Way};
use super::share::Share;
use super::sizes::{Counts, MAX_PARTS, count};
use crate::Result;
use crate::bins::BINS;
use crate::fetch::Fetch;
use crate::session::Session;

/// A sample is one of so many stripes, if the usual one has too many series to count.
const SPARSELY_SAMPLED: u32 = 1 << 16;
/// A sample with fewer values says too little, and its table is quick to count.
const FEWEST_VALUES: usize = 64;
/// If the values have more series than one for each, but for one in so many, they may be all that there are.
const REPEATS_ONE_IN: u64 = 8;
/// Where each part reads all of some index or table, they are no more than a shuffle has bins for.
const MAX_COSTLY_PARTS: u64 = BINS as u64 - 1;

#[derive(Debug)]
pub(super) struct Stripes {
    pub bytes: u64,
    /// The bytes of the largest value, if they were counted.
    pub heaviest: Option<u64>,
    /// Whether each part reads all the indexes, since the table is in another order.
    pub is_across: bool,
    /// Whether there are [`MAX_COSTLY_PARTS`] at most.
    is_bounded: bool,
    needs_null: bool,
}

/// The tag by which the table is stored, if any.
pub(super) fn stored_by(fetch: &Fetch, session: &Session) -> Option<ColumnId> {
    session.view.catalog().database(fetch.table.database)?.order().place_by(fetch.table.id).0
}

pub(super) enum Sample {
    FewSeries,
    FewValues,
    /// Estimates for each scan, in one of which the key has very many values.
    Many(Vec<Counts>),
}

pub(super) async fn sample(plan: &LogicalPlan, way: &Way, session: &Session) -> Result<Sample> {
    let usual = session.engine.limits.sampled_one_in;
    let of_scan = async |(fetch, key): &(Arc<Fetch>, Key)| {
        let (by, Some(tag)) = (stored_by(fetch, session), key.tag().or(fetch.tags().min())) else {
            return Result::<_>::Ok((false, Counts::new()));
        };
        for scale in [usual, SPARSELY_SAMPLED] {
            let stripe = Some(Stripe::nth(by, 0, scale));
            let Some(mut counts) = count(plan, fetch, Key::Tag(tag), stripe, session).await? else {
                continue;
            };
            let (values, series) = (counts.len() as u64, counts.values().map(|it| it.series).sum::<u64>());
            let are_many = match by {
                Some(_) if by == Some(tag) => counts.len() >= FEWEST_VALUES,
                None if way.is_free || *key == Key::Time => series >= FEWEST_VALUES as u64,
                _ => counts.len() >= FEWEST_VALUES && (series - values) * REPEATS_ONE_IN <= series,
            };
            for count in counts.values_mut() {
                for figure in
                    [&mut count.values, &mut count.aggregated, &mut count.group_bytes, &mut count.series]
                {
                    *figure *= u64::from(scale);
                }
            }
            return Ok((are_many, counts));
        }
        Ok((false, Counts::new()))
    };
    let samples = try_join_all(Vec::from_iter(way.scans.iter().map(of_scan))).await?;
    let series = samples.iter().flat_map(|it| it.1.values()).map(|it| it.series).sum::<u64>();
    Ok(match samples.iter().any(|it| it.0) {
        true => Sample::Many(samples.into_iter().map(|it| it.1).collect()),
        false if series < FEWEST_VALUES as u64 * u64::from(usual) => Sample::FewSeries,
        false => Sample::FewValues,
    })
}

impl Stripes {
    /// Gives `way` the places that keep its values together. With `deals`, tables without time are divided too.
    pub fn new(way: &mut Way, bytes: u64, heaviest: Option<u64>, deals: bool, session: &Session) -> Self {
        // A series' key is then no more than its value, and equal values have equal keys.
        let first = way.scans[0].1.tag();
        let is_whole_key =
            |(fetch, _): &(Arc<Fetch>, Key)| fetch.tags().eq(first) && stored_by(fetch, session).is_none();
        let (by_series, mut is_across) = (way.scans.iter().all(is_whole_key), false);
        for (fetch, key) in &mut way.scans {
            let stored = stored_by(fetch, session);
            let by = if way.is_free || by_series { stored } else { key.tag() };
            (*key, is_across) = (Key::Place(by), is_across || by != stored);
        }
        Self {
            bytes,
            heaviest,
            is_across,
            is_bounded: is_across || deals,
            needs_null: !way.is_free && !by_series,
        }
    }

    /// Shares of about `wanted` bytes that hold every row, and the size of the largest.
    pub fn shares(&self, wanted: u64) -> (Vec<Share>, u64) {
        let most = if self.is_bounded { MAX_COSTLY_PARTS } else { MAX_PARTS };
        let count = self.bytes.div_ceil(wanted).clamp(1, most) as u32;
        let stripe = |index| Share::Stripe { index, count, leaves_out_null: self.needs_null };
        let shares = (0..count).map(stripe).chain(self.needs_null.then_some(Share::Null));
        (shares.collect(), self.bytes / u64::from(count) + self.heaviest.unwrap_or(0))
    }
}
