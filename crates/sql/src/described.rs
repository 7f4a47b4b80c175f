//! The types with which this node has described each prepared statement's result.
//!
//! A parameter's value can change a result's type. A pooler runs a statement on connections that gave no description, at
//! any node, and nothing in its messages says which types the client expects. So such a run asks every node.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use windlass_base::HashMap;

use crate::{Ask, Engine, Report, Result, Source};

/// Of each of the two generations. A statement is forgotten once it has gone unused for a whole one.
const GENERATION_BYTES: usize = 512 << 10;
const DESCRIPTION_OVERHEAD_BYTES: usize = 128;

/// Each lists a result's types, by the numbers that its protocol has for them.
pub type Descriptions = BTreeSet<Vec<u32>>;

#[derive(Default)]
pub(crate) struct Described(Mutex<Generations>);

#[derive(Default)]
struct Generations {
    newer: HashMap<u64, Descriptions>,
    newer_bytes: usize,
    older: HashMap<u64, Descriptions>,
}

impl Described {
    pub fn of(&self, statement: u64) -> Descriptions {
        let held = self.0.lock();
        held.newer.get(&statement).or(held.older.get(&statement)).cloned().unwrap_or_default()
    }

    fn add(&self, statement: u64, descriptions: impl IntoIterator<Item = Vec<u32>>) {
        let held = &mut *self.0.lock();
        for types in descriptions.into_iter().chain(held.older.remove(&statement).into_iter().flatten()) {
            let bytes = DESCRIPTION_OVERHEAD_BYTES + size_of_val(&types[..]);
            held.newer_bytes +=
                if held.newer.entry(statement).or_default().insert(types) { bytes } else { 0 };
        }
        if held.newer_bytes > GENERATION_BYTES {
            (held.older, held.newer_bytes) = (std::mem::take(&mut held.newer), 0);
        }
    }
}

impl Engine {
    /// `statement` is a hash of its token, database, text and parameters' types, which all nodes compute alike.
    pub fn note_description(&self, statement: u64, types: Vec<u32>) {
        self.shared.described.add(statement, [types]);
    }

    /// All that the nodes which answer know of. This node then knows them too, so they outlast a restart of the others.
    pub async fn descriptions(
        &self,
        source: &dyn Source,
        database: &str,
        statement: u64,
    ) -> Result<Descriptions> {
        let replies =
            source.enter(database).await?.ask_every_node(Ask::Descriptions { statement }.encode()).await;
        self.shared.described.add(statement, Report::of_all(replies).descriptions);
        Ok(self.shared.described.of(statement))
    }
}

#[test]
fn a_statement_in_use_keeps_all_its_descriptions_and_others_go() {
    let described = Described::default();
    described.add(0, [vec![701], vec![1700]]);
    for other in 1..100_000 {
        described.add(other, [vec![20]]);
        described.add(0, []);
    }
    assert_eq!([0, 1, 99_999].map(|it| described.of(it).len()), [2, 0, 1]);
}
