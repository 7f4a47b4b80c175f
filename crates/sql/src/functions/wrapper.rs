//! A function that is another in all but what it takes, or how it runs.

use std::fmt::Debug;
use std::hash::Hash;
use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::Result;
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};

/// How it differs from `inner`.
pub(crate) trait Difference: Debug + Eq + Hash + Send + Sync + Sized + 'static {
    fn coerce_types(inner: &ScalarUDF, given: &[DataType]) -> Result<Vec<DataType>> {
        inner.coerce_types(given)
    }

    fn invoke(inner: &ScalarUDF, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        inner.invoke_with_args(call)
    }

    fn to(self, inner: Arc<ScalarUDF>) -> Arc<ScalarUDF> {
        Arc::new(Wrapper(inner, self).into())
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Wrapper<D>(Arc<ScalarUDF>, D);

impl<D: Difference> ScalarUDFImpl for Wrapper<D> {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn aliases(&self) -> &[String] {
        self.0.aliases()
    }

    fn schema_name(&self, args: &[Expr]) -> Result<String> {
        self.0.schema_name(args)
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn coerce_types(&self, given: &[DataType]) -> Result<Vec<DataType>> {
        D::coerce_types(&self.0, given)
    }

    fn return_type(&self, given: &[DataType]) -> Result<DataType> {
        self.0.return_type(given)
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        self.0.return_field_from_args(args)
    }

    fn simplify(&self, args: Vec<Expr>, context: &SimplifyContext) -> Result<ExprSimplifyResult> {
        self.0.simplify(args, context)
    }

    fn short_circuits(&self) -> bool {
        self.0.short_circuits()
    }

    fn conditional_arguments<'a>(&self, args: &'a [Expr]) -> Option<(Vec<&'a Expr>, Vec<&'a Expr>)> {
        self.0.conditional_arguments(args)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        D::invoke(&self.0, call)
    }
}
