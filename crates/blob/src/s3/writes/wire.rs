//! What a client and `windlass store` say on a write channel.
//!
//! The channel opens as an HTTP upgrade of [`PATH`] to [`PROTOCOL`]. Then the client sends one [`Write`] at a
//! time, and gets one [`Reply`] to each.
//!
//! ```text
//! length of the head (4) | length of the body (4) | tag (16) | head | body
//! ```
//!
//! The tag is an HMAC of the lengths, the head and the tag before it, keyed from the secret key and the challenge
//! in the upgrade's response. A put's head holds its body's checksum, so a frame is as well signed as an S3
//! request. Bytes at the end of a head are passed over, which leaves room for hints.

use std::io::{self, IoSlice};

use bytes::Bytes;
use futures::FutureExt;
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt, AsyncWrite};
use windlass_base::{DecodeError, Reader, Writer};
use windlass_tls::write_pieces;

use crate::s3::Identity;
use crate::{Condition, Version};

/// No bucket can have this name.
pub const PATH: &str = "/.writes";
pub const PROTOCOL: &str = "windlass-writes/1";

/// In any response: this process takes write channels.
pub const OFFER_HEADER: &str = "x-windlass-writes";

/// A larger put goes as an S3 request, which costs little beside so many bytes.
pub const MAX_BODY_BYTES: usize = 2 << 20;

/// Room for the 1,000 keys of a delete, at S3's greatest length.
const MAX_HEAD_BYTES: usize = 1100 << 10;

type Tag = [u8; 16];

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Write {
    /// The first on each channel. It shows that both ends have the same keys and bucket.
    Hello,
    Put {
        key: String,
        condition: Condition,
        checksum: u128,
    },
    Delete {
        keys: Vec<String>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    Done,
    Stored(Version),
    ConditionFailed,
    /// It may have taken effect, or may yet.
    Unavailable(String),
    /// Nothing was done, and the same as an S3 request would be told why.
    Declined,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reply {
    pub outcome: Outcome,
    /// The HOST:PORT of the process that would not have had to forward the write, or nothing.
    pub leader: String,
}

impl Write {
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(128);
        match self {
            Self::Hello => out.put_u8(0),
            Self::Put { key, condition, checksum } => {
                out.put_u8(1);
                out.put_str(key);
                out.put_u128(*checksum);
                match condition {
                    Condition::Always => out.put_u8(0),
                    Condition::Absent => out.put_u8(1),
                    Condition::Holds(version) => {
                        out.put_u8(2);
                        out.put_str(&version.0);
                    }
                }
            }
            Self::Delete { keys } => {
                out.put_u8(2);
                out.put_list(keys, |out, key| out.put_str(key));
            }
        }
        out
    }

    pub fn decode(head: &[u8]) -> Result<Self, DecodeError> {
        let mut input = Reader::new(head);
        Ok(match input.u8()? {
            0 => Self::Hello,
            1 => {
                let (key, checksum) = (input.str()?.to_owned(), input.u128()?);
                let condition = match input.u8()? {
                    0 => Condition::Always,
                    1 => Condition::Absent,
                    2 => Condition::Holds(Version(input.str()?.into())),
                    _ => return Err(DecodeError("unknown condition")),
                };
                Self::Put { key, condition, checksum }
            }
            2 => Self::Delete { keys: input.list(|input| Ok(input.str()?.to_owned()))? },
            _ => return Err(DecodeError("unknown write")),
        })
    }
}

impl Reply {
    pub fn encode(&self) -> Vec<u8> {
        let (code, text): (u8, &str) = match &self.outcome {
            Outcome::Done => (0, ""),
            Outcome::Stored(version) => (1, &version.0),
            Outcome::ConditionFailed => (2, ""),
            Outcome::Unavailable(reason) => (3, reason),
            Outcome::Declined => (4, ""),
        };
        let mut out = Vec::with_capacity(64);
        out.put_u8(code);
        out.put_str(text);
        out.put_str(&self.leader);
        out
    }

    pub fn decode(head: &[u8]) -> Result<Self, DecodeError> {
        let mut input = Reader::new(head);
        let outcome = match (input.u8()?, input.str()?) {
            (0, _) => Outcome::Done,
            (1, version) => Outcome::Stored(Version(version.into())),
            (2, _) => Outcome::ConditionFailed,
            (4, _) => Outcome::Declined,
            (_, reason) => Outcome::Unavailable(reason.into()),
        };
        Ok(Self { outcome, leader: input.str()?.into() })
    }
}

/// One end of a channel. After any error, or a call that is dropped half-way, it is of no more use.
pub struct Channel<S> {
    stream: S,
    /// The first frame that arrives leaves only the one that it is signed with.
    keys: Vec<Hmac<Sha256>>,
    last_tag: Tag,
}

fn mac(key: &Hmac<Sha256>, last_tag: Tag, lengths: &[u8], head: &[u8]) -> Hmac<Sha256> {
    key.clone().chain_update(last_tag).chain_update(lengths).chain_update(head)
}

impl<S: AsyncBufRead + AsyncWrite + Unpin> Channel<S> {
    pub fn new(stream: S, identities: &[Identity], challenge: &[u8]) -> Self {
        let key = |it: &Identity| Hmac::new_from_slice(&it.proof(challenge)).expect("HMAC takes any key");
        Self { stream, keys: identities.iter().map(key).collect(), last_tag: Tag::default() }
    }

    /// Returns once a frame begins to arrive, or false if the other end has closed. It may be dropped.
    pub async fn has_more(&mut self) -> bool {
        self.stream.fill_buf().await.is_ok_and(|bytes| !bytes.is_empty())
    }

    /// Whether an idle channel is still open. Catching this before a write is sent spares an unknown outcome.
    pub fn is_open(&mut self) -> bool {
        self.has_more().now_or_never().is_none()
    }

    pub async fn send(&mut self, head: &[u8], body: &[u8]) -> io::Result<()> {
        let lengths = [head.len(), body.len()].map(|length| (length as u32).to_le_bytes());
        let tag = mac(&self.keys[0], self.last_tag, lengths.as_flattened(), head).finalize().into_bytes();
        self.last_tag.copy_from_slice(&tag[..size_of::<Tag>()]);
        write_pieces(
            &mut self.stream,
            &mut [lengths.as_flattened(), &self.last_tag, head, body].map(IoSlice::new),
        )
        .await
    }

    /// The next frame's head, and the length of the body that is then to be read.
    pub async fn receive_head(&mut self) -> io::Result<(Bytes, usize)> {
        let (mut lengths, mut tag) = ([[0; 4]; 2], Tag::default());
        self.stream.read_exact(lengths.as_flattened_mut()).await?;
        let [head_bytes, body_bytes] = lengths.map(|length| u32::from_le_bytes(length) as usize);
        // Until the other end has proved itself, it gets no more memory than a greeting takes.
        let most = if self.last_tag == Tag::default() { 256 } else { MAX_HEAD_BYTES };
        if head_bytes > most || body_bytes > MAX_BODY_BYTES {
            return Err(io::Error::other("a frame is too long"));
        }
        self.stream.read_exact(&mut tag).await?;
        let head = self.receive_bytes(head_bytes).await?;
        self.keys.retain(|key| {
            mac(key, self.last_tag, lengths.as_flattened(), &head).verify_truncated_left(&tag).is_ok()
        });
        if self.keys.is_empty() {
            return Err(io::Error::other("a frame was damaged, or is signed with other keys"));
        }
        self.last_tag = tag;
        Ok((head, body_bytes))
    }

    /// Reads straight into an allocation of the very size, since the store's log keeps it for a while.
    pub async fn receive_bytes(&mut self, length: usize) -> io::Result<Bytes> {
        use bytes::BufMut;
        let mut bytes = Vec::with_capacity(length).limit(length);
        while bytes.has_remaining_mut() {
            if self.stream.read_buf(&mut bytes).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(bytes.into_inner().into())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;

    use super::*;

    fn channel(bytes: &[u8], secret: &str) -> Channel<Cursor<Vec<u8>>> {
        Channel::new(Cursor::new(bytes.to_vec()), &[Identity::new(PROTOCOL, "a", secret, "b")], b"challenge")
    }

    #[test]
    fn heads_are_as_released_and_may_grow() {
        let put =
            Write::Put { key: "k".into(), condition: Condition::Holds(Version("v".into())), checksum: 7 };
        for (write, bytes) in [
            (Write::Hello, &b"\0"[..]),
            (put, b"\x01\x01k\x07\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x02\x01v"),
            (Write::Delete { keys: vec!["a".into(), "b".into()] }, b"\x02\x02\x01a\x01b"),
        ] {
            assert_eq!(write.encode(), bytes);
            assert_eq!(Write::decode(&[bytes, b"more"].concat()), Ok(write));
        }
        let reply = Reply { outcome: Outcome::Stored(Version("v".into())), leader: "h:1".into() };
        assert_eq!(reply.encode(), b"\x01\x01v\x03h:1");
        assert_eq!(Reply::decode(b"\x01\x01v\x03h:1more"), Ok(reply));
    }

    #[tokio::test]
    async fn a_frame_that_is_altered_repeated_or_signed_with_other_keys_is_refused() {
        let mut sender = channel(b"", "secret");
        sender.send(b"head", b"").await.unwrap();
        let frame = sender.stream.into_inner();
        let mut twice = channel(&frame.repeat(2), "secret");
        assert_eq!(twice.receive_head().await.unwrap(), ("head".into(), 0));
        assert!(twice.receive_head().await.is_err());
        assert!(channel(&frame, "other").receive_head().await.is_err());
        for bit in 0..frame.len() * 8 {
            let mut altered = frame.clone();
            altered[bit / 8] ^= 1 << (bit % 8);
            assert!(channel(&altered, "secret").receive_head().await.is_err());
        }
    }
}
