//! The stored and wire formats: their bytes are pinned, and their decoders survive any damage.

use windlass_base::{
    ClusterId, ColumnId, Env, Epoch, Incarnation, SEAL_HEADER_BYTES, Seal, Sequence, ShardId, StreamId,
    TableId,
};
use windlass_batch::{RowsBuilder, SeriesKey, Value};
use windlass_files::layout::Slot;
use windlass_files::wal::format::{self, Identity, Logged};
use windlass_gather::SegmentInfo;
use windlass_gather::message::{CursorId, Open, Page, QueryId, Reply, Request};
use windlass_scan::{Column, Frame, Scan, TimeRange};
use windlass_segment::{SegmentId, Summary};
use windlass_stream::Push;

use windlass_catalog::Region;
use windlass_manifest::{Manifest, Part, Rank, Unflushed};

const CLUSTER: ClusterId = ClusterId(0x0102);
const WAL_ID: Identity = Identity { cluster: CLUSTER, incarnation: Incarnation(3), slot: Slot(300) };

// Releases have written these. A change needs a new record ID, and these stay readable.
const WAL: &str = "\
    574c5741120002010000000000000000000000000000f302c9091600000003ac02020546c8012350bb00ff0646c80123f143\
    2b0f2300000001000000e803000000000000030001000001610100000001000000520000002300000001000000e803000000\
    00000003000100000161010000000100000062000000";
const MANIFEST: &str = "\
    574c4d41140002010000000000000000000000000000ceb87a2a050c0101044603ac0201b60201043ccdab00000000000001\
    a01f6401090500000000000000fffffffffffffffffbffffffffffffffd007000000000000e803000000000000d007000000\
    00000003840741";
const REQUESTS: &str = "\
    0111000000000000002200000000000000030546c701c801010000000000000080ffffffffffffff7f0000010000 0211000\
    0000000000002 031100000000000000 040546";
const REPLIES: &str = "\
    013300000000000000c801010101070000000000000000 02 03c801 04 05 06 070172 080166 090105016b010203fbff\
    ffffffffffffd007000000000000";

fn batches() -> [Logged; 2] {
    [5, 6].map(|number| {
        let mut rows = RowsBuilder::default();
        let key = SeriesKey::encode([(ColumnId(0), "a")]);
        rows.push(TableId(1), &key, 1000, [(ColumnId(1), Value::Integer(number.into()))]);
        let (shard, epoch, stamp) = (ShardId(number), Epoch(70), Sequence(200));
        Logged { shard, epoch, stamp, rows: rows.finish() }
    })
}

fn manifest() -> Manifest {
    let summary = Summary {
        renumbered: Default::default(),
        rollup: None,
        format: windlass_segment::SegmentFormat::FIRST,
        id: SegmentId { set: 0xabcd, part: 1 },
        bytes: 4000,
        root_bytes: 100,
        tables: TableId(1)..=TableId(9),
        hashes: 5..=u64::MAX,
        time: TimeRange { min: -5, max: 2000 },
        bulk: TimeRange { min: 1000, max: 2000 },
        series: 3,
        points: 900,
        stamp: Sequence(65),
    };
    Manifest {
        shard: ShardId(5),
        counter: 12,
        sealed: true,
        claimed: Some(Epoch(70)),
        logs: vec![Unflushed {
            shard: ShardId(4),
            epoch: Epoch(70),
            incarnation: Incarnation(3),
            from: Slot(300),
            until: Some(Slot(310)),
            visible: Region::ALL,
        }],
        parts: vec![Part::new(ShardId(4), Epoch(60), Rank::NONE, summary)],
        ..Manifest::empty(ShardId(5))
    }
}

fn requests() -> [Request; 4] {
    let (cursor, shard, epoch) = (CursorId(0x11), ShardId(5), Epoch(70));
    let scan = Scan::rows(TableId(1), vec![Column::tag(ColumnId(0))]);
    let sequence = Sequence(199);
    let (query, asker, keep_above) = (QueryId(0x22), Incarnation(3), Sequence(200));
    [
        Request::Open(Open {
            cursor,
            query,
            asker,
            shard,
            epoch,
            sequence,
            keep_above,
            scan,
            pushed: Default::default(),
        }),
        Request::Next { cursor, page: 2 },
        Request::Close { cursor },
        Request::Segments { shard, epoch },
    ]
}

fn replies() -> [Reply; 9] {
    let frame = Some(Frame { time: vec![7], vectors: Vec::new() });
    let time = TimeRange { min: -5, max: 2000 };
    let segment = SegmentInfo {
        shard: ShardId(5),
        key: "k".into(),
        bytes: 1,
        series: 2,
        points: 3,
        time,
        format: 1,
        segments: 1,
        rollup: None,
    };
    [
        Reply::Page(Page { run: 0x33, stamp: Sequence(200), frame, last: true, is_burdened: false }),
        Reply::Working,
        Reply::Moved(Sequence(200)),
        Reply::Dropped,
        Reply::Busy,
        Reply::Gone,
        Reply::Retry("r".into()),
        Reply::Failed("f".into()),
        Reply::Segments(vec![segment]),
    ]
}

fn unhex(pinned: &str) -> Vec<Vec<u8>> {
    pinned.split(' ').map(|message| hex::decode(message).unwrap()).collect()
}

type ReadBatch = (ShardId, Epoch, Sequence, Vec<u8>);

fn read_wal(object: &[u8]) -> Option<Vec<ReadBatch>> {
    let read = |entry: format::Entry| {
        Some((
            entry.shard,
            entry.epoch,
            entry.stamp,
            entry.rows(&object.to_vec().into()).ok()?.as_bytes().to_vec(),
        ))
    };
    format::decode_index(WAL_ID, object).ok()?.into_iter().map(read).collect()
}

#[test]
fn wal_objects_are_pinned() {
    assert_eq!(hex::encode(format::encode(WAL_ID, &batches())), WAL);
    let expected =
        batches().map(|batch| (batch.shard, batch.epoch, batch.stamp, batch.rows.as_bytes().to_vec()));
    assert_eq!(read_wal(&unhex(WAL)[0]).unwrap(), expected);
    assert!(format::decode_index(Identity { slot: Slot(1), ..WAL_ID }, &unhex(WAL)[0]).is_err());
}

#[test]
fn manifests_are_pinned() {
    assert_eq!(hex::encode(manifest().encode(CLUSTER)), MANIFEST);
    assert_eq!(Manifest::decode(CLUSTER, ShardId(5), &unhex(MANIFEST)[0]).unwrap(), manifest());
    assert!(Manifest::decode(CLUSTER, ShardId(6), &unhex(MANIFEST)[0]).is_err());
    assert!(Manifest::decode(ClusterId(1), ShardId(5), &unhex(MANIFEST)[0]).is_err());
}

#[test]
fn scan_requests_are_pinned() {
    assert_eq!(requests().map(|request| hex::encode(request.encode())).join(" "), REQUESTS);
    assert!(unhex(REQUESTS).iter().map(|bytes| Request::decode(bytes).unwrap()).eq(requests()));
}

#[test]
fn a_scan_with_pushed_rows_is_pinned() {
    let [Request::Open(open), ..] = requests() else { unreachable!() };
    let push = Push { stream: StreamId(2), from: 300, reply: "rows".into() };
    let request = Request::Open(Open { pushed: push.to_bytes(), ..open });
    let pinned = [&[7], &unhex(REQUESTS)[0][1..], b"\x08\x02\xac\x02\x04rows"].concat();
    assert_eq!(request.encode(), pinned);
    assert_eq!(Request::decode(&pinned).unwrap(), request);
    assert_eq!(Push::read(&[&push.to_bytes()[..], b"from a later release"].concat().into()), Some(push));
}

#[test]
fn scan_replies_are_pinned() {
    assert_eq!(replies().map(|reply| hex::encode(reply.encode())).join(" "), REPLIES);
    assert!(unhex(REPLIES).iter().map(|bytes| Reply::decode(bytes).unwrap()).eq(replies()));
}

/// Calls `check` with damaged copies of `original`. Set `WINDLASS_FUZZ` to multiply their number.
fn mutate(original: &[u8], mut check: impl FnMut(&[u8])) {
    let factor: u64 = std::env::var("WINDLASS_FUZZ").map_or(1, |factor| factor.parse().unwrap());
    let env = Env::seeded(factor);
    let below = |bound: usize| env.random() as usize % bound;
    for _ in 0..5000 * factor {
        let mut bytes = original.to_vec();
        for _ in 0..=below(3) {
            let at = below(bytes.len() + 1);
            match below(5) {
                0 if at < bytes.len() => bytes[at] ^= 1 << below(8),
                1 if at < bytes.len() => drop(bytes.remove(at)),
                2 => bytes.truncate(at),
                3 => drop(bytes.splice(at..at, vec![0xff; below(11)])),
                _ => bytes.insert(at, env.random() as u8),
            }
        }
        check(&bytes);
    }
}

/// Gives a damaged body a good checksum, so that the decoder behind it is reached.
fn reseal(object: &[u8], body: &[u8]) -> Vec<u8> {
    let head = format::head_length(object).unwrap().min(object.len());
    let (seal, _) = Seal::inspect(*object.first_chunk().unwrap(), &object[..head]).unwrap();
    seal.wrap(|out| out.extend_from_slice(body))
}

#[test]
fn a_damaged_wal_object_is_an_error_or_reads_as_written() {
    let object = &unhex(WAL)[0];
    mutate(object, |damaged| assert!(read_wal(damaged).is_none_or(|read| Some(read) == read_wal(object))));
    let (head, rows) = object.split_at(format::head_length(object).unwrap());
    mutate(&head[SEAL_HEADER_BYTES + 4..], |index| {
        let body = [&(index.len() as u32).to_le_bytes(), index].concat();
        for (.., read) in read_wal(&[&reseal(object, &body), rows].concat()).unwrap_or_default() {
            assert!(read.is_empty() || batches().iter().any(|batch| *batch.rows.as_bytes() == read));
        }
    });
}

#[test]
fn a_damaged_manifest_is_an_error_or_well_formed() {
    let object = &unhex(MANIFEST)[0];
    let decode = |bytes: &[u8]| Manifest::decode(CLUSTER, ShardId(5), bytes).ok();
    mutate(object, |damaged| assert_eq!(decode(damaged).is_some(), damaged == object));
    mutate(&object[SEAL_HEADER_BYTES..], |body| {
        if let Some(manifest) = decode(&reseal(object, body)) {
            assert_eq!(decode(&manifest.encode(CLUSTER)), Some(manifest));
        }
    });
}

#[test]
fn a_damaged_scan_message_is_an_error_or_well_formed() {
    for message in unhex(REQUESTS).iter().chain(&unhex(REPLIES)) {
        mutate(message, |damaged| {
            if let Ok(request) = Request::decode(damaged) {
                assert_eq!(Request::decode(&request.encode()), Ok(request));
            }
            if let Ok(reply) = Reply::decode(damaged) {
                assert_eq!(Reply::decode(&reply.encode()), Ok(reply));
            }
        });
    }
}

#[test]
fn purges_are_pinned() {
    let request = Request::Purge { shard: ShardId(5), epoch: Epoch(70), sequence: Sequence(71) };
    assert_eq!((&request.encode()[..], &Reply::Purged.encode()[..]), (&[6, 5, 70, 71][..], &[10][..]));
    assert_eq!((Request::decode(&[6, 5, 70, 71]), Reply::decode(&[10])), (Ok(request), Ok(Reply::Purged)));
}
