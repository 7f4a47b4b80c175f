//! Many fields in their table's order are read all at once, where the processor allows. Each must mean what it does alone.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::database::Database;
use crate::{CLOCK, cases, read};

fn digits(rng: &mut SmallRng, least: usize) -> String {
    let most = *[2, 4, 4, 9, 19].choose(rng).unwrap();
    let digit = |rng: &mut SmallRng| if rng.random_bool(0.2) { '0' } else { rng.random_range('0'..='9') };
    (0..rng.random_range(least..=most)).map(|_| digit(rng)).collect()
}

fn value(rng: &mut SmallRng, kind: u32) -> String {
    let sign = if rng.random_bool(0.3) { "-" } else { "" };
    match kind {
        0 if rng.random_bool(0.2) => r#""a, b=c""#.into(),
        0 => r#""""#.into(),
        1 => (*["t", "false", "TRUE"].choose(rng).unwrap()).into(),
        2 => format!("{:.18}u", digits(rng, 1)),
        3..10 => format!("{sign}{:.18}i", digits(rng, 1)),
        _ => match rng.random_range(0..200) {
            0 => format!("{sign}0.{}1", "0".repeat(70)),
            1..5 => format!("{sign}.{}e-3", digits(rng, 1)),
            5..30 => format!("{sign}{}", digits(rng, 1)),
            _ => format!("{sign}{}.{}", digits(rng, 1), digits(rng, 0)),
        },
    }
}

#[test]
fn each_field_of_a_long_line_means_what_it_does_alone() {
    let mut rng = SmallRng::seed_from_u64(1);
    for _ in 0..cases(60) {
        let (count, stem) =
            (*[12, 13, 40, 300, 700].choose(&mut rng).unwrap(), "n".repeat(rng.random_range(0..40)));
        let least_kind = rng.random_range(0..2);
        let column = |number| {
            let escape = if least_kind == 0 && rng.random_bool(0.02) { r"\=" } else { "" };
            (format!("{stem}{escape}{number}"), rng.random_range(least_kind..40))
        };
        let (columns, mut database) = (Vec::from_iter((0..count).map(column)), Database::default());
        for turn in 0..12 {
            let mut fields =
                Vec::from_iter(columns.iter().map(|it| format!("{}={}", it.0, value(&mut rng, it.1))));
            fields.retain(|_| turn < 8 || rng.random_bool(0.95));
            let ending = ["", " 5", "\r\nm a=1,b=2 3"][turn % 3];
            let line = format!("m,t=1 {}{ending}", fields.join(","));
            let alone = fields.iter().flat_map(|it| read(format!("m,t=1 {it}")).remove(0).unwrap().columns);
            assert_eq!(
                database.read_line(line.as_bytes(), 0, CLOCK).unwrap().columns,
                alone.collect(),
                "{line}"
            );

            // A database holds the encoder to the plain parser, also on whether a line is sound and fits.
            for _ in 0..4 {
                let (mut spoilt, at) =
                    (line.clone().into_bytes(), rng.random_range(6..6 + fields.join(",").len()));
                spoilt[at] = *b",= \\\"\n.-ie0".choose(&mut rng).unwrap();
                let _ = database.clone().read_line(&spoilt, 0, CLOCK);
            }
        }
    }
}

#[test]
fn a_field_that_comes_again_after_many_is_refused() {
    let (fields, mut database) =
        (Vec::from_iter((0..30).map(|it| format!("f{it}=1"))).join(","), Database::default());
    database.read_line(format!("m {fields}").as_bytes(), 0, CLOCK).unwrap();
    for line in
        [format!("m {fields},f3=2 1"), format!("m f20=2,{fields} 1"), format!("m {fields},{fields} 1")]
    {
        for _ in 0..3 {
            assert!(database.read_line(line.as_bytes(), 0, CLOCK).is_err());
        }
    }
}
