//! What distribution needs to know of a join.

use datafusion::common::{JoinSide, JoinType, NullEquality, Result};
use datafusion::physical_plan::joins::utils::build_join_schema;
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec};
use holdfast_plan::graph::{Join, Kind, NodeIndex, Origin, Side};
use holdfast_plan::template::Exec;

use super::Draft;
use super::columns::column_index;

/// The part that DataFusion's join operators have in common.
pub struct Shape<'a> {
    join_type: JoinType,
    keys: Vec<[usize; 2]>,
    projection: Option<&'a [usize]>,
    /// `NOT IN`: one NULL on one side decides the fate of all rows on the other.
    null_aware: bool,
}

impl<'a> Shape<'a> {
    pub fn of(operator: &'a Exec) -> Option<Self> {
        if operator.fetch().is_some() {
            None
        } else if let Some(join) = operator.downcast_ref::<HashJoinExec>() {
            let projection = join.projection.as_deref();
            Some(Self { join_type: join.join_type, keys: keys(join), projection, null_aware: join.null_aware })
        } else if let Some(join) = operator.downcast_ref::<NestedLoopJoinExec>() {
            let projection = join.projection().as_deref();
            Some(Self { join_type: *join.join_type(), keys: Vec::new(), projection, null_aware: false })
        } else {
            let cross = Self { join_type: JoinType::Inner, keys: Vec::new(), projection: None, null_aware: false };
            operator.is::<CrossJoinExec>().then_some(cross)
        }
    }

    pub fn draft(self, operator: &Exec, inputs: Vec<NodeIndex>) -> Result<Draft> {
        if self.null_aware {
            let draft = Draft::encoding(operator, inputs, |template| Kind::Grouped { template, keys: Vec::new() })?;
            return Ok(draft.labelled("join"));
        }
        let nulls_match = operator
            .downcast_ref::<HashJoinExec>()
            .is_some_and(|join| join.null_equality == NullEquality::NullEqualsNull);
        let (origins, sides) = (self.origins(operator), Side::both(self.join_type));
        let only_tests_left = matches!(self.join_type, JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark);
        let draft = Draft::encoding(operator, inputs, |template| {
            Kind::Join(Join { template, keys: self.keys, nulls_match, sides, only_tests_left })
        })?;
        Ok(Draft { origins, ..draft.labelled("join") })
    }

    fn origins(&self, operator: &Exec) -> Vec<Vec<Origin>> {
        let children = operator.children();
        let (_, columns) = build_join_schema(&children[0].schema(), &children[1].schema(), &self.join_type);
        let all = columns.iter().map(|column| match column.side {
            JoinSide::Left => self.origins_of(0, column.index),
            JoinSide::Right => self.origins_of(1, column.index),
            JoinSide::None => Vec::new(),
        });
        let all: Vec<_> = all.collect();
        match self.projection {
            Some(kept) => kept.iter().map(|column| all[*column].clone()).collect(),
            None => all,
        }
    }

    fn origins_of(&self, input: usize, column: usize) -> Vec<Origin> {
        let (sides, other) = (Side::both(self.join_type), 1 - input);
        let padded_with_nulls = !sides[other].needs_match;
        if padded_with_nulls {
            return Vec::new();
        }
        let matched = self.keys.iter().filter(|pair| sides[input].needs_match && pair[input] == column);
        let matched = matched.map(|pair| Origin { input: other, column: pair[other] });
        std::iter::once(Origin { input, column }).chain(matched).collect()
    }
}

/// Equal values hash alike only if they have one type. Matching rows are equal in any subset of the keys, so a pair
/// that is in doubt is left out.
fn keys(join: &HashJoinExec) -> Vec<[usize; 2]> {
    let (left, right) = (join.left().schema(), join.right().schema());
    let pairs = join.on().iter().filter_map(|(left, right)| Some([column_index(left)?, column_index(right)?]));
    pairs.filter(|pair| left.field(pair[0]).data_type() == right.field(pair[1]).data_type()).collect()
}
