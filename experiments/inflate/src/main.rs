//! Times two ways to inflate a gzipped write. Run with `cargo run --release`; see journal/request-bodies.md.

use std::fmt::Write as _;
use std::hint::black_box;
use std::io::{Read, Write};

use rustix::time::{ClockId, clock_gettime};

const FIELDS: usize = 50;
const ROUNDS: usize = 7;
const LINES_PER_ROUND: usize = 100_000;
const BODIES: usize = 20;

/// Lines of one table, with values of one to three decimals.
fn body(lines: usize, seed: &mut u64) -> Vec<u8> {
    let mut text = String::new();
    for device in 0..lines {
        write!(text, "turbine,site=S{},model=V112,id=WT{device:05} ", device / 40).unwrap();
        for field in 0..FIELDS {
            *seed = seed.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            let (value, decimals) = ((*seed >> 44) as f64 / 1000.0, 1 + field % 3);
            let name = ["WMET_HorWdSpd", "WTRM_TmpGbxOil", "WGEN_PhV", "WROT_RotSpd"][field % 4];
            write!(text, "{}{name}{field}={value:.decimals$}", if field == 0 { "" } else { "," }).unwrap();
        }
        text.push_str(" 1740787200000000000\n");
    }
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::default());
    encoder.write_all(text.as_bytes()).unwrap();
    encoder.finish().unwrap()
}

fn size(body: &[u8]) -> usize {
    u32::from_le_bytes(*body.last_chunk().unwrap()) as usize
}

fn cpu_nanos() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
}

fn main() {
    let mut decompressor = libdeflater::Decompressor::new();
    for lines in [1, 30, 1000] {
        let mut seed = 1;
        let bodies: Vec<_> = (0..BODIES).map(|_| body(lines, &mut seed)).collect();
        let mut output = vec![0; bodies.iter().map(|body| size(body)).max().unwrap()];
        let mut figures = [Vec::new(), Vec::new()];
        for turn in 0..2 * ROUNDS {
            let started = cpu_nanos();
            for body in bodies.iter().cycle().take(LINES_PER_ROUND / lines) {
                match turn % 2 {
                    0 => flate2::bufread::MultiGzDecoder::new(&body[..])
                        .read_exact(&mut output[..size(body)])
                        .unwrap(),
                    _ => drop(decompressor.gzip_decompress(body, &mut output).unwrap()),
                }
                black_box(&output);
            }
            figures[turn % 2].push((cpu_nanos() - started) / (LINES_PER_ROUND * FIELDS) as f64);
        }
        for (name, mut nanos) in ["zlib-rs", "libdeflate"].into_iter().zip(figures) {
            nanos.sort_by(f64::total_cmp);
            let (median, least, most) = (nanos[ROUNDS / 2], nanos[0], nanos[ROUNDS - 1]);
            println!("{lines:4} lines, {name:10}: {median:.1} ns a point ({least:.1} to {most:.1})");
        }
    }
}
