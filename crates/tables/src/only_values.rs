//! An array can hold other values than its own, beneath its NULLs or beyond its ends. This copies it without them.

use arrow::array::{ArrayData, MutableArrayData};
use arrow::datatypes::DataType;
use datafusion::common::Result;

/// Long strings stay in buffers that they share with others. Nothing reads those but by a row's view.
pub fn only_values(data: &ArrayData) -> Result<ArrayData> {
    // A slice of bits shares its last byte with the rows that follow.
    if data.nulls().is_none() && data.child_data().is_empty() && *data.data_type() != DataType::Boolean {
        return Ok(data.clone());
    }
    let mut copy = MutableArrayData::new(vec![data], true, data.len());
    let runs = data.nulls().map_or(vec![(0, data.len())], |nulls| nulls.valid_slices().collect());
    for (start, end) in runs {
        copy.try_extend_nulls(start - copy.len())?;
        copy.try_extend(0, start, end)?;
    }
    copy.try_extend_nulls(data.len() - copy.len())?;
    let copy = copy.freeze();
    if copy.child_data().is_empty() {
        return Ok(copy);
    }
    let children = copy.child_data().iter().map(only_values).collect::<Result<_>>()?;
    Ok(copy.into_builder().child_data(children).build()?)
}

#[test]
fn nothing_stays_beneath_a_null_or_beyond_an_end() {
    use arrow::array::{Array, AsArray, BooleanArray, ListArray, make_array};
    use arrow::compute::nullif;
    use arrow::datatypes::Int64Type;

    let lists = ListArray::from_iter_primitive::<Int64Type, _, _>([7, 1, 7, 2, 7].map(|it| Some([Some(it)])));
    let is_masked = BooleanArray::from(vec![false, true, false]);
    let only_values = |array: &dyn Array| {
        let masked = nullif(&array.slice(1, 3), &is_masked).unwrap();
        let copy = make_array(only_values(&masked.to_data()).unwrap());
        assert_eq!(&copy, &masked);
        copy
    };
    assert_eq!(only_values(&lists).as_list::<i32>().values().as_primitive::<Int64Type>().values(), &[1, 2]);
    assert_eq!(only_values(lists.values()).as_primitive::<Int64Type>().values(), &[1, 0, 2]);
}
