//! Cuts an array loose from the buffers that it shares with rows that are not its own.
//!
//! A slice of views or of a dictionary still refers to every string of the original, and Arrow IPC writes them all.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, ListArray, RecordBatch, RecordBatchOptions, StructArray, UInt32Array, make_array,
};
use arrow::compute::take;
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use arrow_select::dictionary::garbage_collect_any_dictionary;
use holdfast_columns::{copy, long_text_bytes, own_texts};

pub fn compact(array: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    match array.data_type() {
        DataType::Utf8View => Ok(Arc::new(array.as_string_view().gc())),
        DataType::BinaryView => Ok(Arc::new(array.as_binary_view().gc())),
        DataType::Dictionary(..) => compact_children(&garbage_collect_any_dictionary(array.as_any_dictionary())?),
        nested if nested.is_nested() => compact_children(&all_rows(array)?),
        _ => Ok(array.clone()),
    }
}

/// Makes a batch fit to be kept: no column holds on to much more than its own rows. Also gives what keeping it takes,
/// with a string that rows share counted for each, as it is once they are written.
///
/// The sizes of such batches simply add up, so nobody has to find out which buffers they have in common.
pub fn without_slack(batch: &RecordBatch) -> Result<(RecordBatch, usize), ArrowError> {
    let (mut columns, mut bytes) = (Vec::with_capacity(batch.num_columns()), 0);
    for column in batch.columns() {
        let own = own_bytes(column);
        let kept = match own {
            Some(own) if column.get_buffer_memory_size() <= 2 * own + 256 => column.clone(),
            _ if column.data_type().is_nested() => compact(column)?,
            Some(_) if let Some(texts) = column.as_string_view_opt() => Arc::new(own_texts(texts)),
            Some(_) if *column.data_type() != DataType::BinaryView => copy(column)?,
            _ => compact(column)?,
        };
        bytes += kept.get_array_memory_size().max(own.unwrap_or(0));
        columns.push(kept);
    }
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    Ok((RecordBatch::try_new_with_options(batch.schema(), columns, &options)?, bytes))
}

/// What the rows of a column take by themselves. Unknown for dictionaries and the like.
pub(crate) fn own_bytes(column: &ArrayRef) -> Option<usize> {
    let views = column.len() * size_of::<u128>();
    match column.data_type() {
        DataType::Utf8View => Some(views + long_text_bytes(column.as_string_view().views())),
        DataType::BinaryView => Some(views + long_text_bytes(column.as_binary_view().views())),
        DataType::Struct(_) => column.as_struct().columns().iter().map(own_bytes).sum(),
        _ if let Some((offsets, elements)) = list_parts(column) => Some(size_of_val(offsets) + own_bytes(&elements)?),
        DataType::Dictionary(..) => None,
        nested if nested.is_nested() => None,
        _ => column.to_data().get_slice_memory_size().ok(),
    }
}

/// The offsets of a column of lists or maps, and the elements or entries from the first of those to the last.
pub(crate) fn list_parts(column: &ArrayRef) -> Option<(&[i32], ArrayRef)> {
    let (offsets, all): (_, &dyn Array) = match column.as_map_opt() {
        Some(maps) => (maps.value_offsets(), maps.entries()),
        None => column.as_list_opt().map(|lists| (lists.value_offsets(), lists.values().as_ref()))?,
    };
    Some((offsets, all.slice(offsets[0] as usize, (offsets[column.len()] - offsets[0]) as usize)))
}

fn all_rows(array: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    take(array, &UInt32Array::from_iter_values(0..array.len() as u32), None)
}

fn compact_children(array: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    // These two are built directly, since the general way checks every text again.
    if let Some((field, offsets, elements, nulls)) = array.as_list_opt().cloned().map(ListArray::into_parts) {
        return Ok(Arc::new(ListArray::try_new(field, offsets, compact(&elements)?, nulls)?));
    }
    if let Some((fields, columns, nulls)) = array.as_struct_opt().cloned().map(StructArray::into_parts) {
        let columns = columns.iter().map(compact).collect::<Result<_, _>>()?;
        return Ok(Arc::new(StructArray::try_new_with_length(fields, columns, nulls, array.len())?));
    }
    let data = array.to_data();
    let children = data.child_data().iter().map(|child| Ok(compact(&make_array(child.clone()))?.to_data()));
    let children = children.collect::<Result<_, ArrowError>>()?;
    Ok(make_array(data.into_builder().child_data(children).build()?))
}
