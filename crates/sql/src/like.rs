//! `LIKE ... ESCAPE` with any character. Arrow knows only the backslash, and SQLAlchemy uses the slash.

use datafusion::sql::sqlparser::ast::{Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Value};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;
use itertools::Itertools;

/// Has the pattern translated, by a call that is folded away when the pattern is a constant.
pub fn rewrite(expr: &mut Expr) {
    let (Expr::Like { pattern, escape_char, .. } | Expr::ILike { pattern, escape_char, .. }) = expr else { return };
    let Some(Expr::Value(literal)) = escape_char.as_deref() else { return };
    let Value::SingleQuotedString(text) = &literal.value else { return };
    let Some(escape) = text.chars().exactly_one().ok().filter(|escape| *escape != '\\') else { return };
    // What the escape protects, and any backslash, gets a backslash.
    let call = format!(r"regexp_replace(NULL, '\x{{{:x}}}(.)|(\\)', '\${{1}}${{2}}', 'gs')", u32::from(escape));
    let parsed = Parser::new(&GenericDialect).try_with_sql(&call).and_then(|mut parser| parser.parse_expr());
    let Ok(Expr::Function(mut function)) = parsed else { unreachable!("the text is a call") };
    if let FunctionArguments::List(list) = &mut function.args {
        let original = std::mem::replace(pattern.as_mut(), Expr::value(Value::Null));
        list.args[0] = FunctionArg::Unnamed(FunctionArgExpr::Expr(original));
    }
    (**pattern, *escape_char) = (Expr::Function(function), None);
}
