//! Chooses how the two sides of a join meet, from their real sizes.
//!
//! The left side, which is expected to be the smaller, runs first. If it is small enough it is broadcast, and
//! the right side is joined where it is made, without ever being shuffled. So it is if the left can be
//! range-partitioned to match it. Otherwise both are partitioned.

use holdfast_plan::body::{Action, JoinDistribution};
use holdfast_plan::graph::{Join, Kind, NodeIndex};
use holdfast_protocol::{Optimization, StageId};

use super::exchange::Size;
use super::fragment::{Fragment, HashKeys, Partitioning};
use super::sizing::guessed_pairs;
use super::{Decided, Waiting, Walk};

pub(super) const LEFT: usize = 0;
pub(super) const RIGHT: usize = 1;

/// What a hash table adds for each row that it holds: its hash, its link and its share of the slots.
const TABLE_BYTES_PER_ROW: f64 = 24.;

impl<'a> Walk<'a> {
    pub(super) fn join(&mut self, index: NodeIndex, join: &'a Join) -> Decided<Fragment> {
        if let Some(fragment) = self.colocated_join(index, join)? {
            return Ok(fragment);
        }
        let inputs = &self.graph.nodes[index].inputs;
        let left = self.run_left(index, join);
        if left.is_err() && self.goes_ahead(index, join) {
            self.keep(inputs[RIGHT], &join.keys_of(RIGHT))?;
            return Err(Waiting);
        }
        self.offer_filters(index, join, left);
        let right = self.distribute_unresolved(inputs[RIGHT], &join.keys_of(RIGHT));
        let ((left, size), right) = (left?, right?);

        let both_small =
            right.is_single() && self.sizing.is_small(size.bytes) && Optimization::BroadcastJoin.is_enabled();
        if both_small || (join.sides[LEFT].replicable && self.broadcasts(size, &right)) {
            return Ok(self.broadcast(index, join, LEFT, left, right));
        }
        let right = self.resolve(right)?;
        if join.keys.is_empty() {
            return self.join_without_keys(index, join, left, right);
        }
        if let Some(materialized) =
            self.progress.materialized_for(inputs[RIGHT], &join.keys_of(RIGHT)).map(|materialized| materialized.stage)
        {
            let other = self.sizes_or_estimate(materialized, |sizing, other| !sizing.broadcasts(other, size))?;
            if join.sides[RIGHT].replicable && self.sizing.broadcasts(other, size) {
                let left = self.read(left)?;
                return Ok(self.broadcast(index, join, RIGHT, materialized, left));
            }
        }
        self.partition_both(index, join, left, right)
    }

    /// Whether the right side should be scanned and shuffled beside the left, and not wait for its keys and its size.
    /// Those would save little of a table that is slight beside the left's, unless they could prune it.
    fn goes_ahead(&self, index: NodeIndex, join: &Join) -> bool {
        let [left, mut right] = self.graph.nodes[index].inputs[..] else { return false };
        while let Kind::RowWise(_) | Kind::Barrier = self.graph.nodes[right].kind {
            right = self.graph.nodes[right].inputs[0];
        }
        let Kind::Scan(scan) = &self.graph.nodes[right].kind else { return false };
        !join.keys.is_empty()
            && !self.analysis.is_local(right)
            && scan.files.listed().is_some()
            && scan.columns.iter().all(|column| column.clustering.is_none())
            && self.sizing.is_slight_beside(self.analysis.scanned(right), self.analysis.scanned(left))
    }

    pub(super) fn run_left(&mut self, index: NodeIndex, join: &'a Join) -> Decided<(StageId, Size)> {
        self.offer_null_filters(index, join);
        let stage = self.keep_left(index, join)?;
        Ok((stage, self.sizes(stage)?))
    }

    /// Any layout can be broadcast. The left side gets the one that it would need otherwise, unless that is unlikely
    /// and would make a broadcast slow.
    fn keep_left(&mut self, index: NodeIndex, join: &'a Join) -> Decided<StageId> {
        let (input, keys) = (self.graph.nodes[index].inputs[LEFT], join.keys_of(LEFT));
        let is_settled = self.analysis.is_shared(input) || self.progress.materialized_for(input, &keys).is_some();
        if is_settled || keys.is_empty() || !join.sides[LEFT].replicable {
            return self.keep(input, &keys);
        }
        let fragment = self.compute(input)?;
        let bytes = self.guess_bytes(input, &fragment);
        Ok(match self.key_ranges_of_right(index, join, bytes) {
            Some((key, range_tasks)) => self.cut_by_key_ranges(input, fragment, key, &range_tasks),
            None if self.sizing.is_better_whole(bytes) => self.cut(input, fragment, &[], 1),
            None => self.cut(input, fragment, &keys, self.sizing.partitions(bytes)),
        })
    }

    pub(super) fn broadcasts(&self, table: Size, probe: &Fragment) -> bool {
        self.sizing.broadcasts(table, Size { rows: probe.rows as u64, bytes: self.guess_bytes(probe.root.node, probe) })
    }

    /// Gives all of the side `build` to every task of the other.
    pub(super) fn broadcast(
        &mut self,
        index: NodeIndex,
        join: &Join,
        build: usize,
        stage: StageId,
        mut probe: Fragment,
    ) -> Fragment {
        let partitioning = std::mem::replace(&mut probe.partitioning, Partitioning::Single)
            .through(&self.graph.nodes[index], 1 - build);
        let table = self.read_whole(stage);
        let rows =
            if join.keys.is_empty() { guessed_pairs(table.rows, probe.rows) } else { table.rows.max(probe.rows) };
        let action = Action::Join { template: join.template.clone(), build, distribution: JoinDistribution::Broadcast };
        let inputs = if build == LEFT { vec![table, probe] } else { vec![probe, table] };
        Fragment { partitioning, rows, ..Fragment::combine(index, action, inputs) }
    }

    /// Any row may match any other, so one side goes to every task however large it is, or one task does it all.
    fn join_without_keys(
        &mut self,
        index: NodeIndex,
        join: &Join,
        left: StageId,
        right: Fragment,
    ) -> Decided<Fragment> {
        let input = self.graph.nodes[index].inputs[RIGHT];
        let right = match self.progress.materialized_for(input, &[]) {
            Some(materialized) => materialized.stage,
            None => self.cut(input, right, &[], 1),
        };
        let (stages, sizes) = ([left, right], [self.sizes(left)?, self.sizes(right)?]);
        let build = if sizes[LEFT].bytes <= sizes[RIGHT].bytes { LEFT } else { RIGHT };
        let probe = stages[1 - build];
        let probe = if join.sides[build].replicable { self.read(probe)? } else { self.read_whole(probe) };
        Ok(self.broadcast(index, join, build, stages[build], probe))
    }

    fn partition_both(&mut self, index: NodeIndex, join: &Join, left: StageId, right: Fragment) -> Decided<Fragment> {
        let node = &self.graph.nodes[index];
        let bytes = self.sizes(left)?.bytes.saturating_add(self.guess_bytes(node.inputs[RIGHT], &right));
        let left = self.read(left)?;
        let left = self.partition(node.inputs[LEFT], left, &join.keys_of(LEFT), bytes);
        let right = self.partition(node.inputs[RIGHT], right, &join.keys_of(RIGHT), bytes);
        let mut sides = [left?, right?];

        let side_bytes = [LEFT, RIGHT].map(|side| {
            self.guess_bytes(node.inputs[side], &sides[side]) as f64 + sides[side].rows * TABLE_BYTES_PER_ROW
        });
        let build = if side_bytes[LEFT] <= side_bytes[RIGHT] { LEFT } else { RIGHT };
        let skewed = self.skewed(join, &sides).filter(|_| Optimization::SkewedJoin.is_enabled());
        let spreads = [LEFT, RIGHT]
            .map(|side| std::mem::replace(&mut sides[side].partitioning, Partitioning::Single).through(node, side));
        let [Partitioning::Hashed { reads, keys }, Partitioning::Hashed { reads: more_reads, keys: more_keys }] =
            spreads
        else {
            unreachable!("both sides were just partitioned");
        };
        let partitioning =
            skewed.unwrap_or(Partitioning::Hashed { reads: [reads, more_reads].concat(), keys: keys.merge(more_keys) });
        let action =
            Action::Join { template: join.template.clone(), build, distribution: JoinDistribution::Partitioned };
        Ok(Fragment { partitioning, ..Fragment::combine(index, action, sides.into()) })
    }

    /// A hot partition can be divided if its rows come straight from a stage, and the other side's may be repeated.
    fn skewed(&self, join: &Join, sides: &[Fragment; 2]) -> Option<Partitioning> {
        let (&Action::Read { port: left, .. }, &Action::Read { port: right, .. }) =
            (&sides[LEFT].root.action, &sides[RIGHT].root.action)
        else {
            return None;
        };
        let choices = [(right, left, join.sides[LEFT]), (left, right, join.sides[RIGHT])];
        let (divided, repeated, _) = choices
            .into_iter()
            .find(|(divided, repeated, other)| other.replicable && self.has_hot_range(*divided, *repeated))?;
        Some(Partitioning::Skewed { divided, repeated })
    }

    /// One side, hashed by exactly `keys`, finely enough for a join of `bytes` in all.
    fn partition(&mut self, index: NodeIndex, side: Fragment, keys: &[usize], bytes: u64) -> Decided<Fragment> {
        let fine = |partitions| self.sizing.enough_partitions(partitions, bytes);
        if let Partitioning::Hashed { reads, keys: own } = &side.partitioning
            && own.are(keys)
            && reads.iter().all(|port| fine(self.stage_at(*port).partitions))
        {
            return Ok(side);
        }
        let materialized = self
            .progress
            .all_for(index)
            .find(|materialized| materialized.is_hashed_by(keys) && fine(materialized.partitions));
        let stage = match materialized {
            Some(materialized) => materialized.stage,
            None => self.cut(index, side, keys, self.sizing.partitions(bytes)),
        };
        self.rough_sizes(stage)?;
        Ok(self.read_partitioned(stage, |port| Partitioning::Hashed { reads: vec![port], keys: HashKeys::new(keys) }))
    }
}
