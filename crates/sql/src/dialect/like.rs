//! `LIKE` as the standard has it: no escape character unless one is named, and then any. Arrow's is always the
//! backslash, so patterns are translated, by a call that is folded away when the pattern is a constant.

use datafusion::sql::sqlparser::ast::Expr;
use itertools::Itertools;

use super::shorthand::{fill, text};

pub fn rewrite(expr: &mut Expr) {
    let (Expr::Like { pattern, escape_char, .. } | Expr::ILike { pattern, escape_char, .. }) = expr else { return };
    let translation = match escape_char.as_deref().map(|escape| text(escape)?.chars().exactly_one().ok()) {
        None if text(pattern).is_some_and(|pattern| !pattern.contains('\\')) => return,
        None => r"replace($1, '\', '\\')".to_owned(),
        // DataFusion takes the one as it is, and refuses the other.
        Some(Some('\\') | None) => return,
        // What the escape protects, and any backslash, gets a backslash.
        Some(Some(escape)) => {
            format!(r"regexp_replace($1, '\x{{{:x}}}(.)|(\\)', '\${{1}}${{2}}', 'gs')", escape as u32)
        }
    };
    (**pattern, *escape_char) = (fill(&translation, &[pattern]), None);
}
