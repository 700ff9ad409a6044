//! Aggregates of all of a group's rows: arrays, joined text, and the count of distinct values.

use std::fmt::Write;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, StringViewArray, StringViewBuilder};
use datafusion::common::Result;

use super::bag::{Bag, Unpacked};
use super::function::{Aggregate, Repeatable, Setup};
use super::values::lists;
use crate::Type;
use crate::error::invalid_value;
use crate::escaped_text::by_characters;

/// As in Trino.
const MAX_LISTAGG_BYTES: usize = 1 << 20;
/// What one Arrow value can hold.
const MAX_TEXT_BYTES: usize = i32::MAX as usize;

pub fn functions() -> Vec<Aggregate> {
    vec![
        Aggregate::new("array_agg", |types| Type::array(types[0].clone()), arrays).heeding_order().listing(),
        Aggregate::new("listagg", |_| Type::VARCHAR, |bags, setup| joined(bags, setup, MAX_LISTAGG_BYTES))
            .heeding_order(),
        Aggregate::new("string_agg", |_| Type::VARCHAR, |bags, setup| joined(bags, setup, MAX_TEXT_BYTES))
            .heeding_order(),
        Aggregate::new("count_distinct", |_| Type::Bigint, counts).repeatable(Repeatable::Always).or_zero(),
    ]
}

/// For the optimizer to call with `DISTINCT`, where DataFusion's `count` would keep an object for each group.
fn counts(bags: &[Bag], setup: &Setup) -> Result<ArrayRef> {
    let rows = Unpacked::of(bags, setup)?;
    // A column of type `unknown` has only logical NULLs.
    let nulls = rows.columns[0].logical_nulls();
    let is_valid = |row: &usize| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(*row));
    let counts = rows.spans().map(|span| span.filter(is_valid).count() as i64);
    Ok(Arc::new(Int64Array::from_iter_values(counts)))
}

fn arrays(bags: &[Bag], setup: &Setup) -> Result<ArrayRef> {
    let Unpacked { mut columns, lengths } = Unpacked::of(bags, setup)?;
    lists(&setup.result, lengths.into_iter(), columns.remove(0))
}

/// Takes the text and a separator; and, if a result that is too long is to be cut off, the filler to end it with and
/// whether to say how many values were left out.
fn joined(bags: &[Bag], setup: &Setup, max_bytes: usize) -> Result<ArrayRef> {
    let rows = Unpacked::of(bags, setup)?;
    by_characters(rows.columns.to_vec(), |columns| {
        let (mut all, mut text) = (StringViewBuilder::with_capacity(bags.len()), String::new());
        for span in rows.spans() {
            text.clear();
            let has_any = join(&columns, span, max_bytes, &mut text)?;
            all.append_option(has_any.then_some(&text));
        }
        Ok(Arc::new(all.finish()))
    })
}

fn join(columns: &[ArrayRef], span: Range<usize>, max_bytes: usize, text: &mut String) -> Result<bool> {
    fn or_empty(texts: &StringViewArray, row: usize) -> &str {
        if texts.is_valid(row) { texts.value(row) } else { "" }
    }
    let (values, separators) = (columns[0].as_string_view(), columns[1].as_string_view());
    let (mut rows, mut has_any) = (span.filter(|row| values.is_valid(*row)), false);
    while let Some(row) = rows.next() {
        let separator = if has_any { or_empty(separators, row) } else { "" };
        has_any = true;
        if text.len() + separator.len() + values.value(row).len() <= max_bytes {
            text.extend([separator, values.value(row)]);
            continue;
        }
        let [_, _, fillers, shows_count] = columns else {
            return Err(invalid_value(format!("the joined text is longer than {max_bytes} bytes")));
        };
        text.extend([or_empty(separators, row), or_empty(fillers.as_string_view(), row)]);
        if shows_count.as_boolean().value(row) {
            write!(text, "({})", 1 + rows.count())?;
        }
        break;
    }
    Ok(has_any)
}
