//! Putting values in the place of placeholders. That is done in the tree, so a value stands only where the parser has
//! found room for one, and can never be a name or a keyword.

use std::ops::{ControlFlow, Range};

use datafusion::sql::sqlparser::ast::{
    CastKind, DataType, Distinct, ExactNumberInfo, Expr, Function, FunctionArg, FunctionArgExpr,
    FunctionArguments, GroupByExpr, Interval, LimitClause, ObjectName, Offset, OrderBy, OrderByKind, Query,
    Select, Statement, TableFactor, TimezoneInfo, UnaryOperator, Value, ValueWithSpan, VisitorMut,
};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use super::last_part;
use super::rewrite::call;
use super::walk_mut;
use crate::{Error, Param, ParamType, Params, Result};

/// Without `params`, every placeholder is NULL.
pub(super) fn value_of<'p>(name: &str, params: Option<&'p Params>) -> Result<&'p Param> {
    params.map_or(Ok(&Param::Null), |params| params.get(name))
}

/// Fills the places where the parser takes a literal and no placeholder: `IS [NOT] ?`, `extract(? FROM …)`, a type's
/// size, and text as the offset of a window's frame.
pub(super) fn fill_tokens(tokens: &mut [TokenWithSpan], params: Option<&Params>) -> Result<()> {
    use Keyword::{EXTRACT, FOLLOWING, INTERVAL, IS, NOT, PRECEDING};
    for at in 2..tokens.len() {
        let Token::Placeholder(name) = &tokens[at].token else { continue };
        let keyword = |at: usize| match tokens.get(at).map(|it| &it.token) {
            Some(Token::Word(word)) => word.keyword,
            _ => Keyword::NoKeyword,
        };
        let around = [at - 2, at - 1, at + 1].map(keyword);
        tokens[at].token = match (value_of(&name[1..], params)?, around) {
            (Param::Null, [_, IS, _] | [IS, NOT, _]) => Token::make_keyword("NULL"),
            (Param::Boolean(flag), [_, IS, _] | [IS, NOT, _]) => {
                Token::make_keyword(if *flag { "TRUE" } else { "FALSE" })
            }
            (Param::Text(text), [EXTRACT, ..]) if tokens[at - 1].token == Token::LParen => {
                Token::SingleQuotedString(text.clone())
            }
            (Param::Text(text), [_, before, PRECEDING | FOLLOWING]) if before != INTERVAL => {
                Token::SingleQuotedString(text.clone())
            }
            (param, _)
                if is_size(&tokens[..at])
                    && let Some(size) = whole(param).filter(|&it| it >= 0) =>
            {
                Token::Number(size.to_string(), false)
            }
            _ => continue,
        };
    }
    Ok(())
}

/// Whether a type's size comes after these tokens, as in `VARCHAR(?)`, `DECIMAL(9, ?)` and `INT[?]`. A number means the
/// same there if they turn out to be a call or an index.
fn is_size(before: &[TokenWithSpan]) -> bool {
    use Keyword::*;
    let last: Vec<_> = before.iter().rev().take(4).map(|it| &it.token).collect();
    match last[..] {
        [Token::LBracket, Token::Word(_) | Token::RBracket, ..] => true,
        [Token::LParen, Token::Word(name), ..]
        | [Token::Comma, Token::Number(..), Token::LParen, Token::Word(name)] => {
            [DECIMAL, DEC, NUMERIC, FLOAT, DOUBLE, INT, INTEGER, TINYINT, SMALLINT, BIGINT]
                .contains(&name.keyword)
                || [CHAR, CHARACTER, VARCHAR, VARYING, STRING, TIME, TIMESTAMP, TIMESTAMPTZ]
                    .contains(&name.keyword)
        }
        _ => false,
    }
}

/// Its value, if it is an integer or a decimal without a fraction.
fn whole(param: &Param) -> Option<i64> {
    match param {
        Param::Number(number) => number.as_i64(),
        Param::Typed(text, ParamType::Decimal { .. }) => {
            let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
            whole.parse().ok().filter(|_| fraction.bytes().all(|digit| digit == b'0'))
        }
        _ => None,
    }
}

/// The positions at which a function takes only integers.
fn integer_arguments(function: &str) -> Range<usize> {
    match function {
        "from_unixtime" | "ntile" | "chr" | "factorial" => 0..1,
        "round" | "trunc" | "left" | "right" | "repeat" | "lpad" | "rpad" | "lag" | "lead" | "nth_value" => {
            1..2
        }
        "split_part" | "substr_index" | "substring_index" => 2..3,
        "make_date" | "make_time" | "range" | "generate_series" | "gcd" | "lcm" => 0..3,
        _ => 0..0,
    }
}

fn unnamed(arguments: &mut [FunctionArg]) -> impl Iterator<Item = (usize, &mut Expr)> {
    arguments.iter_mut().enumerate().filter_map(|(index, argument)| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some((index, expr)),
        _ => None,
    })
}

pub(super) fn fill(statement: &mut Statement, params: Option<&Params>) -> Result<()> {
    walk_mut(statement, &mut Filler(params)).break_value().map_or(Ok(()), Err)
}

struct Filler<'p>(Option<&'p Params>);

impl<'p> Filler<'p> {
    fn behind(&self, value: &Value) -> Option<&'p Param> {
        let Value::Placeholder(name) = value else { return None };
        value_of(name.strip_prefix('$')?, self.0).ok()
    }

    fn at(&self, expr: &Expr) -> Option<&'p Param> {
        let Expr::Value(value) = expr else { return None };
        self.behind(value)
    }

    /// For a place that takes only integers. Some clients bind every number as a decimal.
    fn as_integer(&self, expr: &mut Expr) {
        if let Some(number) = self.at(expr).and_then(whole) {
            *expr = Expr::value(Value::Number(number.to_string(), false));
        }
    }

    /// For a place that refuses a date only while the query runs.
    fn date_as_text(&self, expr: &mut Expr) {
        if let Some(date @ Param::Typed(_, ParamType::Date)) = self.at(expr) {
            *expr = Expr::value(literal(date));
        }
    }

    fn in_call(&self, function: &ObjectName, arguments: &mut [FunctionArg]) {
        let function = last_part(function).unwrap_or_default();
        for (index, argument) in unnamed(arguments) {
            match (&*function, index) {
                // An origin is an instant. Its zone would give the buckets one that no client knows.
                ("date_bin" | "date_bin_gapfill", 2) => {
                    if let Some(Param::Typed(text, ParamType::Time { .. })) = self.at(argument) {
                        *argument = typed(text, &ParamType::Time { zone: None });
                    }
                }
                _ if integer_arguments(&function).contains(&index) => self.as_integer(argument),
                ("to_date" | "to_unixtime", 0) => self.date_as_text(argument),
                _ if function.starts_with("to_timestamp") => {
                    self.as_integer(argument);
                    self.date_as_text(argument);
                }
                _ => {}
            }
        }
    }

    /// The planner would take a number there for the position of a column.
    fn check_keys<'e>(&self, keys: impl IntoIterator<Item = &'e Expr>) -> ControlFlow<Error> {
        for mut key in keys {
            while let Expr::Nested(inner) = key {
                key = inner;
            }
            if let Some(Param::Number(_)) = self.at(key) {
                return ControlFlow::Break(Error::Invalid(format!(
                    "the parameter {key} is a value, and cannot pick a column to sort or group by"
                )));
            }
        }
        ControlFlow::Continue(())
    }
}

impl VisitorMut for Filler<'_> {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        if let Some(LimitClause::LimitOffset { limit, offset, .. }) = &mut query.limit_clause {
            let offset = offset.as_mut().map(|Offset { value, .. }| value);
            limit.iter_mut().chain(offset).for_each(|count| self.as_integer(count));
        }
        if let Some(count) = query.fetch.as_mut().and_then(|fetch| fetch.quantity.as_mut()) {
            self.as_integer(count);
        }
        match &query.order_by {
            Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) => {
                self.check_keys(keys.iter().map(|key| &key.expr))
            }
            _ => ControlFlow::Continue(()),
        }
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        if let Some(Distinct::On(keys)) = &select.distinct {
            self.check_keys(keys)?;
        }
        match &select.group_by {
            GroupByExpr::Expressions(keys, _) => self.check_keys(keys),
            GroupByExpr::All(_) => ControlFlow::Continue(()),
        }
    }

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Error> {
        if let TableFactor::Table { name, args: Some(list), .. } = table {
            self.in_call(name, &mut list.args);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        match expr {
            // The planner joins a sign to the text of a number.
            Expr::UnaryOp { op: UnaryOperator::Minus, expr: operand }
                if let Some(Param::Number(number)) = self.at(operand)
                    && let Some(digits) = number.to_string().strip_prefix('-') =>
            {
                *expr = Expr::value(Value::Number(digits.into(), false));
            }
            Expr::Interval(Interval { value, .. }) if let Some(param @ Param::Typed(..)) = self.at(value) => {
                **value = Expr::value(literal(param));
            }
            Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) => {
                self.in_call(name, &mut list.args);
            }
            Expr::Substring { substring_from, substring_for, .. } => {
                substring_from.iter_mut().chain(substring_for).for_each(|count| self.as_integer(count));
            }
            // A decimal would count nanoseconds, where an integer counts seconds or days.
            Expr::Cast { expr: count, data_type: DataType::Timestamp(..) | DataType::Date, .. } => {
                self.as_integer(count);
            }
            _ if let Some(param @ (Param::Typed(..) | Param::List(_))) = self.at(expr) => {
                *expr = written(param)
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        super::arrays::unquote(expr)
            .map(|()| super::arrays::take_apart(expr))
            .map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }

    fn pre_visit_value(&mut self, value: &mut ValueWithSpan) -> ControlFlow<Error> {
        match self.behind(value) {
            Some(Param::List(_)) => {
                return ControlFlow::Break(Error::Invalid(format!(
                    "the parameter {value} cannot be an array"
                )));
            }
            Some(param) => value.value = literal(param),
            None => {}
        }
        ControlFlow::Continue(())
    }
}

fn written(param: &Param) -> Expr {
    match param {
        Param::Typed(text, kind) => typed(text, kind),
        Param::List(items) => super::arrays::array(items.iter().map(written)),
        plain => Expr::value(literal(plain)),
    }
}

fn literal(param: &Param) -> Value {
    match param {
        Param::Null | Param::Nested | Param::List(_) => Value::Null,
        Param::Boolean(flag) => Value::Boolean(*flag),
        Param::Number(number) => Value::Number(number.to_string(), false),
        Param::Text(text) | Param::Typed(text, _) => Value::SingleQuotedString(text.clone()),
    }
}

pub(super) fn quoted(text: &str) -> Expr {
    Expr::value(Value::SingleQuotedString(text.into()))
}

pub(super) fn cast(expr: Expr, data_type: DataType) -> Expr {
    Expr::Cast { kind: CastKind::Cast, expr: expr.into(), data_type, format: None }
}

/// By way of text, by which `readings` and `mend` know it from a literal.
pub(super) fn marked(text: &str, data_type: DataType) -> Expr {
    cast(cast(quoted(text), DataType::Text), data_type)
}

/// The value as SQL would have it written.
fn typed(text: &str, kind: &ParamType) -> Expr {
    let time = || marked(text, DataType::Timestamp(None, TimezoneInfo::None));
    match kind {
        ParamType::Text => cast(quoted(text), DataType::Text),
        ParamType::Float => cast(quoted(text), DataType::Double(ExactNumberInfo::None)),
        ParamType::Real => cast(quoted(text), DataType::Real),
        ParamType::Decimal { digits, places } => marked(
            text,
            DataType::Decimal(ExactNumberInfo::PrecisionAndScale((*digits).into(), (*places).into())),
        ),
        ParamType::Time { zone: None } => time(),
        ParamType::Time { zone: Some(zone) } => call("tz", [time(), quoted(zone)]),
        ParamType::Date => marked(text, DataType::Date),
        ParamType::TimeOfDay => cast(quoted(text), DataType::Time(None, TimezoneInfo::None)),
        ParamType::Bytes => Expr::value(Value::HexStringLiteral(text.into())),
        ParamType::Interval => Expr::Interval(Interval {
            value: quoted(text).into(),
            leading_field: None,
            leading_precision: None,
            last_field: None,
            fractional_seconds_precision: None,
        }),
    }
}
