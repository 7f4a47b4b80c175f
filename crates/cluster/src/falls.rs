//! Which nodes are no good as homes. No I/O.
//!
//! A machine that is too slow for a home's load falls silent under it, and looks sound again as soon as it has lost its
//! shards. If they always came back to it, their writes would fail for as long as it runs.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;
use windlass_catalog::{Catalog, Departure};

use crate::loads::Loads;

/// For this long a node is held to have fallen, crawled or lagged.
pub(crate) const REMEMBERED: Duration = Duration::from_secs(600);

/// What this steward has seen of nodes, by name.
#[derive(Default)]
pub(crate) struct Falls {
    /// The homes that were sidelined or evicted.
    fallen: BTreeMap<String, Record>,
    /// When each last crawled.
    crawled: BTreeMap<String, Instant>,
}

struct Record {
    last: Instant,
    is_repeated: bool,
    is_down: bool,
}

impl Falls {
    pub fn take_from(&mut self, catalog: &Catalog, loads: &Loads, now: Instant) {
        let crawling = catalog.members().filter(|it| loads.finds(it.incarnation, |it| it.crawls));
        self.crawled.extend(crawling.map(|it| (it.name.clone(), now)));
        self.crawled.retain(|_, at| now - *at < REMEMBERED);
        let homes = catalog.home_plan().unwrap_or_default().names;
        let down = catalog
            .roster()
            .filter(|it| it.departure == Some(Departure::Evicted) || catalog.is_sidelined(it.incarnation));
        self.note(&Vec::from_iter(down.map(|it| &it.name).filter(|it| homes.contains(it))), now);
    }

    fn note(&mut self, down: &[&String], now: Instant) {
        self.fallen.retain(|name, record| {
            record.is_down &= down.contains(&name);
            record.is_down || now - record.last < REMEMBERED
        });
        for &name in down {
            if self.fallen.get(name).is_none_or(|it| !it.is_down) {
                let is_repeated = self.fallen.contains_key(name);
                self.fallen.insert(name.clone(), Record { last: now, is_repeated, is_down: true });
            }
        }
    }

    pub fn has_crawled(&self, name: &str) -> bool {
        self.crawled.contains_key(name)
    }

    pub fn is_repeated(&self, name: &str) -> bool {
        self.fallen.get(name).is_some_and(|it| it.is_repeated)
    }
}

#[test]
fn only_a_second_fall_counts_and_only_for_a_while() {
    let (mut falls, name, began) = (Falls::default(), "a".to_owned(), Instant::now());
    let mut at = |seconds, is_down: bool| {
        falls.note(&Vec::from_iter(is_down.then_some(&name)), began + Duration::from_secs(seconds));
        falls.is_repeated(&name)
    };
    assert_eq!([at(0, true), at(5, true), at(10, false)], [false; 3]);
    assert_eq!([at(700, false), at(710, true), at(720, false)], [false; 3]);
    assert_eq!([at(730, true), at(740, false), at(1320, false), at(1340, false)], [true, true, true, false]);
}
