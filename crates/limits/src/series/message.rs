//! What a write asks of a keeper of series, and what keepers tell each other. It is sent only to members that support `CLAIMS`.

use std::time::Duration;

use windlass_base::{Incarnation, Writer};
use windlass_catalog::wire::{DecodeError, Reader, Wire};
use windlass_catalog::{wire_enum, wire_struct};

use super::{Edition, SeriesHash};

/// The node of a write, and its number there.
pub(crate) type ClaimId = (Incarnation, u64);

/// The places that one write holds. A later turn replaces an earlier one.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Promise {
    pub claim: ClaimId,
    pub turn: u64,
    /// After this, the write has been saved or never will be.
    pub lasts: Duration,
    pub series: Vec<SeriesHash>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Request {
    /// The places that it holds whatever the limit.
    pub forced: Promise,
    /// First come, first served. They may repeat.
    pub wanted: Vec<SeriesHash>,
    /// Whether it wants none unless it gets all.
    pub is_whole: bool,
    /// Since its client sent it.
    pub waited: Duration,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Verdict {
    Decided {
        /// Those that are not stored yet, and for which the write now holds places.
        promised: Vec<SeriesHash>,
        /// Rising places among the wanted.
        refused: Vec<u32>,
    },
    InDoubt,
    /// Its fellow may know.
    Uncounted,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Saved {
    pub edition: Edition,
    /// None of them expires before this.
    pub lasts: Duration,
    pub series: Vec<SeriesHash>,
}

/// From a write that has ended, or from a fellow.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct News {
    pub saved: Vec<Saved>,
    /// One without series is given back.
    pub promises: Vec<Promise>,
    /// As in [`Receipt`].
    pub unseen_since: Option<Duration>,
}

/// A keeper's answer to its fellow's news.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Receipt {
    /// So many further places may be taken, of which the fellow has not heard.
    pub untold: u64,
    /// How long ago it last let series in of which it will tell nothing.
    pub unseen_since: Option<Duration>,
}

wire_struct!(Promise { claim, turn, lasts, series });
wire_struct!(Request { forced, wanted, is_whole, waited });
wire_enum!(Verdict { 1 => Decided { promised, refused }, 2 => InDoubt, 3 => Uncounted });
wire_struct!(Saved { edition, lasts, series });
wire_struct!(News { saved, promises, unseen_since });
wire_struct!(Receipt { untold, unseen_since });

impl<'a> Wire<'a> for SeriesHash {
    fn put(&self, out: &mut Vec<u8>) {
        out.put_raw(&self.0.to_le_bytes());
    }

    fn take(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        reader.array().map(u64::from_le_bytes).map(Self)
    }
}

impl<'a> Wire<'a> for Edition {
    fn put(&self, out: &mut Vec<u8>) {
        self.0.put(out);
    }

    fn take(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        u64::take(reader).map(Self)
    }
}
