//! The items that a path finds in a document.

use std::cell::Cell;

use super::{Node, Path, Step};
use crate::cast::text::parse_float;
use crate::json::number::Number;
use crate::json::value::{Members, Value};

/// Steps like `[0, 0]` and `..a` multiply a sequence, and filters nest. This bounds both memory and time.
const MAX_ITEMS: usize = 4_000_000;

#[derive(Debug, thiserror::Error)]
pub enum PathError {
    #[error("expected {expected}, but found {found}")]
    ItemType { expected: &'static str, found: &'static str },
    #[error("the object has no member '{0}'")]
    MissingMember(String),
    #[error("a subscript is outside of the array")]
    OutOfBounds,
    #[error("an operand or a subscript is not a single number")]
    NotOneNumber,
    #[error("a number is out of range, or divided by zero")]
    Arithmetic,
    #[error("it visits more than {MAX_ITEMS} items of one document")]
    TooManyItems,
}

type Found<'a> = Result<Vec<Value<'a>>, PathError>;

impl Path {
    /// A parameter that is `None` is the empty sequence.
    pub fn evaluate<'a>(&'a self, document: &Value<'a>, parameters: &[Option<Value<'a>>]) -> Found<'a> {
        let (next_object_id, items) = (Cell::new(0), Cell::new(0));
        let evaluator = Evaluator { is_lax: self.is_lax, document, parameters, next_object_id, items };
        let found = evaluator.node(&self.root, Focus { current: &Value::Null, last: 0 });
        // A predicate takes an error for "unknown", but must not hide this one.
        evaluator.count(0).and(found)
    }
}

pub(super) struct Evaluator<'a, 'b> {
    pub is_lax: bool,
    document: &'b Value<'a>,
    parameters: &'b [Option<Value<'a>>],
    next_object_id: Cell<i64>,
    items: Cell<usize>,
}

/// What `@` and `last` stand for. The parser has checked that each is used only where it has a meaning.
#[derive(Clone, Copy)]
pub(super) struct Focus<'a, 'b> {
    current: &'b Value<'a>,
    last: i64,
}

impl<'a> Evaluator<'a, '_> {
    pub fn node(&self, node: &'a Node, focus: Focus<'a, '_>) -> Found<'a> {
        holdfast_interrupt::check();
        Ok(vec![match node {
            Node::Document => self.document.clone(),
            Node::Parameter(position) => return Ok(Vec::from_iter(self.parameters[*position].clone())),
            Node::Current => focus.current.clone(),
            Node::Last => Value::Number(Number::integer(focus.last)),
            Node::Null => Value::Null,
            Node::Boolean(value) => Value::Boolean(*value),
            Node::Number(number) => Value::Number(*number),
            Node::Text(text) => Value::Text(text.as_str().into()),
            Node::Arithmetic(left, operator, right) => {
                let operand = |node| only_number(&self.unwrapped(node, focus)?);
                Value::Number(operand(left)?.apply(*operator, operand(right)?).ok_or(PathError::Arithmetic)?)
            }
            Node::Steps(base, steps) => {
                return steps.iter().try_fold(self.node(base, focus)?, |items, step| self.step(items, step, focus));
            }
        }])
    }

    /// The items of `node`, in lax mode with the elements of each array in its place.
    pub fn unwrapped(&self, node: &'a Node, focus: Focus<'a, '_>) -> Found<'a> {
        self.unwrap_arrays(self.node(node, focus)?)
    }

    fn unwrap_arrays(&self, items: Vec<Value<'a>>) -> Found<'a> {
        if !self.is_lax || !items.iter().any(|item| matches!(item, Value::Array(_))) {
            return Ok(items);
        }
        let mut unwrapped = Vec::new();
        for item in &items {
            let elements = self.elements(item)?;
            self.count(elements.len())?;
            unwrapped.extend_from_slice(elements);
        }
        Ok(unwrapped)
    }

    pub fn count(&self, items: usize) -> Result<(), PathError> {
        self.items.set(self.items.get().saturating_add(items));
        if self.items.get() > MAX_ITEMS { Err(PathError::TooManyItems) } else { Ok(()) }
    }

    fn step(&self, items: Vec<Value<'a>>, step: &'a Step, focus: Focus<'a, '_>) -> Found<'a> {
        let keeps_arrays =
            matches!(step, Step::Descendants(_) | Step::Elements(_) | Step::AllElements | Step::Type | Step::Size);
        let mut found = Vec::new();
        for item in if keeps_arrays { items } else { self.unwrap_arrays(items)? } {
            holdfast_interrupt::check();
            let before = found.len();
            self.step_from(item, step, focus, &mut found)?;
            self.count(found.len() - before)?;
        }
        Ok(found)
    }

    fn step_from(
        &self,
        item: Value<'a>,
        step: &'a Step,
        focus: Focus<'a, '_>,
        found: &mut Vec<Value<'a>>,
    ) -> Result<(), PathError> {
        match (step, &item) {
            (Step::Member(name), Value::Object(members)) => match members.get(name.as_str()) {
                None if !self.is_lax => return Err(PathError::MissingMember(name.clone())),
                member => found.extend(member.cloned()),
            },
            (Step::AllMembers, Value::Object(members)) => found.extend(members.values().cloned()),
            (Step::KeyValue, Value::Object(members)) => {
                let id = Value::Number(Number::integer(self.next_object_id.replace(self.next_object_id.get() + 1)));
                found.extend(members.iter().map(|(name, value)| {
                    let entry = [("name", Value::Text(name.clone())), ("value", value.clone()), ("id", id.clone())];
                    Value::Object(Members::from_iter(entry.map(|(name, value)| (name.into(), value))).into())
                }));
            }
            (Step::Member(_) | Step::AllMembers, _) if self.is_lax => {}
            (Step::Member(_) | Step::AllMembers | Step::KeyValue, _) => return Err(wrong_type("an object", &item)),
            (Step::Descendants(name), _) => descendants(&item, name, found),
            (Step::AllElements, _) => found.extend_from_slice(self.elements(&item)?),
            (Step::Elements(ranges), _) => self.subscripts(self.elements(&item)?, ranges, focus, found)?,
            (Step::Filter(predicate), _) => {
                if self.predicate(predicate, Focus { current: &item, ..focus }) == Some(true) {
                    found.push(item);
                }
            }
            (Step::Type, _) => found.push(Value::Text(item.kind().into())),
            (Step::Size, _) => found.push(Value::Number(Number::integer(self.elements(&item)?.len() as i64))),
            (Step::Double, Value::Text(text)) => {
                let value = parse_float(text).ok_or_else(|| wrong_type("a number", &item))?;
                found.push(Value::Number(Number::Double(value)));
            }
            (Step::Double, _) => found.push(Value::Number(Number::Double(number(&item)?.to_f64()))),
            (Step::Numeric(apply), _) => found.push(Value::Number(apply(number(&item)?).ok_or(PathError::Arithmetic)?)),
        }
        Ok(())
    }

    /// In lax mode, anything else is an array of itself.
    fn elements<'c>(&self, item: &'c Value<'a>) -> Result<&'c [Value<'a>], PathError> {
        match item {
            Value::Array(elements) => Ok(elements),
            _ if self.is_lax => Ok(std::slice::from_ref(item)),
            _ => Err(wrong_type("an array", item)),
        }
    }

    fn subscripts(
        &self,
        elements: &[Value<'a>],
        ranges: &'a [(Node, Option<Node>)],
        focus: Focus<'a, '_>,
        found: &mut Vec<Value<'a>>,
    ) -> Result<(), PathError> {
        if elements.is_empty() {
            return if self.is_lax { Ok(()) } else { Err(PathError::OutOfBounds) };
        }
        let last = elements.len() as i64 - 1;
        let position = |node: &'a Node| {
            let value = only_number(&self.node(node, Focus { last, ..focus })?)?.to_f64();
            // Trino rounds what the path computes, and truncates what it reads from a document.
            let is_read = matches!(node, Node::Document | Node::Current)
                || matches!(node, Node::Steps(_, steps) if !matches!(steps.last(), Some(Step::Numeric(_) | Step::Double)));
            let value = if is_read { value.trunc() } else { value.round() };
            if value.abs() <= i64::MAX as f64 { Ok(value as i64) } else { Err(PathError::Arithmetic) }
        };
        for (from, to) in ranges {
            let from = position(from)?;
            let to = to.as_ref().map_or(Ok(from), position)?;
            if !self.is_lax && (from < 0 || from > to || to > last) {
                return Err(PathError::OutOfBounds);
            }
            if let (from, to) = (from.max(0), to.min(last))
                && from <= to
            {
                self.count((to - from) as usize)?;
                found.extend_from_slice(&elements[from as usize..=to as usize]);
            }
        }
        Ok(())
    }
}

fn descendants<'a>(item: &Value<'a>, name: &str, found: &mut Vec<Value<'a>>) {
    match item {
        Value::Object(members) => {
            found.extend(members.get(name).cloned());
            members.values().for_each(|member| descendants(member, name, found));
        }
        Value::Array(elements) => elements.iter().for_each(|element| descendants(element, name, found)),
        _ => {}
    }
}

fn number(item: &Value) -> Result<Number, PathError> {
    match item {
        Value::Number(number) => Ok(*number),
        Value::Huge(_) => Err(PathError::Arithmetic),
        _ => Err(wrong_type("a number", item)),
    }
}

fn only_number(items: &[Value]) -> Result<Number, PathError> {
    match items {
        [item] => number(item),
        _ => Err(PathError::NotOneNumber),
    }
}

fn wrong_type(expected: &'static str, found: &Value) -> PathError {
    PathError::ItemType { expected, found: found.kind() }
}
