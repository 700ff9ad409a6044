//! About how many bytes values take once they are copied, for kernels that must know before they copy.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::DataType;

const VIEW_BYTES: usize = 16;
/// No element counts for less, since each also needs an index while it is picked.
const LEAST_BYTES: usize = 4;

pub fn total_bytes(array: &ArrayRef) -> usize {
    bytes_of_rows(array).iter().sum()
}

pub fn bytes_of_rows(array: &ArrayRef) -> Vec<usize> {
    // A view begins with its length.
    let of_views = |views: &[u128]| views.iter().map(|&view| VIEW_BYTES + view as u32 as usize).collect();
    match array.data_type() {
        DataType::Utf8View => of_views(array.as_string_view().views()),
        DataType::BinaryView => of_views(array.as_binary_view().views()),
        DataType::List(_) => of_lists(array.as_list::<i32>().values().as_ref(), array.as_list().offsets()),
        DataType::Map(..) => of_lists(array.as_map().entries(), array.as_map().offsets()),
        DataType::Struct(_) => {
            let mut totals = vec![0; array.len()];
            for field in array.as_struct().columns() {
                totals.iter_mut().zip(bytes_of_rows(field)).for_each(|(total, bytes)| *total += bytes);
            }
            totals
        }
        DataType::FixedSizeBinary(width) => vec![*width as usize; array.len()],
        other => vec![other.primitive_width().unwrap_or(0).max(LEAST_BYTES); array.len()],
    }
}

fn of_lists(values: &dyn Array, offsets: &OffsetBuffer<i32>) -> Vec<usize> {
    let (start, end) = (offsets[0] as usize, offsets[offsets.len() - 1] as usize);
    let mut elements = bytes_of_rows(&values.slice(start, end - start)).into_iter();
    offsets.lengths().map(|length| LEAST_BYTES + elements.by_ref().take(length).sum::<usize>()).collect()
}
