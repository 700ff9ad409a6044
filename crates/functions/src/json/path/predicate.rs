//! The conditions of a path's filters. They have three values, and any error is "unknown": `None`.

use super::Predicate;
use super::evaluate::{Evaluator, Focus};
use crate::json::value::Value;
use crate::ops::Comparison;

impl<'a> Evaluator<'a, '_> {
    pub fn predicate(&self, predicate: &'a Predicate, focus: Focus<'a, '_>) -> Option<bool> {
        self.count(1).ok()?;
        match predicate {
            Predicate::Compare(left, comparison, right) => {
                self.compare(&self.unwrapped(left, focus).ok()?, *comparison, &self.unwrapped(right, focus).ok()?)
            }
            Predicate::StartsWith(whole, prefix) => {
                let (whole, prefix) = (self.unwrapped(whole, focus).ok()?, self.node(prefix, focus).ok()?);
                let [Value::Text(prefix)] = prefix.as_slice() else { return None };
                self.any(whole.iter().map(|item| match item {
                    Value::Text(text) => Some(text.starts_with(&**prefix)),
                    _ => None,
                }))
            }
            Predicate::Exists(node) => Some(!self.node(node, focus).ok()?.is_empty()),
            Predicate::IsUnknown(inner) => Some(self.predicate(inner, focus).is_none()),
            Predicate::Not(inner) => self.predicate(inner, focus).map(|value| !value),
            Predicate::All(terms) => self.connect(terms, false, focus),
            Predicate::Any(terms) => self.connect(terms, true, focus),
        }
    }

    /// One term with the `decisive` value settles it, even beside an unknown one.
    fn connect(&self, terms: &'a [Predicate], decisive: bool, focus: Focus<'a, '_>) -> Option<bool> {
        let mut outcome = Some(!decisive);
        for term in terms {
            match self.predicate(term, focus) {
                Some(value) if value == decisive => return Some(decisive),
                Some(_) => {}
                None => outcome = None,
            }
        }
        outcome
    }

    /// Whether any pair compares so. JSON's null equals itself, differs from all else, and has no order.
    fn compare(&self, left: &[Value<'a>], comparison: Comparison, right: &[Value<'a>]) -> Option<bool> {
        self.count(left.len().saturating_mul(right.len()) / 16).ok()?;
        let is_null = |item: &Value| matches!(item, Value::Null);
        let pairs = || {
            left.iter()
                .flat_map(|left| right.iter().map(move |right| (left, right)))
                .inspect(|_| holdfast_interrupt::check())
        };
        let of_values = || pairs().filter(|(left, right)| !is_null(left) && !is_null(right));
        if of_values().any(|(left, right)| left.is_container() || right.is_container()) {
            return None;
        }
        let by_null = pairs().any(|(left, right)| match comparison {
            Comparison::Eq => is_null(left) && is_null(right),
            Comparison::NotEq => is_null(left) != is_null(right),
            _ => false,
        });
        let by_value = of_values().map(|pair| {
            let order = match pair {
                (Value::Number(left), Value::Number(right)) => left.compare(*right),
                (Value::Text(left), Value::Text(right)) => Some(left.cmp(right)),
                (Value::Boolean(left), Value::Boolean(right)) => Some(left.cmp(right)),
                _ => return None,
            };
            Some(order.map_or(comparison == Comparison::NotEq, |order| comparison.accepts(order)))
        });
        self.any(std::iter::once(Some(by_null)).chain(by_value))
    }

    /// Lax mode stops at the first match. Strict mode looks at all, so a later unknown still counts.
    fn any(&self, outcomes: impl Iterator<Item = Option<bool>>) -> Option<bool> {
        let mut found = false;
        for outcome in outcomes {
            found |= outcome?;
            if found && self.is_lax {
                break;
            }
        }
        Some(found)
    }
}
