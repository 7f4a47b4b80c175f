//! The topic filters, and which copy of a message counts.
//!
//! A broker may send a copy for each subscription that matches, one after the other, and keeps those of earlier runs. So each
//! subscription has an identifier. A copy is passed over only once another has come, since a broker can lose a subscription.

use anyhow::{Result, bail, ensure};
use rumqttc::v5::mqttbytes::v5::{Filter, RetainForwardRule, Subscribe, SubscribeProperties};
use rumqttc::v5::mqttbytes::{QoS, matches, valid_filter};

/// An identifier has 28 bits, and is not 0.
const IDENTIFIERS: u32 = (1 << 28) - 1;
const OF_EARLIER_RUN: &str = "an earlier run with this --client-id subscribed to its topic: take another ID";

pub struct Filters {
    pub paths: Vec<String>,
    /// A hash of the last message, and the subscriptions that have had their copies of it.
    last: (u64, Vec<usize>),
}

/// What becomes of a message before it is read.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    Read,
    /// Another copy of it counts.
    PassedOver,
    SetAside(&'static str),
}

impl Filters {
    pub fn new(paths: &[String]) -> Result<Self> {
        if let Some(filter) = paths.iter().find(|filter| !valid_filter(filter)) {
            bail!("{filter:?} is no topic filter: + stands for one whole level, and # for the last ones");
        }
        let mut paths = paths.to_vec();
        paths.sort_unstable();
        paths.dedup();
        ensure!(paths.len() < u16::MAX.into(), "there are too many topic filters");
        let filters = Self { paths, last: Default::default() };
        if let Some((one, other)) =
            filters.overlaps().find(|it| [it.0, it.1].iter().any(|it| unshared(it) != *it))
        {
            bail!("{one} and {other} overlap, so two subscribers could each save a copy of one message");
        }
        Ok(filters)
    }

    /// The pairs that some topic matches both of.
    pub fn overlaps(&self) -> impl Iterator<Item = (&String, &String)> {
        let pairs = self
            .paths
            .iter()
            .enumerate()
            .flat_map(|(at, one)| self.paths[..at].iter().map(move |it| (it, one)));
        pairs.filter(|(one, other)| overlap(unshared(one), unshared(other)))
    }

    /// One for each filter. Its packet's number is its place, from 1.
    pub fn subscriptions(&self, has_identifiers: bool) -> Result<Vec<Subscribe>> {
        if !has_identifiers && let Some((one, other)) = self.overlaps().next() {
            bail!("{one} and {other} overlap, and this broker cannot say which of them a message is for");
        }
        let subscribe = |(at, path): (usize, &String)| {
            let (retain_forward_rule, mut sum) = (RetainForwardRule::OnNewSubscribe, flate2::Crc::new());
            let filter = Filter { retain_forward_rule, ..Filter::new(path, QoS::AtLeastOnce) };
            // It is the same in every run.
            sum.update(path.as_bytes());
            let id = has_identifiers.then_some((sum.sum() % IDENTIFIERS + 1) as usize);
            let properties = SubscribeProperties { id, user_properties: Vec::new() };
            Subscribe { pkid: at as u16 + 1, ..Subscribe::new(filter, Some(properties)) }
        };
        Ok(self.paths.iter().enumerate().map(subscribe).collect())
    }

    /// `hash` is equal for the copies of a message.
    pub fn judge(&mut self, topic: &str, hash: u64, subscriptions: Vec<usize>) -> Fate {
        let (last, served) = &mut self.last;
        let are_others = !served.is_empty()
            && !subscriptions.is_empty()
            && subscriptions.iter().all(|it| !served.contains(it));
        if hash == *last && are_others {
            served.extend(subscriptions);
            return Fate::PassedOver;
        }
        self.last = (hash, subscriptions);
        match self.paths.iter().any(|it| covers(unshared(it), topic)) {
            true => Fate::Read,
            false => Fate::SetAside(OF_EARLIER_RUN),
        }
    }
}

pub fn unshared(filter: &str) -> &str {
    filter.strip_prefix("$share/").and_then(|rest| rest.split_once('/')).map_or(filter, |(_, filter)| filter)
}

fn covers(filter: &str, topic: &str) -> bool {
    // Without a first level, the library would pass over topics with `$`, and panic on some that are not ASCII.
    matches(&format!("/{topic}"), &format!("/{filter}"))
}

fn overlap(one: &str, other: &str) -> bool {
    let (mut one, mut other) = (one.split('/'), other.split('/'));
    loop {
        match (one.next(), other.next()) {
            (Some("#"), _) | (_, Some("#")) | (None, None) => return true,
            (Some(a), Some(b)) if a == b || a == "+" || b == "+" => {}
            _ => return false,
        }
    }
}

#[test]
fn each_message_is_read_once_whichever_of_its_copies_come() {
    let new = |paths: &[&str]| Filters::new(&Vec::from_iter(paths.iter().map(|it| it.to_string())));
    let mut filters = new(&["a/#", "+/b"]).unwrap();
    let messages: [(u64, &[&[usize]]); 7] = [
        (1, &[&[1], &[2]]),
        (1, &[&[2], &[1], &[7]]),
        (1, &[&[2]]),
        (1, &[&[1], &[2]]),
        (2, &[&[1, 2]]),
        (2, &[&[]]),
        (2, &[&[]]),
    ];
    let copies = messages.iter().flat_map(|(hash, copies)| copies.iter().map(move |it| (*hash, it.to_vec())));
    let fates = copies.map(|(hash, subscriptions)| filters.judge("a/b", hash, subscriptions));
    assert_eq!(fates.filter(|it| *it == Fate::Read).count(), messages.len());
    assert_eq!(filters.judge("é", 3, Vec::new()), Fate::SetAside(OF_EARLIER_RUN));
    assert!(filters.subscriptions(false).is_err() && new(&["$share/g/a/#", "+/b"]).is_err());
    assert!(new(&["a/+", "a/b/c", "$share/g/b/#"]).unwrap().subscriptions(false).is_ok());
}
