//! MQTT's messages as lines, JSON and Sparkplug B. Whatever they hold, what is passed on is whole lines.
#![no_main]

// These files find each other by the binary's paths. Only the broker's connection is left out.
#[path = "../../src/client"]
mod client {
    pub mod write {
        pub mod rewrite;
        pub mod stamp;
        pub mod table {
            pub mod number;
            pub mod row;
            pub mod time;
            pub mod value;
            pub type Known = std::collections::BTreeMap<String, windlass_base::ColumnKind>;
        }
    }

    pub mod subscribe {
        pub mod births;
        pub mod json;
        pub mod lines;
        pub mod message;
        pub mod reader;
        pub mod recent;
        pub mod rows;
        pub mod sparkplug;
    }
}

use client::subscribe::json::{Json, Options};
use client::subscribe::lines::Lines;
use client::subscribe::message::Message;
use client::subscribe::reader::Reader;
use client::subscribe::rows::Table;
use client::subscribe::sparkplug::{Metric, Payload, Sparkplug, Template, Value};
use prost::Message as _;
use windlass_base::ColumnKind;
use windlass_line::{Clock, Line, Precision, next_line, skip_line};

fn seeds() -> [Vec<u8>; 4] {
    let metric = |name: &str, datatype, value| Metric {
        name: Some(name.into()),
        alias: Some(u64::from(datatype)),
        datatype: Some(datatype),
        value: Some(value),
        ..Metric::default()
    };
    let motor = Template { metrics: vec![metric("rpm", 10, Value::Double(1.5))], is_definition: false };
    let metrics = vec![
        metric("n", 2, Value::Int(7)),
        metric("s", 12, Value::Text("a".into())),
        metric("motor", 19, Value::Template(motor)),
    ];
    [
        "t,id=é\\ 1 s=\"a\\\"\nb\",v=1i 5\nu v=2".into(),
        r#"[{"id": "é 1", "time": "2025-03-01T00:00:00.5+01:00", "v": -1.5e3, "s": "a\\\"b", "n": 3}]"#
            .into(),
        r#"{"id": 1, "time": "1 Mar 2025 2:30 PM", "u": "12", "on": true}"#.into(),
        Payload { timestamp: Some(1), seq: Some(0), metrics, body: None }.encode_to_vec(),
    ]
}

fn table() -> Table {
    use ColumnKind::*;
    let known = [("id", Tag), ("n", Integer), ("u", Unsigned), ("on", Boolean), ("s", String)];
    Table::new("t", known.map(|(name, kind)| (name.into(), kind)).into()).unwrap()
}

libfuzzer_sys::fuzz_target!(init: windlass_fuzz::seed(seeds()), |input: &[u8]| {
    let readers: [Box<dyn Reader>; 3] = [
        Box::new(Lines::new(Precision::Auto)),
        Box::new(Json::new(Options::default(), table(), Precision::Auto).unwrap()),
        Box::new(Sparkplug::new(table())),
    ];
    let mut out = Vec::new();
    for mut reader in readers {
        for topic in ["spBv1.0/g/NBIRTH/n", "spBv1.0/g/DDATA/n/d"] {
            let message = Message { topic: topic.into(), payload: input.to_vec().into(), ..Message::default() };
            _ = reader.read(&message, &mut out);
        }
    }
    let (own, mut at) = (out.len(), 0);
    out.extend(b"next s=\"x\" 1\n");
    while at < own {
        let start = next_line(&out, at).unwrap();
        // A node may refuse a line by itself, as for a name that is too long.
        at = Line::parse(&out, start, Clock { precision: Precision::Nanoseconds, now: 0 })
            .map_or_else(|_| skip_line(&out, start), |line| line.end);
    }
    assert_eq!(at, own, "{}", out.escape_ascii());
});
