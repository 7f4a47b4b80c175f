//! What the targets share. The generators and models are those of the crates' own tests.

#[path = "../../crates/segment/tests/segment/generate.rs"]
pub mod generate;
#[path = "../../crates/catalog/tests/catalog/history.rs"]
pub mod history;
#[path = "../../crates/catalog/tests/catalog/model.rs"]
pub mod model;
#[path = "../../crates/catalog/tests/catalog/pinned.rs"]
pub mod pinned;
#[path = "../../crates/catalog/tests/catalog/rollups.rs"]
pub mod rollups;
#[path = "../../crates/segment/tests/segment/shard.rs"]
pub mod shard;

use std::fmt::Debug;
use std::path::Path;
use std::sync::LazyLock;

use tokio::runtime::{Builder, Runtime};
use windlass_catalog::Entry;

use crate::model::Model;

/// Every state of every released history of the catalog, with the entry that came next.
pub static STEPS: LazyLock<Vec<(Model, Entry)>> = LazyLock::new(|| {
    let mut steps = Vec::new();
    for history in history::histories() {
        let mut model = Model::empty();
        for entry in history.model.entries {
            steps.push((Model { entries: Vec::new(), ..model.clone() }, entry.clone()));
            model.apply(entry).unwrap();
        }
    }
    steps
});

/// Adds well-formed inputs to the corpus that `fuzz/run` names.
pub fn seed(inputs: impl IntoIterator<Item = impl AsRef<[u8]>>) {
    let Some(corpus) = std::env::var_os("CORPUS") else { return };
    for (number, input) in inputs.into_iter().enumerate() {
        std::fs::write(Path::new(&corpus).join(format!("seed-{number}")), input).unwrap();
    }
}

/// Runs `work` on a clock that never waits.
pub fn block_on<T>(work: impl Future<Output = T>) -> T {
    static RUNTIME: LazyLock<Runtime> =
        LazyLock::new(|| Builder::new_current_thread().enable_time().start_paused(true).build().unwrap());
    RUNTIME.block_on(work)
}

/// Decodes `bytes`, and checks that what is accepted can be written and read back. Values are compared as
/// printed, so that NaN equals itself.
pub fn round_trip<T: Debug, E: Debug, B: AsRef<[u8]>>(
    bytes: &[u8],
    decode: impl Fn(&[u8]) -> Result<T, E>,
    encode: impl Fn(&T) -> B,
) -> Option<T> {
    let value = decode(bytes).ok()?;
    assert_eq!(format!("{:?}", decode(encode(&value).as_ref()).unwrap()), format!("{value:?}"));
    Some(value)
}

/// What an `encode` method appends.
pub fn encoded<T>(value: &T, encode: fn(&T, &mut Vec<u8>)) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode(value, &mut bytes);
    bytes
}

/// A few rows of every kind, in a form small enough to mutate quickly.
pub fn small_batch(generator: &mut generate::Generator) -> windlass_batch::Rows {
    generator.batch().take_front(1500)
}

/// Reads every table of a shard, whatever comes of it.
pub async fn scan_all(shard: &shard::Shard) {
    for table in (0..generate::TABLES).map(windlass_base::TableId) {
        _ = shard.scan(&windlass_scan::Scan::rows(table, (0..16).map(generate::column).collect())).await;
    }
}
