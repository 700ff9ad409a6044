//! `DESCRIBE INPUT` and `DESCRIBE OUTPUT`, which JDBC sends for the metadata of a prepared statement.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use holdfast_net::User;
use holdfast_net::clock::wall_us;
use holdfast_protocol::{QueryContext, QueryError};

use super::Service;
use super::document::Document;
use super::types::Signature;
use crate::service::VisibleTables;

/// A parameter takes its type from its value, so before there is one it is unknown.
pub fn input(document: Document, parameters: usize) -> Result<Document, QueryError> {
    let positions = Arc::new(Int64Array::from_iter_values(0..parameters as i64));
    answer(document, [("Position", positions), ("Type", texts(std::iter::repeat_n("unknown", parameters)))])
}

pub async fn output(document: Document, service: &Service, user: &User, sql: String) -> Result<Document, QueryError> {
    let context = QueryContext {
        user: user.name.clone(),
        class: Default::default(),
        durability: service.settings.durability,
        page_rows: service.settings.page_rows,
        accepted_at_us: wall_us(),
        ..QueryContext::default()
    };
    let planning = &service.planning[context.class as usize];
    let (planner, user, sql_bytes) = (service.clone(), user.clone(), sql.len());
    let analysis = async move {
        let analyzed = holdfast_sql::analyze(&sql, &VisibleTables { service: &planner, user: &user }, &context).await?;
        Ok(analyzed.plan.schema().inner().clone())
    };
    let schema = planning.run(sql_bytes, analysis).await?;
    let (fields, blank) = (schema.fields(), texts(std::iter::repeat_n("", schema.fields().len())));
    let columns = [
        ("Column Name", texts(fields.iter().map(|field| field.name()))),
        ("Catalog", blank.clone()),
        ("Schema", blank.clone()),
        ("Table", blank),
        ("Type", texts(fields.iter().map(|field| Signature::of(field.data_type()).name()))),
    ];
    answer(document, columns)
}

fn texts(values: impl Iterator<Item = impl AsRef<str>>) -> ArrayRef {
    Arc::new(StringArray::from_iter_values(values))
}

fn answer<const N: usize>(document: Document, columns: [(&str, ArrayRef); N]) -> Result<Document, QueryError> {
    let batch = RecordBatch::try_from_iter(columns).expect("the columns are of one length");
    document.rows(&batch.schema(), &[batch])
}
