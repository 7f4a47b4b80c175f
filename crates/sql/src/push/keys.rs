//! What owners can group by so that an expression of fields has one value in each group.
//!
//! A float seldom has few values. So the key is the float once it is rounded, or how it compares with another, and the
//! rest of the expression is computed from that at the asking node.

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{BinaryExpr, Cast, Expr, binary_expr, cast, lit};
use windlass_base::ColumnKind;
use windlass_scan::Column;

use super::Pusher;
use super::filter::{EXACT_INTEGERS, comparison};
use super::output::position_or_push;

/// Qualifies the columns that stand for keys. No table has such a name.
const KEYS: &str = "\nkeys";
/// Each key can multiply the groups.
const MAX_KEYS: usize = 8;

pub(crate) struct FieldKeys<'a> {
    pusher: Pusher<'a>,
    pub columns: Vec<Column>,
}

impl<'a> FieldKeys<'a> {
    pub fn new(pusher: Pusher<'a>) -> Self {
        Self { pusher, columns: Vec::new() }
    }

    /// `expr` with keys in the place of its fields, as far as they can be.
    pub fn of(&mut self, expr: &Expr) -> Option<Expr> {
        let swap = |part: Expr| {
            Ok(self
                .by_key(&part)
                .map_or(Transformed::no(part), |it| Transformed::new(it, true, TreeNodeRecursion::Jump)))
        };
        let swapped = expr.clone().transform_down(swap).ok()?.data;
        (self.columns.len() <= MAX_KEYS).then_some(swapped)
    }

    /// The key that a column of such an expression stands for, if it does.
    pub fn named(&self, column: &datafusion::common::Column) -> Option<Column> {
        let position =
            column.relation.as_ref().filter(|it| it.table() == KEYS).and(column.name.parse::<usize>().ok());
        self.columns.get(position?).copied()
    }

    fn key(&mut self, column: Column) -> Expr {
        let position = position_or_push(&mut self.columns, column);
        Expr::Column(datafusion::common::Column::new(
            Some(datafusion::common::TableReference::bare(KEYS)),
            position.to_string(),
        ))
    }

    fn by_key(&mut self, expr: &Expr) -> Option<Expr> {
        let pusher = self.pusher;
        Some(match expr {
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if comparison(*op, false).is_some() => {
                let order = match right.as_literal() {
                    Some(&ScalarValue::Int64(Some(bound))) if (bound as f64).abs() < EXACT_INTEGERS => {
                        pusher.order(&cast((**left).clone(), DataType::Float64), &lit(bound as f64))
                    }
                    _ => pusher.order(left, right),
                };
                binary_expr(self.key(order?), *op, lit(0.0))
            }
            Expr::IsNull(value) => self.key(self.presence(value)?).is_null(),
            Expr::IsNotNull(value) => self.key(self.presence(value)?).is_not_null(),
            Expr::Cast(whole) if whole.field.data_type().is_signed_integer() => {
                Expr::Cast(Cast { expr: Box::new(self.key(pusher.truncated(&whole.expr)?)), ..whole.clone() })
            }
            Expr::ScalarFunction(call) if matches!(call.name(), "floor" | "ceil" | "round") => {
                self.key(pusher.float(expr)?)
            }
            Expr::Column(_) => self.key(
                pusher.column(expr).filter(|it| !matches!(it.kind, ColumnKind::Tag | ColumnKind::Float))?,
            ),
            _ => return None,
        })
    }

    /// A column of few values that is NULL just where the number `value` is.
    fn presence(&self, value: &Expr) -> Option<Column> {
        let sign = |value: &Expr| self.pusher.order(value, &lit(0.0));
        sign(value).or_else(|| sign(&cast(value.clone(), DataType::Float64)))
    }
}
