//! `json_exists`, `json_value` and `json_query`: a path's items, and what to give if there are none or it fails.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, Int64Array, Scalar, new_null_array};
use arrow::compute::kernels::zip::zip;
use datafusion::common::{Result, internal_datafusion_err};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::path::{ParseError, Path};
use super::scalars;
use super::transport::{Argument, Format, Input};
use super::value::Value;
use super::writer::Astral;
use crate::cast::{can_cast, coerce, try_cast_array};
use crate::error::{invalid_query, invalid_value, not_supported, quoted};
use crate::kernel::Output;
use crate::nested::lists::{Shape, element_type};
use crate::nested::row_array;
use crate::{Context, Invocation, Kernel, Registry, Type, Typed, datetime};

const EXISTS: Kernel = Kernel::of_characters("$json_exists", run_exists).called_on_null();
const VALUE: Kernel = Kernel::of_characters("$json_value", run_value).called_on_null();
const QUERY: Kernel = Kernel::of_characters("$json_query", run_query).called_on_null();
const ITEMS: Kernel = Kernel::of_characters("$json_items", run_items).called_on_null();

// The positions of their arguments.
const CLAUSES: usize = 0;
const ON_EMPTY: usize = 1;
const ON_ERROR: usize = 2;
const DOCUMENT: usize = 3;
const FIRST_PARAMETER: usize = 4;

pub(super) fn register(registry: &mut Registry) {
    registry.kernels(&[EXISTS, VALUE, QUERY, ITEMS]);
}

pub struct Search {
    pub document: Input,
    pub path: String,
    pub passing: Vec<(String, Input)>,
    /// What to give if the path finds nothing. `None` makes it an error.
    pub on_empty: Option<Typed>,
    pub on_error: Option<Typed>,
}

/// How `json_query` makes one text of the items.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub enum Wrapping {
    #[default]
    None,
    /// A string also loses its quotes.
    Unquoted,
    /// In an array, unless they are one array or object.
    Conditional,
    Unconditional,
}

/// What a kernel must know beyond its values. It travels as a constant argument.
#[derive(Serialize, Deserialize)]
struct Clauses {
    path: String,
    names: Vec<String>,
    fails_on_empty: bool,
    fails_on_error: bool,
    wrapping: Wrapping,
}

impl Search {
    pub fn exists(self, context: &Context) -> Result<Typed> {
        self.call(EXISTS, Type::Boolean, Wrapping::None, context)
    }

    pub fn value(self, returns: Type, context: &Context) -> Result<Typed> {
        if !scalars::is_scalar(&returns) && !is_moment(&returns) {
            return Err(invalid_query(format!("json_value cannot return {returns}")));
        }
        self.call(VALUE, returns, Wrapping::None, context)
    }

    /// Gives `varchar`.
    pub fn query(self, wrapping: Wrapping, context: &Context) -> Result<Typed> {
        self.call(QUERY, Type::VARCHAR, wrapping, context)
    }

    /// An array of each item's text and number. It is empty for NULL, and after an error that is not raised.
    pub fn items(self, context: &Context) -> Result<Typed> {
        self.call(ITEMS, Type::array(Type::anonymous_row([Type::VARCHAR, Type::Bigint])), Wrapping::None, context)
    }

    fn call(self, kernel: Kernel, returns: Type, wrapping: Wrapping, context: &Context) -> Result<Typed> {
        let (names, parameters): (Vec<_>, Vec<_>) = self.passing.into_iter().unzip();
        if let Some(name) = names.iter().duplicates().next() {
            return Err(invalid_query(format!("{} is passed to a JSON path twice", quoted(name))));
        }
        if parameters.iter().any(|parameter| is_moment(&parameter.value.ty)) {
            return Err(not_supported("a date or time as the parameter of a JSON path"));
        }
        let (fails_on_empty, fails_on_error) = (self.on_empty.is_none(), self.on_error.is_none());
        let clauses = Clauses { path: self.path, names, fails_on_empty, fails_on_error, wrapping };
        clauses.parse_path()?;
        let mut args = vec![Typed::text(&serde_json::to_string(&clauses).expect("plain data always encodes"))];
        for default in [self.on_empty, self.on_error] {
            args.push(default.map_or_else(|| Typed::null(returns.clone()), |value| coerce(value, &returns, context))?);
        }
        let document = Input { format: self.document.format.or(Some(Format::Json)), ..self.document };
        for input in std::iter::once(document).chain(parameters) {
            args.push(input.lower(context)?);
        }
        Ok(kernel.call(args, returns, context))
    }
}

fn is_moment(ty: &Type) -> bool {
    datetime::is_temporal(ty) && !matches!(ty, Type::IntervalDayTime | Type::IntervalYearMonth)
}

impl Clauses {
    fn parse_path(&self) -> Result<Path> {
        Path::parse(&self.path, &self.names.iter().map(String::as_str).collect_vec()).map_err(|error| match error {
            ParseError::Unsupported(what) => not_supported(format!("{what} in a JSON path")),
            _ => invalid_query(format!("the JSON path {} is not valid: {error}", quoted(&self.path))),
        })
    }
}

/// One run of a search over a batch, which notes the rows that take a default.
struct Run<'a> {
    call: &'a Invocation<'a>,
    clauses: &'a Clauses,
    path: &'a Path,
    document: Argument<'a>,
    parameters: Vec<Argument<'a>>,
    is_empty: Vec<bool>,
    has_failed: Vec<bool>,
}

fn prepare(call: &Invocation) -> Result<Arc<(Clauses, Path)>> {
    let text = call.column::<&str>(CLAUSES)?.get(0).unwrap_or_default();
    call.prepared(text, || {
        let clauses: Clauses = serde_json::from_str(text).map_err(|error| internal_datafusion_err!("{error}"))?;
        clauses.parse_path().map(|path| (clauses, path))
    })
}

impl<'a> Run<'a> {
    fn new(call: &'a Invocation<'a>, (clauses, path): &'a (Clauses, Path)) -> Result<Self> {
        let parameters =
            (FIRST_PARAMETER..call.arg_count()).map(|position| Argument::new(call, position)).try_collect()?;
        let (is_empty, has_failed) = (vec![false; call.rows()], vec![false; call.rows()]);
        Ok(Self { call, clauses, path, document: Argument::new(call, DOCUMENT)?, parameters, is_empty, has_failed })
    }

    /// `None` if the document is NULL, or the row has failed.
    fn items(&mut self, row: usize) -> Result<Option<Vec<Value<'a>>>> {
        let parameter = |argument: &Argument<'a>| match argument {
            Argument::Documents(_) => argument.get(row),
            Argument::Scalars(_) => Ok(argument.get(row)?.or(Some(Value::Null))),
        };
        match (self.document.get(row), self.parameters.iter().map(parameter).collect::<Result<Vec<_>, _>>()) {
            (Ok(None), _) => Ok(None),
            (Ok(Some(document)), Ok(parameters)) => {
                self.path.evaluate(&document, &parameters).map(Some).or_else(|error| self.fail(row, error))
            }
            _ => self.fail(row, "its input is not JSON"),
        }
    }

    /// The one item that `combine` leaves.
    fn item(&mut self, row: usize, combine: impl Fn(Vec<Value<'a>>) -> Vec<Value<'a>>) -> Result<Option<Value<'a>>> {
        let Some(items) = self.items(row)? else { return Ok(None) };
        if items.is_empty() {
            self.is_empty[row] = true;
            return if self.clauses.fails_on_empty { self.error("it finds nothing") } else { Ok(None) };
        }
        match combine(items).into_iter().exactly_one() {
            Ok(item) => Ok(Some(item)),
            Err(_) => self.fail(row, "it finds more than one item"),
        }
    }

    fn fail<T>(&mut self, row: usize, reason: impl std::fmt::Display) -> Result<Option<T>> {
        self.has_failed[row] = true;
        if self.clauses.fails_on_error { self.error(reason) } else { Ok(None) }
    }

    fn error<T>(&self, reason: impl std::fmt::Display) -> Result<T> {
        Err(invalid_value(format!("the JSON path {} fails: {reason}", quoted(&self.clauses.path))))
    }

    fn with_defaults(self, mut results: ArrayRef) -> Result<ArrayRef> {
        for (position, takes_default) in [(ON_EMPTY, self.is_empty), (ON_ERROR, self.has_failed)] {
            let (defaults, mask) = (self.call.raw(position), BooleanArray::from(takes_default));
            if mask.true_count() > 0 && defaults.null_count() < defaults.len() {
                results = match defaults.len() {
                    1 => zip(&mask, &Scalar::new(defaults), &results)?,
                    _ => zip(&mask, defaults, &results)?,
                };
            }
        }
        Ok(results)
    }
}

fn run_exists(call: &Invocation) -> Result<ArrayRef> {
    let prepared = prepare(call)?;
    let mut run = Run::new(call, &prepared)?;
    let results = call.collect(|row| Ok(run.items(row)?.map(|items| !items.is_empty())))?;
    run.with_defaults(results)
}

fn run_value(call: &Invocation) -> Result<ArrayRef> {
    let (prepared, to) = (prepare(call)?, call.returns());
    let mut run = Run::new(call, &prepared)?;
    let item = |row| Ok(run.item(row, |items| items)?.unwrap_or(Value::Null));
    let items = (0..call.rows()).map(item).collect::<Result<Vec<_>>>()?;
    let results = scalars::to_column(&items, to, |column, from| match can_cast(from, to) {
        true => try_cast_array(column, from, to, &call.context()),
        false => Ok(new_null_array(&to.to_arrow(), column.len())),
    })?;
    for (row, item) in items.iter().enumerate() {
        if results.is_null(row) && !matches!(item, Value::Null) {
            run.fail::<()>(row, format_args!("the {} that it finds cannot be cast to {to}", item.kind()))?;
        }
    }
    run.with_defaults(results)
}

fn run_query(call: &Invocation) -> Result<ArrayRef> {
    let prepared = prepare(call)?;
    let (mut run, wrapping) = (Run::new(call, &prepared)?, prepared.0.wrapping);
    let results = call.collect_text(|out, row| {
        let item = run.item(row, |items| match (wrapping, &items[..]) {
            (Wrapping::None | Wrapping::Unquoted, _) => items,
            (Wrapping::Conditional, [only]) if only.is_container() => items,
            _ => vec![Value::Array(items.into())],
        })?;
        match (&item, wrapping) {
            (Some(Value::Text(text)), Wrapping::Unquoted) => out.push_str(text),
            (Some(item), _) => item.write(out, Astral::Escaped),
            (None, _) => {}
        }
        Ok(item.is_some())
    })?;
    run.with_defaults(results)
}

fn run_items(call: &Invocation) -> Result<ArrayRef> {
    let prepared = prepare(call)?;
    let mut run = Run::new(call, &prepared)?;
    let (mut texts, mut numbers, mut out) = (<&str>::builder(&Type::VARCHAR, call.rows()), Vec::new(), String::new());
    let shape = Shape::try_new((0..call.rows()).map(|row| {
        let items = run.items(row)?.unwrap_or_default();
        for item in &items {
            out.clear();
            item.write(&mut out, Astral::Plain);
            <&str>::push(&mut texts, Some(&out))?;
        }
        numbers.extend(1..=items.len() as i64);
        Ok(Some(items.len()))
    }))?;
    let fields = vec![<&str>::finish(texts, &Type::VARCHAR)?, Arc::new(Int64Array::from(numbers))];
    shape.list(row_array(element_type(call.returns()), fields, None)?)
}
