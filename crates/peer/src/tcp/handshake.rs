//! How two nodes prove to each other that they belong together, and agree on encryption.
//!
//! Each side sends `magic (4) | flags and level (2) | cluster (16) | nonce (16)`, and then an HMAC-SHA256, keyed
//! by the peer secret, of its role and both greetings. The caller's comes first.
//!
//! Between nodes with certificates, all that is inside TLS. Otherwise TLS that is keyed from the secret begins
//! after the greetings, if both sides can and either wants to. Releases up to 0.3.0 ignore the flags and set
//! none. The proofs cover the flags, so nobody on the path can clear them.

use std::io;
use std::sync::Arc;

use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::rustls::{ClientConfig, ServerConfig};
use windlass_base::{ClusterId, Reader, Writer};
use windlass_tls::keyed::{self, Purpose};
use windlass_tls::{MIN_SECRET_BYTES, Secrets, leaves_the_machine};

use super::socket::Socket;
use super::{Endpoint, Lane, Stream, TcpConfig, tune};

const MAGIC: [u8; 4] = *b"WLPR";
const CAN_ENCRYPT: u16 = 1 << 15;
const WANTS_TO_ENCRYPT: u16 = 1 << 14;

type Greeting = [u8; 38];
type Proof = [u8; 32];

/// Part of the proof, so that one side's cannot be played back as the other's.
#[derive(Clone, Copy)]
enum Role {
    Caller = 0,
    Listener = 1,
}

struct Configs {
    server: Arc<ServerConfig>,
    client: Arc<ClientConfig>,
}

/// What a node proves itself and encrypts with.
pub(super) struct Keys {
    secrets: Secrets,
    keyed: Configs,
    certified: Option<Configs>,
}

impl Keys {
    pub fn new(config: &TcpConfig) -> Self {
        let secrets = Secrets::new(&config.secret, MIN_SECRET_BYTES);
        let keys = keyed::keys(Purpose::Peers, secrets.all());
        let certified = config.certificates.as_ref();
        Self {
            keyed: Configs { server: keyed::server(keys.clone()).into(), client: keyed::client(keys).into() },
            certified: certified.map(|it| Configs { server: it.server().into(), client: it.client().into() }),
            secrets,
        }
    }
}

/// Both greetings, once they have been exchanged.
struct Greetings {
    ours: Greeting,
    theirs: Greeting,
    starts_tls: bool,
}

impl Greetings {
    /// `is_private` says that the stream is encrypted already, or does not leave the machine and need not be.
    async fn exchange(endpoint: &Endpoint, stream: &mut dyn Stream, is_private: bool) -> io::Result<Self> {
        let &(cluster, level) = endpoint.identity.get().ok_or_else(|| io::Error::other("still starting"))?;
        let mut ours = MAGIC.to_vec();
        ours.put_u16(level.0 | CAN_ENCRYPT | if is_private { 0 } else { WANTS_TO_ENCRYPT });
        ours.put_u128(cluster.0);
        ours.put_u64(endpoint.env.random());
        ours.put_u64(endpoint.env.random());
        send(stream, &ours).await?;
        let theirs: Greeting = receive(stream).await?;

        let mut reader = Reader::new(&theirs);
        let (Ok(MAGIC), Ok(flags), Ok(found)) = (reader.array(), reader.u16(), reader.u128()) else {
            return Err(io::Error::other("it is not a Windlass node, or it began with TLS"));
        };
        if ClusterId(found) != cluster {
            return Err(denied(format!("it belongs to cluster {}, not {cluster}", ClusterId(found))));
        }
        let starts_tls = flags & CAN_ENCRYPT != 0 && (!is_private || flags & WANTS_TO_ENCRYPT != 0);
        if endpoint.keys.certified.is_some() && !is_private && !starts_tls {
            return Err(denied("it has no certificate, and is too old to encrypt without one".into()));
        }
        Ok(Self { ours: ours.try_into().expect("a greeting has one length"), theirs, starts_tls })
    }

    fn proof(&self, secret: &str, role: Role) -> Proof {
        mac(secret, role, &self.ours, &self.theirs).finalize().into_bytes().into()
    }

    fn is_proved(&self, secret: &str, role: Role, shown: &Proof) -> bool {
        mac(secret, role, &self.theirs, &self.ours).verify_slice(shown).is_ok()
    }
}

fn mac(secret: &str, role: Role, first: &Greeting, second: &Greeting) -> Hmac<Sha256> {
    let mac = Hmac::<Sha256>::new_from_slice(secret.as_bytes()).expect("HMAC takes any key");
    mac.chain_update([role as u8]).chain_update(first).chain_update(second)
}

/// Fails with [`io::ErrorKind::PermissionDenied`] if one of the two nodes is misconfigured.
pub(super) async fn connect(endpoint: &Endpoint, address: &str, lane: Lane) -> io::Result<Box<dyn Stream>> {
    // A caller has one proof to give on each connection, so in a rotation it may have to call again.
    for secret in endpoint.keys.secrets.all() {
        let (mut stream, greetings) = greet(endpoint, address, lane).await?;
        send(&mut *stream, &greetings.proof(secret, Role::Caller)).await?;
        if greetings.is_proved(secret, Role::Listener, &receive(&mut *stream).await?) {
            return Ok(stream);
        }
    }
    Err(denied("its peer secret differs".into()))
}

async fn greet(endpoint: &Endpoint, address: &str, lane: Lane) -> io::Result<(Box<dyn Stream>, Greetings)> {
    let dial = async || {
        TcpStream::connect(address).await.and_then(|socket| tune(&socket).map(|()| Socket::new(socket)))
    };
    let Keys { keyed, certified, .. } = &endpoint.keys;
    if let Some(certified) = certified {
        match windlass_tls::connect(&certified.client, dial().await?, address).await {
            Ok(mut stream) => {
                let greetings = Greetings::exchange(endpoint, &mut stream, true).await?;
                return Ok((Box::new(stream), greetings));
            }
            // Certificates are being rolled out, and it has none yet.
            Err(error) if windlass_tls::is_plain_text(&error) => {}
            Err(error) => return Err(error),
        }
    }
    let mut socket = dial().await?;
    let is_within_site = !matches!(lane, Lane::Site | Lane::SiteObjects);
    let is_private = is_within_site && certified.is_none() && !leaves_the_machine(&socket.tcp)?;
    let greetings = Greetings::exchange(endpoint, &mut socket, is_private).await?;
    if !greetings.starts_tls {
        return Ok((Box::new(socket), greetings));
    }
    // The key says who answers, so the name does not matter.
    Ok((Box::new(windlass_tls::connect(&keyed.client, socket, "peer").await?), greetings))
}

/// Fails as [`connect`] does.
pub(super) async fn accept(endpoint: &Endpoint, socket: Socket) -> io::Result<Box<dyn Stream>> {
    let (mut stream, greetings) = be_greeted(endpoint, socket).await?;
    // Anybody can call, so a caller proves itself first. One that fails gets zeros: they tell it why, and give it
    // nothing to try guesses against.
    let shown = receive(&mut *stream).await?;
    let secret = endpoint.keys.secrets.all().iter().find(|it| greetings.is_proved(it, Role::Caller, &shown));
    send(&mut *stream, &secret.map(|it| greetings.proof(it, Role::Listener)).unwrap_or_default()).await?;
    secret.map(|_| stream).ok_or_else(|| io::Error::other("it tried another peer secret"))
}

async fn be_greeted(endpoint: &Endpoint, mut socket: Socket) -> io::Result<(Box<dyn Stream>, Greetings)> {
    tune(&socket.tcp)?;
    let (Keys { keyed, certified, .. }, mut first) = (&endpoint.keys, [0]);
    if let Some(certified) = certified
        && socket.tcp.peek(&mut first).await? == 1
        && first == [windlass_tls::FIRST_BYTE]
    {
        let mut stream = windlass_tls::accept(&certified.server, socket).await?;
        let greetings = Greetings::exchange(endpoint, &mut stream, true).await?;
        return Ok((Box::new(stream), greetings));
    }
    let is_private = certified.is_none() && !leaves_the_machine(&socket.tcp)?;
    let greetings = Greetings::exchange(endpoint, &mut socket, is_private).await?;
    if !greetings.starts_tls {
        return Ok((Box::new(socket), greetings));
    }
    Ok((Box::new(windlass_tls::accept(&keyed.server, socket).await?), greetings))
}

async fn send(stream: &mut dyn Stream, ours: &[u8]) -> io::Result<()> {
    stream.write_all(ours).await?;
    stream.flush().await
}

async fn receive<const N: usize>(stream: &mut dyn Stream) -> io::Result<[u8; N]> {
    let mut theirs = [0; N];
    stream.read_exact(&mut theirs).await?;
    Ok(theirs)
}

fn denied(reason: String) -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, reason)
}
