//! Times of a query's stages, appended to a file of this process in `$QUERY_TRACE`.

use std::io::Write;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;

tokio::task_local! {
    /// The query and the shard of the scan that is catching up.
    pub static SCAN: (u64, u64);
}

type Mark = (u128, u64, u64, &'static str, u64);

static MARKS: LazyLock<Option<Mutex<Vec<Mark>>>> = LazyLock::new(|| {
    let path = format!("{}/{}", std::env::var("QUERY_TRACE").ok()?, std::process::id());
    let mut file = std::io::BufWriter::new(std::fs::File::create(path).ok()?);
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(Duration::from_millis(500));
            let marks = std::mem::take(&mut *MARKS.as_ref().unwrap().lock());
            for (at, query, shard, stage, detail) in marks {
                writeln!(file, "{at} {query} {shard} {stage} {detail}").unwrap();
            }
            file.flush().unwrap();
        }
    });
    Some(Mutex::default())
});

pub fn mark((query, shard): (u64, u64), stage: &'static str, detail: usize) {
    if let Some(marks) = &*MARKS {
        let at = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros();
        marks.lock().push((at, query, shard, stage, detail as u64));
    }
}

pub fn of_scan(stage: &'static str, detail: usize) {
    _ = SCAN.try_with(|scan| mark(*scan, stage, detail));
}

pub fn fleet(database: &str, scan: &windlass_scan::Scan) -> usize {
    let fleet = ["phasors", "batteries", "homes", "meters"].iter().position(|it| *it == database);
    let is_of_device = matches!(&scan.filters[..], [windlass_scan::Predicate::Test(column, _)] if column.id.0 == 0);
    let is_top = matches!(scan.output, windlass_scan::Output::Top(_));
    2 * fleet.unwrap_or(if is_top || is_of_device { 4 } else { 5 }) + usize::from(is_top)
}
