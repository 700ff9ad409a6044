-- Java's syntax, and its rules for replacements and empty matches.

SELECT regexp_like('1a 2b', '\d+b'), regexp_like('é', '\w'), regexp_like('٣', '\d'), regexp_like('É', '(?i)é'), regexp_like('a', NULL), regexp_count('abc', 'b*');
SELECT regexp_extract('1a 2b', '(\d)([a-z])', 2), regexp_extract('a', 'x'), regexp_extract('a', '(x)?a', 1), regexp_extract_all('1a 2 3c', '\d([a-z])?', 1);
SELECT regexp_extract('a', '(a)', 2);
SELECT regexp_split('a, b,,c,', ',\s*'), regexp_split('ab', ''), regexp_position('信念,爱,', ','), regexp_position('信念,爱,', ',', 4), regexp_position('a,b,', ',', 1, 3);
SELECT regexp_replace('1a 2b', '(\d)(?<letter>[a-z])', '${letter}$1$10\$'), regexp_replace('abc', 'b*', 'X'), regexp_replace('a b', '\s'), regexp_replace('aa', '(a)', '\1');
SELECT regexp_replace('a', 'a', '$1');
SELECT regexp_replace(s, '(\w)(\w*)', x -> upper(x[1]) || nullif(x[2], 'o')) FROM (VALUES 'new york', 'no go', '', NULL) v(s);
SELECT p, regexp_replace('aÉ1 $<h{,2}-~.', p, '#')
FROM (VALUES '\p{Alpha}', '[[:upper:]]', '\p{Punct}', '\P{L}', '\Q$<\E', '\<', '\h', 'h{,2}', '[\w-~]', '[a-z&&[^h]]', '[~~]', '\b', '\040', '\u00c9', '(?<=\d)\s', '(?!a)\w', '\w++1', '(.)\1') v(p);
SELECT p, regexp_replace(U&'a\000Aa\000A', p, '#') FROM (VALUES 'a$', '$', '^', '(?m)^', '(?m)$', 'a\Z', 'a\z', '.', '(?s).') v(p);
SELECT regexp_like('a', '(');
-- A pattern that is never used is never compiled.
SELECT regexp_like(s, '(') FROM (VALUES 'a') v(s) WHERE s = 'b';
--> extension boolean | []
SELECT regexp_like(rpad('', 50, 'a'), '(a+)+b');
--> extension boolean | [[false]]
SELECT regexp_like(rpad('', 50, 'a'), '(a+)+\1b');
--> extension fails INVALID_VALUE: too many steps
SELECT regexp_match('a1', '([a-z])(\d)'), regexp_like('A', 'a', 'i'), regexp_replace('aAa', '(a)', '<\1>', 'i'), regexp_replace('aAa', 'a', 'x', 'gi');
--> extension array(varchar), boolean, varchar, varchar | [[["a", "1"], true, "<a>Aa", "xxx"]]
