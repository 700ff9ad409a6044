//! The position delete file of one data file, for tables of format version 2.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use arrow::array::{Int64Array, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::{Result, ScalarValue};
use holdfast_iceberg::{DELETED_PATH, DELETED_POSITION};
use holdfast_plan::write::DeleteForm;
use holdfast_protocol::keys;
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;

use crate::checksums::ChecksummedWriter;
use crate::deletes::FileDeletes;
use crate::file::{Files, properties};

const BATCH_ROWS: u64 = 8192;

static SCHEMA: LazyLock<SchemaRef> = LazyLock::new(|| {
    let fields = [(DELETED_PATH, "file_path", DataType::Utf8View), (DELETED_POSITION, "pos", DataType::Int64)];
    Arc::new(Schema::new(Vec::from(fields.map(|(id, name, data_type)| {
        let id = HashMap::from([(PARQUET_FIELD_ID_META_KEY.to_owned(), id.to_string())]);
        Field::new(name, data_type, false).with_metadata(id)
    }))))
});

pub async fn write(deletes: &FileDeletes, files: &mut Files) -> Result<()> {
    let (mut object, spec) = (files.begin_object(keys::data_file).await?, &files.destination.spec);
    let properties =
        properties(spec, &object).into_builder().set_column_dictionary_enabled("pos".into(), false).build();
    let mut parquet = ChecksummedWriter::new(&SCHEMA, properties, spec.row_group_bytes as usize)?;
    let (count, mut positions) = (deletes.positions.len(), deletes.positions.iter().map(|position| position as i64));
    let paths = ScalarValue::Utf8View(Some(deletes.path.clone())).to_array_of_size(count.min(BATCH_ROWS) as usize)?;
    for _ in 0..count.div_ceil(BATCH_ROWS) {
        let some = Int64Array::from_iter_values(positions.by_ref().take(paths.len()));
        parquet.write(&RecordBatch::try_new(SCHEMA.clone(), vec![paths.slice(0, some.len()), Arc::new(some)])?)?;
        object.send(parquet.take_bytes()).await?;
        tokio::task::coop::consume_budget().await;
    }
    parquet.finish()?;
    object.send(parquet.take_bytes()).await?;
    files.record([deletes.describe(object.name.clone(), parquet.size() as u64, DeleteForm::Positions)]);
    files.finish_object(object).await
}
