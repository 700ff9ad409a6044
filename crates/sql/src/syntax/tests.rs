//! What the parser makes of a text is shown by another text that must give the same tree.

use holdfast_protocol::ErrorCode;

use super::ast::*;
use super::*;

fn tree(sql: &str) -> Statement {
    parse(sql).unwrap_or_else(|error| panic!("{}", error.render(sql)))
}

fn assert_alike(pairs: &[(&str, &str)]) {
    for (text, plain) in pairs {
        assert_eq!(tree(text), tree(plain), "{text}");
    }
}

fn expr(text: &str) -> ExprKind {
    let Statement::SetTimeZone(Some(expr)) = tree(&format!("SET TIME ZONE {text}")) else { unreachable!() };
    expr.kind
}

fn failure(sql: &str) -> (ErrorCode, String) {
    let error = parse(sql).expect_err(sql).render(sql);
    (error.code, error.message)
}

#[test]
fn operators_bind_as_in_trino() {
    for (text, bracketed) in [
        ("'Q' || n + 1", "'Q' || (n + 1)"),
        ("a - b - c * d % e", "(a - b) - ((c * d) % e)"),
        ("NOT a = b AND c OR d", "((NOT (a = b)) AND c) OR d"),
        ("a IS DISTINCT FROM b AND c", "(a IS DISTINCT FROM b) AND c"),
        ("a BETWEEN b AND c || d AND e", "(a BETWEEN b AND (c || d)) AND e"),
        ("a + b AT TIME ZONE 'UTC'", "a + (b AT TIME ZONE 'UTC')"),
        ("-a[1].b::int", "-(CAST(((a[1]).b) AS integer))"),
        ("a NOT LIKE b || c ESCAPE d", "NOT (a LIKE (b || c) ESCAPE d)"),
        ("f(x -> x OR y, (a, b) -> 1)", "f((x) -> (x OR y), (a, b) -> (1))"),
        ("((SELECT 1) + 1)", "(SELECT 1) + 1"),
        ("a IN ((SELECT 1) UNION SELECT 2)", "a = ANY ((SELECT 1) UNION SELECT 2)"),
    ] {
        assert_eq!(expr(text), expr(bracketed), "{text}");
    }
    assert_ne!(expr("a - b - c"), expr("a - (b - c)"));
}

#[test]
fn special_syntax_is_a_call() {
    for (text, plain) in [
        ("SUBSTRING(s FROM 2 FOR 3)", "substring(s, 2, 3)"),
        ("POSITION(a IN s)", "strpos(s, a)"),
        ("TRIM(LEADING 'x' FROM s)", "ltrim(s, 'x')"),
        ("TRIM(TRAILING FROM s)", "rtrim(s)"),
        ("TRIM(both)", "\"trim\"(both)"),
        ("NORMALIZE(s)", "\"normalize\"(s, 'NFC')"),
        ("EXTRACT(DOW FROM t)", "\"$extract_dow\"(t)"),
        ("LISTAGG(v, ',') WITHIN GROUP (ORDER BY k)", "\"listagg\"(v, ',', true, '...', false ORDER BY k)"),
        ("percentile_cont(0.1) WITHIN GROUP (ORDER BY v DESC)", "percentile_cont(v, 1 - 0.1)"),
        ("a >> 1 & 3", "\"$shift_right\"(a, bitwise_and(1, 3))"),
        ("a SIMILAR TO 'a.%[_]'", r"regexp_like(a, '(?s)\A(?:a\..*[_])\z')"),
        ("json_value(j, '$' NULL ON ERROR)", "json_value(j, '$')"),
        ("json_object(KEY 'a' VALUE 1, key VALUE 'x')", "json_object('a': 1, key: 'x')"),
    ] {
        assert_eq!(expr(text), expr(plain), "{text}");
    }
}

#[test]
fn literals_have_their_values() {
    for (text, value) in [
        ("-9223372036854775808", Literal::Integer(i64::MIN)),
        ("0xFF_FF", Literal::Integer(65_535)),
        ("1_000.5", Literal::Decimal("1000.5".into())),
        ("- .5E-3", Literal::Double("-.5e-3".into())),
        (r"'it''s \'", Literal::String(r"it's \".into())),
        ("U&'#0041#+01F600##' UESCAPE '#'", Literal::String("A😀#".into())),
        ("X'00 fF'", Literal::Binary(vec![0, 255])),
        ("INTERVAL 2 WEEKS", Literal::Interval { negative: false, text: "2 weeks".into(), from: None, to: None }),
    ] {
        assert_eq!(expr(text), ExprKind::Literal(value), "{text}");
    }
}

#[test]
fn types_have_one_spelling() {
    for (text, spelling) in [
        ("ARRAY<MAP<INT, TEXT[]>>", "array(map(integer, array(varchar)))"),
        (
            "ROW(A int, double precision, time timestamp(3) with time zone)",
            r#"row("a" integer, double, "time" timestamp(3) with time zone)"#,
        ),
        ("ROW(bigint ARRAY, a ARRAY(date))", r#"row(array(bigint), "a" array(date))"#),
    ] {
        let ExprKind::Cast { to, .. } = expr(&format!("CAST(x AS {text})")) else { unreachable!() };
        assert_eq!(to.text, spelling);
    }
}

#[test]
fn a_keyword_that_is_not_reserved_may_be_a_name() {
    assert_alike(&[
        ("SELECT a limit, b window FROM t offset LIMIT 1", "SELECT a AS limit, b AS window FROM t AS offset LIMIT 1"),
        (
            "SELECT date, interval - 1, count(*) filter FROM t",
            r#"SELECT "date", "interval" - 1, count(*) AS filter FROM t"#,
        ),
        ("WITH function AS (SELECT 1) TABLE function", "WITH \"function\" AS (SELECT 1) SELECT * FROM function"),
        ("DESCRIBE input", "SHOW COLUMNS FROM input"),
    ]);
}

#[test]
fn clauses_have_several_spellings() {
    assert_alike(&[
        ("FROM t LIMIT 2 OFFSET 1;", "SELECT ALL * FROM t OFFSET 1 ROW FETCH NEXT 2 ROWS ONLY"),
        ("SELECT a FROM t GROUP BY ALL LIMIT 1", "SELECT a FROM t GROUP BY AUTO LIMIT 1"),
        ("SELECT * FROM a JOIN b JOIN c ON x ON y", "SELECT * FROM a JOIN (b JOIN c ON x) ON y"),
        ("SELECT * FROM a, b JOIN c ON x", "SELECT * FROM a CROSS JOIN (b JOIN c ON x)"),
        ("SELECT * FROM ((SELECT 1) a JOIN b ON x)", "SELECT * FROM (SELECT 1) a JOIN b ON x"),
    ]);
    let Statement::Query(query) = tree("VALUES 1 UNION VALUES 2 INTERSECT VALUES 3") else { unreachable!() };
    assert!(matches!(query.body, QueryBody::SetOperation(set) if set.op == SetOp::Union));
}

#[test]
fn errors_point_at_the_mistake() {
    let message =
        "line 2:23: expected an expression, but found ')'\n  FROM (SELECT 'é', 1 + ) t\n                        ^";
    assert_eq!(failure("SELECT *\nFROM (SELECT 'é', 1 + ) t"), (ErrorCode::SyntaxError, message.to_owned()));
    for (sql, words) in [
        ("SELECT a FORM t", "did you mean FROM instead of FORM?"),
        ("SELECT order FROM t", "if it is a name, write \"order\""),
        ("SELECT 'a", "1:8: this ' is never closed"),
        ("SELECT f(1", "1:11: expected ',' or ')', but found the end of the text"),
        ("SELECT 1; SELECT 2", "one statement"),
        ("SELECT 1a", "cannot start with a digit"),
    ] {
        assert!(failure(sql).1.contains(words), "{}", failure(sql).1);
    }
}

#[test]
fn what_we_do_not_do_is_refused_by_name() {
    for (sql, name) in [
        ("UPDATE t SET a = 1 FROM u", "UPDATE ... FROM"),
        ("WITH a AS (SELECT 1) INSERT INTO t TABLE a", "INSERT within a query"),
        ("EXPLAIN CREATE OR REPLACE MATERIALIZED VIEW t AS SELECT 1", "CREATE MATERIALIZED VIEW"),
        ("ALTER TABLE t SET AUTHORIZATION a", "ALTER TABLE ... SET AUTHORIZATION"),
        ("WITH d AS (DELETE FROM t) SELECT 1", "DELETE within a query"),
        ("SELECT * FROM t MATCH_RECOGNIZE (PATTERN (a+) DEFINE a AS true)", "MATCH_RECOGNIZE"),
        ("WITH FUNCTION f() RETURNS int BEGIN RETURN 1; END SELECT f()", "RETURN in SQL"),
        ("SHOW GRANTS", "SHOW GRANTS"),
    ] {
        let (code, message) = failure(sql);
        assert!(code == ErrorCode::NotSupported && message.contains(&format!("{name} is not")), "{message}");
    }
}

#[test]
fn a_cte_hides_a_table_only_within_its_scope() {
    let sql = "WITH a AS (SELECT * FROM a), b AS (TABLE a) \
        SELECT (WITH RECURSIVE c AS (TABLE c) TABLE c) FROM b, s.b, c ORDER BY (SELECT 1 FROM d)";
    let Statement::Query(query) = tree(sql) else { unreachable!() };
    assert_eq!(tables(&query).iter().map(|it| it.name.to_string()).collect::<Vec<_>>(), ["a", "s.b", "c", "d"]);
}

#[test]
fn a_parameter_stays_one_value() {
    let source = r"EXECUTE s USING '\'' OR ?, --', -1, 1 + 2";
    let Statement::Execute { parameters, .. } = tree(source) else { unreachable!() };
    let bound = bind_parameters("SELECT '?', ?, -- ?\n 1-?, ?*3", &parameters, source).unwrap();
    assert_alike(&[(&bound, r"SELECT '?', '\'' OR ?, --', 1 - (-1), (1 + 2) * 3")]);
    assert!(bind_parameters("SELECT ?", &parameters, source).is_err());
}

/// On a sixteenth of a planning thread's stack.
#[test]
fn no_repetition_overflows_the_stack() {
    let starts =
        ["", "SELECT ", "SELECT 1", "SELECT a FROM t", "SELECT CAST(1 AS ", "SELECT CAST(1 AS int", "SELECT U&''"];
    #[rustfmt::skip]
    let pieces = [
        "(", "[", "- ", "NOT ", "x -> ", "CASE ", "CASE WHEN ", "f(", "(SELECT ", "+1", " OR a", "=1", "=NOT 1", "[1]", ".a",
        "::int", " IS NULL", " AT TIME ZONE 'a'", " JOIN t", " JOIN t ON a", ", t", " UNION SELECT 1", "EXPLAIN ", "[]",
        " ARRAY", "ARRAY<", " UESCAPE U&''", "PREPARE a FROM EXPLAIN ", "WITH a AS (",
    ];
    let check = move || {
        for (start, piece) in itertools::iproduct!(starts, pieces) {
            assert!(parse(&format!("{start}{}", piece.repeat(10_000))).is_err(), "{start}{piece}");
        }
        tree(&format!("SELECT {}1{}", "f(".repeat(99), ")".repeat(99)));
        tree(&format!("SELECT a IN (0{})", ",1".repeat(100_000)));
    };
    std::thread::Builder::new().stack_size(16 << 20).spawn(check).unwrap().join().unwrap();
}

#[test]
fn a_cte_counts_as_often_as_it_is_used() {
    let ctes: String = (1..20).map(|n| format!(", t{n} AS (SELECT * FROM t{0}, t{0})", n - 1)).collect();
    assert_eq!(failure(&format!("WITH t0 AS (SELECT 1){ctes} TABLE t19")).0, ErrorCode::QueryTooComplex);
}
