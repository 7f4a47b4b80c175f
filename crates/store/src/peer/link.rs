//! One connection between store processes: a handshake, then one request and its reply at a time.
//!
//! A process opens as many as it has requests in flight, so a heartbeat never waits behind a body, and
//! no task stands between a caller and its socket. A frame is a length, a CRC-32 and the bytes.

use std::io::{self, IoSlice};
use std::sync::LazyLock;

use bytes::{BufMut, Bytes};
use futures::FutureExt;
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use windlass_tls::{Secrets, write_pieces};

use super::message::RunId;
use crate::codec::{Codec, decode, encode, encode_pieces};
use crate::group::storage::blocking;
use crate::layout::Slot;
use crate::tls::Tls;

/// What a store process sends first. No HTTP request begins with a zero byte, so both share a port.
pub const PREAMBLE: [u8; 8] = *b"\0WLSTOR1";

const MAX_HANDSHAKE_FRAME: usize = 256;

/// A snapshot is one frame, of about 100 bytes a key.
const MAX_FRAME: usize = 2 << 30;

/// A longer frame is decoded off the serving thread, whose silence the other processes would take for death.
const LARGE_FRAME: usize = 4 << 20;

/// Memory for a frame is taken in steps of at most this, as its bytes arrive.
const READ_STEP: usize = 8 << 20;

pub trait Io: AsyncRead + AsyncWrite + Unpin + Send + 'static {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send + 'static> Io for T {}

pub type Stream = BufReader<Box<dyn Io>>;

type Nonce = [u8; 16];
type Proof = [u8; 32];

/// Begins every nonce since 0.8.1, and says that the proofs are followed by a [`RunId`].
const NAMES_ITS_RUN: [u8; 5] = *b"WLRUN";

pub static THIS_RUN: LazyLock<RunId> = LazyLock::new(|| RunId(rand::random()));

pub struct Link {
    stream: Stream,
    /// If this end dialed, the store's level at that time, which says how it is encrypted.
    level: u16,
    /// Of the process at the other end, once the handshake is over.
    pub run: RunId,
}

fn nonce() -> Nonce {
    let mut nonce: Nonce = rand::random();
    nonce[..NAMES_ITS_RUN.len()].copy_from_slice(&NAMES_ITS_RUN);
    nonce
}

fn invalid(problem: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, problem.to_string())
}

/// Binds the secret to one direction of one connection between two given slots.
fn mac(secret: &str, from: (Slot, Nonce), to: (Slot, Nonce), dialing: bool) -> Hmac<Sha256> {
    let mac = Hmac::<Sha256>::new_from_slice(secret.as_bytes()).expect("HMAC takes any key");
    mac.chain_update(encode(&((PREAMBLE, dialing), (from, to))))
}

pub fn proof(secret: &str, from: (Slot, Nonce), to: (Slot, Nonce), dialing: bool) -> Proof {
    mac(secret, from, to, dialing).finalize().into_bytes().into()
}

pub fn frame(value: &impl Codec) -> io::Result<Vec<Bytes>> {
    let mut pieces = encode_pieces(value);
    let mut sum = crc32fast::Hasher::new();
    pieces.iter().for_each(|piece| sum.update(piece));
    let len = u32::try_from(pieces.iter().map(Bytes::len).sum::<usize>()).map_err(invalid)?;
    pieces.insert(0, encode(&(len, sum.finalize())).into());
    Ok(pieces)
}

fn check(mac: Hmac<Sha256>, proof: Proof) -> io::Result<()> {
    mac.verify_slice(&proof)
        .map_err(|_| io::Error::new(io::ErrorKind::InvalidInput, "it has a different --replica-secret"))
}

impl Link {
    /// Connects to the process in `expected`. A link takes one proof, so in a rotation that may take several tries.
    pub async fn dial(
        tls: &Tls,
        (address, expected): (&str, Slot),
        secrets: &Secrets,
        (me, level): (Slot, u16),
    ) -> io::Result<Self> {
        let mut secrets = secrets.all().iter().peekable();
        loop {
            let link = Self { stream: tls.connect(address, level).await?, level, run: RunId::default() };
            match link.prove(secrets.next().expect("there is a secret"), me, expected).await {
                Err(error) if error.kind() == io::ErrorKind::InvalidInput && secrets.peek().is_some() => {}
                dialed => return dialed,
            }
        }
    }

    async fn prove(self, secret: &str, me: Slot, expected: Slot) -> io::Result<Self> {
        let mut link = self;
        let ours = (me, nonce());
        link.stream.write_all(&PREAMBLE).await?;
        link.send(&ours).await?;
        let theirs: (Slot, Nonce) = link.receive_within(MAX_HANDSHAKE_FRAME).await?;
        if theirs.0 != expected {
            return Err(invalid(format!("it runs with --index {}", theirs.0)));
        }
        link.send(&proof(secret, ours, theirs, true)).await?;
        let proof: Option<Proof> = link.receive_within(MAX_HANDSHAKE_FRAME).await?;
        check(mac(secret, theirs, ours, false), proof.unwrap_or_default())?;
        link.trade_runs(theirs.1).await
    }

    async fn trade_runs(mut self, theirs: Nonce) -> io::Result<Self> {
        if !theirs.starts_with(&NAMES_ITS_RUN) {
            return Err(invalid(
                "it runs a release before 0.8.1; roll the store to 0.8.1 first, or stop all its processes and upgrade them",
            ));
        }
        self.send(&*THIS_RUN).await?;
        self.run = self.receive_within(MAX_HANDSHAKE_FRAME).await?;
        Ok(self)
    }

    /// Returns the link and the slot of the process that dialed.
    pub async fn accept(stream: Stream, secrets: &Secrets, me: Slot) -> io::Result<(Self, Slot)> {
        let mut link = Self { stream, level: 0, run: RunId::default() };
        if link.stream.read_u64().await?.to_be_bytes() != PREAMBLE {
            return Err(invalid("it is not a store process"));
        }
        let theirs: (Slot, Nonce) = link.receive_within(MAX_HANDSHAKE_FRAME).await?;
        let ours = (me, nonce());
        link.send(&ours).await?;
        // Ours comes second, so that a stranger gets nothing to try guesses against.
        let shown: Proof = link.receive_within(MAX_HANDSHAKE_FRAME).await?;
        let secret =
            secrets.all().iter().find(|secret| check(mac(secret, theirs, ours, true), shown).is_ok());
        link.send(&secret.map(|secret| proof(secret, ours, theirs, false))).await?;
        secret.ok_or_else(|| invalid("it tried another --replica-secret"))?;
        Ok((link.trade_runs(theirs.1).await?, theirs.0))
    }

    /// Whether an idle link is still open, and as a store at `level` would dial it. Catching a closed one before a
    /// write is sent spares an unknown outcome.
    pub fn is_fit(&mut self, level: u16) -> bool {
        self.level == level && self.stream.fill_buf().now_or_never().is_none()
    }

    async fn send<T: Codec>(&mut self, value: &T) -> io::Result<()> {
        self.write(frame(value)?).await
    }

    /// Sends a request or a reply. One that `is_large` is encoded off the serving thread.
    pub async fn send_message<T: Codec + Send + 'static>(
        &mut self,
        value: T,
        is_large: bool,
    ) -> io::Result<()> {
        let pieces = if is_large { blocking(move || frame(&value)).await } else { frame(&value) };
        self.write(pieces?).await
    }

    async fn write(&mut self, pieces: Vec<Bytes>) -> io::Result<()> {
        write_pieces(
            &mut self.stream,
            &mut pieces.iter().map(|piece| IoSlice::new(piece)).collect::<Vec<_>>(),
        )
        .await
    }

    pub async fn receive<T: Codec + Send + 'static>(&mut self) -> io::Result<T> {
        self.receive_within(MAX_FRAME).await
    }

    async fn receive_within<T: Codec + Send + 'static>(&mut self, limit: usize) -> io::Result<T> {
        let (len, sum) = (self.stream.read_u32_le().await? as usize, self.stream.read_u32_le().await?);
        if len > limit {
            return Err(invalid("it does not speak the store's protocol; is TLS on at one end only?"));
        }
        let mut frame = Vec::new();
        while frame.len() < len {
            let missing = len - frame.len();
            frame.reserve(missing.min(READ_STEP));
            if self.stream.read_buf(&mut (&mut frame).limit(missing)).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        let open = move || match crc32fast::hash(&frame) == sum {
            true => decode(frame.into()).map_err(invalid),
            false => Err(invalid("a frame was damaged on its way")),
        };
        if len > LARGE_FRAME { blocking(open).await } else { open() }
    }
}

#[tokio::test]
async fn a_process_from_before_0_8_1_is_refused_with_the_remedy() {
    let (ours, _theirs) = tokio::io::duplex(MAX_HANDSHAKE_FRAME);
    let link = Link { stream: BufReader::new(Box::new(ours)), level: 3, run: RunId::default() };
    let refusal = link.trade_runs(Nonce::default()).await.err().unwrap();
    assert!(refusal.to_string().contains("roll the store to 0.8.1"), "{refusal}");
}
