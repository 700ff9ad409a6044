//! A string or a name in a JSON document. Unlike a `varchar` it may have a lone surrogate, such as the `\ud83d` that
//! JavaScript leaves when it cuts an emoji in two.

use std::borrow::Cow;
use std::hash::{Hash, Hasher};
use std::ops::Deref;

use indexmap::Equivalent;

/// As a `str` it has `?` for each lone surrogate, like a `varchar` in Trino.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Text<'a> {
    pub(super) shown: Cow<'a, str>,
    /// In order, each with the offset of its `?`.
    pub(super) lone_surrogates: Box<[(usize, u16)]>,
}

impl Text<'_> {
    /// Each run of whole characters, with the lone surrogate that ends it. The last has none.
    pub fn runs(&self) -> impl Iterator<Item = (&str, Option<u16>)> {
        let ends = self.lone_surrogates.iter().map(|(at, unit)| (*at, Some(*unit))).chain([(self.len(), None)]);
        ends.scan(0, |start, (end, unit)| Some((&self.shown[std::mem::replace(start, end + 1)..end], unit)))
    }

    /// Trino sorts names by these.
    pub fn code_units(&self) -> impl Iterator<Item = u16> {
        self.runs().flat_map(|(run, unit)| run.encode_utf16().chain(unit))
    }
}

impl<'a> From<&'a str> for Text<'a> {
    fn from(text: &'a str) -> Self {
        Self { shown: text.into(), ..Self::default() }
    }
}

impl Deref for Text<'_> {
    type Target = str;

    fn deref(&self) -> &str {
        &self.shown
    }
}

/// Like a `str`, by which members are looked up.
impl Hash for Text<'_> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.shown.hash(hasher);
    }
}

impl Equivalent<Text<'_>> for str {
    fn equivalent(&self, text: &Text) -> bool {
        text.lone_surrogates.is_empty() && text.shown == self
    }
}
