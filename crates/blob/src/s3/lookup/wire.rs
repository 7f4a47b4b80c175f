//! What a client and `windlass store` say on a lookup channel.
//!
//! The channel opens as an HTTP upgrade of [`PATH`] to [`PROTOCOL`]. The client's first frame is its proof
//! of the challenge in that response, and each later one is a list of [`Get`]s. Every frame gets one [`Reply`],
//! in order. A new form of any of these takes a new protocol name.

use std::ops::Range;

use bytes::Bytes;
use tokio_util::codec::{Framed, LengthDelimitedCodec};
use windlass_base::{DecodeError, Reader, Writer};

use crate::Version;

/// No bucket can have this name.
pub const PATH: &str = "/.lookups";
pub const PROTOCOL: &str = "windlass-lookups/1";

/// In a response to an S3 request: the store takes lookups. Nothing but S3 is sent to one that never says so.
pub const OFFER_HEADER: &str = "x-windlass-lookups";

/// The most gets in one frame.
pub const MAX_GETS: usize = 64;

/// The most bytes of bodies in one reply. Larger ones would hold up the gets behind them.
pub const MAX_BODY_BYTES: usize = 256 << 10;

/// Room for the gets, with keys of S3's greatest length, or for the bodies and all that goes with them.
const MAX_FRAME: usize = 2 * MAX_BODY_BYTES;

pub type Frames<T> = Framed<T, LengthDelimitedCodec>;

pub fn frames<T>(stream: T) -> Frames<T> {
    Framed::new(stream, LengthDelimitedCodec::builder().max_frame_length(MAX_FRAME).new_codec())
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Get {
    pub key: String,
    pub range: Option<Range<u64>>,
}

pub fn encode_gets(gets: &[Get]) -> Bytes {
    let mut out = Vec::new();
    out.put_list(gets, |out, get| {
        out.put_str(&get.key);
        out.put_option(get.range.as_ref(), |out, range| {
            out.put_varint(range.start);
            out.put_varint(range.end);
        });
    });
    out.into()
}

pub fn decode_gets(frame: &[u8]) -> Result<Vec<Get>, DecodeError> {
    let mut input = Reader::new(frame);
    let gets = input.list(|input| {
        let key = input.str()?.to_owned();
        Ok(Get { key, range: input.option(|input| Ok(input.varint()?..input.varint()?))? })
    })?;
    input.finish()?;
    if gets.len() > MAX_GETS { Err(DecodeError("too many gets")) } else { Ok(gets) }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It may have forgotten votes, so its word counts for nothing.
    Recovering = 0,
    Voter = 1,
    /// It has applied every write of its own ballot and of earlier ones that anybody has been told of.
    Leader = 2,
    /// The leader of a group with no other replica.
    Sole = 3,
}

/// Where a replica of the catalog's group stood when it answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Standing {
    /// A digest of the store's identity and of which disks hold the group, as this replica knows them. A
    /// process that was replaced and has not heard of it yet has another digest than its replacement's peers.
    pub members: u128,
    pub slot: u16,
    /// Its latest vote: a term, and the slot that it went to.
    pub ballot: (u64, u16),
    pub role: Role,
}

impl Standing {
    pub fn leads(&self) -> bool {
        matches!(self.role, Role::Leader | Role::Sole)
    }

    /// Whether this and `confirmer` show that the group had no later leader before either was asked. That
    /// would have taken the votes of two of the three replicas, and so of one of these.
    pub fn is_confirmed_by(&self, confirmer: &Self) -> bool {
        let agrees = confirmer.slot != self.slot
            && confirmer.role != Role::Recovering
            && confirmer.members == self.members
            && confirmer.ballot <= self.ballot;
        self.role == Role::Sole || (self.role == Role::Leader && agrees)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    Missing,
    Found {
        body: Bytes,
        version: Version,
        /// When it was put, in nanoseconds since 1970.
        modified: i64,
    },
    /// This get is to be made as an S3 request: its body is large, or it ends in an error.
    Declined,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reply {
    pub standing: Standing,
    /// One for each get from a leader, and none from anybody else.
    pub answers: Vec<Answer>,
}

impl Reply {
    pub fn encode(&self) -> Bytes {
        let (mut out, Standing { members, slot, ballot, role }) = (Vec::with_capacity(128), self.standing);
        out.put_u128(members);
        out.put_u16(slot);
        out.put_u64(ballot.0);
        out.put_u16(ballot.1);
        out.put_u8(role as u8);
        out.put_list(&self.answers, |out, answer| match answer {
            Answer::Missing => out.put_u8(0),
            Answer::Found { body, version, modified } => {
                out.put_u8(1);
                out.put_str(&version.0);
                out.put_i64(*modified);
                out.put_bytes(body);
            }
            Answer::Declined => out.put_u8(2),
        });
        out.into()
    }

    pub fn decode(frame: &[u8]) -> Result<Self, DecodeError> {
        let mut input = Reader::new(frame);
        let (members, slot, ballot) = (input.u128()?, input.u16()?, (input.u64()?, input.u16()?));
        let roles = [Role::Recovering, Role::Voter, Role::Leader, Role::Sole];
        let role = *roles.get(usize::from(input.u8()?)).ok_or(DecodeError("unknown role"))?;
        let answers = input.list(|input| match input.u8()? {
            0 => Ok(Answer::Missing),
            1 => {
                let (version, modified) = (Version(input.str()?.into()), input.i64()?);
                Ok(Answer::Found { version, modified, body: Bytes::copy_from_slice(input.bytes()?) })
            }
            2 => Ok(Answer::Declined),
            _ => Err(DecodeError("unknown answer")),
        })?;
        input.finish()?;
        Ok(Self { standing: Standing { members, slot, ballot, role }, answers })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEADER: Standing = Standing { members: 7, slot: 0, ballot: (3, 0), role: Role::Leader };
    const VOTER: Standing = Standing { slot: 1, role: Role::Voter, ..LEADER };

    #[test]
    fn only_another_current_voter_that_has_not_moved_on_confirms_a_leader() {
        assert!(LEADER.is_confirmed_by(&VOTER));
        assert!(LEADER.is_confirmed_by(&Standing { ballot: (2, 1), ..VOTER }));
        for confirmer in [
            LEADER,
            Standing { ballot: (3, 1), ..VOTER },
            Standing { ballot: (4, 0), ..VOTER },
            Standing { members: 8, ..VOTER },
            Standing { role: Role::Recovering, ..VOTER },
        ] {
            assert!(!LEADER.is_confirmed_by(&confirmer), "{confirmer:?}");
        }
        assert!(!VOTER.is_confirmed_by(&LEADER));
    }

    #[test]
    fn bytes_are_as_released_and_a_cut_frame_is_refused() {
        let gets = [Get { key: "a".into(), range: None }, Get { key: "b".into(), range: Some(1..300) }];
        let frame = encode_gets(&gets);
        assert_eq!(frame[..], *b"\x02\x01a\x00\x01b\x01\x01\xac\x02");
        assert_eq!(decode_gets(&frame).unwrap(), gets);
        assert!((0..frame.len()).all(|len| decode_gets(&frame[..len]).is_err()));

        let found = Answer::Found { body: "hi".into(), version: Version("v".into()), modified: 9 };
        let reply = Reply { standing: LEADER, answers: vec![Answer::Missing, found, Answer::Declined] };
        let frame = reply.encode();
        assert_eq!(
            frame[15..],
            *b"\0\0\0\x03\0\0\0\0\0\0\0\0\0\x02\x03\0\x01\x01v\x09\0\0\0\0\0\0\0\x02hi\x02"
        );
        assert_eq!(Reply::decode(&frame).unwrap(), reply);
        assert!((0..frame.len()).all(|len| Reply::decode(&frame[..len]).is_err()));
    }
}
