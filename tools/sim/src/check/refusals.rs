//! Whether exactly the right lines were refused, and left nothing behind.

use super::{Facts, Fate, Sent};
use crate::history::{Line, Read};

pub(super) fn check(facts: &Facts<'_>, reads: &[&Read]) -> Vec<String> {
    let mut violations = Vec::new();
    for sent in &facts.sent {
        let mut rivals = facts.sent.iter().filter(|other| clashes(sent.line, other.line).next().is_some());
        let may_have_expired = facts.expiry.maybe_takes(sent.line.place.time, sent.span.start, sent.span.end);
        let fault = match sent.fate {
            Fate::Refused if may_have_expired => continue,
            Fate::Saved if sent.line.malformed => "204: a malformed line was accepted",
            Fate::Saved if facts.removals.is_empty() && rivals.any(|rival| rival.fate == Fate::Saved) => {
                "204: a column took values of two kinds"
            }
            Fate::Refused if !sent.line.malformed && !rivals.any(|rival| explains(facts, rival, sent)) => {
                "400: a line was refused without cause"
            }
            _ => continue,
        };
        violations.push(format!("{fault}: {}", sent.line));
    }
    // An intent that is delayed past a drop may make the table again, with a line since refused.
    if let Some(last) = reads.last().filter(|_| facts.removals.is_empty()) {
        let wanted = |name: &String| {
            let mut allowed = facts.sent.iter().filter(|sent| may_have_made_columns(sent));
            allowed.any(|sent| sent.line.fields.iter().any(|field| field.name == *name))
        };
        let strays = last.contents.fields.iter().filter(|name| !wanted(name));
        violations.extend(strays.map(|name| format!("400: a refused line left column {name} behind")));
    }
    violations
}

/// The fields to which two lines give different kinds.
fn clashes<'a>(a: &'a Line, b: &'a Line) -> impl Iterator<Item = &'a str> {
    let clashing =
        a.fields.iter().filter(|a| b.fields.iter().any(|b| a.integer != b.integer && a.name == b.name));
    clashing.map(|field| &*field.name)
}

fn may_have_made_columns(sent: &Sent<'_>) -> bool {
    !sent.line.malformed && !matches!(sent.fate, Fate::Refused | Fate::Voided)
}

/// Whether `rival` may have fixed a column's kind at the time that `refused` was judged.
fn explains(facts: &Facts<'_>, rival: &Sent<'_>, refused: &Sent<'_>) -> bool {
    let same_request = rival.span.start == refused.span.start;
    // Where tables are dropped, a line can make its columns and still be refused in the next table.
    let made_columns = may_have_made_columns(rival) || same_request || !facts.removals.is_empty();
    let may_remain = |name| !facts.surely_between(rival, refused.span.start).any(|it| it.takes_column(name));
    made_columns && rival.span.start < refused.span.end && clashes(rival.line, refused.line).any(may_remain)
}
