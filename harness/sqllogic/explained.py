"""Answers that differ from those of DataFusion's Python package, and were each found right by hand.

The package is one major release older than the engine's DataFusion. Each place is listed with a fingerprint of the
answer that was looked at, so any other answer there is a failure again.
"""

import hashlib

EXPLAINED = {
    "LIKE has no escape unless it names one, as in DuckDB": {
        "string_query.slt.part:221": "0d6227",
        "string_query.slt.part:267": "eca6f9",
        "string_query.slt.part:292": "b8f751",
        "string_query.slt.part:337": "41faa9",
        "string_literal.slt:1175": "9643c1",
        "string_literal.slt:1187": "213768",
        "string_literal.slt:1249": "f397ba",
        "string_literal.slt:1262": "a6a2af",
        "string_literal.slt:1277": "d0d326",
        "string_literal.slt:1290": "f3b06a",
    },
    "a double is rounded by its exact value, as in DuckDB": {"math.slt:157": "28dae1"},
    "a date keeps the hours that are added to it, as in DuckDB": {
        "arith_date_interval.slt:13": "003ce7",
        "arith_date_interval.slt:29": "18e87c",
    },
    "a quotient of decimals is a double here, and keeps its digits": {
        "scalar.slt:640": "ef2083",
        "scalar.slt:716": "84422e",
        "scalar.slt:752": "e9ce3c",
        "scalar.slt:1221": "741bac",
    },
    "the newer log keeps a double's digits for a real": {"scalar.slt:692": "72b688"},
    "the newer map_extract gives [] for a missing key, as DuckDB does": {
        "map.slt:617": "94c449",
        "map.slt:624": "94c449",
        "map.slt:631": "a33710",
        "map.slt:638": "7194df",
        "map.slt:652": "f5861b",
        "map.slt:697": "32f0b0",
        "map.slt:705": "8ebcc9",
        "map.slt:712": "48b034",
    },
    "NULL NOT IN (...) is not true; the corpus calls its own answer a known limitation": {
        "null_aware_anti_join.slt:174": "5097bb"
    },
    "the newer SIMILAR TO is the standard's: the whole text must match, and a dot is a dot": {
        "type_coercion.slt:336": "59377b",
        "type_coercion.slt:342": "59377b",
        "type_coercion.slt:349": "59377b",
        "type_coercion.slt:355": "59377b",
        "type_coercion.slt:360": "59377b",
        "type_coercion.slt:365": "83ae4e",
        "type_coercion.slt:370": "59377b",
        "strings.slt:75": "11c396",
        "strings.slt:86": "877b96",
    },
    "a timestamp literal that names a zone is an instant here, as in Trino": {"arrow_typeof.slt:338": "87cc70"},
    "all NaNs are equal, and greater than any number, as in DuckDB": {
        "select.slt:572": "16dd5d",
        "predicates.slt:483": "89c5dd",
        "predicates.slt:497": "4f53cd",
        "predicates.slt:511": "7bc775",
        "predicates.slt:516": "7bc775",
    },
    "a percentile has all its digits, as in DuckDB": {
        "aggregate.slt:4238": "f4ba69",
        "aggregate.slt:4253": "13cbb4",
        "aggregate.slt:4478": "749db7",
    },
    "ANY of a list is NULL if nothing matches and the list holds a NULL, as in DuckDB": {
        f"array_has.slt:{line}": "a76677" for line in (760, 765, 770, 775, 806, 812, 817, 822, 827, 832)
    },
    "the newer date_bin does not overflow on its way to this answer": {"date_bin_errors.slt:77": "dca381"},
}


def fingerprint(rows: list[tuple]) -> str:
    return hashlib.sha256(repr(sorted(rows, key=repr)).encode()).hexdigest()[:6]


def explanation(place: str, rows: list[tuple]) -> str | None:
    return next((reason for reason, places in EXPLAINED.items() if places.get(place) == fingerprint(rows)), None)
