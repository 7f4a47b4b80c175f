//! `pg_oid(name)`, the number by which PostgreSQL's tools know a table. It is the same at every node and for good.

use std::sync::Arc;

use arrow::array::{AsArray, Int64Array};
use arrow::datatypes::DataType;
use datafusion::logical_expr::{ColumnarValue, ScalarUDF, Volatility, create_udf};

/// Those below are PostgreSQL's own, and JDBC reads none above as a number.
const OIDS: std::ops::Range<i64> = 16_384..i32::MAX as i64;

pub(super) fn function() -> Arc<ScalarUDF> {
    let run = |given: &[ColumnarValue]| {
        let names = ColumnarValue::values_to_arrays(given)?.swap_remove(0);
        let oids: Int64Array = names.as_string::<i32>().iter().map(|name| name.map(oid)).collect();
        Ok(ColumnarValue::Array(Arc::new(oids)))
    };
    Arc::new(create_udf(
        "pg_oid",
        vec![DataType::Utf8],
        DataType::Int64,
        Volatility::Immutable,
        Arc::new(run),
    ))
}

/// From its FNV-1a hash.
fn oid(name: &str) -> i64 {
    let hash = name
        .bytes()
        .fold(0xcbf2_9ce4_8422_2325_u64, |hash, byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3));
    OIDS.start + (hash % (OIDS.end - OIDS.start) as u64) as i64
}
