//! String functions that Trino does not have, or not with these arguments, as PostgreSQL and DataFusion spell them.

use data_encoding::{BASE64, HEXLOWER};
use datafusion::common::Result;
use datafusion::logical_expr::Expr;
use itertools::Itertools;
use sha2::{Digest, Sha224, Sha384};

use super::encoding::Base;
use super::slice::{after, first};
use super::{case, char_count, compose, hash, require, search, size};
use crate::cast::cast;
use crate::error::{invalid_value, quoted};
use crate::escaped_text::stored;
use crate::failure::rules::never;
use crate::kernel::{Run, check_size};
use crate::{Call, Registry, Type, Typed};

pub fn register(registry: &mut Registry) {
    for (name, description, signature, run) in &INFALLIBLE {
        registry.scalar(name, description).extension().fails(never).kernel(signature, *run);
    }
    for (name, description, signature, run) in &OTHERS {
        registry.scalar(name, description).extension().kernel(signature, *run);
    }
    let of_bytes: [(&str, &str, &str, Run); 3] = [
        ("octet_length", "The bytes in a string.", "varchar -> bigint", |call| {
            call.map1(|text: &str| Ok(stored(text).len() as i64))
        }),
        ("bit_length", "The bits in a string.", "varchar -> bigint", |call| {
            call.map1(|text: &str| Ok(stored(text).len() as i64 * 8))
        }),
        ("md5", "", "varchar -> varchar", |call| {
            call.map1(|text: &str| Ok(HEXLOWER.encode(&hash::md5(&stored(text)))))
        }),
    ];
    for (name, description, signature, run) in of_bytes {
        registry.scalar(name, description).extension().fails(never).kernel(signature, run).of_bytes();
    }
    (registry.scalar("encode", "").extension())
        .kernel("varchar, varchar -> varchar", |call| call.map2(|text: &str, name| encode(&stored(text), name)))
        .of_bytes();
    for (name, same) in [("char_length", "length"), ("character_length", "length"), ("btrim", "trim")] {
        let mut function =
            registry.scalar(name, if same == "trim" { "The same as trim." } else { "The same as length." });
        let signatures: &[&str] = if same == "trim" {
            &["varchar(x) -> varchar(x)", "varchar(x), varchar -> varchar(x)"]
        } else {
            &["varchar -> bigint"]
        };
        for signature in signatures {
            function =
                function.extension().lower(signature, move |call| Ok(crate::call(same, call.args, call.context)?.expr));
        }
    }
    (registry.scalar("lpad", "").fails(|call| call.refuses_only(&[1])).extension())
        .kernel("varchar, bigint -> varchar", |call| {
            call.write2(|out, text, n| compose::pad::<true>(out, text, n, " "))
        })
        .expansive();
    (registry.scalar("rpad", "").fails(|call| call.refuses_only(&[1])).extension())
        .kernel("varchar, bigint -> varchar", |call| {
            call.write2(|out, text, n| compose::pad::<false>(out, text, n, " "))
        })
        .expansive();
    registry.scalar("concat", "").extension().lower("any... -> varchar", |call| of_texts("concat", call));
    registry
        .scalar("concat_ws", "")
        .extension()
        .lower("varchar, any... -> varchar", |call| of_texts("concat_ws", call));
    registry.scalar("substring_index", "").alias("substr_index");
}

type Definition = (&'static str, &'static str, &'static str, Run);

const INFALLIBLE: [Definition; 9] = [
    (
        "left",
        "The first characters, or all but the last if the count is negative.",
        "varchar(x), bigint -> varchar(x)",
        |call| {
            call.map2(|text, count: i64| Ok(first(text, if count < 0 { all_but(text, count) } else { size(count) })))
        },
    ),
    (
        "right",
        "The last characters, or all but the first if the count is negative.",
        "varchar(x), bigint -> varchar(x)",
        |call| {
            call.map2(|text, count: i64| {
                Ok(after(text, if count < 0 { size(count.saturating_neg()) } else { all_but(text, count) }))
            })
        },
    ),
    ("ascii", "The code point of the first character, or 0.", "varchar -> integer", |call| {
        call.map1(|text: &str| Ok(text.chars().next().map_or(0, |symbol| symbol as i32)))
    }),
    ("ends_with", "Whether a string ends with another.", "varchar, varchar -> boolean", |call| {
        call.map2(|text: &str, end: &str| Ok(text.ends_with(end)))
    }),
    ("contains", "", "varchar, varchar -> boolean", |call| call.map2(|text: &str, part: &str| Ok(text.contains(part)))),
    ("instr", "The same as strpos.", "varchar, varchar -> bigint", search::strpos),
    ("octet_length", "", "varbinary -> bigint", |call| call.map1(|bytes: &[u8]| Ok(bytes.len() as i64))),
    ("find_in_set", "The place of a string in a list with commas, or 0.", "varchar, varchar -> bigint", |call| {
        call.map2(|text: &str, list: &str| {
            Ok(list.split(',').position(|item| item == text).map_or(0, |at| at as i64 + 1))
        })
    }),
    ("to_hex", "", "bigint -> varchar", |call| call.map1(|number: i64| Ok(format!("{number:x}")))),
];

const OTHERS: [Definition; 13] = [
    (
        "overlay",
        "Puts a string in the place of some characters.",
        "varchar, varchar, bigint, bigint -> varchar",
        |call| call.map4(overlay),
    ),
    ("overlay", "", "varchar, varchar, bigint -> varchar", |call| {
        call.map3(|text, new, start| overlay(text, new, start, char_count(new) as i64))
    }),
    ("initcap", "With a capital at the start of each word, and nowhere else.", "varchar(x) -> varchar(x)", |call| {
        call.write1(|out, text: &str| {
            for word in text.split_inclusive(|symbol: char| !symbol.is_alphanumeric()) {
                case::upper(out, first(word, 1));
                case::lower(out, after(word, 1));
            }
        })
    }),
    (
        "substring_index",
        "What precedes the nth delimiter, or follows the nth last.",
        "varchar(x), varchar, bigint -> varchar(x)",
        |call| {
            call.map3(|text: &str, delimiter: &str, count: i64| {
                let skipped = count.unsigned_abs().saturating_sub(1) as usize;
                Ok(match count {
                    _ if count == 0 || delimiter.is_empty() => "",
                    1.. => text.match_indices(delimiter).nth(skipped).map_or(text, |(at, _)| &text[..at]),
                    _ => text
                        .rmatch_indices(delimiter)
                        .nth(skipped)
                        .map_or(text, |(at, _)| &text[at + delimiter.len()..]),
                })
            })
        },
    ),
    ("levenshtein", "The same as levenshtein_distance.", "varchar, varchar -> bigint", |call| {
        call.map2(search::levenshtein)
    }),
    ("sha256", "", "varchar -> varbinary", |call| call.map1(|text: &str| digest(&stored(text), "sha256"))),
    ("sha512", "", "varchar -> varbinary", |call| call.map1(|text: &str| digest(&stored(text), "sha512"))),
    ("sha224", "The SHA-224 hash.", "varchar -> varbinary", |call| {
        call.map1(|text: &str| digest(&stored(text), "sha224"))
    }),
    ("sha384", "The SHA-384 hash.", "varchar -> varbinary", |call| {
        call.map1(|text: &str| digest(&stored(text), "sha384"))
    }),
    ("digest", "The hash of a given name, such as 'sha256'.", "varbinary, varchar -> varbinary", |call| {
        call.map2(digest)
    }),
    ("digest", "", "varchar, varchar -> varbinary", |call| call.map2(|text: &str, name| digest(&stored(text), name))),
    ("encode", "Bytes in 'hex' or 'base64'.", "varbinary, varchar -> varchar", |call| call.map2(encode)),
    ("decode", "Reads bytes in 'hex' or 'base64'.", "varchar, varchar -> varbinary", |call| {
        call.map2(|text: &str, name| base(name)?.decode(text.as_bytes()))
    }),
];

fn all_but(text: &str, count: i64) -> usize {
    char_count(text).saturating_sub(count.unsigned_abs() as usize)
}

fn overlay(text: &str, new: &str, start: i64, replaced: i64) -> Result<String> {
    require(start > 0, "the position of overlay counts from 1")?;
    check_size(2 * text.len() + new.len())?;
    Ok([first(text, size(start - 1)), new, after(text, size((start - 1).saturating_add(replaced)))].concat())
}

fn digest(bytes: &[u8], name: &str) -> Result<Vec<u8>> {
    Ok(match name {
        "md5" => hash::md5(bytes),
        "sha224" => Sha224::digest(bytes).to_vec(),
        "sha256" => hash::sha256(bytes),
        "sha384" => Sha384::digest(bytes).to_vec(),
        "sha512" => hash::sha512(bytes),
        _ => return Err(invalid_value(format!("{} is not md5, sha224, sha256, sha384 or sha512", quoted(name)))),
    })
}

fn base(name: &str) -> Result<Base> {
    match name {
        "hex" => Ok(Base::Hex),
        "base64" | "base64pad" => Ok(Base::SixtyFour),
        _ => Err(invalid_value(format!("the encoding {} is neither 'hex' nor 'base64'", quoted(name)))),
    }
}

fn encode(bytes: &[u8], name: &str) -> Result<String> {
    Ok(if let Base::Hex = base(name)? { HEXLOWER.encode(bytes) } else { BASE64.encode(bytes) })
}

/// Calls a function with each argument cast to `varchar`, as in `'Q' || 1`.
fn of_texts(name: &str, call: Call) -> Result<Expr> {
    let mut texts: Vec<_> = call.args.into_iter().map(|arg| cast(arg, &Type::VARCHAR, call.context)).try_collect()?;
    if texts.len() == 1 {
        texts.push(Typed { ty: Type::VARCHAR, ..Typed::text("") });
    }
    Ok(crate::call(name, texts, call.context)?.expr)
}
