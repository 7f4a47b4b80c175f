//! The rules that the oracle lacks or gets wrong, and the limits.

use windlass_base::{ColumnId, ColumnKind, TableId};
use windlass_line::SyntaxError::{self, *};
use windlass_line::{
    Clock, Layout, MAX_LINE_BYTES, MAX_LINE_COLUMNS, MAX_NAME_BYTES, MAX_STRING_BYTES, MAX_TAG_BYTES,
    Precision, TAG_OVERHEAD_BYTES,
};

use crate::{CLOCK, Database, Owned, read};

fn times(body: &str) -> Vec<Option<i64>> {
    read(body).into_iter().map(|line| Some(line.ok()?.time)).collect()
}

/// The layout is trained first, so that the encoder gets as far as the fault.
fn error(line: impl AsRef<[u8]>) -> Option<SyntaxError> {
    read([b"m,t=a f=1,s=\"\"\n", line.as_ref()].concat()).pop().unwrap().err()
}

#[test]
fn each_fault_is_named() {
    let f = || "f".to_owned();
    let cases = [
        (",t=a f=1", EmptyTable),
        ("m,=a f=1", EmptyTagName),
        ("m,t= f=1", EmptyTagValue("t".into())),
        ("m,t=a 17", NoField),
        ("m\tf=1", NoField),
        ("m f=1,", NoField),
        ("m,site=Moor,North,id=a f=1", StrayComma("North".into())),
        ("m f=7,5,rpm=12", StrayComma("5".into())),
        ("m,spare,id=a f=1", StrayComma("spare".into())),
        ("m,,id=a f=1", EmptyTagName),
        ("m f=7,,rpm=12", StrayComma(String::new())),
        ("m running,f=7", StrayComma("running".into())),
        ("m,t=a\\\\ f=1", TrailingBackslash),
        ("m,time=a f=1", ReservedName),
        ("m time=1", ReservedName),
        ("m f=1,f=2", Repeated(f())),
        ("m,t=a,t=b f=1", Repeated("t".into())),
        ("m,f=a f=1", Repeated(f())),
        ("m f=1e999", OutOfRange(f())),
        ("m f=-1u", OutOfRange(f())),
        ("m f=\"open 1", UnclosedString(f())),
        ("m f=1 2 extra", BadTimestamp),
        ("m f=1 2\rm f=1 3\r", BareCarriageReturn),
        ("# note\rm f=1 2\rm f=1 3\r", BareCarriageReturn),
        ("m f=1 2.5", BadTimestamp),
        ("m f=1 9223372036854775808", TimestampOutOfRange),
    ];
    for (line, expected) in cases {
        assert_eq!(error(line), Some(expected), "{line}");
    }
    for value in
        ["", "NaN", "inf", "-Inf", "+1", ".", "-.", ".e1", "1.i", "1e", "1.5i", "tRUE", "yes", "-", "\"a\"b"]
    {
        assert_eq!(error(format!("m f={value}")), Some(BadValue(f())), "{value}");
    }
    for line in [&b"m\xff f=1"[..], b"m,t=\xff f=1", b"m \xff=1", b"m s=\"\xff\""] {
        assert_eq!(error(line), Some(NotUtf8));
    }
}

#[test]
fn marks_comments_blanks_and_carriage_returns_are_skipped() {
    let body = "\u{feff}m f=1 1\r\n\r\n# a \"quote\n \tm f=1 2 \r\n\u{feff}m f=t\r\n#";
    assert_eq!(times(body), [Some(1), Some(2), Some(CLOCK.now)]);
    assert!(read(body).iter().flatten().all(|point| point.table == "m"));
}

#[test]
fn a_newline_in_a_string_is_data_even_in_a_refused_line() {
    assert_eq!(
        read("m s=\"a\r\nb\\n\"")[0].as_ref().unwrap().columns["s"],
        Owned::String("a\r\nb\\n".into())
    );
    assert_eq!(times("m,t= s=\"a\nm f=1 1\n\" 2\nm f=1 3"), [None, Some(3)]);
}

#[test]
fn a_stray_quote_or_backslash_costs_one_line() {
    assert_eq!(times("m s=\"open 1\nm s=\"x\" 2\nm\\\nm f=1 3"), [None, Some(2), None, Some(3)]);
}

#[test]
fn a_later_lines_quote_does_not_close_a_stray_one() {
    for later in
        ["m s=\" a\"", "m s=\",3,7\"", "m s=\",a=b\"", "m,t=5\" f=1", "m,t=5\",u=a f=1", "m s=\" 5\""]
    {
        let body = format!("m s=\"C:\\\" 1\nm f=1 2\n{later} 3\n");
        assert_eq!(times(&body), [None, Some(2), Some(3)], "{later}");
        assert_eq!(read(&body)[0].as_ref().err(), Some(&UnclosedString("s".into())), "{later}");
    }
    for rest in
        [",f=NaN 2", ",z=\"b\nm f=1 9\n\",f=+1 2", " 2025-03-01 12:00", ",a b=1 2", ",s=a b,f=1 2", ",f=1, 2"]
    {
        assert_eq!(times(&format!("m s=\"a\nm f=1 1\n\"{rest}\nm f=1 3")), [None, Some(3)], "{rest}");
    }
}

#[test]
fn precision_scales_and_is_guessed_by_size() {
    let time = |precision: &str, timestamp: &str| {
        let clock = Clock { precision: Precision::from_name(precision).unwrap(), ..CLOCK };
        Some(Database::default().read_line(format!("m f=1 {timestamp}").as_bytes(), 0, clock).ok()?.time)
    };
    assert_eq!(time("h", "-2"), Some(-7_200_000_000_000));
    assert_eq!(time("s", "9223372037"), None);
    assert_eq!(time("ms", ""), Some(1_234_567_000_000));
    assert_eq!(time("auto", ""), Some(CLOCK.now));
    for (edge, unit) in [(5e9 as i64, 1_000_000), (5e12 as i64, 1_000), (5e15 as i64, 1)] {
        assert_eq!(time("auto", &format!("-{edge}")), Some(-edge * unit));
        assert_eq!(time("auto", &(edge - 1).to_string()), Some((edge - 1) * unit * 1_000));
    }
}

#[test]
fn limits_hold_exactly() {
    let check = |line: &dyn Fn(usize) -> String, limit, expected| {
        let results = read(format!("{}\n{}", line(limit), line(limit + 1)));
        assert_eq!(results.into_iter().map(Result::err).collect::<Vec<_>>(), [None, Some(expected)]);
    };
    let x = |length| "x".repeat(length);
    check(&|n| format!("m {}=1", x(n)), MAX_NAME_BYTES, NameTooLong);
    check(&|n| format!("m s=\"{}\"", x(n)), MAX_STRING_BYTES, StringTooLong("s".into()));
    check(&|n| format!("m,t={} f=1", x(n)), MAX_TAG_BYTES - TAG_OVERHEAD_BYTES, TagsTooLong);
    let padded = |n: usize| format!("m f=1{}1", " ".repeat(n - "m f=11".len()));
    assert_eq!([0, 1].map(|over| error(padded(MAX_LINE_BYTES + over))), [None, Some(LineTooLong)]);
    let columns = |n| format!("m {}", (0..n).map(|i| format!("f{i}=1")).collect::<Vec<_>>().join(","));
    check(&columns, MAX_LINE_COLUMNS, TooManyColumns);
}

#[test]
fn a_table_may_have_far_more_columns_than_a_line() {
    let line = |first: usize| {
        (first..first + 7_000).map(|index| format!("f{index}=1")).collect::<Vec<_>>().join(",")
    };
    let names: Vec<_> = (0..70_000).map(|index| format!("f{index}")).collect();
    let columns = (0..).zip(&names).map(|(id, name)| (&**name, ColumnId(id), ColumnKind::Float));
    let mut database = Database::default();
    database.layouts.insert(b"m".into(), Layout::new(TableId(1), 0).with(columns));
    let (rows, _) = database.encode(format!("m f9=1,{}", line(63_000)).as_bytes(), 0, CLOCK).unwrap();
    assert!(
        rows.iter()
            .flat_map(|row| row.fields())
            .map(|field| field.0.0)
            .eq([9].into_iter().chain(63_000..70_000))
    );
}

#[test]
fn a_tag_reads_alike_whether_or_not_much_text_follows_it() {
    let mut database = Database::default();
    let odd = ["", "é", "\\ ", "\\x", "=", "\"", "\t", "\r", "\0", "\u{7f}"];
    for (length, odd) in (0..40).flat_map(|length| odd.map(|odd| (length, odd))) {
        let value = "v".repeat(length) + odd;
        for tags in [format!("a=1,b={value},c=3"), format!("c=3,b={value},a=1"), format!("b={value},a=1,b=2")]
        {
            let [short, long] = [0, 100].map(|blanks| format!("m,{tags} f=1 5{:blanks$}", ""));
            let [short, long] = [short, long].map(|line| database.read_line(line.as_bytes(), 0, CLOCK));
            assert_eq!(short, long, "{tags:?}");
        }
    }
}
