//! Getting at a statement's syntax tree, and small parts of one.

use datafusion::sql::sqlparser::ast::{
    Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, ObjectName, Query, Statement,
    Value, visit_expressions_mut,
};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};

/// Only for our own text: it has no bound on depth.
pub(super) fn parse(sql: &str) -> Result<Vec<Statement>, ParserError> {
    Parser::parse_sql(&GenericDialect, sql)
}

/// As the engine reads it: in lower case unless quoted.
pub(super) fn folded(name: &Ident) -> String {
    if name.quote_style.is_some() { name.value.clone() } else { name.value.to_ascii_lowercase() }
}

pub(super) fn parts(name: &ObjectName) -> Vec<String> {
    name.0.iter().filter_map(|part| part.as_ident()).map(folded).collect()
}

pub(crate) fn last_name(name: &ObjectName) -> String {
    parts(name).pop().unwrap_or_default()
}

pub(super) fn arguments(call: &Function) -> impl Iterator<Item = &Expr> + Clone {
    let listed = if let FunctionArguments::List(list) = &call.args { &list.args[..] } else { &[] };
    listed.iter().filter_map(|it| {
        if let FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) = it { Some(expr) } else { None }
    })
}

pub(crate) fn arguments_mut(listed: &mut [FunctionArg]) -> impl Iterator<Item = &mut Expr> {
    listed.iter_mut().filter_map(|it| {
        if let FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) = it { Some(expr) } else { None }
    })
}

pub(crate) fn text_of(expr: &Expr) -> Option<String> {
    if let Expr::Value(it) = expr { it.value.clone().into_string() } else { None }
}

pub(super) fn text(value: &str) -> Expr {
    Expr::value(Value::SingleQuotedString(value.into()))
}

/// `body`, with `values` in the place of `names`.
pub(super) fn substituted(mut body: Expr, names: &[impl AsRef<str>], values: &[&Expr]) -> Expr {
    let _ = visit_expressions_mut(&mut body, |expr| {
        if let Expr::Identifier(name) = expr
            && let Some(index) = names.iter().position(|it| it.as_ref() == name.value)
        {
            *expr = match values.get(index) {
                Some(&plain @ (Expr::Value(_) | Expr::Array(_) | Expr::Function(_))) => plain.clone(),
                Some(&other) => Expr::Nested(other.clone().into()),
                None => Expr::value(Value::Null),
            };
        }
        std::ops::ControlFlow::<()>::Continue(())
    });
    body
}

/// One of our own, in which `x` and `y` stand for `values`.
pub(crate) fn expression(sql: &str, values: &[&Expr]) -> Expr {
    let parsed = Parser::new(&GenericDialect).try_with_sql(sql).and_then(|mut it| it.parse_expr());
    substituted(parsed.expect("it is an expression"), &["x", "y"], values)
}

/// As [`expression`].
pub(crate) fn query(sql: &str, values: &[&Expr]) -> Box<Query> {
    let Expr::Subquery(query) = expression(&format!("({sql})"), values) else { panic!("{sql} is no query") };
    query
}
