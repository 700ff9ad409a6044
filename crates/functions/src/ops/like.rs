//! `LIKE`. SQL's has no escape character unless it names one, while Arrow's always has the backslash.

use std::borrow::Cow;

use arrow::array::ArrayRef;
use datafusion::common::Result;
use datafusion::logical_expr::{Expr, Like};
use itertools::Itertools;

use super::constant::fold;
use super::logic::boolean;
use crate::cast::cast;
use crate::error::{invalid_query, invalid_value};
use crate::{Context, Invocation, Kernel, Registry, Type, Typed};

const PATTERN: Kernel = Kernel::new("$like_pattern", with_backslashes);

pub fn register(registry: &mut Registry) {
    registry.kernels(&[PATTERN]);
}

pub fn like(
    value: Typed,
    pattern: Typed,
    escape: Option<Typed>,
    ignore_case: bool,
    context: &Context,
) -> Result<Typed> {
    let text = |value: Typed| match value.ty.is_text() || value.ty == Type::Unknown {
        true => cast(value, &Type::VARCHAR, context),
        false => Err(invalid_query(format!("LIKE takes text, not {}", value.ty))),
    };
    let (value, parts) = (text(value)?, std::iter::once(pattern).chain(escape).map(text).try_collect()?);
    let pattern = fold(PATTERN.call(parts, Type::VARCHAR, context));
    Ok(boolean(Expr::Like(Like::new(false, Box::new(value.expr), Box::new(pattern.expr), None, ignore_case))))
}

fn with_backslashes(call: &Invocation) -> Result<ArrayRef> {
    if call.arg_count() == 1 {
        return call.map1(|pattern: &str| {
            Ok(if pattern.contains('\\') { Cow::Owned(pattern.replace('\\', r"\\")) } else { Cow::Borrowed(pattern) })
        });
    }
    call.map2(|pattern: &str, escape: &str| {
        let escape = escape.chars().exactly_one().map_err(|_| invalid_value("an ESCAPE must be one character"))?;
        let (mut translated, mut characters) = (String::new(), pattern.chars());
        while let Some(mut character) = characters.next() {
            let is_escaped = character == escape;
            if is_escaped {
                character = characters.next().filter(|next| ['%', '_', escape].contains(next)).ok_or_else(|| {
                    invalid_value("in a pattern, the escape character must be followed by %, _ or itself")
                })?;
            }
            if character == '\\' || (is_escaped && matches!(character, '%' | '_')) {
                translated.push('\\');
            }
            translated.push(character);
        }
        Ok(translated)
    })
}
