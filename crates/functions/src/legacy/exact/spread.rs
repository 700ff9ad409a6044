//! Variance, covariance, correlation and regression over a frame that moves. See `sliding` for why.

use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::Result;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, GroupsAccumulator, Signature};

use super::sliding::{Sliding, Summary};

/// Ours, if DataFusion's function is one of these.
pub fn with_sliding_moments(usual: Arc<AggregateUDF>) -> Arc<AggregateUDF> {
    match measure(usual.name()) {
        Some(_) => Arc::new(AggregateUDF::from(Spread { usual })),
        None => usual,
    }
}

/// With one argument, `x` and `y` are the same. Each is NULL where DataFusion's is in other frames.
fn measure(name: &str) -> Option<fn(Moments) -> Option<f64>> {
    Some(match name {
        "var" | "covar_samp" => |rows| rows.covariance(1.),
        "var_pop" | "covar_pop" => |rows| rows.covariance(0.),
        "stddev" => |rows| rows.covariance(1.).map(f64::sqrt),
        "stddev_pop" => |rows| rows.covariance(0.).map(f64::sqrt),
        "corr" => Moments::correlation,
        "regr_r2" => |rows| rows.correlation().map(|correlation| correlation * correlation),
        "regr_slope" => Moments::slope,
        "regr_intercept" => |rows| Some(rows.mean_y - rows.slope()? * rows.mean_x),
        "regr_avgx" => |rows| rows.if_any(rows.mean_x),
        "regr_avgy" => |rows| rows.if_any(rows.mean_y),
        "regr_sxx" => |rows| rows.if_any(rows.xx),
        "regr_syy" => |rows| rows.if_any(rows.yy),
        "regr_sxy" => |rows| rows.if_any(rows.xy),
        _ => return None,
    })
}

/// DataFusion's function in all but moving frames.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Spread {
    usual: Arc<AggregateUDF>,
}

impl AggregateUDFImpl for Spread {
    fn name(&self) -> &str {
        self.usual.name()
    }

    fn aliases(&self) -> &[String] {
        self.usual.aliases()
    }

    fn signature(&self) -> &Signature {
        self.usual.signature()
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.usual.return_type(types)
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.usual.state_fields(args)
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.usual.accumulator(args)
    }

    fn create_sliding_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        match measure(self.name()) {
            Some(measure) if !args.is_distinct => Ok(Sliding::boxed(measure)),
            _ => self.usual.create_sliding_accumulator(args),
        }
    }

    fn groups_accumulator_supported(&self, args: AccumulatorArgs) -> bool {
        self.usual.groups_accumulator_supported(args)
    }

    fn create_groups_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        self.usual.create_groups_accumulator(args)
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        self.usual.order_sensitivity()
    }
}

/// `xx`, `yy` and `xy` total the products of the distances from the means.
#[derive(Clone, Copy, Debug, Default)]
struct Moments {
    count: f64,
    mean_x: f64,
    mean_y: f64,
    xx: f64,
    yy: f64,
    xy: f64,
}

impl Moments {
    fn if_any(self, value: f64) -> Option<f64> {
        (self.count > 0.).then_some(value)
    }

    fn covariance(self, lost_freedom: f64) -> Option<f64> {
        (self.count > lost_freedom).then(|| self.xy / (self.count - lost_freedom))
    }

    fn correlation(self) -> Option<f64> {
        (self.count > 1. && self.xx != 0. && self.yy != 0.).then(|| self.xy / self.xx.sqrt() / self.yy.sqrt())
    }

    fn slope(self) -> Option<f64> {
        (self.count > 1. && self.xx != 0.).then(|| self.xy / self.xx)
    }
}

impl Summary for Moments {
    fn of(y: f64, x: f64) -> Self {
        let [xx, yy] = [x, y].map(|value| if value.is_finite() { 0. } else { f64::NAN });
        Self { count: 1., mean_x: x, mean_y: y, xx, yy, xy: xx + yy }
    }

    fn with(self, other: Self) -> Self {
        if self.count == 0. || other.count == 0. {
            return if self.count == 0. { other } else { self };
        }
        let (count, x_apart, y_apart) =
            (self.count + other.count, other.mean_x - self.mean_x, other.mean_y - self.mean_y);
        let share = other.count / count;
        let weight = self.count * share;
        Self {
            count,
            mean_x: self.mean_x + x_apart * share,
            mean_y: self.mean_y + y_apart * share,
            xx: self.xx + other.xx + x_apart * x_apart * weight,
            yy: self.yy + other.yy + y_apart * y_apart * weight,
            xy: self.xy + other.xy + x_apart * y_apart * weight,
        }
    }
}
