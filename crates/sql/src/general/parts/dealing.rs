//! Dividing a large table without time as the series are that it is joined to. Each part reads all of it, and holds only
//! the rows whose keys lie in its stripe.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{Expr, ExprSchemable, Filter, LogicalPlan};
use windlass_base::ColumnId;
use windlass_batch::SeriesKey;
use windlass_scan::Stripe;

use super::keys::{Scans, any_node, keeping_together};
use crate::assets::AssetSource;
use crate::mend::{kernel, upwards};

/// What a join is taken to hold of such a table for each series.
pub(super) const DEALT_BYTES: u64 = 256;

/// How one join is divided.
pub(super) struct Dealing<'a> {
    /// That of the table without time.
    side: usize,
    pub pair: &'a (Expr, Expr),
    /// Those of the other side.
    pub scans: Scans,
}

impl<'a> Dealing<'a> {
    pub fn of(plan: &'a LogicalPlan) -> Option<Self> {
        let LogicalPlan::Join(join) = plan else { return None };
        let sides = [&*join.left, &*join.right];
        let side = (0..2).find(|&side| !join.null_aware && is_of_assets(sides[side]))?;
        join.on.iter().find_map(|pair| {
            let keys = [&pair.0, &pair.1];
            let is_text = keys[side].get_type(sides[side].schema()).is_ok_and(|it| it == DataType::Utf8);
            let scans = keeping_together(sides[1 - side], keys[1 - side])
                .filter(|_| is_text && !keys[side].is_volatile())?;
            scans.iter().all(|(_, key)| key.tag().is_some()).then_some(Self { side, pair, scans })
        })
    }
}

/// Whether every run of `plan` gives the same rows, of a table without time.
fn is_of_assets(plan: &LogicalPlan) -> bool {
    !any_node(plan, &|node| match node {
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) => {
            node.expressions().iter().any(Expr::is_volatile)
        }
        LogicalPlan::TableScan(scan) => AssetSource::of(scan).is_none(),
        _ => true,
    })
}

pub(super) fn is_in(plan: &LogicalPlan) -> bool {
    any_node(plan, &|node| Dealing::of(node).is_some())
}

/// Takes the plan of one part, whose scans have a stripe, or else are of the series without the tag.
pub(super) fn deal(plan: LogicalPlan) -> Result<LogicalPlan> {
    let replace = &mut |node: LogicalPlan| {
        let Some(Dealing { side, pair, scans }) = Dealing::of(&node) else {
            return Ok(Transformed::no(node));
        };
        let (key, (fetch, tag)) = ([&pair.0, &pair.1][side].clone(), &scans[0]);
        let test = match fetch.scan.stripe.zip(tag.tag()) {
            Some((stripe, tag)) => {
                let test = move |keys: &[ArrayRef], _: &DataType| Ok(in_stripe(&keys[0], stripe, tag));
                kernel(format!("{stripe:?}"), DataType::Boolean, test, vec![key])
            }
            None => key.is_null(),
        };
        let LogicalPlan::Join(mut join) = node else { unreachable!("only a join is dealt") };
        let rows = if side == 0 { &mut join.left } else { &mut join.right };
        *rows = Arc::new(LogicalPlan::Filter(Filter::try_new(test, rows.clone())?));
        Ok(Transformed::yes(LogicalPlan::Join(join)))
    };
    Ok(upwards(plan, replace)?.data)
}

/// For each of `values`, whether the part has the series whose `tag` has it.
fn in_stripe(values: &ArrayRef, stripe: Stripe, tag: ColumnId) -> ArrayRef {
    let (values, mut key) = (values.as_string::<i32>(), Vec::new());
    let test = |row| {
        key.clear();
        if values.is_valid(row) {
            SeriesKey::append(&mut key, tag, values.value(row).as_bytes());
        }
        (values.is_valid(row) || stripe.by.0.is_none()) && stripe.has(&key)
    };
    Arc::new(BooleanArray::from(BooleanBuffer::collect_bool(values.len(), test)))
}
