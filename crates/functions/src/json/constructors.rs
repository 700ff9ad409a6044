//! `json_array` and `json_object`. Both give `varchar`.

use arrow::array::ArrayRef;
use datafusion::common::Result;
use itertools::Itertools;

use super::transport::{Argument, Input};
use super::value::Value;
use super::writer::{self, Astral};
use crate::cast::cast;
use crate::error::{invalid_query, invalid_value, quoted};
use crate::{Context, Invocation, Kernel, Registry, Type, Typed};

/// The first argument says whether NULLs are left out.
const ARRAY: Kernel = Kernel::of_characters("$json_array", write_array).called_on_null();
const OBJECT: Kernel = Kernel::of_characters("$json_object", write_object).called_on_null();

pub(super) fn register(registry: &mut Registry) {
    registry.kernels(&[ARRAY, OBJECT]);
}

pub fn array(elements: Vec<Input>, absent_on_null: bool, context: &Context) -> Result<Typed> {
    let elements = elements.into_iter().map(|element| element.lower(context));
    let args = std::iter::once(Ok(Typed::boolean(absent_on_null))).chain(elements).try_collect()?;
    Ok(ARRAY.call(args, Type::VARCHAR, context))
}

pub fn object(members: Vec<(Typed, Input)>, absent_on_null: bool, context: &Context) -> Result<Typed> {
    let mut args = vec![Typed::boolean(absent_on_null)];
    for (name, value) in members {
        if !name.ty.is_text() {
            return Err(invalid_query(format!("the key of a JSON object must be text, not {}", name.ty)));
        }
        args.extend([cast(name, &Type::VARCHAR, context)?, value.lower(context)?]);
    }
    Ok(OBJECT.call(args, Type::VARCHAR, context))
}

/// `None` if it is left out.
fn value_at<'a>(argument: &Argument<'a>, row: usize, absent_on_null: bool) -> Result<Option<Value<'a>>> {
    let value = argument.get(row).map_err(|_| invalid_value("a value with FORMAT JSON is not JSON"))?;
    Ok(value.or((!absent_on_null).then_some(Value::Null)))
}

fn write_array(call: &Invocation) -> Result<ArrayRef> {
    let absent_on_null = call.column::<bool>(0)?.get(0) == Some(true);
    let elements: Vec<_> = (1..call.arg_count()).map(|position| Argument::new(call, position)).try_collect()?;
    call.collect_text(|out, row| {
        out.push('[');
        for element in &elements {
            if let Some(value) = value_at(element, row, absent_on_null)? {
                value.write(out, Astral::Escaped);
                out.push(',');
            }
        }
        writer::close(out, ']');
        Ok(true)
    })
}

fn write_object(call: &Invocation) -> Result<ArrayRef> {
    let absent_on_null = call.column::<bool>(0)?.get(0) == Some(true);
    let member = |position| Ok((call.column::<&str>(position)?, Argument::new(call, position + 1)?));
    let columns = (1..call.arg_count()).step_by(2).map(member).collect::<Result<Vec<_>>>()?;
    let mut members = Vec::new();
    call.collect_text(|out, row| {
        members.clear();
        for (names, values) in &columns {
            let name = names.get(row).ok_or_else(|| invalid_value("the key of a JSON object cannot be NULL"))?;
            let Some(value) = value_at(values, row, absent_on_null)? else { continue };
            if members.iter().any(|(known, _)| *known == name) {
                return Err(invalid_value(format!("a JSON object cannot have the key {} twice", quoted(name))));
            }
            members.push((name, value));
        }
        let count = members.len();
        members.sort_by_key(|(name, _)| place_in_trino(name, count));
        out.push('{');
        for (name, value) in &members {
            writer::string(out, name, Astral::Escaped);
            out.push(':');
            value.write(out, Astral::Escaped);
            out.push(',');
        }
        writer::close(out, '}');
        Ok(true)
    })
}

/// The result is text, which queries compare and hash. So the members come in Trino's order: that of the buckets of
/// Java's hash table, which has at least 16 and is at most three quarters full.
fn place_in_trino(name: &str, members: usize) -> usize {
    let hash = name.encode_utf16().fold(0u32, |hash, unit| hash.wrapping_mul(31).wrapping_add(unit.into()));
    (hash ^ (hash >> 16)) as usize % (members * 4).div_ceil(3).next_power_of_two().max(16)
}
