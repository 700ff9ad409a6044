//! PostgreSQL's and DataFusion's names for functions of arrays and rows. Trino has none of them.

use arrow::array::{ArrayRef, new_null_array};
use datafusion::common::Result;
use datafusion::logical_expr::Expr;
use itertools::Itertools;

use super::generate::Series;
use super::lists::{Lists, Shape, element_type};
use super::search::{Found, find};
use super::{arrays, generate, row_array, rows};
use crate::error::invalid_query;
use crate::{Call, Context, Invocation, Registry, RowField, Type, Typed, ops};

pub fn register(registry: &mut Registry) {
    for (name, description, signature) in [
        ("array_append", "The array, and then the element. A NULL array counts as empty.", "array(T), T -> array(T)"),
        ("array_prepend", "The element, and then the array. A NULL array counts as empty.", "T, array(T) -> array(T)"),
        ("array_concat", "As concat, but NULL only if all the arrays are.", "array(T)... -> array(T)"),
    ] {
        registry.scalar(name, description).extension().lower(signature, concat_as_postgres);
    }
    let mut define = |name, description, signatures: &[&str], run| {
        let definition = registry.scalar(name, description).extension();
        signatures.iter().fold(definition, |definition, signature| definition.kernel(signature, run));
    };
    define("array_length", "As cardinality.", &["array(T) -> bigint"], arrays::cardinality);
    define(
        "array_has",
        "As contains, but false where that is NULL for a NULL element.",
        &["array(T), T -> boolean"],
        has,
    );
    define("array_reverse", "As reverse.", &["array(T) -> array(T)"], arrays::reverse);
    define(
        "string_to_array",
        "As split, but the empty text has no parts.",
        &["varchar, varchar -> array(varchar)"],
        split,
    );
    (registry.scalar("string_to_array", "").extension())
        .kernel("varchar, varchar, varchar -> array(varchar)", split_with_nulls)
        .called_on_null();
    registry
        .scalar("make_array", "As ARRAY[...].")
        .extension()
        .kernel("-> array(unknown)", arrays::make)
        .kernel("T... -> array(T)", arrays::make)
        .called_on_null();
    registry
        .scalar("array_repeat", "As repeat.")
        .extension()
        .kernel("T, bigint -> array(T)", generate::repeat)
        .called_on_null()
        .expansive();
    let mut joining = registry.scalar("array_to_string", "As array_join.").extension();
    for signature in ["array(T), varchar -> varchar", "array(T), varchar, varchar -> varchar"] {
        joining = joining.kernel(signature, arrays::join).returns(arrays::joined_type).expansive();
    }
    register_maps_and_rows(registry);
    for (name, aliases) in ALIASES {
        aliases.iter().fold(registry.scalar(name, ""), |function, alias| function.alias(alias));
    }
    for parameters in ["bigint", "bigint, bigint", "bigint, bigint, bigint"] {
        let signature = format!("{parameters} -> array(bigint)");
        let range = registry.scalar("range", "The integers or times from 0 or a start up to before a stop, by a step.");
        range.extension().kernel(&signature, |call| series(call, false)).expansive();
        let inclusive = registry.scalar("generate_series", "As range, but with the stop.");
        inclusive.extension().kernel(&signature, |call| series(call, true)).expansive();
    }
    registry
        .scalar("named_struct", "A row, from a constant name and a value for each field.")
        .extension()
        .kernel("varchar, any... -> any", named_struct)
        .called_on_null()
        .returns(named_type);
}

/// The other names of each function.
const ALIASES: [(&str, &[&str]); 35] = [
    ("array_add", &["list_add"]),
    ("array_append", &["list_append", "array_push_back", "list_push_back"]),
    ("array_avg", &["list_avg"]),
    ("array_concat", &["array_cat", "list_cat", "list_concat"]),
    ("array_dims", &["list_dims"]),
    ("array_distance", &["list_distance"]),
    ("array_distinct", &["list_distinct"]),
    ("array_element", &["array_extract", "list_extract"]),
    ("array_except", &["list_except"]),
    ("array_has", &["array_contains", "list_contains", "list_has"]),
    ("array_indexof", &["list_indexof", "list_position"]),
    ("array_intersect", &["list_intersect"]),
    ("array_length", &["list_length"]),
    ("array_max", &["list_max"]),
    ("array_ndims", &["list_ndims"]),
    ("array_normalize", &["list_normalize"]),
    ("array_positions", &["list_positions"]),
    ("array_prepend", &["list_prepend", "array_push_front", "list_push_front"]),
    ("array_product", &["list_product"]),
    ("array_remove_all", &["list_remove_all"]),
    ("array_remove_n", &["list_remove_n"]),
    ("array_repeat", &["list_repeat"]),
    ("array_replace", &["list_replace"]),
    ("array_replace_all", &["list_replace_all"]),
    ("array_replace_n", &["list_replace_n"]),
    ("array_reverse", &["list_reverse"]),
    ("array_scale", &["list_scale"]),
    ("array_sort", &["list_sort"]),
    ("array_subtract", &["list_subtract"]),
    ("array_sum", &["list_sum"]),
    ("array_to_string", &["list_to_string", "list_join"]),
    ("array_union", &["list_union"]),
    ("arrays_zip", &["list_zip"]),
    ("make_array", &["make_list"]),
    ("string_to_array", &["string_to_list"]),
];

fn register_maps_and_rows(registry: &mut Registry) {
    let of_pairs = |Call { args, context, .. }: Call| Ok(map_of_pairs(&args, context)?.expr);
    for name in ["make_map", "map"] {
        (registry.scalar(name, "A map from a key, its value, the next key and so on.").extension())
            .lower("any, any... -> any", of_pairs)
            .returns(|args, context| Ok(map_of_pairs(args, context)?.ty));
    }
    registry.scalar("make_map", "").extension().lower("-> map(unknown, unknown)", of_pairs);
    (registry.scalar("map_extract", "An array of the value of a key, which is NULL if the key is missing."))
        .extension()
        .lower("map(K, V), K -> array(V)", |Call { args, context, .. }| {
            let is_given = ops::not(ops::is_null(args[0].clone()), context)?;
            let value = crate::call("$array", vec![crate::call("element_at", args, context)?], context)?;
            Ok(ops::if_then(is_given, value, None, context)?.expr)
        });
    (registry.scalar("get_field", "The field of a row that a constant names.").extension())
        .lower("any, varchar... -> any", |call| Ok(named_field(&call.args)?.expr))
        .returns(|args, _| Ok(named_field(args)?.ty));
    (registry.scalar("arrays_zip", "As zip, with fields named 1, 2 and so on. A NULL array counts as empty."))
        .extension()
        .kernel("any... -> any", zip)
        .called_on_null()
        .returns(|args, _| {
            let field = |(arg, number): (&Typed, usize)| match &arg.ty {
                Type::Array(_) | Type::Unknown => {
                    Ok(RowField { name: Some(number.to_string()), ty: element_type(&arg.ty).clone() })
                }
                other => Err(invalid_query(format!("arrays_zip takes arrays, not {other}"))),
            };
            Ok(Type::array(Type::Row(args.iter().zip(1..).map(field).try_collect()?)))
        });
}

fn map_of_pairs(args: &[Typed], context: &Context) -> Result<Typed> {
    if args.len() % 2 == 1 {
        return Err(invalid_query("a map takes two arrays, or a value after each key"));
    }
    let array = |first| crate::call("$array", args.iter().skip(first).step_by(2).cloned().collect(), context);
    crate::call("map", vec![array(0)?, array(1)?], context)
}

fn named_field(args: &[Typed]) -> Result<Typed> {
    args[1..].iter().try_fold(args[0].clone(), |row, name| {
        let name = name.as_literal().and_then(|name| name.try_as_str().flatten());
        let is_it = |field: &RowField| field.name.as_deref().zip(name).is_some_and(|(a, b)| a.eq_ignore_ascii_case(b));
        match if let Type::Row(fields) = &row.ty { fields.iter().position(is_it) } else { None } {
            Some(index) => rows::field(row, index),
            None => Err(invalid_query(format!("get_field takes the constant name of a field of {}", row.ty))),
        }
    })
}

fn zip(call: &Invocation) -> Result<ArrayRef> {
    let lists = |position| match call.arg_type(position) {
        Type::Unknown => Lists::new(&new_null_array(&Type::array(Type::Unknown).to_arrow(), 1)),
        _ => Lists::arg(call, position),
    };
    let all: Vec<Lists> = (0..call.arg_count()).map(lists).try_collect()?;
    let longest = |row| all.iter().filter_map(|lists| Some(lists.get(row)?.len())).max();
    let shape = Shape::new((0..call.rows()).map(longest))?;
    let fields = arrays::padded(&all, &shape)?;
    shape.list(row_array(element_type(call.returns()), fields, None)?)
}

fn has(call: &Invocation) -> Result<ArrayRef> {
    let found = find(call, &Lists::arg(call, 0)?)?;
    call.collect(|row| Ok(found[row].map(|found| matches!(found, Found::At(_)))))
}

fn split(call: &Invocation) -> Result<ArrayRef> {
    call.map2(|text, delimiter| Ok(parts(text, delimiter)))
}

/// The third argument is the text that stands for NULL.
fn split_with_nulls(call: &Invocation) -> Result<ArrayRef> {
    call.map3(|text, delimiter, null: Option<&str>| {
        Ok(parts(text, delimiter).into_iter().map(|part| Some(part).filter(|_| Some(part) != null)).collect_vec())
    })
}

fn parts<'a>(text: &'a str, delimiter: &str) -> Vec<&'a str> {
    match (text, delimiter) {
        ("", _) => vec![],
        (_, "") => vec![text],
        _ => text.split(delimiter).collect(),
    }
}

fn series(call: &Invocation, includes_stop: bool) -> Result<ArrayRef> {
    let args: Vec<_> = (0..call.arg_count()).map(|position| call.column::<i64>(position)).try_collect()?;
    Series::collect(call.rows(), |row| {
        let (start, stop) =
            if let [stop] = &args[..] { (0, stop.get(row)?) } else { (args[0].get(row)?, args[1].get(row)?) };
        let step = args.get(2).map_or(Some(1), |steps| steps.get(row))?;
        Some(Series::new(start, i128::from(stop) - i128::from(if includes_stop { 0 } else { step.signum() }), step))
    })
}

fn named_type(args: &[Typed], _: &Context) -> Result<Type> {
    let field = |pair: &[Typed]| {
        let name = pair[0].as_literal()?.try_as_str()??;
        Some(RowField { name: Some(name.to_owned()), ty: pair.get(1)?.ty.clone() })
    };
    let fields = args.chunks(2).map(field).collect::<Option<_>>();
    fields.map(Type::Row).ok_or_else(|| invalid_query("named_struct takes a constant name before each value"))
}

fn named_struct(call: &Invocation) -> Result<ArrayRef> {
    row_array(
        call.returns(),
        (1..call.arg_count()).step_by(2).map(|position| call.array(position)).try_collect()?,
        None,
    )
}

/// An argument is either an array of the result's type, or one element.
fn concat_as_postgres(Call { args, returns, context }: Call) -> Result<Expr> {
    let empty = crate::cast::cast(crate::call("$array", Vec::new(), context)?, &returns, context)?;
    let as_array = |arg: Typed| match arg.ty == returns {
        true => ops::coalesce(vec![arg, empty.clone()], context),
        false => crate::call("$array", vec![arg], context),
    };
    let arrays = args.iter().cloned().map(as_array).chain([Ok(empty.clone())]).try_collect()?;
    let joined = crate::call("concat", arrays, context)?;
    if args.iter().any(|arg| arg.ty != returns) {
        return Ok(joined.expr);
    }
    let has_any = ops::not(ops::is_null(ops::coalesce(args, context)?), context)?;
    Ok(ops::if_then(has_any, joined, None, context)?.expr)
}
