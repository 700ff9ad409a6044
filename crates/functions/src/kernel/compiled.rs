//! Patterns and formats, compiled once if they are constant, and otherwise once for each text in a batch.

use std::any::Any;
use std::collections::HashMap;
use std::sync::Arc;

use datafusion::common::Result;

use super::Invocation;

/// A compiled pattern may take megabytes.
const MAX_KEPT: usize = 16;

pub struct Compiled<'a, T, F> {
    call: &'a Invocation<'a>,
    is_constant: bool,
    compile: F,
    constant: Option<Arc<T>>,
    kept: HashMap<&'a str, T>,
}

impl<'a, T: Any + Send + Sync, F: Fn(&str) -> Result<T>> Compiled<'a, T, F> {
    /// For the argument at `position`. Nothing is compiled, and so nothing fails, until a row needs it.
    pub fn new(call: &'a Invocation<'a>, position: usize, compile: F) -> Self {
        Self { call, is_constant: call.is_constant(position), compile, constant: None, kept: HashMap::new() }
    }

    /// For the texts of any arguments.
    pub fn of_several(call: &'a Invocation<'a>, compile: F) -> Self {
        Self { call, is_constant: false, compile, constant: None, kept: HashMap::new() }
    }

    #[inline]
    pub fn get(&mut self, text: &'a str) -> Result<&T> {
        if !self.is_constant {
            if !self.kept.contains_key(text) {
                if self.kept.len() == MAX_KEPT {
                    self.kept.clear();
                }
                self.kept.insert(text, (self.compile)(text)?);
            }
            return Ok(&self.kept[text]);
        }
        Ok(match &mut self.constant {
            Some(compiled) => compiled,
            empty => empty.insert(self.call.prepared(text, || (self.compile)(text))?),
        })
    }
}
