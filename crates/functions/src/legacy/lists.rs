//! The functions that finish gathered lists.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, LargeStringBuilder, ListArray, UInt32Array};
use arrow::buffer::OffsetBuffer;
use arrow::compute::{LexicographicalComparator, SortColumn, SortOptions, cast, take};
use arrow::datatypes::{DataType, Field};
use datafusion::common::cast::{as_list_array, as_struct_array};
use datafusion::common::{Result, ScalarValue, plan_err};
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility};
use itertools::Itertools;

pub fn list_functions() -> &'static [Arc<ScalarUDF>; 2] {
    static FUNCTIONS: LazyLock<[Arc<ScalarUDF>; 2]> =
        LazyLock::new(|| [Arc::new(Sorted.into()), Arc::new(Joined.into())]);
    &FUNCTIONS
}

/// Takes lists of rows, each a value and its keys, and for each key whether it descends and whether NULLs come first.
/// Gives lists of the values.
pub fn sorted() -> &'static ScalarUDF {
    &list_functions()[0]
}

/// Takes lists of text and a separator. As `string_agg` does, it leaves out NULLs, and gives NULL if that is all.
pub fn joined() -> &'static ScalarUDF {
    &list_functions()[1]
}

static ANY: LazyLock<Signature> = LazyLock::new(|| Signature::variadic_any(Volatility::Immutable));

#[derive(Debug, PartialEq, Eq, Hash)]
struct Sorted;

impl ScalarUDFImpl for Sorted {
    fn name(&self) -> &str {
        "gathered_in_order"
    }

    fn signature(&self) -> &Signature {
        &ANY
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        if let [DataType::List(row), directions @ ..] = arguments
            && let DataType::Struct(fields) = row.data_type()
            && let [value, keys @ ..] = &fields[..]
            && directions.len() == 2 * keys.len()
        {
            return Ok(DataType::new_list(value.data_type().clone(), true));
        }
        plan_err!("{} takes a list of rows, and two flags for each key", self.name())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let lists = call.args[0].to_array(call.number_rows)?;
        let lists = as_list_array(&lists)?;
        let elements = elements(lists);
        let rows = as_struct_array(&elements)?;
        let is_set = |flag: &ColumnarValue| matches!(flag, ColumnarValue::Scalar(ScalarValue::Boolean(Some(true))));
        let options = call.args[1..].iter().map(is_set).tuples();
        let keys = rows.columns()[1..].iter().zip(options).map(|(key, (descending, nulls_first))| SortColumn {
            values: Arc::clone(key),
            options: Some(SortOptions { descending, nulls_first }),
        });
        let order = LexicographicalComparator::try_new(&keys.collect_vec())?;

        let mut places: Vec<u32> = (0..rows.len() as u32).collect();
        // Stable, so that lists which are sorted by the same keys stay parallel where those tie.
        spans(lists).for_each(|span| places[span].sort_by(|a, b| order.compare(*a as usize, *b as usize)));
        let values = take(rows.column(0), &UInt32Array::from(places), None)?;
        let field = Arc::new(Field::new_list_field(values.data_type().clone(), true));
        let offsets = OffsetBuffer::from_lengths(lists.offsets().lengths());
        Ok(ColumnarValue::Array(Arc::new(ListArray::try_new(field, offsets, values, lists.nulls().cloned())?)))
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Joined;

impl ScalarUDFImpl for Joined {
    fn name(&self) -> &str {
        "gathered_as_text"
    }

    fn signature(&self) -> &Signature {
        &ANY
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        match arguments {
            [DataType::List(_), _] => Ok(DataType::LargeUtf8),
            _ => plan_err!("{} takes a list and a separator", self.name()),
        }
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let ColumnarValue::Scalar(separator) = &call.args[1] else {
            return plan_err!("the separator must be a constant");
        };
        let separator = separator.try_as_str().flatten().unwrap_or_default();
        let lists = call.args[0].to_array(call.number_rows)?;
        let lists = as_list_array(&lists)?;
        let texts = cast(&elements(lists), &DataType::Utf8View)?;
        let texts = texts.as_string_view();
        // No memory pool sees this buffer, so it must not double.
        let bytes = texts.lengths().map(|length| length as usize + separator.len()).sum();
        let mut joined = LargeStringBuilder::with_capacity(lists.len(), bytes);
        for (list, span) in spans(lists).enumerate() {
            let mut parts = span.filter(|at| texts.is_valid(*at)).map(|at| texts.value(at)).peekable();
            joined.append_option((lists.is_valid(list) && parts.peek().is_some()).then(|| parts.join(separator)));
        }
        Ok(ColumnarValue::Array(Arc::new(joined.finish())))
    }
}

/// Only those of these lists. They may be a slice of far more.
pub fn elements(lists: &ListArray) -> ArrayRef {
    let offsets = lists.value_offsets();
    lists.values().slice(offsets[0] as usize, (offsets[lists.len()] - offsets[0]) as usize)
}

/// Where each list lies in `elements`.
pub fn spans(lists: &ListArray) -> impl Iterator<Item = Range<usize>> {
    let offsets = lists.value_offsets();
    offsets.iter().map(|offset| (offset - offsets[0]) as usize).tuple_windows().map(|(start, end)| start..end)
}
