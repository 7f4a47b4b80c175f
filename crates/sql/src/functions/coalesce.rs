//! `coalesce`, which also takes a date or a time beside text, as `CASE` does.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::functions::core::coalesce;
use datafusion::logical_expr::ScalarUDF;

use super::Difference;

pub(super) fn function() -> Arc<ScalarUDF> {
    TimesBesideText.to(coalesce())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct TimesBesideText;

impl Difference for TimesBesideText {
    fn coerce_types(inner: &ScalarUDF, given: &[DataType]) -> Result<Vec<DataType>> {
        inner.coerce_types(given).or_else(|refusal| {
            let others = Vec::from_iter(given.iter().filter(|it| !it.is_string()).cloned());
            match inner.coerce_types(&others).as_deref() {
                Ok([kind @ (DataType::Date32 | DataType::Timestamp(..)), ..]) => {
                    Ok(vec![kind.clone(); given.len()])
                }
                _ => Err(refusal),
            }
        })
    }
}
