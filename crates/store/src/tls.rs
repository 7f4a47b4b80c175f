//! Optional TLS, the same for S3 clients and for other store processes.

use std::io;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::Args;
use crate::peer::link::Stream;
use crate::socket::Socket;

#[derive(Clone)]
pub struct Tls(Option<(TlsAcceptor, TlsConnector)>);

fn certificates(path: &Path) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let all: Result<Vec<_>, _> = CertificateDer::pem_file_iter(path).and_then(Iterator::collect);
    let all = all.with_context(|| format!("cannot read certificates from {}", path.display()))?;
    anyhow::ensure!(!all.is_empty(), "{} holds no PEM certificate", path.display());
    Ok(all)
}

/// Loads PEM files into the settings for accepting connections and for making them. Those that are made
/// trust `ca` alone or, without it, `cert` itself.
pub fn tls_configs(
    cert: &Path,
    key: &Path,
    ca: Option<&Path>,
) -> anyhow::Result<(ServerConfig, ClientConfig)> {
    let private = PrivateKeyDer::from_pem_file(key)
        .with_context(|| format!("cannot read a key from {}", key.display()))?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let server = ServerConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(certificates(cert)?, private)
        .with_context(|| format!("the key in {} does not fit {}", key.display(), cert.display()))?;
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates(ca.unwrap_or(cert))?);
    let client = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    Ok((server, client))
}

impl Tls {
    pub fn load(args: &Args) -> anyhow::Result<Self> {
        let (Some(cert), Some(key)) = (&args.tls_cert, &args.tls_key) else { return Ok(Self(None)) };
        let (server, client) = tls_configs(cert, key, args.tls_ca.as_deref())?;
        Ok(Self(Some((Arc::new(server).into(), Arc::new(client).into()))))
    }

    pub async fn accept(&self, tcp: TcpStream) -> io::Result<Stream> {
        tcp.set_nodelay(true)?;
        // Frees the connections of machines that vanished.
        rustix::net::sockopt::set_socket_keepalive(&tcp, true)?;
        let tcp = Socket::new(tcp);
        Ok(BufReader::new(match &self.0 {
            Some((acceptor, _)) => Box::new(acceptor.accept(tcp).await?),
            None => Box::new(tcp),
        }))
    }

    pub async fn connect(&self, tcp: TcpStream, address: &str) -> io::Result<Stream> {
        tcp.set_nodelay(true)?;
        let Some((_, connector)) = &self.0 else { return Ok(BufReader::new(Box::new(tcp))) };
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        Ok(BufReader::new(Box::new(connector.connect(name, tcp).await?)))
    }
}
