//! Joins of every kind, with `ON`, `USING` or `NATURAL`.

use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, ExprSchemable, JoinType, LogicalPlan, LogicalPlanBuilder, lit};
use holdfast_functions::{Typed, cast, ops};
use holdfast_protocol::ErrorCode;
use itertools::Itertools;

use super::relation::name_fields;
use super::scope::{Field, Names, Relation, Scope};
use super::subquery::{Conjunct, Step, as_outer};
use super::{Binder, Result, at, invalid};
use crate::limits::MAX_JOINED_COLUMNS;
use crate::plan::build;
use crate::plan::{Apply, apply, outer_references};
use crate::syntax::SqlError;
use crate::syntax::ast::{self, ExprKind, Ident, Join, JoinCondition, JoinKind, Literal, RelationKind, Span};

impl Binder<'_> {
    pub(super) fn join(&mut self, join: &Join, outer: &Scope, lateral: &Scope) -> Result<Relation> {
        let left = self.relation(&join.left, outer, lateral)?;
        let right = if let RelationKind::Aliased(right, _) = &join.right.kind { right } else { &join.right };
        let has_condition = !matches!(join.condition, JoinCondition::None) && !is_on_true(join);
        self.context.check_extension(has_condition && matches!(right.kind, RelationKind::Unnest { .. }))?;
        if let Some(unnest) = as_unnest(join) {
            return self.join_unnest(left, join, unnest, lateral);
        }
        let right = self.relation(&join.right, outer, &lateral.nested(Names::Columns(&left.fields)))?;
        let both = [left.fields.as_slice(), &right.fields].concat();
        if both.len() > MAX_JOINED_COLUMNS {
            return Err(SqlError::too_complex(format!("a join of more than {MAX_JOINED_COLUMNS} columns")));
        }
        let scope = lateral.nested(Names::Columns(&both));
        let pairs = shared_columns(&join.condition, &left.fields, &right.fields, join.right.span)?;
        let mut conjuncts = match &join.condition {
            JoinCondition::On(condition) => self.conjuncts(condition, "ON", &scope)?,
            _ => Vec::new(),
        };
        for (name, left, right) in &pairs {
            let equal = ops::compare(ops::Comparison::Eq, left.value(), right.value(), self.context);
            conjuncts.push((equal.map_err(at(name.span))?.expr, Vec::new()));
        }
        let is_lateral = may_be_lateral(&join.right)
            && outer_references(&right.plan)?.iter().any(|it| left.plan.schema().has_column(it));
        self.context.check_extension(is_lateral && matches!(join.right.kind, RelationKind::Join(_)))?;
        if !is_lateral {
            check_right_lateral(join)?;
        }
        let plan = match &join.kind {
            JoinKind::AsOf(nearest) if !is_lateral => {
                self.asof_join(left.plan, right.plan, conjuncts, nearest, &scope)?
            }
            kind @ (JoinKind::Inner | JoinKind::Left) if is_lateral => {
                self.lateral_join(left.plan, right.plan, *kind == JoinKind::Left, conjuncts)?
            }
            _ if is_lateral => {
                return Err(invalid(
                    join.right.span,
                    "only an inner or a left join can use its left side in its right one",
                ));
            }
            kind => self.plain_join(left.plan, right.plan, join_type(kind), conjuncts, join.right.span)?,
        };
        match join.kind {
            JoinKind::LeftSemi | JoinKind::LeftAnti => Ok(Relation { plan, fields: left.fields }),
            JoinKind::RightSemi | JoinKind::RightAnti => Ok(Relation { plan, fields: right.fields }),
            _ => self.merge(Relation { plan, fields: both }, &pairs, &join.kind),
        }
    }

    /// The elements are made from the left rows themselves, so nothing needs to be matched.
    fn join_unnest(&mut self, left: Relation, join: &Join, unnest: Unnest, lateral: &Scope) -> Result<Relation> {
        let mut fields = left.fields.clone();
        let mut elements = self.unnest(left, unnest.kind, join.kind == JoinKind::Left, lateral)?;
        if let Some(alias) = unnest.alias {
            name_fields(&mut elements.fields, alias)?;
        }
        fields.append(&mut elements.fields);
        let conjuncts = match (&join.kind, &join.condition) {
            (JoinKind::Inner, JoinCondition::On(on)) => {
                self.conjuncts(on, "ON", &lateral.nested(Names::Columns(&fields)))?
            }
            _ => Vec::new(),
        };
        Ok(Relation { plan: self.keep_where(elements.plan, conjuncts)?, fields })
    }

    pub(super) fn plain_join(
        &mut self,
        left: LogicalPlan,
        right: LogicalPlan,
        kind: JoinType,
        conjuncts: Vec<Conjunct>,
        span: Span,
    ) -> Result<LogicalPlan> {
        if kind == JoinType::Inner {
            let (plain, others): (Vec<_>, _) = conjuncts.into_iter().partition(|(_, steps)| steps.is_empty());
            let pairs = build::join(left, right, kind, conjunction(plain.into_iter().map(|(condition, _)| condition)))?;
            return self.keep_where(pairs, others);
        }
        // A subquery that looks at one side is answered for that side's rows, before the join.
        let (conditions, steps): (Vec<_>, Vec<_>) = conjuncts.into_iter().unzip();
        let (mut sides, mut for_pairs) = ([left, right], Vec::<Step>::new());
        for step in steps.into_iter().flatten() {
            let inputs = step.inputs()?;
            let uses = |side: &LogicalPlan| inputs.iter().any(|column| side.schema().has_column(column));
            let needs_pair = step.is_volatile() || for_pairs.iter().any(|other| inputs.contains(&other.output));
            match sides.each_ref().map(uses) {
                [uses_left, uses_right] if needs_pair || (uses_left && uses_right) => for_pairs.push(step),
                [uses_left, _] => {
                    let side = &mut sides[usize::from(!uses_left && (uses(&sides[1]) || kind != JoinType::Right))];
                    *side = self.take_steps(std::mem::take(side), vec![step])?;
                }
            }
        }
        let [left, right] = sides;
        match (kind, conjunction(conditions)) {
            (_, condition) if for_pairs.is_empty() => Ok(build::join(left, right, kind, condition)?),
            (JoinType::Left, Some(condition)) => self.lateral_join(left, right, true, vec![(condition, for_pairs)]),
            (JoinType::Right, Some(condition)) => self.lateral_join(right, left, true, vec![(condition, for_pairs)]),
            _ => Err(SqlError::not_supported(span, "a subquery about both sides in the ON of this kind of join")),
        }
    }

    fn lateral_join(
        &mut self,
        left: LogicalPlan,
        mut right: LogicalPlan,
        left_outer: bool,
        conjuncts: Vec<Conjunct>,
    ) -> Result<LogicalPlan> {
        if !left_outer {
            let pairs =
                apply(left, right, Apply::Lateral { left_outer, on: None }, self.is_in_recursion(), &mut self.ids)?;
            return self.keep_where(pairs, conjuncts);
        }
        let mut plain = Vec::new();
        for (condition, steps) in conjuncts {
            if steps.is_empty() {
                plain.push(condition);
            } else {
                let steps = steps.into_iter().map(|step| step.inside(left.schema())).try_collect()?;
                right = self.keep_where(right, vec![(as_outer(condition, left.schema())?, steps)])?;
            }
        }
        Ok(apply(
            left,
            right,
            Apply::Lateral { left_outer, on: conjunction(plain) },
            self.is_in_recursion(),
            &mut self.ids,
        )?)
    }

    fn asof_join(
        &mut self,
        left: LogicalPlan,
        right: LogicalPlan,
        conjuncts: Vec<Conjunct>,
        nearest: &ast::Expr,
        scope: &Scope,
    ) -> Result<LogicalPlan> {
        let (comparison, steps) = self.in_clause("MATCH_CONDITION", |binder| binder.predicate(nearest, scope))?;
        if !steps.is_empty() || conjuncts.iter().any(|(_, steps)| !steps.is_empty()) {
            return Err(SqlError::not_supported(nearest.span, "a subquery in the condition of an ASOF join"));
        }
        let both = left.schema().join(right.schema())?;
        let is_float = |key: &Expr| key.get_type(&both).is_ok_and(|it| it.is_floating());
        if conjuncts.iter().any(|(it, _)| matches!(it, Expr::BinaryExpr(equality) if is_float(&equality.left))) {
            return Err(SqlError::not_supported(nearest.span, "a real or a double as the key of an ASOF join"));
        }
        let keys = conjunction(conjuncts.into_iter().map(|(condition, _)| condition).filter(|it| *it != lit(true)));
        LogicalPlanBuilder::from(left)
            .asof_join_on(right, keys, comparison)
            .and_then(|it| it.build())
            .map_err(at(nearest.span))
    }

    /// Each pair of `USING` becomes one column, and these come first.
    fn merge(&mut self, Relation { plan, mut fields }: Relation, pairs: &[Pair], kind: &JoinKind) -> Result<Relation> {
        let (mut merged, mut computed) = (Vec::new(), Vec::new());
        for (name, left, right) in pairs {
            let either = ops::coalesce(vec![left.value(), right.value()], self.context)?;
            let Typed { expr, ty } = match kind {
                JoinKind::Full => either,
                JoinKind::Right => cast::cast(right.value(), &either.ty, self.context)?,
                _ => cast::cast(left.value(), &either.ty, self.context)?,
            };
            let column = match expr {
                Expr::Column(column) => column,
                expr => {
                    computed.push((self.ids.fresh(&name.name), expr));
                    computed[computed.len() - 1].0.clone()
                }
            };
            merged.push(Field::new(Some(name.clone()), column, ty));
            fields.iter_mut().filter(|field| field.is_named(name)).for_each(|field| field.hidden = true);
        }
        merged.append(&mut fields);
        Ok(Relation { plan: build::extend(plan, computed)?, fields: merged })
    }
}

/// A name of `USING`, and its field on each side.
type Pair = (Ident, Field, Field);

fn shared_columns(condition: &JoinCondition, left: &[Field], right: &[Field], span: Span) -> Result<Vec<Pair>> {
    let named =
        |side: &[Field], name: &Ident| side.iter().filter(|it| !it.hidden && it.is_named(name)).cloned().collect_vec();
    let names = match condition {
        JoinCondition::Using(names) => names.clone(),
        JoinCondition::Natural => {
            let names = left.iter().filter(|it| !it.hidden && !it.is_metadata).filter_map(|it| it.name.clone());
            let names = names.filter(|name| !named(right, name).is_empty()).unique().collect_vec();
            if names.iter().flat_map(|name| [named(left, name), named(right, name)]).flatten().any(|it| it.denied) {
                let refusal = "NATURAL JOIN would compare a column that you may not read";
                return Err(SqlError::new(ErrorCode::PermissionDenied, span, refusal));
            }
            names
        }
        JoinCondition::None | JoinCondition::On(_) => return Ok(Vec::new()),
    };
    if let Some(name) = names.iter().duplicates().next() {
        return Err(invalid(name.span, format!("USING names '{name}' twice")));
    }
    let only = |fields: &[Field], side: &str, name: &Ident| match &named(fields, name)[..] {
        [field] => field.named_by(name).cloned(),
        [] => Err(SqlError::new(
            ErrorCode::ColumnNotFound,
            name.span,
            format!("the {side} side of the join has no column '{name}'"),
        )),
        _ => Err(invalid(name.span, format!("the {side} side of the join has several columns '{name}'"))),
    };
    names.iter().map(|name| Ok((name.clone(), only(left, "left", name)?, only(right, "right", name)?))).collect()
}

struct Unnest<'q> {
    kind: &'q RelationKind,
    alias: Option<&'q ast::Alias>,
}

/// The right side, if it is an `UNNEST` that no condition can keep from a left row.
fn as_unnest(join: &Join) -> Option<Unnest<'_>> {
    let (right, alias) = match &join.right.kind {
        RelationKind::Aliased(right, alias) => (&right.kind, Some(alias)),
        right => (right, None),
    };
    let is_unnest = matches!(right, RelationKind::Unnest { .. } | RelationKind::JsonTable(_));
    let is_direct = match (&join.kind, &join.condition) {
        (JoinKind::Inner, JoinCondition::None | JoinCondition::On(_)) => true,
        (JoinKind::Left, _) => is_on_true(join),
        _ => false,
    };
    (is_unnest && is_direct).then_some(Unnest { kind: right, alias })
}

fn is_on_true(join: &Join) -> bool {
    matches!(&join.condition, JoinCondition::On(on) if on.kind == ExprKind::Literal(Literal::Boolean(true)))
}

/// Trino matches a lateral relation with each left row by itself, which gives other rows than a right join has.
fn check_right_lateral(join: &Join) -> Result<()> {
    let right = if let RelationKind::Aliased(right, _) = &join.right.kind { &right.kind } else { &join.right.kind };
    if matches!(right, RelationKind::Lateral(_)) && join.kind == JoinKind::Right && !is_on_true(join) {
        return Err(SqlError::not_supported(join.right.span, "RIGHT JOIN LATERAL on a condition other than TRUE"));
    }
    Ok(())
}

fn may_be_lateral(relation: &ast::Relation) -> bool {
    match &relation.kind {
        RelationKind::Table(_) | RelationKind::Subquery(_) => false,
        RelationKind::Lateral(_)
        | RelationKind::Unnest { .. }
        | RelationKind::Function { .. }
        | RelationKind::JsonTable(_) => true,
        RelationKind::Aliased(input, _) | RelationKind::Sampled { input, .. } => may_be_lateral(input),
        RelationKind::Join(join) => {
            matches!(join.condition, JoinCondition::On(_)) || may_be_lateral(&join.left) || may_be_lateral(&join.right)
        }
    }
}

fn join_type(kind: &JoinKind) -> JoinType {
    match kind {
        JoinKind::Inner => JoinType::Inner,
        JoinKind::Left | JoinKind::AsOf(_) => JoinType::Left,
        JoinKind::Right => JoinType::Right,
        JoinKind::Full => JoinType::Full,
        JoinKind::LeftSemi => JoinType::LeftSemi,
        JoinKind::LeftAnti => JoinType::LeftAnti,
        JoinKind::RightSemi => JoinType::RightSemi,
        JoinKind::RightAnti => JoinType::RightAnti,
    }
}
