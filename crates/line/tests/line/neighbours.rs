//! The encoder remembers much of each line. The next must still mean what it means alone.

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::{cases, read};

fn check(lines: &[Vec<u8>]) {
    let body = lines.join(&b'\n');
    assert!(read(&body) == Vec::from_iter(lines.iter().flat_map(read)), "{}", body.escape_ascii());
}

#[test]
fn a_line_that_differs_from_the_last_in_a_few_bytes() {
    const HEADS: [&str; 4] = [
        "cpu",
        "cpu,host=host-0001,rack=a=b,region=eu-west-1,service=a-name-of-31-letters-0123456789,z=1",
        r"cpu,a\=b=0123456789,host=host-0001",
        "cpu,a=1,b=2",
    ];
    let mut rng = SmallRng::seed_from_u64(1);
    for _ in 0..cases(400) {
        let (mut sound, mut lines) =
            (format!("{} v=1 1700000000", HEADS.choose(&mut rng).unwrap()).into_bytes(), Vec::new());
        for _ in 0..40 {
            let mut line = sound.clone();
            for _ in 0..rng.random_range(0..3) {
                line[rng.random_range(1..sound.len())] =
                    *b"0123456789abab=, \\\t\xe9".choose(&mut rng).unwrap();
            }
            if read(&line)[0].is_ok() && rng.random() {
                sound.clone_from(&line);
            }
            lines.push(line);
        }
        check(&lines);
    }
}

#[test]
fn lines_of_thousands_of_fields_in_any_order() {
    let mut rng = SmallRng::seed_from_u64(2);
    for count in [513, 1_000, 5_000] {
        let mut fields = Vec::from_iter((0..count).map(|field| format!("f{field}={field}.5")));
        let line = |(shuffles, kept): (bool, usize)| {
            if shuffles {
                fields.shuffle(&mut rng);
            }
            format!("rack {} 1", fields[..kept].join(",")).into_bytes()
        };
        let lines = [(false, count), (false, count), (true, count), (true, 3), (true, count / 2)].map(line);
        assert_eq!(read(&lines[0]), read(&lines[2]));
        check(&lines);
    }
}
