//! Messages that are flat JSON objects, or arrays of them.

use std::borrow::Cow;
use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use chrono::TimeZone;
use chrono_tz::Tz;
use serde_json::value::RawValue;
use windlass_base::ColumnKind;
use windlass_line::{BYTE_ORDER_MARK, Precision};

use super::message::Message;
use super::reader::Reader;
use super::recent::{POINTS, Recent};
use super::rows::{Cell, Fields, Table};
use crate::client::write::stamp::Stamp;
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
    stamp: Stamp,
    /// While nothing but the topic tells devices apart, and `--tags` has not said that this is enough.
    recent: Option<Recent>,
}

#[derive(Default)]
struct Row<'a> {
    tags: BTreeMap<&'a str, Cow<'a, str>>,
    fields: Fields,
    /// Those of the fields.
    names: Vec<&'a str>,
}

impl<'a> Row<'a> {
    fn add(&mut self, table: &Table, name: &'a str, cell: &Cell) -> Result<()> {
        table.add(name, cell, &mut self.fields).map(|()| self.names.push(name))
    }

    /// Whether it overwrites no row that may be another device's. If its `topic` is given, a new value is taken for a
    /// correction unless it comes by another topic, or with another device's name.
    fn enter(&self, recent: &mut Recent, time: i64, topic: Option<&str>, offset: usize) -> bool {
        let tags = Vec::from_iter(self.tags.iter().filter(|(_, value)| !value.is_empty()));
        let values = self.names.iter().zip(self.fields.each()).map(|(name, value)| {
            ((&tags, time, name), topic.filter(|_| !may_name_device(name)).map_or(value, str::as_bytes))
        });
        recent.admits(offset, values)
    }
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
        let is_of_topic = |name: &str| name == TOPIC || options.topic_tags.iter().any(|it| it.trim() == name);
        let has_own_tags =
            table.known.iter().any(|(name, kind)| *kind == ColumnKind::Tag && !is_of_topic(name));
        let recent = (!has_own_tags && options.tags.is_empty()).then(Recent::default);
        let times = [DateOrder::Dmy, DateOrder::Mdy].map(|order| time::Reader::new(order, precision));
        Ok(Self { options, table, times, stamp: Stamp::default(), recent })
    }

    pub fn stamped_by(self, stamp: Stamp) -> Self {
        Self { stamp, ..self }
    }

    /// Whether only its memory of recent points stands between two devices on one topic.
    pub fn has_no_named_tags(&self) -> bool {
        self.recent.is_some() && self.options.topic_tags.is_empty()
    }

    /// The columns that it should [recall](Self::recall) besides the time, and of how many of the table's latest rows.
    pub fn to_recall(&self) -> (Vec<String>, usize) {
        let (mut names, fields): (Vec<_>, Vec<_>) =
            self.table.known.iter().partition(|it| *it.1 == ColumnKind::Tag);
        let (tags, rows) = (names.len(), POINTS.div_ceil(fields.len().max(1)));
        names.extend(fields.into_iter().filter(|it| self.has_no_named_tags() || may_name_device(it.0)));
        let rows = if self.recent.is_some() && names.len() > tags { rows } else { 0 };
        (names.into_iter().map(|it| it.0.clone()).collect(), rows)
    }

    /// Takes a row of those columns, as an object whose `time` is in nanoseconds. Gives that time.
    pub fn recall(&mut self, object: &str) -> Result<i64> {
        let object: BTreeMap<String, &RawValue> = serde_json::from_str(object)?;
        let (mut row, mut time) = (Row::default(), 0);
        for (name, value) in &object {
            match (plain(value)?, self.table.known.get(name)) {
                (Some((text, ..)), _) if name == TIME => time = text.parse()?,
                (Some((text, ..)), Some(ColumnKind::Tag)) => drop(row.tags.insert(name, text)),
                (Some((text, form, kind)), Some(_)) => {
                    row.add(&self.table, name, &Cell { text: &text, form, kind })?
                }
                _ => {}
            }
        }
        self.recent.iter_mut().for_each(|recent| _ = row.enter(recent, time, None, 0));
        self.go_on(&[]).map(|()| time)
    }

    fn row(&mut self, object: &str, message: &Message, out: &mut Vec<u8>) -> Result<()> {
        let object: BTreeMap<String, &RawValue> =
            serde_json::from_str(object).context("it is not a JSON object")?;
        let (mut row, mut time) = (Row::default(), None);
        let is_tag = |name: &str| self.table.known.get(name) == Some(&ColumnKind::Tag);
        if is_tag(TOPIC) {
            row.tags.insert(TOPIC, Cow::from(&message.topic));
        }
        for (name, value) in &object {
            let Some((text, form, kind)) = plain(value).with_context(|| format!("{name:.100}"))? else {
                continue;
            };
            if name == self.options.time.as_deref().unwrap_or(TIME) {
                time = Some(text);
            } else if is_tag(name) {
                row.tags.insert(name, text);
            } else {
                row.add(&self.table, name, &Cell { text: &text, form, kind })?;
            }
        }
        let mut levels = message.topic.split('/');
        for name in &self.options.topic_tags {
            let level = levels.next().context("its topic has fewer levels than --topic-tags")?;
            let other = (name != "_").then(|| row.tags.insert(name.trim(), level.into())).flatten();
            ensure!(
                other.is_none_or(|it| it == level) || name == TOPIC,
                "its {name} is not that of its topic"
            );
        }
        ensure!(
            row.tags.values().any(|it| !it.is_empty()),
            "it has none of the tags that tell devices apart"
        );
        let (has_own_time, start) = (time.is_some(), out.len());
        let time = match (time, &self.options.time) {
            (Some(text), _) => instant(&mut self.times, self.options.zone, &text)?,
            (None, Some(key)) => bail!("it has no time in {key}"),
            (None, None) => self.stamp.next(message.arrived),
        };
        let tags = Vec::from_iter(row.tags.iter().map(|(name, value)| (*name, &**value)));
        self.table.line(&tags, &row.fields, time, out)?;
        let topic = Some(&*message.topic).filter(|_| !self.options.topic_tags.is_empty());
        let compared = self.recent.as_mut().filter(|_| has_own_time);
        if compared.is_some_and(|recent| !row.enter(recent, time, topic, start)) {
            out.truncate(start);
            bail!("it would overwrite another row of its topic and time: name the --tags");
        }
        Ok(())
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

    fn go_on(&mut self, refused: &[usize]) -> Result<()> {
        self.recent.iter_mut().for_each(|it| it.settle(refused));
        Ok(())
    }
}

fn may_name_device(key: &str) -> bool {
    ["id", "device", "name", "sensor", "serial"].iter().any(|it| key.eq_ignore_ascii_case(it))
        || ["_id", "Id", "ID"].iter().any(|it| key.ends_with(it))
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
