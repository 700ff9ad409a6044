-- Bytes, their encodings and hashes, URLs, UUIDs and IP addresses.

SELECT length(x'010203'), substr(x'010203', -2), substr(x'010203', 2, 1), x'01' || x'02', reverse(x'0102'), lpad(x'01', 4, x'0203'), rpad(x'0102', 1, x'00');
SELECT to_hex(x'fbff'), to_base32(x'fbff'), to_base64(x'fbff'), to_base64url(x'fbff'), from_hex('fBfF'), from_base32('ME'), from_base64('YQ'), from_base64url('-_8=');
SELECT from_base64('YQ=');
SELECT from_hex('abc');
SELECT to_utf8('é'), from_utf8(x'F0808041E28241EDA080C0AF80'), from_utf8(x'41FF', '?'), from_utf8(x'41FF', ''), from_utf8(x'FF', 35);
SELECT to_big_endian_32(-2), from_big_endian_64(x'0000000000000100'), to_ieee754_32(1.5), from_ieee754_64(to_ieee754_64(0.1e0));
SELECT from_big_endian_32(x'01');
SELECT to_hex(md5(b)), to_hex(sha1(b)), to_hex(sha256(b)), to_hex(substr(sha512(b), 1, 8)), crc32(b) FROM (VALUES x'', to_utf8('hello')) v(b);
SELECT n, to_hex(xxhash64(b)), to_hex(murmur3(b)), to_hex(spooky_hash_v2_32(b)), to_hex(spooky_hash_v2_64(b))
FROM (SELECT n, to_utf8(rpad('', n, 'abcdefg')) b FROM (VALUES 0, 5, 16, 31, 32, 191, 192, 300) v(n));
SELECT to_hex(hmac_md5(m, k)), to_hex(hmac_sha1(m, k)), to_hex(hmac_sha256(m, k)), to_hex(substr(hmac_sha512(m, k), 1, 8))
FROM (VALUES (x'01', x'02'), (x'', to_utf8(rpad('', 200, 'k')))) v(m, k);

SELECT u, url_extract_protocol(u), url_extract_host(u), url_extract_port(u), url_extract_path(u), url_extract_query(u), url_extract_fragment(u), url_extract_parameter(u, 'k')
FROM (VALUES 'https://me@Example.com:8080/a%20b/../c?j&k=1+2%26&k=3#top', 'http://[::1]/', 'http://a_b/x', '/just/a/path?k', 'mailto:a@b', 'http://a b/', 'http://e.com/%zz', '') v(u);
SELECT url_encode('a b*~é&'), url_decode('a+b%C3%A9');
SELECT url_decode('%4');

SELECT UUID '12151FD2-7586-11e9-8f9e-2a86e4085a59', CAST(CAST(x'000102030405060708090a0b0c0d0e0f' AS uuid) AS varchar), length(CAST(uuid() AS varbinary));
SELECT count(DISTINCT uuid()) FROM UNNEST(sequence(1, 100));
SELECT CAST('12151fd2' AS uuid);
SELECT a, contains('10.0.0.0/8', a), contains('2001:db8::/32', a) FROM (VALUES IPADDRESS '10.1.2.3', IPADDRESS '2001:0DB8:0:0::1', IPADDRESS '::ffff:11.0.0.1', CAST(x'01020304' AS ipaddress)) v(a) ORDER BY a;
SELECT contains('10.0.0.1/8', IPADDRESS '10.0.0.1');
