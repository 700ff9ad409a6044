//! `UNLOAD`: a write whose files go to a folder that the statement names, and to no table.
//!
//! It runs as an `INSERT` does, and the query's log decides which attempts have won. But no manifest tells a reader of the
//! folder which files count. So workers *stage* theirs under names that readers pass over, and the commit gives the winners'
//! files their public names. See journal/unload.md.
//!
//! ```text
//! place/_holdfast-<token>/_<attempt>_<number>.staged    any attempt's, until the query has ended
//! place/<hash>-00000.csv                                the winners', in the order of their rows
//! place/_SUCCESS                                        last, with the token and the count
//! ```

mod commit;
mod folder;

use std::path::Path;

use async_trait::async_trait;
use holdfast_connector::{ColumnDefinition, Layout, Request, TableDefinition, Unload};
use holdfast_functions::Type;
use holdfast_metastore::places::{on_disk, path_of};
use holdfast_plan::write::{Compression, UnloadFormat};
use holdfast_tables::error::Result;
use holdfast_tables::storage::parse_address;
use serde::{Deserialize, Serialize};

use super::definition::{Shape, invalid};
use super::layout::{self, Rows};
use super::{Intent, Operation, Plan};
use crate::hive::folder_url;
use crate::metastore::{Definition, Metastore};
use crate::{Catalogs, Matters, TableName};

/// A bucket copies each file in one request, which must not take long.
const FILE_BYTES: u64 = 128 << 20;
/// The longest name on Linux's file systems.
const NAME_BYTES: usize = 255;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Export {
    /// The URL of a folder, without a slash at its end.
    pub place: String,
    /// Of the public names, such as `csv.gz`.
    extension: String,
}

impl Catalogs {
    /// `matters` says which tables the user may not add files to.
    pub async fn plan_unload(&self, unload: Unload, matters: Matters<'_>) -> Result<Plan> {
        let place = folder_url(&unload.place, "the place of an UNLOAD")?.trim_end_matches('/').to_owned();
        let (folder, nameless) = (parse_address(&place)?, TableName::new("", "", ""));
        if folder.has_empty_segment() {
            return Err(invalid("the place of an UNLOAD must not have two slashes in a row"));
        }
        if path_of(&folder).is_some_and(|path| path.iter().any(|name| name.len() > NAME_BYTES)) {
            return Err(invalid(format!("{folder} is no folder, since it has a name of over {NAME_BYTES} bytes")));
        }
        self.check_may_name(&nameless, &folder, matters).await?;
        if folder::is_staged(&folder.path) {
            return Err(invalid(format!("{folder} is where an UNLOAD stages its files")));
        }
        let (catalogs, own) = (self.clone(), folder.clone());
        let look = move || {
            let has_file_in_way = path_of(&own).is_some_and(|path| path.ancestors().any(is_in_way));
            Ok((has_file_in_way, catalogs.open_folder_above(&own)))
        };
        let (has_file_in_way, landmark) = on_disk(look).await?;
        if has_file_in_way {
            return Err(invalid(format!("{folder} is no folder, and cannot become one")));
        }
        let export = Export { place, extension: extension(&unload) };
        export.check_empty(self.storage()).await?;

        let mut layout = layout_of(&unload)?;
        let intent = Intent::new(&nameless, &Request::Unload(unload), None);
        layout.spec.folder = export.staging(&intent);
        layout.spec.landmark = landmark.map(|path| path.to_string_lossy().into_owned());
        Ok(Plan { intent: Intent { operation: Operation::Unload(export), ..intent }, layout: Some(layout) })
    }
}

/// Whether no folder can be made at this path: it is a file, or a link that leads nowhere.
fn is_in_way(path: &Path) -> bool {
    path.symlink_metadata().is_ok() && !path.is_dir()
}

fn extension(unload: &Unload) -> String {
    let gz = if unload.compression == Compression::Gzip { ".gz" } else { "" };
    match unload.format {
        UnloadFormat::Parquet => "parquet".to_owned(),
        UnloadFormat::Csv { .. } => format!("csv{gz}"),
        UnloadFormat::Json { .. } => format!("json{gz}"),
    }
}

/// That of a table with the same columns, or for CSV and JSON with the texts that they are spelled as.
fn layout_of(unload: &Unload) -> Result<Layout> {
    let column = |(position, (name, ty)): (usize, &(String, Type))| {
        let (name, ty) = match &unload.format {
            // A column of bare NULLs needs some type.
            UnloadFormat::Parquet if *ty == Type::Unknown => (name.clone(), Type::VARCHAR),
            UnloadFormat::Parquet => (name.clone(), ty.clone()),
            UnloadFormat::Csv { .. } if ty.is_float() => (format!("_col{position}"), ty.clone()),
            _ => (format!("_col{position}"), Type::VARCHAR),
        };
        ColumnDefinition { name, ty, is_required: false, comment: None }
    };
    let columns = unload.columns.iter().enumerate().map(column).collect();
    let table = Shape::of(&TableDefinition { columns, ..TableDefinition::default() }, None)?.draft()?;
    let mut layout = layout::of(&table, Rows::New, "", None)?;
    layout.spec.metrics.clear();
    (layout.spec.compression, layout.spec.file_bytes) = (unload.compression, FILE_BYTES);
    layout.spec.unload = Some(unload.format.clone());
    Ok(layout)
}

/// The metastore of the catalog that carries out each `UNLOAD`.
#[derive(Debug)]
pub(crate) struct NoTables;

#[async_trait]
impl Metastore for NoTables {
    fn kind(&self) -> &'static str {
        "unload"
    }

    async fn schemas(&self) -> Result<Vec<String>> {
        Ok(Vec::new())
    }

    async fn table_names(&self, _schema: &str) -> Result<Vec<String>> {
        Ok(Vec::new())
    }

    async fn load(&self, _schema: &str, _name: &str) -> Result<Option<Definition>> {
        Ok(None)
    }
}
