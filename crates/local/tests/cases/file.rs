//! Reads a file of cases.

use serde_json::Value;

pub struct Case {
    /// Its file and line.
    pub place: String,
    pub sql: String,
    pub zone: String,
    /// The answer as the file has it.
    pub written: String,
    pub expected: Expected,
    pub is_approximate: bool,
    pub is_named: bool,
}

pub enum Expected {
    Rows {
        types: String,
        rows: Vec<Value>,
    },
    Error {
        code: String,
        words: String,
    },
    /// Missing or unreadable. Nothing matches it.
    Nothing,
}

impl Case {
    pub fn is_ordered(&self) -> bool {
        let (mut depth, mut is_quoted) = (0, false);
        let outside = self.sql.chars().filter(|c| {
            is_quoted ^= *c == '\'';
            depth += if is_quoted { 0 } else { i32::from(*c == '(') - i32::from(*c == ')') };
            depth == 0 && !is_quoted
        });
        outside.collect::<String>().to_lowercase().contains("order by")
    }
}

pub fn read(file: &str, text: &str) -> Vec<Case> {
    let (mut cases, mut zone, mut sql) = (Vec::new(), "UTC", String::new());
    let mut lines = text.lines().zip(1..).peekable();
    while let Some((line, number)) = lines.next() {
        if sql.is_empty() && (line.is_empty() || line.starts_with("--")) {
            zone = line.strip_prefix("-- zone: ").unwrap_or(zone);
            continue;
        }
        let (last, written) = match (line.split_once("; --> "), line.strip_suffix(';')) {
            (Some(both), _) => both,
            (_, Some(last)) => {
                (last, lines.next_if(|(next, _)| next.starts_with("--> ")).map_or("", |(it, _)| &it[4..]))
            }
            _ => {
                sql = sql + line + "\n";
                continue;
            }
        };
        let marks: Vec<_> =
            written.split(' ').take_while(|word| ["extension", "approx", "named"].contains(word)).collect();
        cases.push(Case {
            place: format!("{file}:{number}"),
            sql: std::mem::take(&mut sql) + last,
            zone: zone.to_owned(),
            written: written.to_owned(),
            expected: expected(written.splitn(marks.len() + 1, ' ').last().unwrap_or_default()),
            is_approximate: marks.contains(&"approx"),
            is_named: marks.contains(&"named"),
        });
    }
    assert!(sql.is_empty(), "the last statement of {file} has no semicolon");
    cases
}

fn expected(answer: &str) -> Expected {
    let (kind, words) = answer.split_once(": ").unwrap_or((answer, ""));
    if let Some(code) = kind.strip_prefix("fails ").or((kind == "refused").then_some("NOT_SUPPORTED")) {
        return Expected::Error { code: code.to_owned(), words: words.to_owned() };
    }
    let rows = answer.split_once(" | ").and_then(|(types, rows)| Some((types, serde_json::from_str(rows).ok()?)));
    rows.map_or(Expected::Nothing, |(types, rows)| Expected::Rows { types: types.to_owned(), rows })
}
