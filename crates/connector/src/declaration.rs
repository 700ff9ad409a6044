//! What a `CREATE TABLE` would say of a table, beyond the names and types of its columns.

use std::collections::HashMap;

use itertools::Itertools;

use crate::View;

#[derive(Default)]
pub struct Declaration {
    /// By their names, in lower case.
    pub columns: HashMap<String, DeclaredColumn>,
    pub format: String,
    pub format_version: u8,
}

#[derive(Default)]
pub struct DeclaredColumn {
    pub is_required: bool,
    pub comment: Option<String>,
    /// The partition fields that are made from it or from a field within it, as `partitioning` spells them. Each has its
    /// position there.
    pub partition_fields: Vec<(usize, String)>,
    /// Its position in `sorted_by`, and how that spells it.
    pub sort_key: Option<(usize, String)>,
}

impl Declaration {
    /// The values of `partitioning` and `sorted_by`, as far as they are made from these columns. So a hidden one is not named.
    pub fn arrangement<'a>(&self, columns: impl Iterator<Item = &'a str>) -> Vec<(&'static str, Vec<String>)> {
        let columns = Vec::from_iter(columns.filter_map(|name| self.columns.get(&name.to_lowercase())));
        let partitioning = columns.iter().flat_map(|it| &it.partition_fields).sorted();
        let sorting = columns.iter().flat_map(|it| &it.sort_key).sorted();
        let lists = [("partitioning", partitioning), ("sorted_by", sorting)].into_iter().filter(|(_, it)| it.len() > 0);
        lists.map(|(name, fields)| (name, fields.map(|(_, text)| text.clone()).collect())).collect()
    }

    pub(crate) fn of_view(view: &View) -> Self {
        let column = |text: &String| DeclaredColumn { comment: Some(text.clone()), ..DeclaredColumn::default() };
        let columns = view.column_comments.iter().map(|(name, text)| (name.clone(), column(text))).collect();
        Self { columns, ..Self::default() }
    }
}
