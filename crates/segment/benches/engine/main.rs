//! The engine alone, with segments in memory: bytes a point, the cost of writing, and scan times.
//!
//! ```text
//! cargo bench -p windlass-segment -- peer DEVICES SAMPLES_PER_FLUSH   the peers' data in one table
//! cargo bench -p windlass-segment -- mix SCALE MINUTES                the mix, flushed each minute
//! ```
//!
//! `--scans=TEXT` runs only the scans with that text in their name, for a profiler.

mod measure;
mod mix;
mod peer;
mod scans;
#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../../tests/segment/shard.rs"]
mod shard;

use windlass_base::Env;
use windlass_segment::{Engine, SegmentFormat};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const INDEX_CACHE_BYTES: usize = 1 << 30;

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let arguments: Vec<String> =
        std::env::args().skip(1).filter(|argument| !argument.starts_with("--")).collect();
    let number = |index: usize, default: f64| {
        arguments.get(index).map_or(default, |text| text.parse().expect("a number"))
    };
    let engine = Engine::new(Env::system(), shard::CLUSTER, INDEX_CACHE_BYTES).writing(SegmentFormat::SECOND);
    match arguments.first().map(String::as_str) {
        Some("mix") => mix::run(&engine, number(1, 0.1), number(2, 12.0) as i64).await,
        _ => peer::run(&engine, number(1, 6000.0) as usize, number(2, 12.0) as i64).await,
    }
}
