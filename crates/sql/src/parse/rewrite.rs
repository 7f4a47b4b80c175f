//! One pass over the syntax tree, which refuses what the planner would pass over, and puts what it would misread or
//! refuse in other words.

use std::convert::Infallible;
use std::mem::take;
use std::ops::ControlFlow;

use datafusion::execution::SessionState;
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentList, FunctionArguments,
    Ident, LimitClause, ObjectName, Query, Select, Statement, TableFactor, Value, VisitMut, VisitorMut,
    visit_expressions,
};

use super::{clauses, last_part, names, precedence, spellings};
use crate::functions::Course;
use crate::guard::check_type_name;
use crate::table::TIME;
use crate::{Error, Result};

/// How many nodes the rewriting of a statement may copy. Copies of copies would grow exponentially.
const MAX_COPIED: usize = 50_000;

/// The planner names a call by an alias after its arguments and their own names, which doubles at each level.
const MAX_NESTED_ALIASES: usize = 4;

pub(super) fn rewrite(statement: &mut Statement, functions: &SessionState) -> Result<()> {
    statement
        .visit(&mut Rewriter { functions, copies: Copies(0), aliases: 0 })
        .break_value()
        .map_or(Ok(()), Err)
}

/// How many nodes have been copied.
pub(super) struct Copies(usize);

impl Copies {
    pub fn of(&mut self, expr: &Expr) -> Result<Expr> {
        let ControlFlow::<Infallible>::Continue(()) = visit_expressions(expr, |_| {
            self.0 += 1;
            ControlFlow::Continue(())
        });
        if self.0 > MAX_COPIED {
            return Err(Error::Invalid(
                "the query compares too many rows of values, or names its buckets too often".into(),
            ));
        }
        Ok(expr.clone())
    }
}

struct Rewriter<'a> {
    functions: &'a SessionState,
    copies: Copies,
    /// How many calls by an alias, such as `pow` for `power`, are around the expression in hand.
    aliases: usize,
}

fn flow(outcome: Result<()>) -> ControlFlow<Error> {
    outcome.err().map_or(ControlFlow::Continue(()), ControlFlow::Break)
}

impl VisitorMut for Rewriter<'_> {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        flow(clauses::of_query(query).and_then(|()| fetch_as_limit(query)))?;
        names::in_order_by(query, self.functions);
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        flow(clauses::of_select(select))?;
        flow(names::group_by_bucket(select, self.functions, &mut self.copies))?;
        names::check_replaced(select);
        names::tell_casts_apart(select, self.functions);
        names::merge_using_keys(select);
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Error> {
        flow(clauses::of_table(table))
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        flow(check_type_names(expr))?;
        flow(spellings::respell(expr))?;
        match self.alias_in(expr) {
            Some((name, own)) if self.aliases == MAX_NESTED_ALIASES => *name = quoted(own).into(),
            found => self.aliases += usize::from(found.is_some()),
        }
        flow(clauses::of_expr(expr, self.functions).and_then(|()| precedence::regroup(expr)))
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        self.aliases -= usize::from(self.alias_in(expr).is_some());
        imply_time(expr);
        flow(self.compare_rows(expr))
    }
}

fn fetch_as_limit(query: &mut Query) -> Result<()> {
    let Some(fetch) = query.fetch.take() else { return Ok(()) };
    let nothing = LimitClause::LimitOffset { limit: None, offset: None, limit_by: Vec::new() };
    let LimitClause::LimitOffset { limit: limit @ None, .. } = query.limit_clause.get_or_insert(nothing)
    else {
        return Err(Error::Invalid("a query cannot have both LIMIT and FETCH".into()));
    };
    *limit = Some(fetch.quantity.unwrap_or_else(|| number(1)));
    Ok(())
}

fn check_type_names(expr: &Expr) -> Result<()> {
    let Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) = expr else {
        return Ok(());
    };
    if !last_part(name)
        .is_some_and(|name| ["arrow_cast", "arrow_try_cast"].contains(&&*name.to_ascii_lowercase()))
    {
        return Ok(());
    }
    let has_value_first = matches!(list.args.first(), Some(FunctionArg::Unnamed(_)));
    let check = |expr: &Expr| match expr {
        Expr::Value(value) => {
            flow(value.value.clone().into_string().map_or(Ok(()), |name| check_type_name(&name)))
        }
        _ => ControlFlow::Continue(()),
    };
    let mut names = list.args.iter().skip(has_value_first.into());
    names.try_for_each(|name| visit_expressions(name, check)).break_value().map_or(Ok(()), Err)
}

/// `increase(kwh)` means `increase(kwh, time)`, and `integral(kw, interval '1 hour')` likewise.
fn imply_time(expr: &mut Expr) {
    let Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) = expr else { return };
    let lacks_it =
        matches!(&list.args[..], [_] | [_, FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::Interval(_)))]);
    let is_named =
        |course: &Course| name.0[0].as_ident().is_some_and(|it| it.value.eq_ignore_ascii_case(course.name()));
    if lacks_it && Course::ALL.iter().any(is_named) {
        list.args.insert(1, FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::Identifier(Ident::new(TIME)))));
    }
}

pub(super) fn number(value: usize) -> Expr {
    Expr::value(Value::Number(value.to_string(), false))
}

pub(super) fn call(name: &str, arguments: [Expr; 2]) -> Expr {
    let args = arguments.map(|it| FunctionArg::Unnamed(FunctionArgExpr::Expr(it)));
    let args = FunctionArgumentList { duplicate_treatment: None, args: args.into(), clauses: Vec::new() };
    Expr::Function(Function {
        name: ObjectName::from(vec![Ident::new(name)]),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args: FunctionArguments::List(args),
        within_group: Vec::new(),
        filter: None,
        null_treatment: None,
        over: None,
    })
}

fn binary(left: Expr, op: BinaryOperator, right: Expr) -> Expr {
    Expr::Nested(Box::new(Expr::BinaryOp { left: Box::new(left), op, right: Box::new(right) }))
}

impl Rewriter<'_> {
    /// The name in a call by an alias, and the function's own.
    fn alias_in<'e>(&self, expr: &'e mut Expr) -> Option<(&'e mut ObjectName, String)> {
        let Expr::Function(Function { name, .. }) = expr else { return None };
        let called = last_part(name)?;
        let own = self.functions.scalar_functions().get(&called).map(|it| it.name());
        let own = own.or_else(|| self.functions.higher_order_functions().get(&called).map(|it| it.name()))?;
        (own != called).then(|| (name, own.into()))
    }

    /// `(a, b) > (x, y)` as `a >= x AND (a > x OR b > y)`, whose first half owners can apply.
    fn compare_rows(&mut self, expr: &mut Expr) -> Result<()> {
        use BinaryOperator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
        let Expr::BinaryOp { left, op: op @ (Eq | NotEq | Lt | LtEq | Gt | GtEq), right } = expr else {
            return Ok(());
        };
        let (Expr::Tuple(left), Expr::Tuple(right)) = (&mut **left, &mut **right) else { return Ok(()) };
        if left.len() != right.len() || left.is_empty() || left.len() > super::MAX_NESTING {
            return Err(Error::Invalid("rows that are compared must be short, and of one length".into()));
        }
        left.iter().chain(&*right).try_for_each(|value| self.copies.of(value).map(drop))?;
        let (op, mut pairs) = (op.clone(), take(left).into_iter().zip(take(right)).rev());
        let last = pairs.next().map(|(left, right)| binary(left, op.clone(), right));
        let rewritten = pairs.fold(last.expect("the rows are not empty"), |rest, (left, right)| {
            let (weak, strict) = match op {
                Eq => return binary(binary(left, Eq, right), And, rest),
                NotEq => return binary(binary(left, NotEq, right), Or, rest),
                Lt | LtEq => (LtEq, Lt),
                _ => (GtEq, Gt),
            };
            let decided = binary(binary(left.clone(), strict, right.clone()), Or, rest);
            binary(binary(left, weak, right), And, decided)
        });
        *expr = rewritten;
        Ok(())
    }
}

/// A name that the planner will read as it is.
pub(super) fn quoted(name: impl Into<String>) -> Ident {
    Ident::with_quote('"', name)
}
