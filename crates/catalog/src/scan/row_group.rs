//! Decodes the row groups of one file into the columns of its table.

use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions, new_null_array};
use arrow::datatypes::SchemaRef;
use datafusion::error::DataFusionError;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

use super::conform::conform;
use super::fetch::Chunks;
use crate::error::{Result, corrupt, decoding, unsupported};
use crate::footer::{Footer, RowGroup, Source};
use crate::prune::Bounds;
use crate::schema::{TableColumn, field_id, schema_of};
use crate::split::DataFile;

pub struct OpenFile {
    pub footer: Arc<Footer>,
    pub data: Arc<DataFile>,
    columns: Arc<[TableColumn]>,
    /// For each of the columns.
    sources: Vec<Source>,
}

impl OpenFile {
    pub fn new(columns: Arc<[TableColumn]>, data: Arc<DataFile>, footer: Arc<Footer>) -> Result<Arc<Self>> {
        let has_ids = footer.fields().iter().any(|field| field_id(field).is_some());
        if !has_ids && columns.iter().any(|column| column.identity.names.is_none()) {
            let remedy = "set the table property schema.name-mapping.default";
            return Err(unsupported(format!(
                "{} has no Iceberg field ids to find its columns by; {remedy}",
                footer.file
            )));
        }
        let sources = columns.iter().map(|column| footer.source(&data, column)).collect();
        Ok(Arc::new(Self { footer, data, columns, sources }))
    }

    pub fn bounds(&self, column: usize) -> Bounds {
        self.footer.bounds(&self.data, &self.columns[column])
    }

    /// In the order of the file.
    pub fn stored_fields(&self) -> Vec<usize> {
        let stored = |source: &Source| if let Source::Stored(field) = source { Some(*field) } else { None };
        let mut fields: Vec<_> = self.sources.iter().filter_map(stored).collect();
        fields.sort_unstable();
        fields
    }

    pub fn decode(
        self: Arc<Self>,
        row_group: RowGroup,
        chunks: Chunks,
        batch_rows: usize,
    ) -> impl Iterator<Item = Result<RecordBatch>> {
        let (fields, schema) = (self.stored_fields(), schema_of(self.columns.iter()));
        let mut reader = decoding(&self.footer.file, || {
            ParquetRecordBatchReaderBuilder::new_with_metadata(chunks, self.footer.reader.clone())
                .with_row_groups(vec![row_group.index])
                .with_projection(ProjectionMask::roots(self.footer.reader.parquet_schema(), fields.clone()))
                .with_batch_size(batch_rows)
                .build()
        });
        (0..row_group.rows).step_by(batch_rows).map(move |start| {
            let (file, rows) = (&self.footer.file, (row_group.rows - start).min(batch_rows as u64) as usize);
            let reader = reader.as_mut().map_err(|error| error.clone())?;
            let stored = decoding(file, || reader.next().transpose())?.filter(|batch| batch.num_rows() == rows);
            let stored = stored.ok_or_else(|| corrupt(file, "a row group has fewer rows than the footer says"))?;
            decoding(file, || self.assemble(&stored, &fields, &schema))
        })
    }

    fn assemble(
        &self,
        stored: &RecordBatch,
        fields: &[usize],
        schema: &SchemaRef,
    ) -> Result<RecordBatch, DataFusionError> {
        let rows = stored.num_rows();
        let array = |(source, column): (&Source, &TableColumn)| match source {
            Source::Stored(field) => {
                let array = stored.column(fields.partition_point(|other| other < field));
                Ok(conform(array, column.field.data_type(), &column.identity)?)
            }
            Source::Constant(value) if value.is_null() => Ok(new_null_array(column.field.data_type(), rows)),
            Source::Constant(value) => value.to_array_of_size(rows),
        };
        let arrays = self.sources.iter().zip(self.columns.iter()).map(array).collect::<Result<_, _>>()?;
        Ok(RecordBatch::try_new_with_options(
            schema.clone(),
            arrays,
            &RecordBatchOptions::new().with_row_count(Some(rows)),
        )?)
    }
}
