//! No bytes make a decoder panic. Checksums are repaired after each mutation, or nothing would get past them.
//!
//! `MUTATIONS=100000000 cargo test --release -p windlass-catalog mutated` makes a long run of it.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use windlass_base::{ColumnKind, Seal, Sequence, Writer};
use windlass_catalog::checkpoint::{Block, BlockRef, Root};
use windlass_catalog::records::describe;
use windlass_catalog::wire::Wire;
use windlass_catalog::{Change, Entry, Intent, PartState, Records, Refusal, SUPPORTED_LEVEL};

use crate::history::histories;
use crate::model::{CLUSTER, Model, ensure};
use crate::pinned::checkpoint;

/// Runs `attempt` many times, and checks that mutants are both accepted and refused.
fn mutate_many(mut attempt: impl FnMut(&mut StdRng) -> bool) {
    let rounds = std::env::var("MUTATIONS").map_or(20_000, |rounds| rounds.parse().unwrap());
    let mut rng = StdRng::seed_from_u64(rounds as u64);
    let accepted = (0..rounds).filter(|_| attempt(&mut rng)).count();
    assert!(rounds / 100 < accepted && accepted < rounds, "{accepted} of {rounds} were accepted");
}

fn mutate(rng: &mut StdRng, bytes: &[u8]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..rng.random_range(1..=3) {
        let at = rng.random_range(0..=bytes.len());
        let end = bytes.len().min(at + rng.random_range(1..12));
        let with = match rng.random_range(0..6) {
            0 => bytes[rng.random_range(0..=at)..end].to_vec(),
            1 => Vec::new(),
            2 => {
                let mut huge = Vec::new();
                huge.put_varint(u64::MAX >> [0, 32, 48][rng.random_range(0..3)]);
                huge
            }
            3 => vec![rng.random()],
            _ => vec![rng.random_range(0..24)],
        };
        bytes.splice(at..if with.is_empty() { end } else { end.min(at + 1) }, with);
    }
    bytes
}

fn reseal(object: &[u8], change: impl FnOnce(&[u8]) -> Vec<u8>) -> Vec<u8> {
    let (seal, body) = Seal::inspect(object[..4].try_into().unwrap(), object).unwrap();
    seal.wrap(|out| out.extend(change(body)))
}

/// Every state of every history, with the entry that came next.
fn steps() -> Vec<(Model, Entry)> {
    let mut steps = Vec::new();
    for history in histories() {
        let mut model = Model::empty();
        for entry in history.model.entries {
            steps.push((Model { entries: Vec::new(), ..model.clone() }, entry.clone()));
            model.apply(entry).unwrap();
        }
    }
    steps
}

#[test]
fn mutated_entries_are_refused_or_leave_a_usable_state() {
    let steps = steps();
    mutate_many(|rng| {
        let (model, entry) = &steps[rng.random_range(0..steps.len())];
        // Records from another entry meet a state that they were not made for.
        let header = entry.object.len() - entry.records.len() - windlass_base::SEAL_HEADER_BYTES;
        let other = &steps[rng.random_range(0..steps.len())].1.records;
        let object = reseal(&entry.object, |body| match rng.random_range(0..4) {
            0 => mutate(rng, body),
            1 => [body, other].concat(),
            _ => [&body[..header], &mutate(rng, &entry.records)].concat(),
        });
        let Ok(entry) = Entry::decode(object.into()) else { return false };
        Records::new(&entry.records).flatten().for_each(|record| drop(describe(&record)));
        let mut model = model.clone();
        model.apply(entry).is_ok() && {
            let root = Root::unwritten(model.whole.catalog);
            assert_eq!(Root::decode(&root.encode(), SUPPORTED_LEVEL), Ok(root));
            true
        }
    });
}

#[test]
fn mutated_roots_are_refused_or_usable() {
    let roots: Vec<_> = histories().iter().map(|history| checkpoint(&history.model).0).collect();
    mutate_many(|rng| {
        let root = &roots[rng.random_range(0..roots.len())];
        let Ok(root) = Root::decode(&reseal(root, |body| mutate(rng, body)), SUPPORTED_LEVEL) else {
            return false;
        };
        for database in root.catalog.databases() {
            let (table, hash) = (windlass_base::TableId(rng.random_range(0..4)), rng.random());
            let at = database.order().at(table, hash);
            assert!(database.shard_at(at).range.holds(at));
        }
        root.catalog.digest();
        true
    });
}

#[test]
fn mutated_blocks_are_refused_or_readable() {
    let (root, pack) = checkpoint(&histories().pop().unwrap().model);
    let place = Root::decode(&root, SUPPORTED_LEVEL).unwrap().runs[0].blocks[0];
    mutate_many(|rng| {
        let raw_bytes = if rng.random_ratio(1, 20) { rng.random() } else { place.raw_bytes };
        let stored = reseal(&pack, |body| mutate(rng, body));
        let Ok(block) = Block::decode(CLUSTER, &BlockRef { raw_bytes, ..place }, &stored) else {
            return false;
        };
        block.iter().all(|(part, records)| PartState::empty(part).apply([records], Sequence(1)).is_ok())
    });
}

#[test]
fn mutated_intents_are_refused_or_make_entries_that_apply() {
    let (mut steps, histories) = (steps(), histories());
    // Nothing is drafted before a cluster's first entry.
    steps.retain(|(model, _)| model.catalog.sequence() > Sequence(0));
    let changes: Vec<_> = histories.iter().flat_map(|history| &history.changes).collect();
    let refusals: Vec<_> = histories.iter().flat_map(|history| &history.refusals).collect();
    mutate_many(|rng| {
        let refusal = refusals[rng.random_range(0..refusals.len())];
        let _ = Refusal::decode(&mutate(rng, &refusal.encode())).map(|why| why.to_string());
        let mut model = steps[rng.random_range(0..steps.len())].0.clone();
        let mut intents = Vec::new();
        for _ in 0..3 {
            let mut change = || {
                let change = changes[rng.random_range(0..changes.len())];
                Change::decode(&mutate(rng, &change.encode())).unwrap_or(change.clone())
            };
            intents.push(Intent::from(vec![change(), change()]));
        }
        intents.push(ensure("wind", "turbine", &[("last", ColumnKind::Tag)]).into());
        // A refused intent leaves nothing behind, so the granted ones alone make the same entry.
        let (sender, mut again) = (model.catalog.coordinator(), model.clone());
        let verdicts = model.commit_as(sender, intents.clone());
        let granted = intents.into_iter().zip(&verdicts).filter(|(_, verdict)| verdict.is_ok());
        again.commit_as(sender, granted.map(|(intent, _)| intent).collect());
        assert_eq!((model.entries, model.whole), (again.entries, again.whole));
        verdicts[0].is_ok()
    });
}
