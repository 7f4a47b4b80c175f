//! The `WHERE` of a statement that erases. A query may read a slip as a constant, which here would widen a deletion
//! or empty it. So each term must be a test of time or of a tag, and all else is refused.

use windlass_sql::Result;

use crate::invalid;
use crate::syntax::{Expr, Reference};
use crate::value::{Operator, Value};

/// What stands for the measurement's name, unless a column has that name.
pub(super) const MEASUREMENT: &str = "_name";

pub(crate) fn names_now(expr: &Expr) -> bool {
    any_leaf(expr, &|leaf| matches!(leaf, Expr::Call(..)))
}

fn any_leaf(expr: &Expr, test: &dyn Fn(&Expr) -> bool) -> bool {
    match expr {
        Expr::Binary(left, _, right) => any_leaf(left, test) || any_leaf(right, test),
        leaf => test(leaf),
    }
}

/// A comparison of a tag with a text, a regular expression or another tag.
pub(super) struct TagTest<'a> {
    pub term: &'a Expr,
    pub tags: Vec<&'a Reference>,
}

/// The terms of `condition` that are not about time.
pub(super) fn tag_tests(condition: &Expr) -> Result<Vec<TagTest<'_>>> {
    let not_a_test =
        || invalid("in a statement that erases, each test must name time or a tag, without single quotes");
    let Expr::Binary(left, operator, right) = condition else { return Err(not_a_test()) };
    let tags = match (&**left, operator, &**right) {
        (_, Operator::Or, _) if any_leaf(condition, &Expr::is_time) => {
            return Err(invalid("in a statement that erases, time cannot be under an OR"));
        }
        (_, Operator::And | Operator::Or, _) => {
            return Ok(tag_tests(left)?.into_iter().chain(tag_tests(right)?).collect());
        }
        (time, _, bound) | (bound, _, time) if time.is_time() => {
            return check_bound(bound).map(|()| Vec::new());
        }
        (Expr::Column(tag), _, Expr::Column(other)) => vec![tag, other],
        (Expr::Column(tag), _, Expr::Regex(_) | Expr::Literal(Value::Text(_)))
        | (Expr::Literal(Value::Text(_)), _, Expr::Column(tag)) => vec![tag],
        (Expr::Column(column), ..) | (.., Expr::Column(column)) => {
            return Err(invalid(format!(
                "rows are deleted by time and tags: if {} is a tag and not a field, put its value in single quotes",
                column.name
            )));
        }
        _ => return Err(not_a_test()),
    };
    match operator {
        Operator::Matches | Operator::NotMatches => {}
        _ if operator.is_comparison() => {}
        _ => return Err(not_a_test()),
    }
    Ok(vec![TagTest { term: condition, tags }])
}

/// Both `'2025-03-02' + now()` and `1d - now()` have a sum in nanoseconds, which nobody means.
fn check_bound(bound: &Expr) -> Result<()> {
    let Expr::Binary(left, operator, right) = bound else { return Ok(()) };
    let is_moment =
        |expr| any_leaf(expr, &|leaf| matches!(leaf, Expr::Call(..) | Expr::Literal(Value::Text(_))));
    if is_moment(right) && (*operator != Operator::Add || is_moment(left)) {
        return Err(invalid("only a duration can be added to a time or taken from it"));
    }
    check_bound(left).and_then(|()| check_bound(right))
}
