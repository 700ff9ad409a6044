//! Rules out manifests, files and row groups whose bounds show that no row in them can pass a filter.

use std::cell::OnceCell;
use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, UInt64Array, new_null_array};
use arrow::compute::kernels::cmp::gt;
use arrow::compute::{cast, concat};
use arrow::datatypes::{DataType, Float64Type, Schema, SchemaRef};
use datafusion::common::Column;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::error::Result;
use datafusion::physical_expr::expressions::{CastExpr, TryCastExpr, case, lit};
use datafusion::physical_expr::utils::Guarantee;
use datafusion::physical_expr::{PhysicalExpr, PhysicalExprSimplifier};
use datafusion::physical_expr_common::physical_expr::snapshot_physical_expr_opt;
use datafusion::physical_optimizer::pruning::{PruningPredicate, PruningPredicateBuilder, PruningStatistics};
use datafusion::scalar::ScalarValue;

use crate::convert::Conversion;
use crate::invalid_text;
use crate::schema::null;

/// What is known of one column in each of several containers of rows. NULL means unknown.
#[derive(Clone, Debug)]
pub struct Bounds {
    pub min: ArrayRef,
    pub max: ArrayRef,
    pub nulls: UInt64Array,
}

impl Bounds {
    pub fn unknown(data_type: &DataType, containers: usize) -> Self {
        Self::all_null(data_type, UInt64Array::new_null(containers))
    }

    pub fn all_null(data_type: &DataType, rows: UInt64Array) -> Self {
        let unknown = new_null_array(data_type, rows.len());
        Self { min: unknown.clone(), max: unknown, nulls: rows }
    }

    pub fn constant(value: &ScalarValue, rows: UInt64Array) -> Self {
        match value.to_array_of_size(rows.len()) {
            Ok(_) if value.is_null() => Self::all_null(&value.data_type(), rows),
            Ok(values) => Self { min: values.clone(), max: values, nulls: UInt64Array::from_value(0, rows.len()) },
            Err(_) => Self::unknown(&value.data_type(), rows.len()),
        }
    }

    /// From the least value, the greatest value and the count of NULLs of each container.
    pub fn from_scalars(
        data_type: &DataType,
        containers: Vec<(Option<ScalarValue>, Option<ScalarValue>, Option<u64>)>,
    ) -> Self {
        let unknown = null(data_type);
        let array = |values: Vec<Option<ScalarValue>>| {
            ScalarValue::iter_to_array(values.into_iter().map(|value| value.unwrap_or_else(|| unknown.clone())))
        };
        let (min, max, nulls): (Vec<_>, Vec<_>, Vec<_>) = containers.into_iter().collect();
        match (array(min), array(max)) {
            (Ok(min), Ok(max)) => Self { min, max, nulls: nulls.into() },
            _ => Self::unknown(data_type, nulls.len()),
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.min.get_array_memory_size() + self.max.get_array_memory_size() + self.nulls.get_array_memory_size()
    }

    /// Those of one container.
    pub fn of(&self, container: usize) -> Self {
        let (min, max) = (self.min.slice(container, 1), self.max.slice(container, 1));
        Self { min, max, nulls: self.nulls.slice(container, 1) }
    }

    /// How far apart a container's least and greatest value are, if they are numbers or times.
    pub fn span(&self, container: usize) -> Option<f64> {
        self.ends(container).map(|(least, greatest)| greatest - least)
    }

    /// The least value and the greatest, as numbers.
    pub fn ends(&self, container: usize) -> Option<(f64, f64)> {
        let position = |bounds: &ArrayRef| {
            let number = match bounds.data_type() {
                time if time.is_temporal() => cast(&bounds.slice(container, 1), &DataType::Int64).ok()?,
                number if number.is_numeric() => bounds.slice(container, 1),
                _ => return None,
            };
            cast(&number, &DataType::Float64).ok()?.as_primitive::<Float64Type>().iter().next()?
        };
        Some((position(&self.min)?, position(&self.max)?)).filter(|(least, greatest)| (greatest - least).is_finite())
    }

    /// Sound only for casts that keep order, as those from a file's type to its table's do.
    pub fn cast(self, data_type: &DataType) -> Option<Self> {
        self.convert(data_type, Conversion::Exact)
    }

    /// Converts the bounds in the same way as the values that they describe.
    pub fn convert(self, data_type: &DataType, conversion: Conversion) -> Option<Self> {
        let (min, max) = (conversion.apply(&self.min, data_type).ok()?, conversion.apply(&self.max, data_type).ok()?);
        Some(Self { min, max, nulls: self.nulls })
    }

    /// Whether any containers of so many rows could have them.
    pub(crate) fn are_possible(&self, rows: &UInt64Array) -> bool {
        let has_values = |container: usize| self.min.logical_nulls().is_none_or(|nulls| nulls.is_valid(container));
        let is_counted = |(container, (nulls, rows)): (usize, (Option<u64>, &u64))| {
            nulls.is_none_or(|nulls| nulls < *rows || (nulls == *rows && !has_values(container)))
        };
        self.are_ordered() && self.nulls.iter().zip(rows.values()).enumerate().all(is_counted)
    }

    fn are_ordered(&self) -> bool {
        gt(&self.min, &self.max).is_ok_and(|is_inverted| is_inverted.true_count() == 0)
    }

    pub fn concat(data_type: &DataType, parts: &[Self]) -> Self {
        let join = |pick: fn(&Self) -> &dyn Array| concat(&parts.iter().map(pick).collect::<Vec<_>>());
        match (join(|part| &part.min), join(|part| &part.max), join(|part| &part.nulls)) {
            (Ok(min), Ok(max), Ok(nulls)) => Self { min, max, nulls: nulls.as_primitive().clone() },
            _ => Self::unknown(data_type, parts.iter().map(|part| part.nulls.len()).sum()),
        }
    }
}

/// Whether a writer's bounds for this type are values of their column. Those of floats leave NaN out, and those of text
/// and bytes may be cut short.
pub fn has_exact_bounds(data_type: &DataType) -> bool {
    use DataType::*;
    data_type.is_integer() || matches!(data_type, Boolean | Date32 | Timestamp(..) | Decimal64(..) | Decimal128(..))
}

#[derive(Clone, Debug)]
pub struct Pruner {
    schema: SchemaRef,
    predicates: Vec<Arc<PruningPredicate>>,
    /// Whether a predicate needs the bounds of text widened. See [`invalid_text::is_sensitive`].
    widens_text: bool,
}

impl Pruner {
    /// `filters` are over `schema`. A dynamic filter counts as it stands now.
    pub fn new<'a>(schema: &SchemaRef, filters: impl IntoIterator<Item = &'a Arc<dyn PhysicalExpr>>) -> Self {
        let build = |filter: &Arc<dyn PhysicalExpr>| {
            let filter = hide_disordering_casts(filter.clone(), schema).ok()?;
            PruningPredicateBuilder::new().with_file_schema(schema.clone()).build(filter)
        };
        let predicates: Vec<_> = filters.into_iter().filter_map(build).collect();
        let widens_text = predicates.iter().any(|predicate| invalid_text::is_sensitive(predicate.orig_expr()));
        Self { schema: schema.clone(), predicates, widens_text }
    }

    /// The same pruner, but it asks only for the bounds of the first `columns`. The others count as unknown.
    pub fn of_first_columns(&self, columns: usize) -> Self {
        Self { schema: Arc::new(Schema::new(&self.schema.fields()[..columns])), ..self.clone() }
    }

    /// The same pruner, for bounds of the stored bytes of text. Unlike a manifest's, they need no widening.
    pub fn for_footers(&self) -> Self {
        Self { widens_text: false, ..self.clone() }
    }

    /// Whether bounds can say nothing about any of the filters.
    pub fn is_empty(&self) -> bool {
        self.predicates.is_empty()
    }

    /// Like `keep`, where only one column's bounds are known.
    pub fn keep_by_column(&self, rows: &UInt64Array, column: usize, bounds: &Bounds) -> Vec<bool> {
        let unknown = |other: usize| Bounds::unknown(self.schema.field(other).data_type(), rows.len());
        self.keep(rows, |other| if other == column { bounds.clone() } else { unknown(other) })
    }

    /// Sets of values, in every one of which a passing row has its value of this column.
    pub fn required_values(&self, column: usize) -> impl Iterator<Item = Vec<&ScalarValue>> {
        let guarantees = self.predicates.iter().flat_map(|predicate| predicate.literal_guarantees());
        let name = self.schema.fields().get(column).map(|field| field.name());
        let required =
            guarantees.filter(move |found| found.guarantee == Guarantee::In && Some(&found.column.name) == name);
        let required = required.filter(|found| !found.literals.iter().any(invalid_text::may_be_escaped));
        required.map(|found| found.literals.iter().collect())
    }

    /// Which containers may hold a passing row. `bounds` is asked only for the columns that matter, by their position.
    pub fn keep(&self, rows: &UInt64Array, bounds: impl Fn(usize) -> Bounds) -> Vec<bool> {
        let known = vec![OnceCell::new(); self.schema.fields().len()];
        let bounds = |column| invalid_text::widened(bounds(column), self.widens_text);
        let containers = Containers { schema: &self.schema, rows, bounds, known };
        let mut keep = vec![true; rows.len()];
        // A predicate can fail on a bound, by overflow for one, although no row would make it fail. It then says nothing.
        for verdicts in self.predicates.iter().filter_map(|predicate| predicate.prune(&containers).ok()) {
            keep.iter_mut().zip(verdicts).for_each(|(keep, verdict)| *keep &= verdict);
        }
        keep
    }
}

/// DataFusion takes the casts of a column's bounds for the bounds of its casts, and a cast to be NULL only where the
/// column is. Yet -5 and 5 are both true, with false between them. It sees nothing through a `CASE` without an `ELSE`.
fn hide_disordering_casts(filter: Arc<dyn PhysicalExpr>, schema: &Schema) -> Result<Arc<dyn PhysicalExpr>> {
    let hide = |node: Arc<dyn PhysicalExpr>| {
        let misleads = match node.downcast_ref::<CastExpr>() {
            Some(cast) => !keeps_order(&cast.expr().data_type(schema)?, cast.cast_type()),
            None => node.is::<TryCastExpr>(),
        };
        if !misleads {
            return Ok(Transformed::no(node));
        }
        case(None, vec![(lit(true), node)], None).map(Transformed::yes)
    };
    let snapshot = snapshot_physical_expr_opt(filter)?;
    // A dynamic filter is made after the optimizer has run, so nothing has simplified it yet.
    let filter =
        if snapshot.transformed { PhysicalExprSimplifier::new(schema).simplify(snapshot.data)? } else { snapshot.data };
    filter.transform_up(hide).data()
}

fn keeps_order(from: &DataType, to: &DataType) -> bool {
    // Other zones set their clocks back.
    let is_moment = |data_type: &DataType| match data_type {
        DataType::Timestamp(_, zone) => matches!(zone.as_deref(), None | Some("UTC" | "+00:00")),
        other => matches!(other, DataType::Date32 | DataType::Date64),
    };
    let families: [fn(&DataType) -> bool; 4] =
        [DataType::is_numeric, DataType::is_string, DataType::is_binary, is_moment];
    from == to || families.iter().any(|holds| holds(from) && holds(to))
}

struct Containers<'a, F> {
    schema: &'a SchemaRef,
    rows: &'a UInt64Array,
    bounds: F,
    known: Vec<OnceCell<Bounds>>,
}

impl<F: Fn(usize) -> Bounds> Containers<'_, F> {
    fn column(&self, column: &Column) -> Option<&Bounds> {
        let position = self.schema.index_of(&column.name).ok()?;
        Some(self.known[position].get_or_init(|| (self.bounds)(position)))
    }

    /// Writers leave NaN out of the bounds of floats, while comparisons here rank it beyond every number. A manifest
    /// may have copied bounds that are the wrong way round from its files.
    fn ordered(&self, column: &Column) -> Option<&Bounds> {
        self.column(column).filter(|bounds| !bounds.min.data_type().is_floating() && bounds.are_ordered())
    }
}

impl<F: Fn(usize) -> Bounds> PruningStatistics for Containers<'_, F> {
    fn min_values(&self, column: &Column) -> Option<ArrayRef> {
        Some(self.ordered(column)?.min.clone())
    }

    fn max_values(&self, column: &Column) -> Option<ArrayRef> {
        Some(self.ordered(column)?.max.clone())
    }

    fn num_containers(&self) -> usize {
        self.rows.len()
    }

    fn null_counts(&self, column: &Column) -> Option<ArrayRef> {
        Some(Arc::new(self.column(column)?.nulls.clone()))
    }

    fn row_counts(&self) -> Option<ArrayRef> {
        Some(Arc::new(self.rows.clone()))
    }

    fn contained(&self, _: &Column, _: &HashSet<ScalarValue>) -> Option<BooleanArray> {
        None
    }
}
