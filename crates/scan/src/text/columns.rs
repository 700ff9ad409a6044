//! Where each column of a scan comes from, in one file of text.

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, RecordBatchOptions};
use arrow::compute::{is_null, nullif};
use arrow::datatypes::{DataType, Fields, SchemaRef};
use datafusion::common::ScalarValue;
use holdfast_tables::error::{Result, internal};
use holdfast_tables::file::DataFile;
use holdfast_tables::schema::{MetadataColumn, TableColumn, schema_of};
use holdfast_tables::text::TextFormat;
use holdfast_text::Wanted;
use itertools::Itertools;

enum Origin {
    Constant(ScalarValue),
    /// The position of a column of the file, and then that of a field in each struct on the way to a subfield.
    Stored(Vec<usize>),
}

pub struct Columns {
    /// What is decoded, in the order of the file.
    pub wanted: Vec<Wanted>,
    origins: Vec<Origin>,
    schema: SchemaRef,
}

impl Columns {
    pub fn new(columns: &[TableColumn], file: &DataFile, format: &TextFormat) -> Result<Self> {
        let fields = format.fields();
        let origins: Vec<_> = columns.iter().map(|column| origin(column, file, &fields)).try_collect()?;
        let stored = origins.iter().filter_map(|origin| match origin {
            Origin::Stored(path) => Some(Wanted { position: path[0], is_whole: path.len() == 1 }),
            Origin::Constant(_) => None,
        });
        let wanted = stored.sorted_by_key(|it| (it.position, !it.is_whole)).dedup_by(|a, b| a.position == b.position);
        Ok(Self { wanted: wanted.collect(), origins, schema: schema_of(columns) })
    }

    /// `decoded` has an array for each of those that are wanted.
    pub fn assemble(&self, rows: usize, decoded: &[ArrayRef]) -> datafusion::common::Result<RecordBatch> {
        let field = |parent: ArrayRef, position: &usize| match parent.null_count() {
            0 => Ok(parent.as_struct().column(*position).clone()),
            _ => nullif(parent.as_struct().column(*position), &is_null(&parent)?),
        };
        let column = |origin: &Origin| match origin {
            Origin::Constant(value) => value.to_array_of_size(rows),
            Origin::Stored(path) => {
                let root = &decoded[self.wanted.partition_point(|wanted| wanted.position < path[0])];
                Ok(path[1..].iter().try_fold(root.clone(), field)?)
            }
        };
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        Ok(RecordBatch::try_new_with_options(
            self.schema.clone(),
            self.origins.iter().map(column).try_collect()?,
            &options,
        )?)
    }
}

fn origin(column: &TableColumn, file: &DataFile, fields: &Fields) -> Result<Origin> {
    Ok(Origin::Constant(match (column.metadata, file.constant(column)) {
        (Some(MetadataColumn::Path), _) => ScalarValue::Utf8View(Some(file.path().into())),
        (Some(MetadataColumn::FileSize), _) => (file.pinned.size as i64).into(),
        (Some(MetadataColumn::FileModifiedTime), _) => {
            ScalarValue::TimestampMillisecond(Some(file.pinned.listed_version()?.1), Some("UTC".into()))
        }
        (Some(other), _) => return Err(internal(format!("a file of text has no {}", other.name()))),
        (None, Some(value)) if column.parents.is_empty() => value.clone(),
        (None, None) if let Some(path) = path_to(column, fields) => return Ok(Origin::Stored(path)),
        (None, _) => column.default.clone(),
    }))
}

fn path_to(column: &TableColumn, fields: &Fields) -> Option<Vec<usize>> {
    let mut within = Some(fields);
    let steps = column.parents.iter().chain([&column.identity]).map(|identity| {
        let (fields, position) = (within?, identity.find(within?)?);
        within = if let DataType::Struct(fields) = fields[position].data_type() { Some(fields) } else { None };
        Some(position)
    });
    steps.collect()
}
