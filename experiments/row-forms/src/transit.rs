//! Ways to make a batch smaller in transit, and a cache of series keys. See `journal/packed-rows.md`.
//!
//! - `keys once`: plain rows, each pointing at a key that the batch holds once.
//! - `lz4`: plain rows through a general compressor.
//! - `frames`: the product's.

use std::hint::black_box;

use windlass_base::{HashMap, Writer};
use windlass_batch::{Packed, Rows};

use crate::{Tables, parse, time};

fn keys_once(rows: &Rows) -> Vec<u8> {
    let (mut out, mut keys) = (Vec::with_capacity(rows.as_bytes().len()), HashMap::default());
    for row in rows.iter() {
        let next = keys.len();
        let number = *keys.entry((row.table(), row.key())).or_insert(next);
        out.put_count(number);
        if number == next {
            out.put_u32(row.table().0);
            out.put_bytes(row.key());
        }
        out.put_u64(row.time() as u64);
        [row.run_bytes(), row.cell_bytes(), row.tail()].into_iter().for_each(|part| out.put_bytes(part));
    }
    out
}

pub fn compare(name: &str, batches: &[Rows]) {
    let points: usize = batches.iter().flat_map(Rows::iter).map(|row| row.points()).sum();
    let forms: [(_, fn(&Rows) -> usize); 4] = [
        ("plain", |rows| rows.as_bytes().len()),
        ("keys once", |rows| keys_once(rows).len()),
        ("lz4", |rows| lz4_flex::block::compress(rows.as_bytes()).len()),
        ("frames", |rows| Packed::new(rows).as_bytes().len()),
    ];
    for (form, size) in forms {
        let bytes = batches.iter().map(size).sum::<usize>() as f64 / points as f64;
        let nanos = time(points, || _ = black_box(batches.iter().map(size).sum::<usize>()));
        println!("{name}, {form}: {bytes:.2} bytes and {nanos:.1} ns a point");
    }
}

/// Requests of 10,000 lines with ten tags and ten integers, from 4,000 hosts.
pub fn hosts() -> Vec<String> {
    const TAGS: &str =
        "hostname region datacenter rack os arch team service service_version service_environment";
    let line = |number: u64| {
        let (host, sample) = (number % 4_000, number / 4_000);
        let tags = TAGS.split(' ').zip([4_000, 9, 27, 100, 3, 2, 4, 20, 2, 3]);
        let tags: String = tags.map(|(tag, values)| format!(",{tag}={tag:.4}_{}", host % values)).collect();
        let walk = |field: u64| {
            (host * (field + 7) * 2_654_435_761 % 97 + (number * 40_503 + field) % 13 % 5).min(100)
        };
        let fields: Vec<_> = (0..10).map(|field| format!("usage_field{field}={}i", walk(field))).collect();
        format!("cpu{tags} {} {}000000000\n", fields.join(","), 1_740_787_200 + sample * 10)
    };
    (0..10).map(|body| (0..10_000).map(|row| line(body * 10_000 + row)).collect()).collect()
}

/// What the parser spends on tags, against what a cache from their text to the key would, with every lookup a hit.
pub fn key_cache(bodies: &[String]) {
    let key_end = |line: &str| line.find(' ').expect("a line has fields");
    let lines = || bodies.iter().flat_map(|body| body.split_inclusive('\n'));
    let untagged: Vec<String> = bodies
        .iter()
        .map(|body| body.split_inclusive('\n').flat_map(|it| ["cpu", &it[key_end(it)..]]).collect())
        .collect();
    let [with, without] = [bodies, &untagged].map(|bodies| {
        let tables = std::cell::RefCell::new(Tables::default());
        time(lines().count(), || {
            bodies.iter().for_each(|it| _ = black_box(parse(it.as_bytes(), &mut tables.borrow_mut())))
        })
    });
    let rows = parse(bodies[0].as_bytes(), &mut Tables::default());
    let cache: HashMap<Box<[u8]>, Box<[u8]>> = lines()
        .zip(rows.iter())
        .map(|(line, row)| (line.as_bytes()[..key_end(line)].into(), row.key().into()))
        .collect();
    let lines: Vec<_> = lines().collect();
    let cached = time(lines.len(), || {
        for request in lines.chunks(10_000) {
            let mut out = Vec::with_capacity(2 << 20);
            for line in request.iter().map(|line| line.as_bytes()) {
                out.put_raw(&cache[&line[..memchr::memchr2(b' ', b'\\', line).expect("a line has fields")]]);
            }
            black_box(out);
        }
    });
    println!(
        "ns a line: {with:.0} to parse, of which {:.0} for tags; {cached:.0} from a cache",
        with - without
    );
}
