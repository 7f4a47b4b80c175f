//! The engine through its public API.

mod cases;
mod damage;
mod generate;
mod guides;
mod model;
mod packing;
mod pinned;
mod placed;
mod planning;
mod property;
mod rollups;
mod shard;

/// The seeds of a test: `0..usual`, unless `SEEDS=first..end` says otherwise. Each is printed.
fn seeds(usual: u64) -> impl Iterator<Item = u64> {
    let seeds = std::env::var("SEEDS").unwrap_or(format!("0..{usual}"));
    let (first, end) = seeds.split_once("..").expect("SEEDS is first..end");
    (first.parse().unwrap()..end.parse().unwrap()).inspect(|seed| println!("seed {seed}"))
}
