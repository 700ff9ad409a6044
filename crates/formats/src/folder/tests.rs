//! A folder of files in a format that only this module knows.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Fields};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{binary, col, lit};
use holdfast_connector::ExactStatistic;
use holdfast_connector::snapshot::Snapshot;
use holdfast_tables::description::FileDescription;
use holdfast_tables::file::{DataFile, Extent, Format, PinnedFile, Version};
use holdfast_tables::prune::{Bounds, Pruner};
use holdfast_tables::schema::{TableColumn, schema_of};

use super::FolderSnapshot;

/// Each extent has ten bytes, and about ten rows. Its one column has only the numbers of those bytes.
#[derive(Debug)]
struct Counting {
    file: PinnedFile,
    fields: Fields,
}

impl FileDescription for Counting {
    fn file(&self) -> &PinnedFile {
        &self.file
    }

    fn format(&self) -> Format {
        Format::Handle
    }

    fn fields(&self) -> &Fields {
        &self.fields
    }

    fn table_fields(&self) -> Fields {
        self.fields.clone()
    }

    fn extents(&self) -> Vec<Extent> {
        (0..self.file.size).step_by(10).map(|start| Extent { bytes: start..start + 10, rows: 10 }).collect()
    }

    fn bounds(&self, file: &DataFile, column: &TableColumn) -> Bounds {
        let of_extent = |Extent { bytes, .. }| match file.constant(column) {
            Some(value) => (Some(value.clone()), Some(value.clone()), Some(0)),
            None => (Some((bytes.start as i64).into()), Some((bytes.end as i64 - 1).into()), Some(0)),
        };
        Bounds::from_scalars(column.field.data_type(), self.extents().into_iter().map(of_extent).collect())
    }

    fn memory_bytes(&self) -> usize {
        size_of::<Self>()
    }
}

fn folder() -> FolderSnapshot {
    let file = |(path, size)| {
        let version = Version::ETag("a".into(), 0);
        let file = PinnedFile { url: format!("s3://lake/t/{path}"), size, version, grant: None };
        Arc::new(Counting { file, fields: vec![Field::new("n", DataType::Int64, false)].into() }) as _
    };
    FolderSnapshot::new("s3://lake/t/", [("kind=a/0", 40), ("kind=a/1", 20), ("kind=b/0", 40)].map(file).into())
        .unwrap()
}

#[test]
fn any_format_gets_partitions_estimates_and_pruning_from_its_description() {
    let folder = folder();
    assert_eq!(Vec::from_iter(folder.columns().iter().map(|it| it.field.name())), ["n", "kind"]);
    assert_eq!(folder.statistics().num_rows.get_value(), Some(&100));

    let schema = schema_of(folder.columns());
    let filter = |name, operator, value| binary(col(name, &schema).unwrap(), operator, lit(value), &schema).unwrap();
    let kind = ScalarValue::from("a").cast_to(schema.field(1).data_type()).unwrap();
    let filters = [filter("n", Operator::Gt, ScalarValue::from(25_i64)), filter("kind", Operator::Eq, kind)];
    let [split] = &folder.splits(&[0, 1], &Pruner::new(&schema, &filters)).splits[..] else {
        panic!("one file passes")
    };
    assert_eq!((split.file.path(), split.file.format.clone()), ("s3://lake/t/kind=a/0", Format::Handle));
    assert_eq!(Vec::from_iter(split.extents.iter().map(|it| it.bytes.clone())), [20..30, 30..40]);
}

#[test]
fn no_query_is_answered_from_figures_that_a_format_does_not_call_exact() {
    for statistic in [ExactStatistic::Rows, ExactStatistic::NonNulls(0), ExactStatistic::Max(0)] {
        assert_eq!(folder().exact_statistic(statistic), None);
    }
}
