//! Sketches: small summaries of many values, which can be merged and stored. These are the functions that read them;
//! `aggregate` has those that make them.

mod bytes;
mod entries;
mod hyperloglog;
mod qdigest;
mod set_digest;
mod tdigest;

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int16Array, Int64Array};
pub use bytes::Stored;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::lit;
pub use hyperloglog::HyperLogLog;
pub use qdigest::{Keyed, QDigest};
pub use set_digest::SetDigest;
pub use tdigest::TDigest;

use crate::aggregate::{checked_fraction, maps};
use crate::error::invalid_value;
use crate::kernel::{Column, Input, Output, map_array};
use crate::nested::lists::Lists;
use crate::types::Sketch;
use crate::{Context, Invocation, Registry, Type};

/// Of `approx_set`: a standard error of 1.6%.
pub const REGISTER_BITS: u8 = 12;

pub fn register(registry: &mut Registry) {
    registry
        .scalar("cardinality", "")
        .kernel("hyperloglog -> bigint", |call| call.map1(|set| Ok(HyperLogLog::from_bytes(set)?.estimate())))
        .kernel("setdigest -> bigint", |call| call.map1(|set| Ok(SetDigest::from_bytes(set)?.estimate())));
    registry.scalar("empty_approx_set", "The HyperLogLog of no values.").lower("-> hyperloglog", |_| {
        Ok(lit(ScalarValue::BinaryView(Some(HyperLogLog::new(REGISTER_BITS).to_bytes()))))
    });
    registry
        .scalar("intersection_cardinality", "About how many values both sets have.")
        .kernel("setdigest, setdigest -> bigint", |call| {
            call.map2(|a, b| SetDigest::from_bytes(a)?.intersection(&SetDigest::from_bytes(b)?))
        });
    registry
        .scalar("jaccard_index", "About what share of the values in either set are in both.")
        .kernel("setdigest, setdigest -> double", |call| {
            call.map2(|a, b| Ok(SetDigest::from_bytes(a)?.jaccard_index(&SetDigest::from_bytes(b)?)))
        });
    registry
        .scalar("hash_counts", "The least hashes of the set, and how often each came.")
        .kernel("setdigest -> map(bigint, smallint)", hash_counts);
    registry
        .scalar("value_at_quantile", "About the value at a fraction of the way through the digest.")
        .kernel("tdigest, double -> double", |call| {
            call.map2(|digest, at| Ok(TDigest::from_bytes(digest)?.values_at(&[checked_fraction(at)?]).pop()))
        });
    registry
        .scalar("values_at_quantiles", "About the values at those fractions of the way through the digest.")
        .kernel("tdigest, array(double) -> array(double)", |call| values_at(call, TDigest::values_at));
    register_qdigest::<i64>(registry, "bigint");
    register_qdigest::<f32>(registry, "real");
    register_qdigest::<f64>(registry, "double");
}

fn register_qdigest<T: Keyed + Output + for<'a> Input<'a>>(registry: &mut Registry, ty: &str) {
    registry.scalar("value_at_quantile", "").kernel(&format!("qdigest({ty}), double -> {ty}"), |call| {
        call.map2(|digest, at| Ok(QDigest::from_bytes(digest)?.values_at::<T>(&[checked_fraction(at)?]).pop()))
    });
    registry
        .scalar("values_at_quantiles", "")
        .kernel(&format!("qdigest({ty}), array(double) -> array({ty})"), |call| {
            values_at(call, QDigest::values_at::<T>)
        });
    registry
        .scalar("quantile_at_value", "About what fraction of the digest lies below the value; NULL outside its range.")
        .kernel(&format!("qdigest({ty}), {ty} -> double"), |call| {
            call.map2(|digest, value: T| Ok(QDigest::from_bytes(digest)?.fraction_below(value)))
        });
}

pub fn can_cast(from: &Type, to: &Type) -> bool {
    use Sketch::{HyperLogLog, P4HyperLogLog};
    matches!(
        (from, to),
        (Type::Sketch(_), Type::Varbinary)
            | (Type::Varbinary, Type::Sketch(_))
            | (Type::Sketch(HyperLogLog | P4HyperLogLog), Type::Sketch(HyperLogLog | P4HyperLogLog))
    )
}

/// Bytes are checked when they are read, and not before.
pub fn cast_array(values: &ArrayRef, from: &Type, to: &Type, _: &Context) -> Result<ArrayRef> {
    match (from, to) {
        (Type::Sketch(_), Type::Sketch(Sketch::P4HyperLogLog)) => map_array(values, from, to, |set: &[u8]| {
            let mut set = HyperLogLog::from_bytes(set)?;
            set.make_registers();
            Ok(set.to_bytes())
        }),
        (Type::Varbinary, Type::Sketch(Sketch::BigintDigest)) => {
            as_qdigests(values, to, |mean| (mean.round() as i64).key())
        }
        (Type::Varbinary, Type::Sketch(Sketch::RealDigest)) => as_qdigests(values, to, |mean| (mean as f32).key()),
        (Type::Varbinary, Type::Sketch(Sketch::DoubleDigest)) => as_qdigests(values, to, f64::key),
        _ => Ok(Arc::clone(values)),
    }
}

/// Converts each `qdigest` that an earlier release stored, which has the bytes of a t-digest. Other bytes stay as they are.
///
/// No bytes are both: such a t-digest has its compression of 100 where a q-digest has zero.
fn as_qdigests(values: &ArrayRef, to: &Type, key: fn(f64) -> u64) -> Result<ArrayRef> {
    map_array(values, &Type::Varbinary, to, |bytes: &[u8]| match TDigest::from_bytes(bytes) {
        Ok(stored) if QDigest::from_bytes(bytes).is_err() => {
            let mut digest = QDigest::default();
            for (mean, weight) in stored.clusters() {
                digest.insert(key(mean), weight, QDigest::DEFAULT_ACCURACY)?;
            }
            Ok(Cow::Owned(digest.to_bytes()))
        }
        _ => Ok(Cow::Borrowed(bytes)),
    })
}

fn values_at<S: Stored, T: Output>(call: &Invocation, read: fn(&S, &[f64]) -> Vec<T>) -> Result<ArrayRef> {
    let (digests, lists) = (call.column::<&[u8]>(0)?, Lists::arg(call, 1)?);
    let fractions = Column::<f64>::new(&lists.values, &Type::Double, false)?;
    let fraction =
        |at: u32| checked_fraction(fractions.get(at as usize).ok_or_else(|| invalid_value("a quantile is NULL"))?);
    call.collect(|row| {
        let Some((digest, list)) = digests.get(row).zip(lists.get(row)) else { return Ok(None) };
        Ok(Some(read(&S::from_bytes(digest)?, &list.map(fraction).collect::<Result<Vec<_>>>()?)))
    })
}

fn hash_counts(call: &Invocation) -> Result<ArrayRef> {
    let sets = call.column::<&[u8]>(0)?;
    let (mut lengths, mut hashes, mut counts) = (Vec::new(), Vec::<i64>::new(), Vec::<i16>::new());
    for row in 0..call.rows() {
        let set = sets.get(row).map(SetDigest::from_bytes).transpose()?.unwrap_or_default();
        lengths.push(set.hashes.len());
        hashes.extend(set.hashes.keys());
        counts.extend(set.hashes.values());
        crate::kernel::check_size(hashes.len() * size_of::<(i64, i16)>())?;
    }
    let entries: [ArrayRef; 2] = [Arc::new(Int64Array::from(hashes)), Arc::new(Int16Array::from(counts))];
    maps(&call.returns().to_arrow(), lengths.into_iter(), entries)
}
