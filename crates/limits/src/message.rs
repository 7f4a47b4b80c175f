//! What nodes ask each other. All of it is sent only from the level of `WRITE_LIMIT`, or to members that support that.
//! The asks after `Survey` go only to those that support `CLAIMS`.

use windlass_base::{DatabaseId, Incarnation, Sequence};
use windlass_catalog::{TokenHash, wire_enum};

use crate::series::message::{News, Request};
use crate::series::previous::SeriesAsk;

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
    /// As release 0.9.0 asks. Gives a reply, unless the keeper has not counted yet.
    Series(SeriesAsk<'a>),
    /// Has the series counted anew, and gives their number.
    Count {
        database: DatabaseId,
        seen: Sequence,
    },
    Survey,
    /// Gives a verdict. `seen` is the asker's catalog.
    Claim {
        database: DatabaseId,
        seen: Sequence,
        request: Request,
    },
    /// Gives a receipt, if it is from the keeper's fellow.
    News {
        database: DatabaseId,
        seen: Sequence,
        /// `None` for a write's report.
        from: Option<Incarnation>,
        news: News,
    },
    /// Gives the edition of the keeper's book and one page, if it has counted.
    Page {
        database: DatabaseId,
        page: u32,
    },
    /// Gives points back, or takes them whatever the debt. The reply is true.
    Settle {
        token: TokenHash,
        rate: u64,
        points: i64,
    },
}

wire_enum!(Ask<'a> {
    1 => Points { token, rate, points },
    2 => Seat { token, limit, holder, seat },
    3 => Seats { token },
    4 => Series(ask),
    5 => Count { database, seen },
    6 => Survey,
    7 => Claim { database, seen, request },
    8 => News { database, seen, from, news },
    9 => Page { database, page },
    10 => Settle { token, rate, points },
});

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use windlass_catalog::wire::Wire;

    use super::*;
    use crate::series::message::{Promise, Receipt, Saved, Verdict};
    use crate::series::previous::SeriesReply;
    use crate::{Edition, SeriesHash};

    fn claims() -> [Ask<'static>; 4] {
        let (database, seen, lasts, series) =
            (DatabaseId(1), Sequence(2), Duration::from_secs(3), vec![SeriesHash(9)]);
        let forced = Promise { claim: (Incarnation(4), 5), turn: 6, lasts, series: Vec::new() };
        let saved = vec![Saved { edition: Edition::decode(&[8]).unwrap(), lasts, series: series.clone() }];
        let news = News { saved, promises: vec![forced.clone()], unseen_since: None };
        [
            Ask::Claim {
                database,
                seen,
                request: Request { forced, wanted: series, is_whole: true, waited: lasts },
            },
            Ask::News { database, seen, from: Some(Incarnation(4)), news },
            Ask::Page { database, page: 3 },
            Ask::Settle { token: [b't'; 32], rate: 3, points: -1 },
        ]
    }

    #[test]
    fn the_messages_of_claims_keep_their_bytes() {
        let pinned: [&[u8]; 4] = [
            b"\x07\x01\x02\x04\x05\x06\x03\0\0\x01\x09\0\0\0\0\0\0\0\x01\x03\0",
            b"\x08\x01\x02\x01\x04\x01\x08\x03\0\x01\x09\0\0\0\0\0\0\0\x01\x04\x05\x06\x03\0\0\0",
            b"\x09\x01\x03",
            b"\x0atttttttttttttttttttttttttttttttt\x03\x01",
        ];
        assert_eq!(claims().map(|it| it.encode()), pinned);
        let verdicts = vec![
            Verdict::Decided { promised: Vec::new(), refused: vec![5] },
            Verdict::InDoubt,
            Verdict::Uncounted,
        ];
        assert_eq!(
            (verdicts, Receipt { untold: 6, unseen_since: None }).encode(),
            [3, 1, 0, 1, 5, 2, 3, 6, 0]
        );
    }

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
        for whole in asks().into_iter().chain(claims()).map(|it| it.encode()) {
            for (at, byte) in (0..whole.len()).flat_map(|at| [0, 1, 127, 255].map(|byte| (at, byte))) {
                assert!(Ask::decode(&whole[..at]).is_err());
                _ = Ask::decode(&[&whole[..at], &[byte], &whole[at + 1..]].concat());
            }
        }
    }
}
