//! Certificates from PEM files.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, RootCertStore, ServerConfig};

pub fn tls_configs(chain: &Path, key: &Path, ca: Option<&Path>) -> Result<(ServerConfig, ClientConfig)> {
    let certificates = |path: &Path| -> Result<Vec<_>> {
        let all = CertificateDer::pem_file_iter(path).and_then(Iterator::collect);
        all.with_context(|| format!("cannot read certificates from {}", path.display()))
    };
    let private = PrivateKeyDer::from_pem_file(key)
        .with_context(|| format!("cannot read a key from {}", key.display()))?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let server =
        ServerConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions()?;
    let client = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates(ca.unwrap_or(chain))?);
    let server = server.with_no_client_auth().with_single_cert(certificates(chain)?, private)?;
    Ok((server, client.with_root_certificates(roots).with_no_client_auth()))
}
