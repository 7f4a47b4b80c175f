//! The records of a log file: `WLRC`, a CRC-32, the lengths of the head and the body, the head, and the
//! body as an extent. The CRC covers the lengths and the head, and is seeded with the record's own
//! offset, so that a record inside a stored object is not mistaken for one of ours.

use bytes::Bytes;

use super::Position;
use super::extent::{self, Extent};
use crate::body::Body;
use crate::codec::{Codec, Encoder, Malformed, codec, decode, encode, take};
use crate::command::{ChunkId, Command};
use crate::raft::{LogId, Vote};

pub const MAGIC: [u8; 4] = *b"WLRC";
const HEADER_LEN: u64 = 16;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Head {
    Vote(Vote),
    /// Replaces whatever followed `previous`, so a truncation needs no record of its own.
    Entry {
        previous: LogId,
        id: LogId,
        command: Option<Command>,
    },
}
codec!(enum Head { 1 => Vote(vote), 2 => Entry { previous, id, command } });

impl Head {
    fn chunk(&self) -> ChunkId {
        match self {
            Self::Vote(_) => ChunkId::default(),
            Self::Entry { id, .. } => ChunkId(id.index),
        }
    }
}

fn checksum(at: Position, lengths: (u32, u32), head: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(at.offset as u32);
    hasher.update(&lengths.0.to_le_bytes());
    hasher.update(&lengths.1.to_le_bytes());
    hasher.update(head);
    hasher.finalize()
}

/// Encodes a record that will lie at `at`. The record ends where the returned extent does.
pub fn write(at: Position, head: &Head, body: &Body) -> (Vec<Bytes>, Extent) {
    let encoded = encode(head);
    let lengths = (encoded.len() as u32, body.data().len() as u32);
    let mut out = Encoder::default();
    ((MAGIC, checksum(at, lengths, &encoded)), lengths).put(&mut out);
    out.raw(&encoded);
    extent::write(head.chunk(), body, &mut out);
    (out.finish(), Extent { at: at.plus(HEADER_LEN + u64::from(lengths.0)), len: lengths.1 })
}

/// A record's head, its body unless that is torn or damaged, and where the body lies.
pub type Found = (Head, Option<Body>, Extent);

/// Decodes the record that `bytes` begin with, if its head is intact. One of an unknown kind is an error.
pub fn read(at: Position, mut bytes: Bytes) -> Result<Option<Found>, Malformed> {
    let Ok(((MAGIC, sum), lengths)) = <(([u8; 4], u32), (u32, u32))>::get(&mut bytes) else {
        return Ok(None);
    };
    let encoded = take(&mut bytes, lengths.0 as usize).ok().filter(|head| sum == checksum(at, lengths, head));
    let Some(head) = encoded.map(decode::<Head>).transpose()? else { return Ok(None) };
    let extent = Extent { at: at.plus(HEADER_LEN + u64::from(lengths.0)), len: lengths.1 };
    let stored = take(&mut bytes, extent.stored_len() as usize).ok();
    let body = stored.and_then(|stored| extent.parse(head.chunk(), stored));
    Ok(Some((head, body, extent)))
}
