//! The functions that look at more than one row.

use windlass_base::ColumnKind;
use windlass_sql::Result;

use crate::invalid;
use crate::syntax::{Expr, Reference};
use crate::time::SECOND;
use crate::value::{Value, is_number, kind_name};

/// Makes points of the points of one bucket, or of a whole series.
#[derive(Debug, Clone, PartialEq)]
pub(crate) enum Reducer {
    Count,
    CountDistinct,
    Distinct,
    Sum,
    Mean,
    Median,
    Mode,
    Spread,
    Stddev,
    First,
    Last,
    Min,
    Max,
    Percentile(f64),
    Sample(usize),
    /// With `each`, at most one point for each value of those columns.
    Top {
        count: usize,
        lowest: bool,
        each: Vec<Reference>,
    },
    /// In this unit of time.
    Integral(i64),
}

impl Reducer {
    /// Whether a call with this reducer, or with none, needs a series whole and in order.
    pub fn is_sequential(reducer: Option<&Self>) -> bool {
        matches!(reducer, None | Some(Self::Integral(_)))
    }
}

/// Makes each point of a series from it and those before it.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum Transform {
    Derivative { unit: i64, non_negative: bool },
    Difference { non_negative: bool },
    Elapsed { unit: i64 },
    MovingAverage(usize),
    CumulativeSum,
}

/// A function of one column, with any functions around it.
#[derive(Debug, Clone, PartialEq)]
pub(crate) struct Call {
    pub input: Reference,
    pub reducer: Option<Reducer>,
    /// From the innermost.
    pub transforms: Vec<Transform>,
}

impl Call {
    /// `bucket` is the width of the statement's buckets, if it has any.
    pub fn new(name: &str, args: &[Expr], bucket: Option<i64>) -> Result<Self> {
        let misused = || invalid(format!("the function {name} does not take these arguments"));
        let (first, more) = args.split_first().ok_or_else(misused)?;
        if let Some(transform) = transform(name, more, bucket) {
            let mut call = match first {
                Expr::Column(input) => Self { input: input.clone(), reducer: None, transforms: Vec::new() },
                Expr::Call(..) if bucket.is_none() => {
                    return Err(invalid(format!("{name} aggregate requires a GROUP BY interval")));
                }
                Expr::Call(inner, args) => Self::new(inner, args, bucket)?,
                _ => return Err(misused()),
            };
            call.transforms.push(transform.ok_or_else(misused)?);
            return Ok(call);
        }
        let (reducer, input) = match (name, first) {
            ("count", Expr::Call(inner, args))
                if inner == "distinct" && args.len() == 1 && more.is_empty() =>
            {
                (Reducer::CountDistinct, &args[0])
            }
            _ => (reducer(name, more)?.ok_or_else(misused)?, first),
        };
        let Expr::Column(input) = input else {
            return Err(invalid(format!("expected field argument in {name}()")));
        };
        Ok(Self { input: input.clone(), reducer: Some(reducer), transforms: Vec::new() })
    }

    /// Whether its points are stored ones, which have a time of their own and other columns beside them.
    pub fn is_selector(&self) -> bool {
        use Reducer::{First, Last, Max, Min, Percentile, Sample, Top};
        self.transforms.is_empty()
            && matches!(self.reducer, Some(First | Last | Min | Max | Percentile(_) | Sample(_) | Top { .. }))
    }

    /// How many buckets before the range it reads, so that the first one in the range has a value.
    pub fn look_back(&self) -> i64 {
        self.transforms.iter().filter(|transform| **transform != Transform::CumulativeSum).count() as i64
    }

    /// The kind of its points, if that does not depend on its column's.
    pub fn fixed_kind(&self) -> Option<ColumnKind> {
        let [of_floats, of_integers] =
            [ColumnKind::Float, ColumnKind::Integer].map(|input| Some(self.kinds(input).ok()?.1));
        of_floats.filter(|_| of_floats == of_integers)
    }

    /// The kind of the reducer's points, and of the last transform's.
    pub fn kinds(&self, input: ColumnKind) -> Result<(ColumnKind, ColumnKind)> {
        use Reducer::*;
        let number = |kind| match is_number(kind) {
            true => Ok(kind),
            false => Err(invalid(format!(
                "this function needs numbers, and {} is a {}",
                self.input.name,
                kind_name(kind)
            ))),
        };
        let reduced = match &self.reducer {
            Some(Count | CountDistinct) => ColumnKind::Integer,
            None | Some(Distinct | Mode | First | Last | Min | Max | Sample(_)) => input,
            Some(Sum | Spread | Percentile(_) | Top { .. }) => number(input)?,
            Some(Mean | Median | Stddev | Integral(_)) => number(input).map(|_| ColumnKind::Float)?,
        };
        let transformed = self.transforms.iter().try_fold(reduced, |kind, transform| match transform {
            Transform::Elapsed { .. } => Ok(ColumnKind::Integer),
            Transform::Derivative { .. } | Transform::MovingAverage(_) => {
                number(kind).map(|_| ColumnKind::Float)
            }
            Transform::Difference { non_negative: false } if kind == ColumnKind::Unsigned => {
                Ok(ColumnKind::Integer)
            }
            Transform::Difference { .. } | Transform::CumulativeSum => number(kind),
        })?;
        Ok((reduced, transformed))
    }
}

/// The one duration among `args`, which may be left out.
fn unit(args: &[Expr], default: i64) -> Option<i64> {
    match args {
        [] => Some(default),
        [Expr::Duration(unit @ 1..)] => Some(*unit),
        _ => None,
    }
}

fn count(args: &[Expr]) -> Option<usize> {
    if let [Expr::Literal(Value::Integer(count @ 1..))] = args { Some(*count as usize) } else { None }
}

/// `None` for another kind of function, and `Some(None)` for the wrong arguments after the first.
fn transform(name: &str, args: &[Expr], bucket: Option<i64>) -> Option<Option<Transform>> {
    let non_negative = name.starts_with("non_negative_");
    Some(match name {
        "derivative" | "non_negative_derivative" => {
            unit(args, bucket.unwrap_or(SECOND)).map(|unit| Transform::Derivative { unit, non_negative })
        }
        "difference" | "non_negative_difference" => {
            args.is_empty().then_some(Transform::Difference { non_negative })
        }
        "elapsed" => unit(args, 1).map(|unit| Transform::Elapsed { unit }),
        "moving_average" => count(args).filter(|&count| count > 1).map(Transform::MovingAverage),
        "cumulative_sum" => args.is_empty().then_some(Transform::CumulativeSum),
        _ => return None,
    })
}

/// `None` for the wrong arguments after the first.
fn reducer(name: &str, args: &[Expr]) -> Result<Option<Reducer>> {
    let plain = match name {
        "count" => Reducer::Count,
        "distinct" => Reducer::Distinct,
        "sum" => Reducer::Sum,
        "mean" => Reducer::Mean,
        "median" => Reducer::Median,
        "mode" => Reducer::Mode,
        "spread" => Reducer::Spread,
        "stddev" => Reducer::Stddev,
        "first" => Reducer::First,
        "last" => Reducer::Last,
        "min" => Reducer::Min,
        "max" => Reducer::Max,
        "integral" => return Ok(unit(args, SECOND).map(Reducer::Integral)),
        "sample" => return Ok(count(args).map(Reducer::Sample)),
        "percentile" => {
            return Ok(if let [Expr::Literal(rank)] = args {
                rank.float().map(Reducer::Percentile)
            } else {
                None
            });
        }
        "top" | "bottom" => {
            let (each, last) = args.split_at(args.len().saturating_sub(1));
            let column =
                |arg: &Expr| if let Expr::Column(column) = arg { Some(column.clone()) } else { None };
            let parts = count(last).zip(each.iter().map(column).collect::<Option<_>>());
            return Ok(parts.map(|(count, each)| Reducer::Top { count, lowest: name == "bottom", each }));
        }
        _ => return Err(invalid(format!("the function {name} is not supported"))),
    };
    Ok(args.is_empty().then_some(plain))
}
