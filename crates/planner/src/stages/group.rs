//! Brings rows with equal keys together for an aggregate or a window, with as few shuffles as will do.

use holdfast_plan::body::Action;
use holdfast_plan::graph::{Kind, NodeIndex, Shrink};
use holdfast_protocol::Optimization;

use super::fragment::{Fragment, Partitioning};
use super::{Decided, Walk};

/// Some of a grouping's keys, by which a coarser grouping above wants the rows. One shuffle by them serves both.
pub(super) struct Narrowed {
    keys: Vec<usize>,
    /// Whether the grouping above would get a hot key's rows in one task anyway, as a window without a skew plan does.
    is_skewed_anyway: bool,
}

impl Walk<'_> {
    /// The input of the node, with the rows that are equal in `keys` in one task.
    pub(super) fn group(&mut self, index: NodeIndex, keys: &[usize]) -> Decided<Fragment> {
        let (input, narrowed) = (self.graph.nodes[index].inputs[0], self.narrowed.remove(&index));
        if !self.is_better_in_cells(input, keys)
            && let Some(fragment) = self.colocated_group(input, keys)?
        {
            return Ok(fragment);
        }
        match narrowed.filter(|_| !self.progress.all_for(input).any(|materialized| materialized.is_hashed_by(keys))) {
            Some(narrowed) => self.shuffle_narrowly(input, keys, &narrowed),
            None => self.shuffle(input, keys, keys),
        }
    }

    /// Key ranges differ from query to query, so their scans cannot be shared, nor their results reused. That is worth
    /// more than to spare the shuffle of a few groups, such as days.
    pub(super) fn is_better_in_cells(&self, index: NodeIndex, keys: &[usize]) -> bool {
        let groups = || keys.iter().try_fold(1_u64, |groups, key| groups.checked_mul(self.most_values(index, *key)?));
        let reused_rows = self.reusable(index).map(|reusable| reusable.passing_rows);
        (self.sizing.shares_scans() || reused_rows.is_some())
            && matches!(self.graph.nodes[index].kind, Kind::Partial(_, Shrink::Groups | Shrink::AnyGroups(_)))
            && groups()
                .into_iter()
                .chain(reused_rows)
                .min()
                .is_some_and(|groups| self.sizing.is_small(self.bytes(index, groups as f64)))
    }

    /// If a shuffle is needed to bring equal `keys` together, it is by `hashed`, which are some of them.
    fn shuffle(&mut self, index: NodeIndex, keys: &[usize], hashed: &[usize]) -> Decided<Fragment> {
        self.narrow(index, hashed, !self.is_input_of_skew_plan(index));
        let fragment = self.distribute(index, hashed)?;
        self.bring_together(index, fragment, keys, hashed)
    }

    /// As `shuffle`, for a fragment that makes the node's rows.
    pub(super) fn bring_together(
        &mut self,
        index: NodeIndex,
        mut fragment: Fragment,
        keys: &[usize],
        hashed: &[usize],
    ) -> Decided<Fragment> {
        if fragment.is_single() || fragment.hash_keys().is_some_and(|own| own.within(keys)) {
            return Ok(fragment);
        }
        let kind = &self.graph.nodes[index].kind;
        if matches!(kind, Kind::Partial(_, Shrink::Groups | Shrink::AnyGroups(_))) {
            fragment.rows = fragment.rows.min(self.most_groups(index, keys) * self.sizing.slots());
        }
        let bytes = self.guess_bytes(index, &fragment);
        let partitions = match kind {
            // With more partitions, the stage would be volatile.
            Kind::Partial(_, Shrink::AnyGroups(_)) if self.sizing.is_small(bytes) => 1,
            _ => self.sizing.partitions(bytes),
        };
        Optimization::NarrowedShuffle.record((hashed.len() < keys.len()).into());
        let stage = self.cut(index, fragment, hashed, partitions);
        self.read(stage)
    }

    /// A guess at the most combinations of values that these columns of the node can have.
    pub(super) fn most_groups(&self, index: NodeIndex, keys: &[usize]) -> f64 {
        keys.iter().map(|key| self.most_values(index, *key).map_or(f64::INFINITY, |n| n.max(1) as f64)).product()
    }

    fn shuffle_narrowly(&mut self, index: NodeIndex, keys: &[usize], narrowed: &Narrowed) -> Decided<Fragment> {
        let fragment = self.shuffle(index, keys, &narrowed.keys)?;
        match (&fragment.root.action, &fragment.partitioning) {
            (&Action::Read { port, .. }, Partitioning::Hashed { .. })
                if !narrowed.is_skewed_anyway && self.is_lopsided(port) =>
            {
                let (stage, partitions) = (self.stage_at(port).stage, self.stage_at(port).partitions);
                let all = self.read_partitioned(stage, Partitioning::Producers);
                let again = self.cut(index, all, keys, partitions);
                self.read(again)
            }
            _ => Ok(fragment),
        }
    }

    /// Looks beneath the node for a grouping by `keys` and more. Narrowing takes enough values to keep all tasks busy.
    fn narrow(&mut self, index: NodeIndex, keys: &[usize], is_skewed_anyway: bool) {
        let node = &self.graph.nodes[index];
        let beneath = keys.iter().map(|key| Some(node.origins[*key].first()?.column)).collect::<Option<Vec<_>>>();
        let Some(beneath) = beneath.filter(|_| !self.analysis.is_shared(index)) else { return };
        match &node.kind {
            Kind::RowWise(_) | Kind::Barrier => self.narrow(node.inputs[0], &beneath, is_skewed_anyway),
            Kind::Partial(..) | Kind::PartialTopN(_) => self.narrow(node.inputs[0], &beneath, false),
            Kind::Grouped { keys: own, .. } if own.len() > beneath.len() && !self.is_in_skew_plan(index) => {
                let values = keys.iter().filter_map(|key| self.most_values(index, *key)).max();
                let bytes = self.bytes(index, self.analysis.fact_rows(index) as f64);
                if values.is_some_and(|values| self.sizing.spreads_well(values, bytes))
                    && Optimization::NarrowedShuffle.is_enabled()
                {
                    self.narrowed.insert(index, Narrowed { keys: beneath, is_skewed_anyway });
                }
            }
            _ => {}
        }
    }
}
