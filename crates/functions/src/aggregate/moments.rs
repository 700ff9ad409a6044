//! Variance, covariance, correlation, regression and the higher moments.
//!
//! Each keeps means and the totals of distances from them (Welford's method, and Chan's and Pébay's for merging), which
//! stay accurate where totals of squares would cancel.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use datafusion::common::Result;
use serde::{Deserialize, Serialize};

use super::function::{Aggregate, Setup};
use super::state::State;
use crate::Type;

/// An aggregate whose result is a double, from a closure over one state.
macro_rules! measure {
    ($name:literal, $state:ty, $measure:expr) => {
        Aggregate::new::<$state>($name, |_| Type::Double, |states, _| Ok(doubles(states, $measure)))
    };
}

pub fn functions() -> Vec<Aggregate> {
    vec![
        measure!("var_samp", Spread, |rows| rows.variance(1.)),
        measure!("var_pop", Spread, |rows| rows.variance(0.)),
        measure!("stddev_samp", Spread, |rows| rows.variance(1.).map(f64::sqrt)),
        measure!("stddev_pop", Spread, |rows| rows.variance(0.).map(f64::sqrt)),
        measure!("skewness", Shape, Shape::skewness),
        measure!("kurtosis", Shape, Shape::kurtosis),
        measure!("covar_samp", Pairs, |rows| (rows.count > 1.).then(|| rows.xy / (rows.count - 1.))),
        measure!("covar_pop", Pairs, |rows| rows.if_any(rows.xy / rows.count)),
        measure!("corr", Pairs, Pairs::correlation),
        measure!("regr_slope", Pairs, |rows| finite(rows.xy / rows.xx)),
        measure!("regr_intercept", Pairs, |rows| finite(rows.mean_y - rows.xy / rows.xx * rows.mean_x)),
        measure!("regr_r2", Pairs, Pairs::determination),
        measure!("regr_avgx", Pairs, |rows| rows.if_any(rows.mean_x)),
        measure!("regr_avgy", Pairs, |rows| rows.if_any(rows.mean_y)),
        measure!("regr_sxx", Pairs, |rows| rows.if_any(rows.xx)),
        measure!("regr_syy", Pairs, |rows| rows.if_any(rows.yy)),
        measure!("regr_sxy", Pairs, |rows| rows.if_any(rows.xy)),
        measure!("geometric_mean", Logarithms, |rows| rows.0.mean().map(f64::exp)),
    ]
}

/// `sum` or `avg` of doubles, for moving frames and `DISTINCT`. Otherwise DataFusion's are faster.
pub fn total_of_doubles(is_mean: bool) -> Aggregate {
    if is_mean { measure!("avg", Total, Total::mean) } else { measure!("sum", Total, Total::sum) }
}

pub fn doubles<S>(states: &[S], measure: impl Fn(&S) -> Option<f64>) -> ArrayRef {
    Arc::new(states.iter().map(measure).collect::<Float64Array>())
}

fn finite(value: f64) -> Option<f64> {
    value.is_finite().then_some(value)
}

/// A state of fixed size over one or two doubles. Rows with a NULL are left out.
trait Moments: Copy + std::fmt::Debug + Default + Serialize + serde::de::DeserializeOwned + Send + Sync + 'static {
    /// With one argument, both are the same.
    fn push(&mut self, first: f64, last: f64);

    fn with(self, other: Self) -> Self;

    fn is_empty(&self) -> bool;
}

impl<M: Moments> State for M {
    type Batch = [Float64Array; 2];

    const IS_SMALL: bool = true;

    fn read(arguments: &[ArrayRef], _: &Setup) -> Result<Self::Batch> {
        // Integers come as they are, since those that differ may be one double.
        let read = |at: usize| cast(&arguments[at], &DataType::Float64).map(|values| values.as_primitive().clone());
        Ok([read(0)?, read(arguments.len() - 1)?])
    }

    #[inline]
    fn add(&mut self, [first, last]: &Self::Batch, row: usize) -> Result<()> {
        if first.is_valid(row) && last.is_valid(row) {
            self.push(first.value(row), last.value(row));
        }
        Ok(())
    }

    fn merge(&mut self, later: &Self) -> Result<()> {
        if !later.is_empty() {
            *self = if self.is_empty() { *later } else { self.with(*later) };
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Total {
    count: f64,
    total: f64,
}

impl Total {
    fn sum(&self) -> Option<f64> {
        (self.count > 0.).then_some(self.total)
    }

    fn mean(&self) -> Option<f64> {
        Some(self.sum()? / self.count)
    }
}

impl Moments for Total {
    fn push(&mut self, value: f64, _: f64) {
        *self = self.with(Self { count: 1., total: value });
    }

    fn with(self, other: Self) -> Self {
        Self { count: self.count + other.count, total: self.total + other.total }
    }

    fn is_empty(&self) -> bool {
        self.count == 0.
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Logarithms(Total);

impl Moments for Logarithms {
    fn push(&mut self, value: f64, _: f64) {
        self.0.push(value.ln(), 0.);
    }

    fn with(self, other: Self) -> Self {
        Self(self.0.with(other.0))
    }

    fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Spread {
    count: f64,
    mean: f64,
    squares: f64,
}

impl Spread {
    fn variance(&self, lost_freedom: f64) -> Option<f64> {
        (self.count > lost_freedom).then(|| self.squares / (self.count - lost_freedom))
    }
}

impl Moments for Spread {
    fn push(&mut self, value: f64, _: f64) {
        let apart = value - self.mean;
        self.count += 1.;
        self.mean += apart / self.count;
        self.squares += apart * (value - self.mean);
    }

    fn with(self, other: Self) -> Self {
        let (count, apart) = (self.count + other.count, other.mean - self.mean);
        let share = other.count / count;
        let squares = self.squares + other.squares + apart * apart * self.count * share;
        Self { count, mean: self.mean + apart * share, squares }
    }

    fn is_empty(&self) -> bool {
        self.count == 0.
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Shape {
    spread: Spread,
    cubes: f64,
    fourths: f64,
}

impl Shape {
    fn skewness(&self) -> Option<f64> {
        let Spread { count, squares, .. } = self.spread;
        (count >= 3.).then(|| count.sqrt() * self.cubes / squares.powf(1.5))
    }

    /// The unbiased estimate of the excess.
    fn kurtosis(&self) -> Option<f64> {
        let Spread { count: n, squares, .. } = self.spread;
        let ratio = self.fourths / (squares * squares);
        (n >= 4.).then(|| (n - 1.) / ((n - 2.) * (n - 3.)) * (n * (n + 1.) * ratio - 3. * (n - 1.)))
    }
}

impl Moments for Shape {
    fn push(&mut self, value: f64, _: f64) {
        let mut one = Self::default();
        one.spread.push(value, value);
        *self = if self.is_empty() { one } else { self.with(one) };
    }

    fn with(self, other: Self) -> Self {
        let (Spread { count: a, squares: a2, .. }, Spread { count: b, squares: b2, .. }) = (self.spread, other.spread);
        let (n, step) = (a + b, (other.spread.mean - self.spread.mean) / (a + b));
        let cubes = self.cubes + other.cubes + step.powi(3) * n * a * b * (a - b) + 3. * step * (a * b2 - b * a2);
        let fourths = self.fourths
            + other.fourths
            + step.powi(4) * n * a * b * (a * a - a * b + b * b)
            + 6. * step * step * (a * a * b2 + b * b * a2)
            + 4. * step * (a * other.cubes - b * self.cubes);
        Self { spread: self.spread.with(other.spread), cubes, fourths }
    }

    fn is_empty(&self) -> bool {
        self.spread.is_empty()
    }
}

/// `xx`, `yy` and `xy` total the products of the distances from the means.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Pairs {
    count: f64,
    mean_x: f64,
    mean_y: f64,
    xx: f64,
    yy: f64,
    xy: f64,
}

impl Pairs {
    fn if_any(&self, value: f64) -> Option<f64> {
        (self.count > 0.).then_some(value)
    }

    fn correlation(&self) -> Option<f64> {
        finite(self.xy / self.xx.sqrt() / self.yy.sqrt())
    }

    /// As the standard has it: a level line explains a constant `y` fully.
    fn determination(&self) -> Option<f64> {
        if self.xx != 0. && self.yy == 0. { Some(1.) } else { self.correlation().map(|r| r * r) }
    }
}

impl Moments for Pairs {
    fn push(&mut self, y: f64, x: f64) {
        let (x_apart, y_apart) = (x - self.mean_x, y - self.mean_y);
        self.count += 1.;
        self.mean_x += x_apart / self.count;
        self.mean_y += y_apart / self.count;
        self.xx += x_apart * (x - self.mean_x);
        self.yy += y_apart * (y - self.mean_y);
        self.xy += x_apart * (y - self.mean_y);
    }

    fn with(self, other: Self) -> Self {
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

    fn is_empty(&self) -> bool {
        self.count == 0.
    }
}
