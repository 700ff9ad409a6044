-- Java's syntax, and its rules for replacements and empty matches.

SELECT regexp_like('1a 2b', '\d+b'), regexp_like('é', '\w'), regexp_like('٣', '\d'), regexp_like('É', '(?i)é'), regexp_like('a', NULL), regexp_count('abc', 'b*');
--> boolean, boolean, boolean, boolean, boolean, bigint | [[true, false, false, true, null, 4]]
SELECT regexp_extract('1a 2b', '(\d)([a-z])', 2), regexp_extract('a', 'x'), regexp_extract('a', '(x)?a', 1), regexp_extract_all('1a 2 3c', '\d([a-z])?', 1);
--> varchar(5), varchar(1), varchar(1), array(varchar(7)) | [["a", null, null, ["a", null, "c"]]]
SELECT regexp_extract('a', '(a)', 2);
--> fails INVALID_VALUE: has no group 2
SELECT regexp_split('a, b,,c,', ',\s*'), regexp_split('ab', ''), regexp_position('信念,爱,', ','), regexp_position('信念,爱,', ',', 4), regexp_position('a,b,', ',', 1, 3);
--> array(varchar(8)), array(varchar(2)), integer, integer, integer | [[["a", "b", "", "c", ""], ["", "a", "b", ""], 3, 5, -1]]
SELECT regexp_replace('1a 2b', '(\d)(?<letter>[a-z])', '${letter}$1$10\$'), regexp_replace('abc', 'b*', 'X'), regexp_replace('a b', '\s'), regexp_replace('aa', '(a)', '\1');
--> varchar(245), varchar(7), varchar(3), varchar(8) | [["a110$ b220$", "XaXXcX", "ab", "11"]]
SELECT regexp_replace('a', 'a', '$1');
--> fails INVALID_VALUE: the replacement '$1' names no group after a $, or ends in \
SELECT regexp_replace(s, '(\w)(\w*)', x -> upper(x[1]) || nullif(x[2], 'o')) FROM (VALUES 'new york', 'no go', '', NULL) v(s);
--> varchar | [["New York"], [null], [""], [null]]
SELECT p, regexp_replace('aÉ1 $<h{,2}-~.', p, '#')
FROM (VALUES '\p{Alpha}', '[[:upper:]]', '\p{Punct}', '\P{L}', '\Q$<\E', '\<', '\h', 'h{,2}', '[\w-~]', '[a-z&&[^h]]', '[~~]', '\b', '\040', '\u00c9', '(?<=\d)\s', '(?!a)\w', '\w++1', '(.)\1') v(p);
--> varchar(11), varchar(119) | [["\\p{Alpha}", "##1 $<#{,2}-~."], ["[[:upper:]]", "a#1 $<h{,2}-~."], ["\\p{Punct}", "aÉ1 $<h##2##~#"], ["\\P{L}", "aÉ####h#######"], ["\\Q$<\\E", "aÉ1 #h{,2}-~."], ["\\<", "aÉ1 $#h{,2}-~."], ["\\h", "aÉ1 $<#{,2}-~."], ["h{,2}", "aÉ1 $<#-~."], ["[\\w-~]", "#É############"], ["[a-z&&[^h]]", "#É1 $<h{,2}-~."], ["[~~]", "aÉ1 $<h{,2}-#."], ["\\b", "#aÉ1# $<#h#{,#2#}-~."], ["\\040", "aÉ1#$<h{,2}-~."], ["\\u00c9", "a#1 $<h{,2}-~."], ["(?<=\\d)\\s", "aÉ1#$<h{,2}-~."], ["(?!a)\\w", "aÉ# $<#{,#}-~."], ["\\w++1", "aÉ1 $<h{,2}-~."], ["(.)\\1", "aÉ1 $<h{,2}-~."]]
SELECT p, regexp_replace(U&'a\000Aa\000A', p, '#') FROM (VALUES 'a$', '$', '^', '(?m)^', '(?m)$', 'a\Z', 'a\z', '.', '(?s).') v(p);
--> varchar(5), varchar(14) | [["a$", "a\n#\n"], ["$", "a\na#\n#"], ["^", "#a\na\n"], ["(?m)^", "#a\n#a\n"], ["(?m)$", "a#\na#\n#"], ["a\\Z", "a\n#\n"], ["a\\z", "a\na\n"], [".", "#\n#\n"], ["(?s).", "####"]]
SELECT regexp_like('a', '(');
--> fails INVALID_VALUE: is not a regular expression that can be used: opening parenthesis without closing parenthesis
-- A pattern that is never used is never compiled.
SELECT regexp_like(s, '(') FROM (VALUES 'a') v(s) WHERE s = 'b';
--> extension boolean | []
SELECT regexp_like(rpad('', 50, 'a'), '(a+)+b');
--> extension boolean | [[false]]
SELECT regexp_like(rpad('', 50, 'a'), '(a+)+\1b');
--> extension fails NOT_SUPPORTED: as many steps
SELECT regexp_match('a1', '([a-z])(\d)'), regexp_like('A', 'a', 'i'), regexp_replace('aAa', '(a)', '<\1>', 'i'), regexp_replace('aAa', 'a', 'x', 'gi');
--> extension array(varchar), boolean, varchar, varchar | [[["a", "1"], true, "<a>Aa", "xxx"]]
SELECT p, regexp_replace(' !-.09Aabcdghiz~', p, '#') FROM (VALUES '[b\d-h]', '[a-c\d-h]', '[\w-]', '[\w-.]', '[^\d-c]', '[\d-c-h]', '[a^.]') v(p);
--> varchar(9), varchar(152) | [["[b\\d-h]", " !-.##Aa#####iz~"], ["[a-c\\d-h]", " !-.##A######iz~"], ["[\\w-]", " !#.###########~"], ["[\\w-.]", "###############~"], ["[^\\d-c]", " !-.09Aabc######"], ["[\\d-c-h]", "##########dg#iz~"], ["[a^.]", " !-#09A#bcdghiz~"]]
SELECT regexp_like('ala', CHAR 'ala  '), regexp_like('ala  ', CHAR 'ala  '); --> boolean, boolean | [[false, true]]
SELECT regexp_position('a', p, n) FROM (VALUES ('(', NULL), ('a', 1)) t(p, n); --> integer | [[null], [1]]

-- What matches no character may be repeated too.
SELECT regexp_like('abc', 'a(?=b)?'), regexp_like('abc', 'c$?(?m:$)*'), regexp_extract('abc', '^*a\b?(?!b)*.(?:)+'), regexp_like('abc', 'a(?=c){1}');
--> boolean, boolean, varchar(3), boolean | [[true, true, "ab", false]]
-- A search may read the rest of a line from each start.
SELECT try(regexp_like(lpad('', 1600, 'lorem ') || chr(10) || 'end', '.*?(?=end)')); --> boolean | [[true]]
-- A limit of ours is no NULL.
SELECT try(regexp_like(lpad('', 22, 'a'), '^(a|a)+\1b')); --> extension fails NOT_SUPPORTED: as many steps
SELECT try(regexp_like('ab', 'a**')); --> refused: a quantifier after another
SELECT try(regexp_like('ab', '\p{InGreek}')); --> refused: a block of Unicode

-- A back-reference ignores case where the pattern does.
SELECT regexp_like('aA', '(?i)(a)\1'), regexp_like('éÉÉ', '^(?<n>é)(?i:\k<n>+)$'), regexp_like('AaA', '^(?i:(a)a*?)\1$'), regexp_like('aA', '(?i:(a+))\1');
--> boolean, boolean, boolean, boolean | [[true, true, true, false]]
SELECT try(regexp_like('aab', '(?:\2b|(x)?(a))+')); --> refused: a group that has not begun

-- A repetition ends with a round that matches nothing, if it can.
SELECT regexp_extract(s, p, 1), regexp_extract(s, p) FROM (VALUES ('aab', '(a*)+b'), ('a,b', '(\w*,?)+'), ('xab', '(a|)*b'), ('ab', '(|a)+'), ('a', '(b*)*c')) v(s, p);
--> varchar(3), varchar(3) | [["", "aab"], ["", "a,b"], ["", "ab"], ["", ""], [null, null]]
SELECT regexp_replace('12-', '(\d?)+-', '[$1]') = '[]'; --> boolean | [[true]]
SELECT regexp_like(s, '(a*)*b'), regexp_extract(s, '(a*)*b', 1) IS NULL FROM (SELECT rpad('', 200, 'a') s); --> extension boolean, boolean | [[false, true]]

-- Ignoring case leaves a class outside brackets as it is, and takes a ligature for its letters.
SELECT regexp_like('a', '(?i)\p{Lu}'), regexp_like('a', '(?i)[\p{Lu}]'), regexp_like('a', '(?i)\P{Lu}'), regexp_like(U&'\212a', '(?i)\w');
--> boolean, boolean, boolean, boolean | [[false, true, true, false]]
SELECT regexp_like('STRASSE', '(?i)straße'), regexp_like('straße', '(?i)^STRASSE$'), regexp_like('ß', '(?i:s)s'), regexp_like('ß', '(?i)(?-i)ss'), regexp_like('ﬁ', '(?i)fi');
--> boolean, boolean, boolean, boolean, boolean | [[true, true, false, false, true]]
SELECT regexp_replace('SSS-sSs', '(?i)(?<first>ss+)-\k<first>(?<=ss)', '${first}') = 'SSS', regexp_like('s', '(?i)ss?'); --> boolean, boolean | [[true, true]]
SELECT regexp_extract('sttt', '(?ix) st +'), regexp_extract('clas', '(?ix) class ?'), regexp_like('a', '(?i)(?#first)a');
--> varchar(4), varchar(4), boolean | [["sttt", "clas", true]]

-- A flag ends with its group.
SELECT regexp_like('ABCDEF', '((?i)abc)def'), regexp_like('ABCdef', '((?i)abc)def'), regexp_like('ABCDEF', '(?<n>(?i)abc)def'),
  regexp_like('a' || chr(10) || 'b', '((?s)a).b'), regexp_extract('xABCdef', '((?i)abc)(def)', 1), regexp_like('A', '(?=(?i)a)a');
--> boolean, boolean, boolean, boolean, varchar(7), boolean | [[false, true, false, false, "ABC", false]]
SELECT regexp_like('Ab', '(?x)((?i)a #c)' || chr(10) || ') b'); --> extension boolean | [[true]]
SELECT regexp_like('a', '(?:(?i)$)+'), regexp_replace('aB', '(?:(?i)^A)+b?', '-'), regexp_replace('ab', '(?:(?i))*b', '-');
--> boolean, varchar(5), varchar(5) | [[true, "-B", "a-"]]

-- Superscripts and fractions of Latin-1 are part of a word, and joiners are not.
SELECT regexp_like(s, '\b\d+ m\b'), regexp_replace(s, '\b', '|'), regexp_replace(s, '\B', '.'), regexp_extract_all(s, '\b(\S+?)\b$', 1) FROM (VALUES '40 m', '40 m²', '1½ é¹³ ¼¾ x⁴', U&'a\200Db\200Cc', U&'x\00B2\000A') t(s);
--> boolean, varchar(90), varchar(90), array(varchar(12)) | [[true, "|40| |m|", "4.0 m", ["m"]], [false, "|40| |m²|", "4.0 m.²", ["m²"]], [false, "|1½| |é¹³| |¼¾| |x|⁴", "1.½ é.¹.³ ¼.¾ x⁴.", []], [false, "|a|‍|b|‌|c|", "a‍b‌c", ["a‍b‌c"]], [false, "|x²|\n", "x.²\n.", ["x²"]]]
SELECT regexp_like('Ⅳ', '\p{Word}'), regexp_like('Ⓐ', '\p{Word}'), regexp_like('²', '\p{Word}');
--> boolean, boolean, boolean | [[true, true, false]]
SELECT regexp_like(s, '\b(\w+\s*)+:'), regexp_extract(s || '! size: big', '\b(\w+\s*)+:')
FROM (VALUES 'the flat is bright and quiet and close to the station 50 m²') t(s);
--> extension boolean, varchar | [[false, "size:"]]
