//! Co-located joins and groups, which need no shuffle because the tables are clustered by the key.
//!
//! Orders and their lines, or shipments and their events, are stored as they arrive, so their ids rise through the
//! files. A task that takes one key range from each table has every row that it needs. The key ranges come from the
//! pinned files' statistics, so every attempt of the task reads the same rows.

use std::collections::HashMap;
use std::rc::Rc;

use holdfast_plan::body::{Action, JoinDistribution, LeftKey, Operator, Port, SplitSource};
use holdfast_plan::graph::{Join, Kind, NodeIndex, Origin};
use holdfast_protocol::Optimization;

use super::fragment::{Fragment, Partitioning, PortKind};
use super::join::{LEFT, RIGHT};
use super::key_ranges::{self, KeyRange, Member, RangeTask, common, hull};
use super::{Decided, Walk};

/// How a column of `node` comes from tables that lie in its order.
struct Descent<'a> {
    node: NodeIndex,
    /// Has all of the column's values.
    values: KeyRange,
    step: Step<'a>,
}

enum Step<'a> {
    Scan {
        column: usize,
    },
    /// An operator with one input, which needs no rows of other key ranges.
    Over(Rc<Descent<'a>>),
    /// The right side of a join, whose left side will have to be broadcast, or range-partitioned by the key that the
    /// column meets.
    Probe(&'a Join, Option<usize>, Rc<Descent<'a>>),
    /// Both sides of a join, by the key that is this column on the left.
    Both(&'a Join, usize, [Rc<Descent<'a>>; 2]),
}

/// What one search has found, by the arguments of [`Walk::descent`]. A join looks down an input more than once.
type Descents<'a> = HashMap<(NodeIndex, usize, bool), Option<Rc<Descent<'a>>>>;

/// What following a descent has come across.
#[derive(Default)]
struct Trail {
    /// Of its scans, from left to right.
    scans: Vec<Port>,
    /// Of the left sides that are range-partitioned to match them.
    range_inputs: Vec<Port>,
    /// A guess at what the tasks will hold in memory between them.
    held_bytes: u64,
}

impl<'a> Walk<'a> {
    /// The node's rows with those that are equal in `keys` in one task, if that takes no shuffle.
    pub(super) fn colocated_group(&mut self, index: NodeIndex, keys: &[usize]) -> Decided<Option<Fragment>> {
        let descent = keys.iter().find_map(|key| self.descent(index, *key, true, &mut Descents::new()));
        descent.filter(|_| Optimization::Colocation.is_enabled()).map_or(Ok(None), |descent| self.align(&descent, true))
    }

    pub(super) fn colocated_join(&mut self, index: NodeIndex, join: &'a Join) -> Decided<Option<Fragment>> {
        let descent = join.keys.iter().find_map(|pair| self.both(index, join, *pair, true, &mut Descents::new()));
        let descent = descent.filter(|_| Optimization::Colocation.is_enabled());
        if let Some(fragment) = descent.map_or(Ok(None), |descent| self.align(&descent, false))? {
            return Ok(Some(fragment));
        }
        let left = self.progress.materialized_for(self.graph.nodes[index].inputs[LEFT], &join.keys_of(LEFT));
        let mut partitioned =
            join.keys.iter().filter(|pair| left.is_some_and(|left| self.is_range_partitioned(left, pair[LEFT])));
        let descent = partitioned.find_map(|pair| self.right_alone(index, join, *pair));
        descent.map_or(Ok(None), |descent| self.align(&descent, false))
    }

    /// A key of the left side, and the tasks that about `bytes` of it could be sent to by that key.
    pub(super) fn key_ranges_of_right(
        &self,
        index: NodeIndex,
        join: &'a Join,
        bytes: u64,
    ) -> Option<(usize, Vec<RangeTask>)> {
        join.keys.iter().find_map(|pair| {
            let descent =
                self.right_alone(index, join, *pair).filter(|_| Optimization::RangePartitionedJoin.is_enabled())?;
            let range_tasks = key_ranges::assign(&self.members(&descent, descent.values.clone()), bytes, self.sizing)?;
            self.sizing.enough_partitions(range_tasks.len() as u32, bytes).then_some((pair[LEFT], range_tasks))
        })
    }

    fn right_alone(&self, index: NodeIndex, join: &'a Join, pair: [usize; 2]) -> Option<Descent<'a>> {
        let input = self.graph.nodes[index].inputs[RIGHT];
        if join.nulls_match || !join.sides[LEFT].replicable || self.analysis.is_local(input) {
            return None;
        }
        let right = self.descent(input, pair[RIGHT], !join.sides[RIGHT].needs_match, &mut Descents::new())?;
        Some(Descent { node: index, values: right.values.clone(), step: Step::Probe(join, Some(pair[LEFT]), right) })
    }

    /// A NULL is in no key range, so a column may have any only if their rows do not matter.
    fn descent(
        &self,
        index: NodeIndex,
        column: usize,
        nulls_matter: bool,
        known: &mut Descents<'a>,
    ) -> Option<Rc<Descent<'a>>> {
        if let Some(descent) = known.get(&(index, column, nulls_matter)) {
            return descent.clone();
        }
        let descent = self.descend(index, column, nulls_matter, known).map(Rc::new);
        known.insert((index, column, nulls_matter), descent.clone());
        descent
    }

    fn descend(
        &self,
        index: NodeIndex,
        column: usize,
        nulls_matter: bool,
        known: &mut Descents<'a>,
    ) -> Option<Descent<'a>> {
        let node = &self.graph.nodes[index];
        if self.analysis.is_shared(index)
            || !node.scalars.is_empty()
            || self.progress.materialized_for(index, &[]).is_some()
        {
            return None;
        }
        let origins = &node.origins[column];
        let beneath = |origin: &Origin, known: &mut _| {
            self.descent(node.inputs[origin.input], origin.column, nulls_matter, known)
        };
        let (values, step) = match &node.kind {
            Kind::Scan(scan) => {
                let clustering = scan.columns[column].clustering.as_ref();
                let clustering = clustering.filter(|found| !(nulls_matter && found.may_have_nulls))?;
                (hull(&clustering.spans), Step::Scan { column })
            }
            Kind::Grouped { keys, .. }
                if let [input] = node.inputs[..]
                    && self.reusable(input).is_some()
                    && self.is_better_in_cells(input, keys) =>
            {
                return None;
            }
            // Only the keys of a grouping have an origin. Not through a barrier: its files' bounds, which are of hidden
            // rows too, would decide which of the reader's rows are computed.
            Kind::RowWise(_) | Kind::Partial(..) | Kind::PartialTopN(_) | Kind::Grouped { .. } => {
                let input = beneath(origins.first()?, known)?;
                (input.values.clone(), Step::Over(input))
            }
            Kind::Join(join) => {
                let holds = |pair: &&[usize; 2]| origins.iter().any(|origin| pair[origin.input] == origin.column);
                let both =
                    join.keys.iter().filter(holds).find_map(|pair| self.both(index, join, *pair, nulls_matter, known));
                if both.is_some() || !join.sides[LEFT].replicable {
                    return both;
                }
                let origin = origins.iter().find(|origin| origin.input == RIGHT)?;
                // An outer join beneath may make a NULL key in any task.
                let pair = join.keys.iter().find(|pair| pair[RIGHT] == origin.column && !join.nulls_match);
                let right = beneath(origin, known)?;
                (right.values.clone(), Step::Probe(join, pair.map(|pair| pair[LEFT]), right))
            }
            _ => return None,
        };
        Some(Descent { node: index, values, step })
    }

    fn both(
        &self,
        index: NodeIndex,
        join: &'a Join,
        pair: [usize; 2],
        nulls_matter: bool,
        known: &mut Descents<'a>,
    ) -> Option<Descent<'a>> {
        let mut side = |side: usize| {
            let nulls_leave_a_trace = join.nulls_match || !join.sides[side].needs_match;
            self.descent(self.graph.nodes[index].inputs[side], pair[side], nulls_matter && nulls_leave_a_trace, known)
        };
        let sides = [side(LEFT)?, side(RIGHT)?];
        let values = hull(&[LEFT, RIGHT].map(|side| with_a_trace(join, &sides, side)));
        Some(Descent { node: index, values, step: Step::Both(join, pair[LEFT], sides) })
    }

    /// `grouped` if the descent starts beneath the node that is being placed, which will hold all of its rows.
    fn align(&mut self, descent: &Descent<'a>, grouped: bool) -> Decided<Option<Fragment>> {
        let members = self.members(descent, descent.values.clone());
        let Some(range_tasks) = key_ranges::assign(&members, 0, self.sizing) else { return Ok(None) };
        let (pushed, mut trail) = (self.pushed.clone(), Trail::default());
        let fragment =
            if grouped { self.follow(descent, &[], &mut trail)? } else { self.step(descent, &[], &mut trail)? };
        if let Some(fragment) = fragment {
            let held_bytes = trail.held_bytes + if grouped { self.bytes(descent.node, fragment.rows) } else { 0 };
            let fit = self.sizing.tasks_to_hold(held_bytes) <= range_tasks.len() as u64;
            let range_tasks =
                if fit { Some(range_tasks) } else { key_ranges::assign(&members, held_bytes, self.sizing) };
            if let Some(range_tasks) = range_tasks.filter(|range_tasks| self.can_hold(&trail.range_inputs, range_tasks))
            {
                let partitioning =
                    Partitioning::KeyRanges { scans: trail.scans, range_inputs: trail.range_inputs, range_tasks };
                return Ok(Some(Fragment { partitioning, ..fragment }));
            }
        }
        // The ordinary way comes next, and needs the filters that this one has used up.
        self.pushed = pushed;
        Ok(None)
    }

    fn members(&self, descent: &Descent, wanted: KeyRange) -> Vec<Member<'a>> {
        match &descent.step {
            Step::Scan { column } => {
                let scan = self.scan(descent.node);
                let clustering =
                    scan.columns[*column].clustering.as_ref().expect("a descent ends in a clustered column");
                vec![Member { scan, clustering, wanted }]
            }
            Step::Over(input) | Step::Probe(.., input) => self.members(input, wanted),
            Step::Both(join, _, sides) => {
                let of = |side: usize| self.members(&sides[side], common(&wanted, &with_a_trace(join, sides, side)));
                [LEFT, RIGHT].into_iter().flat_map(of).collect()
            }
        }
    }

    /// Like `compute`. Only rows that match the left side of each of `joins` matter.
    fn follow(&mut self, descent: &Descent<'a>, joins: &[LeftKey], trail: &mut Trail) -> Decided<Option<Fragment>> {
        let filters = self.push_filters(descent.node);
        let Some(mut fragment) = self.step(descent, joins, trail)? else { return Ok(None) };
        fragment.volatile |= self.graph.nodes[descent.node].volatile;
        self.apply_filters(fragment, &filters).map(Some)
    }

    fn step(&mut self, descent: &Descent<'a>, joins: &[LeftKey], trail: &mut Trail) -> Decided<Option<Fragment>> {
        let (index, node) = (descent.node, &self.graph.nodes[descent.node]);
        Ok(match &descent.step {
            Step::Scan { column } => {
                let (scan, port) = (self.scan(index), self.port(PortKind::Scan(index)));
                trail.scans.push(port);
                let all = Operator::new(
                    index,
                    Action::Scan { splits: SplitSource::List(port), spec: scan.spec.clone() },
                    Vec::new(),
                );
                let key_range = Action::KeyRange { port, column: *column, joins: joins.to_vec() };
                Some(Fragment::single(Operator::new(index, key_range, vec![all]), Vec::new(), scan.rows as f64))
            }
            Step::Over(input) => self.follow(input, joins, trail)?.map(|input| {
                if matches!(node.kind, Kind::Grouped { .. }) {
                    trail.held_bytes += self.bytes(input.root.node, input.rows);
                }
                input.apply(index, node)
            }),
            Step::Probe(join, key, right) => {
                let left = self.run_left(index, join);
                if let (Some(key), Ok((stage, _))) = (*key, left)
                    && self.is_range_partitioned(self.progress.get(stage), key)
                {
                    let mut left = self.read_whole(stage);
                    trail.range_inputs.append(&mut left.whole);
                    return self.meet((index, key), join, Ok(Some(left)), right, joins, trail);
                }
                self.offer_filters(index, join, left);
                let right = self.follow(right, joins, trail);
                let ((left, size), right) = (left?, right?);
                right
                    .filter(|right| self.broadcasts(size, right))
                    .map(|right| self.broadcast(index, join, LEFT, left, right))
            }
            Step::Both(join, key, sides) => {
                let left = self.follow(&sides[LEFT], joins, trail);
                self.meet((index, *key), join, left, &sides[RIGHT], joins, trail)?
            }
        })
    }

    /// Joins a left side of which each task has its key range.
    fn meet(
        &mut self,
        (index, key): LeftKey,
        join: &Join,
        left: Decided<Option<Fragment>>,
        right: &Descent<'a>,
        joins: &[LeftKey],
        trail: &mut Trail,
    ) -> Decided<Option<Fragment>> {
        let own = join.sides[RIGHT].needs_match.then_some((index, key));
        let right = self.follow(right, &Vec::from_iter(joins.iter().copied().chain(own)), trail);
        Ok(left?.zip(right?).map(|(left, right)| {
            trail.held_bytes += self.guess_bytes(left.root.node, &left);
            let action = Action::Join {
                template: join.template.clone(),
                build: LEFT,
                distribution: JoinDistribution::Colocated,
            };
            let rows = if join.only_tests_left { left.rows } else { left.rows.max(right.rows) };
            Fragment { rows, ..Fragment::combine(index, action, vec![left, right]) }
        }))
    }
}

/// The keys of those rows of one side that may leave a trace in the join's.
fn with_a_trace(join: &Join, sides: &[Rc<Descent>; 2], side: usize) -> KeyRange {
    let own = &sides[side].values;
    if join.sides[side].needs_match { common(own, &sides[1 - side].values) } else { own.clone() }
}
