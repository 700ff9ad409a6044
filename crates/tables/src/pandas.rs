//! pandas stores an evenly spaced index, as from `set_index("id")`, only as a range in the footer. Other files of the same
//! table then have a column that this one seems to lack.

use serde_json::Value;

use crate::footer::Footer;

/// Whether the file has such an index by one of these names.
pub fn has_range_index(footer: &Footer, names: &[String]) -> bool {
    let description: Value =
        footer.property("pandas").and_then(|json| serde_json::from_str(json).ok()).unwrap_or_default();
    let ranges = description["index_columns"].as_array().into_iter().flatten().filter(|it| it["kind"] == "range");
    ranges.filter_map(|it| it["name"].as_str()).any(|index| names.iter().any(|name| name.eq_ignore_ascii_case(index)))
}
