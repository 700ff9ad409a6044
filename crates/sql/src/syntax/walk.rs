//! Walking a query's tree, whatever the kinds of its nodes.

use super::ast::*;

#[derive(Clone, Copy)]
pub enum Node<'a> {
    Query(&'a Query),
    Body(&'a QueryBody),
    Relation(&'a Relation),
    Expr(&'a Expr),
}

impl<'a> Node<'a> {
    /// Without a query's CTEs and functions, since whoever walks must know their names.
    pub fn children(self) -> Vec<Node<'a>> {
        match self {
            Node::Query(query) => {
                let exprs = query.order_by.iter().map(|item| &item.expr).chain(&query.offset).chain(&query.limit);
                std::iter::once(Node::Body(&query.body)).chain(exprs.map(Node::Expr)).collect()
            }
            Node::Body(QueryBody::Select(select)) => {
                select.from.iter().map(Node::Relation).chain(select_exprs(select).into_iter().map(Node::Expr)).collect()
            }
            Node::Body(QueryBody::Values(rows)) => rows.iter().map(Node::Expr).collect(),
            Node::Body(QueryBody::SetOperation(set)) => vec![Node::Body(&set.left), Node::Body(&set.right)],
            Node::Body(QueryBody::Nested(query)) => vec![Node::Query(query)],
            Node::Relation(relation) => relation_children(&relation.kind),
            Node::Expr(expr) => {
                expr.children().into_iter().map(Node::Expr).chain(expr.subquery().map(Node::Query)).collect()
            }
        }
    }
}

fn select_exprs(select: &Select) -> Vec<&Expr> {
    let mut exprs: Vec<&Expr> = select.distinct_on.iter().collect();
    for item in &select.items {
        match item {
            SelectItem::Expr { expr, .. } => exprs.push(expr),
            SelectItem::Wildcard(all) => exprs.extend(all.of.iter().chain(all.replace.iter().map(|(expr, _)| expr))),
        }
    }
    for element in select.group_by.iter().flat_map(|group_by| &group_by.elements) {
        match element {
            GroupingElement::Keys(keys) => exprs.extend(keys),
            GroupingElement::Rollup(sets) | GroupingElement::Cube(sets) | GroupingElement::Sets(sets) => {
                exprs.extend(sets.iter().flatten());
            }
            GroupingElement::Auto => {}
        }
    }
    exprs.extend(select.windows.iter().flat_map(|(_, window)| window.exprs()));
    exprs.extend(select.filter.iter().chain(&select.having).chain(&select.qualify));
    exprs
}

fn relation_children(kind: &RelationKind) -> Vec<Node<'_>> {
    match kind {
        RelationKind::Table(table) => match table.period.as_deref() {
            Some(Period::Version(value) | Period::Timestamp(value)) => vec![Node::Expr(value)],
            None => Vec::new(),
        },
        RelationKind::Subquery(query) | RelationKind::Lateral(query) => vec![Node::Query(query)],
        RelationKind::Unnest { values, .. } => values.iter().map(Node::Expr).collect(),
        RelationKind::Function { args, .. } => args.iter().map(|(_, arg)| Node::Expr(arg)).collect(),
        RelationKind::JsonTable(table) => table.exprs().into_iter().map(Node::Expr).collect(),
        RelationKind::Aliased(input, _) => vec![Node::Relation(input)],
        RelationKind::Sampled { input, percentage, .. } => vec![Node::Relation(input), Node::Expr(percentage)],
        RelationKind::Join(join) => {
            let mut children = vec![Node::Relation(&join.left), Node::Relation(&join.right)];
            if let JoinKind::AsOf(comparison) = &join.kind {
                children.push(Node::Expr(comparison));
            }
            if let JoinCondition::On(condition) = &join.condition {
                children.push(Node::Expr(condition));
            }
            children
        }
    }
}

/// Each node of the query, at any depth.
pub(super) fn nodes(query: &Query) -> Vec<Node<'_>> {
    let (mut found, mut waiting) = (Vec::new(), vec![Node::Query(query)]);
    while let Some(node) = waiting.pop() {
        if let Node::Query(query) = node {
            waiting.extend(query.ctes.iter().map(|cte| Node::Query(&cte.query)));
            waiting.extend(query.functions.iter().map(|function| Node::Expr(&function.body)));
        }
        waiting.extend(node.children());
        found.push(node);
    }
    found
}

/// Each expression in the query, at any depth.
fn exprs(query: &Query) -> Vec<&ExprKind> {
    nodes(query)
        .into_iter()
        .filter_map(|node| if let Node::Expr(expr) = node { Some(&expr.kind) } else { None })
        .collect()
}

/// Whether any join of the query has this column in its `USING`.
pub fn joins_using(query: &Query, column: &str) -> bool {
    nodes(query).into_iter().any(|node| {
        let Node::Relation(Relation { kind: RelationKind::Join(join), .. }) = node else { return false };
        matches!(&join.condition, JoinCondition::Using(names) if names.iter().any(|it| it.name == column))
    })
}

/// Each name of a value in the query, at any depth.
pub fn names(query: &Query) -> Vec<&Name> {
    exprs(query)
        .into_iter()
        .filter_map(|expr| if let ExprKind::Name(name) = expr { Some(name) } else { None })
        .collect()
}

/// Whether the query's own text calls this function anywhere.
pub fn calls(query: &Query, function: &str) -> bool {
    exprs(query).into_iter().any(|expr| matches!(expr, ExprKind::Call(call) if call.name.name == function))
}

/// Each mention of a table that is not a CTE, in the order of the text but for `FROM` coming first.
pub fn tables(query: &Query) -> Vec<&TableRef> {
    let mut found = Vec::new();
    collect_tables(Node::Query(query), &mut Vec::new(), &mut found);
    found
}

fn collect_tables<'a>(node: Node<'a>, ctes: &mut Vec<&'a Ident>, found: &mut Vec<&'a TableRef>) {
    let outer = ctes.len();
    match node {
        Node::Query(query) => {
            for cte in &query.ctes {
                ctes.extend(query.recursive.then_some(&cte.alias.name));
                collect_tables(Node::Query(&cte.query), ctes, found);
                ctes.extend((!query.recursive).then_some(&cte.alias.name));
            }
        }
        Node::Relation(Relation { kind: RelationKind::Table(table @ TableRef { name, .. }), .. })
            if name.0.len() > 1 || !ctes.contains(&name.last()) =>
        {
            found.push(table);
        }
        _ => {}
    }
    node.children().into_iter().for_each(|child| collect_tables(child, ctes, found));
    ctes.truncate(outer);
}
