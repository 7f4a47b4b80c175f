//! Asking the planner for the types of a query's expressions.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable};
use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::{self, CaseWhen, Value};

use crate::parse::Parsed;
use crate::session::Session;
use crate::{Result, general};

const MARK: &str = "(probe) ";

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

pub(crate) async fn types(parsed: &Parsed, session: &Arc<Session>) -> Result<Vec<(u64, DataType)>> {
    let plan = general::plan_and(parsed, session, |plan, _| general::analyse(plan, session)).await?;
    let mut types = Vec::new();
    plan.apply_with_subqueries(|node| {
        let schema = merge_schema(&node.inputs());
        node.apply_expressions(|expr| {
            expr.apply(|part| {
                if let Some((tag, probed)) = as_probe(part) {
                    types.push((tag, probed.get_type(&schema)?));
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })?;
    Ok(types)
}
