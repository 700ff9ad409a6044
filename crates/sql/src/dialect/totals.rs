//! `GROUP BY ()` and `GROUP BY GROUPING SETS (())` make one group of all rows, as no `GROUP BY` does.

use datafusion::sql::sqlparser::ast::{Expr, GroupByExpr, Select};

use super::shorthand::fill;

pub fn rewrite(select: &mut Select) {
    if let GroupByExpr::Expressions(keys, _) = &mut select.group_by
        && matches!(&keys[..], [key] if is_empty_set(key))
    {
        keys.clear();
        // Without an aggregate, the rows would not be grouped at all.
        select.having.get_or_insert_with(|| fill("count(*) >= 0", &[]));
    }
}

fn is_empty_set(key: &Expr) -> bool {
    match key {
        Expr::Tuple(columns) => columns.is_empty(),
        Expr::GroupingSets(sets) => matches!(&sets[..], [set] if set.is_empty()),
        _ => false,
    }
}
