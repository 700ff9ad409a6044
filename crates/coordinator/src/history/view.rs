//! The part of the history that one user may see, as the text of a view.

use holdfast_catalog::View;
use holdfast_functions::Type;
use holdfast_net::User;
use holdfast_protocol::Clearance;
use itertools::Itertools;

use super::row::{CONCEALED, schema};
use crate::access::Rules;

pub fn view_for(user: &User, rules: &Rules) -> View {
    let schema = schema();
    let shown = schema.fields().iter().filter(|field| !field.name().starts_with('_'));
    let columns = shown.map(|it| (it.name().clone(), Type::from_arrow(it.data_type()).unwrap_or(Type::Unknown)));
    let columns = columns.collect_vec();
    let value = |(name, _): &(String, Type)| match !user.admin && CONCEALED.contains(&name.as_str()) {
        true => format!(r#"IF(NOT _has_barrier, "{name}")"#),
        false => format!(r#""{name}""#),
    };
    let sql = format!("SELECT {} FROM history WHERE {}", columns.iter().map(value).join(", "), is_shown(user, rules));
    View {
        uuid: None,
        sql,
        catalog: None,
        schema: None,
        columns,
        owner: None,
        comment: None,
        column_comments: Default::default(),
    }
}

/// Says in SQL what `AccessControl::may_read` says of one query.
fn is_shown(user: &User, rules: &Rules) -> String {
    if user.admin {
        return "true".to_owned();
    }
    let bigint = |fingerprint: u64| format!("BIGINT '{}'", fingerprint as i64);
    let own = user.group_fingerprints(|_| true).into_iter().chain([user.group_set_fingerprint()]);
    let has_all = format!("cardinality(array_except(_groups, ARRAY[{}])) = 0", own.map(bigint).join(", "));
    let restricting = user.group_fingerprints(|group| rules.restrict_group(group));
    let had_these = restricting.into_iter().map(|group| format!(" AND contains(_groups, {})", bigint(group))).join("");
    let (clearance, by_groups) = (user.clearance() as u8, Clearance::Groups as u8);
    let has_rights = format!("_clearance <= {clearance} AND (_clearance <> {by_groups} OR {has_all}{had_these})");
    let has_credential = user.credential.map_or("false".to_owned(), |it| format!("_credential = {}", bigint(it)));
    format!(r#""user" = '{}' AND ({has_credential} OR {has_rights})"#, user.name.replace('\'', "''"))
}
