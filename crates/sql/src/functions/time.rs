//! `tz` and `date_bin_wallclock`.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::array::timezone::Tz;
use arrow::datatypes::{DataType, Field, FieldRef, IntervalUnit, TimeUnit, TimestampNanosecondType};
use datafusion::common::{Result, ScalarValue, internal_err, plan_err};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

use super::Buckets;

pub(crate) fn tz() -> Arc<ScalarUDF> {
    Arc::new(InZone::new(false).into())
}

/// `instant AT TIME ZONE zone`. It is a call of `tz` to all but [`is_converted`].
pub(crate) fn converted(instant: Expr, zone: Expr) -> Expr {
    ScalarUDF::from(InZone::new(true)).call(vec![instant, zone])
}

pub(crate) fn is_converted(call: &ScalarFunction) -> bool {
    call.func.inner().downcast_ref::<InZone>().is_some_and(|it| it.is_converted)
}

pub(crate) fn date_bin_wallclock() -> Arc<ScalarUDF> {
    Arc::new(WallClockBin(Signature::user_defined(Volatility::Immutable)).into())
}

fn zone_of(data_type: &DataType) -> Option<Arc<str>> {
    match data_type {
        DataType::Timestamp(_, zone) => zone.clone(),
        _ => None,
    }
}

/// The type that a time argument is converted to: nanoseconds, in the zone that it already has.
fn in_nanos(data_type: &DataType) -> DataType {
    DataType::Timestamp(TimeUnit::Nanosecond, zone_of(data_type))
}

/// The argument types of a function that is called like `date_bin`.
pub(crate) fn bin_argument_types(name: &str, given: &[DataType]) -> Result<Vec<DataType>> {
    let width = DataType::Interval(IntervalUnit::MonthDayNano);
    match given {
        [_, time] => Ok(vec![width, in_nanos(time)]),
        [_, time, _] => Ok(vec![width, in_nanos(time), DataType::Timestamp(TimeUnit::Nanosecond, None)]),
        _ => plan_err!("{name} takes an interval, a time and optionally an origin"),
    }
}

/// `tz(time[, zone])`: the same instant, shown in another zone.
#[derive(Debug, PartialEq, Eq, Hash)]
struct InZone {
    signature: Signature,
    is_converted: bool,
}

impl InZone {
    fn new(is_converted: bool) -> Self {
        Self { signature: Signature::user_defined(Volatility::Immutable), is_converted }
    }
}

impl ScalarUDFImpl for InZone {
    fn name(&self) -> &str {
        "tz"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, given: &[DataType]) -> Result<Vec<DataType>> {
        match given {
            [time] => Ok(vec![in_nanos(time)]),
            [time, _] => Ok(vec![in_nanos(time), DataType::Utf8]),
            _ => plan_err!("tz takes a time and optionally the name of a zone"),
        }
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        internal_err!("the type of tz depends on the value of its second argument")
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        let zone = match args.scalar_arguments.get(1) {
            None => Some("UTC"),
            Some(zone) => zone.and_then(ScalarValue::try_as_str).flatten(),
        };
        let Some(zone) = zone.filter(|zone| zone.parse::<Tz>().is_ok()) else {
            return plan_err!("the second argument of tz must name a time zone, such as 'Europe/Oslo'");
        };
        Ok(Field::new("tz", DataType::Timestamp(TimeUnit::Nanosecond, Some(zone.into())), true).into())
    }

    fn invoke_with_args(&self, args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let times = args.args[0].to_array(args.number_rows)?;
        let times = times.as_primitive::<TimestampNanosecondType>().clone();
        Ok(ColumnarValue::Array(Arc::new(times.with_timezone_opt(zone_of(args.return_type())))))
    }
}

/// `date_bin_wallclock(width, time[, origin])`: buckets that follow the clocks of the time's zone.
#[derive(Debug, PartialEq, Eq, Hash)]
struct WallClockBin(Signature);

impl ScalarUDFImpl for WallClockBin {
    fn name(&self) -> &str {
        "date_bin_wallclock"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn coerce_types(&self, given: &[DataType]) -> Result<Vec<DataType>> {
        bin_argument_types(self.name(), given)
    }

    fn return_type(&self, given: &[DataType]) -> Result<DataType> {
        Ok(given[1].clone())
    }

    fn invoke_with_args(&self, args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let (width, origin) = match (&args.args[0], args.args.get(2)) {
            (ColumnarValue::Scalar(width), None) => (width, 0),
            (
                ColumnarValue::Scalar(width),
                Some(ColumnarValue::Scalar(ScalarValue::TimestampNanosecond(Some(origin), _))),
            ) => (width, *origin),
            _ => return plan_err!("the interval and origin of date_bin_wallclock must be constants"),
        };
        let zone = zone_of(args.return_type());
        let buckets = Buckets::new(width, origin, zone.as_deref())?;
        let times = args.args[1].to_array(args.number_rows)?;
        let times = times.as_primitive::<TimestampNanosecondType>();
        let starts = times.unary_opt::<_, TimestampNanosecondType>(|time| buckets.floor(time));
        Ok(ColumnarValue::Array(Arc::new(starts.with_timezone_opt(zone))))
    }
}
