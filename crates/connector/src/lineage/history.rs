//! What a table format with field ids tells of a table's earlier schemas.

use holdfast_functions::Type;

pub trait SchemaHistory {
    /// The schemas that the table has had since the one with this id, oldest first. The last is always the current one.
    fn schemas_after(&self, id: Option<i32>) -> Box<dyn Iterator<Item = NumberedSchema<'_>> + '_>;

    /// The oldest snapshot that the current rows are known to descend from.
    fn oldest_rows(&self) -> Option<OldestRows<'_>>;
}

pub struct NumberedSchema<'a> {
    pub id: i32,
    pub fields: Vec<NumberedField<'a>>,
}

pub struct NumberedField<'a> {
    pub id: i32,
    pub name: &'a str,
    /// `None` if SQL has no such type.
    pub ty: Option<Type>,
    /// The fields of a row, the element of a list, or the key and the value of a map.
    pub fields: Vec<NumberedField<'a>>,
}

pub struct OldestRows<'a> {
    /// The name that the field with an id had then.
    pub name_of: Box<dyn Fn(i32) -> Option<&'a str> + 'a>,
    /// Whether that snapshot has written all rows anew, as `CREATE OR REPLACE` does.
    pub is_replacement: bool,
}
