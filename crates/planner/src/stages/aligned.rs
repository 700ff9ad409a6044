//! Joins and groups without a shuffle, where the tables already lie in the order of the key.
//!
//! Orders and their lines, or shipments and their events, are stored as they arrive, so their ids rise through the
//! files. A task that takes one stretch of ids from each table has every row that it needs. The stretches come from the
//! pinned files' statistics, so every attempt of the task reads the same rows.

use super::fragment::{Fragment, Source, Spread};
use super::join::{LEFT, RIGHT};
use super::stretches::{self, Member, Stretch, common, hull};
use super::{Decided, Walk};
use crate::body::{Action, Meeting, Operator, Port};
use crate::graph::{Join, Kind, NodeIndex, Origin};

/// How a column of `node` comes from tables that lie in its order.
struct Descent<'a> {
    node: NodeIndex,
    /// Has all of the column's values.
    values: Stretch,
    step: Step<'a>,
}

enum Step<'a> {
    Scan {
        column: usize,
    },
    /// An operator with one input, which needs no rows of other stretches.
    Over(Box<Descent<'a>>),
    /// The right side of a join, whose left side will have to be broadcast.
    Probe(&'a Join, Box<Descent<'a>>),
    /// Both sides of a join, by the key that is this column on the left.
    Both(&'a Join, usize, Box<[Descent<'a>; 2]>),
}

impl<'a> Walk<'a> {
    /// The node's rows with those that are equal in `keys` in one task, if that takes no shuffle.
    pub(super) fn group_in_place(&mut self, index: NodeIndex, keys: &[usize]) -> Decided<Option<Fragment>> {
        let descent = keys.iter().find_map(|key| self.descent(index, *key, true));
        descent.map_or(Ok(None), |descent| self.align(&descent, true))
    }

    pub(super) fn join_in_place(&mut self, index: NodeIndex, join: &'a Join) -> Decided<Option<Fragment>> {
        let descent = join.keys.iter().find_map(|pair| self.both(index, join, *pair, true));
        descent.map_or(Ok(None), |descent| self.align(&descent, false))
    }

    /// A NULL is in no stretch, so a column may have any only if their rows do not matter.
    fn descent(&self, index: NodeIndex, column: usize, nulls_matter: bool) -> Option<Descent<'a>> {
        let node = &self.graph.nodes[index];
        if self.survey.is_shared(index) || !node.scalars.is_empty() || self.progress.kept_for(index, &[]).is_some() {
            return None;
        }
        let origins = &node.origins[column];
        let beneath =
            |origin: &Origin| self.descent(node.inputs[origin.input], origin.column, nulls_matter).map(Box::new);
        let (values, step) = match &node.kind {
            Kind::Scan(scan) => {
                let clustering = scan.columns[column].clustering.as_ref();
                let clustering = clustering.filter(|found| !(nulls_matter && found.may_have_nulls))?;
                (hull(&clustering.spans), Step::Scan { column })
            }
            // Only the keys of a grouping have an origin.
            Kind::RowWise(_) | Kind::Partial(..) | Kind::Grouped { .. } => {
                let input = beneath(origins.first()?)?;
                (input.values.clone(), Step::Over(input))
            }
            Kind::Join(join) => {
                let holds = |pair: &&[usize; 2]| origins.iter().any(|origin| pair[origin.input] == origin.column);
                let both = join.keys.iter().filter(holds).find_map(|pair| self.both(index, join, *pair, nulls_matter));
                if both.is_some() || !join.sides[LEFT].replicable {
                    return both;
                }
                let right = beneath(origins.iter().find(|origin| origin.input == RIGHT)?)?;
                (right.values.clone(), Step::Probe(join, right))
            }
            _ => return None,
        };
        Some(Descent { node: index, values, step })
    }

    fn both(&self, index: NodeIndex, join: &'a Join, pair: [usize; 2], nulls_matter: bool) -> Option<Descent<'a>> {
        let side = |side: usize| {
            let nulls_leave_a_trace = join.nulls_match || !join.sides[side].needs_match;
            self.descent(self.graph.nodes[index].inputs[side], pair[side], nulls_matter && nulls_leave_a_trace)
        };
        let sides = [side(LEFT)?, side(RIGHT)?];
        let values = hull(&[LEFT, RIGHT].map(|side| with_a_trace(join, &sides, side)));
        Some(Descent { node: index, values, step: Step::Both(join, pair[LEFT], Box::new(sides)) })
    }

    /// `grouped` if all the rows will be held in memory.
    fn align(&mut self, descent: &Descent<'a>, grouped: bool) -> Decided<Option<Fragment>> {
        let (mut members, mut held_bytes) = (Vec::new(), 0);
        self.members(descent, descent.values.clone(), grouped, &mut members, &mut held_bytes);
        let Some(hands) = stretches::deal(&members, held_bytes, self.sizing) else { return Ok(None) };
        let (pushed, mut ports) = (self.pushed.clone(), Vec::new());
        let fragment =
            if grouped { self.follow(descent, &[], &mut ports)? } else { self.step(descent, &[], &mut ports)? };
        if fragment.is_none() {
            // The ordinary way comes next, and needs the filters that this one has used up.
            self.pushed = pushed;
        }
        Ok(fragment.map(|fragment| Fragment { spread: Spread::Stretches(ports, hands), ..fragment }))
    }

    fn members(&self, descent: &Descent, wanted: Stretch, held: bool, all: &mut Vec<Member<'a>>, held_bytes: &mut u64) {
        match &descent.step {
            Step::Scan { column } => {
                let scan = self.scan(descent.node);
                let clustering =
                    scan.columns[*column].clustering.as_ref().expect("a descent ends in a clustered column");
                *held_bytes += if held { self.bytes(descent.node, scan.rows as f64) } else { 0 };
                all.push(Member { scan, clustering, wanted });
            }
            Step::Over(input) => {
                let held = held || matches!(self.graph.nodes[descent.node].kind, Kind::Grouped { .. });
                self.members(input, wanted, held, all, held_bytes);
            }
            Step::Probe(_, right) => self.members(right, wanted, held, all, held_bytes),
            Step::Both(join, _, sides) => {
                for side in [LEFT, RIGHT] {
                    let wanted = common(&wanted, &with_a_trace(join, sides, side));
                    self.members(&sides[side], wanted, held || side == LEFT, all, held_bytes);
                }
            }
        }
    }

    /// Like `compute`. The rows must match the left side of each of `joins`. Adds the port of each member, in order.
    fn follow(
        &mut self,
        descent: &Descent<'a>,
        joins: &[(NodeIndex, usize)],
        ports: &mut Vec<Port>,
    ) -> Decided<Option<Fragment>> {
        let filters = self.push_filters(descent.node);
        let Some(mut fragment) = self.step(descent, joins, ports)? else { return Ok(None) };
        fragment.volatile |= self.graph.nodes[descent.node].volatile;
        self.apply_filters(fragment, &filters).map(Some)
    }

    fn step(
        &mut self,
        descent: &Descent<'a>,
        joins: &[(NodeIndex, usize)],
        ports: &mut Vec<Port>,
    ) -> Decided<Option<Fragment>> {
        let (index, node) = (descent.node, &self.graph.nodes[descent.node]);
        Ok(match &descent.step {
            Step::Scan { column } => {
                let (scan, port) = (self.scan(index), self.port(Source::Scan(index)));
                ports.push(port);
                let all = Operator::new(index, Action::Scan { port, spec: scan.spec.clone() }, Vec::new());
                let stretch = Action::Stretch { port, column: *column, joins: joins.to_vec() };
                Some(Fragment::single(Operator::new(index, stretch, vec![all]), Vec::new(), scan.rows as f64))
            }
            Step::Over(input) => {
                let (Kind::RowWise(template) | Kind::Partial(template, _) | Kind::Grouped { template, .. }) =
                    &node.kind
                else {
                    unreachable!("a descent passes no other operator with one input")
                };
                self.follow(input, joins, ports)?.map(|input| input.apply(index, node, template))
            }
            Step::Probe(join, right) => {
                let left = self.run_left(index, join);
                let right = self.follow(right, joins, ports);
                let (left, right) = (left?, right?);
                right
                    .filter(|right| self.broadcasts(left.1, right))
                    .map(|right| self.broadcast(index, join, LEFT, left.0, right))
            }
            Step::Both(join, key, sides) => {
                let own = join.sides[RIGHT].needs_match.then_some((index, *key));
                let left = self.follow(&sides[LEFT], joins, ports);
                let right = self.follow(&sides[RIGHT], &Vec::from_iter(joins.iter().copied().chain(own)), ports);
                let action = Action::Join { template: join.template.clone(), build: LEFT, meeting: Meeting::Aligned };
                left?.zip(right?).map(|(left, right)| Fragment::combine(index, action, vec![left, right]))
            }
        })
    }
}

/// The keys of those rows of one side that may leave a trace in the join's.
fn with_a_trace(join: &Join, sides: &[Descent; 2], side: usize) -> Stretch {
    let own = &sides[side].values;
    if join.sides[side].needs_match { common(own, &sides[1 - side].values) } else { own.clone() }
}
