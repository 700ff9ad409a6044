//! The normal, beta and Student's t distributions, and Wilson's interval.

use std::f64::consts::{PI, SQRT_2};

use datafusion::common::Result;
use statrs::function::beta::checked_beta_reg;
use statrs::function::erf::{erf, erf_inv};
use statrs::function::gamma::ln_gamma;

use super::require;
use crate::Registry;
use crate::kernel::Run;

pub fn register(registry: &mut Registry) {
    let of_three: [(_, _, Run); 4] = [
        ("normal_cdf", "The chance of at most the value, given the mean and the standard deviation.", |call| {
            call.map3(normal_cdf)
        }),
        ("inverse_normal_cdf", "The value with that chance, given the mean and the standard deviation.", |call| {
            call.map3(inverse_normal_cdf)
        }),
        ("beta_cdf", "The chance of at most the value, in the beta distribution of a and b.", |call| {
            call.map3(beta_cdf)
        }),
        ("inverse_beta_cdf", "The value with that chance, in the beta distribution of a and b.", |call| {
            call.map3(inverse_beta_cdf)
        }),
    ];
    for (name, description, run) in of_three {
        registry.scalar(name, description).kernel("double, double, double -> double", run);
    }
    registry
        .scalar("t_cdf", "The chance of at most the value, in Student's distribution with so many degrees of freedom.")
        .kernel("double, double -> double", |call| call.map2(t_cdf));
    registry
        .scalar("t_pdf", "The density of Student's distribution with so many degrees of freedom.")
        .kernel("double, double -> double", |call| call.map2(t_pdf));
    registry
        .scalar("wilson_interval_lower", "The lower end of Wilson's interval, from successes, trials and a z-score.")
        .kernel("bigint, bigint, double -> double", |call| call.map3(|hits, trials, z| wilson(hits, trials, z, -1.)));
    registry
        .scalar("wilson_interval_upper", "The upper end of Wilson's interval, from successes, trials and a z-score.")
        .kernel("bigint, bigint, double -> double", |call| call.map3(|hits, trials, z| wilson(hits, trials, z, 1.)));
}

fn normal_cdf(mean: f64, deviation: f64, value: f64) -> Result<f64> {
    require(deviation > 0., "a standard deviation must be positive")?;
    Ok((1. + erf((value - mean) / (deviation * SQRT_2))) / 2.)
}

fn inverse_normal_cdf(mean: f64, deviation: f64, chance: f64) -> Result<f64> {
    require(deviation > 0., "a standard deviation must be positive")?;
    require(chance > 0. && chance < 1., "the chance must be more than 0 and less than 1")?;
    Ok(mean + deviation * SQRT_2 * erf_inv(2. * chance - 1.))
}

fn beta(a: f64, b: f64, value: f64) -> f64 {
    checked_beta_reg(a, b, value).unwrap_or(f64::NAN)
}

fn check_beta(a: f64, b: f64, fraction: f64) -> Result<()> {
    require(a > 0. && b > 0., "a and b of a beta distribution must be positive")?;
    require((0.0..=1.0).contains(&fraction), "the last argument must be from 0 to 1")
}

fn beta_cdf(a: f64, b: f64, value: f64) -> Result<f64> {
    check_beta(a, b, value)?;
    Ok(if value == 0. || value == 1. { value.abs() } else { beta(a, b, value) })
}

/// By bisection, which ends for any arguments.
fn inverse_beta_cdf(a: f64, b: f64, chance: f64) -> Result<f64> {
    check_beta(a, b, chance)?;
    if chance == 0. || chance == 1. {
        return Ok(chance.abs());
    }
    // The bits of positive doubles ascend as they do.
    let (mut low, mut high) = (0, 1_f64.to_bits());
    while high - low > 1 {
        let middle = low.midpoint(high);
        (low, high) = if beta(a, b, f64::from_bits(middle)) < chance { (middle, high) } else { (low, middle) };
    }
    Ok(f64::from_bits(high))
}

fn check_freedom(freedom: f64) -> Result<()> {
    require(!freedom.lt(&1.), "there must be at least one degree of freedom")
}

fn t_cdf(value: f64, freedom: f64) -> Result<f64> {
    check_freedom(freedom)?;
    let tail = if value == 0. { 0.5 } else { beta(freedom / 2., 0.5, freedom / (freedom + value * value)) / 2. };
    Ok(if value < 0. { tail } else { 1. - tail })
}

fn t_pdf(value: f64, freedom: f64) -> Result<f64> {
    check_freedom(freedom)?;
    let power = (freedom + 1.) / 2.;
    let scale = ln_gamma(power) - ln_gamma(freedom / 2.) - (PI * freedom).ln() / 2.;
    Ok((scale - power * (value * value / freedom).ln_1p()).exp())
}

fn wilson(successes: i64, trials: i64, z: f64, side: f64) -> Result<f64> {
    require(trials > 0 && (0..=trials).contains(&successes), "there must be trials, and from none to all successes")?;
    require(z >= 0., "a z-score must not be negative")?;
    let (n, share) = (trials as f64, successes as f64 / trials as f64);
    let spread = z * (share * (1. - share) / n + z * z / (4. * n * n)).sqrt();
    Ok((share + z * z / (2. * n) + side * spread) / (1. + z * z / n))
}
