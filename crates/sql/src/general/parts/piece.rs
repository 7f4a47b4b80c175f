//! How much of a plan the parts run, and how many they are.

use std::sync::Arc;

use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::physical_plan::aggregates::AggregateExec;
use tokio::sync::Semaphore;

use super::keys::{Key, Way, has_subquery, holds_only_groups};
use super::node::Terms;
use super::share::Share;
use super::sizes::{Amount, Spread};
use super::stripes::stored_by;
use crate::Result;
use crate::fetch::{Fetch, Shuffle};
use crate::general::physical::first_stage;
use crate::mend::unaliased;
use crate::session::Session;

/// Each thread is given about this many parts, so that they end together.
const PARTS_PER_THREAD: u64 = 2;
/// Each thread needs at least this much of the query's memory.
const THREAD_BYTES: usize = 16 << 20;
/// Sizes may be from a sample, and know nothing of long texts. A part may read this many times its share before it is doubted to fit.
const SAMPLE_SLACK: u64 = 2;
/// Passing over a series costs as much as reading so many values, and so does shuffling them.
const VALUES_PER_SERIES: u64 = 12;
/// A shuffle takes about this much for each value, and no more than the disk for spills over the second.
const SHUFFLED_BYTES: u64 = 12;
const DISK_SHARE: u64 = 4;

/// A piece of a plan that is to run in parts. It may yet take in the steps above it.
pub(super) struct Piece {
    pub plan: LogicalPlan,
    pub way: Way,
    pub spread: Spread,
    pub amount: Amount,
    pub as_one_stream: bool,
    pub first_stage: Option<Arc<AggregateExec>>,
}

pub(super) struct Cut {
    pub shares: Vec<Share>,
    pub terms: Terms,
    pub turns: Option<Arc<Semaphore>>,
    /// Whether the parts keep most of the threads busy.
    pub is_even: bool,
}

impl Piece {
    /// Has the parts run `step` too, whose input is this piece, and returns whether they can.
    pub async fn take_in(&mut self, step: &LogicalPlan, session: &Arc<Session>) -> Result<bool> {
        let is_in_any_order = |call: &Expr| matches!(unaliased(call), Expr::AggregateFunction(it) if it.params.order_by.is_empty());
        // Each part would hold such values and a copy of them, beside the last stage, which holds those of all.
        let keeps_values = |call: &Expr| matches!(unaliased(call), Expr::AggregateFunction(it) if it.params.distinct || matches!(it.func.name(), "array_agg" | "string_agg"));
        let can = match step {
            _ if self.first_stage.is_some() || has_subquery(step) => false,
            LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) => true,
            LogicalPlan::Sort(sort) => {
                sort.fetch.is_some() && !sort.expr.iter().any(|key| key.expr.is_volatile())
            }
            LogicalPlan::Aggregate(by)
                if by.group_expr.is_empty() && by.aggr_expr.iter().any(keeps_values) =>
            {
                false
            }
            LogicalPlan::Aggregate(by) if by.aggr_expr.iter().all(is_in_any_order) => {
                self.first_stage = first_stage(step, session).await?;
                self.first_stage.is_some()
            }
            _ => false,
        };
        if can {
            self.plan = step.clone();
        }
        Ok(can)
    }

    /// Has it read its tables once, if that beats each part on so many `nodes` passing over the others' series.
    pub fn shuffles(&mut self, nodes: u64, session: &Session) -> Option<(Cut, Vec<Option<Arc<Shuffle>>>)> {
        let (Amount { values, work, series }, disk) = (self.amount, session.runtime().disk_manager.clone());
        let fits = disk.tmp_files_enabled()
            && values * SHUFFLED_BYTES <= disk.max_temp_directory_size() / DISK_SHARE;
        let passing = self.cut(nodes, session).shares.len() as u64 * series * VALUES_PER_SERIES;
        let Spread::Stripes(stripes) = &mut self.spread else { return None };
        (stripes.is_across && fits && work + values < (work + passing) / nodes)
            .then(|| stripes.is_across = false)?;
        let cut = self.cut(1, session);
        let shuffle = |(fetch, key): &(Arc<Fetch>, Key)| {
            let (stored, threads) = (stored_by(fetch, session), session.threads() as u32);
            let tag = key.tag().filter(|&tag| Some(tag) != stored)?;
            Some(Arc::new(Shuffle::new(fetch.clone(), stored, tag, cut.shares.len() as u32 - 1, threads)))
        };
        let shuffles = self.way.scans.iter().map(shuffle).collect();
        Some((cut, shuffles))
    }

    /// For this many nodes, which are taken to be like this one.
    pub fn cut(&self, nodes: u64, session: &Session) -> Cut {
        let (Self { way, spread, amount: Amount { values, work, .. }, .. }, limits) =
            (self, &session.engine.limits);
        let threads = session.threads().min(limits.query_memory_bytes / THREAD_BYTES).max(1) as u64;
        // Half is left for the rest of the plan.
        let room = limits.working_bytes() as u64 / 2;
        let stripes = if let Spread::Stripes(stripes) = spread { Some(stripes) } else { None };
        let each = if stripes.is_some_and(|it| it.is_across) { 1 } else { PARTS_PER_THREAD };
        let parts = (nodes * threads * each).min(work / limits.values_for_parts.max(1)).max(threads * each);
        let (shares, largest) = spread.shares(spread.bytes().div_ceil(parts).min(room / threads));
        let fitting = if way.holds_rows() { (room / largest.max(1)).max(1) } else { threads };
        let turns = (fitting < threads && holds_only_groups(&self.plan))
            .then(|| Arc::new(Semaphore::new(fitting as usize)));
        let at_once = if turns.is_some() { threads } else { threads.min(fitting) }.min(shares.len() as u64);
        let fits = largest <= room;
        let may_hold = room / at_once / way.held_bytes.iter().fold(1, |most, &it| most.max(it));
        let most_values =
            (fits && way.holds_rows()).then(|| may_hold.max(values / shares.len() as u64) * SAMPLE_SLACK);
        let terms =
            Terms { threads: at_once as u32, fits, most_values, gives_states: self.first_stage.is_some() };
        Cut { shares, terms, turns, is_even: largest * threads <= 2 * spread.bytes() }
    }
}
