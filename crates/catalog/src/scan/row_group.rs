//! Decodes the row groups of one file into the columns of its table.

use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::SchemaRef;
use datafusion::error::DataFusionError;
use datafusion::scalar::ScalarValue;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

use super::conform::conform;
use super::fetch::Chunks;
use crate::error::{Result, corrupt, decoding};
use crate::footer::{Footer, RowGroup};
use crate::plan::ScanSpec;
use crate::prune::Bounds;
use crate::split::DataFile;

enum Source {
    /// A top-level field of the file.
    Stored(usize),
    Constant(ScalarValue),
    Absent,
}

pub struct OpenFile {
    pub footer: Arc<Footer>,
    spec: Arc<ScanSpec>,
    /// For each of the spec's columns.
    sources: Vec<Source>,
}

impl OpenFile {
    pub fn new(spec: Arc<ScanSpec>, file: &DataFile, footer: Arc<Footer>) -> Self {
        let source = |position: usize| match file.constants.iter().find(|constant| constant.column == position) {
            Some(constant) => Source::Constant(constant.value.clone()),
            None => spec.columns[position].identity.find(footer.fields()).map_or(Source::Absent, Source::Stored),
        };
        Self { sources: (0..spec.columns.len()).map(source).collect(), footer, spec }
    }

    pub fn bounds(&self, column: usize) -> Bounds {
        match &self.sources[column] {
            Source::Constant(value) => Bounds::constant(value, self.footer.row_counts()),
            Source::Stored(_) | Source::Absent => self.footer.bounds(&self.spec.columns[column]),
        }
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
        schema: SchemaRef,
        batch_rows: usize,
    ) -> impl Iterator<Item = Result<RecordBatch>> {
        let fields = self.stored_fields();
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
        let array = |(source, column): (&Source, &crate::schema::TableColumn)| match source {
            Source::Stored(field) => {
                let array = stored.column(fields.partition_point(|other| other < field));
                Ok(conform(array, column.field.data_type(), &column.identity)?)
            }
            Source::Constant(value) => value.to_array_of_size(rows),
            Source::Absent => Ok(arrow::array::new_null_array(column.field.data_type(), rows)),
        };
        let arrays = self.sources.iter().zip(&self.spec.columns).map(array).collect::<Result<_, _>>()?;
        Ok(RecordBatch::try_new_with_options(
            schema.clone(),
            arrays,
            &RecordBatchOptions::new().with_row_count(Some(rows)),
        )?)
    }
}
