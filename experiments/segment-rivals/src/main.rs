//! Three ways to store a segment, compared on size, write cost and read time. `cargo run --release`.
//!
//! The rivals get a head start. They are handed sorted columns whose scale is already known, and a
//! free map from a device to its rows; they merge no overwrites and check no checksums. The engine
//! starts from a memtable and answers through its whole scan path. All run on one thread.

mod data;
mod engine;
mod parquet_rival;
mod pco_rival;

use std::hint::black_box;
use std::time::{Duration, Instant};

use data::Table;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Some tables, stored.
trait Stored {
    fn bytes(&self) -> usize;
    /// The sum of the first field, of one device or of all.
    fn sum(&self, table: usize, device: Option<usize>) -> f64;
    /// Reads every field of a device's last row.
    fn latest(&self, table: usize, device: usize);
}

/// The median of runs that together take about a third of a second.
fn median(mut run: impl FnMut(usize)) -> Duration {
    let (began, mut times) = (Instant::now(), Vec::new());
    while times.len() < 3 || began.elapsed() < Duration::from_millis(300) {
        let start = Instant::now();
        run(times.len() * 7919);
        times.push(start.elapsed());
    }
    times.sort();
    times[times.len() / 2]
}

fn measure<S: Stored>(name: &str, tables: &[Table], write: impl Fn() -> S) {
    let points = tables.iter().map(Table::points).sum::<usize>() as f64;
    let (stored, devices) = (write(), tables[0].devices.len());
    for device in [None, Some(devices / 2)] {
        let (found, expected) = (stored.sum(0, device), tables[0].sum(device));
        assert!((found - expected).abs() <= expected.abs() * 1e-9, "{name}: {found} is not {expected}");
    }
    println!(
        "| {name} | {:.2} | {:.0} | {:.1?} | {:.1?} | {:.1?} |",
        stored.bytes() as f64 / points,
        median(|_| _ = black_box(write())).as_nanos() as f64 / points,
        median(|n| stored.latest(n % tables.len(), n % devices)),
        median(|n| _ = black_box(stored.sum(n % tables.len(), Some(n % devices)))),
        median(|n| _ = black_box(stored.sum(n % tables.len(), None))),
    );
}

fn main() {
    let cases: [(&str, fn() -> Vec<Table>); 6] = [
        ("Peers' data, 2,000 devices, 12 samples", || vec![data::peer(2000, 12)]),
        ("Peers' data, 2,000 devices, 120 samples", || vec![data::peer(2000, 120)]),
        ("The mix's largest table, a minute", || data::mix(0.1, 60, true)),
        ("The mix's largest table, half an hour", || data::mix(0.03, 1800, true)),
        ("The mix's tables of one device, a minute", || data::mix(0.05, 60, false)),
        ("The mix's tables of one device, half an hour", || data::mix(0.005, 1800, false)),
    ];
    for (name, make) in cases {
        let tables = make();
        println!("\n{name} ({} tables, {} devices in the first)\n", tables.len(), tables[0].devices.len());
        println!(
            "| Format | Bytes a point | Write, ns a point | Latest row | A device's field | A whole field |"
        );
        println!("|---|---|---|---|---|---|");
        let memtable = engine::memtable(&tables);
        measure("segment", &tables, || engine::write(&tables, &memtable));
        measure("Parquet", &tables, || parquet_rival::write(&tables));
        measure("pco, by series", &tables, || pco_rival::write(&tables, true));
        measure("pco, by 4,096 rows", &tables, || pco_rival::write(&tables, false));
    }
}
