//! Series as InfluxDB 1's JSON: the `,"series":[{"name","tags","columns","values"}]` of one statement's result.

use std::io::Write;
use std::str::FromStr;

use chrono::{Offset, TimeZone};
use chrono_tz::Tz;
use serde::Serialize;
use windlass_sql::{Error, Result};

use super::{Encoder, Key, Layout, Series};
use crate::invalid;
use crate::syntax::unit_nanos;
use crate::value::Value;

const PIECE_BYTES: usize = 128 << 10;

/// How times are written: as RFC 3339 text by default, or as a count of some unit since 1970.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Epoch(Option<i64>);

impl FromStr for Epoch {
    type Err = Error;

    fn from_str(unit: &str) -> Result<Self> {
        match unit {
            "" | "rfc3339" => Ok(Self(None)),
            "n" => Ok(Self(Some(1))),
            "us" => Ok(Self(Some(1_000))),
            _ => unit_nanos(unit)
                .map(|nanos| Self(Some(nanos)))
                .ok_or_else(|| invalid(format!("unknown epoch {unit:?}"))),
        }
    }
}

pub(crate) struct Json {
    layout: Layout,
    epoch: Epoch,
    text: Vec<u8>,
    /// The series being written, once there is one.
    current: Option<Key>,
}

fn put(text: &mut Vec<u8>, value: &(impl Serialize + ?Sized)) {
    serde_json::to_writer(text, value).expect("strings and numbers always serialise");
}

impl Json {
    pub fn new(layout: Layout, epoch: Epoch) -> Self {
        Self { layout, epoch, text: Vec::new(), current: None }
    }

    fn begin(&mut self, key: &Key) {
        let Self { layout, text, .. } = self;
        text.extend(if self.current.replace(key.clone()).is_some() {
            &b"]},{"[..]
        } else {
            b",\"series\":[{"
        });
        if !key.name.is_empty() {
            text.extend(b"\"name\":");
            put(text, &key.name);
            text.push(b',');
        }
        for (index, (tag, value)) in layout.tags.iter().zip(&key.tags).enumerate() {
            text.extend(if index == 0 { &b"\"tags\":{"[..] } else { b"," });
            put(text, tag);
            text.push(b':');
            put(text, value);
        }
        text.extend(if key.tags.is_empty() { &b"\"columns\":"[..] } else { b"},\"columns\":" });
        put(
            text,
            &layout.time.iter().chain(layout.columns.iter().map(|column| &column.name)).collect::<Vec<_>>(),
        );
        text.extend(b",\"values\":[");
    }

    fn time(&mut self, time: i64) {
        if let Some(unit) = self.epoch.0 {
            return put(&mut self.text, &(time / unit));
        }
        let local = self.layout.zone.unwrap_or(Tz::UTC).timestamp_nanos(time);
        _ = write!(self.text, "\"{:?}", local.naive_local());
        while time % 1_000_000_000 != 0 && self.text.ends_with(b"0") {
            self.text.pop();
        }
        _ = match local.offset().fix().local_minus_utc() {
            0 => write!(self.text, "Z\""),
            _ => write!(self.text, "{}\"", local.format("%:z")),
        };
    }
}

impl Encoder for Json {
    type Piece = Vec<u8>;

    fn push(&mut self, series: &Series) -> Result<bool> {
        if self.current.as_ref() == Some(&series.key) {
            self.text.push(b',')
        } else {
            self.begin(&series.key)
        }
        for (time, values) in series.rows() {
            self.text.push(b'[');
            if self.layout.time.is_some() {
                self.time(time);
                self.text.push(b',');
            }
            for value in values {
                match value {
                    Value::Null => self.text.extend(b"null"),
                    Value::Float(float) => put(&mut self.text, float),
                    Value::Integer(integer) => put(&mut self.text, integer),
                    Value::Unsigned(unsigned) => put(&mut self.text, unsigned),
                    Value::Boolean(flag) => put(&mut self.text, flag),
                    Value::Text(text) => put(&mut self.text, text),
                }
                self.text.push(b',');
            }
            self.text.pop();
            self.text.extend(b"],");
        }
        self.text.pop();
        Ok(self.text.len() >= PIECE_BYTES)
    }

    fn piece(&mut self, is_last: bool) -> Result<Vec<u8>> {
        if is_last && self.current.is_some() {
            self.text.extend(b"]}]");
        }
        Ok(std::mem::take(&mut self.text))
    }
}
