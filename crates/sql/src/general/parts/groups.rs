//! What a plan holds for each bucket of each value of the tag that divides it.

use std::sync::Arc;

use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan};
use windlass_scan::{Aggregate, Output, TimeBucket};

use super::keys::scan_of;
use crate::fetch::Fetch;
use crate::mend::unaliased;
use crate::push::DAY;

/// For a key or a number: itself, its place in a table of groups, and the room that those have to grow.
const VALUE_BYTES: u64 = 32;
/// For an aggregate that allocates a state for each group, and for one whose state is a sketch.
const STATE_BYTES: u64 = 512;
const DIGEST_BYTES: u64 = 4096;
/// For a bucket's course, which is copied as it is merged and again as it is joined to the next.
const COURSE_BYTES: u64 = 1024;

#[derive(Clone, Copy, Default)]
pub(super) struct Groups {
    /// `None` if the plan has no fixed buckets.
    pub bucket: Option<TimeBucket>,
    pub bytes: u64,
}

impl Groups {
    /// Those that are made of the rows of `fetch`, if that is one of the scans of `plan`.
    pub fn of(plan: &LogicalPlan, fetch: &Arc<Fetch>) -> Option<Self> {
        if let Some(scan) = scan_of(plan) {
            return Arc::ptr_eq(&scan.fetch, fetch).then(|| match fetch.scan.output {
                Output::Aggregate { bucket, ref aggregates, .. } => {
                    let courses =
                        aggregates.iter().filter(|it| matches!(it, Aggregate::Course { .. })).count();
                    Self {
                        bucket,
                        bytes: VALUE_BYTES * fetch.picks.len() as u64 + COURSE_BYTES * courses as u64,
                    }
                }
                _ => Self::default(),
            });
        }
        let below = plan.inputs().into_iter().find_map(|input| Self::of(input, fetch))?;
        let own = match plan {
            LogicalPlan::Aggregate(by) => {
                VALUE_BYTES * by.group_expr.len() as u64 + by.aggr_expr.iter().map(state_bytes).sum::<u64>()
            }
            _ => 0,
        };
        Some(Self { bucket: below.bucket.or_else(|| bucket_in(plan)), bytes: below.bytes + own })
    }
}

fn state_bytes(call: &Expr) -> u64 {
    let Expr::AggregateFunction(call) = unaliased(call) else { return VALUE_BYTES };
    match call.func.name() {
        "count" | "sum" | "avg" | "min" | "max" => VALUE_BYTES,
        name if name.starts_with("approx_percentile") || name == "approx_median" => DIGEST_BYTES,
        _ => STATE_BYTES,
    }
}

/// The first that the expressions of `node` make. A month is too wide to matter.
fn bucket_in(node: &LogicalPlan) -> Option<TimeBucket> {
    let mut found = None;
    _ = node.apply_expressions(|expr| {
        expr.apply(|part| {
            if let Expr::ScalarFunction(call) = part
                && call.name().starts_with("date_bin")
                && let Some(Expr::Literal(ScalarValue::IntervalMonthDayNano(Some(span)), _)) =
                    call.args.first()
            {
                let width = i64::from(span.days).saturating_mul(DAY).saturating_add(span.nanoseconds);
                found = (span.months == 0 && width > 0).then_some(TimeBucket { width, origin: 0 });
            }
            Ok(if found.is_some() { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
        })
    });
    found
}
