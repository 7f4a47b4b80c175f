//! The keys and bytes of the past, and reading rows back from reels.

use windlass_base::{ClusterId, ColumnId, DatabaseId, Env, Sequence, ShardId, StreamId, TableId};
use windlass_batch::{RowsBuilder, SeriesKey, Value};
use windlass_blob::Bucket;
use windlass_catalog::{SUPPORTED_LEVEL, ShardRange};
use windlass_cuts::keys::{Kept, marked_segment};
use windlass_cuts::{Past, PastError, Piece, Reel, Rows, seal};

const CLUSTER: ClusterId = ClusterId(7);
const DATABASE: DatabaseId = DatabaseId(2);
const STREAM: StreamId = StreamId(3);

fn reel(slots: &[u64]) -> Reel {
    let piece = |&slot: &u64| {
        let mut rows = RowsBuilder::default();
        rows.push(
            TableId(1),
            &SeriesKey::encode([(ColumnId(0), "t1")]),
            100,
            [(ColumnId(1), Value::Integer(5))],
        );
        Piece { slot, stamp: Sequence(slot + 40), range: ShardRange::ALL, rows: (&rows.finish()).into() }
    };
    Reel::of(DATABASE, STREAM, slots.iter().map(piece).collect()).unwrap()
}

#[test]
fn keys_are_pinned_and_parse_back() {
    let until = Sequence(12);
    for (kept, key) in [
        (
            Kept::Version { shard: ShardId(5), until, counter: 4 },
            "past/2/version/5/00000000000000000012-00000000000000000004",
        ),
        (Kept::Marker { segment: "5/7-ab-0".into(), until, bytes: 900 }, "past/2/replaced/5/7-ab-0.12.900"),
        (Kept::Reel(reel(&[8, 9]).id), "past/2/rows/3/00000000000000000010-8-48"),
        (Kept::Parts { until, id: 77 }, "past/2/parts/12-77"),
        (Kept::Instead { name: 255, until }, "past/2/instead/000000000000000000000000000000ff.12"),
    ] {
        assert_eq!(kept.key(DATABASE), key);
        assert_eq!(Kept::parse(key), Some((DATABASE, kept)));
    }
    assert_eq!(marked_segment("past/2/replaced/5/7-ab-0.12.900").unwrap(), "shard/2/5/7-ab-0");
    assert_eq!(Kept::parse("past/catalog/begun"), None);
}

#[test]
fn a_pinned_reel_is_read_and_no_mutation_of_it_panics() {
    let (reel, env) = (reel(&[8, 9]), Env::seeded(1));
    let pinned = "574c52455a0007000000000000000000000000000000532f962b0203080a305410000100a1242400000001000000640f00b3\
        000004000100000274310118006f5200000001012a000f60000052000000";
    let pinned = hex::decode(pinned).unwrap();
    for object in [&pinned[..], &reel.clone().encode(CLUSTER, SUPPORTED_LEVEL)] {
        assert_eq!(Reel::decode(CLUSTER, DATABASE, reel.id, object).as_ref(), Ok(&reel));
        assert!(Reel::decode(CLUSTER, DatabaseId(9), reel.id, object).is_err());
    }
    let header = seal(b"WLRE", CLUSTER);
    for _ in 0..20_000 {
        let mut body = header.open(&pinned).unwrap().1.to_vec();
        let at = env.random() as usize % body.len();
        body[at] = env.random() as u8;
        let _ = Reel::decode(CLUSTER, DATABASE, reel.id, &header.wrap(|out| out.extend(body)));
    }
}

#[tokio::test(start_paused = true)]
async fn rows_pass_over_quiet_runs_and_never_over_a_gap_or_a_loss() {
    let bucket = &Bucket::in_memory(&Env::seeded(1));
    let past = Past { bucket, cluster: CLUSTER };
    let runs = [
        (0..10, &[2, 5][..]),
        (10..20, &[]),
        (10..u64::MAX, &[]),
        (15..30, &[25]),
        (40..50, &[]),
        (50..u64::MAX, &[]),
    ];
    for (slots, with_rows) in runs {
        let reels = Vec::from_iter(with_rows.first().map(|_| reel(with_rows)));
        for reel in &reels {
            past.put_reel(&reel.key(), reel.clone().encode(CLUSTER, SUPPORTED_LEVEL)).await.unwrap();
        }
        let ids = reels.iter().map(|it| (DATABASE, it.id)).collect();
        past.put_contents(STREAM, slots, Sequence(99), ids).await.unwrap();
    }
    let slots = |rows: Rows| (Vec::from_iter(rows.pieces.iter().map(|it| it.slot)), rows.through);
    let from = async |slot| past.rows_below(DATABASE, (STREAM, slot), Sequence(u64::MAX)).await.map(slots);
    let ahead = async |slot| past.rows(DATABASE, STREAM, slot).await.map(slots);
    assert_eq!([from(3).await, from(6).await], [Ok((vec![5], 6)), Ok((vec![25], 26))]);
    assert_eq!([from(26).await, from(30).await], [Ok((vec![], 30)), Err(PastError::Gone)]);
    assert_eq!([from(41).await, from(50).await], [Ok((vec![], 50)), Ok((vec![], u64::MAX))]);
    assert_eq!([ahead(3).await, ahead(6).await], [Ok((vec![5, 25], 30)), Ok((vec![25], 30))]);
    for slot in [26, 30, 41, 50] {
        assert_eq!(ahead(slot).await, from(slot).await);
    }
    assert_eq!(past.packed_to(STREAM, 4).await, Ok(30));
    bucket.delete(&reel(&[25]).key()).await.unwrap();
    assert!(matches!(from(6).await, Err(PastError::Lost { .. })));
    assert_eq!(ahead(3).await, Ok((vec![5], 6)));
    assert!(matches!(ahead(6).await, Err(PastError::Lost { .. })));
}
