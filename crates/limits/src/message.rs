//! What nodes ask each other. All of it is sent only from the level of `WRITE_LIMIT`, or to members that support that.

use windlass_base::{DatabaseId, Incarnation, Sequence};
use windlass_catalog::{TokenHash, wire_enum, wire_struct};

#[derive(Debug, PartialEq)]
pub(crate) enum Ask<'a> {
    /// Gives how long the token is in debt for, if they are refused.
    Points {
        token: TokenHash,
        rate: u64,
        points: u64,
    },
    /// Gives whether the query may run.
    Seat {
        token: TokenHash,
        limit: u64,
        holder: Incarnation,
        seat: u64,
    },
    /// Gives the token's seats that the node holds or has asked for, each with whether it was granted.
    Seats {
        token: TokenHash,
    },
    /// Gives a [`SeriesReply`], unless the keeper has not counted yet.
    Series(SeriesAsk<'a>),
    /// Has the series counted anew, and gives their number.
    Count {
        database: DatabaseId,
        seen: Sequence,
    },
    Survey,
}

/// The hashes are eight bytes each, least first.
#[derive(Debug, PartialEq)]
pub(crate) struct SeriesAsk<'a> {
    pub database: DatabaseId,
    /// The asker's catalog.
    pub seen: Sequence,
    /// These are admitted whatever the limit.
    pub forced: &'a [u8],
    pub hashes: &'a [u8],
    /// So many further series are wanted that have no hash yet.
    pub unnamed: u64,
    /// Whether none is to be admitted unless all are.
    pub is_whole: bool,
}

#[derive(Debug, PartialEq)]
pub(crate) struct SeriesReply {
    /// Rising places among the hashes.
    pub refused: Vec<u32>,
    /// How many more would be admitted.
    pub room: u64,
}

wire_enum!(Ask<'a> {
    1 => Points { token, rate, points },
    2 => Seat { token, limit, holder, seat },
    3 => Seats { token },
    4 => Series(ask),
    5 => Count { database, seen },
    6 => Survey,
});
wire_struct!(SeriesAsk<'a> { database, seen, forced, hashes, unnamed, is_whole });
wire_struct!(SeriesReply { refused, room });

#[cfg(test)]
mod tests {
    use windlass_catalog::wire::Wire;

    use super::*;

    fn asks() -> [Ask<'static>; 6] {
        let (token, database, seen) = ([7; 32], DatabaseId(1), Sequence(2));
        [
            Ask::Points { token, rate: 3, points: 4 },
            Ask::Seat { token, limit: 3, holder: Incarnation(4), seat: 5 },
            Ask::Seats { token },
            Ask::Series(SeriesAsk { database, seen, forced: b"f", hashes: b"h", unnamed: 3, is_whole: true }),
            Ask::Count { database, seen },
            Ask::Survey,
        ]
    }

    #[test]
    fn the_messages_keep_their_bytes() {
        let bytes = asks().map(|it| Vec::from_iter(it.encode().into_iter().filter(|&byte| byte != 7)));
        assert_eq!(
            bytes.concat(),
            b"\x01\x03\x04\x02\x03\x04\x05\x03\x04\x01\x02\x01f\x01h\x03\x01\x05\x01\x02\x06"
        );
        assert_eq!(SeriesReply { refused: vec![5], room: 6 }.encode(), [1, 5, 6]);
    }

    #[test]
    fn no_damaged_message_panics() {
        for whole in asks().map(|it| it.encode()) {
            for (at, byte) in (0..whole.len()).flat_map(|at| [0, 1, 127, 255].map(|byte| (at, byte))) {
                assert!(Ask::decode(&whole[..at]).is_err());
                _ = Ask::decode(&[&whole[..at], &[byte], &whole[at + 1..]].concat());
            }
        }
    }
}
