//! `saved_as(value, 'type', 'column')`, which is `value` as that column would hold it. An `INSERT` puts it round the cells
//! of `VALUES`, to which the planner would otherwise give one type by rules that lose digits.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{Result, ScalarValue, internal_err, plan_err};
use datafusion::logical_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

pub(super) fn function() -> Arc<ScalarUDF> {
    Arc::new(SavedAs(Signature::any(3, Volatility::Immutable)).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct SavedAs(Signature);

impl ScalarUDFImpl for SavedAs {
    fn name(&self) -> &str {
        "saved_as"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        internal_err!("the type is named by an argument")
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        use DataType::{Boolean, Date32, Decimal128, Float64, Int64, Timestamp, UInt64, Utf8};
        let named = args.scalar_arguments[1].and_then(|name| name.try_as_str()?);
        // A long name could nest deeply enough to use up the stack.
        match named.filter(|name| name.len() < 64).and_then(|name| name.parse().ok()) {
            Some(
                kind @ (Boolean
                | Date32
                | Decimal128(..)
                | Float64
                | Int64
                | Timestamp(_, None)
                | UInt64
                | Utf8),
            ) => Ok(Field::new(self.name(), kind, true).into()),
            _ => plan_err!("{} takes the type of a column", self.name()),
        }
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let [value, _, ColumnarValue::Scalar(column)] = &call.args[..] else {
            return plan_err!("{} takes the name of a column", self.name());
        };
        let mut given = crate::numeric::shown(&value.to_array(1)?);
        // A client that sends 1.1 in 32 bits means those digits.
        if *given.data_type() == DataType::Float32 || given.data_type().is_nested() {
            given = arrow::compute::cast(&given, &DataType::Utf8)?;
        }
        let saved = windlass_assets::to_type(&given, call.return_type(), &column.to_string());
        let saved = saved.map_err(crate::Error::from)?;
        Ok(match value {
            ColumnarValue::Scalar(_) => ScalarValue::try_from_array(&saved, 0)?.into(),
            ColumnarValue::Array(_) => saved.into(),
        })
    }
}
