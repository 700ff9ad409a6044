-- Bytes, their encodings and hashes, URLs, UUIDs and IP addresses.

SELECT length(x'010203'), substr(x'010203', -2), substr(x'010203', 2, 1), x'01' || x'02', reverse(x'0102'), lpad(x'01', 4, x'0203'), rpad(x'0102', 1, x'00');
--> bigint, varbinary, varbinary, varbinary, varbinary, varbinary, varbinary | [[3, "AgM=", "Ag==", "AQI=", "AgE=", "AgMCAQ==", "AQ=="]]
SELECT to_hex(x'fbff'), to_base32(x'fbff'), to_base64(x'fbff'), to_base64url(x'fbff'), from_hex('fBfF'), from_base32('ME'), from_base64('YQ'), from_base64url('-_8=');
--> varchar, varchar, varchar, varchar, varbinary, varbinary, varbinary, varbinary | [["FBFF", "7P7Q====", "+/8=", "-_8=", "+/8=", "YQ==", "YQ==", "+/8="]]
SELECT from_base64('YQ=');
--> fails INVALID_VALUE: is not base 64
SELECT from_hex('abc');
--> fails INVALID_VALUE: is not hexadecimal
SELECT to_utf8('é'), from_utf8(x'F0808041E28241EDA080C0AF80'), from_utf8(x'41FF', '?'), from_utf8(x'41FF', ''), from_utf8(x'FF', 35);
--> varbinary, varchar, varchar, varchar, varchar | [["w6k=", "�A�A���", "A?", "A", "#"]]
SELECT to_big_endian_32(-2), from_big_endian_64(x'0000000000000100'), to_ieee754_32(1.5), from_ieee754_64(to_ieee754_64(0.1e0));
--> varbinary, bigint, varbinary, double | [["/////g==", 256, "P8AAAA==", 0.1]]
SELECT from_big_endian_32(x'01');
--> fails INVALID_VALUE: expected 4 bytes, but there are 1
SELECT to_hex(md5(b)), to_hex(sha1(b)), to_hex(sha256(b)), to_hex(substr(sha512(b), 1, 8)), crc32(b) FROM (VALUES x'', to_utf8('hello')) v(b);
--> varchar, varchar, varchar, varchar, bigint | [["D41D8CD98F00B204E9800998ECF8427E", "DA39A3EE5E6B4B0D3255BFEF95601890AFD80709", "E3B0C44298FC1C149AFBF4C8996FB92427AE41E4649B934CA495991B7852B855", "CF83E1357EEFB8BD", 0], ["5D41402ABC4B2A76B9719D911017C592", "AAF4C61DDCC5E8A2DABEDE0F3B482CD9AEA9434D", "2CF24DBA5FB0A30E26E83B2AC5B9E29E1B161E5C1FA7425E73043362938B9824", "9B71D224BD62F378", 907060870]]
SELECT n, to_hex(xxhash64(b)), to_hex(murmur3(b)), to_hex(spooky_hash_v2_32(b)), to_hex(spooky_hash_v2_64(b))
FROM (SELECT n, to_utf8(rpad('', n, 'abcdefg')) b FROM (VALUES 0, 5, 16, 31, 32, 191, 192, 300) v(n));
--> integer, varchar, varchar, varchar, varchar | [[0, "EF46DB3751D8E999", "00000000000000000000000000000000", "6BF50919", "232706FC6BF50919"], [5, "07E3670C0C8DC7EB", "B8BB96F491D036208CECCF4BA0EEC7C5", "F609EA58", "4D36BF2CF609EA58"], [16, "0D132E128D8A2BC5", "2891547552EE2C9E8DD4F14574080CC2", "865694C6", "9798FF77865694C6"], [31, "56209B3C2B374303", "8E191601EDD07325FC310F2216A58CFD", "582FB550", "3657A749582FB550"], [32, "99B9BA1040A9E8EF", "5EF94B42E2FE8CF88A29A0731E7A8383", "27F1B0C9", "999F41F027F1B0C9"], [191, "200358462E7A5603", "54C116148196B0EC45CEDC4D66BDA416", "F02DD713", "57BA79AFF02DD713"], [192, "7D7C2B733ED5EF46", "FAE905E1CAC3788AEF4DE44D7F9CCD86", "335950FC", "A6A1EF38335950FC"], [300, "30C7A37D64FBD281", "513BC9C3C5073334D3B0DB8FBB4F1579", "3E0F51BA", "439AC3D13E0F51BA"]]
SELECT to_hex(hmac_md5(m, k)), to_hex(hmac_sha1(m, k)), to_hex(hmac_sha256(m, k)), to_hex(substr(hmac_sha512(m, k), 1, 8))
FROM (VALUES (x'01', x'02'), (x'', to_utf8(rpad('', 200, 'k')))) v(m, k);
--> varchar, varchar, varchar, varchar | [["9B40EBC931376A8C0F1EB493FF51721E", "C4CD2A53CCA3DDBD8C1F1AA120A0BA7D9906C938", "FEB0BE657EDED41A4F6B028FC5AD5513C12AB1A1508F1045919706C547BBCBE1", "34EEE4AF235C60D1"], ["93578822342DC32C0D59CE09C36B4DD1", "28B570577D1D66CD83C799979A6F134E5A8811C3", "D6B741E89F8F89ACFA4CFC9ED966E0770138EA3E3C1C2CE233BC818A7C29DD8A", "25817DD748C9446B"]]

SELECT u, url_extract_protocol(u), url_extract_host(u), url_extract_port(u), url_extract_path(u), url_extract_query(u), url_extract_fragment(u), url_extract_parameter(u, 'k')
FROM (VALUES 'https://me@Example.com:8080/a%20b/../c?j&k=1+2%26&k=3#top', 'http://[::1]/', 'http://a_b/x', '/just/a/path?k', 'mailto:a@b', 'http://a b/', 'http://e.com/%zz', '') v(u);
--> varchar(57), varchar(57), varchar(57), bigint, varchar(57), varchar(57), varchar(57), varchar(57) | [["https://me@Example.com:8080/a%20b/../c?j&k=1+2%26&k=3#top", "https", "Example.com", 8080, "/a b/../c", "j&k=1+2&&k=3", "top", "1 2&"], ["http://[::1]/", "http", "[::1]", null, "/", "", "", null], ["http://a_b/x", "http", "", null, "/x", "", "", null], ["/just/a/path?k", "", "", null, "/just/a/path", "k", "", ""], ["mailto:a@b", "mailto", "", null, "", "", "", null], ["http://a b/", null, null, null, null, null, null, null], ["http://e.com/%zz", null, null, null, null, null, null, null], ["", "", "", null, "", "", "", null]]
SELECT url_encode('a b*~é&'), url_decode('a+b%C3%A9'); --> varchar(84), varchar(9) | [["a+b*%7E%C3%A9%26", "a bé"]]
SELECT url_decode('%4');
--> fails INVALID_VALUE: has a % without two hexadecimal digits

SELECT UUID '12151FD2-7586-11e9-8f9e-2a86e4085a59', CAST(CAST(x'000102030405060708090a0b0c0d0e0f' AS uuid) AS varchar), length(CAST(uuid() AS varbinary));
--> uuid, varchar, bigint | [["12151fd2-7586-11e9-8f9e-2a86e4085a59", "00010203-0405-0607-0809-0a0b0c0d0e0f", 16]]
SELECT count(DISTINCT uuid()) FROM UNNEST(sequence(1, 100)); --> bigint | [[100]]
SELECT CAST('12151fd2' AS uuid);
--> fails INVALID_VALUE: cannot be cast to uuid
SELECT a, contains('10.0.0.0/8', a), contains('2001:db8::/32', a) FROM (VALUES IPADDRESS '10.1.2.3', IPADDRESS '2001:0DB8:0:0::1', IPADDRESS '::ffff:11.0.0.1', CAST(x'01020304' AS ipaddress)) v(a) ORDER BY a;
--> ipaddress, boolean, boolean | [["1.2.3.4", false, false], ["10.1.2.3", true, false], ["11.0.0.1", false, false], ["2001:db8::1", false, true]]
SELECT contains('10.0.0.1/8', IPADDRESS '10.0.0.1');
--> fails INVALID_VALUE: is not a network such as '10.0.0.0/8'
SELECT SUBSTRING(X'4FE15FF5' FROM 3), SUBSTRING(X'4FE15FF5' FROM 1 FOR 1); --> varbinary, varbinary | [["X/U=", "Tw=="]]
