//! The types of parameters, by what they meet. Drivers such as asyncpg ask for them, and then take no other.

use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    AssignmentTarget, BinaryOperator, Expr, Ident, LimitClause, ObjectName, Query, Select, SelectItem,
    SetExpr, Statement, TableObject, Value, Visit, Visitor, visit_relations,
};
use windlass_base::HashMap;
use windlass_door::Reading;
use windlass_sql::Error;

use super::Bound;
use crate::catalog::syntax::{arguments, folded, last_name, parts, with_tree};
use crate::error::Result;
use crate::types::{Scalar, Type};

/// How many of a statement's tables are asked for their columns.
const MAX_TABLES: usize = 16;

/// `declared`, with each gap filled. What nothing speaks for is text, which the engine reads by what it meets.
pub(crate) async fn infer(
    reading: &Reading,
    database: &str,
    sql: &str,
    declared: &[Option<Type>],
) -> Result<Vec<Type>> {
    let mut types = declared.to_vec();
    if types.contains(&None) {
        let (mut tables, mut columns) = (HashMap::default(), HashMap::default());
        for table in with_tree(reading, database, sql, |tree| tables_of(&tree)).await?.unwrap_or_default() {
            let request = Bound::plain(&format!("SELECT * FROM {table}")).request(database);
            match reading.door.engine.describe(reading, request).await.and_then(|it| it.schema) {
                Ok(schema) => {
                    let kinds: Vec<_> = schema.fields().iter().map(|it| Type::of(it.data_type())).collect();
                    columns.extend(schema.fields().iter().map(|it| it.name().clone()).zip(kinds.clone()));
                    tables.insert(table, kinds);
                }
                // It may be a `WITH` query.
                Err(Error::Invalid(_) | Error::Denied(_)) => {}
                Err(failure) => return Err(failure.into()),
            }
        }
        columns.entry("time".into()).or_insert(Scalar::Timestamp.into());
        let mut inference = Inference { types: types.clone(), tables, columns };
        let visit = move |tree: Statement| {
            let ControlFlow::Continue(()) = tree.visit(&mut inference);
            inference.types
        };
        types = with_tree(reading, database, sql, visit).await?.unwrap_or(types);
    }
    Ok(types.into_iter().map(|it| it.unwrap_or(Scalar::Text.into())).collect())
}

fn quoted(name: &ObjectName) -> String {
    Vec::from_iter(parts(name).iter().map(|part| format!("\"{}\"", part.replace('"', "\"\"")))).join(".")
}

fn tables_of(tree: &Statement) -> Vec<String> {
    let mut tables = Vec::new();
    let _ = visit_relations(tree, |name| {
        let name = quoted(name);
        tables.extend((!tables.contains(&name)).then_some(name));
        if tables.len() < MAX_TABLES { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    tables
}

struct Inference {
    types: Vec<Option<Type>>,
    /// The types of each one's columns, in their order.
    tables: HashMap<String, Vec<Type>>,
    /// Of all of them, and of aliases.
    columns: HashMap<String, Type>,
}

/// The type that a function takes in a place, if it takes only one.
fn argument_type(function: &str, index: usize) -> Option<Scalar> {
    Some(match (function, index) {
        (_, 0) if function.starts_with("date_bin") => Scalar::Interval,
        (_, 2) if function.starts_with("date_bin") => Scalar::Timestamp,
        ("date_trunc" | "date_part", 1) | ("tz", 0) => Scalar::Timestamp,
        ("round" | "trunc" | "left" | "right" | "lag" | "lead" | "nth_value", 1)
        | ("ntile" | "from_unixtime", 0) => Scalar::Int8,
        ("percentile_cont" | "approx_percentile_cont" | "to_timestamp" | "sqrt" | "ln", 0)
        | ("power" | "pow", _) => Scalar::Float8,
        _ => return None,
    })
}

impl Inference {
    fn index_of(expr: &Expr) -> Option<usize> {
        match expr {
            Expr::Nested(inner) => Self::index_of(inner),
            Expr::Value(it) if let Value::Placeholder(name) = &it.value => {
                name[1..].parse::<usize>().ok()?.checked_sub(1)
            }
            _ => None,
        }
    }

    fn expect(&mut self, expr: &Expr, kind: Option<impl Into<Type>>) {
        if let Some(slot @ None) = Self::index_of(expr).and_then(|index| self.types.get_mut(index)) {
            *slot = kind.map(Into::into);
        }
    }

    fn alike<'e>(&mut self, exprs: impl IntoIterator<Item = &'e Expr> + Clone) {
        if exprs.clone().into_iter().any(|it| Self::index_of(it).is_some()) {
            let kind = exprs.clone().into_iter().find_map(|it| self.type_of(it));
            exprs.into_iter().for_each(|it| self.expect(it, kind));
        }
    }

    fn column(&self, name: &Ident) -> Option<Type> {
        self.columns.get(&folded(name)).copied()
    }

    fn target(&self, name: &ObjectName) -> Option<Type> {
        self.columns.get(&last_name(name)).copied()
    }

    fn type_of(&self, expr: &Expr) -> Option<Type> {
        let scalar = match expr {
            _ if let Some(index) = Self::index_of(expr) => return *self.types.get(index)?,
            Expr::Identifier(name) => return self.column(name),
            Expr::CompoundIdentifier(parts) => return self.column(parts.last()?),
            Expr::Cast { data_type, .. } => return Type::named(&data_type.to_string()),
            Expr::TypedString(it) => return Type::named(&it.data_type.to_string()),
            Expr::Nested(inner) | Expr::UnaryOp { expr: inner, .. } => return self.type_of(inner),
            Expr::BinaryOp { left, op, right } => {
                match [left, right].map(|it| Some(self.type_of(it)?.scalar)) {
                    [Some(left), Some(right)]
                        if is_time(left) && is_time(right) && *op == BinaryOperator::Minus =>
                    {
                        Scalar::Interval
                    }
                    [Some(Scalar::Int8), Some(Scalar::Float8)] => Scalar::Float8,
                    [left, right] => left.or(right)?,
                }
            }
            Expr::Interval(_) => Scalar::Interval,
            Expr::Extract { .. } => Scalar::Float8,
            Expr::Value(it) => match &it.value {
                Value::Number(digits, _) if digits.parse::<i64>().is_ok() => Scalar::Int8,
                Value::Number(..) => Scalar::Float8,
                Value::Boolean(_) => Scalar::Bool,
                _ => return None,
            },
            Expr::Function(call) => match &*last_name(&call.name) {
                "count" | "row_number" | "rank" | "dense_rank" | "length" => Scalar::Int8,
                "avg" | "stddev" | "median" | "integral" | "time_weighted_avg" | "duration_in"
                | "date_part" | "sqrt" | "power" => Scalar::Float8,
                "now" | "tz" | "current_timestamp" | "date_bin_wallclock" => Scalar::Timestamptz,
                "date_bin" | "date_bin_gapfill" | "date_trunc" => {
                    return self.type_of(arguments(call).nth(1)?);
                }
                "min" | "max" | "sum" | "abs" | "round" | "coalesce" | "lag" | "lead" | "increase"
                | "first_value" | "last_value" => return self.type_of(arguments(call).next()?),
                _ => return None,
            },
            _ => return None,
        };
        Some(scalar.into())
    }

    fn operand(&mut self, expr: &Expr, op: &BinaryOperator, other: &Expr, is_first: bool) {
        use BinaryOperator::*;
        let Some(met) = Self::index_of(expr).map(|_| self.type_of(other)) else { return };
        let kind = match (op, met.map(|it| it.scalar)) {
            (And | Or, _) => Scalar::Bool,
            (StringConcat, _) => Scalar::Text,
            (Plus | Minus, Some(time)) if is_time(time) && (*op == Plus || !is_first) => Scalar::Interval,
            (Multiply | Divide, Some(Scalar::Interval)) => Scalar::Float8,
            _ => return self.expect(expr, met),
        };
        self.expect(expr, Some(kind));
    }
}

fn is_time(scalar: Scalar) -> bool {
    matches!(scalar, Scalar::Timestamp | Scalar::Timestamptz)
}

impl Visitor for Inference {
    type Break = Infallible;

    fn pre_visit_statement(&mut self, statement: &Statement) -> ControlFlow<Infallible> {
        match statement {
            Statement::Update(update) => {
                for assignment in &update.assignments {
                    if let AssignmentTarget::ColumnName(name) = &assignment.target {
                        self.expect(&assignment.value, self.target(name));
                    }
                }
            }
            Statement::Insert(insert)
                if let Some(SetExpr::Values(values)) = insert.source.as_ref().map(|it| &*it.body)
                    && let TableObject::TableName(table) = &insert.table =>
            {
                let kinds: Vec<_> = match insert.columns.is_empty() {
                    true => {
                        self.tables.get(&quoted(table)).into_iter().flatten().copied().map(Some).collect()
                    }
                    false => insert.columns.iter().map(|name| self.target(name)).collect(),
                };
                for (value, kind) in values.rows.iter().flat_map(|row| row.iter().zip(&kinds)) {
                    self.expect(value, *kind);
                }
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Infallible> {
        if let Some(LimitClause::LimitOffset { limit, offset, .. }) = &query.limit_clause {
            limit
                .iter()
                .chain(offset.as_ref().map(|it| &it.value))
                .for_each(|it| self.expect(it, Some(Scalar::Int8)));
        }
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &Select) -> ControlFlow<Infallible> {
        for item in &select.projection {
            if let SelectItem::ExprWithAlias { expr, alias } = item
                && let Some(kind) = self.type_of(expr)
            {
                self.columns.insert(folded(alias), kind);
            }
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Infallible> {
        match expr {
            Expr::Cast { expr: value, .. } => self.expect(value, self.type_of(expr)),
            Expr::BinaryOp { left, op, right } => {
                self.operand(left, op, right, true);
                self.operand(right, op, left, false);
            }
            Expr::Between { expr, low, high, .. } => self.alike([&**expr, low, high]),
            Expr::IsDistinctFrom(left, right) | Expr::IsNotDistinctFrom(left, right) => {
                self.alike([&**left, right])
            }
            Expr::InList { expr, list, .. } => self.alike([&**expr].into_iter().chain(list)),
            Expr::AnyOp { left, right, .. } | Expr::AllOp { left, right, .. } => {
                let scalar = self.type_of(left).map_or(Scalar::Text, |it| it.scalar);
                self.expect(right, Some(Type { scalar, is_array: true }));
            }
            Expr::Case { conditions, else_result, .. } => {
                self.alike(conditions.iter().map(|it| &it.result).chain(else_result.as_deref()))
            }
            Expr::Function(call) => match &*last_name(&call.name) {
                "coalesce" | "nullif" | "greatest" | "least" => self.alike(arguments(call)),
                name => {
                    arguments(call).enumerate().for_each(|(at, it)| self.expect(it, argument_type(name, at)))
                }
            },
            _ => {}
        }
        ControlFlow::Continue(())
    }
}
