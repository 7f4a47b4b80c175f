//! What keeps the links between processes private: [`Certificates`] where the operator gives them, and otherwise
//! TLS that is [`keyed`] from the [`Secrets`] that the two ends share anyway.
//!
//! This crate knows nothing of what a link carries. The caller always proves itself inside it.

mod certificates;
mod complaints;
pub mod keyed;
mod secrets;

use std::io::{self, IoSlice};
use std::sync::Arc;

use rustls::crypto::CryptoProvider;
use rustls::pki_types::ServerName;
use rustls::{AlertDescription, ClientConfig, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

pub use self::certificates::Certificates;
pub use self::complaints::Complaints;
pub use self::secrets::{MIN_SECRET_BYTES, Secrets};

/// The first byte that a TLS client sends. No other protocol of ours begins with it.
pub const FIRST_BYTE: u8 = 0x16;

/// Left to itself rustls reads 4 KiB and writes 64 KiB at a time, and each of those is a system call.
const READ_BYTES: usize = 64 << 10;
const WRITE_BYTES: usize = 1 << 20;

pub type Encrypted<S> = TlsStream<BufReader<S>>;

fn provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::aws_lc_rs::default_provider())
}

/// Whether a connection's bytes may pass over a network. One within a machine has the same address at both ends.
pub fn leaves_the_machine(tcp: &TcpStream) -> io::Result<bool> {
    Ok(tcp.peer_addr()?.ip() != tcp.local_addr()?.ip())
}

pub async fn accept<S>(config: &Arc<ServerConfig>, stream: S) -> io::Result<Encrypted<S>>
where
    S: AsyncRead + AsyncWrite + Unpin,
{
    let stream = BufReader::with_capacity(READ_BYTES, stream);
    let mut stream = TlsAcceptor::from(config.clone()).accept(stream).await.map_err(name_the_cause)?;
    stream.get_mut().1.set_buffer_limit(Some(WRITE_BYTES));
    Ok(stream.into())
}

/// `address` is the HOST:PORT that `stream` leads to.
pub async fn connect<S>(config: &Arc<ClientConfig>, stream: S, address: &str) -> io::Result<Encrypted<S>>
where
    S: AsyncRead + AsyncWrite + Unpin,
{
    let stream = BufReader::with_capacity(READ_BYTES, stream);
    let mut stream = TlsConnector::from(config.clone())
        .connect(host_of(address)?, stream)
        .await
        .map_err(name_the_cause)?;
    stream.get_mut().1.set_buffer_limit(Some(WRITE_BYTES));
    Ok(stream.into())
}

/// Writes and flushes `pieces` together. One at a time, each would be a system call and a TLS record.
pub async fn write_pieces(
    stream: &mut (impl AsyncWrite + Unpin),
    mut pieces: &mut [IoSlice<'_>],
) -> io::Result<()> {
    while !pieces.is_empty() {
        match stream.write_vectored(pieces).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            written => IoSlice::advance_slices(&mut pieces, written),
        }
    }
    stream.flush().await
}

fn host_of(address: &str) -> io::Result<ServerName<'static>> {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
    ServerName::try_from(host.to_owned()).map_err(io::Error::other)
}

fn inner(error: &io::Error) -> Option<&rustls::Error> {
    error.get_ref()?.downcast_ref()
}

/// Whether a handshake failed because the other end does not speak TLS at all.
pub fn is_plain_text(error: &io::Error) -> bool {
    matches!(inner(error), Some(rustls::Error::InvalidMessage(_)))
}

/// Turns a handshake that failed over a certificate or a secret into [`io::ErrorKind::PermissionDenied`], with
/// what an operator must mend.
fn name_the_cause(error: io::Error) -> io::Error {
    misconfiguration(&error).map_or(error, |cause| io::Error::new(io::ErrorKind::PermissionDenied, cause))
}

fn misconfiguration(error: &io::Error) -> Option<String> {
    use AlertDescription::{AccessDenied, BadCertificate, CertificateExpired, DecryptError, UnknownCA};
    Some(match inner(error)? {
        rustls::Error::InvalidCertificate(fault) => {
            format!("its certificate {}", certificates::describe(fault))
        }
        rustls::Error::AlertReceived(CertificateExpired) => {
            "it says that our certificate has expired, or is not valid yet".into()
        }
        rustls::Error::AlertReceived(UnknownCA | DecryptError) => {
            "it trusts no CA that signed our certificate".into()
        }
        rustls::Error::AlertReceived(BadCertificate) => {
            "it rejects our certificate, which may not name the host that it called".into()
        }
        rustls::Error::AlertReceived(AccessDenied) => "its secret differs".into(),
        _ => return None,
    })
}
