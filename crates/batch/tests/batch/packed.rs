//! Packed rows: round trips, sizes, frozen bytes and damaged input.

use std::borrow::Cow;
use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use windlass_base::{ColumnId, TableId};
use windlass_batch::{Form, Packed, Row, Rows, RowsBuilder, SeriesKey, Value, series_hash};

use crate::random_value;

/// The plain bytes of each series' rows, in their order.
type BySeries = BTreeMap<(TableId, Vec<u8>), Vec<u8>>;

const FORMS: [Form; 3] = [Form::Sorted, Form::Numbered, Form::Dense];

fn add(series: &mut BySeries, row: Row<'_>) {
    let mut one = RowsBuilder::default();
    one.push_row(row);
    series.entry((row.table(), row.key().into())).or_default().extend(one.finish().as_bytes());
}

fn unpacked(packed: &Packed) -> BySeries {
    let (mut series, mut cursor, mut last) = (BySeries::new(), packed.cursor(), None);
    while let Some((row, is_first)) = cursor.next_row() {
        let own = Some((row.table(), row.key().to_vec()));
        assert!(is_first || last == own);
        last = own;
        add(&mut series, row);
    }
    assert_eq!(series.values().map(Vec::len).sum::<usize>(), packed.plain_bytes());
    series
}

fn fingerprints(packed: &Packed) -> Vec<u64> {
    let mut all = packed.fingerprints().into_owned();
    all.sort_unstable();
    all
}

/// Few series and shapes, so that rows have much in common, but not all.
fn random_rows(rng: &mut SmallRng) -> Rows {
    let mut builder = RowsBuilder::default();
    let (tags, values) = ([0, 1, 3, 200][rng.random_range(0..4)], [1, 3, 500][rng.random_range(0..3)]);
    // Such keys differ in a few bytes: of one value or of two, in ASCII or not.
    let are_alike = rng.random_bool(0.5);
    let keys: Vec<_> = (0..rng.random_range(1..30))
        .map(|_| {
            let value = |_| match (are_alike, rng.random_range(0..12)) {
                (false, _) => {
                    "é".repeat(rng.random_range(0..values) % 21) + &rng.random_range(0..values).to_string()
                }
                (true, 0) => "unit-00000é".into(),
                (true, 1) => "knit-0000000".into(),
                (true, _) => format!("unit-{:07}", rng.random_range(0..values)),
            };
            let values: Vec<_> = (0..tags).map(value).collect();
            SeriesKey::encode(values.iter().zip(100..).map(|(value, column)| (ColumnId(column), &**value)))
        })
        .collect();
    let (width, spread) = (rng.random_range(1..14), [1, 1, 300][rng.random_range(0..3)]);
    for number in 0..rng.random_range(0..60) {
        let time = if rng.random_bool(0.2) { rng.random() } else { number / 4 * 1_000 };
        let mut fields = BTreeMap::new();
        for column in 0..width {
            let value = if rng.random_bool(0.1) {
                random_value(rng)
            } else {
                Value::Integer(rng.random_range(-9..300))
            };
            fields.extend(rng.random_bool(0.9).then_some((ColumnId(column * spread), value)));
        }
        builder.push(TableId(rng.random_range(0..2)), &keys[rng.random_range(0..keys.len())], time, fields);
    }
    builder.finish()
}

/// Hosts with ten tags and ten percentages, each listed once for every time.
fn hosts(count: i64, samples: i64) -> Rows {
    let mut builder = RowsBuilder::default();
    for (sample, host) in (0..samples).flat_map(|sample| (0..count).map(move |host| (sample, host))) {
        let values = [count, 9, 27, 100, 3, 2, 4, 20, 2, 3].map(|values| format!("value_{}", host % values));
        let key =
            SeriesKey::encode(values.iter().zip(0..).map(|(value, column)| (ColumnId(column), &**value)));
        let field = |column| (ColumnId(column), Value::Integer((host * i64::from(column) + sample) % 101));
        builder.push(TableId(1), &key, sample * 10_000_000_000, (10..20).map(field));
    }
    builder.finish()
}

#[test]
fn frames_and_plain_rows_in_a_row_keep_each_series_whole_and_in_order() {
    let mut rng = SmallRng::seed_from_u64(3);
    for _ in 0..500 {
        let (mut bytes, mut expected) = (Vec::new(), BySeries::new());
        for _ in 0..rng.random_range(1..4) {
            let rows = random_rows(&mut rng);
            let packed = if rng.random_bool(0.7) {
                Packed::in_form(FORMS[rng.random_range(0..3)], &rows)
            } else {
                Packed::from(&rows)
            };
            for same in [Packed::decode, Packed::reopen].map(|open| open(packed.as_bytes().clone()).unwrap())
            {
                assert_eq!(fingerprints(&same), fingerprints(&packed));
            }
            assert_eq!(fingerprints(&packed), fingerprints(&Packed::from(&rows)));
            assert!(packed.as_bytes().len() <= rows.as_bytes().len());
            bytes.extend(packed.as_bytes());
            rows.iter().for_each(|row| add(&mut expected, row));
        }
        let packed = Packed::decode(bytes.into()).unwrap();
        assert_eq!(unpacked(&packed), expected);

        let mut ends = [(); 2].map(|()| (TableId(rng.random_range(0..2)), rng.random::<u64>()));
        ends.sort_unstable();
        expected.retain(|(table, key), _| (ends[0]..ends[1]).contains(&(*table, series_hash(key))));
        let kept = packed.within(ends[0], Some(ends[1]));
        assert_eq!(Packed::decode(kept.as_bytes().clone()).as_ref(), Ok(&kept));
        assert_eq!(unpacked(&kept), expected);
    }
}

#[test]
fn plain_rows_stay_plain_when_some_are_left_out() {
    let kept = Packed::from(&hosts(40, 3)).within((TableId(1), 1 << 63), None);
    assert!((1..120).contains(&Rows::decode(kept.as_bytes().clone()).unwrap().len()));
}

#[test]
fn rows_of_many_tags_take_a_sixth_of_the_space() {
    for (count, samples, bytes) in [(2_000, 3, 28), (6_000, 1, 48)] {
        let (rows, mut expected) = (hosts(count, samples), BySeries::new());
        rows.iter().for_each(|row| add(&mut expected, row));
        let packed = Packed::new(&rows);
        assert!(rows.as_bytes().len() / rows.len() > 160);
        assert!(packed.as_bytes().len() / rows.len() <= bytes, "{}", packed.as_bytes().len() / rows.len());
        assert!(unpacked(&packed) == expected);

        // The ends of this range lie inside frames, exactly at two series.
        let mut hashes: Vec<_> = expected.keys().map(|(_, key)| series_hash(key)).collect();
        hashes.sort_unstable();
        let range = hashes[300]..hashes[1_700];
        expected.retain(|(_, key), _| range.contains(&series_hash(key)));
        let kept = packed.within((TableId(1), range.start), Some((TableId(1), range.end)));
        assert!(expected.len() == 1_400 && unpacked(&kept) == expected);
    }
}

#[test]
fn meters_that_are_listed_in_order_take_two_bytes_a_key_and_have_their_own_fingerprints() {
    let (mut builder, mut expected) = (RowsBuilder::default(), BySeries::new());
    // The last meter's rows fill several frames.
    for (meter, time) in (0..20_000).map(|meter| (meter, 0)).chain((1..20_000).map(|time| (19_999, time))) {
        let key = SeriesKey::encode([(ColumnId(0), &*format!("m{:07}", meter / 2)), (ColumnId(1), "north")]);
        builder.push(TableId(meter % 2), &key, time, [(ColumnId(2), Value::Integer(time))]);
    }
    builder.iter().for_each(|row| add(&mut expected, row));
    let packed =
        Packed::decode(Packed::in_form(Form::Numbered, &builder.finish()).as_bytes().clone()).unwrap();
    // A new table takes a byte, a step another, and each cell two bits.
    assert!(packed.as_bytes().len() < 20_000 * 6, "{}", packed.as_bytes().len());
    assert!(unpacked(&packed) == expected);
    assert!(fingerprints(&packed).is_sorted_by(|a, b| a < b));
    expected.retain(|(table, _), _| *table == TableId(0));
    assert!(unpacked(&packed.within((TableId(0), 0), Some((TableId(1), 0)))) == expected);
}

#[test]
fn a_frame_of_the_second_form_is_frozen() {
    let mut builder = RowsBuilder::default();
    for (host, time, level) in [
        ("host-08", 10, 5),
        ("host-09", 10, 7),
        ("host-08", 20, 4),
        ("host-10", 10, -90_000),
        ("host-21", 10, 1),
        ("h", 10, 2),
    ] {
        let key = SeriesKey::encode([(ColumnId(0), host), (ColumnId(1), "x")]);
        let decimal = Value::Decimal { mantissa: level, scale: 1 };
        builder.push(TableId(6), &key, time, [(ColumnId(2), decimal), (ColumnId(3), Value::String("on"))]);
    }
    let pinned = "\
        0200000066000000d5142fc93e0100000000000006000000ffffffff0600000037000000020000000a000000\
        3f06010007686f73742d3038010101780001020214060904dedc281406006140390600613931300600e13231060021010001680300\
        060005b2000e0011330101062dbf020022bf02000200000000000000000000000000000000";
    let packed = Packed::in_form(Form::Numbered, &builder.finish());
    assert_eq!(hex::encode(packed.as_bytes()), pinned);
    assert_eq!(Packed::decode(hex::decode(pinned).unwrap().into()), Ok(packed));
}

#[test]
fn a_frame_is_frozen() {
    let mut builder = RowsBuilder::default();
    for (host, time, level, state) in
        [("a", 10, 5, "on"), ("b", 10, 7, "on"), ("a", 20, 4, "on"), ("a", 30, -900, "off")]
    {
        let key = SeriesKey::encode([(ColumnId(0), host), (ColumnId(1), "x")]);
        let decimal = Value::Decimal { mantissa: level, scale: 1 };
        builder.push(TableId(6), &key, time, [(ColumnId(2), decimal), (ColumnId(4), Value::String(state))]);
    }
    let pinned = "\
        010000004b0000006522b012d1000000904cfa2806000000e33218be06000000\
        3f060100016101010178000102031411b2000e00060904dedc28140101060020020f07070d0200f0cb\
        0021010001620300021607060d01ffefcb0000000000000000000000000000000000";
    let packed = Packed::new(&builder.finish());
    assert_eq!(hex::encode(packed.as_bytes()), pinned);
    assert_eq!(Packed::decode(hex::decode(pinned).unwrap().into()), Ok(packed));
}

#[test]
fn a_damaged_frame_is_refused_or_gives_rows_that_are_well_formed() {
    let mut rng = SmallRng::seed_from_u64(4);
    for form in FORMS.repeat(200) {
        let rows = if rng.random_bool(0.3) {
            regular_rows(&mut rng).take_front(4 << 10)
        } else {
            random_rows(&mut rng)
        };
        let intact = Packed::in_form(form, &rows).as_bytes().clone();
        for _ in 0..100.min(intact.len()) {
            let mut bytes = intact.to_vec();
            for _ in 0..rng.random_range(1..3) {
                bytes[rng.random_range(0..intact.len())] = rng.random::<u8>() >> rng.random_range(0..8);
            }
            if intact.starts_with(&[form as u8, 0, 0, 0]) {
                assert_eq!(Packed::reopen(bytes.clone().into()).is_ok(), bytes == intact);
                let checksum = crc32fast::hash(&bytes[12..]) ^ (form as u32 - 1);
                bytes[8..12].copy_from_slice(&checksum.to_le_bytes());
            }
            for rows in Packed::decode(bytes.into()).iter().flat_map(|packed| unpacked(packed).into_values())
            {
                Rows::decode(rows.into()).unwrap();
            }
        }
    }
}

/// Many rows of few shapes. Each column has its own kind of value, and some have outliers.
fn regular_rows(rng: &mut SmallRng) -> Rows {
    let (series, samples) = ([1, 2, 40, 700][rng.random_range(0..4)], [1, 2, 9, 50][rng.random_range(0..4)]);
    let mut builder = RowsBuilder::default();
    for table in 0..rng.random_range(1..3) {
        let naming = rng.random::<u64>();
        let width = [1, 3, 17, 300][rng.random_range(0..4)].min(30_000 / (series * samples) + 1);
        let column = |_| (rng.random_range(0..5), rng.random_range(0..29), rng.random_bool(0.2));
        let columns = Vec::from_iter((0..width).map(column));
        for (device, time) in (0..series).flat_map(|device| (0..samples).map(move |time| (device, time))) {
            let fields = columns.iter().zip(1..).map(|(&(kind, bits, has_outliers), id)| {
                let number = rng.random_range(-(1 << bits)..1 << bits) / 2 + id as i32;
                let value = match kind {
                    _ if has_outliers && rng.random_bool(0.05) => random_value(rng),
                    0 => Value::Integer(number.into()),
                    1 => Value::Decimal { mantissa: number, scale: bits % 8 },
                    2 => Value::Float(f64::from(number as f32 / 7.0)),
                    3 => Value::Unsigned(u64::from(number as u32) << bits),
                    _ => Value::Boolean(bits > 9 && number > 0),
                };
                (ColumnId(id), value)
            });
            let (fields, random) = (Vec::from_iter(fields), series_hash(&i32::to_le_bytes(device)));
            let device = match if random % 50 == 0 { random >> 8 } else { naming } % 5 {
                0 => device.to_string(),
                1 => format!("{random:016x}"),
                2 => format!("é{:08X}-{:07X}", random >> 32, random >> 4 & 0xfff_ffff),
                3 => format!("meter-{:013}", random % 10_000_000_000_000),
                _ => format!("{:08x}{:08X}", random >> 32, random as u32),
            };
            builder.push(TableId(table), &SeriesKey::encode([(ColumnId(0), &*device)]), time.into(), fields);
        }
    }
    builder.finish()
}

fn in_order(packed: &Packed) -> Rows {
    let (mut cursor, mut rows) = (packed.cursor(), RowsBuilder::default());
    while let Some((row, _)) = cursor.next_row() {
        rows.push_row(row);
    }
    rows.finish()
}

#[test]
fn dense_frames_have_the_rows_of_the_second_form_in_no_more_bytes_and_turn_into_it() {
    let mut rng = SmallRng::seed_from_u64(5);
    for _ in 0..150 {
        let rows = regular_rows(&mut rng);
        let [old, dense] = [Form::Numbered, Form::Dense]
            .map(|form| Packed::decode(Packed::in_form(form, &rows).as_bytes().clone()).unwrap());
        let lowered = Packed::decode(dense.no_newer_than(Form::Numbered).as_bytes().clone()).unwrap();
        assert!(Form::newest_in(lowered.as_bytes()) < Form::Dense);
        assert!(in_order(&dense) == in_order(&lowered) && unpacked(&dense) == unpacked(&old));
        // Five lists have more counts and padding than two.
        assert!(
            dense.as_bytes().len() <= old.as_bytes().len() + 8 * (1 + rows.as_bytes().len() / (256 << 10))
        );
    }
}

#[test]
fn single_wide_rows_that_are_joined_take_the_bits_of_their_values_and_keep_their_turn() {
    let mut rng = SmallRng::seed_from_u64(6);
    let mut rack = |rack: i64| {
        let (mut builder, key) = (RowsBuilder::default(), SeriesKey::encode([(ColumnId(0), "rack")]));
        let cell = |id| (ColumnId(id), Value::Decimal { mantissa: rng.random_range(3_000..3_512), scale: 3 });
        builder.push(TableId(1), &key, rack, (1..=1000).map(cell));
        Packed::in_form(Form::Dense, &builder.finish())
    };
    let mut batches = Vec::from_iter((0..40).map(&mut rack));
    let size = |joined: &[Cow<'_, Packed>]| joined.iter().map(|it| it.as_bytes().len()).sum::<usize>();
    assert!(size(&Packed::join(Form::Dense, &Vec::from_iter(&batches))) < 40 * 1000 * 3 / 2);

    batches.insert(9, Packed::in_form(Form::Dense, &hosts(5, 5)));
    let all = |parts: Vec<&Packed>| {
        Packed::decode(Vec::from_iter(parts.iter().map(|it| &it.as_bytes()[..])).concat().into()).unwrap()
    };
    for form in FORMS {
        let joined = Packed::join(form, &Vec::from_iter(&batches));
        let joined = all(joined.iter().map(|it| &**it).collect());
        assert!(Form::newest_in(joined.as_bytes()) <= form.max(Form::Numbered));
        assert!(in_order(&joined) == in_order(&all(batches.iter().collect())));
    }
}

#[test]
fn a_dense_frame_is_frozen() {
    let mut builder = RowsBuilder::default();
    for (host, time) in (0..9).flat_map(|host| (0..3).map(move |time| (host, time))) {
        let values = [
            Value::Decimal { mantissa: 90_000 * host + time * (host - 3), scale: 1 },
            Value::Integer(if (host, time) == (4, 1) { 1 << 20 } else { 7 }),
            Value::Float(f64::from((host + time) as f32 / 3.0)),
            Value::Boolean(true),
        ];
        let key = SeriesKey::encode([(ColumnId(0), &*format!("{0:05x}-{0:05x}", host * 77_777))]);
        builder.push(TableId(6), &key, time.into(), (1..).map(ColumnId).zip(values));
    }
    let pinned = "\
        030000005f0100000952d362db0600000000000006000000ffffffff0600000075000000370601000b30303030302d303030\
        3030000101040828020820086100020b21df11f21d0820082008e152af22f52a0820082008e1837f33f8370820082008e1b4\
        4f44fb440820082008e1e51f55fe510820082008e117ee76e16e0820082008e148be87e47b0820082008e1798e98e7880820\
        0820080400551200e40008002200120100041223fffefe015f00112233445566778800000f0000f2ff1f00f1ff1f00000100\
        040823fefefe0300f12b00ce8a46020001000212e31d0006a06a4664a6caacaa5555d53f00000400000001acaa2a00abaa0a\
        4055550150555500545515005555058055550160555500a8aa0a00aaaa02c0aaaa00b0aa2a00acaa0a00abaa0280aaaa0000\
        1200c0ffffff0fffff1f00000000c055551500ffffffbfa9aa0a00ffffff7fa9aa0a00ffffffbfabaa0a00000000c0535505\
        000000008055550500000000c05555050000000000000000000000000000000000";
    let packed = Packed::in_form(Form::Dense, &builder.finish());
    assert_eq!(hex::encode(packed.as_bytes()), pinned);
    assert_eq!(Packed::decode(hex::decode(pinned).unwrap().into()), Ok(packed));
}
