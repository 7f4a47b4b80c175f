//! One pass over the syntax tree, which refuses what the planner would pass over, and puts what it would misread or
//! refuse in other words.

use std::convert::Infallible;
use std::mem::take;
use std::ops::ControlFlow;

use datafusion::execution::SessionState;
use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, CaseWhen, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentList,
    FunctionArguments, Ident, LimitClause, ObjectName, Query, Select, Statement, TableFactor, UnaryOperator,
    Value, VisitorMut,
};
use windlass_base::HashSet;

use super::{
    branches, casts, clauses, counts, grouping, last_part, names, options, precedence, sorting, spellings,
    using,
};
use super::{walk_exprs, walk_exprs_mut, walk_mut};
use crate::guard::plain_type_name;
use crate::{Error, Result};

/// How many nodes the rewriting of a statement may copy. Copies of copies would grow exponentially.
const MAX_COPIED: usize = 50_000;
/// This much text, as of a string or a name, takes about as much memory as a node.
const NODE_BYTES: usize = 256;

/// Testing a row against each of this many others is no slower than looking it up.
const SHORT_LIST: usize = 16;

/// A long list of rows of up to this many values is looked up for each way in which a row can lack some.
const SHORT_ROW: usize = 4;

/// The planner names a call by an alias after its arguments and their own names, which doubles at each level.
const MAX_NESTED_ALIASES: usize = 4;

pub(crate) fn rewrite(statement: &mut Statement, functions: &SessionState) -> Result<()> {
    walk_mut(statement, &mut Rewriter { functions, copies: Copies(0), aliases: 0, outer_rows: 0, named: 0 })
        .break_value()
        .map_or(Ok(()), Err)
}

/// How many nodes have been copied.
pub(super) struct Copies(usize);

impl Copies {
    pub fn of(&mut self, expr: &Expr) -> Result<Expr> {
        let ControlFlow::<Infallible>::Continue(()) = walk_exprs(expr, |_| {
            self.0 += 1;
            ControlFlow::Continue(())
        });
        self.0 += expr.to_string().len() / NODE_BYTES;
        if self.0 > MAX_COPIED {
            return Err(Error::Invalid(
                "the query compares too many rows of values or too long ones, or names its buckets too often"
                    .into(),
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
    /// How many expressions and lateral tables are around it, whose rows a subquery can name.
    outer_rows: usize,
    /// How many subqueries have had their bare names listed.
    named: usize,
}

fn flow(outcome: Result<()>) -> ControlFlow<Error> {
    outcome.err().map_or(ControlFlow::Continue(()), ControlFlow::Break)
}

impl VisitorMut for Rewriter<'_> {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        flow(clauses::of_query(query).and_then(|()| fetch_as_limit(query)))?;
        if let Some(select) = query.body.as_select() {
            flow(counts::check(&mut query.order_by, &select.from))?;
        }
        if self.outer_rows > 0 {
            super::series::name_in_subquery(query);
        }
        flow(sorting::hide_keys(query, self.functions, &mut self.copies))?;
        sorting::in_order_by(query, self.functions);
        branches::tell_branches_apart(&mut query.body);
        spellings::keep_codes_in_values(&mut query.body);
        casts::name_casts_in_values(&mut query.body);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        if self.outer_rows > 0 {
            super::scopes::list_bare_names(query, &mut self.named);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        flow(clauses::of_select(select))?;
        flow(
            counts::check(&mut select.projection, &select.from)
                .and(counts::check(&mut select.having, &select.from)),
        )?;
        flow(grouping::group_by_bucket(select, self.functions, &mut self.copies))?;
        flow(sorting::distinct_on_places(select, &mut self.copies))?;
        names::check_replaced(select);
        casts::tell_casts_apart(select, self.functions);
        let has_natural_join = using::has_natural_join(select);
        using::merge_using_keys(select);
        if has_natural_join {
            using::filter_natural_joins(select);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Error> {
        self.outer_rows += usize::from(matches!(table, TableFactor::Derived { lateral: true, .. }));
        // Beside a bare name that ends alike, the planner would take the columns of either for those of the first.
        if let TableFactor::Table { name, alias: alias @ None, args: None, .. } = table
            && name.0.len() == 3
        {
            *alias = last_part(name).map(|name| using::alias(name, Vec::new()));
        }
        super::series::type_arguments(table);
        flow(clauses::of_table(table))
    }

    fn post_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Error> {
        self.outer_rows -= usize::from(matches!(table, TableFactor::Derived { lateral: true, .. }));
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        self.outer_rows += 1;
        flow(make_type_names_plain(expr))?;
        flow(spellings::respell(expr))?;
        match self.alias_in(expr) {
            Some((name, own)) if self.aliases == MAX_NESTED_ALIASES => *name = quoted(own).into(),
            found => self.aliases += usize::from(found.is_some()),
        }
        flow(clauses::of_expr(expr, self.functions).and_then(|()| precedence::regroup(expr)))
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        self.outer_rows -= 1;
        self.aliases -= usize::from(self.alias_in(expr).is_some());
        flow(options::put_in_place(expr))?;
        flow(self.compare_rows(expr).and_then(|()| self.find_row(expr)))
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

fn make_type_names_plain(expr: &mut Expr) -> Result<()> {
    let Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) = expr else {
        return Ok(());
    };
    if !last_part(name)
        .is_some_and(|name| ["arrow_cast", "arrow_try_cast"].contains(&&*name.to_ascii_lowercase()))
    {
        return Ok(());
    }
    let has_value_first = matches!(list.args.first(), Some(FunctionArg::Unnamed(_)));
    let check = |expr: &mut Expr| {
        let Expr::Value(value) = expr else { return ControlFlow::Continue(()) };
        let Some(name) = value.value.clone().into_string() else { return ControlFlow::Continue(()) };
        flow(plain_type_name(&name).map(|plain| value.value = Value::SingleQuotedString(plain)))
    };
    let mut names = list.args.iter_mut().skip(has_value_first.into());
    names.try_for_each(|name| walk_exprs_mut(name, check)).break_value().map_or(Ok(()), Err)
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

fn case(condition: Expr, result: Expr, otherwise: Expr) -> Expr {
    Expr::Case {
        case_token: AttachedToken::empty(),
        end_token: AttachedToken::empty(),
        operand: None,
        conditions: vec![CaseWhen { condition, result }],
        else_result: Some(otherwise.into()),
    }
}

/// As a balanced tree, since there may be thousands of `terms`. There is at least one.
fn joined(mut terms: Vec<Expr>, op: &BinaryOperator) -> Expr {
    if terms.len() == 1 {
        return terms.remove(0);
    }
    let rest = terms.split_off(terms.len() / 2);
    binary(joined(terms, op), op.clone(), joined(rest, op))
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

    /// `(a, b) IN ((x, y), …)` as `(a, b) = (x, y) OR …`. The planner compares whole rows, in which NULL equals NULL.
    fn find_row(&mut self, expr: &mut Expr) -> Result<()> {
        let Expr::InList { expr: row, list, negated } = expr else { return Ok(()) };
        let Expr::Tuple(values) = &**row else { return Ok(()) };
        if list.is_empty() || !list.iter().all(|item| matches!(item, Expr::Tuple(_))) {
            return Ok(());
        }
        let rows: Vec<_> = list
            .iter()
            .filter_map(|item| if let Expr::Tuple(row) = item { Some(&row[..]) } else { None })
            .collect();
        if rows.iter().any(|row| row.len() != values.len()) {
            return Err(Error::Invalid("rows that are compared must be of one length".into()));
        }
        let is_known = |value: &Expr| matches!(value, Expr::Value(it) if it.value != Value::Null);
        let is_looked_up = rows.len() > SHORT_LIST && rows.iter().copied().flatten().all(is_known);
        let mut found = match is_looked_up && (2..=SHORT_ROW).contains(&values.len()) {
            true => self.look_up_incomplete(values, &rows)?,
            false => self.compare_each(values, &rows)?,
        };
        let negated = take(negated);
        if is_looked_up {
            // Rows that lack nothing are still looked up.
            let present = values.iter().map(|value| Ok(Expr::IsNotNull(self.nested(value)?)));
            let condition = joined(present.collect::<Result<_>>()?, &BinaryOperator::And);
            found = case(condition, std::mem::replace(expr, number(0)), found);
        }
        *expr = if negated {
            Expr::Nested(Expr::UnaryOp { op: UnaryOperator::Not, expr: found.into() }.into())
        } else {
            found
        };
        Ok(())
    }

    fn nested(&mut self, value: &Expr) -> Result<Box<Expr>> {
        Ok(Expr::Nested(self.copies.of(value)?.into()).into())
    }

    fn compare_each(&mut self, values: &[Expr], rows: &[&[Expr]]) -> Result<Expr> {
        let mut tests = Vec::new();
        for &row in rows {
            let equal = values.iter().zip(row).map(|(value, wanted)| {
                Ok(binary(self.copies.of(value)?, BinaryOperator::Eq, wanted.clone()))
            });
            tests.push(joined(equal.collect::<Result<_>>()?, &BinaryOperator::And));
        }
        Ok(joined(tests, &BinaryOperator::Or))
    }

    /// For `values` of which some are NULL: NULL if one of `rows` agrees with the others, and otherwise false.
    fn look_up_incomplete(&mut self, values: &[Expr], rows: &[&[Expr]]) -> Result<Expr> {
        let mut ways = Vec::new();
        for present in 0..(1 << values.len()) - 1 {
            let (kept, absent): (Vec<_>, Vec<_>) = (0..values.len()).partition(|at| present >> at & 1 == 1);
            let mut tests = absent
                .iter()
                .map(|&at| Ok(Expr::IsNull(self.nested(&values[at])?)))
                .collect::<Result<Vec<_>>>()?;
            if !kept.is_empty() {
                let part = |row: &[Expr]| match kept[..] {
                    [at] => Expr::Nested(row[at].clone().into()),
                    _ => Expr::Tuple(kept.iter().map(|&at| row[at].clone()).collect()),
                };
                let mut seen = HashSet::default();
                let list =
                    rows.iter().map(|row| part(row)).filter(|it| seen.insert(it.to_string())).collect();
                for &at in &kept {
                    tests.push(Expr::IsNotNull(self.nested(&values[at])?));
                }
                tests.push(Expr::InList {
                    expr: self.copies.of(&part(values))?.into(),
                    list,
                    negated: false,
                });
            }
            ways.push(joined(tests, &BinaryOperator::And));
        }
        Ok(case(
            joined(ways, &BinaryOperator::Or),
            Expr::value(Value::Null),
            Expr::value(Value::Boolean(false)),
        ))
    }
}

/// A name that the planner will read as it is.
pub(super) fn quoted(name: impl Into<String>) -> Ident {
    Ident::with_quote('"', name)
}
