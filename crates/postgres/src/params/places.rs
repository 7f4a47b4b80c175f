//! What each parameter meets in its statement. The types of those expressions are for the engine to say, so the statement
//! is turned into a query that asks for them, and that can be planned without the parameters' own.

use std::convert::Infallible;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Function, FunctionArg, FunctionArguments, Ident, LimitClause, Query, Select,
    SelectItem, SetExpr, TableFactor, UnaryOperator, Value, VisitMut, VisitorMut, visit_expressions,
};
use windlass_sql::probed;

use crate::catalog::syntax::{arguments_mut, expression, last_name, text_of};
use crate::types::{Scalar, Type};

/// What a parameter is to the expressions that it meets.
#[derive(Clone, Copy, Hash)]
pub(super) enum Role {
    Alike,
    ArrayOf,
    ItemOf,
    Added,
    Subtracted,
    Factor,
}

#[derive(Clone, Copy)]
pub(super) enum Clue {
    Is(Type),
    /// The expressions that are probed under this tag.
    Meets {
        tag: u64,
        role: Role,
    },
    /// The value for an `INSERT`'s column at this position.
    Fills(usize),
    /// That of wall-clock buckets.
    LocalOrigin,
    /// It meets what PostgreSQL would call a `timestamptz`.
    Instant,
}

pub(super) struct Places<'a> {
    declared: &'a [Option<Type>],
    /// Each with its parameter's index, in the statement's order.
    pub clues: Vec<(usize, Clue)>,
    /// How many selects have begun, and for each query that is being visited, the number of its latest.
    selects: usize,
    scopes: Vec<usize>,
}

/// The type that a function takes in a place, if it takes only one.
fn argument_type(function: &str, index: usize, count: usize) -> Option<Type> {
    let scalar = match (function, index) {
        (_, 0) if function.starts_with("date_bin") => Scalar::Interval,
        (_, 2) if function.starts_with("date_bin") => Scalar::Timestamp,
        ("date_trunc" | "date_part", 1) | ("tz", 0) => Scalar::Timestamp,
        (
            "round" | "trunc" | "left" | "right" | "lag" | "lead" | "nth_value" | "repeat" | "lpad" | "rpad",
            1,
        )
        | ("split_part", 2)
        | ("ntile" | "from_unixtime", 0) => Scalar::Int8,
        ("to_timestamp", 0) if count == 1 => Scalar::Float8,
        ("percentile_cont" | "approx_percentile_cont" | "sqrt" | "ln" | "power" | "pow", 0 | 1) => {
            Scalar::Float8
        }
        ("lower" | "upper" | "length" | "starts_with" | "strpos" | "replace", _) => Scalar::Text,
        ("unnest" | "cardinality" | "array_length" | "array_to_string", 0) => {
            return Some(Scalar::Text.array());
        }
        _ => return None,
    };
    Some(scalar.into())
}

fn take(expr: &mut Expr) -> Expr {
    std::mem::replace(expr, Expr::value(Value::Null))
}

/// Those of a query that is one `SELECT`, up to any `*`.
pub(super) fn selected(query: &mut Query) -> impl Iterator<Item = &mut Expr> {
    let items =
        if let SetExpr::Select(select) = &mut *query.body { &mut select.projection[..] } else { &mut [] };
    items.iter_mut().map_while(|item| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    })
}

impl<'a> Places<'a> {
    pub fn new(declared: &'a [Option<Type>]) -> Self {
        Self { declared, clues: Vec::new(), selects: 0, scopes: Vec::new() }
    }

    pub fn search(&mut self, query: &mut Query) {
        let ControlFlow::Continue(()) = query.visit(self);
    }

    /// The index of the parameter that `expr` is, if its type is open.
    pub fn open(&self, expr: &Expr) -> Option<usize> {
        match expr {
            Expr::Nested(inner) | Expr::UnaryOp { op: UnaryOperator::Minus, expr: inner } => self.open(inner),
            Expr::Value(it) if let Value::Placeholder(name) = &it.value => {
                let index = name[1..].parse::<usize>().ok()?.checked_sub(1)?;
                self.declared.get(index)?.is_none().then_some(index)
            }
            _ => None,
        }
    }

    /// Puts a sample of `kind` in the parameter's place.
    fn expect(&mut self, expr: &mut Expr, kind: impl Into<Type>) {
        if let Some(index) = self.open(expr) {
            let kind = kind.into();
            self.clues.push((index, Clue::Is(kind)));
            let sample = Expr::value(Value::Placeholder(format!("${}", kind.scalar.facts().name)));
            *expr = if kind.is_array { expression("ARRAY[x]", &[&sample]) } else { sample };
        }
    }

    /// Probes `peers` for the parameters among `exprs`, and puts NULL in their places. Says whether it did.
    fn meet(&mut self, exprs: Vec<&mut Expr>, role: Role, mut peers: Vec<&mut Expr>) -> bool {
        let open: Vec<_> = exprs.into_iter().filter_map(|it| Some((self.open(it)?, it))).collect();
        if open.is_empty() {
            return false;
        }
        // Text in quotes takes the type of any other.
        let meets_text = matches!(role, Role::Alike) && peers.iter().any(|it| text_of(it).is_some());
        let open_peers = Vec::from_iter(peers.iter().filter_map(|it| self.open(it)));
        peers.retain(|it| self.open(it).is_none() && text_of(it).is_none());
        if peers.is_empty() {
            let as_text = open.iter().map(|(index, _)| (*index, Clue::Is(Scalar::Text.into())));
            self.clues.extend(as_text.filter(|_| meets_text));
            // One that meets only another meets what that has met.
            let of_open = self
                .clues
                .iter()
                .find(|(index, _)| open_peers.contains(index) || open.iter().any(|it| it.0 == *index));
            if let Some(&(_, Clue::Meets { tag, role: Role::Alike })) = of_open {
                for index in open.iter().map(|it| it.0).chain(open_peers) {
                    let is_new = self.clues.iter().all(|it| it.0 != index);
                    self.clues.extend(is_new.then_some((index, Clue::Meets { tag, role })));
                }
            }
            return false;
        }
        // To the engine these have no zone, but clients bind instants beside them.
        let is_instant = |peer: &&mut Expr| match &**peer {
            Expr::Function(call) => ["now", "current_timestamp"].contains(&&*last_name(&call.name)),
            Expr::Cast { data_type, .. } => {
                Type::named(&data_type.to_string()) == Some(Scalar::Timestamptz.into())
            }
            _ => false,
        };
        if matches!(role, Role::Alike) && peers.iter().any(is_instant) {
            self.clues.extend(open.iter().map(|(index, _)| (*index, Clue::Instant)));
        }
        // What is written twice, as in `GROUP BY`, must stay the same, also under another number.
        let mut hasher = DefaultHasher::new();
        (self.scopes.last(), role, &peers).hash(&mut hasher);
        let tag = hasher.finish();
        for (index, expr) in open {
            self.clues.push((index, Clue::Meets { tag, role }));
            take(expr);
        }
        peers.into_iter().for_each(|peer| *peer = probed(take(peer), tag));
        true
    }

    fn alike<'e>(&mut self, exprs: impl IntoIterator<Item = &'e mut Expr>) {
        let (mut values, mut columns) = (Vec::new(), Vec::<Vec<_>>::new());
        for expr in exprs {
            if let Expr::Tuple(row) = expr {
                columns.resize_with(columns.len().max(row.len()), Vec::new);
                columns.iter_mut().zip(row).for_each(|(column, value)| column.push(value));
            } else {
                values.push(expr);
            }
        }
        for values in columns.into_iter().chain([values]) {
            let (open, peers) = values.into_iter().partition(|it| self.open(it).is_some());
            self.meet(open, Role::Alike, peers);
        }
    }

    fn among_rows(&mut self, value: &mut Expr, rows: &mut Query) {
        let row = if let Expr::Tuple(row) = value { &mut row[..] } else { std::slice::from_mut(value) };
        row.iter_mut().zip(selected(rows)).for_each(|(own, theirs)| self.alike([own, theirs]));
    }

    fn among(&mut self, value: &mut Expr, array: &mut Expr) {
        match array {
            Expr::Array(list) => self.alike([value].into_iter().chain(&mut list.elem)),
            Expr::Subquery(rows) => self.among_rows(value, rows),
            _ => {
                if self.meet(vec![&mut *array], Role::ArrayOf, vec![&mut *value]) {
                    *array = expression("ARRAY[NULL]", &[]);
                }
                self.meet(vec![value], Role::ItemOf, vec![&mut *array]);
                self.expect(array, Scalar::Text.array());
            }
        }
    }

    /// Gives what stands for the result, since NULL in the parameter's place would leave a time or an interval without a type.
    fn arithmetic(&mut self, left: &mut Expr, op: &BinaryOperator, right: &mut Expr) -> Option<Expr> {
        let is_first = self.open(left).is_some();
        let (parameter, other) = if is_first { (left, right) } else { (right, left) };
        if let Expr::Value(it) = other
            && let Value::Number(digits, _) = &it.value
        {
            // It may have to stay a constant, as in a `LIMIT`.
            self.expect(parameter, if digits.parse::<i64>().is_ok() { Scalar::Int8 } else { Scalar::Float8 });
            return None;
        }
        // An earlier place has settled what it is, which may be a time.
        if let (Expr::Interval(_), BinaryOperator::Plus | BinaryOperator::Minus) = (&other, op)
            && self.open(parameter).is_some_and(|index| self.clues.iter().any(|it| it.0 == index))
        {
            return Some(Expr::value(Value::Null));
        }
        let role = match op {
            BinaryOperator::Plus => Role::Added,
            BinaryOperator::Minus if is_first => Role::Alike,
            BinaryOperator::Minus => Role::Subtracted,
            _ => Role::Factor,
        };
        self.meet(vec![parameter], role, vec![&mut *other]).then(|| match role {
            Role::Alike => expression("x - x", &[other]),
            _ => take(other),
        })
    }

    fn call(&mut self, name: &str, arguments: &mut [FunctionArg]) {
        let mut given: Vec<_> = arguments_mut(arguments).collect();
        match (name, &mut given[..]) {
            ("coalesce" | "nullif" | "greatest" | "least" | "ifnull" | "nvl", _) => self.alike(given),
            ("array_position" | "array_has" | "array_append" | "array_remove", [array, value, ..]) => {
                self.among(value, array)
            }
            // A parameter that is all of their argument may have its type from another place. NULL would be refused.
            ("sum" | "avg", [value]) => {
                let values = match &mut **value {
                    Expr::Case { conditions, .. } => conditions.iter_mut().map(|it| &mut it.result).collect(),
                    whole => vec![whole],
                };
                values
                    .into_iter()
                    .filter(|it| self.open(it).is_some())
                    .for_each(|it| *it = expression("0.5", &[]));
            }
            (_, given) => {
                let count = given.len();
                for (at, argument) in given.iter_mut().enumerate() {
                    let is_local = at == 2 && name.starts_with("date_bin_wallclock");
                    self.clues.extend(
                        self.open(argument).filter(|_| is_local).map(|index| (index, Clue::LocalOrigin)),
                    );
                    argument_type(name, at, count).into_iter().for_each(|kind| self.expect(argument, kind));
                }
                if let ("lag" | "lead", [value, _, default]) = (name, given) {
                    self.alike([&mut **value, &mut **default]);
                }
            }
        }
    }
}

impl VisitorMut for Places<'_> {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        self.scopes.push(0);
        if let Some(LimitClause::LimitOffset { limit, offset, .. }) = &mut query.limit_clause {
            let offset = offset.as_mut().map(|it| &mut it.value);
            limit.iter_mut().chain(offset).for_each(|it| self.expect(it, Scalar::Int8));
        }
        query.fetch.iter_mut().flat_map(|it| &mut it.quantity).for_each(|it| self.expect(it, Scalar::Int8));
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
        self.scopes.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        self.selects += 1;
        self.scopes.last_mut().into_iter().for_each(|latest| *latest = self.selects);
        select.selection.iter_mut().chain(&mut select.having).for_each(|it| self.expect(it, Scalar::Bool));
        // With the same samples in them, two would have one name.
        for (at, item) in select.projection.iter_mut().enumerate() {
            let is_open = |part: &Expr| self.open(part).map_or(ControlFlow::Continue(()), ControlFlow::Break);
            if let SelectItem::UnnamedExpr(expr) = item
                && visit_expressions(expr, is_open).is_break()
            {
                *item = SelectItem::ExprWithAlias {
                    expr: take(expr),
                    alias: Ident::with_quote('"', format!("({at})")),
                };
            }
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Infallible> {
        if let TableFactor::UNNEST { array_exprs, .. } = table {
            array_exprs.iter_mut().for_each(|it| self.expect(it, Scalar::Text.array()));
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        use BinaryOperator::*;
        match expr {
            Expr::Cast { expr, data_type, .. } if let Some(kind) = Type::named(&data_type.to_string()) => {
                self.expect(expr, kind)
            }
            Expr::UnaryOp { op: UnaryOperator::Not, expr } | Expr::IsTrue(expr) | Expr::IsFalse(expr) => {
                self.expect(expr, Scalar::Bool)
            }
            Expr::BinaryOp { left, op: op @ (And | Or | StringConcat), right } => {
                let kind = if *op == StringConcat { Scalar::Text } else { Scalar::Bool };
                [left, right].into_iter().for_each(|side| self.expect(side, kind));
            }
            Expr::BinaryOp { left, op: op @ (Plus | Minus | Multiply | Divide | Modulo), right } => {
                if let Some(result) = self.arithmetic(left, op, right) {
                    *expr = result;
                }
            }
            Expr::BinaryOp { left, right, .. }
            | Expr::IsDistinctFrom(left, right)
            | Expr::IsNotDistinctFrom(left, right) => self.alike([&mut **left, right]),
            Expr::Like { expr, pattern, .. } | Expr::ILike { expr, pattern, .. } => {
                [expr, pattern].into_iter().for_each(|side| self.expect(side, Scalar::Text))
            }
            Expr::Between { expr, low, high, .. } => self.alike([&mut **expr, low, high]),
            Expr::InList { expr, list, .. } => self.alike([&mut **expr].into_iter().chain(list)),
            Expr::InSubquery { expr, subquery, .. } => self.among_rows(expr, subquery),
            Expr::AnyOp { left, right, .. } | Expr::AllOp { left, right, .. } => self.among(left, right),
            Expr::Substring { substring_from, substring_for, .. } => {
                substring_from.iter_mut().chain(substring_for).for_each(|it| self.expect(it, Scalar::Int8))
            }
            Expr::Case { operand, conditions, else_result, .. } => {
                let (tests, results): (Vec<_>, Vec<_>) =
                    conditions.iter_mut().map(|it| (&mut it.condition, &mut it.result)).unzip();
                match operand {
                    Some(operand) => self.alike([&mut **operand].into_iter().chain(tests)),
                    None => tests.into_iter().for_each(|it| self.expect(it, Scalar::Bool)),
                }
                self.alike(results.into_iter().chain(else_result.as_deref_mut()));
            }
            Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) => {
                self.call(&last_name(name), &mut list.args)
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}
