//! Expressions with their names resolved, which are worked out for each row.

use windlass_base::ColumnKind;
use windlass_sql::Result;

use crate::invalid;
use crate::syntax::{Cast, Expr, Reference, Regex};
use crate::time::not_a_test;
use crate::value::{Operator, Value, is_number, kind_name, text};

#[derive(Debug)]
pub(crate) enum Formula {
    /// One of the row's values.
    Slot(usize),
    /// A tag in a condition, where a missing one is empty.
    Tag(usize, Value),
    Constant(Value),
    Binary(Box<Formula>, Operator, Box<Formula>),
    /// True if whether a text matches equals the flag.
    Matches(Box<Formula>, Regex, bool),
    Math(Math, Vec<Formula>),
    During(i64, i64),
}

#[derive(Debug, Clone, Copy)]
pub(crate) enum Math {
    Abs,
    /// Leaves an integer as it is.
    Rounding(fn(f64) -> f64),
    Unary(fn(f64) -> f64),
    Binary(fn(f64, f64) -> f64),
}

impl Math {
    pub fn named(name: &str) -> Option<Self> {
        Some(match name {
            "abs" => Self::Abs,
            "floor" => Self::Rounding(f64::floor),
            "ceil" => Self::Rounding(f64::ceil),
            "round" => Self::Rounding(f64::round),
            "sin" => Self::Unary(f64::sin),
            "cos" => Self::Unary(f64::cos),
            "tan" => Self::Unary(f64::tan),
            "asin" => Self::Unary(f64::asin),
            "acos" => Self::Unary(f64::acos),
            "atan" => Self::Unary(f64::atan),
            "exp" => Self::Unary(f64::exp),
            "ln" => Self::Unary(f64::ln),
            "log2" => Self::Unary(f64::log2),
            "log10" => Self::Unary(f64::log10),
            "sqrt" => Self::Unary(f64::sqrt),
            "atan2" => Self::Binary(f64::atan2),
            "log" => Self::Binary(f64::log),
            "pow" => Self::Binary(f64::powf),
            _ => return None,
        })
    }

    fn apply(self, first: Value, second: Value) -> Result<Value> {
        let Some(float) = first.float() else { return Ok(Value::Null) };
        Ok(match (self, first.whole()) {
            (Self::Abs, Some(whole)) => Value::from_whole(whole.abs())?,
            (Self::Abs, None) => Value::Float(float.abs()),
            (Self::Rounding(_), Some(_)) => first,
            (Self::Rounding(function) | Self::Unary(function), _) => Value::Float(function(float)),
            (Self::Binary(function), _) => {
                second.float().map_or(Value::Null, |by| Value::Float(function(float, by)))
            }
        })
    }
}

/// Resolves a column, or a call of a function that is not of one row.
type Leaf<'a> = &'a mut dyn FnMut(&Expr) -> Result<Formula>;

impl Formula {
    /// An expression after `SELECT`.
    pub fn field(expr: &Expr, leaf: Leaf) -> Result<Self> {
        Self::new(expr, false, leaf)
    }

    /// A condition on the rows of `measurement`. `column` gives a name's slot and kind, if there is such a column.
    pub fn condition(
        expr: &Expr,
        measurement: &str,
        column: &mut dyn FnMut(&Reference) -> Option<(usize, ColumnKind)>,
    ) -> Result<Self> {
        Self::new(expr, true, &mut |leaf| match leaf {
            _ if leaf.is_time() => Err(invalid("time can only be compared with a time, and by itself")),
            Expr::Column(reference) => Ok(match (column(reference), reference.cast) {
                (Some((slot, ColumnKind::Tag)), _) => Self::Tag(slot, Value::Text(text(""))),
                (Some((slot, _)), _) => Self::Slot(slot),
                (None, _) if *reference.name == "_name" => Self::Constant(Value::Text(text(measurement))),
                (None, Cast::Nothing | Cast::To(ColumnKind::Tag)) => Self::Constant(Value::Text(text(""))),
                (None, _) => Self::Constant(Value::Null),
            }),
            Expr::Call(function, _) => Err(invalid(format!("{function}() cannot be used in a condition"))),
            _ => Err(invalid(
                "a duration can only be compared with time, and a regular expression follows =~ or !~",
            )),
        })
    }

    fn new(expr: &Expr, is_condition: bool, leaf: Leaf) -> Result<Self> {
        let mut inner = |expr| Self::new(expr, is_condition, leaf);
        Ok(match expr {
            Expr::Literal(value) => Self::Constant(value.clone()),
            Expr::During(first, last) => Self::During(*first, *last),
            Expr::Binary(left, operator, right) => match (*operator, &**right) {
                _ if !is_condition && !is_arithmetic(*operator) => {
                    return Err(invalid("comparisons, AND and OR belong in WHERE, not after SELECT"));
                }
                (Operator::Matches | Operator::NotMatches, Expr::Regex(regex)) => {
                    Self::Matches(inner(left)?.into(), regex.clone(), *operator == Operator::Matches)
                }
                (Operator::Matches | Operator::NotMatches, _) => {
                    return Err(invalid("=~ and !~ take a regular expression between slashes"));
                }
                // `id = "a"` is a slip for `id = 'a'`, and must not pass the rows that lack the tag.
                (Operator::Equal, Expr::Column(other))
                    if matches!(**left, Expr::Column(_))
                        && *other.name != "_name"
                        && matches!(inner(right)?, Self::Constant(_)) =>
                {
                    Self::Binary(inner(left)?.into(), *operator, Self::Constant(Value::Null).into())
                }
                (Operator::Divide, _) if is_condition => {
                    Self::Binary(inner(left)?.into(), Operator::Quotient, inner(right)?.into())
                }
                _ => Self::Binary(inner(left)?.into(), *operator, inner(right)?.into()),
            },
            Expr::Call(name, args) if let Some(math) = Math::named(name) => {
                let wanted = if let Math::Binary(_) = math { 2 } else { 1 };
                if args.len() != wanted {
                    return Err(invalid(format!(
                        "invalid number of arguments for {name}, expected {wanted}"
                    )));
                }
                Self::Math(math, args.iter().map(inner).collect::<Result<_>>()?)
            }
            _ => leaf(expr)?,
        })
    }

    pub fn value(&self, time: i64, row: &[Value]) -> Result<Value> {
        Ok(match self {
            Self::Tag(slot, empty) if row[*slot].is_null() => empty.clone(),
            Self::Slot(slot) | Self::Tag(slot, _) => row[*slot].clone(),
            Self::Constant(value) => value.clone(),
            Self::Binary(left, operator, right) => {
                operator.apply(&left.value(time, row)?, &right.value(time, row)?)?
            }
            Self::Matches(of, regex, wanted) => Value::Boolean(match of.value(time, row)?.as_text() {
                Some(text) => regex.try_match(text)? == *wanted,
                None => false,
            }),
            Self::Math(math, args) => {
                let second = args.get(1).map_or(Ok(Value::Null), |arg| arg.value(time, row))?;
                math.apply(args[0].value(time, row)?, second)?
            }
            Self::During(first, last) => Value::Boolean((*first..=*last).contains(&time)),
        })
    }

    /// Whether a row passes this condition.
    pub fn holds(&self, time: i64, row: &[Value]) -> Result<bool> {
        match self {
            Self::Binary(left, Operator::And, right) => Ok(left.holds(time, row)? && right.holds(time, row)?),
            Self::Binary(left, Operator::Or, right) => Ok(left.holds(time, row)? || right.holds(time, row)?),
            _ => match self.value(time, row)? {
                Value::Boolean(flag) => Ok(flag),
                Value::Null => Ok(false),
                _ => Err(not_a_test()),
            },
        }
    }

    /// The kind of a field's values, given those of the slots. `None` is that of a column that does not exist.
    pub fn kind(&self, slots: &[Option<ColumnKind>]) -> Result<Option<ColumnKind>> {
        use ColumnKind::{Boolean, Float, Integer, Unsigned};
        let number = |of: &Self| match of.kind(slots)? {
            Some(kind) if !is_number(kind) => {
                Err(invalid(format!("arithmetic needs numbers, not a {}", kind_name(kind))))
            }
            kind => Ok(kind),
        };
        Ok(match self {
            Self::Slot(slot) | Self::Tag(slot, _) => slots[*slot],
            Self::Constant(value) => value.kind(),
            Self::Matches(..) | Self::During(..) => Some(Boolean),
            Self::Math(Math::Abs | Math::Rounding(_), args) => number(&args[0])?,
            Self::Math(_, args) => {
                args.iter().try_for_each(|arg| number(arg).map(drop)).map(|()| Some(Float))?
            }
            Self::Binary(left, operator, right) => {
                let is_bitwise = matches!(operator, Operator::BitAnd | Operator::BitOr | Operator::BitXor);
                match (left.kind(slots)?, right.kind(slots)?) {
                    (Some(Boolean), Some(Boolean)) if is_bitwise => Some(Boolean),
                    (None, other) | (other, None) if *operator != Operator::Divide => other,
                    (Some(Integer | Unsigned) | None, Some(Integer | Unsigned) | None)
                        if *operator == Operator::Divide =>
                    {
                        Some(Float)
                    }
                    (Some(Unsigned), Some(Integer | Unsigned)) if *operator != Operator::Subtract => {
                        Some(Unsigned)
                    }
                    (Some(Integer | Unsigned), Some(Integer | Unsigned)) => Some(Integer),
                    (a, b) if !is_bitwise && a.is_none_or(is_number) && b.is_none_or(is_number) => {
                        Some(Float)
                    }
                    (a, b) => {
                        let [a, b] = [a, b].map(|kind| kind.map_or("null", kind_name));
                        return Err(invalid(format!("an operator cannot take a {a} and a {b}")));
                    }
                }
            }
        })
    }
}

pub(crate) fn is_arithmetic(operator: Operator) -> bool {
    !operator.is_comparison()
        && !matches!(operator, Operator::And | Operator::Or | Operator::Matches | Operator::NotMatches)
}
