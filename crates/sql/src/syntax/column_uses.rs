//! How a query's own text may depend on a column or a nested field, whose name is given in lower case.
//!
//! Names are not resolved, so each answer errs towards yes.

use std::collections::HashSet;

use itertools::Itertools;

use super::ast::*;
use super::walk::{Node, joins_using, nodes};

/// Whether it has the name anywhere, or joins by names that it does not spell.
pub fn uses_name(query: &Query, name: &str) -> bool {
    joins_by(query, name) || nodes(query).into_iter().any(|node| mentions(node, name))
}

/// Whether it does more with the name than to select it as it is.
pub fn computes_from(query: &Query, name: &str) -> bool {
    let is_copy = |item: &&SelectItem| match item {
        SelectItem::Expr { expr, alias } => ends_in(expr, name) && alias.as_ref().is_none_or(|it| it.name == name),
        SelectItem::Wildcard(_) => false,
    };
    let copies = match nodes(query).into_iter().any(relabels) {
        true => 0,
        false => selects(query).flat_map(|select| &select.items).filter(is_copy).count(),
    };
    joins_by(query, name) || nodes(query).into_iter().filter(|node| mentions(*node, name)).count() > copies
}

/// Whether it takes all of the value, and not just a field by its name. A subscript or a cast then goes by position.
pub fn uses_whole(query: &Query, name: &str) -> bool {
    nodes(query).into_iter().any(|node| matches!(node, Node::Expr(expr) if ends_in(expr, name)))
}

/// Whether it has a `*` or a `TABLE` whose columns count, as those of an `EXISTS` do not.
pub fn has_star(query: &Query) -> bool {
    let is_starred = |select: &Select| select.items.iter().any(|item| matches!(item, SelectItem::Wildcard(_)));
    let is_unread = |node: &Node| match node {
        Node::Expr(Expr { kind: ExprKind::Exists(query), .. }) => {
            matches!(&query.body, QueryBody::Select(select) if is_starred(select))
        }
        _ => false,
    };
    selects(query).filter(|select| is_starred(select)).count() > nodes(query).into_iter().filter(is_unread).count()
}

/// Whether a table's columns may get other names by their positions: from a list of aliases, or in a set operation.
pub fn renames_by_position(query: &Query) -> bool {
    let listed = ListedCtes::of(query);
    nodes(query).into_iter().any(|node| match node {
        Node::Query(query) => {
            query.ctes.iter().any(|cte| !cte.alias.columns.is_empty() && listed.gives_star(&cte.query.body))
        }
        Node::Body(body @ QueryBody::SetOperation(_)) => listed.gives_star(body),
        Node::Relation(Relation { kind: RelationKind::Aliased(input, alias), .. }) if !alias.columns.is_empty() => {
            !matches!(input.kind, RelationKind::Unnest { .. }) && listed.shows_a_table(input)
        }
        Node::Expr(Expr { kind: ExprKind::Exists(_), .. }) => false,
        Node::Expr(expr) => expr.subquery().is_some_and(|query| listed.gives_star(&query.body)),
        node => relabels(node),
    })
}

/// The names that mean, throughout a query, a CTE whose text lists its columns.
struct ListedCtes<'a>(Vec<&'a str>);

impl<'a> ListedCtes<'a> {
    fn of(query: &'a Query) -> Self {
        let definitions = nodes(query).into_iter().flat_map(|node| match node {
            Node::Query(query) => &query.ctes[..],
            _ => &[],
        });
        let definitions = definitions.map(|cte| cte.alias.name.name.as_str()).counts();
        // A name that is read before it is defined is a table's there.
        let (mut listed, mut read) = (Self(Vec::new()), HashSet::new());
        for cte in &query.ctes {
            read.extend(nodes(&cte.query).into_iter().filter_map(|node| match node {
                Node::Relation(relation) => bare_name(relation),
                _ => None,
            }));
            let name = cte.alias.name.name.as_str();
            if definitions.get(name) == Some(&1) && !read.contains(name) && !listed.gives_star(&cte.query.body) {
                listed.0.push(name);
            }
        }
        listed
    }

    /// Whether a `*` lets a table, or a value of a row type, decide which columns come out.
    fn gives_star(&self, body: &QueryBody) -> bool {
        match body {
            QueryBody::Select(select) => select.items.iter().any(|item| match item {
                SelectItem::Wildcard(all) => {
                    all.of.is_some() || select.from.as_ref().is_none_or(|from| self.shows_a_table(from))
                }
                SelectItem::Expr { .. } => false,
            }),
            QueryBody::Values(_) => false,
            QueryBody::SetOperation(operation) => self.gives_star(&operation.left) || self.gives_star(&operation.right),
            QueryBody::Nested(query) => self.gives_star(&query.body),
        }
    }

    fn shows_a_table(&self, relation: &Relation) -> bool {
        match &relation.kind {
            RelationKind::Subquery(query) => self.gives_star(&query.body),
            RelationKind::Aliased(input, _) => self.shows_a_table(input),
            RelationKind::Join(join) => self.shows_a_table(&join.left) || self.shows_a_table(&join.right),
            _ => bare_name(relation).is_none_or(|name| !self.0.contains(&name)),
        }
    }
}

/// The name of a table or a CTE, if it has only one part.
fn bare_name(relation: &Relation) -> Option<&str> {
    match &relation.kind {
        RelationKind::Table(table) => table.name.0.iter().exactly_one().ok().map(|part| part.name.as_str()),
        _ => None,
    }
}

/// Whether the columns that come out of the node may have other names than those that were selected within it.
fn relabels(node: Node) -> bool {
    match node {
        Node::Query(query) => query.ctes.iter().any(|cte| !cte.alias.columns.is_empty()),
        Node::Body(QueryBody::SetOperation(_)) => true,
        Node::Body(QueryBody::Select(select)) => {
            select.items.iter().any(|item| matches!(item, SelectItem::Wildcard(all) if !all.aliases.is_empty()))
        }
        Node::Relation(Relation { kind: RelationKind::Aliased(_, alias), .. }) => !alias.columns.is_empty(),
        Node::Expr(expr) => expr.subquery().is_some(),
        _ => false,
    }
}

fn selects(query: &Query) -> impl Iterator<Item = &Select> {
    nodes(query).into_iter().filter_map(|node| match node {
        Node::Body(QueryBody::Select(select)) => Some(&**select),
        _ => None,
    })
}

fn joins_by(query: &Query, name: &str) -> bool {
    let is_natural = |node| match node {
        Node::Relation(Relation { kind: RelationKind::Join(join), .. }) => join.condition == JoinCondition::Natural,
        _ => false,
    };
    joins_using(query, name) || nodes(query).into_iter().any(is_natural)
}

fn mentions(node: Node, name: &str) -> bool {
    match node {
        Node::Expr(Expr { kind: ExprKind::Name(path), .. }) => path.0.iter().any(|part| part.name == name),
        Node::Expr(expr) => ends_in(expr, name),
        _ => false,
    }
}

fn ends_in(expr: &Expr, name: &str) -> bool {
    match &expr.kind {
        ExprKind::Name(path) => path.last().name == name,
        ExprKind::Field(_, field) => field.name == name,
        _ => false,
    }
}
