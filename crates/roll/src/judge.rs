//! Whether one window speaks against a release, and when several make a verdict.
//!
//! The nodes on trial must be worse than both the other nodes and their own past, so neither a busy minute nor a
//! slow machine counts. A bad owner or relay harms the other nodes as well, so the whole fleet is also set against
//! its past, with wider limits. `journal/judging-a-roll.md` has the measurements behind the limits.

use std::collections::BTreeMap;

use crate::{Baseline, Figures, Latencies, Tally, Window};

/// Windows with the same fault that make a verdict. As many clean ones in a row wipe the slate.
const STRIKES: u32 = 3;
/// Windows in a row in which the machines must have been slower, before that excuses a release.
const LASTING: u32 = 8;
/// Requests a second that do not slow a node. The other judges' test requests, which count as clients', are far fewer.
const LIGHT_RATE: f64 = 100.0;
const LEAST_FAILURES: u64 = 3;
const MOST_NAMED: usize = 5;

/// A figure is too high above `times` the usual and `plus` more.
#[derive(Clone, Copy)]
struct Limit {
    times: f64,
    plus: f64,
}

const FAILED_SHARE: Limit = Limit { times: 2.0, plus: 0.01 };
/// Clients' own mistakes come in bursts.
const REFUSED_SHARE: Limit = Limit { times: 1.5, plus: 0.2 };
const CORES: Limit = Limit { times: 2.0, plus: 0.4 };
/// For the median, in seconds. Test requests are the same everywhere, and clients' are not.
const TEST_LATENCY: Limit = Limit { times: 2.0, plus: 0.010 };
const CLIENT_LATENCY: Limit = Limit { times: 3.0, plus: 0.025 };
/// How much more slack the slowest tenth gets than the median, and the fleet against its past.
const TAIL_SLACK: f64 = 15.0;
const FLEET_SLACK: f64 = 2.0;

impl Limit {
    fn is_passed(self, figure: f64, usual: f64) -> bool {
        figure > usual * self.times + self.plus
    }

    fn slackened(self, by: f64) -> Self {
        Self { plus: self.plus * by, ..self }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    Crashes,
    Evictions,
    Errors,
    Answers,
    Latency,
    Cpu,
    /// Requests are too slow, but the machines have slowed as much. That shows neither a bad release nor a sound one.
    Stalls,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Finding {
    pub fault: Fault,
    /// A sentence for the operator.
    pub evidence: String,
}

struct Kind {
    name: &'static str,
    of: fn(&Figures) -> &Tally,
    latency: Limit,
    refusals: Limit,
}

const KINDS: [Kind; 4] = [
    Kind { name: "writes", of: |it| &it.writes, latency: CLIENT_LATENCY, refusals: REFUSED_SHARE },
    Kind { name: "queries", of: |it| &it.queries, latency: CLIENT_LATENCY, refusals: REFUSED_SHARE },
    Kind { name: "test writes", of: |it| &it.test_writes, latency: TEST_LATENCY, refusals: FAILED_SHARE },
    Kind { name: "test queries", of: |it| &it.test_queries, latency: TEST_LATENCY, refusals: FAILED_SHARE },
];

/// What `window` shows against the release that the nodes `on_trial` run.
pub fn judge(window: &Window, on_trial: &[String], before: &Baseline) -> Vec<Finding> {
    // A release may slow its own pings, so those of the others are taken while there are any.
    let pings = [false, true].into_iter().find_map(|is_tried| {
        let nodes = window.nodes.iter().filter(|(name, _)| on_trial.contains(name) == is_tried);
        Figures::sum(nodes.map(|node| node.1)).pings.quantile(0.75)
    });
    // A lone node has no steps beside others, in which such a release would have shown.
    let pings = pings.filter(|_| window.nodes.len() > 1);
    let findings = faults(window, on_trial, before, growth(pings, before.fleet.pings.quantile(0.75)));
    if !findings.is_empty() {
        return findings;
    }
    let excused = faults(window, on_trial, before, 1.0).into_iter().take(1);
    Vec::from_iter(excused.map(|it| Finding {
        fault: Fault::Stalls,
        evidence: format!("{}, but the machines are slower too", it.evidence),
    }))
}

fn growth(now: Option<f64>, then: Option<f64>) -> f64 {
    now.zip(then).map_or(1.0, |(now, then)| (now / then).max(1.0))
}

/// What is amiss even on machines that have become `slower` times as slow.
fn faults(window: &Window, on_trial: &[String], before: &Baseline, slower: f64) -> Vec<Finding> {
    let (tried, others): (Vec<_>, Vec<_>) =
        window.nodes.iter().partition(|(name, _)| on_trial.contains(name));
    let busiest_other = highest(others.iter().map(|(_, figures)| figures.cores()));
    // Load is seldom even, so each part of the fleet may also be as it was itself.
    let [trial_before, others_before] =
        [&tried, &others].map(|nodes| Figures::sum(nodes.iter().filter_map(|node| before.nodes.get(node.0))));
    let others_before = before.rest.clone().filter(|_| before.nodes.is_empty()).unwrap_or(others_before);
    let [trial, others] = [tried, others].map(|nodes| Figures::sum(nodes.into_iter().map(|node| node.1)));
    let fleet = Figures::sum([&trial, &others]);
    // With a floor, so that a trickle where there was nothing is no great growth.
    let [load, crowding] = [1.0, LIGHT_RATE].map(|floor| {
        let [rate, rate_before] = [&fleet, &before.fleet].map(|it| it.rate().map(|rate| rate + floor));
        growth(rate, rate_before)
    });
    let drift = crowding * slower;

    let who = some_of(on_trial);
    let mut findings = Vec::new();
    let mut find = |fault, evidence: Option<String>| {
        findings.extend(evidence.map(|evidence| Finding { fault, evidence }))
    };
    for (fault, names, what) in [
        (Fault::Crashes, &window.crashed, "crashed"),
        (Fault::Evictions, &window.evicted, "had to join again"),
    ] {
        let names: Vec<_> = names.iter().filter(|name| on_trial.contains(name)).cloned().collect();
        find(fault, (!names.is_empty()).then(|| format!("{} {what}", some_of(&names))));
    }
    find(Fault::Answers, window.differing.first().cloned());
    find(Fault::Answers, window.changed.first().cloned());
    for Kind { name, of, latency, refusals } in KINDS {
        let [trial, others, own, past] = [&trial, &others, &before.own, &before.fleet].map(of);
        let [trial_before, others_before] = [&trial_before, &others_before].map(of);
        let (here, there) = (format!("{name} at {who}"), format!("{name} at the other nodes"));
        let usual = [others, own, past, trial_before];
        find(Fault::Errors, too_many(&here, "failed", |it| it.failed, trial, &usual, FAILED_SHARE));
        find(Fault::Errors, too_many(&here, "were refused", |it| it.refused, trial, &usual, refusals));
        find(
            Fault::Errors,
            too_many(&there, "failed", |it| it.failed, others, &[past, others_before], FAILED_SHARE),
        );
        let [own, past, trial_before, others_before] =
            [own, past, trial_before, others_before].map(|it| (&it.latencies, drift));
        let usual = [(&others.latencies, 1.0), own, past, trial_before];
        // With no other node left, the past is all there is to go by.
        let limit = if others.requests == 0 { latency.slackened(FLEET_SLACK) } else { latency };
        find(Fault::Latency, too_slow(&here, &trial.latencies, &usual, limit));
        find(
            Fault::Latency,
            too_slow(&there, &others.latencies, &[past, others_before], latency.slackened(FLEET_SLACK)),
        );
    }
    let [owned, owned_before] = &window.owned;
    let what = format!("test queries of the shards of {who}");
    find(
        Fault::Latency,
        too_slow(&what, owned, &[(owned_before, drift)], TEST_LATENCY.slackened(FLEET_SLACK)),
    );

    let past = [&before.own, &before.fleet].map(|it| it.cores().map(|cores| cores * load));
    let cores = trial.cores().zip(highest(past.into_iter().chain([busiest_other])));
    let excess = cores.filter(|&(cores, usual)| CORES.is_passed(cores, usual));
    find(
        Fault::Cpu,
        excess.map(|(cores, usual)| format!("{who} kept {cores:.2} cores busy, where {usual:.2} is usual")),
    );
    findings
}

fn highest(figures: impl IntoIterator<Item = Option<f64>>) -> Option<f64> {
    figures.into_iter().flatten().reduce(f64::max)
}

fn too_many(
    what: &str,
    verb: &str,
    count: fn(&Tally) -> u64,
    now: &Tally,
    usual: &[&Tally],
    limit: Limit,
) -> Option<String> {
    let share = |tally: &Tally| count(tally) as f64 / tally.requests.max(1) as f64;
    let usual = usual.iter().map(|tally| share(tally)).fold(0.0, f64::max);
    (count(now) >= LEAST_FAILURES && limit.is_passed(share(now), usual)).then(|| {
        format!("{} of {} {what} {verb}, where {:.1}% is usual", count(now), now.requests, usual * 100.0)
    })
}

/// Each of the `usual` latencies comes with the factor by which it would have grown without any new release.
fn too_slow(what: &str, now: &Latencies, usual: &[(&Latencies, f64)], limit: Limit) -> Option<String> {
    [(0.5, "half", limit), (0.9, "a tenth", limit.slackened(TAIL_SLACK))].into_iter().find_map(
        |(share, part, limit)| {
            let usual = highest(usual.iter().map(|(usual, drift)| Some(usual.quantile(share)? * drift)))?;
            let now = now.quantile(share).filter(|&now| limit.is_passed(now, usual))?;
            Some(format!(
                "{part} of the {what} took {:.0} ms or more, where {:.1} ms is usual",
                now * 1e3,
                usual * 1e3
            ))
        },
    )
}

/// The first few names, for a sentence.
pub(crate) fn some_of(names: &[String]) -> String {
    match names.split_at_checked(MOST_NAMED) {
        Some((named, rest)) if !rest.is_empty() => format!("{} and {} more", named.join(", "), rest.len()),
        _ => names.join(", "),
    }
}

/// The recent findings. Noise seldom repeats itself, and a bad release does.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Strikes {
    counts: BTreeMap<Fault, u32>,
    clean: u32,
    stalled: u32,
}

impl Strikes {
    /// Takes in one window's findings, and returns those that now make a verdict.
    pub fn count(&mut self, findings: &[Finding]) -> Vec<Finding> {
        let stalls = matches!(findings, [Finding { fault: Fault::Stalls, .. }]);
        self.stalled = if stalls { self.stalled.saturating_add(1) } else { 0 };
        if (1..LASTING).contains(&self.stalled) {
            return Vec::new();
        }
        let findings = if stalls { &[] } else { findings };
        self.clean = if findings.is_empty() { self.clean.saturating_add(1) } else { 0 };
        if self.clean >= STRIKES {
            self.counts.clear();
        }
        let mut faults: Vec<_> = findings.iter().map(|finding| finding.fault).collect();
        faults.sort();
        faults.dedup();
        faults.into_iter().for_each(|fault| *self.counts.entry(fault).or_default() += 1);
        let proven = |it: &&Finding| it.fault == Fault::Crashes || self.counts[&it.fault] >= STRIKES;
        findings.iter().filter(proven).cloned().collect()
    }

    /// The latest windows in a row that had no finding, or none while an earlier finding still counts.
    pub fn clean_windows(&self) -> u32 {
        if self.counts.is_empty() { self.clean } else { 0 }
    }
}
