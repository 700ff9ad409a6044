//! What a file's own metadata says of it, whatever its format. A coordinator plans from this alone.

use std::any::Any;
use std::fmt::Debug;
use std::sync::Arc;

use arrow::datatypes::Fields;

use crate::error::{Result, internal};
use crate::file::{DataFile, Extent, Format, PinnedFile};
use crate::footer::Footers;
use crate::prune::Bounds;
use crate::schema::TableColumn;
use crate::text::TextFile;

/// The schema, the extents and the statistics of one version of one file. The methods with a default only refine those.
pub trait FileDescription: Any + Debug + Send + Sync {
    fn file(&self) -> &PinnedFile;

    fn format(&self) -> Format;

    /// The top-level fields as they are stored, with their ids if they have any.
    fn fields(&self) -> &Fields;

    /// The top-level fields as a table has them.
    fn table_fields(&self) -> Fields;

    /// In the order of the file. No row is in two of them, and every row is in one.
    fn extents(&self) -> Vec<Extent>;

    /// What is known of a column of the table in each extent, be it stored or one of the constants of `file`. Extents are
    /// skipped by this, so a bound that may be wrong must be given as unknown.
    fn bounds(&self, file: &DataFile, column: &TableColumn) -> Bounds;

    /// What it takes in a cache.
    fn memory_bytes(&self) -> usize;

    /// Whether the extents' counts of rows are certain, and not guessed from their sizes.
    fn has_exact_rows(&self) -> bool {
        false
    }

    /// Whether each bound is a value that its column has, so that it may answer `min` or `max`.
    fn has_exact_bounds(&self) -> bool {
        false
    }

    /// Whether every value that it may have in this column is sure to be read without an error.
    fn reads_every_value(&self, _column: &TableColumn) -> bool {
        false
    }

    /// For the planner's estimates. `None` if the file does not store the column, or says nothing of it.
    fn sample(&self, _column: &TableColumn) -> Option<ColumnSample> {
        None
    }

    /// Whether `table_fields` are sure to be the same. A format may have a quicker way than making them.
    fn has_schema_of(&self, other: &dyn FileDescription) -> bool {
        self.table_fields() == other.table_fields()
    }

    /// The name and version of the program that wrote the file, as it gives them.
    fn writer(&self) -> &str {
        ""
    }

    /// One of the values that its writer has added.
    fn property(&self, _key: &str) -> Option<&str> {
        None
    }
}

/// Guesses about one column, in one extent.
#[derive(Clone, Copy, Debug)]
pub struct ColumnSample {
    pub rows: f64,
    /// The rows in which it is not NULL.
    pub values: f64,
    pub distinct: Option<f64>,
    /// Of all its values, without any encoding or compression.
    pub plain_bytes: f64,
}

/// Reads the description of a file whose table says which format it has.
pub async fn describe(file: &DataFile, footers: &Footers) -> Result<Arc<dyn FileDescription>> {
    match &file.format {
        Format::Parquet => Ok(footers.get(&file.pinned).await?),
        Format::Text(format) => Ok(Arc::new(TextFile::new(file.pinned.clone(), format.clone(), None))),
        Format::SummaryRow | Format::Handle => Err(internal("only a file can be described")),
    }
}
