//! The stranded rows that the primary's statements would have erased, had they found them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use regex::Regex;
use windlass_base::{DatabaseId, TableId};
use windlass_catalog::{Happened, Happening, Scope, SeriesTest, SeriesText, Sought, SoughtRows, goes_with};
use windlass_log::Log;

use super::pending::Pending;
use crate::{Result, refused};

/// In the order of the log.
pub(super) enum Step {
    Sought(Sought),
    Happened(Happened),
}

/// Takes them out of `pending`, whose tables still have their names of the old site.
pub(super) async fn apply(
    steps: &[Step],
    log: &Log,
    (database, id): (&str, DatabaseId),
    pending: &mut Pending,
) -> Result<()> {
    let steps = &concerning(steps, database, id);
    if steps.iter().any(|it| matches!(it, Step::Sought(Sought::Untold(_)))) {
        return Err(refused("the primary has deleted from that database by a very long condition"));
    }
    let mut patterns = Patterns::default();
    for table in pending.table_names() {
        let (mut statements, last_name) = follow(steps, &table);
        for (of, nonce) in taken_back(steps).into_iter().filter(|_| last_name.is_some()) {
            if statements.iter().any(|it| it.0.nonce == Some(nonce))
                && log.table_by_id(id, of).await?.is_some_and(|it| Some(&*it.name) == last_name)
            {
                statements.retain(|it| it.0.nonce != Some(nonce));
            }
        }
        for (SoughtRows { times: (first, last), series, .. }, name) in statements {
            patterns.compile(series)?;
            pending.remove(&table, *first..=*last, |tags| patterns.holds(series, name, tags));
        }
    }
    Ok(())
}

/// Those about a database or its tables, under whichever name it had then.
fn concerning<'a>(steps: &'a [Step], present_name: &'a str, id: DatabaseId) -> Vec<&'a Step> {
    let name_in = |step: &'a Step| match step {
        Step::Happened(Happened {
            scope,
            what: Happening::Dropped { name, .. } | Happening::Undropped { name },
            ..
        }) => (*scope == Scope::Database(id)).then_some(&**name),
        _ => None,
    };
    let mut name = steps.iter().find_map(name_in).unwrap_or(present_name);
    let concerns_it = |step: &&'a Step| {
        name = name_in(step).unwrap_or(name);
        match step {
            Step::Sought(Sought::Rows(it)) => {
                it.database == name || it.with_policies && goes_with(name, &it.database)
            }
            Step::Sought(Sought::Untold(of) | Sought::Database(of)) => goes_with(name, of),
            Step::Happened(it) => it.scope.database() == Some(id),
        }
    };
    steps.iter().filter(concerns_it).collect()
}

/// The statements, each with the name that a table had then. And its name now, unless it is dropped.
fn follow<'a>(steps: &[&'a Step], table: &'a str) -> (Vec<(&'a SoughtRows, &'a str)>, Option<&'a str>) {
    let (mut statements, mut place, mut dropped) = (Vec::new(), Ok(table), BTreeSet::new());
    for step in steps {
        match step {
            Step::Sought(Sought::Rows(it)) => statements.extend(place.ok().map(|name| (it, name))),
            Step::Happened(Happened { scope: Scope::Table(_, table), what, .. }) => match what {
                // A second drop makes the first final.
                Happening::Dropped { name, .. } if dropped.insert(table) && place == Ok(name) => {
                    place = Err(table)
                }
                Happening::Undropped { name } if dropped.remove(table) && place == Err(table) => {
                    place = Ok(name)
                }
                _ => {}
            },
            _ => {}
        }
    }
    (statements, place.ok())
}

/// The deletes that no longer count, by their nonces.
fn taken_back(steps: &[&Step]) -> Vec<(TableId, u64)> {
    let mut undeletes = Vec::new();
    for step in steps {
        let Step::Happened(Happened { scope: Scope::Table(_, table), what, .. }) = step else { continue };
        match what {
            Happening::Undeleting { deletes, .. } => undeletes.push((*table, deletes)),
            Happening::UndeleteFailed => {
                undeletes.iter().rposition(|it| it.0 == *table).map(|at| undeletes.remove(at));
            }
            _ => {}
        }
    }
    undeletes
        .into_iter()
        .flat_map(|(table, deletes)| deletes.iter().map(move |it| (table, it.nonce)))
        .collect()
}

#[derive(Default)]
struct Patterns(BTreeMap<Arc<str>, Regex>);

impl Patterns {
    fn compile(&mut self, test: &SeriesTest) -> Result<()> {
        match test {
            SeriesTest::All(tests) | SeriesTest::Any(tests) | SeriesTest::NoneOf(tests) => {
                tests.iter().try_for_each(|it| self.compile(it))?;
            }
            SeriesTest::Matches((_, pattern)) if !self.0.contains_key(&**pattern) => {
                self.0.insert(pattern.as_str().into(), Regex::new(pattern).map_err(refused)?);
            }
            _ => {}
        }
        Ok(())
    }

    fn holds(&self, test: &SeriesTest, table: &str, tags: &BTreeMap<String, String>) -> bool {
        let holds = |it| self.holds(it, table, tags);
        let text = |it| match it {
            &SeriesText::Table => table,
            SeriesText::Tag(name) => tags.get(name).map_or("", String::as_str),
            SeriesText::Literal(text) => text,
        };
        match test {
            SeriesTest::All(tests) => tests.iter().all(holds),
            SeriesTest::Any(tests) => tests.iter().any(holds),
            SeriesTest::NoneOf(tests) => !tests.iter().any(holds),
            SeriesTest::Less((left, right)) => text(left) < text(right),
            SeriesTest::Equal((left, right)) => text(left) == text(right),
            SeriesTest::Matches((of, pattern)) => self.0[&**pattern].is_match(text(of)),
        }
    }
}
