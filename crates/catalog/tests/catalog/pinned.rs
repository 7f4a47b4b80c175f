//! What a release wrote must be written, read and applied the same way for good.
//!
//! `released/VERSION.txt` has a line for each row of the registry, each entry of that release's history
//! with the digest and the parts it led to, a checkpoint, and each change and refusal. If this fails, the
//! code is wrong, not the file: see `crates/catalog/README.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::path::PathBuf;
use std::sync::Arc;

use windlass_catalog::checkpoint::{Block, Root, Run, RunId, Sections, encode_blocks};
use windlass_catalog::records::{Class, TYPES, UNDOING, describe};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Change, Entry, LOWEST_LEVEL, PartState, Records, Refusal, SUPPORTED_LEVEL};

use crate::history::{History, histories};
use crate::model::{CLUSTER, Model};

/// Everything whose bytes are ours alone to decide.
fn render(history: &History) -> String {
    let mut text = String::new();
    for row in TYPES.iter().filter(|row| row.id.level() <= history.level) {
        writeln!(text, "type {} {} {:?}", row.id.0, row.name, row.class).unwrap();
    }
    let mut model = Model::empty();
    for entry in &history.model.entries {
        let before = model.parts.clone();
        model.apply(entry.clone()).unwrap();
        Records::new(&entry.records).for_each(|r| writeln!(text, "# {}", describe(&r.unwrap())).unwrap());
        writeln!(text, "entry {}\ndigest {:016x}", hex::encode(&entry.object), model.catalog.digest())
            .unwrap();
        let changed = model.parts.iter().filter(|&(part, state)| before.get(part) != Some(state));
        for (part, state) in changed.collect::<BTreeMap<_, _>>() {
            let mut records = part.encode();
            state.write_records(part.database, model.catalog.level(), &mut records);
            writeln!(text, "part {}", hex::encode(records)).unwrap();
        }
    }
    history
        .changes
        .iter()
        .for_each(|change| writeln!(text, "change {}", hex::encode(change.encode())).unwrap());
    history.refusals.iter().for_each(|why| writeln!(text, "refusal {}", hex::encode(why.encode())).unwrap());
    text
}

/// A root and its one pack. Only reading a pack is pinned, since a compressor may improve.
pub fn checkpoint(model: &Model) -> (Vec<u8>, Vec<u8>) {
    let (mut sections, mut pack) = (Sections::default(), Vec::new());
    model.entries.iter().for_each(|entry| sections.append_entry(entry).unwrap());
    sections.drop_dead(&model.catalog);
    sections.fold(model.catalog.level()).unwrap();
    let run = Run {
        id: RunId { generation: 2, nonce: 3 },
        blocks: encode_blocks(CLUSTER, &sections, 0, &mut pack),
    };
    let root =
        Root { catalog: Arc::new(model.catalog.clone()), generation: 4, nonce: 5, runs: vec![Arc::new(run)] };
    (root.encode(), pack)
}

/// The file of a release. With `PIN_RELEASE` set to that release, a missing one is written first.
fn released(history: &History) -> String {
    let path = PathBuf::from(format!(
        "{}/tests/catalog/released/{}.txt",
        env!("CARGO_MANIFEST_DIR"),
        history.release
    ));
    if !path.exists() && std::env::var("PIN_RELEASE").is_ok_and(|release| release == history.release) {
        let (root, pack) = checkpoint(&history.model);
        let text = format!("{}root {}\npack {}\n", render(history), hex::encode(root), hex::encode(pack));
        std::fs::write(&path, text).unwrap();
    }
    std::fs::read_to_string(&path).unwrap_or_else(|error| panic!("{}: {error}", path.display()))
}

fn objects<'a>(file: &'a str, kind: &'a str) -> impl Iterator<Item = Vec<u8>> {
    file.lines().filter_map(move |line| hex::decode(line.strip_prefix(kind)?.trim()).ok())
}

fn facts(text: &str) -> Vec<&str> {
    text.lines().filter(|line| !["#", "root", "pack"].iter().any(|kind| line.starts_with(kind))).collect()
}

#[test]
fn released_bytes_flags_and_effects_are_unchanged() {
    for history in histories() {
        let (file, now) = (released(&history), render(&history));
        let (then, now) = (facts(&file), facts(&now));
        then.iter().zip(&now).for_each(|(then, now)| assert_eq!(then, now, "release {}", history.release));
        assert_eq!(then.len(), now.len(), "release {}", history.release);

        let changes: Vec<_> = objects(&file, "change").map(|bytes| Change::decode(&bytes).unwrap()).collect();
        let refusals: Vec<_> =
            objects(&file, "refusal").map(|bytes| Refusal::decode(&bytes).unwrap()).collect();
        assert_eq!((changes, refusals), (history.changes, history.refusals));

        let mut model = Model::empty();
        objects(&file, "entry").for_each(|bytes| model.apply(Entry::decode(bytes.into()).unwrap()).unwrap());
        let (stored, pack) = (objects(&file, "root").next().unwrap(), objects(&file, "pack").next().unwrap());
        let root = Root::decode(&stored, history.level).unwrap();
        assert_eq!((&*root.catalog, root.encode()), (&model.catalog, stored));
        let block = Block::decode(CLUSTER, &root.runs[0].blocks[0], &pack).unwrap();
        for (&part, expected) in &model.parts {
            let mut state = PartState::empty(part);
            state.apply([block.records_of(part)], root.sequence()).unwrap();
            assert_eq!(&state, expected);
        }
    }
}

#[test]
fn every_type_is_in_some_history() {
    let histories = histories();
    assert_eq!(histories.last().unwrap().level, SUPPORTED_LEVEL, "a new type needs a new history");
    let entries = histories.iter().flat_map(|history| &history.model.entries);
    let used: BTreeSet<_> =
        entries.flat_map(|entry| Records::new(&entry.records)).map(|r| r.unwrap().id).collect();
    for (row, id) in TYPES.iter().zip(1..) {
        assert_eq!(row.id.0, id, "IDs count from 1 without a gap");
        let logged = matches!(row.class, Class::Event | Class::Setting | Class::Note)
            && row.id.level() <= SUPPORTED_LEVEL;
        assert_eq!(used.contains(&row.id), logged, "{}", row.name);
    }
}

#[test]
fn every_row_that_the_level_can_fall_below_says_how_it_is_undone() {
    let above = TYPES.iter().map(|row| row.id).filter(|id| id.level() > LOWEST_LEVEL);
    assert_eq!(Vec::from_iter(UNDOING.iter().map(|&(id, _)| id)), Vec::from_iter(above));
}
