//! Times each stage of a write on one core, from its text to its segment:
//! `cargo run --release -p windlass-segment --example write_path -- [--sorted] [SHAPE…]`.
//!
//! `--sorted` packs rows as below level 77. Each figure is the best of a few memtables, in CPU time.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::sync::Arc;

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use windlass_base::{ClusterId, ColumnId, Env, HashMap, Sequence, TableId};
use windlass_batch::{Form, Packed, Places, Rows, RowsBuilder};
use windlass_line::{Clock, Encoder, Layout, Layouts, Line, Precision};
use windlass_load::data::shapes::{LineShape, Load, Tally};
use windlass_segment::{Engine, Memtable, SegmentFormat, WriteOrder};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CLOCK: Clock = Clock { precision: Precision::Nanoseconds, now: 0 };
const STAGES: [&str; 5] = ["parse", "pack", "check", "apply", "flush"];
const MEMTABLES: usize = 3;
/// Requests go through each stage together until they have this much text, since reading the clock takes a while.
const GROUP_BYTES: usize = 256 << 10;

/// With the lines of one memtable: about a minute's.
const SHAPES: [(LineShape, u64); 12] = [
    (LineShape::OneField, 6_000_000),
    (LineShape::TwoFields, 3_000_000),
    (LineShape::Shuffled, 3_000_000),
    (LineShape::Tsbs, 1_000_000),
    (LineShape::Wide, 600_000),
    (LineShape::Fast, 600_000),
    (LineShape::Churn, 1_000_000),
    (LineShape::Single, 60_000),
    (LineShape::Phasors, 300_000),
    (LineShape::Batteries, 45_000),
    (LineShape::Homes, 1_200_000),
    (LineShape::Meters, 1_000_000),
];

#[derive(Default)]
struct Tables {
    layouts: Vec<(Vec<u8>, Layout)>,
    by_name: HashMap<Vec<u8>, usize>,
    last: usize,
}

impl Layouts for Tables {
    fn get(&mut self, table: &[u8]) -> Option<&Layout> {
        if self.layouts.get(self.last)?.0 != table {
            self.last = *self.by_name.get(table)?;
        }
        Some(&self.layouts[self.last].1)
    }
}

impl Tables {
    fn parse(&mut self, body: &[u8]) -> Rows {
        let (mut encoder, mut rows, mut at) = (Encoder::default(), RowsBuilder::with_capacity(body.len()), 0);
        while at < body.len() {
            match encoder.encode(body, at, CLOCK, self, &mut rows) {
                Some(end) => at = end,
                None => self.add(&Line::parse(body, at, CLOCK).unwrap()),
            }
        }
        rows.finish()
    }

    fn add(&mut self, line: &Line<'_>) {
        let (name, number) = (line.table.as_bytes().to_vec(), self.layouts.len());
        let columns = line.columns.iter().zip(0..).map(|(it, id)| (&*it.name, ColumnId(id), it.kind));
        assert!(
            self.by_name.insert(name.clone(), number).is_none(),
            "a table's first line has all its columns"
        );
        self.layouts.push((name, Layout::new(TableId(number as u32 + 1), 1).with(columns)));
    }
}

fn cpu_nanoseconds() -> f64 {
    let usage = getrusage(UsageWho::RUSAGE_SELF).unwrap();
    (usage.user_time() + usage.system_time()).num_nanoseconds() as f64
}

fn timed<T, R>(total: &mut f64, inputs: &[T], work: impl FnMut(&T) -> R) -> Vec<R> {
    let start = cpu_nanoseconds();
    let outputs = inputs.iter().map(work).collect();
    *total += cpu_nanoseconds() - start;
    black_box(outputs)
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let (flags, names): (Vec<_>, Vec<_>) = std::env::args().skip(1).partition(|it| it == "--sorted");
    println!("{:10} ns a line: {STAGES:?} and all; bytes a line", "");
    for (shape, lines) in SHAPES {
        if names.is_empty() || names.iter().any(|it| it.eq_ignore_ascii_case(&format!("{shape:?}"))) {
            measure(shape, lines, if flags.is_empty() { Form::Dense } else { Form::Sorted }).await;
        }
    }
}

async fn measure(shape: LineShape, lines: u64, form: Form) {
    let (load, mut tables, mut request) = (Load::new(shape, 7, 1_790_000_000), Tables::default(), 0);
    let engine = Engine::new(Env::system(), ClusterId(7), 1 << 30).writing(SegmentFormat::SECOND);
    let (mut best, mut bytes) = ([f64::MAX; STAGES.len()], BTreeMap::<_, usize>::new());
    for _ in 0..MEMTABLES {
        let (memtable, mut tally, mut times) = (Memtable::default(), Tally::default(), [0.0; STAGES.len()]);
        while tally.lines < lines {
            let (mut bodies, mut text_bytes) = (Vec::new(), 0);
            while text_bytes < GROUP_BYTES {
                let mut body = Vec::new();
                load.write(request, &mut body, &mut tally);
                (request, text_bytes) = (request + 1, text_bytes + body.len());
                bodies.push(body);
            }
            let rows = timed(&mut times[0], &bodies, |body| tables.parse(body));
            let packed = timed(&mut times[1], &rows, |rows| Packed::in_form(form, rows));
            timed(&mut times[2], &packed, |it| Packed::decode(it.as_bytes().clone()).unwrap());
            timed(&mut times[3], &packed, |it| {
                let fetched = Packed::reopen(it.as_bytes().clone()).unwrap();
                memtable.append_packed(WriteOrder::default(), Sequence(1), &fetched, |_| {});
            });
            *bytes.entry("packed").or_default() += packed.iter().map(|it| it.as_bytes().len()).sum::<usize>();
        }
        *bytes.entry("memtable").or_default() += memtable.bytes();
        let start = cpu_nanoseconds();
        let mut flush = engine.flush(vec![memtable.snapshot()], Arc::new(|_| Some(Places::ALL)));
        while let Some(built) = flush.next().await {
            *bytes.entry("segment").or_default() += built.summary.bytes as usize;
        }
        drop((flush, memtable));
        times[4] = cpu_nanoseconds() - start;
        best = std::array::from_fn(|stage| best[stage].min(times[stage] / tally.lines as f64));
    }
    let each = |(name, bytes)| format!("  {name} {:.1}", bytes as f64 / (lines * MEMTABLES as u64) as f64);
    let (name, bytes) = (format!("{shape:?}"), bytes.into_iter().map(each).collect::<String>());
    println!("{name:10} {best:6.0?} {:6.0}{bytes}", best.iter().sum::<f64>());
}
