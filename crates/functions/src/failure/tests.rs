//! Runs each call that is said never to fail, by itself or beneath `try`, on every combination of edge values.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Int32Array, Int64Array, RecordBatch, StringViewArray, UInt32Array};
use arrow::compute::{concat, take};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{col, lit};
use datafusion::physical_expr::create_physical_expr;

use super::*;
use crate::cast::{cast, cast_array, try_cast};
use crate::lambda::{failure_of, true_on_failure, try_};
use crate::ops::{self, Comparison};
use crate::{Context, Type, Typed, Zone, call, registry, session};

/// Edge values as text, apart by `|`. Each type takes those that it can hold.
const WHOLE: &str = "0|1|-1|127|-128|32767|-32768|2147483647|-2147483648|9223372036854775807|-9223372036854775808";
const DECIMALS: &str = "0|-1|0.01|99.99|-99.99|99999999999999999999999999999999999999|\
    -99999999999999999999999999999999999999|0.99999999999999999999999999999999999999";
const FLOATS: &str = "0|-0.0|-1|0.5|NaN|Infinity|-Infinity|3.4e38|-1.7976931348623157e308|4.9e-324";
const TEXTS: &str =
    "| |a|İß😀 |\0|\\|%_|-1|1e999|$.a|{\"a\":[|http://[é/%F|9999-12-31|-5877641-06-23|99999999-01-01 00:00";
const TIMES: &str = "00:00|23:59:59.999999999|00:00+14:00|23:59:59.999-14:00";
const DAYS: &str =
    "1970-01-01|0000-01-01|9999-12-31|2024-03-10 02:30|2024-03-10 02:30 Asia/Tokyo|294247-01-01 00:00+14:00";
const NESTED: &str = r#"[]|[null]|["NaN", -0.0]|[1, null]|{}|{"a": null}|"x""#;

const TYPES: [(&str, &str); 29] = [
    ("varchar", TEXTS),
    ("bigint", WHOLE),
    ("double", FLOATS),
    ("date", DAYS),
    ("boolean", "true|false"),
    ("tinyint", WHOLE),
    ("smallint", WHOLE),
    ("integer", WHOLE),
    ("real", FLOATS),
    ("decimal(4,2)", DECIMALS),
    ("decimal(38,0)", DECIMALS),
    ("decimal(38,38)", DECIMALS),
    ("char(3)", TEXTS),
    ("varbinary", TEXTS),
    ("json", NESTED),
    ("uuid", "ffffffff-ffff-ffff-ffff-ffffffffffff"),
    ("ipaddress", "::|255.255.255.255"),
    ("time(9)", TIMES),
    ("time(3) with time zone", TIMES),
    ("timestamp(3)", DAYS),
    ("timestamp(6)", DAYS),
    ("timestamp(9)", DAYS),
    ("timestamp(6) with time zone", DAYS),
    ("interval day to second", "0 seconds"),
    ("interval year to month", "0 months"),
    ("array(double)", NESTED),
    ("array(varchar)", NESTED),
    ("map(varchar, double)", NESTED),
    ("row(double, double)", NESTED),
];

fn edge_values(ty: &Type, texts: &str) -> ArrayRef {
    let from = if ty.is_nested() || *ty == Type::Json { Type::Json } else { Type::VARCHAR };
    let read = |text| {
        let text: ArrayRef = Arc::new(StringViewArray::from(vec![text]));
        cast_array(&text, &from, ty, &Context::default()).ok()
    };
    let mut values = texts.split('|').map(Some).chain([None]).filter_map(read).collect_vec();
    // A file can hold dates and times that no text spells.
    let extremes: ArrayRef = match ty {
        Type::Date | Type::IntervalYearMonth => Arc::new(Int32Array::from(vec![i32::MIN, i32::MAX])),
        Type::Timestamp(_) | Type::TimestampTz { zone: Some(_), .. } | Type::IntervalDayTime => {
            Arc::new(Int64Array::from(vec![i64::MIN, i64::MAX]))
        }
        Type::Varbinary => ScalarValue::Binary(Some(vec![0xff])).to_array().unwrap(),
        _ => values[0].slice(0, 0),
    };
    values.push(arrow::compute::cast(&extremes, &ty.to_arrow()).unwrap());
    let values = concat(&values.iter().map(AsRef::as_ref).collect_vec()).unwrap();
    assert!(values.len() > values.null_count(), "{ty} has no values");
    values
}

fn context() -> Context {
    Context { zone: Zone::parse("America/New_York").unwrap(), ..Context::default() }
}

fn columns() -> Vec<(Type, ArrayRef)> {
    let zoned = [3, 6, 9].map(|precision| (Type::TimestampTz { precision, zone: Some(context().zone) }, DAYS));
    let types = TYPES.into_iter().map(|(name, texts)| (Type::parse(name).expect(name), texts)).chain(zoned);
    types.map(|(ty, texts)| (ty.clone(), edge_values(&ty, texts))).collect()
}

/// The calls over `args` that no function's name stands for.
fn operations(args: &[Typed], context: &Context) -> Vec<Result<Typed>> {
    use Comparison::*;
    let private = |name, args: &[&Typed], returns| {
        Ok(registry().find_kernel(name, None).unwrap().call(args.iter().copied().cloned().collect(), returns, context))
    };
    let mut made = Vec::new();
    if let [a] = args {
        made.extend(["$key", "$low_key"].map(|name| private(name, &[a], ops::key_type(&a.ty))));
        made.truncate(usize::from(ops::has_key(&a.ty)) + usize::from(a.ty.is_float()));
        made.push(private("$import", &[a], a.ty.clone()));
        made.extend(matches!(a.ty, Type::Row(_)).then(|| crate::nested::field(a.clone(), 1)));
        made.push(Ok(ops::from_bits(ops::to_bits(a.clone()), a.ty.clone())));
        let flag = ops::is_null(a.clone());
        made.push(Ok(crate::nested::row(vec![a.clone(), flag.clone()])));
        if a.ty.is_float() {
            made.extend(["$nan_first", "$nan_last"].map(|name| private(name, &[a], a.ty.clone())));
            made.extend([
                private("$minus_zero", &[a], Type::Tinyint),
                private("$with_sign", &[a, &flag], a.ty.clone()),
            ]);
            made.push(private("$select", &[&flag, a, a], a.ty.clone()));
        }
        made.push(failure_of(a.clone()).map(|expr| Typed::new(expr, Type::VARCHAR)));
        made.push(true_on_failure(flag.expr).map(|expr| Typed::new(expr, Type::Boolean)));
    } else if let [a, b] = args {
        let (a, b) = (|| a.clone(), || b.clone());
        made.extend([Eq, NotEq, Lt, LtEq, Gt, GtEq].map(|comparison| ops::compare(comparison, a(), b(), context)));
        made.extend([ops::between(a(), b(), b(), context), ops::in_list(a(), vec![b(), a()], context)]);
        made.extend([ops::coalesce(vec![a(), b()], context), ops::nullif(a(), b(), context)]);
        made.extend([false, true].map(|ignores_case| ops::like(a(), b(), None, ignores_case, context)));
        made.push(ops::like(a(), a(), Some(b()), false, context));
        made.extend([cast(a(), &b().ty, context), try_cast(a(), &b().ty, context)]);
        made.extend([private("$sample", &[&a(), &b()], b().ty)]);
        if a().ty == b().ty && a().ty.is_orderable() {
            made.extend(["$between", "$in"].map(|name| private(name, &[&a(), &b(), &b()], Type::Boolean)));
        }
    }
    made
}

/// Every combination of the columns' values.
fn product(columns: &[&(Type, ArrayRef)]) -> RecordBatch {
    let rows = columns.iter().map(|(_, values)| 0..values.len() as u32).multi_cartesian_product().collect_vec();
    let column = |(position, (_, values)): (usize, &&(Type, ArrayRef))| {
        let indices = UInt32Array::from_iter_values(rows.iter().map(|row| row[position]));
        (format!("c{position}"), take(values, &indices, None).unwrap())
    };
    RecordBatch::try_from_iter(columns.iter().enumerate().map(column)).unwrap()
}

fn physical(expr: &Expr, batch: &RecordBatch) -> Arc<dyn PhysicalExpr> {
    let (schema, planning) = (DFSchema::try_from(batch.schema()).unwrap(), PhysicalPlanningContext::default());
    create_physical_expr(expr, &schema, session().execution_props(), &planning).unwrap()
}

#[derive(Default)]
struct Sweep {
    seen: HashSet<(Expr, String)>,
    reached: BTreeSet<(&'static str, Option<u16>)>,
    faults: Vec<String>,
}

impl Sweep {
    /// Runs the value if it is said not to fail, or else `try` of it if that is.
    fn check(&mut self, value: Typed, columns: &[&(Type, ArrayRef)], context: &Context) {
        let types = columns.iter().map(|(ty, _)| ty).join(", ");
        if !self.seen.insert((value.expr.clone(), types.clone())) {
            return;
        }
        let mut note = |part: &Expr| {
            if let Expr::ScalarFunction(call) = part {
                self.reached.extend(BoundKernel::of(&call.func).map(|it| (it.kernel().name, it.kernel().overload)));
            }
            Ok(TreeNodeRecursion::Continue)
        };
        let expr =
            if is_infallible(&value.expr) { value.expr.clone() } else { try_(value.clone(), context).unwrap().expr };
        for whole in [&value.expr, &expr] {
            whole.apply(&mut note).unwrap();
        }
        if !is_infallible(&expr) {
            return;
        }
        let batch = product(columns);
        let physical = physical(&expr, &batch);
        assert_eq!(physical_fallibility(physical.as_ref()), Fallibility::Never, "{physical}");
        if let Err(error) = physical.evaluate(&batch) {
            self.faults.push(format!("{} of ({types}) -> {}: {error}", value.expr, value.ty));
        }
    }

    /// Checks the calls over the columns, and over each value of the last one as a literal.
    fn check_all(&mut self, columns: &[&(Type, ArrayRef)], make: impl Fn(&[Typed], &Context) -> Vec<Result<Typed>>) {
        let column = |(position, (ty, _)): (usize, &&(Type, _))| Typed::new(col(format!("c{position}")), ty.clone());
        let (mut args, context) = (columns.iter().enumerate().map(column).collect_vec(), context());
        let values = make(&args, &context).into_iter().flatten().collect_vec();
        let may_heed_literals = args.len() > 1 && values.iter().any(|value| !is_infallible(&value.expr));
        values.into_iter().for_each(|value| self.check(value, columns, &context));
        let (&(_, last), others) = columns.split_last().unwrap();
        for row in (0..last.len()).filter(|_| may_heed_literals) {
            args[others.len()].expr = lit(ScalarValue::try_from_array(last, row).unwrap());
            let values = make(&args, &context).into_iter().flatten();
            values.for_each(|value| self.check(value, others, &context));
        }
    }
}

#[test]
fn what_is_declared_infallible_takes_edge_values() {
    let declared = registry().all_kernels().filter(|kernel| kernel.fails.is_some());
    let declared = BTreeSet::from_iter(declared.map(|kernel| (kernel.name, kernel.overload)));
    let names = declared.iter().filter(|(_, overload)| overload.is_some()).map(|(name, _)| *name).dedup().collect_vec();
    let (columns, mut sweep) = (columns(), Sweep::default());
    // Each of these stands for a unit, a count or the like in the calls of three arguments.
    let (text, count) = (&columns[0], &columns[1]);
    for a in &columns {
        let pairs = columns.iter().map(|b| vec![a, b]);
        let triples = [[a, text, text], [a, text, count], [a, count, text], [a, count, count], [a, count, a]];
        let triples = triples.into_iter().chain([[text, count, a], [text, a, a]]).map(Vec::from);
        for columns in pairs.chain(triples).chain([vec![a]]).chain((a.0 == text.0).then(|| vec![text; 4])) {
            sweep.check_all(&columns, operations);
            for name in names.iter().chain(&["starts_with"]) {
                sweep.check_all(&columns, |args, context| {
                    // A call whose arguments are converted is also made with the types that they are converted to.
                    let is_exact = |value: &Typed| match &value.expr {
                        Expr::ScalarFunction(call) => call.args.iter().eq(args.iter().map(|arg| &arg.expr)),
                        _ => true,
                    };
                    call(name, args.to_vec(), context).into_iter().filter(is_exact).map(Ok).collect()
                });
            }
        }
    }
    assert!(sweep.faults.is_empty(), "{}", sweep.faults.iter().take(30).join("\n"));
    assert_eq!(declared.difference(&sweep.reached).collect_vec(), [&("", None); 0], "no call reached these kernels");
}

#[test]
fn an_expression_is_as_fallible_as_its_worst_part() {
    use Fallibility::*;
    let context = &context();
    let of = |name, args: &[&Typed]| call(name, args.iter().copied().cloned().collect(), context).unwrap();
    let [text, number, day] = &[Type::VARCHAR, Type::Bigint, Type::Date].map(|ty| Typed::new(col("c"), ty));
    let parsed = &cast(text.clone(), &Type::Double, context).unwrap();
    let in_nanoseconds = &cast(day.clone(), &Type::Timestamp(9), context).unwrap();
    for (value, expected) in [
        (of("length", &[&of("lower", &[text])]), Never),
        (of("year", &[day]), Never),
        (of("sqrt", &[parsed]), Possible),
        (of("try", &[&of("sqrt", &[parsed])]), Never),
        (of("$divide", &[number, number]), Possible),
        (of("$divide", &[number, &Typed::bigint(0)]), Possible),
        (of("$divide", &[number, &Typed::bigint(-1)]), Possible),
        (of("$divide", &[number, &Typed::bigint(2)]), Never),
        (of("regexp_like", &[text, text]), Possible),
        (of("regexp_like", &[text, &Typed::text("a")]), Rare),
        (cast(number.clone(), &Type::decimal(38, 30), context).unwrap(), Possible),
        (of("nullif", &[day, &Typed::new(col("c"), Type::Timestamp(9))]), Possible),
        // It declares nothing.
        (of("chr", &[number]), Possible),
        (of("try", &[&of("chr", &[number])]), Rare),
        (of("try", &[&of("year", &[&of("try", &[in_nanoseconds])])]), Possible),
    ] {
        assert_eq!(fallibility(&value.expr), expected, "{}", value.expr);
    }
}

#[test]
fn try_gives_null_for_just_the_rows_that_fail_by_themselves() {
    let names = "$add $multiply $divide $modulus $subscript abs chr round from_hex json_parse url_decode date_parse from_iso8601_date";
    let (columns, context, mut reached) = (columns(), &context().tried(), HashSet::new());
    let pairs = columns.iter().cartesian_product(&columns).filter(|(a, b)| a.0 == b.0 || a.0.is_nested());
    for columns in pairs.map(|(a, b)| vec![a, b]).chain(columns.iter().map(|only| vec![only])) {
        let args = (0..).zip(&columns).map(|(n, (ty, _))| Typed::new(col(format!("c{n}")), ty.clone())).collect_vec();
        for name in names.split(' ') {
            let Ok(inner) = call(name, args.clone(), context) else { continue };
            let outer = [
                call("abs", vec![inner.clone()], context),
                ops::coalesce(vec![inner.clone(), args[0].clone()], context),
            ];
            for value in outer.into_iter().flatten().chain([inner]) {
                let batch = product(&columns);
                let plain = physical(&value.expr, &batch);
                let tried = physical(&try_(value, context).unwrap().expr, &batch).evaluate(&batch).unwrap();
                let tried = tried.into_array(batch.num_rows()).unwrap();
                for row in 0..batch.num_rows() {
                    match plain.evaluate(&batch.slice(row, 1)) {
                        Ok(alone) => assert_eq!(&tried.slice(row, 1), &alone.into_array(1).unwrap(), "{plain}"),
                        Err(_) => {
                            assert!(tried.is_null(row), "{plain}");
                            reached.insert(name);
                        }
                    }
                }
            }
        }
    }
    assert_eq!(reached, names.split(' ').collect());
}
