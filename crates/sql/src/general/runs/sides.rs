//! One of DataFusion's joins, in terms of the side that is held and the side that streams past it.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::common::{JoinSide, JoinType, NullEquality};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::joins::utils::JoinFilter;
use datafusion::physical_plan::joins::{HashJoinExec, NestedLoopJoinExec};

use super::Plan;
use super::keys::Keys;

#[derive(Clone)]
pub(super) struct Sides {
    /// As if the streamed side were the left.
    pub kind: JoinType,
    pub held_schema: SchemaRef,
    pub held_keys: Vec<Arc<dyn PhysicalExpr>>,
    pub streamed_keys: Vec<Arc<dyn PhysicalExpr>>,
    pub nulls: NullEquality,
    pub filter: Option<JoinFilter>,
    /// The columns that the filter is over, and those of the result.
    pub tested: Vec<Origin>,
    pub shown: Vec<Origin>,
    pub schema: SchemaRef,
}

/// A column of one side.
#[derive(Clone, Copy)]
pub(super) struct Origin {
    pub is_held: bool,
    pub index: usize,
}

impl Sides {
    /// `None` unless [`Keys`] can match the rows of `join`.
    pub fn of(join: &Plan, held: JoinSide) -> Option<Self> {
        let (kind, on, nulls, filter, picked) = match join.downcast_ref::<HashJoinExec>() {
            Some(it) if it.null_aware => return None,
            Some(it) => (*it.join_type(), it.on(), it.null_equality(), it.filter(), &it.projection),
            None => {
                let it = join.downcast_ref::<NestedLoopJoinExec>()?;
                (*it.join_type(), &[][..], NullEquality::NullEqualsNothing, it.filter(), it.projection())
            }
        };
        let [left, right] = [0, 1].map(|side| join.children()[side].schema());
        let is_plain = |(one, other): &(Arc<dyn PhysicalExpr>, Arc<dyn PhysicalExpr>)| {
            let kinds = one.data_type(&left).ok().zip(other.data_type(&right).ok());
            kinds.is_some_and(|(one, other)| one == other && Keys::can_hold(&one))
        };
        let first_right = match kind {
            _ if join.fetch().is_some() || !on.iter().all(is_plain) => return None,
            JoinType::LeftMark | JoinType::RightMark => return None,
            JoinType::RightSemi | JoinType::RightAnti => 0,
            _ => left.fields().len(),
        };
        let holds_left = held == JoinSide::Left;
        let shown = (0..join.schema().fields().len()).map(|position| {
            let index = picked.as_ref().map_or(position, |picked| picked[position]);
            match index.checked_sub(first_right) {
                None => Origin { is_held: holds_left, index },
                Some(index) => Origin { is_held: !holds_left, index },
            }
        });
        let tested = filter.into_iter().flat_map(JoinFilter::column_indices);
        let (left_keys, right_keys): (Vec<_>, Vec<_>) = on.iter().cloned().unzip();
        let (kind, held_schema, held_keys, streamed_keys) = match holds_left {
            true => (kind.swap(), left, left_keys, right_keys),
            false => (kind, right, right_keys, left_keys),
        };
        Some(Self {
            kind,
            held_schema,
            held_keys,
            streamed_keys,
            nulls,
            filter: filter.cloned(),
            tested: tested.map(|it| Origin { is_held: it.side == held, index: it.index }).collect(),
            shown: shown.collect(),
            schema: join.schema(),
        })
    }
}
