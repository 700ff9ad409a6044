//! Arrays, maps and rows.
//!
//! Nearly every function here first works out from offsets which elements make up each result, and then copies them
//! all with one `take`. So it is written once for every type of element.

mod arithmetic;
mod arrays;
mod cast;
mod compare;
mod dimensions;
mod extensions;
mod generate;
mod higher_order;
mod keys;
pub mod lists;
mod maps;
mod matching;
mod order;
mod picking;
mod rows;
mod search;
mod sets;
mod vectors;

pub use cast::{can_cast, cast};
pub use compare::compare;
pub use keys::key;
pub use maps::checked_map;
pub use order::keys_for_max;
pub use rows::{as_field, field, fields_of, row, row_array};

use crate::Registry;

pub fn register(registry: &mut Registry) {
    arrays::register(registry);
    generate::register(registry);
    search::register(registry);
    sets::register(registry);
    order::register(registry);
    maps::register(registry);
    rows::register(registry);
    higher_order::register(registry);
    vectors::register(registry);
    extensions::register(registry);
    picking::register(registry);
    matching::register(registry);
    arithmetic::register(registry);
    dimensions::register(registry);
}
