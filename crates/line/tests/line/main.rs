//! The parser against its rules, the standard library and another implementation.

mod database;
mod neighbours;
mod numbers;
mod oracle;
mod rules;
mod stretches;

use windlass_line::{Clock, Precision, SyntaxError};

use crate::database::{Database, Owned, Point};

const CLOCK: Clock = Clock { precision: Precision::Nanoseconds, now: 1_234_567_890_123 };

fn read(body: impl AsRef<[u8]>) -> Vec<Result<Point, SyntaxError>> {
    Database::default().read(body.as_ref(), CLOCK)
}

/// How many random cases to run. Set `WINDLASS_FUZZ` to multiply them.
fn cases(usual: u64) -> u64 {
    usual * std::env::var("WINDLASS_FUZZ").map_or(1, |factor| factor.parse().unwrap())
}
