-- Strings, counted in code points, and the lengths in their types.

SELECT substr('信念,爱,希望', n), substr('信念,爱,希望', n, 2), substring('abcdef' FROM n FOR 3) FROM (VALUES -8, -7, -2, 0, 1, 4, 7, 8, NULL) v(n);
--> varchar(7), varchar(7), varchar(6) | [["", "", ""], ["信念,爱,希望", "信念", ""], ["希望", "希望", "ef"], ["", "", ""], ["信念,爱,希望", "信念", "abc"], ["爱,希望", "爱,", "def"], ["望", "望", ""], ["", "", ""], [null, null, null]]
SELECT substr('abc', 2, -1), substr('abc', 9223372036854775807), substr('abc', -9223372036854775808), substr(CAST('ab' AS char(4)), 2);
--> varchar(3), varchar(3), varchar(3), varchar(4) | [["", "", "", "b  "]]
SELECT length(s), lower(s), upper(s), reverse(s) FROM (VALUES '', 'Hello, a text of more than twelve bytes', 'Straße İΣΑΣ ᾳ', '😀x', NULL) v(s);
--> bigint, varchar(39), varchar(39), varchar(39) | [[0, "", "", ""], [39, "hello, a text of more than twelve bytes", "HELLO, A TEXT OF MORE THAN TWELVE BYTES", "setyb evlewt naht erom fo txet a ,olleH"], [13, "straße iσασ ᾳ", "STRAßE İΣΑΣ ᾼ", "ᾳ ΣΑΣİ eßartS"], [2, "😀x", "😀X", "x😀"], [null, null, null, null]]
SELECT length(CAST('ab' AS char(4))), upper(CAST('ab' AS char(4))), reverse(CAST('ab' AS char(4))), trim(CAST(' ab' AS char(5))), rtrim(CAST('a b' AS char(5)), 'b');
--> bigint, char(4), char(4), varchar(5), varchar(5) | [[4, "AB  ", "  ba", "ab", "a "]]
-- Trino: bigint, char(4), char(4), varchar(5), varchar(5) | [[4, "AB  ", "  ba", "ab", "a"]]
SELECT trim(U&'\2003 a\001F'), trim(U&'\00A0a'), ltrim('  a '), rtrim('xaxy', 'yx'), trim(LEADING 'ab' FROM 'abcab'), trim(BOTH '信' FROM '信念信');
--> varchar(4), varchar(2), varchar(4), varchar(4), varchar(5), varchar(3) | [["a", " a", "a ", "xa", "cab", "念"]]
SELECT 'a' || 'bc', concat('a', 'b', 'c'), concat('a', CAST(NULL AS varchar)), concat(CAST('a' AS char(3)), 'bc');
--> varchar, varchar, varchar, char(5) | [["abc", "abc", null, "a  bc"]]
SELECT concat_ws(',', 'a', NULL, '', 'b'), concat_ws(NULL, 'a', 'b'), concat_ws('-', ARRAY['a', NULL, 'b']);
--> varchar, varchar, varchar | [["a,,b", null, "a-b"]]
SELECT lpad('信念', 5, 'ab'), rpad('abc', 2, 'x'), rpad('', 3, '爱x'), lpad(CAST('a' AS char(2)), 4, '-');
--> varchar, varchar, varchar, varchar | [["aba信念", "ab", "爱x爱", "--a "]]
SELECT lpad('a', 3, '');
--> fails INVALID_VALUE: the padding cannot be empty
SELECT rpad('a', -1, 'x');
--> fails INVALID_VALUE: the length to pad to must be from 0 to 2147483647
SELECT length(rpad('', 2000000000, 'x'));
--> extension fails INVALID_VALUE: for one batch
SELECT replace('abab', 'b', 'xyz'), replace('aaa', 'aa'), replace('信念', '', '-'), replace('', '', 'x'), translate('Palhoça', 'çaa', 'c');
--> varchar(19), varchar(3), varchar(5), varchar(1), varchar | [["axyzaxyz", "a", "-信-念-", "x", "Plhoc"]]
SELECT strpos('信念,爱', '爱'), position('x' IN 'abc'), strpos('abc', ''), strpos('aaaa', 'aa', 3), strpos('a,b,c', ',', -1), starts_with('a%c', 'a%'), starts_with('abc', 'a%');
--> bigint, bigint, bigint, bigint, bigint, boolean, boolean | [[4, 0, 1, 3, 4, true, false]]
SELECT strpos('a', 'a', 0);
--> fails INVALID_VALUE: the instance of strpos cannot be 0
SELECT split_part('a,b,', ',', n), split_part('信念', '', n) FROM (VALUES 1, 2, 3, 4) v(n);
--> varchar(4), varchar(2) | [["a", "信"], ["b", "念"], ["", null], [null, null]]
SELECT split_part('a', ',', 0);
--> fails INVALID_VALUE: the index of split_part must be greater than zero
SELECT split('a,,b,', ','), split('a--b--c', '--', 2), split('', ',');
--> array(varchar(5)), array(varchar(7)), array(varchar(0)) | [[["a", "", "b", ""], ["a", "b--c"], [""]]]
SELECT split_to_map('a=1,b=,', ',', '='), split_to_map('', ',', '='), split_to_multimap('a=1,b=2,a=3', ',', '=');
--> map(varchar, varchar), map(varchar, varchar), map(varchar, array(varchar)) | [[{"a": "1", "b": ""}, {}, {"a": ["1", "3"], "b": ["2"]}]]
SELECT split_to_map('a=1,a=2', ',', '=');
--> fails INVALID_VALUE: the key 'a' is there twice
SELECT chr(128512), codepoint('爱'), normalize(U&'e\0301') = U&'\00E9', length(normalize('é', NFD)), normalize('ﬁ', NFKC);
--> varchar(1), integer, boolean, bigint, varchar | [["😀", 29233, true, 2, "fi"]]
SELECT chr(55296);
--> fails INVALID_VALUE: 55296 is not a code point of Unicode
SELECT levenshtein_distance('kitten', 'sitting'), hamming_distance('信念', '信爱'), luhn_check('79927398713'), luhn_check('79927398714'), luhn_check('');
--> bigint, bigint, boolean, boolean, boolean | [[3, 1, true, false, false]]
SELECT soundex('Ashcraft'), soundex('Tymczak'), soundex('Pfister'), soundex('a'), soundex('');
--> varchar(4), varchar(4), varchar(4), varchar(4), varchar(4) | [["A261", "T522", "P236", "A000", ""]]
SELECT word_stem('generously'), word_stem('added'), word_stem('ultimas', 'es'), word_stem('livros', 'pt');
--> varchar(10), varchar(5), varchar(7), varchar(6) | [["generous", "add", "ultim", "livr"]]
SELECT word_stem('continuation', 'fr');
--> refused: the language 'fr'

SELECT format('%s|%-5s|%5.2s|%S|%b|%%|%2$s', 'a', 'b', 'xyz', 'up', NULL), format('%d|%,d|%05d|%+d|%(d|%#x|%o', 1, -1234567, -2, 3, -4, 255, 8);
--> varchar, varchar | [["a|b    |   xy|UP|false|%|b", "1|-1,234,567|-0002|+3|(4)|0xff|10"]]
SELECT format('%.2f|%,.1f|%.0f|%e|%g|%g|%08.2f|%f', 1.005e0, 1234567.891, 2.5e0, 12345.678e0, 0.00001234e0, 100e0, -1.5, nan());
--> varchar | [["1.01|1,234,567.9|3|1.234568e+04|1.23400e-05|100.000|-0001.50|NaN"]]
SELECT format('%s %s %s %s %s', 1e7, 1.50, REAL '0.1', DATE '2020-01-01', TIMESTAMP '2020-01-01 10:00:01.1 Asia/Tokyo'), format('%1$tY-%1$tm-%<td %<tT %<tB', TIMESTAMP '2020-01-02 03:04:05');
--> varchar, varchar | [["1.0E7 1.50 0.1 2020-01-01 2020-01-01T10:00:01.100+09:00[Asia/Tokyo]", "2020-01-02 03:04:05 January"]]
SELECT format('%d', 'a');
--> fails INVALID_VALUE: %d in the format '%d' does not fit its argument's type
SELECT format('%s %s', 1);
--> fails INVALID_VALUE: %s in the format '%s %s' has no argument
SELECT format_number(999), format_number(1125), format_number(123456), format_number(-123456789), format_number(1e18), parse_data_size('2.3MB'), parse_data_size('1YB');
--> varchar, varchar, varchar, varchar, varchar, decimal(38, 0), decimal(38, 0) | [["999", "1.13K", "123K", "-123M", "1000Q", "2411724", "1208925819614629174706176"]]
-- Trino: varchar, varchar, varchar, varchar, varchar, decimal(38, 0), decimal(38, 0) | [["999", "1.13K", "123K", "-123.46M", "1000Q", "2411724", "1208925819614629174706176"]]
SELECT render('a', color('red')), render(true), render(1.5e0, color(0.5, rgb(255, 0, 0), color('#0f8'))), bar(0.5, 4);
--> varchar(16), varchar(16), varchar(41), varchar | [["\u001b[38;5;1ma\u001b[0m", "\u001b[38;5;2m✓\u001b[0m", "\u001b[38;5;190m1.5\u001b[0m", "\u001b[38;5;196m█\u001b[38;5;214m█\u001b[0m  "]]

SELECT 'Q' || 1, concat('n', 1.5, DATE '2020-01-01'), left('信念爱', -1), right('abc', 2), initcap('hello wORLD'), btrim('xax', 'x'), lpad('a', 3), overlay('abcd' PLACING 'X' FROM 2 FOR 2);
--> extension varchar, varchar, varchar(3), varchar(3), varchar(11), varchar(3), varchar, varchar | [["Q1", "n1.52020-01-01", "信念", "bc", "Hello World", "a", "  a", "aXd"]]
SELECT ascii('a'), ends_with('abc', 'bc'), contains('abc', 'x'), char_length('é'), octet_length('é'), md5('a'), encode(decode('YQ==', 'base64'), 'hex');
--> extension integer, boolean, boolean, bigint, bigint, varchar, varchar | [[97, true, false, 1, 2, "0cc175b9c0f1b6a831c399e269772661", "61"]]

SELECT replace(s, 'e', '_'), length(s) FROM (VALUES 'the end', NULL, '', 'éeé and more than twelve bytes', 'éé') t(s);
--> varchar(61), bigint | [["th_ _nd", 7], [null, null], ["", 0], ["é_é and mor_ than tw_lv_ byt_s", 30], ["éé", 2]]
SELECT length(s) FROM (VALUES 'more than twelve bytes', 'é') t(s); --> bigint | [[22], [1]]
SELECT length(s) FROM (VALUES 'more than twelve bytés', 'e') t(s); --> bigint | [[22], [1]]
-- No match reaches from one row into the next.
SELECT replace(s, 'aa', 'é'), replace(s, 'a'), replace(s, 'éa', '') FROM (VALUES 'a', 'aaa', NULL, '', 'aé', 'a text that ends in aa', 'éaaaa', 'é') t(s);
--> varchar(45), varchar(22), varchar(22) | [["a", "", "a"], ["éa", "", "aaa"], [null, null, null], ["", "", ""], ["aé", "é", "aé"], ["a text that ends in é", " text tht ends in ", "a text that ends in aa"], ["ééé", "é", "aaa"], ["é", "é", "é"]]
