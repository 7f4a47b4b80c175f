//! The topic filters, and which copy of a message counts.
//!
//! A broker may send a copy for each subscription that matches, and keeps those of earlier runs. So each subscription gets an
//! identifier, made of a hash of all the filters and its place among them.

use anyhow::{Result, bail, ensure};
use rumqttc::v5::mqttbytes::v5::{Filter, RetainForwardRule, Subscribe, SubscribeProperties};
use rumqttc::v5::mqttbytes::{QoS, matches, valid_filter};

/// Of the 28 that an identifier has.
const PLACE_BITS: u32 = 12;
const OF_EARLIER_RUN: &str = "an earlier run with this --client-id subscribed to its topic: take another ID";

pub struct Filters {
    /// Sorted, so that subscribers that share them agree on the first.
    pub paths: Vec<String>,
    /// The identifier of the first.
    first: usize,
    /// A message has come for one of these. Those that waited from before they were made came earlier.
    have_begun: bool,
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
        ensure!(paths.len() <= 1 << PLACE_BITS, "there may be {} topic filters", 1 << PLACE_BITS);
        let mut sum = flate2::Crc::new();
        sum.update(paths.join("\0").as_bytes());
        let first = usize::from((sum.sum() as u16).max(1)) << PLACE_BITS;
        Ok(Self { paths, first, have_begun: false })
    }

    /// One for each filter. Its packet's number is its place, from 1.
    pub fn subscriptions(&self, has_identifiers: bool) -> Result<Vec<Subscribe>> {
        for (at, one) in self.paths.iter().enumerate().filter(|_| !has_identifiers) {
            if let Some(other) = self.paths[..at].iter().find(|it| overlap(unshared(one), unshared(it))) {
                bail!("{other} and {one} overlap, and this broker cannot say which of them a message is for");
            }
        }
        let subscribe = |(at, path): (usize, &String)| {
            let retain_forward_rule = RetainForwardRule::OnNewSubscribe;
            let filter = Filter { retain_forward_rule, ..Filter::new(path, QoS::AtLeastOnce) };
            let id = has_identifiers.then_some(self.first + at);
            let properties = SubscribeProperties { id, user_properties: Vec::new() };
            Subscribe { pkid: at as u16 + 1, ..Subscribe::new(filter, Some(properties)) }
        };
        Ok(self.paths.iter().enumerate().map(subscribe).collect())
    }

    pub fn judge(&mut self, topic: &str, subscriptions: &[usize]) -> Fate {
        let Some(place) = self.paths.iter().position(|it| covers(unshared(it), topic)) else {
            return Fate::SetAside(OF_EARLIER_RUN);
        };
        let is_own = subscriptions.iter().any(|it| (self.first..self.first + self.paths.len()).contains(it));
        self.have_begun |= is_own;
        match is_own {
            true if subscriptions.contains(&(self.first + place)) => Fate::Read,
            true => Fate::PassedOver,
            false if self.have_begun && !subscriptions.is_empty() => Fate::SetAside(OF_EARLIER_RUN),
            false => Fate::Read,
        }
    }
}

pub fn unshared(filter: &str) -> &str {
    filter.strip_prefix("$share/").and_then(|rest| rest.split_once('/')).map_or(filter, |(_, filter)| filter)
}

fn covers(filter: &str, topic: &str) -> bool {
    // Without a first level, the library would pass over topics with `$`, and panic on some that are not ASCII.
    !(topic.starts_with('$') && filter.starts_with(['#', '+']))
        && matches(&format!("/{topic}"), &format!("/{filter}"))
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
fn of_the_copies_of_a_message_only_that_of_its_first_filter_counts() {
    let mut filters = Filters::new(&["a/#", "+/b", "$SYS/b"].map(String::from)).unwrap();
    let [system, second, third] = [0, 1, 2].map(|at| filters.first + at);
    for (topic, subscriptions, fate) in [
        ("a/b", &[][..], Fate::Read),
        ("a/b", &[7], Fate::Read),
        ("a/b", &[second], Fate::Read),
        ("a/b", &[third], Fate::PassedOver),
        ("a/b", &[7, third, second], Fate::Read),
        ("a/c", &[third], Fate::Read),
        ("$SYS/b", &[system], Fate::Read),
        ("a/b", &[7], Fate::SetAside(OF_EARLIER_RUN)),
        ("é", &[], Fate::SetAside(OF_EARLIER_RUN)),
    ] {
        assert_eq!(filters.judge(topic, subscriptions), fate, "{topic} {subscriptions:?}");
    }
    assert!(filters.subscriptions(false).is_err());
    assert!(Filters::new(&["a/+", "a/b/c", "b/#"].map(String::from)).unwrap().subscriptions(false).is_ok());
}
