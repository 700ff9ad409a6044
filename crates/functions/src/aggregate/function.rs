//! Our aggregates as DataFusion sees them.
//!
//! Each depends on nothing but the Arrow types of its arguments, so a worker finds it by its name.

use std::any::TypeId;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, LazyLock};

use arrow::compute::SortOptions;
use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::{AggregateOrderSensitivity, format_state_name};
use datafusion::logical_expr::{Accumulator, AggregateUDFImpl, GroupsAccumulator, Signature, Volatility};

use super::accumulators::{ManyGroups, OneGroup};
use super::bag::{self, Bag};
use super::gathered::Gathered;
use super::moving::MovingFrames;
use super::sliding::Recomputed;
use super::state::{Finish, Groups, Method, State};
use super::values::type_of;
use crate::Type;

#[derive(Clone, Debug)]
pub struct Aggregate {
    name: &'static str,
    result: fn(&[Type]) -> Type,
    method: Arc<dyn Method>,
    pub repeatable: Repeatable,
    heeds_order: bool,
    sorts_rows: bool,
    is_count: bool,
    keeps_rows: bool,
    is_list: bool,
}

/// When the result is the same for any order of the rows, and any split of them among tasks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Repeatable {
    Never,
    /// Unless equal arguments can be told apart, as 0.0 and -0.0 can.
    IfPlain,
    Always,
}

impl Aggregate {
    pub fn new<S: State>(name: &'static str, result: fn(&[Type]) -> Type, finish: Finish<S>) -> Self {
        let keeps_rows = TypeId::of::<S>() == TypeId::of::<Bag>();
        Self {
            name,
            result,
            method: Arc::new(finish),
            repeatable: Repeatable::Never,
            heeds_order: false,
            sorts_rows: false,
            is_count: false,
            keeps_rows,
            is_list: false,
        }
    }

    /// It gives zero for no rows, where any other gives NULL.
    pub fn or_zero(self) -> Self {
        Self { is_count: true, ..self }
    }

    /// Its state reads the keys of the call's `ORDER BY`. Without this or [`Self::sorting_rows`], they are ignored.
    pub fn heeding_order(self) -> Self {
        Self { heeds_order: true, ..self }
    }

    /// Its state depends on the order in which the rows come. So for an `ORDER BY` they are all kept, and sorted.
    pub fn sorting_rows(self) -> Self {
        Self { sorts_rows: true, ..self.heeding_order() }
    }

    /// It gives the array of its values, for which [`Gathered`] is quicker wherever it suits.
    pub fn listing(self) -> Self {
        Self { is_list: true, ..self }
    }

    fn is_gathered(&self, arguments: &[FieldRef], is_distinct: bool, is_ordered: bool) -> bool {
        self.is_list && !is_distinct && !is_ordered && !arguments[0].data_type().is_nested()
    }

    /// The types of the columns in which rows travel beside its states: those of its arguments and sort keys, if all are flat.
    fn passed(&self, arguments: &[FieldRef], is_distinct: bool, keys: Vec<DataType>) -> Vec<DataType> {
        let is_gathered = self.is_gathered(arguments, is_distinct, !keys.is_empty());
        let arguments = arguments.iter().map(|field| field.data_type().clone());
        let all = Vec::from_iter(arguments.chain(keys.into_iter().filter(|_| self.heeds_order)));
        if is_gathered || all.iter().any(|ty| ty.is_nested() || ty.is_null()) { Vec::new() } else { all }
    }

    pub fn repeatable(self, repeatable: Repeatable) -> Self {
        Self { repeatable, ..self }
    }

    pub fn has_small_state(&self) -> bool {
        self.method.is_small()
    }

    /// For a call without `DISTINCT` or `ORDER BY`.
    pub fn moving(&self, arguments: Vec<DataType>, result: DataType) -> Box<dyn MovingFrames> {
        let (method, keeps_rows) = (Arc::clone(&self.method), self.keeps_rows);
        let (order, passed, is_distinct, is_sorted, is_gathered) = (Vec::new(), Vec::new(), false, false, false);
        let setup = Setup { method, arguments, result, order, passed, is_distinct, is_sorted, keeps_rows, is_gathered };
        self.method.moving(&Arc::new(setup))
    }

    fn setup(&self, args: &AccumulatorArgs) -> Result<Arc<Setup>> {
        let order = args.order_bys.iter().filter(|_| self.heeds_order).map(|key| key.options).collect();
        let keys = args.order_bys.iter().map(|key| key.expr.data_type(args.schema)).collect::<Result<_>>()?;
        Ok(Arc::new(Setup {
            method: Arc::clone(&self.method),
            arguments: args.expr_fields.iter().map(|field| field.data_type().clone()).collect(),
            result: args.return_type().clone(),
            order,
            passed: self.passed(args.expr_fields, args.is_distinct, keys),
            is_distinct: args.is_distinct,
            is_sorted: self.sorts_rows && !args.order_bys.is_empty(),
            keeps_rows: self.keeps_rows,
            is_gathered: self.is_gathered(args.expr_fields, args.is_distinct, !args.order_bys.is_empty()),
        }))
    }
}

/// One call of an aggregate.
#[derive(Clone, Debug)]
pub struct Setup {
    method: Arc<dyn Method>,
    pub arguments: Vec<DataType>,
    pub result: DataType,
    /// The keys of the call's `ORDER BY` come after its arguments.
    pub order: Vec<SortOptions>,
    /// See [`Aggregate::passed`].
    pub passed: Vec<DataType>,
    pub is_distinct: bool,
    /// Whether the rows are sorted before the state sees them.
    is_sorted: bool,
    /// Whether the state is a `Bag`, which drops repeats itself.
    keeps_rows: bool,
    is_gathered: bool,
}

impl Setup {
    pub fn groups(self: &Arc<Self>) -> Box<dyn Groups> {
        match (self.is_distinct || self.is_sorted) && !self.keeps_rows {
            true => (bag::of_all_rows as Finish<Bag>).groups(self),
            false if self.is_gathered => Box::new(Gathered::new(self)),
            false => self.method.groups(self),
        }
    }

    pub fn is_descending(&self) -> bool {
        self.order.first().is_some_and(|order| order.descending)
    }

    /// For rows that are distinct and in order already.
    pub fn for_prepared_rows(&self) -> Arc<Self> {
        Arc::new(Self { is_distinct: false, is_sorted: false, ..self.clone() })
    }
}

impl PartialEq for Aggregate {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl Eq for Aggregate {}

impl Hash for Aggregate {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.name.hash(hasher);
    }
}

/// The registry has checked and coerced the arguments.
pub static ANY_ARGUMENTS: LazyLock<Signature> = LazyLock::new(|| Signature::variadic_any(Volatility::Immutable));

impl AggregateUDFImpl for Aggregate {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &ANY_ARGUMENTS
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        let arguments: Vec<Type> = arguments.iter().map(type_of).collect::<Result<_>>()?;
        Ok((self.result)(&arguments).to_arrow())
    }

    fn default_value(&self, data_type: &DataType) -> Result<ScalarValue> {
        if self.is_count { ScalarValue::new_zero(data_type) } else { ScalarValue::try_new_null(data_type) }
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let is_gathered = self.is_gathered(args.input_fields, args.is_distinct, !args.ordering_fields.is_empty());
        let data_type = if is_gathered { args.return_type().clone() } else { DataType::LargeBinary };
        let keys = args.ordering_fields.iter().map(|key| key.data_type().clone()).collect();
        let types = std::iter::once(data_type).chain(self.passed(args.input_fields, args.is_distinct, keys));
        let field = |(n, data_type)| Field::new(format_state_name(args.name, &format!("state {n}")), data_type, true);
        Ok(types.enumerate().map(field).map(Arc::new).collect())
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(OneGroup::new(&self.setup(&args)?)))
    }

    fn create_sliding_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let setup = self.setup(&args)?;
        Ok(if args.is_distinct { Box::new(Recomputed::new(&setup)) } else { self.method.sliding(&setup) })
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(ManyGroups::new(self.setup(&args)?)))
    }

    /// It sorts each group itself. So the input is never sorted for it, and calls with different orders can share one.
    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        if self.heeds_order { AggregateOrderSensitivity::Beneficial } else { AggregateOrderSensitivity::Insensitive }
    }

    fn with_beneficial_ordering(self: Arc<Self>, _: bool) -> Result<Option<Arc<dyn AggregateUDFImpl>>> {
        Ok(Some(self))
    }
}
