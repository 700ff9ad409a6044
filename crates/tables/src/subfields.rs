//! Subfields: the fields of a struct column, at any depth but not within a list or a map, read as columns of their own.
//!
//! A subfield has one value for each row, which is NULL wherever a struct around it is. A file numbers its subfields after
//! its top-level fields, so fetching, caching and skipping treat the two alike.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::{is_null, nullif};
use arrow::datatypes::{DataType, Field, FieldRef, Fields};
use arrow::error::ArrowError;

use crate::leaves::leaf_types;
use crate::schema::{Identity, TableColumn, null};

/// A top-level field or a subfield of a file.
#[derive(Clone, Debug)]
pub struct StoredField {
    /// Its name, and the type that it is decoded as.
    pub decoded: FieldRef,
    /// The Parquet columns that store it.
    pub leaves: Range<usize>,
    /// How many structs are around it.
    depth: usize,
    /// The number of a struct's first field, which the others follow.
    pub(crate) first_child: usize,
}

impl StoredField {
    /// Lists a file's top-level fields, and then their subfields.
    pub(crate) fn all(fields: &Fields) -> Vec<Self> {
        let (mut all, mut next) = (Self::siblings(fields, 0, 0), 0);
        while let Some(parent) = all.get(next) {
            if let DataType::Struct(fields) = parent.decoded.data_type() {
                let children = Self::siblings(fields, parent.leaves.start, parent.depth + 1);
                all[next].first_child = all.len();
                all.extend(children);
            }
            next += 1;
        }
        all
    }

    fn siblings(fields: &Fields, mut next_leaf: usize, depth: usize) -> Vec<Self> {
        let describe = |field: &FieldRef| {
            let first_leaf = next_leaf;
            next_leaf += leaf_types(std::slice::from_ref(field)).len();
            Self { decoded: field.clone(), leaves: first_leaf..next_leaf, depth, first_child: 0 }
        };
        fields.iter().map(describe).collect()
    }

    pub fn data_type(&self) -> &DataType {
        self.decoded.data_type()
    }

    /// Takes the field's values out of its top-level field, of which only `leaves` have been decoded.
    pub fn values_in(&self, root: &ArrayRef) -> Result<ArrayRef, ArrowError> {
        (0..self.depth).try_fold(root.clone(), |parent, _| only_field(&parent))
    }
}

/// The values of a struct's only field, with a NULL wherever the struct is NULL.
pub fn only_field(parent: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let field = parent.as_struct().column(0);
    if parent.null_count() == 0 || field.data_type().is_null() {
        return Ok(field.clone());
    }
    nullif(field, &is_null(parent)?)
}

impl TableColumn {
    /// Describes a subfield as a column. `path` has its position in each struct, from the outermost on.
    ///
    /// `None` if there is no such field, or if this column has a default, which only the whole column can be given.
    pub fn subfield(&self, path: &[usize]) -> Option<Self> {
        let (mut field, mut identity) = (&self.field, &self.identity);
        let (mut name, mut parents) = (field.name().clone(), self.parents.clone());
        for &position in path {
            let DataType::Struct(fields) = field.data_type() else { return None };
            parents.push(Identity { names: identity.names.clone(), children: Vec::new(), ..*identity });
            (field, identity) = (fields.get(position)?, identity.children.get(position)?);
            name = format!("{name}.{}", field.name());
        }
        self.default.is_null().then(|| Self {
            field: Field::new(name, field.data_type().clone(), true),
            identity: identity.clone(),
            parents,
            default: null(field.data_type()),
            ..*self
        })
    }
}
