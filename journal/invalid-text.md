# Text that is not UTF-8

**The problem.** Spark and Hive store any bytes in a string. One Latin-1 `München` made its whole column `CORRUPT_FILE`, where Trino
and Spark read it. Arrow's text must be UTF-8, so the bytes cannot be passed on as Trino passes them.

## Decoding
The options were weighed by reading the libraries, and not timed.

| option | what valid text pays |
|---|---|
| Decode all text as bytes, then call Arrow's `to_string_view` | A call of `from_utf8` for each value, where the Parquet library checks a page in one or a few |
| The same with a bulk check of our own | `unsafe`, and a copy of the library's handling of lengths between values. Every footer's schema is rewritten, as the library will not read an annotated column as bytes |
| **Decode as text, and again as bytes if that fails** (chosen) | Nothing. The second try needs no test of the error's message, since a damaged page fails again |

A block keeps the stored bytes, and `String::from_utf8_lossy` runs where a column gets its table's type. So bytes without an annotation
that a Hive table declares as `string` are covered too, and equality deletes can ask for the bytes. Replacing in the decoder, the first
idea, would have let the delete of `m\xFC` remove the row `m\xE4`.

`from_utf8_lossy` follows Unicode's rule for how many U+FFFD a run of bad bytes makes. SQL's `from_utf8` follows Trino's, which
makes one of `FC B0` where Unicode's makes two. They agree on a lone bad byte and on a cut character.

## Pruning
This section and the next describe `e79e07d1`, which replaced the bytes. [One escaped form](#one-escaped-form) has taken their place.

Bounds, Bloom filters and buckets are of the stored bytes, and replacement does not keep order: `M\x80` < `Mü` < `M\u{FFFD}`. Both bounds
may be valid while a value between them is not, so a footer does not show the need for care.

Widening every bound would end pruning for text in most scripts but Latin. The filter decides instead. Equality and prefixes are exact
unless their constant has U+FFFD, and so is an order against ASCII. Only the other filters get widened bounds.

**The price.** `town > '東京'` now prunes only by the ASCII with which an upper bound begins, on valid text too.

## Keys and copies
Replacement [made one text of several](bugs/tables/tables-texts-that-differ-in-invalid-bytes.md). These ways were weighed, and the last two were built.

| option | what is wrong with it |
|---|---|
| A code point for each bad byte, which pages, files and `to_utf8` turn back | Valid text with those code points is corrupted, unless every page of every scan is searched for them, as are literals, `chr`, JSON and URLs |
| U+FFFD with such a code point after it | `length`, `substr` and `LIKE '_'` count two |
| Refuse the value in every query | `SELECT *` and `LIKE` fail, whose answers are Trino's |
| A second key with the stored bytes | Every grouping of valid text loses its fast path for one key |
| **Refuse it where it is a key, is compared with another text, or is stored** | A grouping fails even if nothing collides. No task sees all the values, so none can know |
| **A tag after the replaced text, which spells the stored bytes** | No function may see it. So it serves only columns whose values stay whole or are only measured, and the others are refused |

A pass of planning follows the lineage of columns through the optimized plan, and marks the scans. A function that takes several texts is taken to compare them,
unless it is listed as one that only carries them. So a function that is added later errs towards a refusal. Valid text never reaches the check.


A tag is U+0000, the bytes in hexadecimal, and the noncharacter U+FDD0. The result drops it only if it spells the very text before it, so valid text is changed only if it was made to imitate one,
and only in a column that is a key. The scan's own filters see no tag. Runtime filters do, since they come from tagged keys.

## One escaped form
Both of those left the order wrong: `min(c)` and `c < 'Mü'` missed `M\x80`. And the refusals [failed copies and groupings](bugs/tables/tables-invalid-text-is-misordered.md) that Trino runs.

| option | what is wrong with it |
|---|---|
| Put the bytes into a `str` unchecked | Undefined behaviour in every function that walks characters, and Arrow's shuffle validates them |
| Make all text `BinaryView` | Every function, cast and fast path changes, for a rare value |
| A private-use character for each bad byte, as Python's `surrogateescape` | It passes through functions, but sorts as wrongly as U+FFFD |
| Count every order among the uses that need a tag | Each `ORDER BY` and `max` of text gets a projection, and more queries are refused |
| Escape each bad byte where it stands, keeping its order | `LIKE '%x'` still works, but every function must search all its texts for an escape |
| **Escape from the first bad byte to the end, and give functions the private-use characters** (chosen) | Two forms, where one would be nicer |

A valid text can sort where any bytes do: after the valid start, take the greatest character that sorts below the rest, then U+10FFFF, then the rest in hexadecimal.
Keys, sorts, joins, runtime filters and footers' bounds then need no care at all. The form is converted in three places: the one call through which every kernel runs, the writer of files, and the writer of pages.
A kernel gets characters if its signature names a type of text, since one that takes any type cannot look inside.

It deleted the lineage in planning (450 lines), the four treatments of a column, and the second columns that `UPDATE` and `optimize` read as bytes.

**A wrong guess.** For bytes above all characters, the first draft took U+10FFFF as the character before them. `ÿ\xFC` then sorted after `\xC4A`, whose form begins with `ÿ` and U+10FFFF. It is U+10FFFE now.

**What valid text pays.** A function of characters looks at each text's length, and at its last bytes if that is a multiple of 32. That takes about 4 ns a value on a loaded machine:
`length` and `upper` take 13% more CPU than in `e79e07d1`, and `CREATE TABLE AS` 2%.
Only a `LIKE` of an ASCII prefix is left to DataFusion, which would see the escaped form. Footers now prune by bounds that are not ASCII again. Manifests still do not, since Iceberg's Java writer orders replaced text.

**What differs from Trino.**
- A bad byte counts as one character. Trino's `length` skips those from 0x80 to 0xBF.
- `codepoint` gives the private-use character.
- A valid text with U+10FFFF may sort on the wrong side of an invalid one.
- In a row that has an invalid text, the 128 private-use characters from U+10FE80 count as four each. [Other rows are not affected](bugs/tables/tables-valid-text-taken-for-escaped.md).
