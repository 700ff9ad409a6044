//! TLS to etcd, from the part of an `etcds://` URL that follows the question mark.

use std::collections::BTreeMap;

use tonic::transport::{Certificate, ClientTlsConfig, Identity};

use crate::LedgerError;

/// Takes `ca=FILE`, followed by `&cert=FILE&key=FILE` if etcd asks clients for a certificate.
pub fn tls(files: &str) -> Result<ClientTlsConfig, LedgerError> {
    let read = |path: &str| std::fs::read(path).map_err(|error| LedgerError::Tls(format!("{path}: {error}")));
    let files: BTreeMap<&str, &str> = files.split('&').map(|file| file.split_once('=').unwrap_or((file, ""))).collect();
    let trusting = |ca| read(ca).map(|pem| ClientTlsConfig::new().ca_certificate(Certificate::from_pem(pem)));
    match files.into_iter().collect::<Vec<_>>()[..] {
        [("ca", ca)] => trusting(ca),
        [("ca", ca), ("cert", cert), ("key", key)] => {
            Ok(trusting(ca)?.identity(Identity::from_pem(read(cert)?, read(key)?)))
        }
        _ => Err(LedgerError::Tls("end the URL with ?ca=FILE or ?ca=FILE&cert=FILE&key=FILE".into())),
    }
}
