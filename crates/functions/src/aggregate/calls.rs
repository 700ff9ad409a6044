//! The aggregates that SQL can call, and what each overload stands for in a plan.

use datafusion::common::{Result, ScalarValue, internal_datafusion_err};
use datafusion::logical_expr::{Expr, ExprFunctionExt, lit, when};
use itertools::Itertools;

use super::function;
use super::hash::{AS_STORED, has_char};
use crate::cast::cast;
use crate::error::invalid_query;
use crate::lambda::{Lambda, call_kernel};
use crate::ops::{NAN_FIRST, NAN_LAST, check_orderable, has_key};
use crate::sketch::QDigest;
use crate::{Call, Registry, Type, Typed, registry};

pub fn register(registry: &mut Registry) {
    totals(registry);
    extremes(registry);
    collections(registry);
    bits(registry);
    statistics(registry);
    regressions(registry);
    estimates(registry);
    percentiles(registry);
    sketches(registry);
}

/// The function of that name in plans, with the call's own arguments.
fn to(name: &'static str) -> impl Fn(Call) -> Result<Expr> + Copy {
    move |call| Ok(function(name).call(call.exprs()))
}

/// As `to`, for a function that takes and gives doubles in place of the call's other numbers.
fn in_doubles(name: &'static str) -> impl Fn(Call) -> Result<Expr> + Copy {
    move |call| with_doubles(name, doubles(&call, ..)?, Type::Double, &call)
}

fn doubles(call: &Call, positions: impl std::slice::SliceIndex<[Typed], Output = [Typed]>) -> Result<Vec<Expr>> {
    call.args[positions].iter().map(|arg| Ok(cast(arg.clone(), &Type::Double, call.context)?.expr)).collect()
}

fn with_doubles(name: &str, args: Vec<Expr>, gives: Type, call: &Call) -> Result<Expr> {
    Ok(cast(Typed::new(function(name).call(args), gives), &call.returns, call.context)?.expr)
}

fn totals(registry: &mut Registry) {
    registry
        .aggregate("count", "The number of rows, or of values that are not NULL.")
        .lower("-> bigint", |_| Ok(function("count").call(vec![lit(1_i64)])))
        .lower("T -> bigint", to("count"))
        .extension()
        // The rows without a NULL. As a row, they also have their `DISTINCT`.
        .lower("any, any... -> bigint", |Call { args, context, .. }| {
            let has_null = args.iter().map(|arg| arg.expr.clone().is_null()).reduce(Expr::or).unwrap_or_default();
            let row = crate::ops::key(crate::call("$row", args, context)?);
            Ok(function("count").call(vec![when(!has_null, row).end()?]))
        });
    registry.aggregate("count_if", "The number of values that are true.").lower("boolean -> bigint", |mut call| {
        let [test] = call.take()?;
        Ok(function("count").call(vec![when(test.expr, lit(true)).end()?]))
    });
    registry
        .aggregate("sum", "The total.")
        .lower("bigint -> bigint", to("sum"))
        .lower("decimal(p,s) -> decimal(38,s)", to("sum"));
    registry
        .aggregate("avg", "The mean. That of decimals is rounded to their scale.")
        .alias("mean")
        .lower("bigint -> double", to("avg"))
        .lower("decimal(p,s) -> decimal(p,s)", to("avg"));
    for name in ["sum", "avg"] {
        registry
            .aggregate(name, "")
            .lower("real -> real", in_doubles(name))
            .lower("double -> double", to(name))
            .lower("interval day to second -> interval day to second", to(name))
            .lower("interval year to month -> interval year to month", to(name));
    }
}

fn extremes(registry: &mut Registry) {
    let ordered_by = |position: usize, name: &'static str| {
        move |call: Call| check_orderable(&call.args[position].ty).and_then(|()| to(name)(call))
    };
    let names = [("min", "min_by", "least_n", NAN_LAST), ("max", "max_by", "greatest_n", NAN_FIRST)];
    let descriptions = [
        ("The least value, or the n least.", "The value with the least key, or the n with the least keys."),
        ("The greatest value, or the n greatest.", "The value with the greatest key, or the n with the greatest keys."),
    ];
    for ((name, by, top, nan_loses), (description, by_description)) in names.into_iter().zip(descriptions) {
        let extreme = move |mut call: Call| {
            let [value] = call.take()?;
            check_orderable(&value.ty)?;
            Ok(match &value.ty {
                ty if ty.is_float() => {
                    function(name).call(vec![nan_loses.call(vec![value], call.returns, call.context).expr])
                }
                ty if has_key(ty) || ty.is_nested() || matches!(ty, Type::Uuid | Type::IpAddress | Type::Unknown) => {
                    function(by).call(vec![value.expr.clone(), value.expr])
                }
                _ => function(name).call(vec![value.expr]),
            })
        };
        registry
            .aggregate(name, description)
            .lower("T -> T", extreme)
            .lower("T, bigint -> array(T)", ordered_by(0, top));
        registry
            .aggregate(by, by_description)
            .lower("V, K -> V", ordered_by(1, by))
            .lower("V, K, bigint -> array(V)", ordered_by(1, top));
    }
    registry.aggregate("arbitrary", "Any value that is not NULL.").alias("any_value").lower("T -> T", to("arbitrary"));
    registry.aggregate("first", "The first value in the call's order.").extension().lower("T -> T", to("first"));
    registry.aggregate("last", "The last value in the call's order.").extension().lower("T -> T", to("last"));
    registry.aggregate("$nth", "").lower("T, bigint -> T", |mut call| {
        let [value, position] = call.take()?;
        if position.as_literal().is_none() {
            return Err(invalid_query("without OVER, nth_value takes a constant position"));
        }
        let values = Typed::new(function("array_agg").call(vec![value.expr]), Type::array(value.ty));
        Ok(crate::call("array_element", vec![values, position], call.context)?.expr)
    });
}

fn collections(registry: &mut Registry) {
    registry.aggregate("array_agg", "An array of the values.").lower("T -> array(T)", to("array_agg"));
    registry
        .aggregate("map_agg", "A map from each key to one of its values.")
        .lower("K, V -> map(K, V)", to("map_agg"));
    registry
        .aggregate("multimap_agg", "A map from each key to all of its values.")
        .lower("K, V -> map(K, array(V))", to("multimap_agg"));
    registry
        .aggregate("map_union", "The union of the maps. A repeated key has one of its values.")
        .lower("map(K, V) -> map(K, V)", to("map_union"));
    registry.aggregate("histogram", "How often each value occurs.").lower("T -> map(T, bigint)", to("histogram"));
    registry.aggregate("mode", "The commonest value.").extension().lower("T -> T", to("mode"));
    registry.aggregate("listagg", "The texts, joined by a separator, in at most 1 MiB.").lower(
        "varchar, varchar, boolean, varchar, boolean -> varchar",
        |mut call| {
            let fails = call.args.remove(2).as_literal() != Some(&ScalarValue::Boolean(Some(false)));
            call.args.truncate(if fails { 2 } else { 4 });
            to("listagg")(call)
        },
    );
    registry
        .aggregate("reduce_agg", "Folds the values into a state with one function. The other would merge two states.")
        .lower("T, S, function(S, T, S), function(S, S, S) -> S", reduce);
    let joining = |call: Call| {
        let text = |arg: Typed| Ok(cast(arg, &Type::VARCHAR, call.context)?.expr);
        let args = call.args.into_iter().pad_using(2, |_| Typed::text(","));
        Ok(function("string_agg").call(args.map(text).collect::<Result<_>>()?))
    };
    registry
        .aggregate("string_agg", "The values as text, joined by a separator or a comma.")
        .extension()
        .lower("T, varchar -> varchar", joining)
        .lower("T -> varchar", joining);
}

/// The values travel as an array, and are folded where they meet. So no two states are ever merged.
fn reduce(mut call: Call) -> Result<Expr> {
    let [value, initial, step, _] = call.take()?;
    let values = function("array_agg").call(vec![value.expr.clone()]).filter(value.expr.is_not_null()).build()?;
    let initial = Typed::new(function("arbitrary").call(vec![initial.expr]), initial.ty);
    let itself = Lambda::bind(std::slice::from_ref(&initial.ty), |mut variables| Ok(variables.remove(0)))?;
    let args = vec![Typed::new(values, Type::array(value.ty)), initial, step, itself.into()];
    let reduce = registry().find_kernel("reduce", Some(0)).ok_or_else(|| internal_datafusion_err!("no reduce"))?;
    Ok(call_kernel(reduce, args, call.returns, call.context)?.expr)
}

fn bits(registry: &mut Registry) {
    for (name, alias, description) in [
        ("bitwise_and_agg", "bit_and", "The bits that are set in all values."),
        ("bitwise_or_agg", "bit_or", "The bits that are set in any value."),
        ("bitwise_xor_agg", "bit_xor", "The bits that are set in an odd number of values."),
    ] {
        registry.aggregate(name, description).alias(alias).lower("bigint -> bigint", to(name));
    }
    let as_bits = |name: &'static str| {
        move |mut call: Call| {
            let [value] = call.take()?;
            Ok(function(name).call(vec![cast(value, &Type::Bigint, call.context)?.expr]).not_eq(lit(0_i64)))
        }
    };
    registry
        .aggregate("bool_and", "Whether all values are true.")
        .alias("every")
        .lower("boolean -> boolean", as_bits("bitwise_and_agg"));
    registry.aggregate("bool_or", "Whether any value is true.").lower("boolean -> boolean", as_bits("bitwise_or_agg"));
    registry.aggregate("checksum", "A checksum of the values that does not depend on their order.").lower(
        "T -> varbinary",
        |mut call| {
            let ty = call.args[0].ty.clone();
            if has_char(&ty) {
                call.args = vec![AS_STORED.call(call.args, ty, call.context)];
            }
            to("checksum")(call)
        },
    );
}

fn statistics(registry: &mut Registry) {
    let functions: [(_, &[_], _); 7] = [
        ("var_samp", &["variance", "var", "var_sample"], "The variance of a sample."),
        ("var_pop", &["var_population"], "The variance of a population."),
        ("stddev_samp", &["stddev"], "The standard deviation of a sample."),
        ("stddev_pop", &[], "The standard deviation of a population."),
        ("skewness", &[], "The skewness."),
        ("kurtosis", &[], "The unbiased estimate of the excess kurtosis."),
        ("geometric_mean", &[], "The geometric mean."),
    ];
    for (name, aliases, description) in functions {
        aliases
            .iter()
            .fold(registry.aggregate(name, description), |function, alias| function.alias(alias))
            .lower("bigint -> double", to(name))
            .lower("double -> double", to(name));
    }
    registry.aggregate("geometric_mean", "").lower("real -> real", in_doubles("geometric_mean"));
}

fn regressions(registry: &mut Registry) {
    for (name, description) in [
        ("corr", "The coefficient of correlation."),
        ("covar_pop", "The covariance of a population."),
        ("covar_samp", "The covariance of a sample."),
        ("regr_intercept", "The intercept of the line that best gives the first argument from the second."),
        ("regr_slope", "The slope of the line that best gives the first argument from the second."),
    ] {
        registry
            .aggregate(name, description)
            .lower("double, double -> double", to(name))
            .lower("real, real -> real", in_doubles(name));
    }
    registry.aggregate("covar_samp", "").alias("covar");
    for (name, description) in [
        ("regr_avgx", "The mean of the second argument, in the rows that have both."),
        ("regr_avgy", "The mean of the first argument, in the rows that have both."),
        ("regr_r2", "The coefficient of determination."),
        ("regr_sxx", "The total of the second argument's squared distances from its mean."),
        ("regr_sxy", "The total of the products of both arguments' distances from their means."),
        ("regr_syy", "The total of the first argument's squared distances from its mean."),
    ] {
        registry.aggregate(name, description).extension().lower("double, double -> double", to(name));
    }
    registry
        .aggregate("regr_count", "The number of rows that have both arguments.")
        .extension()
        .lower("double, double -> bigint", |call| Ok(crate::call("count", call.args, call.context)?.expr));
}

fn estimates(registry: &mut Registry) {
    registry
        .aggregate(
            "approx_distinct",
            "About how many distinct values there are, with a standard error of 2.3% or as given.",
        )
        .lower("T -> bigint", to("approx_distinct"))
        .lower("T, double -> bigint", to("approx_distinct"));
    registry
        .aggregate(
            "approx_most_frequent",
            "About how often the n commonest values occur, from a summary of a given size.",
        )
        .lower("bigint, bigint, bigint -> map(bigint, bigint)", to("approx_most_frequent"))
        .lower("bigint, varchar, bigint -> map(varchar, bigint)", to("approx_most_frequent"));
    let histogram = |call: Call| {
        let values = doubles(&call, 1..)?.into_iter().pad_using(2, |_| lit(1.));
        let args = [call.args[0].expr.clone()].into_iter().chain(values).collect();
        with_doubles("numeric_histogram", args, Type::map(Type::Double, Type::Double), &call)
    };
    for (ty, weight) in ["double", "real"].into_iter().cartesian_product(["", ", double"]) {
        registry
            .aggregate("numeric_histogram", "A histogram of at most n buckets: the weight around each of their means.")
            .lower(&format!("bigint, {ty}{weight} -> map({ty}, {ty})"), histogram);
    }
}

fn percentiles(registry: &mut Registry) {
    // The accuracy that may come last is always bettered.
    let estimate = |call: Call| {
        let values = doubles(&call, ..call.args.len().min(3) - 1)?.into_iter().pad_using(2, |_| lit(1.));
        let args = values.chain([call.args[call.args.len().min(3) - 1].expr.clone()]).collect();
        match call.returns {
            Type::Array(_) => with_doubles("approx_percentiles", args, Type::array(Type::Double), &call),
            _ => with_doubles("approx_percentile", args, Type::Double, &call),
        }
    };
    let description = "About the value at a fraction of the way through the sorted values, which may have weights.";
    for ty in ["bigint", "real", "double"] {
        registry
            .aggregate("approx_percentile", description)
            .lower(&format!("{ty}, double -> {ty}"), estimate)
            .lower(&format!("{ty}, double, double -> {ty}"), estimate)
            .lower(&format!("{ty}, double, double, double -> {ty}"), estimate)
            .lower(&format!("{ty}, array(double) -> array({ty})"), estimate)
            .lower(&format!("{ty}, double, array(double) -> array({ty})"), estimate);
    }
    registry
        .aggregate("approx_percentile_cont", "About the value at a fraction of the way through the sorted values.")
        .extension()
        .lower("double, double -> double", estimate)
        .lower("double, double, double -> double", move |mut call| {
            // A number of centroids.
            call.args.pop();
            estimate(call)
        });
    registry
        .aggregate(
            "approx_percentile_cont_with_weight",
            "As approx_percentile_cont, with a weight before the fraction.",
        )
        .extension()
        .lower("double, double, double -> double", estimate)
        .lower("double, double, double, double -> double", estimate);
    registry.aggregate("approx_median", "About the middle value.").extension().lower("double -> double", |call| {
        Ok(function("approx_percentile").call([call.exprs(), vec![lit(1.), lit(0.5)]].concat()))
    });
    registry.aggregate("median", "The middle value, or the mean of the two.").extension().lower(
        "double -> double",
        |call| Ok(function("percentile_cont").call([call.exprs(), vec![lit(0.5)]].concat())),
    );
    registry
        .aggregate("percentile_cont", "The value at a fraction of the way through the sorted values, interpolated.")
        .alias("quantile_cont")
        .extension()
        .lower("double, double -> double", to("percentile_cont"));
    registry
        .aggregate("percentile_disc", "The first of the sorted values that reaches a fraction of them.")
        .alias("quantile_disc")
        .extension()
        .lower("T, double -> T", |call| check_orderable(&call.returns).and_then(|()| to("percentile_disc")(call)));
}

fn sketches(registry: &mut Registry) {
    for ty in ["bigint", "double", "varchar(x)"] {
        registry
            .aggregate("approx_set", "A HyperLogLog of the values.")
            .lower(&format!("{ty} -> hyperloglog"), to("approx_set"));
    }
    for ty in ["bigint", "varchar(x)"] {
        registry
            .aggregate("make_set_digest", "A set digest of the values.")
            .lower(&format!("{ty} -> setdigest"), to("make_set_digest"));
    }
    registry.aggregate("make_set_digest", "").lower("date -> setdigest", |mut call| {
        let [date] = call.take()?;
        Ok(function("make_set_digest").call(vec![datafusion::logical_expr::cast(date.expr, Type::Bigint.to_arrow())]))
    });
    registry
        .aggregate("merge_set_digest", "The digest of the union of the sets.")
        .lower("setdigest -> setdigest", to("make_set_digest"));
    registry
        .aggregate("merge", "The sketch of all the sketches' values.")
        .lower("hyperloglog -> hyperloglog", to("approx_set"))
        .lower("tdigest -> tdigest", to("tdigest_agg"));
    let digest = |call: Call| {
        let args = doubles(&call, ..call.args.len().min(2))?.into_iter().pad_using(2, |_| lit(1.));
        Ok(function("tdigest_agg").call(args.collect()))
    };
    registry
        .aggregate("tdigest_agg", "A t-digest of the values, which may have weights.")
        .lower("double -> tdigest", digest)
        .lower("double, double -> tdigest", digest);
    for ty in ["bigint", "real", "double"] {
        registry.aggregate("merge", "").lower(&format!("qdigest({ty}) -> qdigest({ty})"), to("qdigest_agg"));
        for more in ["", ", bigint", ", bigint, double"] {
            registry
                .aggregate(
                    "qdigest_agg",
                    "A digest of the values' quantiles, perhaps with their weights and its accuracy.",
                )
                .lower(&format!("{ty}{more} -> qdigest({ty})"), |call| {
                    let defaults = [lit(1_i64), lit(QDigest::DEFAULT_ACCURACY)].into_iter().skip(call.args.len() - 1);
                    Ok(function("qdigest_agg").call(call.exprs().into_iter().chain(defaults).collect()))
                });
        }
    }
}
