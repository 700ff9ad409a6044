//! Turns a column as one file stores it into the column that the table has now.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, MapArray, StructArray, new_null_array};
use arrow::buffer::OffsetBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Fields};
use arrow::error::ArrowError;
use holdfast_functions::escaped_text::escaped;
use holdfast_tables::convert::{Conversion, cast_exactly};
use holdfast_tables::schema::Identity;

/// Struct fields are matched by identity at every depth. A cast would match them by name or position, and so give a
/// field that was dropped and added again its old values.
pub fn conform(
    array: &ArrayRef,
    target: &DataType,
    identity: &Identity,
    conversion: Conversion,
) -> Result<ArrayRef, ArrowError> {
    use DataType::*;
    Ok(match (array.data_type(), target, identity.children.as_slice()) {
        (Null, ..) => new_null_array(target, array.len()),
        // Such as those that stand for a column which the file lacks. Their fields have no ids.
        (Struct(_), Struct(_), _) if array.null_count() == array.len() => new_null_array(target, array.len()),
        (Binary | LargeBinary | BinaryView, Utf8 | Utf8View, _) => to_text(array, target)?,
        (Struct(_), Struct(fields), children) => {
            Arc::new(conform_struct(array.as_struct(), fields, children, conversion)?)
        }
        (List(_), List(item), [child]) => {
            let list = array.as_list::<i32>();
            let (offsets, used) = from_zero(list.offsets());
            let items = conform(&used(list.values()), item.data_type(), child, conversion)?;
            Arc::new(ListArray::try_new(item.clone(), offsets, items, list.nulls().cloned())?)
        }
        (Map(..), Map(entry, _), [child]) => {
            let (map, Struct(fields), [key, value]) = (array.as_map(), entry.data_type(), child.children.as_slice())
            else {
                return cast_exactly(array, target);
            };
            let (offsets, used) = from_zero(map.offsets());
            let keys = conform(&used(map.keys()), fields[0].data_type(), key, conversion)?;
            let values = conform(&used(map.values()), fields[1].data_type(), value, conversion)?;
            let entries = StructArray::try_new(fields.clone(), vec![keys, values], None)?;
            Arc::new(MapArray::try_new(entry.clone(), offsets, entries, map.nulls().cloned(), false)?)
        }
        _ => conversion.apply(array, target)?,
    })
}

/// Makes text of the type `target` from bytes.
fn to_text(bytes: &ArrayRef, target: &DataType) -> Result<ArrayRef, ArrowError> {
    let bytes = cast(bytes, &DataType::BinaryView)?;
    let escape = |_| bytes.as_binary_view().iter().map(|value| value.map(escaped)).collect();
    cast(&bytes.as_binary_view().clone().to_string_view().unwrap_or_else(escape), target)
}

/// A slice of a list or a map still has the elements of the whole. This gives its offsets as they are without the others,
/// and a function that cuts those off.
fn from_zero(offsets: &OffsetBuffer<i32>) -> (OffsetBuffer<i32>, impl Fn(&ArrayRef) -> ArrayRef) {
    let (first, end) = (offsets[0] as usize, offsets[offsets.len() - 1] as usize);
    let moved = if first == 0 { offsets.clone() } else { OffsetBuffer::from_lengths(offsets.lengths()) };
    (moved, move |elements: &ArrayRef| elements.slice(first, end - first))
}

fn conform_struct(
    stored: &StructArray,
    fields: &Fields,
    identities: &[Identity],
    conversion: Conversion,
) -> Result<StructArray, ArrowError> {
    if let Some(reason) = identities.iter().find_map(|identity| identity.ambiguity(stored.fields())) {
        return Err(ArrowError::SchemaError(reason));
    }
    let children = fields.iter().zip(identities).map(|(field, identity)| match identity.find(stored.fields()) {
        Some(position) => conform(stored.column(position), field.data_type(), identity, conversion),
        None => Ok(new_null_array(field.data_type(), stored.len())),
    });
    let children = children.collect::<Result<_, _>>()?;
    StructArray::try_new_with_length(fields.clone(), children, stored.nulls().cloned(), stored.len())
}
