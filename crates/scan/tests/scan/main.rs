//! The wire forms. What scans mean is tested with the engine that runs them.

mod pushed;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use windlass_base::{ColumnId, ColumnKind, DecodeError, Reader, TableId};
use windlass_scan::{
    Aggregate, Column, Comparison, Datum, Frame, Function, Literal, MAX_PREDICATE_DEPTH, Merger, Output,
    Predicate, Scan, SortKey, Test, TimeBucket, TimeRange, Top,
};

const TAG: Column = Column { id: ColumnId(0), kind: ColumnKind::Tag };
const FLOAT: Column = Column { id: ColumnId(300), kind: ColumnKind::Float };

/// Between them, these use every code.
fn scans() -> [Scan; 4] {
    use Comparison::{Equal, Greater, GreaterOrEqual, Less, LessOrEqual, NotEqual};
    use Function::{Count, First, FirstRow, FloatSum, Last, LastRow, Max, MaxAt, Min, MinAt, Sum};
    let compare = |kind, comparison, literal| {
        Predicate::Test(Column { id: ColumnId(2), kind }, Test::Compare(comparison, literal))
    };
    let text = |text: &str| Literal::Text(text.into());
    let tests = [
        Test::In(vec![text("a")]),
        Test::NotIn(vec![text("b")]),
        Test::StartsWith("c".into()),
        Test::IsNull,
        Test::IsNotNull,
    ];
    let comparisons = vec![
        compare(ColumnKind::Float, Equal, Literal::Float(1.5)),
        compare(ColumnKind::Integer, NotEqual, Literal::Integer(-2)),
        compare(ColumnKind::Unsigned, Less, Literal::Unsigned(3)),
        compare(ColumnKind::Boolean, LessOrEqual, Literal::Boolean(true)),
        compare(ColumnKind::String, Greater, text("é")),
        compare(ColumnKind::Tag, GreaterOrEqual, text("")),
    ];
    let filters =
        vec![Predicate::Or(tests.map(|test| Predicate::Test(TAG, test)).into()), Predicate::And(comparisons)];
    let functions = [Count, Sum, FloatSum, Min, Max, MinAt, MaxAt, First, Last, FirstRow, LastRow];
    let of_rows = [Aggregate::CountRows, Aggregate::MinTime, Aggregate::MaxTime];
    let aggregates =
        of_rows.into_iter().chain(functions.map(|function| Aggregate::Of(function, FLOAT))).collect();
    let top = |key, descending| Output::Top(Top { columns: vec![TAG, FLOAT], key, descending, limit: 2 });
    let scan = |filters, output| Scan {
        table: TableId(7),
        time: TimeRange { min: -1, max: 2 },
        filters,
        output,
        formulas: Vec::new(),
        rollup: None,
        stripe: None,
    };
    [
        scan(filters, Output::Rows(vec![TAG, FLOAT])),
        scan(Vec::new(), top(SortKey::Time, true)),
        scan(Vec::new(), top(SortKey::Column { index: 1, nulls_first: true }, false)),
        scan(
            Vec::new(),
            Output::Aggregate {
                group_by: vec![TAG.id],
                bucket: Some(TimeBucket { width: 60, origin: -1 }),
                aggregates,
            },
        ),
    ]
}

/// Three rows of any shape, with a NULL and words of each width.
fn frame(kinds: Vec<ColumnKind>) -> Frame {
    let mut frame = Frame { time: vec![-1, 0, 60], ..Frame::new(kinds) };
    for (index, vector) in frame.vectors.iter_mut().enumerate() {
        let value =
            if vector.is_text() { Datum::Text("é") } else { Datum::Word(1 << ((8 << (index % 4)) - 1)) };
        [value, if index % 2 == 0 { Datum::Null } else { value }, value]
            .into_iter()
            .for_each(|value| vector.push(value));
    }
    frame
}

fn encoded<T>(value: &T, encode: fn(&T, &mut Vec<u8>)) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode(value, &mut bytes);
    bytes
}

fn decoded<T>(bytes: &[u8], decode: fn(&mut Reader<'_>) -> Result<T, DecodeError>) -> Result<T, DecodeError> {
    let mut reader = Reader::new(bytes);
    decode(&mut reader).and_then(|value| reader.finish().map(|()| value))
}

#[test]
fn scans_have_these_bytes() {
    let pinned = [
        "07ffffffffffffffff020000000000000002020500000001010401610000000201040162000000030163000000040000\
         00050106000201000000000000000000f83f000202000101feffffffffffffff00020300020203000000000000000002\
         04000303010000000000000000020500040402c3a90002000005040000020000ac0201",
        "07ffffffffffffffff02000000000000000001020000ac0201000102",
        "07ffffffffffffffff02000000000000000001020000ac02010101010002",
        "07ffffffffffffffff0200000000000000000201000178010e0001020300ac02010301ac02010302ac02010303ac0201\
         0304ac02010305ac02010306ac02010307ac02010308ac02010309ac0201030aac0201",
    ];
    for (scan, bytes) in scans().into_iter().zip(pinned) {
        assert_eq!(hex::encode(encoded(&scan, Scan::encode)), bytes);
        assert_eq!(decoded(&hex::decode(bytes).unwrap(), Scan::decode), Ok(scan));
    }
}

#[test]
fn a_frame_has_these_bytes() {
    let bytes = "03ffffffffffffffff00000000000000003c0000000000000006000105010000000102c3a90100020080008000800201\
         050400000080000000000000008003000800000000000000800000000000000080000000000000008004010501800080\
         0500010000000102c3a9";
    let frame = frame(ColumnKind::ALL.into());
    assert_eq!(hex::encode(encoded(&frame, Frame::encode)), bytes);
    assert_eq!(decoded(&hex::decode(bytes).unwrap(), Frame::decode), Ok(frame));
}

#[test]
fn senseless_scans_are_refused() {
    let nested = (0..=MAX_PREDICATE_DEPTH)
        .fold(Predicate::Test(TAG, Test::IsNull), |inner, _| Predicate::And(vec![inner]));
    let not_a_number = Predicate::Test(FLOAT, Test::In(vec![Literal::Float(f64::NAN)]));
    let wrong_kind = Predicate::Test(TAG, Test::In(vec![Literal::Integer(1)]));
    let aggregate = |bucket, aggregates| Output::Aggregate { group_by: Vec::new(), bucket, aggregates };
    let outputs = [
        aggregate(Some(TimeBucket { width: 0, origin: 0 }), Vec::new()),
        aggregate(None, vec![Aggregate::Of(Function::Sum, TAG)]),
        Output::Top(Top {
            columns: Vec::new(),
            key: SortKey::Column { index: 0, nulls_first: false },
            descending: true,
            limit: 1,
        }),
    ];
    let plain = || Scan::rows(TableId(1), Vec::new());
    let by_filter =
        [nested, not_a_number, wrong_kind].map(|filter| Scan { filters: vec![filter], ..plain() });
    for scan in by_filter.into_iter().chain(outputs.map(|output| Scan { output, ..plain() })) {
        assert!(
            scan.validate().is_err() && decoded(&encoded(&scan, Scan::encode), Scan::decode).is_err(),
            "{scan:?}"
        );
    }
}

#[test]
fn mutated_messages_are_refused_or_can_be_merged() {
    let rounds = std::env::var("MUTATIONS").map_or(10_000, |rounds| rounds.parse().unwrap());
    let (mut rng, mut merged) = (StdRng::seed_from_u64(1), 0);
    let mut mutated = |mut bytes: Vec<u8>| {
        for _ in 0..rng.random_range(0..3) {
            let at = rng.random_range(0..bytes.len());
            match rng.random_range(0..4) {
                0 => _ = bytes.remove(at),
                1 => bytes.insert(at, 0xff),
                _ => bytes[at] ^= 1 << rng.random_range(0..8),
            }
        }
        bytes
    };
    for scan in scans().iter().chain([&pushed::scan()]).cycle().take(rounds) {
        let Ok(scan) = decoded(&mutated(encoded(scan, Scan::encode)), Scan::decode) else { continue };
        let mut merger = Merger::new(&scan.output);
        for _ in 0..3 {
            let frame = decoded(&mutated(encoded(&frame(scan.output.kinds()), Frame::encode)), Frame::decode);
            merged += usize::from(frame.is_ok_and(|frame| merger.push(&frame).is_ok()));
        }
        let result = merger.finish();
        assert_eq!(decoded(&encoded(&result, Frame::encode), Frame::decode), Ok(result));
    }
    assert!(merged > rounds / 10);
}

#[test]
fn a_scan_with_formulas_and_moments_has_these_bytes() {
    use windlass_scan::Operation::{Abs, Add, Ceil, Divide, Floor, Multiply, Negate, Order, Power, Subtract};
    use windlass_scan::{Formula, Step};
    let field = Column { id: ColumnId(5), kind: ColumnKind::Float };
    let binary =
        [Add, Subtract, Multiply, Divide, Power, Order].map(|it| [Step::Field(field), Step::Apply(it)]);
    let steps =
        [&[Step::Constant(2.0)][..], binary.as_flattened(), &[Negate, Abs, Floor, Ceil].map(Step::Apply)];
    let aggregates = vec![Aggregate::Moments(field, Column::of_formula(0))];
    let mut scan = Scan {
        time: TimeRange::at(0),
        output: Output::Aggregate { group_by: Vec::new(), bucket: None, aggregates },
        formulas: vec![Formula(steps.concat())],
        ..Scan::rows(TableId(7), Vec::new())
    };
    let bytes = encoded(&scan, Scan::encode);
    assert_eq!(
        hex::encode(&bytes),
        "070000000000000000000000000000000000030111010000000000000040000501020000050102010005010202000501020300050102040005010205020602070208020902000001040501ffffffff0f01"
    );
    assert_eq!(decoded(&bytes, Scan::decode).as_ref(), Ok(&scan));
    scan.formulas[0].0.remove(0);
    assert!(scan.validate().is_err());
    scan.formulas.clear();
    assert!(scan.validate().is_err());
}

#[test]
fn a_scan_of_a_rollup_has_these_bytes() {
    let aggregates = vec![Aggregate::Course { column: FLOAT, by_point: false }];
    let scan = Scan {
        time: TimeRange::at(0),
        output: Output::Aggregate { group_by: Vec::new(), bucket: None, aggregates },
        rollup: Some(windlass_base::RollupId(9)),
        ..Scan::rows(TableId(7), Vec::new())
    };
    let bytes = encoded(&scan, Scan::encode);
    assert_eq!(hex::encode(&bytes), "07000000000000000000000000000000000010090200000105ac020100");
    assert_eq!(decoded(&bytes, Scan::decode), Ok(scan));
}

#[test]
fn a_scan_of_a_stripe_has_these_bytes() {
    let stripe = Some(windlass_scan::Stripe::nth(Some(ColumnId(3)), 1, 4));
    let scan = Scan { time: TimeRange::at(0), stripe, ..Scan::rows(TableId(7), Vec::new()) };
    let bytes = encoded(&scan, Scan::encode);
    assert_eq!(
        hex::encode(&bytes),
        "0700000000000000000000000000000000001101030000000000000040ffffffffffffff7f0000"
    );
    assert_eq!(decoded(&bytes, Scan::decode), Ok(scan));
}

#[test]
fn stretches_join_in_any_order_unless_they_overlap() {
    use windlass_scan::{Overlap, Stretch};
    let points =
        [(0, 5.0), (2, 7.0), (3, 1.0), (7, 2.0), (8, 0.5)].map(|(at, value)| (at * 1_000_000_000, value));
    let parts = [3..5, 0..1, 1..3].map(|part| Stretch::of_points(points[part].iter().copied()).unwrap());
    assert_eq!(Stretch::to_text(&parts[1..2]), "\0\0B`\u{2}");
    let mut sent: Vec<_> = Stretch::from_text(&Stretch::to_text(&parts)).collect();
    let whole = Stretch::join(&mut sent).unwrap().unwrap();
    assert_eq!((whole.first, whole.last, whole.resets, whole.area), (points[0], points[4], 9.0, 23.25));
    assert_eq!(Stretch::join(&mut [whole, parts[2]]), Err(Overlap));
}
