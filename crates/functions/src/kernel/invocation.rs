//! One run of a kernel over one batch.

use std::any::Any;
use std::sync::{Arc, OnceLock};

use arrow::array::{Array, ArrayRef, BooleanArray, UInt32Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::kernels::merge::merge;
use arrow::compute::{filter, take};
use datafusion::common::{DataFusionError, Result, internal_datafusion_err};
use datafusion::logical_expr::ColumnarValue;
use holdfast_protocol::QueryError;
use itertools::Itertools;

use super::output::collect_present;
use super::{Binding, Column, Input, Output, Run};
use crate::classify::causes;
use crate::escaped_text::{by_characters, has_escaped, may_be_escaped};
use crate::lambda::{Callable, is_caught};
use crate::{Context, Type, Zone};

pub struct Invocation<'a> {
    /// A constant is an array of one row.
    args: Vec<(ArrayRef, bool)>,
    rows: usize,
    binding: &'a Binding,
    prepared: &'a OnceLock<Box<dyn Any + Send + Sync>>,
}

macro_rules! map_over {
    ($name:ident: $($input:ident $value:ident $position:literal),+) => {
        /// Applies `f` to each row. A NULL argument gives NULL, unless `f` takes it as an `Option`.
        pub fn $name<'s, $($input: Input<'s>,)+ R: Output>(
            &'s self,
            mut f: impl FnMut($($input),+) -> Result<R>,
        ) -> Result<ArrayRef> {
            $(let $value = self.column::<$input>($position)?;)+
            let mut missing = None;
            $(missing = NullBuffer::union(missing.as_ref(), $value.missing(self.rows).as_ref());)+
            collect_present(self.returns(), self.rows, missing, &|failure| self.catch(failure), #[inline(always)] |row| {
                if !($($input::IS_FIXED_SIZE)&&+) {
                    holdfast_interrupt::check();
                }
                f($($value.present(row)),+)
            })
        }
    };
}

macro_rules! write_over {
    ($name:ident: $($input:ident $value:ident $position:literal),+) => {
        /// Like the `map` of as many arguments, but `f` writes each text into one buffer, and allocates nothing.
        pub fn $name<'s, $($input: Input<'s>,)+ R: Outcome>(
            &'s self,
            mut f: impl FnMut(&mut String, $($input),+) -> R,
        ) -> Result<ArrayRef> {
            $(let $value = self.column::<$input>($position)?;)+
            self.collect_text(|out, row| {
                $(let Some($value) = $value.get(row) else { return Ok(false) };)+
                f(out, $($value),+).into_result().map(|()| true)
            })
        }
    };
}

/// What writing a text returns: nothing, if it cannot fail.
pub trait Outcome {
    fn into_result(self) -> Result<()>;
}

impl Outcome for () {
    fn into_result(self) -> Result<()> {
        Ok(())
    }
}

impl Outcome for Result<()> {
    fn into_result(self) -> Result<()> {
        self
    }
}

impl<'a> Invocation<'a> {
    pub(super) fn new(
        args: Vec<ColumnarValue>,
        rows: usize,
        binding: &'a Binding,
        prepared: &'a OnceLock<Box<dyn Any + Send + Sync>>,
    ) -> Result<Self> {
        let args = args.into_iter().map(|arg| match arg {
            ColumnarValue::Array(array) => Ok((array, false)),
            ColumnarValue::Scalar(value) => value.to_array().map(|array| (array, true)),
        });
        Ok(Self { args: args.try_collect()?, rows, binding, prepared })
    }

    /// Runs a kernel that looks at the characters of its texts. The rows that have text that is not UTF-8 run apart from
    /// the others, so that no row's value depends on its neighbours in the batch.
    pub(super) fn by_characters(self, run: Run) -> Result<ArrayRef> {
        let suspects = self.args.iter().filter(|(array, _)| may_be_escaped(array)).collect_vec();
        if suspects.is_empty() {
            return run(&self);
        }
        let is_invalid = BooleanBuffer::collect_bool(self.rows, |row| {
            suspects.iter().any(|(array, is_constant)| has_escaped(&array.slice(if *is_constant { 0 } else { row }, 1)))
        });
        match is_invalid.count_set_bits() {
            0 => run(&self),
            all if all == self.rows => self.with_stand_ins(run),
            _ => {
                let valid = run(&self.only(!&is_invalid)?)?;
                let invalid = self.only(is_invalid.clone())?.with_stand_ins(run)?;
                Ok(merge(&is_invalid.into(), &invalid, &valid)?)
            }
        }
    }

    /// The same call on some of the rows.
    fn only(&self, rows: BooleanBuffer) -> Result<Self> {
        let rows = BooleanArray::from(rows);
        let args = self.args.iter().map(|(array, is_constant)| match is_constant {
            true => Ok((Arc::clone(array), true)),
            false => filter(array, &rows).map(|array| (array, false)),
        });
        Ok(Self { args: args.try_collect()?, rows: rows.true_count(), ..*self })
    }

    fn with_stand_ins(self, run: Run) -> Result<ArrayRef> {
        let (arrays, are_constant): (_, Vec<bool>) = self.args.into_iter().unzip();
        by_characters(arrays, |arrays| run(&Self { args: arrays.into_iter().zip(are_constant).collect(), ..self }))
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn arg_count(&self) -> usize {
        self.binding.args.len()
    }

    pub fn arg_type(&self, position: usize) -> &'a Type {
        &self.binding.args[position]
    }

    pub fn returns(&self) -> &'a Type {
        &self.binding.returns
    }

    /// The session's.
    pub fn zone(&self) -> Zone {
        self.binding.zone
    }

    /// The zone and the clock. The user, catalog and schema are folded while binding, and do not reach workers.
    pub fn context(&self) -> Context {
        let Binding { zone, now_us, is_tried, .. } = *self.binding;
        Context { zone, clock: crate::Clock::at(now_us), is_tried, ..Context::default() }
    }

    /// Gives a row's failure back, unless the row is to be NULL for it. A kernel need not ask: `try` then finds the row itself.
    #[cold]
    pub fn catch(&self, failure: DataFusionError) -> Result<()> {
        let code = || causes(&failure).find_map(|cause| Some(cause.downcast_ref::<QueryError>()?.code));
        if self.binding.is_null_on_failure && code().is_some_and(is_caught) { Ok(()) } else { Err(failure) }
    }

    pub fn is_constant(&self, position: usize) -> bool {
        self.args[position].1
    }

    /// The argument as it came: a constant has one row.
    pub fn raw(&self, position: usize) -> &ArrayRef {
        &self.args[position].0
    }

    /// The argument with a value for every row.
    pub fn array(&self, position: usize) -> Result<ArrayRef> {
        let array = self.raw(position);
        if array.len() == self.rows {
            return Ok(Arc::clone(array));
        }
        Ok(take(array, &UInt32Array::from_value(0, self.rows), None)?)
    }

    pub fn column<'s, T: Input<'s>>(&'s self, position: usize) -> Result<Column<'s, T>> {
        Column::new(self.raw(position), self.arg_type(position), self.is_constant(position))
    }

    /// `None` if the argument varies, or is NULL.
    pub fn constant<'s, T: Input<'s>>(&'s self, position: usize) -> Result<Option<T>> {
        Ok(if self.is_constant(position) { self.column(position)?.get(0) } else { None })
    }

    /// The argument that is a lambda.
    pub fn lambda(&self, position: usize) -> Result<Callable<'_>> {
        let mut captured = &self.args[self.arg_count()..];
        let lambdas = self.binding.args.iter().positions(|ty| matches!(ty, Type::Function(..)));
        for (at, closure) in lambdas.zip(&self.binding.closures) {
            let own;
            (own, captured) = captured.split_at(closure.capture_count());
            if at == position
                && let Type::Function(_, returns) = self.arg_type(at)
            {
                return Ok(Callable::new(closure, returns, own.iter().map(|(array, _)| array).collect()));
            }
        }
        Err(internal_datafusion_err!("argument {position} is no lambda"))
    }

    /// Keeps something costly, such as a compiled pattern, from batch to batch. A lambda's captured value or a
    /// subquery's may be constant in one batch and another in the next, so `make` runs again if `key` changes.
    pub fn prepared<T: Any + Send + Sync>(&self, key: &str, make: impl FnOnce() -> Result<T>) -> Result<Arc<T>> {
        type Kept<T> = (String, Arc<T>);
        let Some(kept) = self.prepared.get() else {
            let made = Arc::new(make()?);
            self.prepared.get_or_init(|| Box::new((key.to_owned(), Arc::clone(&made))));
            return Ok(made);
        };
        let (kept_key, kept) =
            kept.downcast_ref::<Kept<T>>().ok_or_else(|| internal_datafusion_err!("a kernel prepares two things"))?;
        if kept_key == key { Ok(Arc::clone(kept)) } else { make().map(Arc::new) }
    }

    /// The result, from a value for each row's number.
    pub fn collect<R: Output>(&self, mut value: impl FnMut(usize) -> Result<Option<R>>) -> Result<ArrayRef> {
        let mut builder = R::builder(self.returns(), self.rows);
        for row in 0..self.rows {
            holdfast_interrupt::check();
            R::push(&mut builder, value(row).or_else(|failure| self.catch(failure).map(|()| None))?)?;
        }
        R::finish(builder, self.returns())
    }

    /// The result, from a text that is written for each row's number. `write` says whether the row has one.
    pub fn collect_text(&self, mut write: impl FnMut(&mut String, usize) -> Result<bool>) -> Result<ArrayRef> {
        let (mut builder, mut text) = (<&str>::builder(self.returns(), self.rows), String::new());
        for row in 0..self.rows {
            holdfast_interrupt::check();
            text.clear();
            let is_valid = write(&mut text, row).or_else(|failure| self.catch(failure).map(|()| false))?;
            <&str>::push(&mut builder, is_valid.then_some(&text))?;
        }
        <&str>::finish(builder, self.returns())
    }

    write_over!(write1: A a 0);
    write_over!(write2: A a 0, B b 1);
    write_over!(write3: A a 0, B b 1, C c 2);

    map_over!(map1: A a 0);
    map_over!(map2: A a 0, B b 1);
    map_over!(map3: A a 0, B b 1, C c 2);
    map_over!(map4: A a 0, B b 1, C c 2, D d 3);
}

#[cfg(test)]
mod tests {
    use arrow::array::{Int64Array, NullArray};
    use datafusion::common::ScalarValue;
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::error::invalid_value;

    #[test]
    fn mapping_by_runs_gives_the_values_and_the_error_of_mapping_by_rows() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        let (binding, prepared) =
            (Binding::new(vec![Type::Bigint; 3], Type::Bigint, &Context::default()), OnceLock::new());
        let sum = |a: i64, b: i64, c: Option<i64>| match a + b + c.unwrap_or(-1) {
            sum if sum % 500 == 0 => Err(invalid_value(format!("{a} {b}"))),
            sum => Ok(sum),
        };
        for rows in 1..600 {
            let argument = |_| {
                let (kind, valid_share) = (random.random_range(0..10), *[1., 1., 0.99, 0.6].choose(random).unwrap());
                let mut value = |_| random.random_bool(valid_share).then(|| random.random_range(0..1000));
                match kind {
                    0 => ColumnarValue::Array(Arc::new(NullArray::new(rows))),
                    1 | 2 => ColumnarValue::Scalar(ScalarValue::Int64(value(0))),
                    _ => ColumnarValue::Array(Arc::new(Int64Array::from_iter((0..rows + 3).map(value)).slice(3, rows))),
                }
            };
            let call = Invocation::new((0..3).map(argument).collect(), rows, &binding, &prepared).unwrap();
            let [a, b, c] = [0, 1, 2].map(|position| call.column::<i64>(position).unwrap());
            let by_rows =
                call.collect(|row| a.get(row).zip(b.get(row)).map(|(a, b)| sum(a, b, c.get(row))).transpose());
            assert_eq!(call.map3(sum).map_err(|error| error.to_string()), by_rows.map_err(|error| error.to_string()));
        }
    }
}
