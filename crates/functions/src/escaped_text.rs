//! Stored text that is not UTF-8. Spark and Hive put any bytes in a string, but Arrow's text must be valid.
//!
//! A scan *escapes* such a value: it makes a valid text that compares as the stored bytes do. So keys, sorts, joins and bounds
//! need not know of it, and neither does planning. Only these turn it into something else:
//!
//! | who | takes `caf\xE8` as |
//! |---|---|
//! | A function of characters, such as `lower` or `LIKE` | `caf` and a *stand-in*, which is a private-use character for that byte. Its result is escaped again. |
//! | A function of bytes, such as `to_utf8`, and a table's new files | The stored bytes |
//! | A query's result | `caf` and U+FFFD |
//!
//! An escaped text has these parts. See journal/invalid-text.md.
//!
//! ```text
//! caf                the valid start
//! U+7FFF U+10FFFF    the greatest character that sorts before the rest, and one that sorts after whatever may follow that
//! e8                 the rest, in hexadecimal
//! a space, the tag   which no user knows, so that no valid text has this form
//! spaces, U+FDD0     so that its length and its end tell it from other text, without a search
//! ```

use std::borrow::Cow;
use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, RecordBatch, StringViewArray, make_array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::cast;
use arrow::datatypes::DataType;
use data_encoding::HEXLOWER;
use datafusion::common::Result;
use itertools::Itertools;
use sha2::{Digest, Sha256};

/// A noncharacter, which Unicode reserves for a program's internal use.
const END: char = '\u{FDD0}';
/// The length of an escaped text is a multiple of this.
const BLOCK_BYTES: usize = 32;
/// For the bytes from 0x80 to 0xFF, in that order.
pub(crate) const STAND_INS: RangeInclusive<char> = '\u{10FE80}'..='\u{10FEFF}';

static TAG: OnceLock<String> = OnceLock::new();

/// Derives the tag from a secret that all workers of a cluster share for good. A worker calls this before its first task.
pub fn set_secret(secret: &str) {
    TAG.get_or_init(|| HEXLOWER.encode(&Sha256::digest(secret)[..12]));
}

/// The tag is empty in a process that is no worker.
fn tag() -> &'static str {
    TAG.get().map_or("", String::as_str)
}

/// Valid text stays as it is.
pub fn escaped(stored: &[u8]) -> Cow<'_, str> {
    let start = stored.utf8_chunks().next().map_or("", |chunk| chunk.valid());
    let rest = &stored[start.len()..];
    if rest.is_empty() {
        return start.into();
    }
    let mut text = format!("{start}{}{}{} {}", character_before(rest), char::MAX, HEXLOWER.encode(rest), tag());
    let length = text.len() + END.len_utf8();
    text.extend(std::iter::repeat_n(' ', length.next_multiple_of(BLOCK_BYTES) - length).chain([END]));
    text.into()
}

/// The greatest character below U+10FFFF that sorts before these bytes, which begin with no character.
fn character_before(bytes: &[u8]) -> char {
    let (mut below, mut above) = ('\0', char::MAX);
    loop {
        let mut between = (below..above).skip(1);
        let Some(middle) = between.nth(between.size_hint().0 / 2) else { return below };
        let is_below = middle.encode_utf8(&mut [0; 4]).as_bytes() < bytes;
        *(if is_below { &mut below } else { &mut above }) = middle;
    }
}

/// Undoes [`escaped`].
pub fn stored(text: &str) -> Cow<'_, [u8]> {
    let unescape = || {
        let (start, rest) = text.strip_suffix(END)?.rsplit_once(char::MAX)?;
        let (hex, _) = rest.split_once(' ')?;
        let start = &start[..start.char_indices().next_back()?.0];
        let bytes = [start.as_bytes(), &HEXLOWER.decode(hex.as_bytes()).ok()?].concat();
        (escaped(&bytes) == text).then_some(bytes)
    };
    unescape().map_or(text.as_bytes().into(), Cow::Owned)
}

/// The text with U+FFFD for each invalid sequence of bytes.
pub fn replaced(text: &str) -> Cow<'_, str> {
    match stored(text) {
        Cow::Borrowed(_) => text.into(),
        Cow::Owned(bytes) => String::from_utf8_lossy(&bytes).into_owned().into(),
    }
}

/// Whether a text in these values, at any depth, may be escaped.
pub fn may_be_escaped(values: &dyn Array) -> bool {
    match values.data_type() {
        DataType::Utf8View => {
            let texts = values.as_string_view();
            // All candidates are found first, so that the cache misses of their ends overlap.
            let has_the_length = |row: usize| {
                let length = texts.views()[row] as u32 as usize;
                (length > 0) & length.is_multiple_of(BLOCK_BYTES)
            };
            let candidates = || BooleanBuffer::collect_bool(texts.len(), has_the_length);
            !texts.data_buffers().is_empty() && candidates().set_indices().any(|row| texts.value(row).ends_with(END))
        }
        DataType::Utf8 => values.as_string::<i32>().iter().flatten().any(|text| text.ends_with(END)),
        flat if flat.is_primitive() => false,
        _ => values.to_data().child_data().iter().any(|child| may_be_escaped(&make_array(child.clone()))),
    }
}

/// Whether a text in these values, at any depth, is escaped. Of a slice, only its own rows count.
pub(crate) fn has_escaped(values: &dyn Array) -> bool {
    let is_escaped = |text: &str| matches!(stored(text), Cow::Owned(_));
    match values.data_type() {
        DataType::Utf8View => values.as_string_view().iter().flatten().any(is_escaped),
        DataType::Utf8 => values.as_string::<i32>().iter().flatten().any(is_escaped),
        DataType::List(_) => values.as_list::<i32>().iter().flatten().any(|items| has_escaped(&items)),
        DataType::Map(..) => values.as_map().iter().flatten().any(|entries| has_escaped(&entries)),
        DataType::Struct(_) => values.as_struct().columns().iter().any(|field| has_escaped(field)),
        _ => may_be_escaped(values),
    }
}

/// The stored bytes of a column of texts.
pub fn stored_bytes(texts: &StringViewArray) -> BinaryViewArray {
    match may_be_escaped(texts) {
        true => texts.iter().map(|text| text.map(stored)).collect(),
        false => texts.clone().to_binary_view(),
    }
}

/// The rows as a query's result shows them.
pub fn shown(rows: RecordBatch) -> Result<RecordBatch> {
    if !rows.columns().iter().any(|column| may_be_escaped(column)) {
        return Ok(rows);
    }
    let columns = rows.columns().iter().map(|column| map_texts(column, replaced)).try_collect()?;
    Ok(RecordBatch::try_new(rows.schema(), columns)?)
}

/// Runs a function of characters. If any of its arguments has an escaped text, it gets stand-ins and may give them back.
pub(crate) fn by_characters(
    mut args: Vec<ArrayRef>,
    run: impl FnOnce(Vec<ArrayRef>) -> Result<ArrayRef>,
) -> Result<ArrayRef> {
    if !args.iter().any(|arg| may_be_escaped(arg)) {
        return run(args);
    }
    args = args.iter().map(|arg| map_texts(arg, with_stand_ins)).try_collect()?;
    map_texts(&run(args)?, without_stand_ins)
}

/// A stand-in that the text has of its own becomes those of its four bytes, and so comes back as it was.
fn with_stand_ins(text: &str) -> Cow<'_, str> {
    let stand_in = |byte: &u8| STAND_INS.clone().nth(usize::from(byte - 0x80)).expect("there is one for each byte");
    let mut characters = String::new();
    for chunk in stored(text).utf8_chunks() {
        for character in chunk.valid().chars() {
            match STAND_INS.contains(&character) {
                true => characters.extend(character.to_string().as_bytes().iter().map(stand_in)),
                false => characters.push(character),
            }
        }
        characters.extend(chunk.invalid().iter().map(stand_in));
    }
    characters.into()
}

fn without_stand_ins(text: &str) -> Cow<'_, str> {
    let mut bytes = Vec::with_capacity(text.len());
    for character in text.chars() {
        match STAND_INS.contains(&character) {
            true => bytes.push(character as u8),
            false => bytes.extend(character.encode_utf8(&mut [0; 4]).as_bytes()),
        }
    }
    escaped(&bytes).into_owned().into()
}

/// Changes the texts at any depth.
fn map_texts(values: &ArrayRef, map: fn(&str) -> Cow<'_, str>) -> Result<ArrayRef> {
    if values.data_type().is_string() {
        let views = cast(values, &DataType::Utf8View)?;
        let texts = views.as_string_view().iter().inspect(|_| holdfast_interrupt::check());
        return Ok(cast(&texts.map(|text| text.map(map)).collect::<StringViewArray>(), values.data_type())?);
    }
    let data = values.to_data();
    if data.child_data().is_empty() {
        return Ok(Arc::clone(values));
    }
    let children = data.child_data().iter().map(|child| map_texts(&make_array(child.clone()), map));
    let children = children.map_ok(|child| child.to_data()).try_collect()?;
    Ok(make_array(data.into_builder().child_data(children).build()?))
}

/// Whether an escaped text begins with `prefix` only if its stored bytes do. DataFusion may then test that.
/// That does not hold if case is ignored: the form of `\xC6` begins with `ſ`, which is an `s`.
pub(crate) fn is_safe_prefix(prefix: &str) -> bool {
    prefix.bytes().all(|byte| byte < 0x7F)
}

#[cfg(test)]
mod tests {
    use itertools::iproduct;

    use super::*;

    /// All that three of these parts make, in order.
    fn samples() -> Vec<Vec<u8>> {
        let valid =
            ["", "\0", " ", "a", "\x7f", "\u{80}", "ÿ", "東", "\u{d7ff}", "\u{fdd0}", "😀", "\u{10fe80}", "\u{10fffe}"];
        let invalid =
            [&b"\x80"[..], b"\xbf", b"\xc0", b"\xc3", b"\xc4", b"\xe6\x9d", b"\xed\xa0", b"\xf4\x90", b"\xfc"];
        let parts = valid.into_iter().map(str::as_bytes).chain(invalid);
        iproduct!(parts.clone(), parts.clone(), parts).map(|(a, b, c)| [a, b, c].concat()).sorted().dedup().collect()
    }

    #[test]
    fn escaped_texts_sort_as_their_bytes_do() {
        for (less, greater) in samples().iter().tuple_windows() {
            assert!(escaped(less) < escaped(greater), "{less:x?} {greater:x?}");
        }
    }

    #[test]
    fn every_form_gives_the_bytes_back() {
        for bytes in samples() {
            let text = escaped(&bytes);
            assert_eq!(
                (stored(&text), without_stand_ins(&with_stand_ins(&text))),
                (bytes.as_slice().into(), text.clone())
            );
            assert_eq!(may_be_escaped(&StringViewArray::from(vec![&*text])), str::from_utf8(&bytes).is_err());
        }
    }

    #[test]
    fn text_that_only_resembles_an_escaped_one_stays() {
        for text in ["\u{10ffff}e8 \u{fdd0}", "a\u{10ffff}e8 \u{fdd0}", &escaped(b"caf\xe8").replace("e8", "fc")] {
            assert_eq!(stored(text), text.as_bytes());
        }
    }
}
