//! The distance between two places on the Earth.

use datafusion::common::Result;

use super::require;
use crate::Registry;

/// That of the sphere which Trino takes the Earth for.
const RADIUS_KM: f64 = 6371.01;

pub fn register(registry: &mut Registry) {
    registry
        .scalar("great_circle_distance", "The kilometres between two places, each a latitude and a longitude.")
        .kernel("double, double, double, double -> double", |call| call.map4(distance_km));
}

/// Uses Vincenty's formula for a sphere, which stays accurate for places that are close or opposite.
fn distance_km(from_latitude: f64, from_longitude: f64, to_latitude: f64, to_longitude: f64) -> Result<f64> {
    require(from_latitude.abs() <= 90. && to_latitude.abs() <= 90., "a latitude must be from -90 to 90")?;
    require(from_longitude.abs() <= 180. && to_longitude.abs() <= 180., "a longitude must be from -180 to 180")?;
    let (from_sin, from_cos) = from_latitude.to_radians().sin_cos();
    let (to_sin, to_cos) = to_latitude.to_radians().sin_cos();
    let (turn_sin, turn_cos) = (to_longitude.to_radians() - from_longitude.to_radians()).sin_cos();
    // The second place as a unit vector, along the first place's axes.
    let east = to_cos * turn_sin;
    let north = from_cos * to_sin - from_sin * to_cos * turn_cos;
    let up = from_sin * to_sin + from_cos * to_cos * turn_cos;
    Ok(RADIUS_KM * (east * east + north * north).sqrt().atan2(up))
}
