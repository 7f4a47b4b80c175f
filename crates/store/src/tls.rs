//! Encryption, the same for S3 clients and for other store processes: by a certificate if there is one, and
//! otherwise keyed from the secrets, for those who ask.

use std::io;
use std::sync::Arc;

use rustls::{ClientConfig, ServerConfig};
use tokio::io::BufReader;
use tokio::net::TcpStream;
use windlass_blob::s3::KeyPair;
use windlass_tls::keyed::{self, Purpose};
use windlass_tls::{Certificates, Secrets, leaves_the_machine};

use crate::Args;
use crate::metrics::METRICS;
use crate::peer::link::Stream;
use crate::socket::Socket;

/// From this store level on, every process takes keyed TLS, and none can be rolled back to a binary that does not.
pub const KEYED_LEVEL: u16 = 2;

#[derive(Clone)]
pub struct Tls {
    server: Arc<ServerConfig>,
    client: Arc<ClientConfig>,
    has_certificate: bool,
}

impl Tls {
    /// Also starts to follow the certificate's files.
    pub fn load(args: &Args) -> anyhow::Result<Self> {
        if let (Some(chain), Some(key)) = (&args.tls_cert, &args.tls_key) {
            let address =
                args.peers.as_ref().and_then(|peers| peers.split([',', '+']).nth(args.index.into()));
            let certificates =
                Certificates::load(chain, key, args.tls_ca.as_deref(), address.map(str::trim))?;
            let (server, client) = (certificates.server().into(), certificates.client().into());
            tokio::spawn(certificates.follow(METRICS.certificate_expiry.clone()));
            return Ok(Self { server, client, has_certificate: true });
        }
        let secrets = args.replica_secret.as_deref().filter(|it| !it.is_empty()).map(Secrets::of_store);
        let replicas = keyed::keys(Purpose::StoreReplicas, secrets.iter().flat_map(Secrets::all));
        let pairs = KeyPair::all(&args.access_key, &args.secret_key);
        let clients = keyed::keys(Purpose::StoreClients, pairs.iter().map(|pair| &pair.secret));
        let server = keyed::server([replicas.clone(), clients].concat()).into();
        Ok(Self { server, client: keyed::client(replicas).into(), has_certificate: false })
    }

    /// Also says whether the connection is exposed: it leaves the machine, and is not encrypted.
    pub async fn accept(&self, tcp: TcpStream) -> io::Result<(Stream, bool)> {
        tcp.set_nodelay(true)?;
        // Frees the connections of machines that vanished.
        rustix::net::sockopt::set_socket_keepalive(&tcp, true)?;
        let mut first = [0];
        tcp.peek(&mut first).await?;
        if !self.has_certificate && first != [windlass_tls::FIRST_BYTE] {
            let is_exposed = leaves_the_machine(&tcp)?;
            return Ok((BufReader::new(Box::new(Socket::new(tcp))), is_exposed));
        }
        let stream = windlass_tls::accept(&self.server, Socket::new(tcp)).await?;
        Ok((BufReader::new(Box::new(stream)), false))
    }

    /// Connects to another process of a store that is at `level`.
    pub async fn connect(&self, address: &str, level: u16) -> io::Result<Stream> {
        let tcp = TcpStream::connect(address).await?;
        tcp.set_nodelay(true)?;
        if !self.has_certificate && (level < KEYED_LEVEL || !leaves_the_machine(&tcp)?) {
            return Ok(BufReader::new(Box::new(tcp)));
        }
        // A keyed listener is known by its key, so its name need not be one that a certificate could hold.
        let name = if self.has_certificate { address } else { "store" };
        let stream = windlass_tls::connect(&self.client, tcp, name).await?;
        Ok(BufReader::new(Box::new(stream)))
    }
}
