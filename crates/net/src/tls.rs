//! Certificates and keys from PEM files.

use std::path::Path;
use std::sync::Arc;

use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::TlsAcceptor;

use crate::SetupError;

pub(crate) fn acceptor(cert: &Path, key: &Path) -> Result<TlsAcceptor, SetupError> {
    let chain = certificates("--tls-cert", cert)?;
    // A PEM error may quote the line that it stumbled on, which here is part of a key.
    let private_key = PrivateKeyDer::from_pem_file(key)
        .map_err(|_| SetupError::file("--tls-key", key, "cannot read a PEM private key from it"))?;
    let config = ServerConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, private_key))
        .map_err(|error| SetupError::file("--tls-key", key, error))?;
    Ok(TlsAcceptor::from(Arc::new(config)))
}

pub(crate) fn roots(flag: &'static str, path: &Path) -> Result<Vec<reqwest::Certificate>, SetupError> {
    let convert = |der: &CertificateDer| reqwest::Certificate::from_der(der).map_err(SetupError::Client);
    certificates(flag, path)?.iter().map(convert).collect()
}

fn certificates(flag: &'static str, path: &Path) -> Result<Vec<CertificateDer<'static>>, SetupError> {
    match CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>) {
        Ok(chain) if chain.is_empty() => Err(SetupError::file(flag, path, "it holds no PEM certificate")),
        Ok(chain) => Ok(chain),
        Err(error) => Err(SetupError::file(flag, path, error)),
    }
}
