use clap::Parser;
use prost::Message as _;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use windlass_base::ColumnKind;
use windlass_line::{Precision, next_line, skip_line};

use super::births::BirthsFile;
use super::json::{self, Json};
use super::lines::Lines;
use super::message::{Link, Message};
use super::reader::Reader;
use super::rows::Table;
use super::sparkplug::{Metric, Payload, Sparkplug, Template, Value};

fn table(known: &[(&str, ColumnKind)]) -> Table {
    Table::new("t", known.iter().map(|&(name, kind)| (name.into(), kind)).collect()).unwrap()
}

fn json(flags: &str, known: &[(&str, ColumnKind)]) -> Json {
    #[derive(Parser)]
    struct Flags {
        #[command(flatten)]
        options: json::Options,
    }
    let flags = Flags::parse_from(["test"].into_iter().chain(flags.split_whitespace()));
    Json::new(flags.options, table(known), Precision::Auto).unwrap()
}

/// The lines, and then the fault.
fn read(reader: &mut dyn Reader, topic: &str, payload: impl AsRef<[u8]>) -> String {
    let payload = payload.as_ref().to_vec().into();
    let (message, mut out) =
        (Message { topic: topic.into(), payload, arrived: 7, ..Message::default() }, Vec::new());
    let fault = reader.read(&message, &mut out).err().map(|it| format!("! {it:#}"));
    String::from_utf8_lossy(&out).into_owned() + &fault.unwrap_or_default()
}

#[test]
fn lines_get_times_in_nanoseconds_and_a_stray_quote_stays_in_its_message() {
    let lines = &mut Lines::new(Precision::Auto);
    assert_eq!(
        read(lines, "a", "\u{feff}t v=1 1740787200\r\n\r\nt w=2"),
        "t v=1 1740787200000000000\nt w=2 7\n"
    );
    assert_eq!(read(lines, "a", "t w=3"), "t w=3 8\n");
    assert!(read(lines, "a", "t s=\"open 1\nt v=2 2").starts_with("t v=2 2000000000\n! "));
}

#[test]
fn objects_become_rows_with_the_kinds_of_the_table() {
    let reader = &mut json("--tags id --time at --integers n", &[("code", ColumnKind::String)]);
    let object = r#"{"id": 7, "at": "2025-03-01T01:00:00+01:00", "kw": 1e3, "n": 9007199254740993, "ok": true, "code": 12, "s": "a\"\n", "no": null}"#;
    assert_eq!(
        read(reader, "a", object),
        "t,id=7 code=\"12\",kw=1000.0,n=9007199254740993i,ok=true,s=\"a\\\"\n\" 1740787200000000000\n"
    );
    for (bad, why) in [
        (r#"{"id": 7, "v": 1}"#, "no time in at"),
        (r#"{"id": 7, "at": "01/02/2025", "v": 1}"#, "is no time"),
        (r#"{"at": 1740787200, "v": {"w": 1}}"#, "only flat objects"),
        (r#"{"at": 1740787200, "v": 9007199254740993}"#, "would lose digits"),
        (r#"{"at": 1740787200, "v": 1, "id": "a\nb"}"#, "cannot hold"),
        (r#"{"id": 7, "at": 1740787200}"#, "no field"),
        ("21.5", "not a JSON object"),
        (r#"{"id": null, "at": 1740787200, "v": 1}"#, "none of the tags"),
    ] {
        let read = read(reader, "a", bad);
        assert!(read.starts_with("! ") && read.contains(why), "{bad}: {read}");
    }
}

#[test]
fn devices_that_only_their_topics_tell_apart_do_not_overwrite_each_other() {
    let rows = r#"[{"v": 1}, {"v": 2}]"#;
    assert_eq!(read(&mut json("", &[]), "a/b", rows), "t,topic=a/b v=1.0 7\nt,topic=a/b v=2.0 8\n");
    let by_levels = &mut json("--topic-tags _/site/id", &[]);
    assert_eq!(read(by_levels, "p/north/7/x", r#"{"v": 1}"#), "t,id=7,site=north v=1.0 7\n");
    assert!(read(by_levels, "p/north/7", r#"{"v": 1, "id": 8}"#).contains("not that of its topic"));
    assert!(read(by_levels, "p/north", r#"{"v": 1}"#).contains("fewer levels"));
}

#[test]
fn devices_that_share_a_topic_do_not_overwrite_each_other_unnoticed() {
    let [a, b] = ["a", "b"].map(|id| format!(r#"{{"time": 1740787200, "id": "{id}", "v": 1}}"#));
    let (untagged, tagged) = (&mut json("", &[]), &mut json("--tags topic", &[]));
    assert_eq!(read(untagged, "t", &a), read(untagged, "t", &a));
    assert!(read(untagged, "t", &b).starts_with("! it would overwrite"));
    assert!([a, b].iter().all(|it| read(tagged, "t", it).starts_with("t,topic=t id=")));
}

#[test]
fn a_metric_that_fits_no_field_costs_only_itself() {
    let reader = &mut Sparkplug::new(table(&[]));
    let mut send = |metrics| read(reader, "spBv1.0/g/NBIRTH/n", payload(0, metrics));
    send(vec![metric("v", 1, Some(10), Value::Double(0.5)), metric("on", 2, Some(11), Value::Boolean(true))]);
    let integers = ["v", "on", "time", "device"].map(|name| metric(name, 1, Some(3), Value::Int(7)));
    assert!(send(integers.into()).starts_with("t,group_id=g,edge_node=n v=7.0 1000000\n! "));
}

#[test]
fn a_local_time_that_clocks_repeat_is_refused() {
    let reader = &mut json("--zone Europe/Oslo", &[]);
    assert!(read(reader, "a", r#"{"time": "2025-03-01 01:00", "v": 1}"#).ends_with(" 1740787200000000000\n"));
    assert!(read(reader, "a", r#"{"time": "2025-10-26 02:30", "v": 1}"#).contains("repeat or skip"));
}

fn metric(name: &str, alias: u64, datatype: Option<u32>, value: Value) -> Metric {
    let name = (!name.is_empty()).then(|| name.into());
    Metric { name, alias: Some(alias), datatype, value: Some(value), ..Metric::default() }
}

fn payload(seq: u64, metrics: Vec<Metric>) -> Vec<u8> {
    Payload { timestamp: Some(1), seq: Some(seq), metrics, body: None }.encode_to_vec()
}

fn birth() -> Vec<u8> {
    let motor =
        Template { metrics: vec![metric("rpm", 3, Some(10), Value::Double(1.5))], is_definition: false };
    let metrics = vec![
        metric("bdSeq", 0, Some(4), Value::Long(0)),
        metric("a b", 1, Some(2), Value::Int(-2_i32 as u32)),
        metric("motor", 2, Some(19), Value::Template(motor)),
    ];
    payload(255, metrics)
}

#[test]
fn an_alias_counts_only_while_no_message_since_its_birth_is_missing() {
    let reader = &mut Sparkplug::new(table(&[]));
    let data = |seq| payload(seq, vec![metric("", 1, None, Value::Int(65_533))]);
    let mut send = |kind: &str, payload| read(reader, &format!("spBv1.0/g/{kind}/n"), payload);
    assert!(send("NDATA", data(254)).starts_with("! it has an alias"));
    assert_eq!(send("NBIRTH", birth()), "t,group_id=g,edge_node=n a\\ b=-2i,motor/rpm=1.5 1000000\n");
    assert_eq!(send("NDATA", data(0)), "t,group_id=g,edge_node=n a\\ b=-3i 1000000\n");
    assert_eq!(send("NCMD", data(9)), "");
    assert!(send("NDATA", data(2)).starts_with("! it has an alias"));
    assert!(send("NDATA", data(3)).starts_with("! it has an alias"));
}

#[test]
fn births_outlast_a_connection_only_if_the_broker_has_kept_all_that_followed() {
    let data = |seq, sent| {
        let metrics = vec![metric("", 1, None, Value::Int(3))];
        Payload { timestamp: Some(sent), seq: Some(seq), metrics, body: None }.encode_to_vec()
    };
    for (is_queued, is_resumed, next, is_read) in [
        (true, true, data(0, 1), true),
        (false, true, data(0, 1), false),
        (true, false, data(0, 1), false),
        (true, true, data(1, 1), false),
        (true, true, data(0, 0), false),
    ] {
        let folder = tempfile::tempdir().unwrap();
        let started =
            || Sparkplug::new(table(&[])).resumed(BirthsFile::at(folder.path().join("b")).unwrap()).unwrap();
        let take = |reader: &mut Sparkplug, kind: &str, payload: Vec<u8>, is_queued| {
            let (topic, payload) = (format!("spBv1.0/g/{kind}/n"), payload.into());
            let link = Link { connection: 1, losses: u64::from(!is_resumed) };
            let message = Message { topic, payload, link, is_queued, ..Message::default() };
            reader.read(&message, &mut Vec::new()).is_ok()
        };
        let mut first = started();
        assert!(take(&mut first, "NBIRTH", birth(), is_queued));
        first.stop().unwrap();
        let mut second = started();
        assert_eq!(take(&mut second, "NDATA", next.clone(), true), is_read);
        second.go_on(&[]).unwrap();
        assert!(!take(&mut started(), "NDATA", next, true), "a crash leaves no births");
    }
}

#[test]
fn a_damaged_message_gives_only_whole_lines() {
    let mut random = StdRng::seed_from_u64(1);
    let object = r#"[{"id": "é 1", "time": "2025-03-01T00:00:00.5+01:00", "v": -1.5e3, "s": "a\\\"b"}]"#;
    let readers: [(Box<dyn Reader>, Vec<u8>); 3] = [
        (Box::new(Lines::new(Precision::Auto)), "t,id=é\\ 1 s=\"a\\\"\nb\",v=1i 5\nu v=2".into()),
        (Box::new(json("--tags id", &[])), object.into()),
        (Box::new(Sparkplug::new(table(&[]))), birth()),
    ];
    for (mut reader, sound) in readers {
        for _ in 0..20_000 {
            let mut payload = sound.clone();
            for _ in 0..random.random_range(1..4) {
                let (at, from) = (random.random_range(0..payload.len()), random.random_range(0..sound.len()));
                match random.random_range(0..4) {
                    0 => payload[at] = random.random(),
                    1 => payload[at] = sound[from],
                    2 => payload.insert(at, sound[from]),
                    _ => drop(payload.remove(at)),
                }
            }
            let (topic, mut out) = ("spBv1.0/g/NBIRTH/n".into(), Vec::new());
            _ = reader.read(&Message { topic, payload: payload.into(), ..Message::default() }, &mut out);
            // The next message's line begins where it was put.
            let (own, mut at) = (out.len(), 0);
            out.extend(b"next s=\"x\" 1\n");
            while at < own {
                at = skip_line(&out, next_line(&out, at).unwrap());
            }
            assert_eq!(at, own, "{}", out.escape_ascii());
        }
    }
}
