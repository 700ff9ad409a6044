//! What Tab offers. A statement that is half typed does not parse, so this goes by the words round the cursor.

use holdfast_sql::syntax::is_plain_name;
use itertools::Itertools;

use super::statements::ends_in_text;

const KEYWORDS: &str = "ALL ANALYZE AND ARRAY AS ASC BETWEEN BY CASE CAST CATALOGS COLUMNS CREATE CROSS DELETE DESC \
    DESCRIBE DISTINCT DROP ELSE END EXCEPT EXISTS EXPLAIN FALSE FILTER FROM FULL FUNCTIONS GROUP HAVING IN INNER INSERT \
    INTERSECT INTERVAL INTO IS JOIN LEFT LIKE LIMIT NOT NULL OFFSET ON OR ORDER OVER PARTITION QUALIFY RESET RIGHT \
    SCHEMAS SELECT SESSION SET SHOW TABLE TABLES THEN TIME TRUE UNION UNNEST USE USING VALUES WHEN WHERE WITH ZONE";
const BEFORE_A_TABLE: [&str; 5] = ["from", "join", "describe", "into", "table"];
const ALL_COLUMNS: &str =
    "SELECT DISTINCT column_name FROM information_schema.columns WHERE table_schema = current_schema";

/// Where the word at the cursor starts, and what may replace it. `ask` gives the first column of a statement's answer.
pub fn candidates(line: &str, cursor: usize, ask: impl Fn(&str) -> Vec<String>) -> (usize, Vec<String>) {
    // A terminal does not mark what is pasted while a query runs, so a tab of that text arrives as the key.
    let is_indentation = line[..cursor].rsplit('\n').next().is_some_and(|it| it.trim().is_empty());
    if is_indentation || ends_in_text(&line[..cursor]) {
        return (cursor, vec!["\t".into()]);
    }
    let before = line[..cursor].trim_end_matches(is_in_path);
    let (qualifier, typed) = line[before.len()..cursor].rsplit_once('.').unwrap_or(("", &line[before.len()..cursor]));
    let start = cursor - typed.len();
    let previous = before.split_whitespace().next_back().unwrap_or_default().to_lowercase();
    let lists = |statements: &[&str]| statements.iter().flat_map(|sql| ask(sql)).map(quoted).collect_vec();
    let (tables_from, schemas_from) =
        (format!("SHOW TABLES FROM {qualifier}"), format!("SHOW SCHEMAS FROM {qualifier}"));

    let offered = match (previous.as_str(), qualifier) {
        ("", "") => keywords(typed),
        ("use", "") => lists(&["SHOW SCHEMAS", "SHOW CATALOGS"]),
        ("use", _) => lists(&[&schemas_from]),
        (word, "") if BEFORE_A_TABLE.contains(&word) => {
            // Schemas and catalogs would get in the way of a table that is the only one to start so.
            let tables = starting_with(typed, lists(&["SHOW TABLES"]));
            if tables.is_empty() { lists(&["SHOW SCHEMAS", "SHOW CATALOGS"]) } else { tables }
        }
        (word, _) if BEFORE_A_TABLE.contains(&word) => lists(&[&tables_from, &schemas_from]),
        _ => {
            let is_meant = |(table, alias): &(&str, &str)| {
                let short = table.rsplit('.').next().unwrap_or(table);
                ["", alias, short, table].iter().any(|name| name.eq_ignore_ascii_case(qualifier))
            };
            let described = tables(line).filter(is_meant).map(|(table, _)| format!("DESCRIBE {table}")).collect_vec();
            let mut names = match &described[..] {
                [] => lists(&[ALL_COLUMNS]),
                _ => lists(&described.iter().map(String::as_str).collect_vec()),
            };
            if qualifier.is_empty() && !typed.is_empty() {
                names.extend(keywords(typed));
                let is_new = |name: &String| !KEYWORDS.split(' ').any(|word| word.eq_ignore_ascii_case(name));
                names.extend(ask("SHOW FUNCTIONS").into_iter().filter(is_new));
            }
            names
        }
    };
    (start, starting_with(typed, offered))
}

fn is_in_path(c: char) -> bool {
    c.is_alphanumeric() || matches!(c, '_' | '.' | '"')
}

/// Each table that the text names, with the word after it, which may be its alias.
fn tables(line: &str) -> impl Iterator<Item = (&str, &str)> {
    let words = line.split(|c| !is_in_path(c)).filter(|word| !word.is_empty() && !word.eq_ignore_ascii_case("as"));
    words.chain([""]).tuple_windows().filter_map(|(before, table, after)| {
        BEFORE_A_TABLE.iter().any(|word| word.eq_ignore_ascii_case(before)).then_some((table, after))
    })
}

/// In the case that the user types them in.
fn keywords(typed: &str) -> Vec<String> {
    let is_lower = typed.starts_with(char::is_lowercase);
    KEYWORDS.split(' ').map(|word| if is_lower { word.to_lowercase() } else { word.into() }).collect()
}

fn quoted(name: String) -> String {
    if is_plain_name(&name) { name } else { format!("\"{}\"", name.replace('"', "\"\"")) }
}

fn starting_with(typed: &str, names: Vec<String>) -> Vec<String> {
    let bare = |name: &str| name.trim_start_matches('"').to_lowercase();
    // A name is anybody's text, and must not be able to drive the terminal.
    let fits = |name: &String| bare(name).starts_with(&bare(typed)) && !name.contains(char::is_control);
    names.into_iter().filter(fits).sorted().dedup().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `|` is the cursor.
    fn offered(text: &str) -> String {
        let ask = |sql: &str| {
            let names = match sql {
                "SHOW TABLES" => "ports,shipments",
                "SHOW SCHEMAS" => "sales",
                "SHOW CATALOGS" => "holdfast",
                "SHOW TABLES FROM sales" => "orders",
                "SHOW FUNCTIONS" => "count,count,cos,filter",
                "DESCRIBE ports" => "country,port name,\u{1b}[2J",
                "DESCRIBE sales.orders" => "cost,order",
                ALL_COLUMNS => "colour",
                _ => "",
            };
            names.split_terminator(',').map(Into::into).collect()
        };
        let (start, names) = candidates(&text.replace('|', ""), text.find('|').unwrap(), ask);
        format!("{}[{}]", &text[..start], names.join(" "))
    }

    #[test]
    fn it_offers_what_can_stand_at_the_cursor() {
        for (text, expected) in [
            ("sel|", "[select]"),
            ("SELECT 1 FRO|", "SELECT 1 [FROM]"),
            ("select 1 fil|", "select 1 [filter]"),
            ("SELECT * FROM s|", "SELECT * FROM [shipments]"),
            ("SELECT * FROM sa|", "SELECT * FROM [sales]"),
            ("SELECT * FROM sales.|", "SELECT * FROM sales.[orders]"),
            ("use |", "use [holdfast sales]"),
            ("SELECT (cou| FROM ports", "SELECT ([count country]"),
            ("SELECT colo|", "SELECT [colour]"),
            ("SELECT o.| FROM ports p JOIN sales.orders AS o", "SELECT o.[\"order\" cost]"),
            ("SELECT é, ports.| FROM ports JOIN sales.orders", "SELECT é, ports.[\"port name\" country]"),
            ("SELECT 'cou| FROM ports", "SELECT 'cou[\t]"),
            ("SELECT $$a|", "SELECT $$a[\t]"),
            ("SELECT 1,\n\t|", "SELECT 1,\n\t[\t]"),
            ("-- it's|", "-- it's[\t]"),
            ("-- it's\nSELECT colo|", "-- it's\nSELECT [colour]"),
            ("SELECT 'a', \"colo|", "SELECT 'a', [colour]"),
        ] {
            assert_eq!(offered(text), expected);
        }
    }
}
