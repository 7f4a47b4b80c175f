//! Running a query over many rows in parts, side by side.
//!
//! A window by device, a join on a tag, or an aggregate grouped by one never brings two values of that tag together.
//! So that piece of the plan can run once for each few devices, over scans of only their rows:
//!
//! ```text
//! Sort                             Sort
//!   Window: lag(kw) by id    ->      Parts: 40 by id, 8 at once
//!     Scan                             Window: lag(kw) by id
//!                                        Scan: id IN (this part's)
//! ```
//!
//! No row moves between threads, and memory follows the size of a part and not that of the table. The same holds for
//! ranges of time. Rows that are only filtered and projected can be divided in any way, and the operators above them
//! then take each thread's rows as one partition. [`keys`] finds what a plan can be divided by, [`sizes`] asks the
//! owners how the rows are spread, and [`node`] runs the parts.

mod groups;
mod keys;
mod leaf;
mod node;
mod sizes;
mod small;

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::LogicalPlan;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::Semaphore;

pub(super) use self::leaf::Leaf;
use self::node::Parts;
use self::sizes::Spread;
use crate::Result;
use crate::session::Session;

/// How many ways of dividing one piece of a plan are sized up. Each costs a scan of the indexes.
const MAX_TRIES: usize = 3;
/// Each thread is given about this many parts, so that they end together.
const PARTS_PER_THREAD: u64 = 2;
/// Each thread needs at least this much of the query's memory.
const THREAD_BYTES: usize = 16 << 20;

/// What lies above a node.
#[derive(Clone, Copy, Default)]
struct Above {
    /// Something that reads all the rows, and gains from having them on many threads.
    has_work: bool,
    /// A limit, with nothing between that reads all the rows.
    may_stop_early: bool,
    /// A join, which chooses its sides only if each is one stream.
    has_join: bool,
}

/// Divides the largest pieces of `plan` that read many rows.
pub(super) async fn divide(plan: LogicalPlan, session: &Arc<Session>) -> Result<LogicalPlan> {
    visit(small::find(plan, session).await?, Above::default(), session).await
}

fn visit(plan: LogicalPlan, above: Above, session: &Session) -> BoxFuture<'_, Result<LogicalPlan>> {
    let visiting = async move {
        if matches!(plan, LogicalPlan::RecursiveQuery(_)) || !keys::may_read_much(&plan) {
            return Ok(plan);
        }
        let is_worth_it = above.has_work || !above.may_stop_early && keys::holds_or_filters(&plan);
        let ways = if is_worth_it { keys::ways_to_divide(&plan) } else { Vec::new() };
        let mut best: Option<Parts> = None;
        for mut way in ways.into_iter().take(MAX_TRIES) {
            let Some((spread, values)) = Spread::of(&plan, &mut way, session).await? else { continue };
            if values < session.engine.limits.values_for_parts {
                return Ok(plan);
            }
            let (parts, is_even) = cut(&plan, way, &spread, above, session);
            let must_fit =
                parts.way.scans.iter().any(|(fetch, _)| fetch.is_merged() && !fetch.has_small_groups());
            if is_even && (parts.fits || !must_fit) {
                best = Some(parts);
                break;
            }
            // Uneven parts still bound memory. Where that is not at stake, dividing the rows below does better.
            if is_even || parts.way.holds_rows() || !keys::reads_rows(&plan) {
                best = best.into_iter().chain([parts]).max_by_key(|parts| parts.shares.len());
            }
        }
        if let Some(parts) = best.filter(|parts| parts.shares.len() > 1) {
            return Ok(Leaf::Parts(Arc::new(parts)).plan());
        }
        let mut inputs = Vec::new();
        for input in plan.inputs().into_iter().cloned().collect::<Vec<_>>() {
            inputs.push(visit(input, above.and(&plan), session).await?);
        }
        let mut inputs = inputs.into_iter();
        Ok(plan.map_children(|_| Ok(Transformed::yes(inputs.next().expect("one for each input"))))?.data)
    };
    visiting.boxed()
}

impl Above {
    fn and(self, node: &LogicalPlan) -> Self {
        match node {
            LogicalPlan::Limit(_) => Self { has_work: false, may_stop_early: true, ..self },
            LogicalPlan::Join(_) | LogicalPlan::AsOfJoin(_) => {
                Self { has_work: true, has_join: true, ..self }
            }
            LogicalPlan::Aggregate(_) | LogicalPlan::Sort(_) | LogicalPlan::Window(_) => {
                Self { has_work: true, may_stop_early: false, has_join: false }
            }
            _ => self,
        }
    }
}

/// Also says whether the parts keep most of the threads busy.
fn cut(
    plan: &LogicalPlan,
    way: keys::Way,
    spread: &Spread,
    above: Above,
    session: &Session,
) -> (Parts, bool) {
    let memory = session.engine.limits.query_memory_bytes;
    let threads = session.threads().min(memory / THREAD_BYTES).max(1) as u64;
    // Half is left for the rest of the plan.
    let room = memory as u64 / 2;
    let (shares, largest) =
        spread.shares((spread.bytes() / (threads * PARTS_PER_THREAD)).min(room / threads));
    let fitting = if way.holds_rows() { (room / largest.max(1)).max(1) } else { threads };
    let turns = (fitting < threads && keys::holds_only_groups(plan))
        .then(|| Arc::new(Semaphore::new(fitting as usize)));
    let threads_used =
        if turns.is_some() { threads } else { threads.min(fitting) }.min(shares.len() as u64) as usize;
    let is_even = largest * threads <= 2 * spread.bytes();
    (
        Parts {
            plan: plan.clone(),
            way,
            shares,
            threads: threads_used,
            turns,
            fits: largest <= room,
            as_one_stream: above.has_join,
        },
        is_even,
    )
}
