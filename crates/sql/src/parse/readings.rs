//! A bound date, time or decimal keeps its type wherever the planner takes that. In a statement that is refused, as few of
//! them as will do are read in another way. So no list of the places that want text or an integer is needed.

use std::convert::Infallible;
use std::ops::{ControlFlow, Range};

use datafusion::sql::sqlparser::ast::{
    DataType, ExactNumberInfo, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Statement, Value,
    VisitorMut,
};

use super::last_part;
use super::parameters::{cast, marked, quoted};
use super::walk_mut;
use crate::{Error, Result};

/// How often a statement is planned again.
const MAX_TRIES: usize = 64;
/// Among this many values, each is also tried by itself, since another may need its type.
const MAX_SINGLES: usize = 16;

#[derive(Clone, Copy)]
enum Reading {
    /// As a literal of its type, which `mend` does not make text.
    Literal,
    /// As its text or its number.
    Plain,
}

/// The plan of a statement that `plan` has refused, if another reading of its values has one.
pub(crate) fn read_otherwise<P>(
    statement: &Statement,
    plan: impl Fn(&Statement) -> Result<P>,
) -> Result<Option<P>> {
    let count = read(&mut statement.clone(), Reading::Plain, &[]);
    let mut tries = 0;
    let mut attempt = |reading, picked: &[bool]| {
        crate::guard::check()?;
        tries += 1;
        if tries > MAX_TRIES {
            return Err(Error::Invalid(
                "too many parameters have a type that does not fit: cast those".into(),
            ));
        }
        let mut statement = statement.clone();
        read(&mut statement, reading, picked);
        match plan(&statement) {
            Err(Error::Invalid(_)) => Ok(None),
            planned => planned.map(Some),
        }
    };
    for reading in [Reading::Literal, Reading::Plain].into_iter().filter(|_| count > 0) {
        let mut picked = vec![true; count];
        let Some(mut best) = attempt(reading, &picked)? else { continue };
        // Gives them their types back, by halves.
        let halves = |all: Range<usize>| {
            let middle = all.start.midpoint(all.end);
            [all.start..middle, middle..all.end].into_iter().filter(move |_| all.len() > 1)
        };
        let mut rest: Vec<_> = halves(0..count).collect();
        while let Some(some) = rest.pop() {
            picked[some.clone()].fill(false);
            if let Some(better) = attempt(reading, &picked)? {
                best = better;
            } else {
                picked[some.clone()].fill(true);
                rest.extend(halves(some));
            }
        }
        return Ok(Some(best));
    }
    for one in (0..count).filter(|_| (2..=MAX_SINGLES).contains(&count)) {
        let picked: Vec<_> = (0..count).map(|index| index == one).collect();
        if let Some(plan) = attempt(Reading::Plain, &picked)? {
            return Ok(Some(plan));
        }
    }
    Ok(None)
}

/// Gives those values the `reading` that are `picked` by their order. Returns how many there are in all.
fn read(statement: &mut Statement, reading: Reading, picked: &[bool]) -> usize {
    struct Reader<'a>(Reading, &'a [bool], usize);
    impl VisitorMut for Reader<'_> {
        type Break = Infallible;

        fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
            let is_picked = self.1.get(self.2) == Some(&true);
            // Text has its zone in it.
            if is_picked && let (Reading::Plain, Some(time)) = (self.0, in_own_zone(expr)) {
                *expr = time.clone();
            }
            if let Some((text, kind)) = bound(expr) {
                self.2 += 1;
                if is_picked {
                    *expr = match self.0 {
                        Reading::Literal => cast(quoted(text), kind.clone()),
                        Reading::Plain => plain(text, kind),
                    };
                }
            }
            ControlFlow::Continue(())
        }
    }
    let mut reader = Reader(reading, picked, 0);
    let ControlFlow::Continue(()) = walk_mut(statement, &mut reader);
    reader.2
}

/// The text and the type of what [`marked`] has made.
fn bound(expr: &Expr) -> Option<(&str, &DataType)> {
    let Expr::Cast {
        expr,
        data_type: kind @ (DataType::Date | DataType::Timestamp(..) | DataType::Decimal(_)),
        ..
    } = expr
    else {
        return None;
    };
    let Expr::Cast { expr, data_type: DataType::Text, .. } = &**expr else { return None };
    let Expr::Value(value) = &**expr else { return None };
    let Value::SingleQuotedString(text) = &value.value else { return None };
    Some((text, kind))
}

/// The time in a call of `tz` that the statement itself does not have.
fn in_own_zone(expr: &Expr) -> Option<&Expr> {
    let Expr::Function(call) = expr else { return None };
    let FunctionArguments::List(list) = &call.args else { return None };
    let [FunctionArg::Unnamed(FunctionArgExpr::Expr(time)), _] = &list.args[..] else { return None };
    let is_added = call.name.0.first()?.as_ident()?.span.start.line == 0;
    (is_added && last_part(&call.name)? == "tz" && bound(time).is_some()).then_some(time)
}

/// A number is cast, so that it is no column's position.
fn plain(text: &str, kind: &DataType) -> Expr {
    let whole = match text.split_once('.') {
        Some((whole, fraction)) if fraction.bytes().all(|digit| digit == b'0') => whole,
        _ => text,
    };
    match kind {
        DataType::Date => quoted(text),
        DataType::Timestamp(..) => marked(text, DataType::Text),
        _ if whole.parse::<i64>().is_ok() => cast(quoted(whole), DataType::BigInt(None)),
        _ if whole.parse::<u64>().is_ok() => cast(quoted(whole), DataType::BigIntUnsigned(None)),
        _ => cast(quoted(text), DataType::Double(ExactNumberInfo::None)),
    }
}
