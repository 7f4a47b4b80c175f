//! The least that a write could cost if receivers and owners shared one lasting dictionary: `cargo run --release`.
//!
//! It leaves out nulls, strings, duplicates, errors, scans, the check for late batches, and storing the dictionary.
//! See `journal/series-numbers.md`.

mod shapes;

use std::hash::BuildHasher;
use std::hint::black_box;
use std::time::Instant;

macro_rules! timed {
    ($acc:expr, $e:expr) => {{
        let t = Instant::now();
        let r = $e;
        $acc += t.elapsed().as_secs_f64();
        r
    }};
}

fn main() {
    for (name, series, steps) in [
        ("prom", 200_000, 30),
        ("meter", 100_000, 30),
        ("meter", 3_000_000, 1),
        ("tsbs", 4_000, 250),
        ("wide", 60_000, 10),
    ] {
        let shape = shapes::shape(name, series, 1_790_000_000);
        println!("{name}, {series} series");
        for shuffled in [false, true] {
            rival(&shape, steps * series / shape.batch, 3, (3 * steps * series) as f64, shuffled);
        }
    }
}

// Rival. The receiver maps the raw bytes before the first space to a series number (guessing the next, else hashing), parses
// values into columns, and bit-packs them. The owner unpacks into an arrival-order log with a back pointer for each row; the flush
// sorts by series and writes bit-packed deltas. `shuffled` turns the guess off.
#[inline(always)]
fn number(b: &[u8], at: usize) -> (i32, usize) {
    const ONES: u64 = 0x0101010101010101;
    let w = u64::from_le_bytes(b[at..at + 8].try_into().unwrap());
    let x = w ^ ONES * 0x30;
    let non = (x.wrapping_add(ONES * 0x76) | x) & ONES * 0x80;
    let i = (non.trailing_zeros() / 8) as usize;
    assert!(i > 0 && i < 8);
    let (x, digits, len, scale) = if b[at + i] == b'.' {
        let j = ((non & (non - 1)).trailing_zeros() / 8) as usize;
        let low = (1u64 << 8 * i) - 1;
        (x & low | (x >> 8) & !low, j - 1, j, j - 1 - i)
    } else {
        (x, i, i + usize::from(b[at + i] == b'i'), 0)
    };
    let x = x << (64 - 8 * digits);
    let x = (x.wrapping_mul(10) + (x >> 8)) & 0x00ff00ff00ff00ff;
    let x = (x.wrapping_mul(100) + (x >> 16)) & 0x0000ffff0000ffff;
    let x = (x.wrapping_mul(10000) + (x >> 32)) as u32;
    ((x << 3 | scale as u32) as i32, at + len)
}
#[inline(always)]
fn pack(v: &[i32], out: &mut Vec<u8>) {
    for c in v.chunks(128) {
        let lo = *c.iter().min().unwrap();
        let hi = *c.iter().max().unwrap();
        let bits = 32 - ((hi - lo) as u32).leading_zeros() as usize;
        out.extend_from_slice(&lo.to_le_bytes());
        out.push(bits as u8);
        let s = out.len();
        out.reserve(c.len() * 4 + 16);
        let (mut acc, mut n) = (0u64, 0);
        let mut p = unsafe { out.as_mut_ptr().add(s) };
        for &x in c {
            acc |= ((x - lo) as u32 as u64) << n;
            n += bits;
            unsafe {
                p.cast::<u64>().write_unaligned(acc);
                p = p.add(n / 8);
            }
            acc >>= n & 56;
            n &= 7;
        }
        unsafe { out.set_len(s + (c.len() * bits).div_ceil(8)) }
    }
}
#[inline(always)]
fn unpack(b: &[u8], at: &mut usize, n: usize, out: &mut Vec<i32>) {
    let mut left = n;
    while left > 0 {
        let k = left.min(128);
        let lo = i32::from_le_bytes(b[*at..*at + 4].try_into().unwrap());
        let bits = b[*at + 4] as usize;
        *at += 5;
        let d = &b[*at..*at + (k * bits).div_ceil(8) + 8];
        let mask = (1u64 << bits) - 1;
        out.extend((0..k).map(|i| {
            lo + (unsafe { d.as_ptr().add(i * bits / 8).cast::<u64>().read_unaligned() } >> (i * bits % 8)
                & mask) as i32
        }));
        *at += (k * bits).div_ceil(8);
        left -= k;
    }
}
fn rival(sh: &shapes::Shape, per: usize, flushes: usize, lines: f64, shuffled: bool) {
    let (mut t, mut body, mut wire, mut bytes) = ([0f64; 4], Vec::new(), Vec::new(), [0usize; 2]);
    let (mut arena, mut ends, mut table, hs) = (
        Vec::<u8>::new(),
        vec![0u32],
        hashbrown::HashTable::<u32>::new(),
        foldhash::fast::RandomState::default(),
    );
    let names: Vec<([u128; 2], [u128; 2], usize)> = sh
        .names
        .iter()
        .enumerate()
        .map(|(i, n)| {
            let s = format!("{}{n}=", if i == 0 { ' ' } else { ',' });
            let (mut w, mut m) = ([0u8; 32], [0u8; 32]);
            w[..s.len()].copy_from_slice(s.as_bytes());
            m[..s.len()].fill(255);
            let h = |x: [u8; 32]| {
                [
                    u128::from_le_bytes(x[..16].try_into().unwrap()),
                    u128::from_le_bytes(x[16..].try_into().unwrap()),
                ]
            };
            (h(w), h(m), s.len())
        })
        .collect();
    let (nf, nb) = (sh.fields, sh.batch);
    let mut cols = vec![0i32; (nf + 2) * nb];
    let mut log: Vec<Vec<i32>> = vec![Vec::new(); nf + 2];
    let (mut prev, mut last) = (Vec::<u32>::new(), Vec::<u32>::new());
    let (mut order, mut sorted, mut seg) = (Vec::<u32>::new(), Vec::<i32>::new(), Vec::new());
    for f in 0..flushes {
        for n in f * per..(f + 1) * per {
            body.clear();
            sh.body(n, &mut body);
            let len = body.len();
            body.extend_from_slice(&[0; 64]);
            timed!(t[0], {
                let (mut at, mut row, mut guess, mut ts, mut time) = (0, 0, u32::MAX, [0u8; 21], 0i32);
                while at < len {
                    let key = |id: u32| &arena[ends[id as usize] as usize..ends[id as usize + 1] as usize];
                    let id = if !shuffled
                        && (guess as usize) < ends.len() - 1
                        && body[at..].starts_with(key(guess))
                        && body[at + key(guess).len()] == b' '
                    {
                        guess
                    } else {
                        let k = &body[at..at + memchr::memchr3(b' ', b'\\', b'\n', &body[at..]).unwrap()];
                        let h = hs.hash_one(k);
                        match table.find(h, |&id| key(id) == k) {
                            Some(&id) => id,
                            None => {
                                let id = ends.len() as u32 - 1;
                                arena.extend_from_slice(k);
                                ends.push(arena.len() as u32);
                                table.insert_unique(h, id, |&id| {
                                    hs.hash_one(
                                        &arena[ends[id as usize] as usize..ends[id as usize + 1] as usize],
                                    )
                                });
                                id
                            }
                        }
                    };
                    at += (ends[id as usize + 1] - ends[id as usize]) as usize;
                    guess = id + 1;
                    cols[row] = id as i32;
                    for (c, (w, m, l)) in names.iter().enumerate() {
                        let x = &body[at..at + 32];
                        assert!(
                            (u128::from_le_bytes(x[..16].try_into().unwrap()) & m[0] == w[0])
                                & (u128::from_le_bytes(x[16..].try_into().unwrap()) & m[1] == w[1])
                        );
                        let (v, e) = number(&body, at + l);
                        cols[(c + 2) * nb + row] = v;
                        at = e;
                    }
                    if body[at..at + 21] != ts {
                        ts.copy_from_slice(&body[at..at + 21]);
                        time = (std::str::from_utf8(&ts[1..20]).unwrap().parse::<i64>().unwrap()
                            / 1_000_000_000) as i32;
                    }
                    cols[nb + row] = time;
                    at += 21;
                    row += 1;
                }
            });
            timed!(t[1], {
                wire.clear();
                for c in cols.chunks(nb) {
                    pack(c, &mut wire);
                }
                black_box(crc32fast::hash(&wire));
                wire.extend_from_slice(&[0; 8]);
            });
            bytes[0] += wire.len();
            timed!(t[2], {
                black_box(crc32fast::hash(&wire));
                let (mut at, s) = (0, log[0].len());
                for c in &mut log {
                    unpack(&wire, &mut at, nb, c);
                }
                last.resize(ends.len(), u32::MAX);
                prev.extend((s..s + nb).map(|r| std::mem::replace(&mut last[log[0][r] as usize], r as u32)));
            });
        }
        timed!(t[3], {
            let rows = log[0].len();
            let mut pos = vec![0u32; ends.len() + 1];
            for &id in &log[0] {
                pos[id as usize + 1] += 1;
            }
            for i in 1..pos.len() {
                pos[i] += pos[i - 1];
            }
            let starts = pos.clone();
            order.resize(rows, 0);
            for (r, &id) in log[0].iter().enumerate() {
                order[pos[id as usize] as usize] = r as u32;
                pos[id as usize] += 1;
            }
            seg.clear();
            for c in &log[1..] {
                for w in starts.windows(2).filter(|w| w[1] > w[0]) {
                    let o = &order[w[0] as usize..w[1] as usize];
                    let mut p = c[o[0] as usize];
                    seg.extend_from_slice(&p.to_le_bytes());
                    sorted.clear();
                    sorted.extend(o[1..].iter().map(|&r| {
                        let v = c[r as usize];
                        (v - std::mem::replace(&mut p, v)) >> 3
                    }));
                    pack(&sorted, &mut seg);
                }
            }
            bytes[1] += seg.len();
            log.iter_mut().for_each(Vec::clear);
            prev.clear();
            last.clear();
        });
    }
    let ns = |x: f64| x * 1e9 / lines;
    println!(
        "  rival{}: parse {:.1} pack {:.1} memtable {:.1} flush {:.1} = {:.1} ns a line; bytes a line: wire {:.1} segment {:.2}",
        if shuffled { " (hash)" } else { " (guess)" },
        ns(t[0]),
        ns(t[1]),
        ns(t[2]),
        ns(t[3]),
        ns(t.iter().sum()),
        bytes[0] as f64 / lines,
        bytes[1] as f64 / lines
    );
}
