//! Sketches: small summaries of many values, which can be merged and stored. These are the functions that read them;
//! `aggregate` has those that make them.

mod bytes;
mod hyperloglog;
mod set_digest;
mod tdigest;

use std::sync::Arc;

use arrow::array::{ArrayRef, Int16Array, Int64Array};
pub use bytes::Stored;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::lit;
pub use hyperloglog::HyperLogLog;
pub use set_digest::SetDigest;
pub use tdigest::TDigest;

use crate::aggregate::{checked_fraction, maps};
use crate::cast::cast;
use crate::error::invalid_value;
use crate::kernel::{Column, map_array};
use crate::nested::lists::Lists;
use crate::types::Sketch;
use crate::{Call, Context, Invocation, Kernel, Registry, Type};

/// Of `approx_set`: a standard error of 1.6%.
pub const REGISTER_BITS: u8 = 12;

const VALUE_AT: Kernel = Kernel::new("$value_at_quantile", |call| {
    call.map2(|digest, fraction| Ok(TDigest::from_bytes(digest)?.values_at(&[checked_fraction(fraction)?]).pop()))
});
const VALUES_AT: Kernel = Kernel::new("$values_at_quantiles", values_at);
const FRACTION_BELOW: Kernel = Kernel::new("$quantile_at_value", |call| {
    call.map2(|digest, value| Ok(TDigest::from_bytes(digest)?.fraction_below(value)))
});

pub fn register(registry: &mut Registry) {
    registry.kernels(&[VALUE_AT, VALUES_AT, FRACTION_BELOW]);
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
    let in_doubles = |kernel: Kernel, gives: Type| {
        move |call: Call| {
            Ok(cast(kernel.call(call.args, gives.clone(), call.context), &call.returns, call.context)?.expr)
        }
    };
    let digests = [
        ("tdigest", "double"),
        ("qdigest(bigint)", "bigint"),
        ("qdigest(real)", "real"),
        ("qdigest(double)", "double"),
    ];
    for (digest, ty) in digests {
        registry
            .scalar("value_at_quantile", "About the value at a fraction of the way through the digest.")
            .lower(&format!("{digest}, double -> {ty}"), in_doubles(VALUE_AT, Type::Double));
        registry
            .scalar("values_at_quantiles", "About the values at those fractions of the way through the digest.")
            .lower(
                &format!("{digest}, array(double) -> array({ty})"),
                in_doubles(VALUES_AT, Type::array(Type::Double)),
            );
    }
    for (digest, ty) in &digests[1..] {
        let description = "About what fraction of the digest lies below the value; NULL outside its range.";
        registry.scalar("quantile_at_value", description).lower(&format!("{digest}, {ty} -> double"), |mut call| {
            let [digest, value] = call.take()?;
            let args = vec![digest, cast(value, &Type::Double, call.context)?];
            Ok(FRACTION_BELOW.call(args, Type::Double, call.context).expr)
        });
    }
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
        _ => Ok(Arc::clone(values)),
    }
}

fn values_at(call: &Invocation) -> Result<ArrayRef> {
    let (digests, lists) = (call.column::<&[u8]>(0)?, Lists::arg(call, 1)?);
    let fractions = Column::<f64>::new(&lists.values, &Type::Double, false)?;
    let fraction =
        |at: u32| checked_fraction(fractions.get(at as usize).ok_or_else(|| invalid_value("a quantile is NULL"))?);
    call.collect(|row| {
        let Some((digest, list)) = digests.get(row).zip(lists.get(row)) else { return Ok(None) };
        Ok(Some(TDigest::from_bytes(digest)?.values_at(&list.map(fraction).collect::<Result<Vec<_>>>()?)))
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
