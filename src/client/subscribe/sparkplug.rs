//! Messages of Sparkplug B. Each metric is a field, and the group, the edge node and the device are tags.
//!
//! A birth gives each metric's name and type, and later messages may have only its alias. An alias can mean something
//! else after another birth. So births are forgotten whenever a message may have been missed, and the edge node is asked for them again.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use prost::Message as _;
use serde::{Deserialize, Serialize};
use windlass_base::ColumnKind;

use super::births::BirthsFile;
use super::message::{Link, Message};
use super::reader::Reader;
use super::rows::{Cell, Fields, Table};
use crate::client::write::table::row::Form;

const NAMESPACE: &str = "spBv1.0";
const TAGS: [&str; 3] = ["group_id", "edge_node", "device"];
const REBIRTH: &str = "Node Control/Rebirth";
const BOOLEAN: u32 = 11;
const NANOS_PER_MILLI: i64 = 1_000_000;
/// Between two requests to one edge node for its births.
const REBIRTH_PAUSE: Duration = Duration::from_secs(5);
/// The metric that numbers an edge node's sessions.
const SESSION: &str = "bdSeq";

#[derive(Clone, PartialEq, prost::Message)]
pub struct Payload {
    #[prost(uint64, optional, tag = "1")]
    pub timestamp: Option<u64>,
    #[prost(message, repeated, tag = "2")]
    pub metrics: Vec<Metric>,
    #[prost(uint64, optional, tag = "3")]
    pub seq: Option<u64>,
    #[prost(bytes, optional, tag = "5")]
    pub body: Option<Vec<u8>>,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Metric {
    #[prost(string, optional, tag = "1")]
    pub name: Option<String>,
    #[prost(uint64, optional, tag = "2")]
    pub alias: Option<u64>,
    #[prost(uint64, optional, tag = "3")]
    pub timestamp: Option<u64>,
    #[prost(uint32, optional, tag = "4")]
    pub datatype: Option<u32>,
    #[prost(bool, tag = "6")]
    pub is_transient: bool,
    #[prost(bool, tag = "7")]
    pub is_null: bool,
    #[prost(oneof = "Value", tags = "10, 11, 12, 13, 14, 15, 18")]
    pub value: Option<Value>,
}

#[derive(Clone, PartialEq, prost::Oneof)]
pub enum Value {
    #[prost(uint32, tag = "10")]
    Int(u32),
    #[prost(uint64, tag = "11")]
    Long(u64),
    #[prost(float, tag = "12")]
    Float(f32),
    #[prost(double, tag = "13")]
    Double(f64),
    #[prost(bool, tag = "14")]
    Boolean(bool),
    #[prost(string, tag = "15")]
    Text(String),
    #[prost(message, tag = "18")]
    Template(Template),
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Template {
    #[prost(message, repeated, tag = "2")]
    pub metrics: Vec<Metric>,
    #[prost(bool, tag = "5")]
    pub is_definition: bool,
}

pub struct Sparkplug {
    table: Table,
    /// By `GROUP/NAME`.
    nodes: HashMap<String, EdgeNode>,
    file: Option<BirthsFile>,
    /// [`Link::losses`], as of the last message.
    losses: u64,
    /// The same, as of the last requests.
    asked_for_losses: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct EdgeNode {
    /// The number that its next message must have.
    expected: Option<u8>,
    /// The timestamp of its last, and the connection to the broker that this came by.
    sent: Option<u64>,
    #[serde(skip)]
    connection: u64,
    /// The broker would have kept each of its messages since its birth, that one included.
    is_queued: bool,
    /// By device. The node's own has no name.
    births: HashMap<String, Birth>,
    /// The [`SESSION`] of its birth.
    #[serde(default)]
    session: Option<u8>,
    /// A message may have been missed since its birth, so some metric's last value may be out of date.
    #[serde(default)]
    owes_birth: bool,
    /// It has yet to be asked for that, since it last showed that it owes it.
    #[serde(default)]
    is_to_be_asked: bool,
    /// When it was last asked, and by which connection.
    #[serde(skip)]
    asked: Option<(Instant, u64)>,
}

impl EdgeNode {
    /// Whether no message is missing between its last and this one.
    ///
    /// The numbers repeat after 256, so after a reconnection they prove that only if the broker has kept all, and this is
    /// no older one that comes again.
    fn goes_on_with(&self, message: &Message, payload: &Payload) -> bool {
        let is_kept = self.is_queued && self.sent.is_some_and(|it| Some(it) <= payload.timestamp);
        payload.seq.is_some_and(|seq| self.expected == Some(seq as u8))
            && (self.connection == message.link.connection || is_kept)
    }

    /// Notes that some of its messages may be missing.
    fn miss(&mut self) {
        (self.births, self.owes_birth, self.is_to_be_asked) = (HashMap::new(), true, true);
    }

    /// A broker may publish the death of one session after the birth of the next.
    fn die(&mut self, session: Option<u8>) {
        if self.session.zip(session).is_none_or(|(born, dead)| born.wrapping_sub(dead) as i8 <= 0) {
            *self = Self { asked: self.asked, ..Self::default() };
        }
    }

    /// Whether to ask it for its births now. One that is silent must be asked too, since it reports only what changes.
    fn is_due(&mut self, link: Link, now: Instant) -> bool {
        let is_unasked = self.asked.is_none_or(|(_, connection)| connection != link.connection);
        let may_be_unheard = self.owes_birth || !self.is_queued && self.connection != link.connection;
        let is_wanted = self.is_to_be_asked || self.expected.is_some() && may_be_unheard && is_unasked;
        let is_due = is_wanted && self.asked.is_none_or(|(at, _)| now >= at + REBIRTH_PAUSE);
        if is_due {
            (self.is_to_be_asked, self.asked) = (false, Some((now, link.connection)));
        }
        is_due
    }
}

impl Payload {
    fn session(&self) -> Option<u8> {
        match self.metrics.iter().find(|it| it.name.as_deref() == Some(SESSION))?.value {
            Some(Value::Int(number)) => Some(number as u8),
            Some(Value::Long(number)) => Some(number as u8),
            _ => None,
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Birth {
    names: HashMap<u64, String>,
    types: HashMap<String, u32>,
}

/// The reading of one message's metrics.
struct Reading<'a> {
    birth: &'a mut Birth,
    is_birth: bool,
    /// By time and name.
    values: BTreeMap<i64, BTreeMap<String, (String, Form, ColumnKind)>>,
    lacks_birth: bool,
}

impl Sparkplug {
    pub fn new(mut table: Table) -> Self {
        table.known.extend(TAGS.map(|name| (name.into(), ColumnKind::Tag)));
        Self { table, nodes: HashMap::new(), file: None, losses: 0, asked_for_losses: 0 }
    }

    /// With the births that the last stop has left in `file`.
    pub fn resumed(self, file: BirthsFile) -> Result<Self> {
        Ok(Self { nodes: file.read()?, file: Some(file), ..self })
    }

    /// The numbers of an edge node's messages can pass over a birth without a gap, since that sets them back.
    fn note_losses(&mut self, link: Link) {
        if std::mem::replace(&mut self.losses, link.losses) != link.losses {
            self.nodes.values_mut().filter(|node| node.expected.is_some()).for_each(EdgeNode::miss);
        }
    }
}

impl Reader for Sparkplug {
    fn passes_over(&self, topic: &str) -> bool {
        let levels = Vec::from_iter(topic.split('/'));
        matches!(levels[..], [NAMESPACE, "STATE", ..] | ["STATE", _] | [NAMESPACE, _, "NCMD" | "DCMD", ..])
    }

    fn read(&mut self, message: &Message, out: &mut Vec<u8>) -> Result<()> {
        self.note_losses(message.link);
        let (group, kind, name, device) = match Vec::from_iter(message.topic.split('/'))[..] {
            _ if self.passes_over(&message.topic) => return Ok(()),
            [NAMESPACE, group, kind @ ("NBIRTH" | "NDATA" | "NDEATH"), node] => (group, kind, node, ""),
            [NAMESPACE, group, kind @ ("DBIRTH" | "DDATA" | "DDEATH"), node, device] => {
                (group, kind, node, device)
            }
            _ => bail!("its topic is not one of Sparkplug B"),
        };
        let payload = Payload::decode(&message.payload[..]).context("it is not Sparkplug B");
        let node = self.nodes.entry(format!("{group}/{name}")).or_default();
        if kind == "NDEATH" {
            node.die(payload.ok().and_then(|it| it.session()));
            return Ok(());
        }
        let payload = payload.inspect_err(|_| node.miss())?;
        if kind == "NBIRTH" {
            let (session, asked) = (payload.session(), node.asked);
            *node = EdgeNode { is_queued: true, session, asked, ..EdgeNode::default() };
        } else if !node.goes_on_with(message, &payload) {
            node.miss();
        }
        node.expected = payload.seq.map(|seq| (seq as u8).wrapping_add(1));
        (node.sent, node.connection) = (payload.timestamp, message.link.connection);
        node.is_queued &= message.is_queued;
        node.is_to_be_asked |= node.owes_birth;
        let is_birth = kind.ends_with("BIRTH");
        if is_birth || kind == "DDEATH" {
            node.births.remove(device);
        }
        ensure!(payload.body.is_none(), "it is compressed or has a body, which is not taken");
        let birth = node.births.entry(device.into()).or_default();
        let mut reading = Reading { birth, is_birth, values: BTreeMap::new(), lacks_birth: false };
        let sent = payload.timestamp.map_or(Ok(message.arrived), nanos)?;
        let mut outcome = reading.all(&payload.metrics, "", sent);
        let tags = Vec::from_iter(TAGS.into_iter().zip([group, name, device]));
        for (time, values) in &reading.values {
            let mut fields = Fields::default();
            for (name, (text, form, kind)) in values {
                // Another device's metric of this name is converted, or left out by itself.
                if !self.table.known.contains_key(name) {
                    self.table.known.insert(name.clone(), *kind);
                }
                outcome =
                    outcome.and(self.table.add(name, &Cell { text, form: *form, kind: *kind }, &mut fields));
            }
            outcome = outcome.and(self.table.line(&tags, &fields, *time, out));
        }
        node.is_to_be_asked |= reading.lacks_birth;
        outcome
    }

    fn go_on(&mut self, _refused: &[usize]) -> Result<()> {
        self.file.iter_mut().try_for_each(BirthsFile::remove)
    }

    fn requests(&mut self, link: Link, now: Instant) -> Vec<(String, Vec<u8>)> {
        // Messages from before a loss may still wait, and need their births.
        let is_lost = link.losses > self.losses.max(self.asked_for_losses);
        self.asked_for_losses = link.losses;
        let due = self.nodes.iter_mut().filter_map(|(name, node)| {
            node.is_to_be_asked |= is_lost && node.expected.is_some();
            node.is_due(link, now).then(|| name.replacen('/', "/NCMD/", 1))
        });
        due.map(|name| (format!("{NAMESPACE}/{name}"), rebirth())).collect()
    }

    fn stop(&mut self) -> Result<()> {
        if self.asked_for_losses > self.losses {
            self.nodes.clear();
        }
        self.file.iter().try_for_each(|file| file.write(&self.nodes))
    }
}

impl Reading<'_> {
    /// The members of a template are named after it, as `Motor/speed`.
    fn all(&mut self, metrics: &[Metric], prefix: &str, time: i64) -> Result<()> {
        metrics.iter().map(|metric| self.one(metric, prefix, time)).reduce(Result::and).unwrap_or(Ok(()))
    }

    fn one(&mut self, metric: &Metric, prefix: &str, time: i64) -> Result<()> {
        let given = metric.name.as_ref().filter(|it| !it.is_empty()).map(|name| format!("{prefix}{name}"));
        let name = given.or_else(|| self.birth.names.get(&metric.alias?).cloned());
        self.lacks_birth |= name.is_none();
        let name = name.context("it has an alias whose birth was not seen")?;
        if self.is_birth {
            self.birth.names.extend(metric.alias.map(|alias| (alias, name.clone())));
            self.birth.types.extend(metric.datatype.map(|datatype| (name.clone(), datatype)));
        }
        let is_control = ["Node Control/", "Device Control/"].iter().any(|it| name.starts_with(it));
        if metric.is_null || metric.is_transient || is_control || name == SESSION {
            return Ok(());
        }
        let time = metric.timestamp.map_or(Ok(time), nanos)?;
        let datatype = metric.datatype.or_else(|| self.birth.types.get(&name).copied());
        let float = |number: f64| (number.to_string(), Form::Float(number), ColumnKind::Float);
        let value = match &metric.value {
            Some(Value::Template(template)) if template.is_definition => return Ok(()),
            Some(Value::Template(template)) => return self.all(&template.metrics, &format!("{name}/"), time),
            Some(Value::Int(bits)) => self.integer(&name, (*bits).into(), datatype)?,
            Some(Value::Long(bits)) => self.integer(&name, *bits, datatype)?,
            Some(Value::Float(number)) => float((*number).into()),
            Some(Value::Double(number)) => float(*number),
            Some(Value::Boolean(flag)) => (flag.to_string(), Form::Text, ColumnKind::Boolean),
            Some(Value::Text(text)) => (text.clone(), Form::Text, ColumnKind::String),
            None => bail!("{name:.100} is no number, boolean or text"),
        };
        if !matches!(value.1, Form::Float(number) if number.is_nan()) {
            self.values.entry(time).or_default().insert(name, value);
        }
        Ok(())
    }

    /// Signed integers travel as unsigned ones, so only the type tells what the bits mean.
    fn integer(
        &mut self,
        name: &str,
        bits: u64,
        datatype: Option<u32>,
    ) -> Result<(String, Form, ColumnKind)> {
        self.lacks_birth |= datatype.is_none();
        let (text, kind) = match datatype.with_context(|| format!("the birth of {name:.100} was not seen"))? {
            1 => ((bits as i8).to_string(), ColumnKind::Integer),
            2 => ((bits as i16).to_string(), ColumnKind::Integer),
            3 => ((bits as i32).to_string(), ColumnKind::Integer),
            // The second counts the milliseconds since 1970.
            4 | 13 => ((bits as i64).to_string(), ColumnKind::Integer),
            5..=7 => (bits.to_string(), ColumnKind::Integer),
            8 => (bits.to_string(), ColumnKind::Unsigned),
            other => bail!("{name:.100} has an integer, but the type {other}"),
        };
        Ok((text, Form::Exact, kind))
    }
}

fn nanos(millis: u64) -> Result<i64> {
    let nanos = i64::try_from(millis).ok().and_then(|it| it.checked_mul(NANOS_PER_MILLI));
    nanos.with_context(|| format!("{millis} is no time in milliseconds"))
}

fn rebirth() -> Vec<u8> {
    let (name, value) = (Some(REBIRTH.into()), Some(Value::Boolean(true)));
    let timestamp = Some(chrono::Utc::now().timestamp_millis() as u64);
    let metric = Metric { name, timestamp, datatype: Some(BOOLEAN), value, ..Metric::default() };
    Payload { timestamp, metrics: vec![metric], ..Payload::default() }.encode_to_vec()
}
