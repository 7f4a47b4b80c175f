//! The bytes that sites store and exchange. They change only while their level is unfinished.

use std::fmt::Debug;
use std::time::Duration;

use windlass_base::{ClusterId, DatabaseId, Level, Sequence, ShardId, StreamId, StreamPosition};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Closure, Deed, NodeInfo, Promotion, Reach, SiteChange, SiteId, SiteNode, Standby};
use windlass_shard::{AsOf, ManifestCopy};

use crate::head::{Ahead, Annex, Head, Held, Order, Seat, Source, Stage, Standing};
use crate::message::{Cut, Offer, Reply, Report, Request, Skimmed, Wish};

const SITE: SiteId = SiteId(7);
const END: StreamPosition = StreamPosition { stream: StreamId(1), slot: 8 };

fn node() -> SiteNode {
    let [name, url, peer_address, version] = ["n", "u", "p", "v"].map(String::from);
    SiteNode { info: NodeInfo { name, url, peer_address, version }, level: Level(94) }
}

fn standby() -> Standby {
    Standby { site: SITE, nodes: vec![node()] }
}

fn promotion() -> Promotion {
    let (from, urls) = (Some(SiteId(6)), vec!["u".into()]);
    Promotion { term: 1, site: SITE, from, after: Sequence(9), ends: vec![END], as_of: 5, urls }
}

fn cut() -> Cut {
    let manifests = vec![ManifestCopy { database: DatabaseId(2), shard: ShardId(3), hash: 4 }];
    Cut {
        rows: AsOf { sequence: Sequence(9), ends: vec![END], manifests },
        oldest_streams: vec![StreamId(1)],
        as_of: 5,
    }
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// Also that no damage makes the decoder panic.
fn assert_bytes<T: for<'a> Wire<'a> + Debug + PartialEq>(values: Vec<T>, pinned: &str) {
    let bytes = values.encode();
    assert_eq!(hex(&bytes), pinned);
    assert_eq!(Wire::decode(&bytes), Ok(values));
    for at in 0..bytes.len() {
        assert!(Vec::<T>::decode(&bytes[..at]).is_err());
        (0..=u8::MAX)
            .for_each(|byte| _ = Vec::<T>::decode(&[&bytes[..at], &[byte], &bytes[at + 1..]].concat()));
    }
}

#[test]
fn changes_and_their_records() {
    let changes = vec![
        SiteChange::Enrol(standby()),
        SiteChange::Forget(SITE),
        SiteChange::Close(Closure::Yielded { to: SITE, nonce: 3 }),
        SiteChange::Close(Closure::Superseded(promotion())),
        SiteChange::Reopen(3),
        SiteChange::Promote { promotion: promotion(), reach: Reach::default() },
        SiteChange::Detach,
    ];
    assert_bytes(
        changes,
        "07010701016e0175017001765e020703010703030201070106090101080a01017504030501070106090101080a010175\
         0000000006",
    );
}

#[test]
fn requests() {
    let requests = vec![
        Request::Report,
        Request::Cut(Wish {
            standby: standby(),
            has: (Sequence(9), 4),
            base: Some(cut()),
            is_thorough: true,
        }),
        Request::Entries { first: Sequence(1), last: Sequence(2) },
        Request::Objects(vec!["k".into()]),
        Request::List("d".into()),
        Request::Reels(Sequence(1)),
        Request::Yield { to: SITE, nonce: 3 },
        Request::HandOver { to: SITE, after: Sequence(9), ends: vec![END] },
        Request::Copy { from: "p".into(), keys: vec!["k".into()] },
        Request::Beat { run: 1, oldest: 2 },
    ];
    assert_bytes(
        requests,
        "0a01020701016e0175017001765e090401090101080102030401010a010301020401016b0501640a0106070307070901\
         010808017001016b090102",
    );
}

#[test]
fn replies() {
    let (manifests, lag) = (vec![(ShardId(3), "m".into())], Some((Duration::from_secs(1), 5)));
    let replies = vec![
        Reply::Done,
        Reply::Report(Report { standby: Some(SITE), promotions: vec![promotion()], lag }),
        Reply::Offer(Offer { cut: cut(), entries: vec!["e".into()], manifests, nodes: vec![node()] }),
        Reply::HandedOver("e".into()),
        Reply::Entries(vec!["e".into()]),
        Reply::Objects(vec![Some("o".into()), None]),
        Reply::Listing(vec![("k".into(), 1)]),
        Reply::Reels(vec![vec![("c".into(), vec!["r".into()])]]),
        Reply::Gone(vec!["k".into()]),
        Reply::Unavailable("w".into()),
        Reply::Refused("w".into()),
    ];
    assert_bytes(
        replies,
        "0b010201070101070106090101080a0101750101000a03090101080102030401010a0101650103016d01016e01750170\
         01765e04016505010165060201016f000701016b010b010101630101720801016b0901770a0177",
    );
}

#[test]
fn the_head() {
    let held = Held { number: 2, cut: cut(), asked_at: 4 };
    let standby = Some(Standing {
        source: Source::of(&[node()]),
        seats: vec![Seat { node: node(), run: 1, is_up: true }],
        leader: Some(1),
        stage: Stage::TakingOver("e".into()),
        shown: Some(held.clone()),
        next: Some((held, vec!["k".into()])),
        reach: Reach::default(),
        order: Some(Order::Switch { nonce: 3 }),
        problem: Some("w".into()),
        annex: Annex::default(),
    });
    let head = Head { cluster: ClusterId(1), site: SITE, counter: 2, standby };
    assert_eq!(
        hex(&head.encode(3)),
        "575349545c0001000000000000000000000000000000107c1edf0702030101017501017001016e0175017001765e0101\
         01010301650102090101080102030401010a080102090101080102030401010a0801016b00000000010203010177"
    );
    assert_eq!(Head::decode(&head.encode(3)), Ok(head));
}

#[test]
fn what_came_with_withdrawals() {
    let author = Deed { nonce: 1, token: "t".into(), ..Deed::default() };
    let requests = vec![
        Request::HandOverFor { to: SITE, after: Sequence(9), ends: vec![END], author: author.clone() },
        Request::EntriesAfter((Sequence(9), 4)),
    ];
    assert_bytes(requests, "020b07090101080100017400000000000c0904");
    let annex = Annex { ahead: Ahead { term: 2, withdrawals: Vec::new() }, author: Some(author) };
    assert_eq!(hex(&annex.encode()), "020001010001740000000000");
    let standby = Some(Standing { annex, ..Standing::default() });
    let head = Head { cluster: ClusterId(1), site: SITE, counter: 2, standby };
    assert_eq!(Head::decode(&head.encode(3)), Ok(head));
}

#[test]
fn what_came_with_reprieves() {
    assert_bytes(vec![Request::Skim((Sequence(9), 4))], "010d0904");
    let skimmed =
        Skimmed { entries: vec![((Sequence(8), 1), "r".into())], last: (Sequence(9), 4), is_end: true };
    assert_bytes(vec![Reply::Skimmed(skimmed)], "010c0108020172090401");
}
