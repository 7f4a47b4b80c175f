//! Planning a condition for a table that lacks some of its columns.
//!
//! Those are NULL, and of no type where that will do. Some operators and functions need one, as `&` does between two of them.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, UnaryOperator};
use windlass_base::ColumnKind;

use super::{Condition, names_in};
use crate::parse::{Parsed, Tokens};
use crate::session::Session;
use crate::table::{TIME, TIME_TYPE};
use crate::{Error, Result, data_type, general, guard};

/// In one clause, so many choices of the columns that get a type are tried.
const CHOICES: u64 = 32;

/// The plan as it is written, and as it runs.
pub(super) fn plan(
    condition: &Condition,
    kinds: &[Option<ColumnKind>],
    session: &Arc<Session>,
) -> Result<[LogicalPlan; 2]> {
    let field =
        |(name, kind): (&String, &Option<_>)| Field::new(name, kind.map_or(DataType::Null, data_type), true);
    let mut fields = Vec::from_iter(condition.names.iter().zip(kinds).map(field));
    let refusal = match plan_over(&condition.text, &fields, session) {
        Err(refusal @ Error::Invalid(_)) if kinds.contains(&None) => refusal,
        planned => return planned,
    };
    for clause in clauses(Tokens::new(&condition.text, None)?.expression()?) {
        let places =
            Vec::from_iter(names_in(&clause)?.iter().flat_map(|it| condition.names.binary_search(it)));
        let own = Vec::from_iter(places.iter().map(|&at| fields[at].clone()));
        let Some(typed) = with_types(&clause, &own, session)? else { return Err(refusal) };
        places.into_iter().zip(typed).for_each(|(at, field)| fields[at] = field);
    }
    plan_over(&condition.text, &fields, session)
}

/// The `fields` with which a clause can be planned, if making some of the NULLs integers is enough.
fn with_types(clause: &str, fields: &[Field], session: &Arc<Session>) -> Result<Option<Vec<Field>>> {
    let untyped = fields.iter().filter(|it| it.data_type().is_null()).count() as u32;
    let count = 1u64.checked_shl(untyped).unwrap_or(u64::MAX);
    for choice in (0..count.min(CHOICES)).chain((count > CHOICES).then_some(u64::MAX)) {
        guard::check()?;
        let mut typed = fields.to_vec();
        for (field, bit) in typed.iter_mut().filter(|it| it.data_type().is_null()).zip(0..) {
            if choice.rotate_right(bit) & 1 == 1 {
                field.set_data_type(DataType::Int64);
            }
        }
        match plan_over(clause, &typed, session) {
            Err(Error::Invalid(_)) => {}
            planned => return planned.map(|_| Some(typed)),
        }
    }
    Ok(None)
}

/// The texts that `AND`, `OR` and `NOT` join.
fn clauses(whole: Expr) -> Vec<String> {
    let (mut left, mut found) = (vec![whole], Vec::new());
    while let Some(part) = left.pop() {
        match part {
            Expr::BinaryOp { left: a, op: BinaryOperator::And | BinaryOperator::Or, right: b } => {
                left.extend([*b, *a])
            }
            Expr::Nested(expr) | Expr::UnaryOp { op: UnaryOperator::Not, expr } => left.push(*expr),
            clause => found.push(clause.to_string()),
        }
    }
    found
}

fn plan_over(text: &str, fields: &[Field], session: &Arc<Session>) -> Result<[LogicalPlan; 2]> {
    let sql = format!("SELECT ({text}\n) IS TRUE AS passes FROM changes");
    let parsed = Parsed::new(Tokens::new(&sql, None)?.parse(&session.engine.state)?)?;
    let fields = fields.iter().cloned().chain([Field::new(TIME, TIME_TYPE, false)]);
    general::plan_over(&parsed, ("changes", Arc::new(Schema::new(Vec::from_iter(fields)))), session)
}
