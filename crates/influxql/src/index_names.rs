//! The names under which InfluxDB 1 shows its index to its own `SHOW` statements. They leak into `SELECT`, as columns
//! whose values are all dated 1970. A real column of such a name is an ordinary column here.

use windlass_base::ColumnKind;
use windlass_sql::Result;

use crate::invalid;
use crate::syntax::{Cast, Expr, Reference};
use crate::value::{Operator, Value};

/// The measurement's name.
pub(crate) const NAME: &str = "_name";
/// The key whose values are being listed.
pub(crate) const TAG_KEY: &str = "_tagKey";
pub(crate) const TAG_VALUE: &str = "_tagValue";
pub(crate) const SERIES_KEY: &str = "_seriesKey";
pub(crate) const ALL: &[&str] = &[NAME, TAG_KEY, TAG_VALUE, SERIES_KEY, "_fieldKey"];

/// Says whether any source has a column.
type Exists<'a> = &'a dyn Fn(&Reference) -> bool;

fn is_among(column: &Reference, names: &[&str], exists: Exists) -> bool {
    names.contains(&column.name.as_str())
        && column.cast != Cast::To(ColumnKind::Tag)
        && !exists(&Reference { cast: Cast::Nothing, ..column.clone() })
}

pub(crate) fn refuse(column: &Reference, names: &[&str], exists: Exists) -> Result<()> {
    match is_among(column, names, exists) {
        true => Err(invalid(format!(
            "{} is a name inside InfluxDB's index, and cannot be used here: use SHOW SERIES, SHOW TAG VALUES or \
             the like, and test tags by their own names",
            column.name
        ))),
        false => Ok(()),
    }
}

pub(crate) fn refuse_within(expr: &mut Expr, names: &[&str], exists: Exists) -> Result<()> {
    let mut outcome = Ok(());
    expr.visit_columns(&mut |column| {
        if outcome.is_ok() {
            outcome = refuse(column, names, exists);
        }
    });
    outcome
}

/// InfluxDB 1 drops each test of `_tagKey` from the condition under which it reads a measurement.
pub(crate) fn pass_tests_of_tag_key(expr: &mut Expr, exists: Exists) {
    let Expr::Binary(left, operator, right) = expr else { return };
    let is_tag_key = |side: &Expr| matches!(side, Expr::Column(it) if is_among(it, &[TAG_KEY], exists));
    if let Operator::And | Operator::Or = operator {
        [left, right].into_iter().for_each(|side| pass_tests_of_tag_key(side, exists));
    } else if is_tag_key(left) || is_tag_key(right) {
        *expr = Expr::Literal(Value::Boolean(true));
    }
}
