//! Stored text that is not UTF-8, in a form that keeps it apart from all other text.
//!
//! It is the text with U+FFFD for its invalid bytes, and then a tag that spells the stored bytes. So it is equal only to
//! the same bytes, and sorts where it would without the tag. Planning lets no function see it but those here.

use std::borrow::Cow;
use std::sync::{Arc, LazyLock};

use arrow::array::{AsArray, StringViewArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use data_encoding::HEXLOWER;
use datafusion::common::Result;
use datafusion::common::utils::take_function_args;
use datafusion::logical_expr::{ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF};
use holdfast_protocol::ErrorCode;

use crate::error::error;
use crate::{Registry, same_type};

/// It sorts before all other characters.
const TAG_START: char = '\0';
/// A noncharacter, which Unicode reserves for a program's internal use.
const TAG_END: char = '\u{FDD0}';

static UNTAGGED: LazyLock<Arc<ScalarUDF>> = LazyLock::new(|| same_type::function("$untagged", 1, remove_tags));

static UNLESS_REPLACED: LazyLock<Arc<ScalarUDF>> =
    LazyLock::new(|| same_type::function("$unless_replaced", 2, refuse_replacements));

/// The message for such a text where its stored bytes are needed.
pub const REFUSAL: &str = "a text is not UTF-8, so it cannot be compared or copied as it is; \
    to have U+FFFD for its invalid bytes, write from_utf8(to_utf8(...)) around the column";

pub(crate) fn register(registry: &mut Registry) {
    registry.scalar_udfs.extend([&UNTAGGED, &UNLESS_REPLACED].map(|it| Arc::clone(it)));
}

/// Valid text gets no tag.
pub fn tagged(stored: &[u8]) -> Cow<'_, str> {
    match String::from_utf8_lossy(stored) {
        Cow::Owned(replaced) => format!("{replaced}{TAG_START}{}{TAG_END}", HEXLOWER.encode(stored)).into(),
        valid => valid,
    }
}

/// The text as a result shows it.
pub fn untagged(text: Expr) -> Expr {
    UNTAGGED.call(vec![text])
}

/// `text`, which was made of `origin`. It fails if that has a tag, and a U+FFFD has got into `text`.
pub fn unless_replaced(text: Expr, origin: Expr) -> Expr {
    UNLESS_REPLACED.call(vec![text, origin])
}

fn refuse_replacements(call: ScalarFunctionArgs) -> Result<ColumnarValue> {
    let [text, origin] = take_function_args(UNLESS_REPLACED.name(), call.args)?;
    let views = |value: &ColumnarValue| Result::<_>::Ok(cast(&value.to_array(call.number_rows)?, &DataType::Utf8View)?);
    let (texts, origins) = (views(&text)?, views(&origin)?);
    let is_replaced = |(text, origin): (Option<&str>, Option<&str>)| {
        origin.and_then(without_tag).is_some() && text.is_some_and(|it| it.contains(char::REPLACEMENT_CHARACTER))
    };
    if texts.as_string_view().iter().zip(origins.as_string_view()).any(is_replaced) {
        return Err(error(ErrorCode::NotSupported, REFUSAL));
    }
    Ok(text)
}

fn without_tag(text: &str) -> Option<&str> {
    let (replaced, hex) = text.strip_suffix(TAG_END)?.rsplit_once(TAG_START)?;
    (tagged(&HEXLOWER.decode(hex.as_bytes()).ok()?) == text).then_some(replaced)
}

fn remove_tags(call: ScalarFunctionArgs) -> Result<ColumnarValue> {
    let [value] = take_function_args(UNTAGGED.name(), call.args)?;
    let views = cast(&value.to_array(call.number_rows)?, &DataType::Utf8View)?;
    let texts = || views.as_string_view().iter();
    if !texts().flatten().any(|text| text.ends_with(TAG_END)) {
        return Ok(value);
    }
    let shown: StringViewArray = texts().map(|text| text.and_then(without_tag).or(text)).collect();
    Ok(cast(&shown, &value.data_type())?.into())
}

#[test]
fn only_a_tag_that_spells_its_own_text_is_taken_off() {
    for stored in [&b"caf\xE8"[..], b"\0\xFF\0", "\u{FDD0}".as_bytes().split_last().unwrap().1] {
        assert_eq!(without_tag(&tagged(stored)), Some(&*String::from_utf8_lossy(stored)));
    }
    for valid in ["café", "a\u{FDD0}", "a\x0061\u{FDD0}", "b\u{FFFD}\x0061ff\u{FDD0}"] {
        assert_eq!((&*tagged(valid.as_bytes()), without_tag(valid)), (valid, None));
    }
}
