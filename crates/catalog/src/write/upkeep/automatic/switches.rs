//! Whether upkeep is turned on: by a table's properties, or else by its catalog's options.

use holdfast_connector::{Alteration, Request};
use holdfast_tables::error::{Result, unsupported};
use serde::{Deserialize, Serialize};

use crate::iceberg::TableMetadata;
use crate::write::Relation;

pub(crate) const AUTO_UPKEEP: &str = "holdfast.auto-upkeep";
pub(crate) const AUTO_EXPIRY: &str = "holdfast.auto-expiry";

/// What holds for those of a catalog's tables that do not say.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Switches {
    // Keeps a table that is written often as quick as a new one. Off because it rewrites files and ends time travel, which
    // only the table's owner can allow. Turn it on unless another engine tends the table. See journal/automatic-upkeep.md.
    pub upkeep: bool,
    // Keeps the metadata small. Off for a REST catalog, where an expiry can remove a tag that another engine makes at the
    // same moment. Turn it on where no other engine makes tags or branches of old snapshots. See the same entry.
    expiry: bool,
}

impl Switches {
    /// Takes the two options out of a catalog's URL. The rest stays as it is spelled, since a path may have a question mark.
    pub fn split(url: &str) -> Result<(String, Self)> {
        let mut switches = Self { upkeep: false, expiry: url.starts_with(crate::metastore::WAREHOUSE_SCHEME) };
        let Some((base, query)) = url.rsplit_once('?') else { return Ok((url.to_owned(), switches)) };
        let mut others = Vec::new();
        for option in query.split('&') {
            let (name, value) = option.split_once('=').unwrap_or((option, ""));
            let switch = match name {
                "auto_upkeep" | "auto-upkeep" => &mut switches.upkeep,
                "auto_expiry" | "auto-expiry" => &mut switches.expiry,
                _ => {
                    others.push(option);
                    continue;
                }
            };
            *switch = value.parse().map_err(|_| unsupported(format!("{name} is true or false")))?;
        }
        Ok((if others.is_empty() { base.to_owned() } else { format!("{base}?{}", others.join("&")) }, switches))
    }

    pub fn is_on(self, table: &TableMetadata) -> bool {
        is_true(table, AUTO_UPKEEP).unwrap_or(self.upkeep)
    }

    pub(super) fn expires(self, table: &TableMetadata) -> bool {
        self.is_on(table) && is_true(table, AUTO_EXPIRY).unwrap_or(self.expiry)
    }

    /// Whether upkeep may be on for the table that this request leaves.
    pub fn may_be_on_after(self, request: &Request, found: Option<&Relation>) -> bool {
        let is_switch = |name: &String| name == "auto_upkeep";
        let may_turn_on = match request {
            Request::CreateTable { definition, .. } => {
                self.upkeep || definition.properties.iter().any(|(name, _)| is_switch(name))
            }
            Request::Alter { alteration: Alteration::SetProperties(all), .. } => all.iter().any(|it| is_switch(&it.0)),
            _ => false,
        };
        may_turn_on || matches!(found, Some(Relation::Table(table)) if self.is_on(table))
    }
}

fn is_true(table: &TableMetadata, property: &str) -> Option<bool> {
    table.property(property).map(|it| it.eq_ignore_ascii_case("true"))
}

#[test]
fn only_the_two_options_leave_a_url() {
    let split = |url| Switches::split(url).map(|(url, it)| (url, it.upkeep, it.expiry)).map_err(drop);
    assert_eq!(split("warehouse:/a?b"), Ok(("warehouse:/a?b".into(), false, true)));
    assert_eq!(split("warehouse:/a?b?auto_upkeep=true"), Ok(("warehouse:/a?b".into(), true, true)));
    assert_eq!(
        split("http://h?auto-upkeep=true&warehouse=a%20b"),
        Ok(("http://h?warehouse=a%20b".into(), true, false))
    );
    assert_eq!(split("http://h?auto_expiry=true"), Ok(("http://h".into(), false, true)));
    assert_eq!(split("http://h?auto_upkeep=yes"), Err(()));
}
