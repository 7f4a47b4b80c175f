//! Messages on a connection.
//!
//! ```text
//! length of the body (4) | call number (4) | CRC-32 of the rest (4) | code (1) | body
//! ```
//!
//! A request's code is its service, and a reply's says how the call ended. The checksum is there because
//! TCP's own lets one damaged packet in 65,536 through, and a batch's bytes go on into the WAL.

use std::io::{self, IoSlice};

use bytes::{BufMut, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use windlass_base::{DecodeError, Reader};
use windlass_tls::write_pieces;

use crate::{CallError, MAX_MESSAGE_BYTES};

const HEADER_BYTES: usize = 13;
/// Most batches and replies fit, and so take one read. Only the pages that a connection has used take memory.
pub(super) const READ_BYTES: usize = 64 << 10;
const GATHERED_BYTES: usize = 4 << 10;
/// The most frames in one write, and the most requests that wait to be written on a connection. Further callers wait.
pub(super) const QUEUE_FRAMES: usize = 256;

const REPLIED: u8 = 0;
const NOT_SENT: u8 = 1;
const LOST: u8 = 2;

#[derive(Debug, PartialEq)]
pub(super) struct Frame {
    pub call: u32,
    pub code: u8,
    pub body: Bytes,
}

impl Frame {
    pub fn reply(call: u32, outcome: Result<Bytes, CallError>) -> Self {
        let (code, body) = match outcome {
            Ok(body) if body.len() > MAX_MESSAGE_BYTES => (LOST, "its reply is too long".into()),
            Ok(body) => (REPLIED, body),
            Err(CallError::NotSent(reason)) => (NOT_SENT, reason.into()),
            Err(CallError::Lost(reason)) => (LOST, reason.into()),
        };
        Self { call, code, body }
    }

    pub fn into_outcome(self) -> Result<Bytes, CallError> {
        match self.code {
            REPLIED => Ok(self.body),
            NOT_SENT => Err(CallError::NotSent(String::from_utf8_lossy(&self.body).into())),
            _ => Err(CallError::Lost(String::from_utf8_lossy(&self.body).into())),
        }
    }

    fn checksum(&self) -> u32 {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.call);
        hasher.update(&[self.code]);
        hasher.update(&self.body);
        hasher.finalize()
    }

    /// Gives each body an allocation of its own, since a memtable may hold on to it for a minute.
    pub async fn read(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        let mut header = [0; HEADER_BYTES];
        stream.read_exact(&mut header).await?;
        let (length, call, checksum, code) = parse_header(&header).map_err(io::Error::other)?;
        let mut body = Vec::with_capacity(length).limit(length);
        while body.has_remaining_mut() {
            if stream.read_buf(&mut body).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        let frame = Self { call, code, body: body.into_inner().into() };
        if frame.checksum() != checksum {
            return Err(io::Error::other("a message was damaged on its way"));
        }
        Ok(frame)
    }

    fn header(&self) -> [u8; HEADER_BYTES] {
        let mut header = [self.code; HEADER_BYTES];
        let words = [self.body.len() as u32, self.call, self.checksum()].map(u32::to_le_bytes);
        header[..HEADER_BYTES - 1].copy_from_slice(words.as_flattened());
        header
    }

    /// Writes and empties `frames` with one system call, if the socket has the room. Few bytes are gathered in
    /// `buffer`, since a plain write takes a shorter way through the kernel. Many are not copied.
    pub async fn write_all(
        stream: &mut (impl AsyncWrite + Unpin),
        frames: &mut Vec<Self>,
        buffer: &mut Vec<u8>,
    ) -> io::Result<()> {
        buffer.clear();
        if frames.iter().map(|frame| HEADER_BYTES + frame.body.len()).sum::<usize>() <= GATHERED_BYTES {
            for frame in frames.drain(..) {
                buffer.extend_from_slice(&frame.header());
                buffer.extend_from_slice(&frame.body);
            }
            stream.write_all(buffer).await?;
            return stream.flush().await;
        }
        buffer.extend(frames.iter().flat_map(Self::header));
        let pieces =
            buffer.chunks(HEADER_BYTES).zip(&*frames).flat_map(|(header, frame)| [header, &frame.body]);
        write_pieces(stream, &mut pieces.map(IoSlice::new).collect::<Vec<_>>()).await?;
        frames.clear();
        Ok(())
    }
}

fn parse_header(header: &[u8]) -> Result<(usize, u32, u32, u8), DecodeError> {
    let mut reader = Reader::new(header);
    let length = reader.u32()? as usize;
    if length > MAX_MESSAGE_BYTES {
        return Err(DecodeError("a message is too long"));
    }
    Ok((length, reader.u32()?, reader.u32()?, reader.u8()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn encode(frame: Frame) -> Vec<u8> {
        let mut bytes = Vec::new();
        Frame::write_all(&mut bytes, &mut vec![frame], &mut Vec::new()).await.unwrap();
        bytes
    }

    #[tokio::test]
    async fn the_encoding_is_pinned() {
        let bytes = encode(Frame { call: 7, code: 4, body: "hi".into() }).await;
        assert_eq!(bytes, PINNED);
    }

    const PINNED: [u8; 15] = [2, 0, 0, 0, 7, 0, 0, 0, 24, 95, 77, 100, 4, b'h', b'i'];

    #[tokio::test]
    async fn every_flipped_bit_and_every_truncation_is_an_error() {
        assert_eq!(Frame::read(&mut &PINNED[..]).await.unwrap().body, "hi");
        for bit in 0..PINNED.len() * 8 {
            let mut damaged = PINNED;
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(Frame::read(&mut &damaged[..]).await.is_err());
            assert!(Frame::read(&mut &PINNED[..bit / 8]).await.is_err());
        }
    }
}
