//! Hashes, checksums and message authentication codes of bytes.

use md5::Digest as _;
use sha2::Digest as _;

use super::spooky::spooky_hash;
use crate::Registry;
use crate::failure::rules::never;
use crate::kernel::Run;

pub fn md5(bytes: &[u8]) -> Vec<u8> {
    md5::Md5::digest(bytes).to_vec()
}

fn sha1(bytes: &[u8]) -> Vec<u8> {
    sha1::Sha1::digest(bytes).to_vec()
}

pub fn sha256(bytes: &[u8]) -> Vec<u8> {
    sha2::Sha256::digest(bytes).to_vec()
}

pub fn sha512(bytes: &[u8]) -> Vec<u8> {
    sha2::Sha512::digest(bytes).to_vec()
}

pub fn register(registry: &mut Registry) {
    let hashes: [(&str, &str, Run); 8] = [
        ("md5", "The MD5 hash.", |call| call.map1(|bytes| Ok(md5(bytes)))),
        ("sha1", "The SHA-1 hash.", |call| call.map1(|bytes| Ok(sha1(bytes)))),
        ("sha256", "The SHA-256 hash.", |call| call.map1(|bytes| Ok(sha256(bytes)))),
        ("sha512", "The SHA-512 hash.", |call| call.map1(|bytes| Ok(sha512(bytes)))),
        ("xxhash64", "The xxHash of 64 bits.", |call| {
            call.map1(|bytes| Ok(twox_hash::XxHash64::oneshot(0, bytes).to_be_bytes().to_vec()))
        }),
        ("murmur3", "The MurmurHash3 of 128 bits.", |call| {
            call.map1(|mut bytes: &[u8]| Ok(murmur3::murmur3_x64_128(&mut bytes, 0)?.to_le_bytes().to_vec()))
        }),
        ("spooky_hash_v2_32", "The SpookyHash V2 of 32 bits.", |call| {
            call.map1(|bytes| Ok((spooky_hash(bytes) as u32).to_be_bytes().to_vec()))
        }),
        ("spooky_hash_v2_64", "The SpookyHash V2 of 64 bits.", |call| {
            call.map1(|bytes| Ok(spooky_hash(bytes).to_be_bytes().to_vec()))
        }),
    ];
    for (name, description, run) in hashes {
        registry.scalar(name, description).fails(never).kernel("varbinary -> varbinary", run);
    }
    let codes: [(&str, &str, Run); 4] = [
        ("hmac_md5", "The HMAC with MD5 of a message and a key.", |call| call.map2(|m, k| Ok(hmac(md5, 64, m, k)))),
        ("hmac_sha1", "The HMAC with SHA-1.", |call| call.map2(|m, k| Ok(hmac(sha1, 64, m, k)))),
        ("hmac_sha256", "The HMAC with SHA-256.", |call| call.map2(|m, k| Ok(hmac(sha256, 64, m, k)))),
        ("hmac_sha512", "The HMAC with SHA-512.", |call| call.map2(|m, k| Ok(hmac(sha512, 128, m, k)))),
    ];
    for (name, description, run) in codes {
        registry.scalar(name, description).kernel("varbinary, varbinary -> varbinary", run);
    }
    (registry.scalar("crc32", "The CRC-32 checksum."))
        .kernel("varbinary -> bigint", |call| call.map1(|bytes| Ok(i64::from(crc32fast::hash(bytes)))));
}

/// RFC 2104, for a hash that works on blocks of so many bytes.
fn hmac(hash: fn(&[u8]) -> Vec<u8>, block: usize, message: &[u8], key: &[u8]) -> Vec<u8> {
    let mut key = if key.len() > block { hash(key) } else { key.to_vec() };
    key.resize(block, 0);
    let keyed = |pad: u8, message: &[u8]| {
        hash(&key.iter().map(|byte| byte ^ pad).chain(message.iter().copied()).collect::<Vec<_>>())
    };
    keyed(0x5c, &keyed(0x36, message))
}
