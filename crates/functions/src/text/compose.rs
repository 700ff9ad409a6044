//! The functions that make a longer string: joining, padding and replacing.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringArray, StringViewArray};
use arrow::buffer::OffsetBuffer;
use datafusion::common::Result;
use itertools::Itertools;
use memchr::memmem::Finder;

use super::search::Needle;
use super::slice::first;
use super::{char_count, declared_length, require, size, varchar_of};
use crate::error::invalid_query;
use crate::failure::rules::rarely;
use crate::kernel::{Column, check_size};
use crate::types::MAX_CHAR_LENGTH;
use crate::{Invocation, Registry, Type};

pub fn register(registry: &mut Registry) {
    (registry
        .scalar("concat", "Joins strings, bytes or arrays, as || does. It is NULL if any of them is.")
        .fails(rarely))
    .kernel("varchar, varchar... -> varchar", concat)
    .kernel("char(x), char(y) -> char(u)", concat)
    .returns(|args, _| match args.iter().map(declared_length).sum::<u128>().try_into() {
        Ok(length @ ..=MAX_CHAR_LENGTH) => Ok(Type::Char(length)),
        _ => Err(invalid_query("the result would be too long for a char; cast the char to varchar first")),
    });
    (registry.scalar("concat_ws", "Joins strings with a separator, and skips those that are NULL.").fails(rarely))
        .kernel("varchar, varchar... -> varchar", concat_ws)
        .called_on_null()
        .kernel("varchar, array(varchar) -> varchar", concat_ws_of_array);
    for text in ["varchar(x)", "char(x)"] {
        (registry
            .scalar("lpad", "Cuts to a length, or fills up to it on the left.")
            .fails(|call| call.refuses_only(&[1, 2])))
        .kernel(&format!("{text}, bigint, varchar -> varchar"), |call| call.write3(pad::<true>))
        .expansive();
    }
    (registry
        .scalar("rpad", "Cuts to a length, or fills up to it on the right.")
        .fails(|call| call.refuses_only(&[1, 2])))
    .kernel("varchar(x), bigint, varchar -> varchar", |call| call.write3(pad::<false>))
    .expansive();
    (registry.scalar("replace", "Replaces every instance of a part, or removes it.").fails(rarely))
        .kernel("varchar(x), varchar(y) -> varchar(x)", replace)
        .kernel("varchar(x), varchar(y), varchar(z) -> varchar(u)", replace)
        .returns(|args, _| {
            let length = declared_length(&args[0]);
            Ok(varchar_of(length + declared_length(&args[2]) * (length + 1)))
        });
}

/// A row can name one long value many times, so it is checked as it grows.
#[inline]
pub fn append(out: &mut String, text: &str) -> Result<()> {
    check_size(out.len() + text.len())?;
    out.push_str(text);
    Ok(())
}

fn texts<'a>(call: &'a Invocation) -> Result<Vec<Column<'a, &'a str>>> {
    (0..call.arg_count()).map(|position| call.column(position)).try_collect()
}

fn concat(call: &Invocation) -> Result<ArrayRef> {
    let parts = texts(call)?;
    call.collect_text(|out, row| {
        for part in &parts {
            let Some(part) = part.get(row) else { return Ok(false) };
            append(out, part)?;
        }
        Ok(true)
    })
}

fn join<'a>(out: &mut String, separator: &str, parts: impl Iterator<Item = &'a str>) -> Result<bool> {
    for (position, part) in parts.enumerate() {
        append(out, if position == 0 { "" } else { separator })?;
        append(out, part)?;
    }
    Ok(true)
}

fn concat_ws(call: &Invocation) -> Result<ArrayRef> {
    let parts = texts(call)?;
    call.collect_text(|out, row| match parts[0].get(row) {
        Some(separator) => join(out, separator, parts[1..].iter().filter_map(|part| part.get(row))),
        None => Ok(false),
    })
}

fn concat_ws_of_array(call: &Invocation) -> Result<ArrayRef> {
    let (separators, arrays) = (call.column::<&str>(0)?, call.raw(1).as_list::<i32>());
    let elements = Column::<&str>::new(arrays.values(), &Type::VARCHAR, false)?;
    call.collect_text(|out, row| {
        let own = if call.is_constant(1) { 0 } else { row };
        let Some(separator) = separators.get(row).filter(|_| arrays.is_valid(own)) else { return Ok(false) };
        let range = arrays.offsets()[own] as usize..arrays.offsets()[own + 1] as usize;
        join(out, separator, range.filter_map(|element| elements.get(element)))
    })
}

/// How much filling a value of `length` needs.
pub fn missing(length: usize, target: i64, filling_is_empty: bool) -> Result<usize> {
    require((0..=i32::MAX.into()).contains(&target), "the length to pad to must be from 0 to 2147483647")?;
    require(!filling_is_empty, "the padding cannot be empty")?;
    Ok(size(target).saturating_sub(length))
}

pub fn pad<const LEFT: bool>(out: &mut String, text: &str, target: i64, filling: &str) -> Result<()> {
    let missing = missing(char_count(text), target, filling.is_empty())?;
    let (text, filling_length) = (first(text, size(target)), char_count(filling));
    check_size(missing / filling_length * filling.len())?;
    out.push_str(if LEFT { "" } else { text });
    out.extend(std::iter::repeat_n(filling, missing / filling_length));
    out.push_str(first(filling, missing % filling_length));
    out.push_str(if LEFT { text } else { "" });
    Ok(())
}

fn replace(call: &Invocation) -> Result<ArrayRef> {
    let new = if call.arg_count() == 2 { Some("") } else { call.constant(2)? };
    if let Some((old, new)) = call.constant::<&str>(1)?.filter(|old| !old.is_empty()).zip(new) {
        return replace_in_batch(call.raw(0).as_string_view(), old, new);
    }
    let constant = call.constant::<&str>(1)?.map(Finder::new);
    let replace = |out: &mut String, mut text: &str, old: &str, new: &str| {
        if old.is_empty() {
            return join(out, new, text.split("")).map(drop);
        }
        let needle = Needle::new(old, constant.as_ref());
        while let Some(start) = needle.find(text) {
            out.push_str(&text[..start]);
            append(out, new)?;
            text = &text[start + old.len()..];
        }
        append(out, text)
    };
    if call.arg_count() == 2 { call.write2(|out, text, old| replace(out, text, old, "")) } else { call.write3(replace) }
}

/// Searches all texts as one, which saves starting the search again for each.
#[allow(unsafe_code)]
fn replace_in_batch(texts: &StringViewArray, old: &str, new: &str) -> Result<ArrayRef> {
    let (old, new) = (old.as_bytes(), new.as_bytes());
    let length = texts.lengths().map(|length| length as usize).sum();
    check_size(length)?;
    let mut bytes = Vec::with_capacity(length);
    texts.bytes_iter().for_each(|text| bytes.extend_from_slice(text));
    let mut offsets = OffsetBuffer::<i32>::from_lengths(texts.lengths().map(|length| length as usize));
    if let (&[old], &[new]) = (old, new) {
        bytes.iter_mut().for_each(|byte| *byte = if *byte == old { new } else { *byte });
    } else {
        let finder = Finder::new(old);
        let find = |from: usize| finder.find(&bytes[from..]).map_or(usize::MAX, |found| from + found);
        let (mut out, mut ends, mut copied, mut next) = (Vec::with_capacity(length), vec![0], 0, find(0));
        for end in offsets[1..].iter().map(|end| *end as usize) {
            while next.saturating_add(old.len()) <= end {
                out.extend_from_slice(&bytes[copied..next]);
                out.extend_from_slice(new);
                copied = next + old.len();
                check_size(out.len() + length - copied)?;
                next = find(copied);
            }
            // A match across two texts is none.
            next = if next < end { find(end) } else { next };
            ends.push((out.len() + end - copied) as i32);
        }
        out.extend_from_slice(&bytes[copied..]);
        (bytes, offsets) = (out, OffsetBuffer::new(ends.into()));
    }
    // SAFETY: There is an offset for the end of each row's text, within `bytes`. Each text was UTF-8, in which other UTF-8
    // matches only whole characters, and those were replaced by UTF-8.
    let replaced = unsafe { StringArray::new_unchecked(offsets, bytes.into(), texts.nulls().cloned()) };
    debug_assert!(replaced.to_data().validate_full().is_ok());
    Ok(Arc::new(StringViewArray::from(&replaced)))
}
