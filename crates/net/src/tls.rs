//! Certificates and keys from PEM files.

use std::path::Path;
use std::sync::Arc;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, ServerConfig, SignatureScheme};
use tokio_rustls::TlsAcceptor;

use crate::SetupError;

pub(crate) fn acceptor(cert: &Path, key: &Path) -> Result<TlsAcceptor, SetupError> {
    let chain = certificates("--tls-cert", cert)?;
    // A PEM error may quote the line that it stumbled on, which here is part of a key.
    let private_key = PrivateKeyDer::from_pem_file(key)
        .map_err(|_| SetupError::file("--tls-key", key, "cannot read a PEM private key from it"))?;
    let config = ServerConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, private_key))
        .map_err(|error| SetupError::file("--tls-key", key, error))?;
    Ok(TlsAcceptor::from(Arc::new(config)))
}

pub(crate) fn roots(flag: &'static str, path: &Path) -> Result<Vec<reqwest::Certificate>, SetupError> {
    let convert = |der: &CertificateDer| reqwest::Certificate::from_der(der).map_err(SetupError::Client);
    certificates(flag, path)?.iter().map(convert).collect()
}

/// Trusts a certificate that `ca` has issued to `name`, whichever address was dialled.
pub(crate) fn expecting(name: &str, ca: &Path) -> Result<ClientConfig, SetupError> {
    let unusable = |error: &dyn std::error::Error| SetupError::file("--tls-ca", ca, error);
    let name = ServerName::try_from(name.to_owned()).map_err(|_| SetupError::TlsName)?;
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates("--tls-ca", ca)?);
    let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), provider()).build();
    let verifier = OneName { name, inner: verifier.map_err(|error| unusable(&error))? };
    let builder = ClientConfig::builder_with_provider(provider()).with_safe_default_protocol_versions();
    let builder = builder.map_err(|error| unusable(&error))?;
    Ok(builder.dangerous().with_custom_certificate_verifier(Arc::new(verifier)).with_no_client_auth())
}

/// The usual checks, all of them, against a fixed name.
#[derive(Debug)]
struct OneName {
    name: ServerName<'static>,
    inner: Arc<WebPkiServerVerifier>,
}

impl ServerCertVerifier for OneName {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer,
        chain: &[CertificateDer],
        _dialled: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.inner.verify_server_cert(leaf, chain, &self.name, ocsp, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.inner.verify_tls12_signature(message, leaf, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.inner.verify_tls13_signature(message, leaf, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.inner.supported_verify_schemes()
    }
}

/// Named, because the libraries that we use bring two and so leave rustls without a default.
fn provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::aws_lc_rs::default_provider())
}

fn certificates(flag: &'static str, path: &Path) -> Result<Vec<CertificateDer<'static>>, SetupError> {
    match CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>) {
        Ok(chain) if chain.is_empty() => Err(SetupError::file(flag, path, "it holds no PEM certificate")),
        Ok(chain) => Ok(chain),
        Err(error) => Err(SetupError::file(flag, path, error)),
    }
}
