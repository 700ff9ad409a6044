//! `LIKE` as the standard has it: no escape character unless one is named, and then any. Arrow's is always the
//! backslash, so patterns are translated, by a call that is folded away when the pattern is a constant.

use datafusion::sql::sqlparser::ast::{Expr, Value};
use itertools::Itertools;

use crate::shorthand::fill;

pub fn rewrite(expr: &mut Expr) {
    let (Expr::Like { pattern, escape_char, .. } | Expr::ILike { pattern, escape_char, .. }) = expr else { return };
    let translation = match escape_char.as_deref().map(|escape| text(escape)?.chars().exactly_one().ok()) {
        None if text(pattern).is_some_and(|pattern| !pattern.contains('\\')) => return,
        None => r"replace(?, '\', '\\')".to_owned(),
        // DataFusion takes the one as it is, and refuses the other.
        Some(Some('\\') | None) => return,
        // What the escape protects, and any backslash, gets a backslash.
        Some(Some(escape)) => format!(r"regexp_replace(?, '\x{{{:x}}}(.)|(\\)', '\${{1}}${{2}}', 'gs')", escape as u32),
    };
    let original = std::mem::replace(pattern.as_mut(), Expr::value(Value::Null));
    (**pattern, *escape_char) = (fill(&translation, [original]), None);
}

fn text(expr: &Expr) -> Option<&str> {
    let Expr::Value(literal) = expr else { return None };
    let Value::SingleQuotedString(text) = &literal.value else { return None };
    Some(text)
}
