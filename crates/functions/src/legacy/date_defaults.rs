//! `coalesce(valid_to, '9999-12-31')`. DataFusion reads such text as a date in `CASE` and `greatest`, but finds no
//! common type in `coalesce`. That happens while binding, so only the function itself can be mended.

use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::Result;
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};

/// Leaves other functions as they are.
pub fn with_text_as_dates(function: Arc<ScalarUDF>) -> Arc<ScalarUDF> {
    match function.name() {
        "coalesce" | "nvl" => Arc::new(ScalarUDF::from(TextAsDates(function))),
        _ => function,
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct TextAsDates(Arc<ScalarUDF>);

impl ScalarUDFImpl for TextAsDates {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn aliases(&self) -> &[String] {
        self.0.aliases()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        let moment = types.iter().find(|is| matches!(is, DataType::Date32 | DataType::Timestamp(..)));
        let types: Vec<_> = types.iter().map(|is| moment.filter(|_| is.is_string()).unwrap_or(is).clone()).collect();
        self.0.coerce_types(&types)
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.0.return_type(types)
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

    fn invoke_with_args(&self, args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        self.0.invoke_with_args(args)
    }
}
