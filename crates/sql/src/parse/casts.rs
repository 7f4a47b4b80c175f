//! Casts that must show in the names of their columns.

use datafusion::execution::SessionState;
use datafusion::sql::sqlparser::ast::{Expr, Select, SetExpr, Value};
use windlass_base::HashMap;

use super::names::{is_aggregate, own_exprs};
use super::rewrite::{call, number};
use crate::functions::NAMED_CAST;

/// The planner names an aggregate without its casts, and refuses two of one name. So where `count(CAST(v AS int))`
/// stands beside `count(v)`, its cast is put in a function that changes nothing but the name.
pub(super) fn tell_casts_apart(select: &mut Select, functions: &SessionState) {
    let mut has_cast = false;
    own_exprs(&mut select.projection, |expr| has_cast |= matches!(expr, Expr::Cast { .. }));
    own_exprs(&mut select.having, |expr| has_cast |= matches!(expr, Expr::Cast { .. }));
    if !has_cast {
        return;
    }
    let is_call = |expr: &Expr| {
        is_aggregate(expr, functions) || matches!(expr, Expr::Function(call) if call.over.is_some())
    };
    let without_casts = |call: &Expr| {
        let mut call = call.clone();
        own_exprs(&mut call, |expr| {
            if let Expr::Cast { expr: operand, .. } | Expr::Nested(operand) = expr {
                *expr = std::mem::replace(operand, number(0));
            }
        });
        call.to_string().to_lowercase()
    };
    let mut spellings: HashMap<String, (Expr, bool)> = HashMap::default();
    own_exprs(select, |expr| {
        if is_call(expr) {
            let (first, differ) =
                spellings.entry(without_casts(expr)).or_insert_with(|| (expr.clone(), false));
            *differ |= first != expr;
        }
    });
    own_exprs(select, |expr| {
        if is_call(expr) && spellings.get(&without_casts(expr)).is_some_and(|(_, differ)| *differ) {
            own_exprs(expr, name_cast);
        }
    });
}

/// The planner casts the cells of `VALUES` too, and `mend` must know its casts to decimals from the query's.
pub(super) fn name_casts_in_values(body: &mut SetExpr) {
    match body {
        SetExpr::SetOperation { left, right, .. } => {
            [left, right].into_iter().for_each(|it| name_casts_in_values(it))
        }
        SetExpr::Values(rows) => own_exprs(rows, |expr| {
            let holds_decimals = |kind: String| kind.contains("DECIMAL") || kind.contains("NUMERIC");
            if matches!(expr, Expr::Cast { data_type, .. } if holds_decimals(data_type.to_string())) {
                name_cast(expr);
            }
        }),
        _ => {}
    }
}

pub(super) fn name_cast(expr: &mut Expr) {
    let Expr::Cast { data_type, .. } = expr else { return };
    let name = Expr::value(Value::SingleQuotedString(data_type.to_string()));
    *expr = call(NAMED_CAST, [std::mem::replace(expr, number(0)), name]);
}
