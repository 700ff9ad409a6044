//! Arrays of arrays as PostgreSQL and DataFusion see them: with dimensions, whose lengths the first elements give.

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use datafusion::common::Result;

use super::lists::Lists;
use crate::{Invocation, Registry};

pub fn register(registry: &mut Registry) {
    (registry.scalar("array_ndims", "How deeply arrays are nested.").extension()).kernel(
        "array(T) -> bigint",
        |call| {
            let levels = levels(call)?;
            call.collect(|row| Ok(levels[0].get(row).map(|_| levels.len() as i64)))
        },
    );
    (registry.scalar("array_dims", "The length of an array, of its first element, and so on; NULL if it is empty."))
        .extension()
        .kernel("array(T) -> array(bigint)", |call| {
            let levels = levels(call)?;
            call.collect(|row| Ok(Some(Vec::from_iter(lengths(&levels, row))).filter(|all| all.first() > Some(&0))))
        });
    registry.scalar("array_length", "").extension().kernel("array(T), bigint -> bigint", |call| {
        let (levels, wanted) = (levels(call)?, call.column::<i64>(1)?);
        let skipped = |row| usize::try_from(wanted.get(row)?).ok()?.checked_sub(1);
        call.collect(|row| Ok(skipped(row).and_then(|skipped| lengths(&levels, row).nth(skipped))))
    });
}

/// The first argument, its elements if they are arrays, and so on.
fn levels(call: &Invocation) -> Result<Vec<Lists>> {
    let (mut levels, mut values): (_, ArrayRef) = (Vec::new(), call.raw(0).clone());
    while let DataType::List(_) = values.data_type() {
        let lists = Lists::new(&values)?;
        values = lists.values.clone();
        levels.push(lists);
    }
    Ok(levels)
}

fn lengths(levels: &[Lists], row: usize) -> impl Iterator<Item = i64> {
    levels.iter().scan(Some(row), |first, lists| {
        let range = lists.get((*first)?)?;
        *first = range.clone().next().map(|index| index as usize);
        Some(range.len() as i64)
    })
}
