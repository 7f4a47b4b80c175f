//! What a release stored and sent must be written and read the same way for good.

use std::time::Duration;

use bytes::Bytes;
use windlass_base::{
    ClusterId, ColumnId, DatabaseId, Incarnation, Level, Seal, Sequence, ShardId, StreamId, StreamPosition,
    TableId,
};
use windlass_batch::{Form, Packed, RowsBuilder, Value};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Position, ShardRange};
use windlass_log::News;
use windlass_stream::message::{Answer, Append, Ask, Offer, Reply, Request, Source};
use windlass_stream::slot::{self, Head, Part, SEAL_BYTES, SlotId, SlotIndex, Trail};
use windlass_stream::{Report, Want};

const CLUSTER: ClusterId = ClusterId(7);
const ID: SlotId = SlotId { stream: StreamId(2), generation: 3, slot: 300 };
const RANGE: ShardRange = ShardRange { start: Position::MIN, end: Some(Position::new(TableId(4), 5)) };
const PART: Part = Part { database: DatabaseId(6), range: RANGE, length: 8, checksum: 9 };

fn slot() -> (Head, Bytes) {
    let mut rows = RowsBuilder::default();
    rows.push(TableId(1), &[], 10, [(ColumnId(0), Value::Integer(11))]);
    let rows = rows.finish().as_bytes().clone();
    let part = Part { length: rows.len() as u32, checksum: crc32fast::hash(&rows), ..PART };
    let index = |slot, parts| SlotIndex {
        slot,
        stamp: Sequence(12),
        settled: 299,
        rows_at: 13,
        batches: vec![(Incarnation(14), 15)],
        parts,
    };
    let (earlier, own) =
        (vec![index(299, vec![PART])], index(300, vec![part, Part { database: DatabaseId(7), ..part }]));
    let mut head =
        Head { stream: ID.stream, generation: ID.generation, salvaged: false, earlier, own, trail: None };
    let object = Head::encode(&mut head, CLUSTER, [&rows[..]; 2].into_iter());
    (head, object)
}

#[test]
fn keys_slots_and_seals_keep_their_bytes() {
    assert_eq!(ID.key(), "wal/s2/0000000003-0000000000000300");
    assert_eq!((SlotId::parse(&ID.key()), SlotId::parse("wal/2/0000000000000300")), (Some(ID), None));
    let (head, object) = slot();
    assert_eq!(Head::decode(CLUSTER, ID, &object), Ok(head));
    assert!(Head::decode(CLUSTER, SlotId { slot: 301, ..ID }, &object).is_err());
    assert_eq!(
        hex::encode(&object[SEAL_BYTES as usize..]),
        "3800000002030001ab020cab020d010e0f010600000104050809ac020cab0200010e0f0206000001040520aac497ff0c\
         07000001040520aac497ff0c20000000010000000a00000000000000000001000000000001000000b200000020000000\
         010000000a00000000000000000001000000000001000000b2000000"
    );
    assert_eq!((&object[..4], &slot::seal(CLUSTER)[..4]), (&b"WLSL"[..], &b"WLSE"[..]));
    assert_eq!(slot::seal(CLUSTER).len() as u64, SEAL_BYTES);
}

#[test]
fn the_second_form_ends_its_head_with_a_trail() {
    let (mut head, first) = slot();
    let rows_at = head.own.rows_at as usize;
    head.trail = Some(Trail { since: 290, ranges: vec![((DatabaseId(6), RANGE), 299)] });
    let object = head.encode(CLUSTER, [&first[rows_at..]].into_iter());
    assert_eq!(hex::encode(&object[rows_at..head.own.rows_at as usize]), "a20201060000010405ab02");
    assert_eq!(Head::decode(CLUSTER, ID, &object), Ok(head));
}

#[test]
fn a_slot_states_level_77_only_if_it_has_numbered_rows() {
    let mut rows = RowsBuilder::default();
    (0..9).for_each(|time| rows.push(TableId(1), &[], time, [(ColumnId(0), Value::Integer(11))]));
    let (rows, (mut head, _)) = (rows.finish(), slot());
    head.trail = Some(Trail { since: 290, ranges: Vec::new() });
    for form in [Form::Sorted, Form::Numbered] {
        let part = [&rows.as_bytes()[..], Packed::in_form(form, &rows).as_bytes()].concat();
        let object = head.encode(CLUSTER, [&part[..]].into_iter());
        let opens_at = |level| {
            Seal { magic: *b"WLSL", level: Level(level), cluster: CLUSTER }
                .open(&object[..head.own.rows_at as usize])
                .is_ok()
        };
        assert_eq!([67, 77].map(opens_at), [form == Form::Sorted, true]);
        assert_eq!(Head::decode(CLUSTER, ID, &object).as_ref(), Ok(&head));
    }
}

#[test]
fn a_flipped_bit_spoils_the_head_or_one_part() {
    let (head, object) = slot();
    for bit in 0..object.len() * 8 {
        let mut damaged = object.to_vec();
        damaged[bit / 8] ^= 1 << (bit % 8);
        let damaged = Bytes::from(damaged);
        let parts = head.own.places().filter(|(part, place)| part.rows_in(&damaged, place.clone()).is_err());
        assert_eq!(parts.count() + usize::from(Head::decode(CLUSTER, ID, &damaged).is_err()), 1);
    }
}

#[test]
fn the_question_to_a_receiver_keeps_its_bytes() {
    assert_eq!(
        hex::encode(Ask::Awaited { receiver: Incarnation(1), ids: vec![2, 3] }.encode()),
        "1601020203"
    );
    assert_eq!(hex::encode(Ask::Relay { to: Incarnation(1), request: &[2] }.encode()), "17010102");
    assert_eq!(hex::encode(Reply::Awaited(vec![3]).encode()), "150103");
}

#[test]
fn a_batch_that_names_its_token_keeps_its_bytes() {
    let append = Append {
        receiver: Incarnation(1),
        id: 2,
        low_water: 3,
        not_before: 4,
        waited: Duration::ZERO,
        database: PART.database,
        stamp: Sequence(7),
        parts: Vec::new(),
    };
    let signed = Ask::Signed { token: [0xaa; 32], append, text: Some(b"t") };
    assert_eq!(hex::encode(signed.encode()), format!("66{}010203040000060700010174", "aa".repeat(32)));
    assert_eq!(Ask::decode(&signed.encode()), Ok(signed.clone()));
}

#[test]
fn messages_keep_their_bytes() {
    let (database, stamp, sequence) = (PART.database, Sequence(20), Sequence(21));
    let append = Append {
        receiver: Incarnation(1),
        id: 2,
        low_water: 3,
        not_before: 4,
        waited: Duration::from_millis(5),
        database,
        stamp,
        parts: vec![(RANGE, b"rows")],
    };
    let flushed = vec![(ShardId(1), StreamPosition { stream: StreamId(2), slot: 3 })];
    let asks = [
        Ask::Append(append),
        Ask::Fetch { wants: vec![Want { database, range: RANGE, from: 1 }], barrier: true },
        Ask::Due { owner: Incarnation(9), report: Report { flushed, halted: vec![ShardId(4)] } },
        Ask::Ping,
        Ask::TryStore,
        Ask::Relieve { settled: 1 },
    ];
    let requests = asks.map(|ask| Request { stream: ID.stream, generation: ID.generation, sequence, ask });
    let sources = [Source::Stored { generation: 1, offset: 2, part: PART }, Source::Inline(b"rows")];
    let pieces = sources.map(|source| Offer { slot: 3, stamp, fresh: true, source }).into();
    let answers =
        vec![Answer::Found { through: 4, pieces }, Answer::Trimmed, Answer::Hole { generation: 5, slot: 6 }];
    let replies = [
        Reply::Judged { verdict: 1, sequence, settled: 2, congested: false },
        Reply::Rows { settled: 7, news: News::decode(&[21, 0]).unwrap(), answers },
        Reply::Due { waiting: vec![(ShardId(1), 2)], overdue: vec![ShardId(3)] },
        Reply::Alive { load_percent: 1 },
        Reply::Elsewhere(sequence),
    ];
    let (request_bytes, reply_bytes) = (requests.to_vec().encode(), replies.to_vec().encode());
    assert_eq!(Vec::<Request>::decode(&request_bytes).unwrap(), requests);
    assert_eq!(Vec::<Reply>::decode(&reply_bytes).unwrap(), replies);
    assert_eq!(
        hex::encode(request_bytes),
        "06020315010102030400c096b102061401000001040504726f7773020315020106000001040501010203150309010102\
         030104020315040203151e0203151f01"
    );
    assert_eq!(
        hex::encode(reply_bytes),
        "050101150200020715000301040203140102010206000001040508090314010104726f7773020305060301010201030401\
         0515"
    );
}
