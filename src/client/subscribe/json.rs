//! Messages that are flat JSON objects, or arrays of them.

use std::borrow::Cow;
use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use chrono::TimeZone;
use chrono_tz::Tz;
use serde_json::value::RawValue;
use windlass_base::ColumnKind;
use windlass_line::{BYTE_ORDER_MARK, Precision};

use super::broker::Message;
use super::reader::Reader;
use super::recent::Recent;
use super::rows::{Cell, Fields, Table};
use crate::client::write::table::row::Form;
use crate::client::write::table::time::{self, DateOrder, Written};

const TIME: &str = "time";
/// The tag that has a message's topic, unless the message has a key of this name.
const TOPIC: &str = "topic";

#[derive(Clone, Default, PartialEq, clap::Args)]
#[command(next_help_heading = "JSON")]
#[group(id = "json_options")]
pub struct Options {
    /// The key of a row's time [default: time, or when the message arrived if it has none]
    #[arg(long, value_name = "KEY")]
    time: Option<String>,

    /// The keys that say which device a row is of [default: the table's tags, or else the topic as `topic`]
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    tags: Vec<String>,

    /// Tags from the topic's levels, such as _/site/device. A level called _ is passed over
    #[arg(long, value_name = "PATTERN", value_delimiter = '/')]
    topic_tags: Vec<String>,

    /// Keys that are saved as integers. Numbers are floats unless the table has them as something else
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    integers: Vec<String>,

    /// Keys that are saved as text, whatever they hold
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    strings: Vec<String>,

    /// The zone of times that give none, such as Europe/Oslo [default: UTC]
    #[arg(long)]
    zone: Option<Tz>,
}

impl Options {
    pub fn is_unused(&self) -> bool {
        *self == Self::default()
    }
}

pub struct Json {
    options: Options,
    table: Table,
    /// A date counts only if it is the same with the day first and with the month first.
    times: [time::Reader; 2],
    /// The time of the last row that had none.
    last_stamp: i64,
    /// While nothing but the topic tells devices apart, and nobody has said that this is enough.
    recent: Option<Recent>,
}

impl Json {
    pub fn new(options: Options, mut table: Table, precision: Precision) -> Result<Self> {
        let tags = options.tags.iter().chain(options.topic_tags.iter().filter(|it| *it != "_"));
        let named = tags
            .map(|name| (name, ColumnKind::Tag))
            .chain(options.integers.iter().map(|name| (name, ColumnKind::Integer)))
            .chain(options.strings.iter().map(|name| (name, ColumnKind::String)));
        for (name, kind) in named {
            let other = table.known.insert(name.trim().into(), kind).filter(|other| *other != kind);
            ensure!(other.is_none(), "{name} is of another kind in the table, or in another option");
        }
        if table.known.values().all(|kind| *kind != ColumnKind::Tag) {
            table.known.entry(TOPIC.into()).or_insert(ColumnKind::Tag);
        }
        let has_own_tags = table.known.iter().any(|(name, kind)| *kind == ColumnKind::Tag && name != TOPIC);
        let recent = (!has_own_tags && options.tags.is_empty()).then(Recent::default);
        let times = [DateOrder::Dmy, DateOrder::Mdy].map(|order| time::Reader::new(order, precision));
        Ok(Self { options, table, times, last_stamp: i64::MIN, recent })
    }

    fn row(&mut self, object: &str, message: &Message, out: &mut Vec<u8>) -> Result<()> {
        let object: BTreeMap<String, &RawValue> =
            serde_json::from_str(object).context("it is not a JSON object")?;
        let (mut tags, mut fields, mut time) = (BTreeMap::new(), Fields::default(), None);
        let is_tag = |name: &str| self.table.known.get(name) == Some(&ColumnKind::Tag);
        if is_tag(TOPIC) {
            tags.insert(TOPIC, Cow::from(&message.topic));
        }
        for (name, value) in &object {
            let Some((text, form, kind)) = plain(value).with_context(|| format!("{name:.100}"))? else {
                continue;
            };
            if name == self.options.time.as_deref().unwrap_or(TIME) {
                time = Some(text);
            } else if is_tag(name) {
                tags.insert(name, text);
            } else {
                self.table.add(name, &Cell { text: &text, form, kind }, &mut fields)?;
            }
        }
        let mut levels = message.topic.split('/');
        for name in &self.options.topic_tags {
            let level = levels.next().context("its topic has fewer levels than --topic-tags")?;
            let other = (name != "_").then(|| tags.insert(name.trim(), level.into())).flatten();
            ensure!(
                other.is_none_or(|it| it == level) || name == TOPIC,
                "its {name} is not that of its topic"
            );
        }
        ensure!(tags.values().any(|it| !it.is_empty()), "it has none of the tags that tell devices apart");
        let time = match (time, &self.options.time) {
            (Some(text), _) => instant(&mut self.times, self.options.zone, &text)?,
            (None, Some(key)) => bail!("it has no time in {key}"),
            // Each has its own, so that none overwrites another.
            (None, None) => {
                self.last_stamp = message.arrived.max(self.last_stamp + 1);
                self.last_stamp
            }
        };
        if let Some(recent) = &mut self.recent {
            let values = object.iter().map(|(name, value)| ((&tags, time, name), value.get()));
            ensure!(
                recent.admits(values),
                "it would overwrite another row of its topic and time: name the --tags"
            );
        }
        let tags = Vec::from_iter(tags.iter().map(|(name, value)| (*name, &**value)));
        self.table.line(&tags, &fields, time, out)
    }
}

impl Reader for Json {
    fn read(&mut self, message: &Message, out: &mut Vec<u8>) -> Result<()> {
        let payload = message.payload.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&message.payload);
        match str::from_utf8(payload).context("it is not UTF-8")?.trim() {
            // This is how a retained message is cleared.
            "" => Ok(()),
            array if array.starts_with('[') => {
                let objects: Vec<&RawValue> = serde_json::from_str(array).context("it is not JSON")?;
                let outcomes = objects.iter().map(|object| self.row(object.get(), message, out));
                outcomes.reduce(Result::and).unwrap_or(Ok(()))
            }
            object => self.row(object, message, out),
        }
    }
}

/// A value's text, and the kind of a new column for it. Numbers keep their digits.
fn plain(value: &RawValue) -> Result<Option<(Cow<'_, str>, Form, ColumnKind)>> {
    let text = value.get();
    Ok(Some(match text.as_bytes() {
        b"null" => return Ok(None),
        b"true" | b"false" => (text.into(), Form::Text, ColumnKind::Boolean),
        [b'"', ..] => (serde_json::from_str::<String>(text)?.into(), Form::Text, ColumnKind::String),
        [b'{' | b'[', ..] => bail!("it holds an object or an array, and only flat objects are taken"),
        _ => (text.into(), Form::Exact, ColumnKind::Float),
    }))
}

fn instant(readers: &mut [time::Reader; 2], zone: Option<Tz>, text: &str) -> Result<i64> {
    let [one, other] = readers.each_mut().map(|reader| reader.read(text.trim()));
    match one.filter(|_| one == other) {
        Some(Written::Instant(nanos)) => Ok(nanos),
        Some(Written::Local(local)) => {
            let instant = zone.unwrap_or(Tz::UTC).from_local_datetime(&local).single();
            let instant =
                instant.with_context(|| format!("clocks repeat or skip {text:.100}: send an offset"))?;
            instant.timestamp_nanos_opt().context("its time is out of range")
        }
        None => {
            bail!("{text:.100} is no time: send one like 2025-03-01T14:30:00Z, or a number and --precision")
        }
    }
}
