//! `percentile_cont`. DataFusion's cuts the weight of the two neighbours off at six digits, and so gives 7.599998 for 7.6.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array};
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type};
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{Result, ScalarValue, plan_err};
use datafusion::logical_expr::function::{AccumulatorArgs, AggregateFunctionSimplification, StateFieldsArgs};
use datafusion::logical_expr::utils::format_state_name;
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Expr, Signature, Volatility, lit};
use datafusion::physical_expr::expressions::Literal;

use crate::legacy::types::type_name;

pub fn percentile() -> Arc<AggregateUDF> {
    let signature = Signature::user_defined(Volatility::Immutable).with_parameter_names(vec!["expr", "percentile"]);
    let (signature, aliases) = (signature.expect("any names suit such a signature"), ["quantile_cont".to_owned()]);
    Arc::new(AggregateUDF::from(Percentile { signature, aliases }))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Percentile {
    signature: Signature,
    aliases: [String; 1],
}

impl AggregateUDFImpl for Percentile {
    fn name(&self) -> &str {
        "percentile_cont"
    }

    fn aliases(&self) -> &[String] {
        &self.aliases
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        match types.iter().find(|given| !given.is_numeric() && !given.is_null()) {
            Some(other) => plan_err!("percentile_cont takes numbers, not {}", type_name(other)),
            None if types.len() != 2 => plan_err!("percentile_cont takes a value and a fraction"),
            None => Ok(vec![DataType::Float64; 2]),
        }
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Float64)
    }

    fn supports_within_group_clause(&self) -> bool {
        true
    }

    /// Folds the order of `WITHIN GROUP` into the fraction, so that nothing is sorted for it.
    fn simplify(&self) -> Option<AggregateFunctionSimplification> {
        Some(Box::new(|mut call, _| {
            if call.params.order_by.drain(..).next().is_some_and(|order| !order.asc) {
                call.params.args[1] = lit(1_f64) - std::mem::take(&mut call.params.args[1]);
            }
            Ok(Expr::AggregateFunction(call))
        }))
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let values = DataType::new_list(DataType::Float64, true);
        Ok(vec![Arc::new(Field::new(format_state_name(args.name, "values"), values, true))])
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        match args.exprs[1].downcast_ref::<Literal>().map(Literal::value) {
            Some(&ScalarValue::Float64(Some(fraction @ 0.0..=1.0))) => {
                Ok(Box::new(Values { fraction, is_distinct: args.is_distinct, in_arrival: Vec::new() }))
            }
            _ => plan_err!("the fraction of percentile_cont must be a constant from 0 to 1"),
        }
    }
}

#[derive(Debug)]
struct Values {
    fraction: f64,
    is_distinct: bool,
    in_arrival: Vec<f64>,
}

impl Accumulator for Values {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.in_arrival.extend(values[0].as_primitive::<Float64Type>().iter().flatten());
        Ok(())
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.in_arrival.drain(..values[0].len() - values[0].null_count());
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let values = Float64Array::from(std::mem::take(&mut self.in_arrival));
        Ok(vec![SingleRowListArrayBuilder::new(Arc::new(values)).build_list_scalar()])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        states[0].as_list::<i32>().iter().flatten().try_for_each(|values| self.update_batch(&[values]))
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let mut values = self.in_arrival.clone();
        if self.is_distinct {
            values.sort_unstable_by(f64::total_cmp);
            values.dedup_by_key(|value| value.to_bits());
        }
        let Some(last) = values.len().checked_sub(1) else { return Ok(ScalarValue::Float64(None)) };
        let place = self.fraction * last as f64;
        let (_, &mut low, above) = values.select_nth_unstable_by(place as usize, f64::total_cmp);
        let high = above.iter().copied().min_by(f64::total_cmp).filter(|high| place.fract() > 0. && *high != low);
        Ok(high.map_or(low, |high| low * (1. - place.fract()) + high * place.fract()).into())
    }

    fn size(&self) -> usize {
        size_of::<Self>() + size_of::<f64>() * self.in_arrival.capacity()
    }
}
