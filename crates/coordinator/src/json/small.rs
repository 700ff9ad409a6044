//! Small pages are encoded on the thread of their request.

use bytes::Bytes;
use holdfast_protocol::{Column, QueryError};
use holdfast_shuffle::Page;

use super::in_background;

/// A page of up to this many values is encoded in less time than it takes to hand it to another thread and back.
const VALUES_ENCODED_IN_PLACE: u64 = 2000;
const BYTES_ENCODED_IN_PLACE: usize = 64 << 10;

/// A nested value may be far larger as JSON: NULLs take no bytes as Arrow, and each row repeats its fields' names.
pub fn is_small_as_json(page: &Page, columns: &[Column]) -> bool {
    let is_nested = |column: &Column| ["array(", "map(", "row("].iter().any(|it| column.sql_type.starts_with(it));
    page.rows * columns.len() as u64 <= VALUES_ENCODED_IN_PLACE
        && page.ipc.len() <= BYTES_ENCODED_IN_PLACE
        && !columns.iter().any(is_nested)
}

pub async fn in_background_unless(
    is_small: bool,
    user: &str,
    encode: impl FnOnce() -> Result<Bytes, QueryError> + Send + 'static,
) -> Result<Bytes, QueryError> {
    if is_small { encode() } else { in_background(user, encode).await }
}

#[test]
fn no_nested_value_is_encoded_in_place() {
    let page = Page::empty(&arrow::datatypes::Schema::empty()).unwrap();
    let is_small = |ty: &str| is_small_as_json(&page, &[Column { name: "x".into(), sql_type: ty.into() }]);
    assert!(is_small("decimal(15,2)") && !is_small("array(array(unknown))"));
}
