//! Asking the planner for the types of a query's expressions.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::{self, CaseWhen, Value};
use parking_lot::Mutex;
use windlass_base::HashSet;

use crate::mend::{Elsewhere, elsewhere};
use crate::parse::Parsed;
use crate::session::Session;
use crate::{Result, general};

const MARK: &str = "(probe) ";

/// What was found of one expression.
pub struct Probed {
    pub tag: u64,
    pub kind: DataType,
    /// It may be an integer here, and has a fraction in PostgreSQL.
    pub may_have_fraction: bool,
}

/// `expr`, such that [`crate::Engine::probe`] gives its type under `tag`. It keeps that type, but not its value.
pub fn probed(expr: ast::Expr, tag: u64) -> ast::Expr {
    let mark = ast::Expr::value(Value::SingleQuotedString(format!("{MARK}{tag}")));
    ast::Expr::Case {
        case_token: AttachedToken::empty(),
        end_token: AttachedToken::empty(),
        operand: None,
        conditions: vec![CaseWhen { condition: ast::Expr::IsNull(mark.into()), result: expr }],
        else_result: None,
    }
}

fn as_probe(expr: &Expr) -> Option<(u64, &Expr)> {
    let Expr::Case(case) = expr else { return None };
    let [(condition, probed)] = &case.when_then_expr[..] else { return None };
    let Expr::IsNull(mark) = &**condition else { return None };
    Some((mark.as_literal()?.try_as_str()??.strip_prefix(MARK)?.parse().ok()?, probed))
}

pub(crate) async fn types(parsed: &Parsed, session: &Arc<Session>) -> Result<Vec<Probed>> {
    let found = Mutex::new(Vec::new());
    let analyse = |written: LogicalPlan, _: &_| {
        let plan = general::analyse(written.clone(), session)?;
        *found.lock() = elsewhere(&written, as_probe)?;
        Ok(plan)
    };
    let plan = general::plan_and(parsed, session, analyse).await?;
    let [fractional, signed] = [Elsewhere::Fractional, Elsewhere::Signed]
        .map(|kind| HashSet::from_iter(found.lock().iter().filter(|it| it.1 == kind).map(|it| it.0)));
    let mut types = Vec::new();
    plan.apply_with_subqueries(|node| {
        let schema = merge_schema(&node.inputs());
        node.apply_expressions(|expr| {
            expr.apply(|part| {
                if let Some((tag, probed)) = as_probe(part) {
                    let kind = match probed.get_type(&schema)? {
                        DataType::UInt64 | DataType::Decimal128(_, 0) if signed.contains(&tag) => {
                            DataType::Int64
                        }
                        other => other,
                    };
                    types.push(Probed { tag, kind, may_have_fraction: fractional.contains(&tag) });
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })?;
    Ok(types)
}
