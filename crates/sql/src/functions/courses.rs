//! Aggregates of the course that one device's value takes over time: `increase`, `integral` and
//! `time_weighted_avg`.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array, Int64Array};
use arrow::datatypes::{
    DataType, Field, FieldRef, Float64Type, Int64Type, IntervalMonthDayNano, IntervalUnit, TimeUnit,
};
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{Result, ScalarValue, plan_err};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility};
use datafusion::physical_expr::expressions::Literal;
use windlass_scan::Stretch;

use crate::overlapping_series;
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

    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|course| course.name() == name)
    }

    /// The nanoseconds of a unit that is given as a constant, or of the default if there is no argument for it.
    pub fn unit(argument: Option<Option<&ScalarValue>>) -> Option<i64> {
        let Some(constant) = argument else { return Some(SECOND) };
        let ScalarValue::IntervalMonthDayNano(Some(IntervalMonthDayNano { months: 0, days, nanoseconds })) =
            constant?
        else {
            return None;
        };
        i64::from(*days).checked_mul(DAY)?.checked_add(*nanoseconds).filter(|&unit| unit > 0)
    }

    /// Of all the stretches of a group. `unit` is in nanoseconds.
    pub fn finish(self, stretches: &mut [Stretch], unit: i64) -> crate::Result<Option<f64>> {
        let whole = Stretch::join(stretches).map_err(|_| overlapping_series(self.name()))?;
        Ok(whole.map(|whole| match self {
            Self::Increase => whole.increase(),
            Self::Integral => whole.integral(unit as f64),
            Self::TimeWeightedAverage => whole.time_weighted_average(),
        }))
    }

    /// The aggregate that joins the stretches that owners have found, as text, and finishes them.
    pub fn joining(self, unit: i64) -> Arc<AggregateUDF> {
        let signature = Signature::exact(vec![DataType::Utf8], Volatility::Immutable);
        Arc::new(
            Joining {
                name: format!("{}_of_stretches_in_{unit}", self.name()),
                course: self,
                unit,
                signature,
            }
            .into(),
        )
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
        let unit = args.exprs.get(2).map(|unit| unit.downcast_ref::<Literal>().map(Literal::value));
        let Some(unit) = Course::unit(unit) else {
            return plan_err!("the unit of integral must be a constant interval above zero, without months");
        };
        Ok(Box::new(Points { course: self.0, unit, points: Vec::new() }))
    }
}

#[derive(Debug)]
struct Points {
    course: Course,
    unit: i64,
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
            return Err(overlapping_series(self.course.name()).into());
        }
        let mut whole = Stretch::of_points(self.points.iter().copied());
        Ok(self.course.finish(whole.as_mut_slice(), self.unit)?.into())
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.points.capacity() * size_of::<(i64, f64)>()
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Joining {
    name: String,
    course: Course,
    unit: i64,
    signature: Signature,
}

impl AggregateUDFImpl for Joining {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Float64)
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(vec![Field::new(format!("{}[stretches]", args.name), DataType::Utf8, true).into()])
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Stretches { course: self.course, unit: self.unit, stretches: Vec::new() }))
    }
}

#[derive(Debug)]
struct Stretches {
    course: Course,
    unit: i64,
    stretches: Vec<Stretch>,
}

impl Accumulator for Stretches {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        self.stretches.extend(columns[0].as_string::<i32>().iter().flatten().flat_map(Stretch::from_text));
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.update_batch(states)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![Stretch::to_text(&std::mem::take(&mut self.stretches)).into()])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(self.course.finish(&mut self.stretches, self.unit)?.into())
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.stretches.capacity() * size_of::<Stretch>()
    }
}
