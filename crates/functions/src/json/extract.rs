//! `json_extract` and its kin. They read a document only as far as the value that they want, and build no tree.

use arrow::array::ArrayRef;
use datafusion::common::Result;

use super::reader::{Read, Reader, Token};
use super::writer;
use crate::error::{invalid_value, quoted};
use crate::failure::rules::{CallSite, Failures};
use crate::kernel::Compiled;
use crate::{Invocation, Registry};

pub fn register(registry: &mut Registry) {
    for path in ["varchar", "char(y)"] {
        registry
            .scalar("json_extract", "The JSON value at a path such as '$.a[0]', or NULL.")
            .fails(|call| call.refuses_only(&[1]))
            .kernel(&format!("varchar, {path} -> json"), extract)
            .kernel(&format!("json, {path} -> json"), extract);
        registry
            .scalar("json_extract_scalar", "The string, number or boolean at a path, as text, or NULL.")
            .fails(on_a_bad_path)
            .kernel(&format!("varchar(x), {path} -> varchar(x)"), extract_scalar)
            .kernel(&format!("json, {path} -> varchar"), extract_scalar);
        registry
            .scalar("json_size", "The number of elements or members of the value at a path. A scalar has 0.")
            .kernel(&format!("varchar, {path} -> bigint"), size)
            .kernel(&format!("json, {path} -> bigint"), size);
    }
}

fn on_a_bad_path(call: &CallSite) -> Failures {
    let path = call.literals[1].and_then(|text| parse_path(text.try_as_str()??));
    if path.is_some() { Failures::NEVER } else { call.refuses_only(&[1]) }
}

/// Finds a member of an object, or, if it is a number, an element of an array.
pub(super) struct Segment {
    pub name: String,
    pub index: Option<usize>,
}

fn extract(call: &Invocation) -> Result<ArrayRef> {
    let mut locate = locator(call)?;
    call.collect_text(|out, row| {
        Ok(locate(row)?.is_some_and(|(mut reader, token)| writer::copy(out, &mut reader, token, 0).is_ok()))
    })
}

fn extract_scalar(call: &Invocation) -> Result<ArrayRef> {
    let mut locate = locator(call)?;
    call.collect(|row| Ok(locate(row)?.and_then(|(_, token)| token.scalar_text())))
}

fn size(call: &Invocation) -> Result<ArrayRef> {
    let mut locate = locator(call)?;
    call.collect(|row| Ok(locate(row)?.and_then(|(mut reader, token)| reader.count(token).ok())))
}

type Located<'a> = Option<(Reader<'a>, Token<'a>)>;

/// For a row, the beginning of the value at its path. What is not JSON has no value.
fn locator<'a>(call: &'a Invocation<'a>) -> Result<impl FnMut(usize) -> Result<Located<'a>>> {
    let (documents, texts) = (call.column::<&str>(0)?, call.column::<&str>(1)?);
    let invalid = |text: &str| invalid_value(format!("{} is not a JSON path like '$.name[0][\"a b\"]'", quoted(text)));
    let mut paths = Compiled::new(call, 1, move |text| parse_path(text).ok_or_else(|| invalid(text)));
    Ok(move |row| match documents.get(row).zip(texts.get(row)) {
        Some((document, text)) => Ok(follow(document, paths.get(text)?).ok().flatten()),
        None => Ok(None),
    })
}

pub(super) fn follow<'a>(document: &'a str, path: &[Segment]) -> Read<Located<'a>> {
    let (mut reader, mut token) = Reader::open(document)?;
    for segment in path {
        let child = match token {
            Token::Object => reader.find_member(|name| name.is(&segment.name))?,
            Token::Array => {
                let mut indices = 0..;
                reader.find_element(|| indices.next() == segment.index)?
            }
            _ => None,
        };
        let Some(child) = child else { return Ok(None) };
        token = child;
    }
    Ok(Some((reader, token)))
}

pub(super) fn parse_path(text: &str) -> Option<Vec<Segment>> {
    let is_word = |character: char| character.is_alphanumeric() || character == '_';
    let (mut rest, mut segments) = (text.strip_prefix('$')?, Vec::new());
    while !rest.is_empty() {
        let name;
        if let Some(after) = rest.strip_prefix("[\"") {
            (name, rest) = unquote(after)?;
        } else {
            let (word, after) = match rest.strip_prefix('.') {
                Some(after) => after.split_at(after.find(|c| !is_word(c) && c != ':').unwrap_or(after.len())),
                None => rest.strip_prefix('[')?.split_once(']').filter(|(word, _)| word.chars().all(is_word))?,
            };
            (name, rest) = (Some(word).filter(|word| !word.is_empty())?.to_owned(), after);
        }
        segments.push(Segment { index: name.parse().ok(), name });
    }
    Some(segments)
}

/// The name that ends at `"]`, and what follows that.
fn unquote(text: &str) -> Option<(String, &str)> {
    let (mut name, mut characters) = (String::new(), text.chars());
    loop {
        name.push(match characters.next()? {
            '"' => return Some((name, characters.as_str().strip_prefix(']')?)),
            '\\' => characters.next().filter(|escaped| matches!(escaped, '"' | '\\'))?,
            other => other,
        });
    }
}
