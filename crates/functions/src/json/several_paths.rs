//! Several calls of `json_extract` and its kin on one column, made with one pass over each document.

use arrow::array::ArrayRef;
use datafusion::common::{Column, Result, internal_datafusion_err};
use datafusion::logical_expr::Expr;
use itertools::Itertools;

use super::extract::{Segment, parse_path};
use super::reader::{Read, Reader, Token};
use super::writer;
use crate::kernel::{BoundKernel, Output};
use crate::nested::{field, row_array};
use crate::{Context, Invocation, Kernel, Type, Typed};

/// It takes the document, and then a function's name and a path for each field of the row that it gives.
pub(super) const KERNEL: Kernel = Kernel::of_characters("$json_paths", run).called_on_null();

/// A set of paths is the bits of one word.
pub const MOST_PATHS: usize = u64::BITS as usize;
/// The search recurses once for each segment.
const MOST_SEGMENTS: usize = 32;

#[derive(Clone, Copy)]
enum Function {
    Extract,
    ExtractScalar,
    Size,
}

impl Function {
    fn named(name: &str) -> Option<Self> {
        match name {
            "json_extract" => Some(Self::Extract),
            "json_extract_scalar" => Some(Self::ExtractScalar),
            "json_size" => Some(Self::Size),
            _ => None,
        }
    }
}

/// A call that reads a valid, constant path of a column. No document makes it fail.
pub struct PathCall<'a> {
    pub document: &'a Column,
    path: &'a str,
    bound: &'a BoundKernel,
}

impl<'a> PathCall<'a> {
    pub fn of(expr: &'a Expr) -> Option<Self> {
        let Expr::ScalarFunction(call) = expr else { return None };
        let bound = BoundKernel::of(&call.func).filter(|bound| Function::named(bound.kernel().name).is_some())?;
        let [Expr::Column(document), Expr::Literal(path, _)] = &call.args[..] else { return None };
        let path = path.try_as_str()??;
        (parse_path(path)?.len() <= MOST_SEGMENTS).then_some(Self { document, path, bound })
    }

    /// Merges from one to [`MOST_PATHS`] calls on one column into a call that gives a row. With it comes, for each of
    /// them, what reads its result from that row, once the row is in the column `merged`.
    pub fn merge(calls: &[Self], merged: &Column) -> Result<(Expr, Vec<Expr>)> {
        let document = Typed::new(calls[0].document.clone().into(), calls[0].bound.binding().args[0].clone());
        let paths = calls.iter().flat_map(|call| [call.bound.kernel().name, call.path]).map(Typed::text);
        let row = Type::anonymous_row(calls.iter().map(|call| call.bound.binding().returns.clone()));
        let read = |index| field(Typed::new(merged.clone().into(), row.clone()), index).map(|field| field.expr);
        let reads = (0..calls.len()).map(read).try_collect()?;
        Ok((KERNEL.call([document].into_iter().chain(paths).collect(), row, &Context::default()).expr, reads))
    }
}

/// One field of the result.
enum Builder {
    Json(<String as Output>::Builder, String),
    Scalar(<String as Output>::Builder),
    Size(<i64 as Output>::Builder),
}

impl Builder {
    fn new(function: Function, ty: &Type, rows: usize) -> Self {
        match function {
            Function::Extract => Self::Json(String::builder(ty, rows), String::new()),
            Function::ExtractScalar => Self::Scalar(String::builder(ty, rows)),
            Function::Size => Self::Size(i64::builder(ty, rows)),
        }
    }

    fn push<'a>(&mut self, value: Option<(&Reader<'a>, Token<'a>)>) -> Result<()> {
        match self {
            Self::Json(builder, text) => {
                text.clear();
                let copied = value.and_then(|(reader, token)| writer::copy(text, &mut reader.clone(), token, 0).ok());
                Output::push(builder, copied.map(|()| text.as_str()))
            }
            Self::Scalar(builder) => Output::push(builder, value.and_then(|(_, token)| token.scalar_text())),
            Self::Size(builder) => {
                i64::push(builder, value.and_then(|(reader, token)| reader.clone().count(token).ok()))
            }
        }
    }

    fn finish(self, ty: &Type) -> Result<ArrayRef> {
        match self {
            Self::Json(builder, _) | Self::Scalar(builder) => String::finish(builder, ty),
            Self::Size(builder) => i64::finish(builder, ty),
        }
    }
}

fn run(call: &Invocation) -> Result<ArrayRef> {
    let (documents, types) = (call.column::<&str>(0)?, call.returns().children());
    let (mut builders, mut paths) = (Vec::new(), Vec::new());
    for ((name, path), ty) in (1..call.arg_count()).tuples().zip(&types) {
        let parsed = call.constant(name)?.and_then(Function::named).zip(call.constant(path)?.and_then(parse_path));
        let (function, path) = parsed.ok_or_else(|| internal_datafusion_err!("a merged JSON path is invalid"))?;
        builders.push(Builder::new(function, ty, call.rows()));
        paths.push(path);
    }
    for row in 0..call.rows() {
        holdfast_interrupt::check();
        let mut outcome = Ok(());
        follow_all(documents.get(row).unwrap_or_default(), &paths, |path, value| {
            if let Err(failure) = builders[path].push(value) {
                outcome = Err(failure);
            }
        });
        outcome?;
    }
    let fields = builders.into_iter().zip(types).map(|(builder, ty)| builder.finish(ty));
    row_array(call.returns(), fields.try_collect()?, None)
}

/// Calls `report` once for each path, with its position and the beginning of its value, if the document has one.
fn follow_all<'a>(
    document: &'a str,
    paths: &[Vec<Segment>],
    mut report: impl FnMut(usize, Option<(&Reader<'a>, Token<'a>)>),
) {
    let mut missing = u64::MAX >> (MOST_PATHS - paths.len());
    if let Ok((reader, token)) = Reader::open(document) {
        // What was found before a malformed part still counts.
        let _ = descend(reader, token, paths, missing, 0, &mut |path, reader, token| {
            missing &= !(1 << path);
            report(path, Some((reader, token)));
        });
    }
    positions(missing).for_each(|path| report(path, None));
}

/// Searches the value that `token` began for the `wanted` paths, whose first `depth` segments have led to it.
fn descend<'a>(
    mut reader: Reader<'a>,
    token: Token<'a>,
    paths: &[Vec<Segment>],
    mut wanted: u64,
    depth: usize,
    found: &mut impl FnMut(usize, &Reader<'a>, Token<'a>),
) -> Read<()> {
    let ended = those(wanted, |path| paths[path].len() == depth);
    positions(ended).for_each(|path| found(path, &reader, token));
    wanted &= !ended;
    let (mut indices, mut matching) = (0.., 0);
    while wanted != 0 {
        let child = match token {
            Token::Object => reader.find_member(|name| {
                matching = those(wanted, |path| name.is(&paths[path][depth].name));
                matching != 0
            })?,
            Token::Array => reader.find_element(|| {
                let index = indices.next();
                matching = those(wanted, |path| paths[path][depth].index == index);
                matching != 0
            })?,
            _ => None,
        };
        let Some(child) = child else { break };
        descend(reader.clone(), child, paths, matching, depth + 1, found)?;
        // Of several members with one name, only the first counts.
        wanted &= !matching;
        if wanted != 0 {
            reader.skip(child)?;
        }
    }
    Ok(())
}

#[inline]
fn positions(mut set: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let first = (set != 0).then(|| set.trailing_zeros() as usize);
        set &= set.wrapping_sub(1);
        first
    })
}

#[inline]
fn those(set: u64, test: impl Fn(usize) -> bool) -> u64 {
    positions(set).fold(0, |passed, path| passed | u64::from(test(path)) << path)
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::super::extract::follow;
    use super::*;

    #[test]
    fn each_path_finds_what_it_finds_alone_in_damaged_documents() {
        let document = r#"{"a": [1, {"b": "é\n", "0": null}, []], "b": {"a": true, "a": 2}, "\u0061": 3, "c": -0.5}"#;
        let texts = "$ $.a $.a[0] $.a[1] $.a[01] $.a[1].b $.a.1.0 $.a[2] $.a[3] $.b $.b.a $.b.c $.c $.c.c $.d";
        let (texts, letters) = (texts.split(' ').collect_vec(), document.chars().collect_vec());
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        for case in 0..5000 {
            let mut damaged = letters.clone();
            for _ in 0..case % 3 {
                let at = random.random_range(0..damaged.len());
                damaged.splice(at..=at, letters.choose(random).copied().filter(|_| random.random()));
            }
            let (damaged, count) =
                (String::from_iter(damaged), if case % 100 == 0 { MOST_PATHS } else { 1 + case % 5 });
            let paths = (0..count).map(|_| parse_path(texts.choose(random).unwrap()).unwrap()).collect_vec();
            let mut together = vec![Vec::new(); count];
            follow_all(&damaged, &paths, |path, value| together[path].push(format!("{value:?}")));
            let alone = paths.iter().map(|path| vec![format!("{:?}", follow(&damaged, path).ok().flatten())]);
            assert_eq!(together, alone.collect_vec(), "{damaged}");
        }
    }
}
