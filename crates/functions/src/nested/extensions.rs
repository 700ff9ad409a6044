//! PostgreSQL's and DataFusion's names for functions of arrays and rows. Trino has none of them.

use arrow::array::ArrayRef;
use datafusion::common::Result;
use datafusion::logical_expr::Expr;
use itertools::Itertools;

use super::generate::Series;
use super::lists::Lists;
use super::search::{Found, find};
use super::{arrays, generate, row_array, rows};
use crate::error::invalid_query;
use crate::{Call, Context, Invocation, Registry, RowField, Type, Typed};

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
    register_aliases(registry);
    for parameters in ["bigint", "bigint, bigint", "bigint, bigint, bigint"] {
        let signature = format!("{parameters} -> array(bigint)");
        let range = registry.scalar("range", "The integers from 0 or a start up to before a stop, by a step.");
        range.extension().kernel(&signature, |call| series(call, false)).expansive();
        let inclusive = registry.scalar("generate_series", "As range, but with the stop.");
        inclusive.extension().kernel(&signature, |call| series(call, true)).expansive();
    }
    registry
        .scalar("struct", "A row whose fields are named c0, c1 and so on.")
        .extension()
        .kernel("any... -> any", rows::make_row)
        .called_on_null()
        .returns(|args, _| {
            let field =
                |(position, arg): (usize, &Typed)| RowField { name: Some(format!("c{position}")), ty: arg.ty.clone() };
            Ok(Type::Row(args.iter().enumerate().map(field).collect()))
        });
    registry
        .scalar("named_struct", "A row, from a constant name and a value for each field.")
        .extension()
        .kernel("varchar, any... -> any", named_struct)
        .called_on_null()
        .returns(named_type);
}

fn register_aliases(registry: &mut Registry) {
    for (name, alias) in [
        ("array_append", "list_append"),
        ("array_prepend", "list_prepend"),
        ("array_concat", "array_cat"),
        ("array_concat", "list_concat"),
        ("array_has", "array_contains"),
        ("array_has", "list_contains"),
        ("array_has", "list_has"),
        ("array_length", "list_length"),
        ("array_reverse", "list_reverse"),
        ("array_to_string", "list_to_string"),
        ("make_array", "make_list"),
    ] {
        registry.scalar(name, "").alias(alias);
    }
}

fn has(call: &Invocation) -> Result<ArrayRef> {
    let found = find(call, &Lists::arg(call, 0)?)?;
    call.collect(|row| Ok(found[row].map(|found| matches!(found, Found::At(_)))))
}

fn split(call: &Invocation) -> Result<ArrayRef> {
    call.map2(|text: &str, delimiter: &str| {
        Ok(match (text, delimiter) {
            ("", _) => vec![],
            (_, "") => vec![text],
            _ => text.split(delimiter).collect(),
        })
    })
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
        true => crate::ops::coalesce(vec![arg, empty.clone()], context),
        false => crate::call("$array", vec![arg], context),
    };
    let arrays = args.iter().cloned().map(as_array).chain([Ok(empty.clone())]).try_collect()?;
    let joined = crate::call("concat", arrays, context)?;
    if args.iter().any(|arg| arg.ty != returns) {
        return Ok(joined.expr);
    }
    let has_any = crate::ops::not(crate::ops::is_null(crate::ops::coalesce(args, context)?), context)?;
    Ok(crate::ops::if_then(has_any, joined, None, context)?.expr)
}
