//! What a status means, and when a request may fail at all.

use std::collections::HashMap;

use super::points::Fate;
use super::{Breaches, Request};
use crate::event::{Answer, Call, Outcome, Promise, RequestId, Time};
use crate::history::clock;

/// Telegraf gives up after 5 seconds.
const ANSWER_WITHIN: Time = 5_000_000;
/// Telegraf drops a batch whose error holds one of these, even with a 5xx status.
const FATAL_WORDS: [&str; 5] = [
    "partial write",
    "unable to parse",
    "retention policy not found",
    "points beyond retention policy",
    "hinted handoff queue not empty",
];

pub(super) struct Answers {
    pub timely: bool,
    /// Since when nothing unplanned has been going on.
    calm_since: Option<Time>,
    /// Until when each node was unable to answer; the end of time while it still is.
    silenced_until: HashMap<usize, Time>,
    /// The objects that are missing or garbled at present.
    pub spoiled: Vec<String>,
}

pub(super) fn label(answer: &Answer) -> String {
    match answer {
        Answer::Status { code, .. } => code.to_string(),
        Answer::NotSent => "a refused connection".into(),
        Answer::Lost(_) => "nothing".into(),
    }
}

impl Answers {
    pub fn new(timely: bool) -> Self {
        Self { timely, calm_since: None, silenced_until: HashMap::new(), spoiled: Vec::new() }
    }

    pub fn fault(&mut self, silenced: &[usize]) {
        self.calm_since = None;
        self.silenced_until.extend(silenced.iter().map(|&node| (node, Time::MAX)));
    }

    pub fn calm(&mut self, now: Time) {
        self.calm_since = Some(now);
        self.spoiled.clear();
        self.silenced_until.values_mut().for_each(|until| *until = now.min(*until));
    }

    /// Whether all has been calm since two seconds before `time`.
    pub fn was_calm_since(&self, time: Time) -> bool {
        self.calm_since.is_some_and(|since| since + 2_000_000 < time)
    }

    /// Checks a write's answer and returns what it says of the request's good lines.
    pub fn write(
        &self,
        now: Time,
        id: RequestId,
        request: &Request,
        answer: &Answer,
        breaches: &mut Breaches,
    ) -> Fate {
        let call = &request.call;
        let mut breach = |promise, what: &str| {
            breaches.push((
                promise,
                format!("write {id} to node{} at {} {what}: {answer:?}", call.node + 1, clock(call.start)),
            ));
        };
        if self.timely && !self.was_silenced(call) && now - call.start > ANSWER_WITHIN {
            let token = if call.scoped { "a scoped" } else { "the operator's" };
            breach(Promise::P5, &format!("took {} ms with {token} token", (now - call.start) / 1000));
        }
        if self.must_succeed(call) && !matches!(answer, Answer::Status { code: 204 | 400, .. }) {
            breach(Promise::P7, "failed at a ready node");
        }
        let bad: Vec<usize> =
            (1..).zip(&request.lines).filter(|(_, line)| line.bad).map(|(n, _)| n).collect();
        match answer {
            Answer::NotSent => Fate::Refused(Promise::P1),
            Answer::Lost(_) => Fate::Unknown,
            Answer::Status { code: 204, .. } => {
                if !bad.is_empty() {
                    breach(Promise::Status400, "was accepted although it has a bad line");
                }
                Fate::Saved
            }
            Answer::Status { code: 400, bad_lines, .. } if *bad_lines != bad || bad.is_empty() => {
                breach(Promise::Status400, &format!("should list the lines {bad:?}"));
                Fate::Unknown
            }
            Answer::Status { code: 400, .. } if request.all_or_nothing => Fate::Refused(Promise::Status400),
            Answer::Status { code: 400, .. } => Fate::Saved,
            Answer::Status { code: code @ (503 | 504), retry_after, text, .. } => {
                if !retry_after || FATAL_WORDS.iter().any(|words| text.contains(words)) {
                    breach(Promise::P5, "lacks Retry-After, or has words that make Telegraf drop it");
                }
                if *code == 503 { Fate::Refused(Promise::Status503) } else { Fate::Unknown }
            }
            Answer::Status { .. } => {
                breach(Promise::P5, "has none of the four statuses");
                Fate::Unknown
            }
        }
    }

    pub fn read(&self, call: &Call, outcome: &Outcome, breaches: &mut Breaches) {
        let Outcome::Failed(answer) = outcome else { return };
        let what =
            |why| format!("a query to node{} at {} {why}: {answer:?}", call.node + 1, clock(call.start));
        if let Answer::Status { code, text, .. } = answer
            && self.is_explained_by_damage(*code, text)
        {
            return;
        }
        if matches!(answer, Answer::Status { code: ..=501, .. }) {
            breaches.push((Promise::P5, what("did not get a status that says to try again")));
        } else if self.must_succeed(call) {
            breaches.push((Promise::P7, what("failed at a ready node")));
        }
    }

    pub fn is_explained_by_damage(&self, code: u16, text: &str) -> bool {
        code == 500 && self.spoiled.iter().any(|key| text.contains(key))
    }

    pub fn was_silenced(&self, call: &Call) -> bool {
        self.silenced_until.get(&call.node).is_some_and(|&until| call.start < until)
    }

    pub fn must_succeed(&self, call: &Call) -> bool {
        self.timely && call.ready && self.calm_since.is_some_and(|since| since < call.start)
    }
}
