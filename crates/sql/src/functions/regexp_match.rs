//! `regexp_match`, with NULL for a group that took no part in the match. Arrow leaves that out, so the later ones move up.

use std::sync::Arc;

use arrow::array::{Array, AsArray, ListBuilder, StringBuilder};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::functions::regex::regexp_match;
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature};
use regex::Regex;

pub(crate) fn function() -> Arc<ScalarUDF> {
    Arc::new(EveryGroup(regexp_match()).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct EveryGroup(Arc<ScalarUDF>);

impl ScalarUDFImpl for EveryGroup {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, given: &[DataType]) -> Result<DataType> {
        self.0.return_type(given)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let as_text = |argument: &ColumnarValue, rows| {
            Result::<_>::Ok(cast(&argument.to_array(rows)?, &DataType::Utf8)?)
        };
        let texts = as_text(&call.args[0], call.number_rows)?;
        // A constant has one row.
        let rest = call.args[1..].iter().map(|it| match it {
            ColumnarValue::Array(values) => as_text(it, values.len()),
            ColumnarValue::Scalar(_) => as_text(it, 1),
        });
        let rest = rest.collect::<Result<Vec<_>>>()?;
        let argument = |at: usize, row: usize| {
            let values = rest.get(at)?.as_string::<i32>();
            Some(row % values.len()).filter(|&row| values.is_valid(row)).map(|row| values.value(row))
        };
        let (mut lists, mut last) = (ListBuilder::new(StringBuilder::new()), None);
        for (row, text) in texts.as_string::<i32>().iter().enumerate() {
            let (Some(text), Some(pattern)) = (text, argument(0, row)) else {
                lists.append_null();
                continue;
            };
            let written = (pattern, argument(1, row).filter(|flags| !flags.is_empty()));
            last.take_if(|(before, _)| *before != written);
            let compile =
                || Regex::new(&written.1.map_or(pattern.into(), |flags| format!("(?{flags}){pattern}")));
            // DataFusion says what is wrong with a pattern or a flag.
            let (_, Ok(regex)) = last.get_or_insert_with(|| (written, compile())) else {
                return self.0.invoke_with_args(call.clone());
            };
            let groups = regex.captures(text);
            let each = groups.iter().flat_map(|all| all.iter().skip(usize::from(all.len() > 1)));
            lists.values().extend(each.map(|group| group.map(|it| it.as_str())));
            lists.append(groups.is_some());
        }
        Ok(ColumnarValue::Array(cast(&lists.finish(), call.return_type())?))
    }
}
