//! How many bytes of writes may be in progress. A node's door and its way to each home follow this one rule.
//!
//! The time that a write takes does not tell a long way from a queue, so it plays no part. Credit doubles in each round
//! trip in which it is used and nothing reports a queue, and halves in each in which something does.

/// What a write that has ended says of its way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    Clear,
    /// It met a queue for a core, for a slot or for memory.
    Congested,
}

impl Way {
    /// What becomes of `credit` after a write of `bytes`, beside which `used` bytes were in progress, its own included.
    pub fn adjust(self, credit: usize, bytes: usize, used: usize) -> usize {
        match self {
            // Credit that is not used would let a burst through that nobody has agreed to.
            Self::Clear => (credit + bytes).min(2 * used).max(credit),
            Self::Congested => credit.min(used).saturating_sub(bytes / 2).max(1),
        }
    }
}

#[test]
fn a_round_trip_doubles_or_halves_the_credit_that_is_used() {
    let round = |way: Way, credit, used: usize| (0..used / 10).fold(credit, |it, _| way.adjust(it, 10, used));
    assert_eq!([round(Way::Clear, 100, 100), round(Way::Congested, 100, 100)], [200, 50]);
    assert_eq!([round(Way::Clear, 1000, 100), round(Way::Congested, 1000, 100)], [1000, 50]);
}
