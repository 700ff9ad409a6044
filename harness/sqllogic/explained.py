"""Answers that differ from those of DataFusion's Python package, and were each found right by hand.

Trino could not judge them, since each statement is partly in DataFusion's own dialect. Each place is listed with a
fingerprint of the answer that was looked at, so any other answer there is a failure again.
"""

import hashlib

EXPLAINED = {
    "an estimate may be another": {
        "aggregate.slt:697": "56303b",
        "aggregate.slt:703": "832770",
        "aggregate.slt:2617": "bdf7c8",
        "aggregate.slt:2628": "bdf7c8",
        "aggregate.slt:2639": "2ad5db",
        "aggregate.slt:2659": "590ade",
        "aggregate.slt:4103": "47dad9",
        "aggregate_skip_partial.slt:321": "1719cd",
        "aggregate_skip_partial.slt:402": "ca5459",
        "aggregate_skip_partial.slt:519": "456eff",
        "aggregate_skip_partial.slt:703": "a279e9",
        "aggregate_skip_partial.slt:716": "458d7a",
    },
    "floats are computed as doubles, and the average of reals is a real, as in Trino": {
        "aggregate.slt:1500": "2e3535",
        "aggregate.slt:7242": "93fc98",
        "scalar.slt:176": "c5770d",
        "scalar.slt:223": "6c14b0",
        "functions.slt:419": "2924e7",
        "aggregate_skip_partial.slt:422": "9522fb",
        "aggregate_skip_partial.slt:546": "9522fb",
    },
    "an interval has milliseconds, as in Trino": {
        "aggregate.slt:2066": "e8b24f",
        "aggregate.slt:2072": "634a9a",
        "aggregate.slt:5164": "513049",
        "aggregate.slt:5169": "b983ff",
        "aggregate.slt:5174": "4ba7e0",
        "aggregate.slt:5179": "5e114f",
        "aggregate.slt:5185": "23544b",
        "aggregate.slt:5190": "1e960f",
        "aggregate.slt:5195": "7534db",
        "aggregate.slt:5200": "82c250",
        "aggregate.slt:5210": "1e960f",
        "aggregate.slt:5215": "6abdd6",
        "aggregate.slt:5220": "8a36ba",
        "aggregate.slt:5225": "06536f",
        "aggregate.slt:6491": "4ba7e0",
        "aggregate.slt:6496": "7534db",
        "aggregate.slt:6530": "ff9e8d",
        "expr.slt:222": "0e6905",
    },
    "a percentile has all its digits, as in DuckDB": {
        "aggregate.slt:4238": "f4ba69",
        "aggregate.slt:4253": "239fc6",
        "aggregate.slt:4478": "749db7",
    },
    "a value keeps its zone, a timestamp without one is in the session's, and a cast rounds, as in Trino": {
        "timestamps.slt:404": "bffdf7",
        "timestamps.slt:2100": "cd1c6c",
        "timestamps.slt:2148": "2f89a8",
        "timestamps.slt:2161": "fff5b6",
        "timestamps.slt:3836": "958269",
        "timestamps.slt:4015": "7b61b4",
        "timestamps.slt:4025": "7b61b4",
        "timestamps.slt:4107": "023e7a",
        "timestamps.slt:4112": "25994c",
        "timestamps.slt:4147": "38a0aa",
        "timestamps.slt:4233": "2add3b",
        "timestamps.slt:4250": "65d1db",
        "timestamps.slt:4342": "5d66f2",
    },
    "date_format has MySQL's letters, as in Trino": {
        "timestamps.slt:3711": "3dab81",
        "timestamps.slt:3717": "3e8726",
    },
    "an unsigned integer is widened, and does not wrap around": {
        "order.slt:1870": "139046",
    },
    "no comparison with NaN holds, as in Trino": {
        "select.slt:572": "86924a",
        "predicates.slt:511": "4f53cd",
        "predicates.slt:516": "4f53cd",
    },
    "a NULL argument or element gives NULL, as in Trino": {
        "expr.slt:450": "a76677",
        "expr.slt:455": "a76677",
        "expr.slt:1398": "a76677",
        "expr.slt:1404": "a76677",
        "string_query.slt.part:814": "115fd7",
        "arrays_zip.slt:534": "02d7e8",
        "array_to_string.slt:304": "3eca0d",
        "array_min_max.slt:27": "a76677",
        "array_min_max.slt:42": "a76677",
        "array_min_max.slt:52": "a76677",
        "array_min_max.slt:62": "a76677",
        "array_min_max.slt:72": "a76677",
        "array_min_max.slt:111": "6bafd1",
        "array_min_max.slt:137": "a76677",
        "array_min_max.slt:155": "a76677",
        "array_min_max.slt:170": "a76677",
        "array_min_max.slt:180": "a76677",
        "array_min_max.slt:190": "a76677",
        "array_min_max.slt:200": "a76677",
        "array_min_max.slt:239": "37bf8e",
        "array_min_max.slt:265": "a76677",
        "regexp_replace.slt:21": "dae9e5",
        "regexp_replace.slt:42": "dae9e5",
        "string_to_array.slt:51": "a76677",
    },
    "the function has Trino's meaning": {
        "array_agg.slt:465": "645f1b",
        "array_remove.slt:23": "f47dd8",
        "array_remove.slt:141": "ccb40a",
        "array_remove.slt:227": "602393",
        "array_remove.slt:235": "602393",
        "array_remove.slt:243": "602393",
        "array_remove.slt:252": "8115d2",
        "array_remove.slt:261": "8115d2",
        "array_remove.slt:270": "8115d2",
        "encoding.slt:142": "3fc158",
        "binary.slt:302": "ab9d04",
        "cardinality.slt:39": "47bf52",
        "cardinality.slt:86": "4c461d",
    },
    "LIKE has no escape unless it names one, as in DuckDB": {
        "string_query.slt.part:292": "b8f751",
        "string_query.slt.part:337": "41faa9",
    },
    "ANY of a list is NULL if nothing matches and the list holds a NULL, as in DuckDB": {
        "array_has.slt:760": "a76677",
        "array_has.slt:765": "a76677",
        "array_has.slt:770": "a76677",
        "array_has.slt:775": "a76677",
        "array_has.slt:806": "a76677",
        "array_has.slt:812": "a76677",
        "array_has.slt:817": "a76677",
        "array_has.slt:822": "a76677",
        "array_has.slt:827": "a76677",
        "array_has.slt:832": "a76677",
    },
    "maps are equal in any order, as in Trino": {
        "map.slt:592": "2f89a8",
        "map.slt:1028": "a05d00",
    },
    "in ORDER BY, an alias hides a column inside an expression too, as in Trino": {
        "distinct_on.slt:331": "35da2a",
    },
    "casts and differences are Trino's": {
        "array_to_string.slt:188": "93a111",
        "strings.slt:136": "541986",
        "strings.slt:163": "541986",
        "strings.slt:168": "541986",
        "strings.slt:173": "38d215",
        "pg_compat_types.slt:30": "ca57be",
        "arith_date_date.slt:7": "70645e",
    },
    "two backslashes in a replacement are one, as in PostgreSQL": {
        "regexp_replace.slt:81": "aa9b27",
    },
    "an array with a NULL is neither the least nor the greatest, as a NaN is not": {
        "queries.slt.part:38": "f8a530",
        "queries.slt.part:44": "b46521",
        "queries.slt.part:56": "f7eca2",
        "queries.slt.part:62": "8b372a",
    },
    "the newer SIMILAR TO is the standard's: the whole text must match, and a dot is a dot": {
        "strings.slt:75": "11c396",
        "strings.slt:86": "877b96",
    },
    "a date keeps the hours that are added to it, as in DuckDB": {
        "arith_date_interval.slt:13": "003ce7",
        "arith_date_interval.slt:29": "18e87c",
    },
}


def fingerprint(rows: list[tuple]) -> str:
    return hashlib.sha256(repr(sorted(rows, key=repr)).encode()).hexdigest()[:6]


def explanation(place: str, rows: list[tuple]) -> str | None:
    return next((reason for reason, places in EXPLAINED.items() if places.get(place) == fingerprint(rows)), None)
