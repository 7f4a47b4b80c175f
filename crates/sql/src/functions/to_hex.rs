//! `to_hex`, also of the decimal without places that an unsigned integer becomes beside a signed one.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Decimal128Type, UInt64Type};
use datafusion::common::{Result, exec_datafusion_err, plan_err};
use datafusion::functions::string::to_hex;
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

pub(super) fn function() -> Arc<ScalarUDF> {
    Arc::new(ToHex(Signature::user_defined(Volatility::Immutable)).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct ToHex(Signature);

impl ScalarUDFImpl for ToHex {
    fn name(&self) -> &str {
        "to_hex"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn coerce_types(&self, given: &[DataType]) -> Result<Vec<DataType>> {
        match given {
            [DataType::Null] => Ok(vec![DataType::Int64]),
            [kind] if kind.is_integer() || matches!(kind, DataType::Decimal128(_, 0)) => Ok(given.into()),
            _ => plan_err!("to_hex takes one integer"),
        }
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Utf8)
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        if call.args[0].data_type().is_decimal() {
            call.args[0] = as_words(&call.args[0].to_array(call.number_rows)?)?.into();
        }
        to_hex().invoke_with_args(call)
    }
}

/// One below zero has the bits of a signed integer.
fn as_words(numbers: &ArrayRef) -> Result<ArrayRef> {
    let word = |number: i128| {
        u64::try_from(number)
            .or_else(|_| i64::try_from(number).map(i64::cast_unsigned))
            .map_err(|_| exec_datafusion_err!("to_hex takes 64 bits, and {number} has more"))
    };
    Ok(Arc::new(numbers.as_primitive::<Decimal128Type>().try_unary::<_, UInt64Type, _>(word)?))
}
