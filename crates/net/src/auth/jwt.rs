//! JSON Web Tokens (RFC 7519) that are signed with a published key (RFC 7517).
//!
//! Only asymmetric algorithms are known here, and each goes with one type of key. So neither `none` nor a public key
//! that is passed off as a shared secret can verify anything.

use aws_lc_rs::signature::{self as algorithms, RsaPublicKeyComponents, UnparsedPublicKey};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use serde::Deserialize;
use serde_json::{Map, Value};

pub(super) type Claims = Map<String, Value>;

#[derive(Deserialize)]
struct Header {
    alg: String,
    kid: Option<String>,
    /// Extensions that a reader must understand. We know none.
    crit: Option<Value>,
}

/// Not yet verified.
pub(super) struct Token<'a> {
    header: Header,
    signed: &'a str,
    payload: &'a str,
    signature: Vec<u8>,
}

#[derive(Clone, Default, Deserialize)]
#[serde(default)]
pub(super) struct Key {
    kid: Option<String>,
    kty: String,
    r#use: Option<String>,
    alg: Option<String>,
    n: String,
    e: String,
    crv: String,
    x: String,
    y: String,
}

fn decode(text: &str) -> Option<Vec<u8>> {
    BASE64_URL_SAFE_NO_PAD.decode(text).ok()
}

impl<'a> Token<'a> {
    pub fn parse(text: &'a str) -> Option<Self> {
        let (signed, signature) = text.rsplit_once('.')?;
        let (header, payload) = signed.split_once('.')?;
        let header: Header = serde_json::from_slice(&decode(header)?).ok()?;
        header.crit.is_none().then_some(Self { header, signed, payload, signature: decode(signature)? })
    }

    /// Its claims, if one of the keys has signed it.
    pub fn verify(&self, keys: &[Key]) -> Option<Claims> {
        keys.iter().find(|key| self.may_be_from(key) && self.is_signed_by(key).is_some())?;
        serde_json::from_slice(&decode(self.payload)?).ok()
    }

    fn may_be_from(&self, key: &Key) -> bool {
        (self.header.kid.is_none() || self.header.kid == key.kid)
            && key.r#use.as_deref().is_none_or(|purpose| purpose == "sig")
            && key.alg.as_ref().is_none_or(|algorithm| *algorithm == self.header.alg)
    }

    fn is_signed_by(&self, key: &Key) -> Option<()> {
        let (message, signature) = (self.signed.as_bytes(), &self.signature);
        let rsa = |algorithm| {
            RsaPublicKeyComponents { n: decode(&key.n)?, e: decode(&key.e)? }.verify(algorithm, message, signature).ok()
        };
        let ecdsa = |algorithm| {
            const UNCOMPRESSED: u8 = 4;
            let point = [vec![UNCOMPRESSED], decode(&key.x)?, decode(&key.y)?].concat();
            UnparsedPublicKey::new(algorithm, point).verify(message, signature).ok()
        };
        match (self.header.alg.as_str(), key.kty.as_str(), key.crv.as_str()) {
            ("RS256", "RSA", _) => rsa(&algorithms::RSA_PKCS1_2048_8192_SHA256),
            ("RS384", "RSA", _) => rsa(&algorithms::RSA_PKCS1_2048_8192_SHA384),
            ("RS512", "RSA", _) => rsa(&algorithms::RSA_PKCS1_2048_8192_SHA512),
            ("PS256", "RSA", _) => rsa(&algorithms::RSA_PSS_2048_8192_SHA256),
            ("ES256", "EC", "P-256") => ecdsa(&algorithms::ECDSA_P256_SHA256_FIXED),
            ("ES384", "EC", "P-384") => ecdsa(&algorithms::ECDSA_P384_SHA384_FIXED),
            _ => None,
        }
    }
}
