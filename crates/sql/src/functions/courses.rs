//! Aggregates of the course that one device's value takes over time: `increase`, `integral` and
//! `time_weighted_avg`.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array, Int64Array};
use arrow::datatypes::{
    DataType, Field, FieldRef, Float64Type, Int64Type, IntervalMonthDayNano, IntervalUnit, TimeUnit,
};
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{Result, ScalarValue, exec_err, plan_err};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility};
use datafusion::physical_expr::expressions::Literal;

use crate::push::{DAY, SECOND};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Course {
    /// How far a counter has risen. A fall means that it began again from zero.
    Increase,
    /// The area under the straight lines between the points.
    Integral,
    /// That area over the time from the first point to the last.
    TimeWeightedAverage,
}

impl Course {
    pub const ALL: [Self; 3] = [Self::Increase, Self::Integral, Self::TimeWeightedAverage];

    pub fn name(self) -> &'static str {
        match self {
            Self::Increase => "increase",
            Self::Integral => "integral",
            Self::TimeWeightedAverage => "time_weighted_avg",
        }
    }

    pub(super) fn function(self) -> Arc<AggregateUDF> {
        Arc::new(Function(self, Signature::user_defined(Volatility::Immutable)).into())
    }

    /// Of points in order of time. `unit` is in nanoseconds.
    fn of(self, points: &[(i64, f64)], unit: f64) -> Option<f64> {
        let (first, last) = (points.first()?, points.last()?);
        let steps = points.iter().zip(&points[1..]);
        let area = |(from, to): (&(i64, f64), &(i64, f64))| {
            from.1.midpoint(to.1) * (to.0.abs_diff(from.0) as f64 / unit)
        };
        Some(match self {
            // Only the resets are summed, so a counter that never fell gives exactly its last less its first.
            Self::Increase => {
                steps.filter(|(from, to)| to.1 < from.1).fold(last.1 - first.1, |sum, it| sum + it.0.1)
            }
            Self::Integral => steps.map(area).fold(0.0, |sum, area| sum + area),
            Self::TimeWeightedAverage if first.0 == last.0 => first.1,
            Self::TimeWeightedAverage => {
                steps.map(area).sum::<f64>() / (last.0.abs_diff(first.0) as f64 / unit)
            }
        })
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Function(Course, Signature);

impl AggregateUDFImpl for Function {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        &self.1
    }

    fn coerce_types(&self, given: &[DataType]) -> Result<Vec<DataType>> {
        match given {
            [value, DataType::Timestamp(_, zone), unit @ ..]
                if (value.is_numeric() || value.is_null())
                    && unit.len() <= usize::from(self.0 == Course::Integral) =>
            {
                let unit = unit.iter().map(|_| DataType::Interval(IntervalUnit::MonthDayNano));
                let point = [DataType::Float64, DataType::Timestamp(TimeUnit::Nanosecond, zone.clone())];
                Ok(point.into_iter().chain(unit).collect())
            }
            _ if self.0 == Course::Integral => {
                plan_err!("integral takes a number, a time and optionally an interval")
            }
            _ => plan_err!("{} takes a number and a time", self.name()),
        }
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Float64)
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let list = |(part, kind)| {
            Field::new_list(format!("{}[{part}]", args.name), Field::new_list_field(kind, true), true).into()
        };
        Ok([("values", DataType::Float64), ("times", DataType::Int64)].map(list).into())
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let unit = match args.exprs.get(2).map(|unit| unit.downcast_ref::<Literal>().map(Literal::value)) {
            None => SECOND as f64,
            Some(Some(ScalarValue::IntervalMonthDayNano(Some(IntervalMonthDayNano {
                months: 0,
                days,
                nanoseconds,
            })))) => f64::from(*days) * DAY as f64 + *nanoseconds as f64,
            _ => 0.0,
        };
        if unit <= 0.0 {
            return plan_err!("the unit of integral must be a constant interval above zero, without months");
        }
        Ok(Box::new(Points { course: self.0, unit, points: Vec::new() }))
    }
}

#[derive(Debug)]
struct Points {
    course: Course,
    unit: f64,
    points: Vec<(i64, f64)>,
}

impl Accumulator for Points {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        let times = arrow::compute::cast(&columns[1], &DataType::Int64)?;
        let pairs = times.as_primitive::<Int64Type>().iter().zip(columns[0].as_primitive::<Float64Type>());
        self.points.extend(pairs.filter_map(|(time, value)| time.zip(value)));
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        let lists = states[0].as_list::<i32>().iter().zip(states[1].as_list::<i32>().iter());
        lists
            .filter_map(|(values, times)| values.zip(times))
            .try_for_each(|it| self.update_batch(&[it.0, it.1]))
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let (times, values): (Vec<_>, Vec<_>) = std::mem::take(&mut self.points).into_iter().unzip();
        let lists: [ArrayRef; 2] = [Arc::new(Float64Array::from(values)), Arc::new(Int64Array::from(times))];
        Ok(lists.map(|list| SingleRowListArrayBuilder::new(list).build_list_scalar()).into())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        crate::guard::check()?;
        self.points.sort_by_key(|point| point.0);
        if self.points.windows(2).any(|pair| pair[0].0 == pair[1].0) {
            let name = self.course.name();
            return exec_err!(
                "{name} follows one series, and a group has two values at one time: group by more tags"
            );
        }
        Ok(self.course.of(&self.points, self.unit).into())
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.points.capacity() * size_of::<(i64, f64)>()
    }
}
