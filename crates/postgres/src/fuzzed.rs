//! Seeded random input for everything here that reads a client's bytes. The fuzzer in `fuzz/` builds without DataFusion.

use bytes::Bytes;
use rand::prelude::*;

use crate::command::Command;
use crate::lexer::statements;
use crate::params::{Bound, declared};
use crate::settings::Settings;
use crate::types::{Formats, SCALARS, Type};
use crate::wire::decode;

const CASES: usize = 100_000;

fn mixed(random: &mut StdRng, parts: &[&[u8]]) -> Vec<u8> {
    let count = random.random_range(0..12);
    (0..count).flat_map(|_| *parts.choose(random).unwrap()).copied().collect()
}

#[test]
fn no_statement_panics() {
    let words = "COPY |COPY t FROM STDIN |(|)|.|TO STDOUT |NULL |SET |DECLARE c CURSOR FOR |FETCH |BEGIN |ROLLBACK TO |SHOW |ALL |ANY(|statement_timeout |TO |$1|$0|$|$a$|'|E'|\"|\\|;|--|/*|*/|\n|é|9";
    let (parts, mut random): (Vec<_>, _) =
        (words.split('|').map(str::as_bytes).collect(), StdRng::seed_from_u64(1));
    for _ in 0..CASES {
        for sql in statements(str::from_utf8(&mixed(&mut random, &parts)).unwrap()) {
            if let Ok(Some(Command::Set { name, value, .. })) = Command::of(sql) {
                _ = Settings::default().checked(&name, value.as_deref());
            }
            if let Ok(types) = declared(sql, &[]) {
                _ = Bound::new(
                    &sql.into(),
                    (&types, &types, &[]),
                    &Formats::default(),
                    &vec![Some("{a,b}".into()); types.len()],
                );
            }
        }
    }
}

#[test]
fn no_value_or_message_panics() {
    let bytes = b"\0|\0\0\0\0|\0\0\0\x01|\0\0\0\x08|\0\x03|\xff\xff\xff\xff|\x7f\xff|\x80\0|\x40\0|{|}|,|\"|\\|-|.|:|1|99999999999|\xc3\xa9";
    let (parts, mut random): (Vec<_>, _) =
        (bytes.split(|it| *it == b'|').collect(), StdRng::seed_from_u64(2));
    for _ in 0..CASES {
        let body = mixed(&mut random, &parts);
        let frame = [&(body.len() as u32 + 4).to_be_bytes()[..], &body].concat();
        _ = decode(frame[..].into(), true);
        _ = decode([&[*b"QPBDECpdfF".choose(&mut random).unwrap()][..], &frame].concat()[..].into(), false);
        let kind = Type { scalar: SCALARS.choose(&mut random).unwrap().scalar, is_array: random.random() };
        _ = Bound::new(
            &"$1".into(),
            (
                &[None],
                &[random.random::<bool>().then_some(kind)],
                &[crate::params::Inferred { kind, may_stay_quoted: true, may_be_integer: true }],
            ),
            &Formats(vec![random.random_range(0..2)]),
            &[Some(Bytes::from(body))],
        );
    }
}
