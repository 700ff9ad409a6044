//! Views, stored as Iceberg specifies them and with the properties that Trino adds, so that either engine reads the other's.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_tables::error::{Result, corrupt, internal, unsupported};
use iceberg::spec::Schema;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::iceberg::sql_types::to_sql;
use crate::{Alteration, ColumnChange, View};

const DIALECT: &str = "trino";
pub const OWNER: &str = "trino.run-as-owner";
pub const COMMENT: &str = "comment";
const MAY_LOSE_DIALECTS: &str = "replace.drop-dialect.allowed";
const HISTORY_SIZE: &str = "version.history.num-entries";
const DEFAULT_HISTORY_SIZE: usize = 10;
const TOKEN: &str = "holdfast.token";
/// The property that has the token of the latest `COMMENT ON`.
pub const COMMENTED_BY: &str = "holdfast.commented-by";
/// In the summary of a version that a comment has copied from another: the owner of that one, and the id that it asked for.
const COMMENTED_OWNER: &str = "holdfast.commented-owner";
const INTENDED_ID: &str = "holdfast.intended-id";
/// In the summary of a [guard](ViewMetadata::guard): the id of the version that it copies.
const SUPERSEDES: &str = "holdfast.supersedes";

/// A `COMMENT ON` a view, or on one of its columns.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ViewComment {
    pub column: Option<String>,
    pub text: Option<String>,
}

impl ViewComment {
    pub fn of<T>(alteration: Alteration<T>) -> Result<Self> {
        match alteration {
            Alteration::Comment(text) => Ok(Self { column: None, text }),
            Alteration::Column { path, change: ColumnChange::Comment(text), .. } => {
                Ok(Self { column: Some(path.join(".")), text })
            }
            _ => Err(unsupported("only the name and the comments of a view can be altered")),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) struct ViewMetadata {
    pub view_uuid: String,
    format_version: u8,
    pub location: String,
    current_version_id: i32,
    pub versions: Vec<Version>,
    version_log: Vec<Value>,
    #[serde(deserialize_with = "crate::iceberg::parse::schemas")]
    pub schemas: Vec<Schema>,
    #[serde(default)]
    pub properties: HashMap<String, String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) struct Version {
    pub version_id: i32,
    pub schema_id: i32,
    timestamp_ms: i64,
    #[serde(default)]
    summary: HashMap<String, String>,
    representations: Vec<Value>,
    #[serde(skip_serializing_if = "Option::is_none")]
    default_catalog: Option<String>,
    default_namespace: Vec<String>,
}

impl ViewMetadata {
    /// It has one version. A new view's location is for its catalog to fill in.
    pub fn new(view: &View, schema: Schema, token: &str, replaced: Option<&Self>) -> Self {
        let version = Version {
            version_id: replaced.map_or(1, Self::next_version_id),
            schema_id: schema.schema_id(),
            timestamp_ms: chrono::Utc::now().timestamp_millis(),
            summary: [("engine-name".into(), "holdfast".into()), (TOKEN.into(), token.into())].into(),
            representations: vec![json!({"type": "sql", "sql": view.sql, "dialect": DIALECT})],
            default_catalog: view.catalog.clone(),
            default_namespace: view.schema.iter().flat_map(|schema| schema.split('.')).map(str::to_owned).collect(),
        };
        let stamp = Some(token.to_owned());
        let properties = [(OWNER, &view.owner), (COMMENT, &view.comment), (TOKEN, &stamp)].into_iter();
        let uuid = [0..8, 8..12, 12..16, 16..20, 20..32].map(|digits| &token[digits]).join("-");
        Self {
            view_uuid: replaced.map_or(uuid, |old| old.view_uuid.clone()),
            format_version: 1,
            location: replaced.map(|old| old.location.clone()).unwrap_or_default(),
            current_version_id: version.version_id,
            version_log: vec![json!({"timestamp-ms": version.timestamp_ms, "version-id": version.version_id})],
            versions: vec![version],
            schemas: vec![schema],
            properties: properties.filter_map(|(key, value)| Some((key.to_owned(), value.clone()?))).collect(),
        }
    }

    /// A server may make up a first version's summary by itself, and a later version replaces the property.
    pub fn has_version_by(&self, token: &str) -> bool {
        let mut places = self.versions.iter().map(|version| &version.summary).chain([&self.properties]);
        places.any(|place| [TOKEN, COMMENTED_BY].iter().any(|key| place.get(*key).is_some_and(|it| it == token)))
    }

    /// The view with this comment, and with the same query and owner. It has one version, which is new.
    pub fn commented(&self, ViewComment { column, text }: &ViewComment, token: &str) -> Result<Self> {
        let (version, schema) = self.current(&self.location)?;
        let (mut version, mut view, mut fields) = (version.clone(), self.clone(), schema.as_struct().fields().to_vec());
        match (column, text) {
            (None, None) => _ = view.properties.remove(COMMENT),
            (None, Some(text)) => _ = view.properties.insert(COMMENT.into(), text.clone()),
            (Some(name), _) => {
                let missing = || QueryError::new(ErrorCode::ColumnNotFound, format!("column '{name}' does not exist"));
                let field = fields.iter_mut().find(|it| it.name.to_lowercase() == *name).ok_or_else(missing)?;
                Arc::make_mut(field).doc = text.clone();
            }
        }
        view.schemas =
            vec![Schema::builder().with_schema_id(version.schema_id).with_fields(fields).build().map_err(internal)?];
        (version.version_id, version.timestamp_ms) = (self.next_version_id(), chrono::Utc::now().timestamp_millis());
        version.summary.remove(SUPERSEDES);
        version.summary.insert(COMMENTED_BY.into(), token.into());
        version.summary.insert(COMMENTED_OWNER.into(), self.properties.get(OWNER).cloned().unwrap_or_default());
        version.summary.insert(INTENDED_ID.into(), version.version_id.to_string());
        view.properties.insert(COMMENTED_BY.into(), token.into());
        let version_log = vec![json!({"timestamp-ms": version.timestamp_ms, "version-id": version.version_id})];
        Ok(Self { current_version_id: version.version_id, version_log, versions: vec![version], ..view })
    }

    /// The id of the oldest version that has no *guard*, and its guard: a copy that is the same whoever makes it, and that
    /// the next change adds to the view's history without making it current.
    ///
    /// Other engines only add later versions, so two changes choose the same unless it has been guarded or has expired in
    /// between. A few changes after the history has filled, it is the version that the next change of any engine expires.
    pub fn guard(&self) -> Option<(i32, Version)> {
        let guarded = HashSet::<_>::from_iter(self.versions.iter().filter_map(|it| it.summary.get(SUPERSEDES)));
        let unguarded = self.versions.iter().filter(|it| !guarded.contains(&it.version_id.to_string()));
        let oldest = unguarded.min_by_key(|it| it.version_id)?;
        let guard = Version {
            version_id: self.next_version_id() + 1,
            timestamp_ms: chrono::Utc::now().timestamp_millis(),
            summary: [(SUPERSEDES.into(), oldest.version_id.to_string())].into(),
            ..oldest.clone()
        };
        Some((oldest.version_id, guard))
    }

    /// Whether the current version stays in the history if a guard alone is added. Some servers expire the oldest, whichever it is.
    pub fn has_room_for_guard(&self) -> bool {
        let size = self.properties.get(HISTORY_SIZE).map_or(DEFAULT_HISTORY_SIZE, |it| it.parse().unwrap_or(0));
        self.versions.iter().filter(|it| it.version_id >= self.current_version_id).count() < size
    }

    /// The versions that are no guards.
    fn definitions(&self) -> impl Iterator<Item = &Version> {
        self.versions.iter().filter(|it| !it.summary.contains_key(SUPERSEDES))
    }

    fn next_version_id(&self) -> i32 {
        self.versions.iter().map(|it| it.version_id).max().unwrap_or(0) + 1
    }

    /// A comment that arrives late makes the version current that has taken its id. If several came before it, that is
    /// the first of them, while the view's owner is that of the last.
    fn version_in_force(&self) -> i32 {
        let intended = |it: &Version| it.summary.get(INTENDED_ID)?.parse().ok().filter(|id: &i32| *id != it.version_id);
        let newest_first = || self.definitions().sorted_by_key(|it| it.version_id).rev();
        match newest_first().next().and_then(intended) == Some(self.current_version_id) {
            true => {
                newest_first().find(|it| intended(it).is_none()).map_or(self.current_version_id, |it| it.version_id)
            }
            false => self.current_version_id,
        }
    }

    fn current(&self, name: &str) -> Result<(&Version, &Schema)> {
        let damaged = || corrupt(format!("the view {name}"), "its metadata lacks its current version");
        let id = self.version_in_force();
        let version = self.versions.iter().find(|it| it.version_id == id).ok_or_else(damaged)?;
        Ok((version, self.schemas.iter().find(|it| it.schema_id() == version.schema_id).ok_or_else(damaged)?))
    }

    /// Iceberg's servers refuse a version that lacks a dialect of the current one, unless the view allows that.
    pub fn check_no_dialect_is_lost(&self, name: &str) -> Result<()> {
        let current = self.versions.iter().filter(|it| it.version_id == self.current_version_id);
        let mut dialects = current.flat_map(|it| &it.representations).filter_map(|it| it["dialect"].as_str());
        let may_lose = self.properties.get(MAY_LOSE_DIALECTS).is_some_and(|it| it.eq_ignore_ascii_case("true"));
        match dialects.find(|it| !may_lose && !it.eq_ignore_ascii_case(DIALECT)) {
            Some(other) => {
                Err(unsupported(format!("replacing the view {name} would lose its SQL for {other}; drop it first")))
            }
            None => Ok(()),
        }
    }

    /// Another engine's SQL may parse as Trino's and mean something else, so it is never tried.
    pub fn view(&self, name: &str) -> Result<View> {
        let (version, schema) = self.current(name)?;
        let dialect = |it: &Value| it["dialect"].as_str().unwrap_or("another dialect").to_lowercase();
        let sql = version.representations.iter().find(|it| dialect(it) == DIALECT).and_then(|it| it["sql"].as_str());
        let sql = sql.ok_or_else(|| {
            let dialects = version.representations.iter().map(dialect).join(" and ");
            unsupported(format!("the view {name} is written for {dialects}; only Trino's SQL is supported"))
        })?;
        let columns = schema.as_struct().fields().iter();
        let owner = self.properties.get(OWNER);
        if version.summary.get(COMMENTED_OWNER).is_some_and(|writer| writer != owner.map_or("", String::as_str)) {
            let message = format!("the view {name} may have one user's text and another as its owner; create it again");
            return Err(QueryError::new(ErrorCode::PermissionDenied, message));
        }
        Ok(View {
            uuid: Some(self.view_uuid.clone()),
            sql: sql.to_owned(),
            catalog: version.default_catalog.clone(),
            schema: Some(version.default_namespace.join(".")).filter(|schema| !schema.is_empty()),
            column_comments: columns.clone().filter_map(|it| Some((it.name.to_lowercase(), it.doc.clone()?))).collect(),
            columns: columns.map(|it| to_sql(&it.field_type).map(|ty| (it.name.clone(), ty))).try_collect()?,
            owner: owner.cloned(),
            comment: self.properties.get(COMMENT).cloned(),
        })
    }
}
