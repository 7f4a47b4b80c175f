//! Log entries. The first byte picks the state that an entry meets; one that applies must leave a state that
//! can be checkpointed.
#![no_main]

use windlass_catalog::checkpoint::{Root, Sections};
use windlass_catalog::records::describe;
use windlass_catalog::{Entry, Records, SUPPORTED_LEVEL};
use windlass_fuzz::{STEPS, seed};

fn check(input: &[u8]) -> Option<()> {
    let (&step, object) = input.split_first()?;
    let mut model = STEPS.get(usize::from(step))?.0.clone();
    let entry = Entry::decode(object.to_vec().into()).ok()?;
    Records::new(&entry.records).flatten().for_each(|record| drop(describe(&record)));
    let (sequence, previous) = (model.catalog.sequence().next(), model.catalog.hash());
    model.apply(Entry { sequence, previous, ..entry }).ok()?;
    let root = Root::unwritten(model.whole.catalog);
    assert_eq!(Root::decode(&root.encode(), SUPPORTED_LEVEL), Ok(root));
    let mut sections = Sections::default();
    sections.append_entry(&model.entries[0]).unwrap();
    sections.fold(windlass_catalog::SUPPORTED_LEVEL).ok()
}

libfuzzer_sys::fuzz_target!(
    init: seed((0..=u8::MAX).zip(&*STEPS).map(|(step, (_, entry))| [&[step], &entry.object[..]].concat())),
    |input: &[u8]| { check(input); }
);
