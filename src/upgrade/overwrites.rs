//! Tells clients that overwrite a question's rows from a release that answers it wrongly. No I/O.
//!
//! A wrong owner changes an answer once, as it takes over or at its first flush. Clients change it under the
//! earlier release too, or again and again, and never its count.

use serde_json::Value;

use super::questions::{counted, difference};

/// Who owned a question's shards throughout a window.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Owners {
    /// None of them was on trial.
    Trusted,
    /// Some were, and no shard moved.
    Unmoved,
    /// Some shard had moved since the last window, and none did in this one.
    New,
    #[default]
    Unknown,
}

#[derive(Default)]
pub struct Overwrites {
    /// The latest answer, unless a move may have changed it since.
    last: Option<Value>,
    are_seen: bool,
}

impl Overwrites {
    pub fn are_seen(&self) -> bool {
        self.are_seen
    }

    /// The feed has shown one.
    pub fn note(&mut self) {
        self.are_seen = true;
    }

    /// Takes a window's answers in their order. `expected` is the one from before the roll, if that stood still.
    pub fn look<'a>(
        &mut self,
        owners: Owners,
        expected: Option<&Value>,
        answers: impl IntoIterator<Item = &'a Value>,
    ) {
        if matches!(owners, Owners::New | Owners::Unknown) {
            self.last = None;
        }
        for now in answers.into_iter().filter(|_| owners != Owners::Unknown) {
            let Some(then) = self.last.replace(now.clone()) else { continue };
            let is_first_change = expected.is_some_and(|expected| difference(expected, &then).is_none());
            self.are_seen |= size(&then) == size(now)
                && difference(&then, now).is_some()
                && (owners == Owners::Trusted || !is_first_change);
        }
    }
}

fn size(answer: &Value) -> (Option<usize>, Option<u64>) {
    (answer.as_array().map(Vec::len), counted(answer))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::Owners::{New, Trusted, Unknown, Unmoved};
    use super::*;

    /// Each answer is a count and a value. The expected one is `(9, 0)`.
    fn are_seen(windows: &[(Owners, &[(u64, u64)])]) -> bool {
        let answer = |&(n, most): &(u64, u64)| json!([{"n": n, "most": most}]);
        let mut overwrites = Overwrites::default();
        for (owners, answers) in windows {
            let answers: Vec<_> = answers.iter().map(answer).collect();
            overwrites.look(*owners, Some(&answer(&(9, 0))), &answers);
        }
        overwrites.are_seen()
    }

    #[test]
    fn a_change_under_the_earlier_release_or_a_second_one_is_an_overwrite() {
        assert!(are_seen(&[(Trusted, &[(9, 0)]), (Trusted, &[(9, 1)])]));
        assert!(are_seen(&[(Unmoved, &[(9, 0), (9, 1), (9, 0)])]));
        assert!(are_seen(&[(Trusted, &[(9, 0)]), (New, &[(9, 1), (9, 2)])]));
        assert!(are_seen(&[(New, &[(9, 1)]), (Unmoved, &[(9, 2)])]));
        assert!(are_seen(&[(Unknown, &[(9, 1)]), (Unmoved, &[(9, 1)]), (Unmoved, &[(9, 2)])]));
    }

    #[test]
    fn a_wrong_owner_is_not_taken_for_overwrites() {
        let after_its_flush = [(Unmoved, &[(9, 0), (9, 1)][..]), (Unmoved, &[(9, 1)])];
        let shard_by_shard = [(Unmoved, &[(9, 1)][..]), (Unknown, &[(9, 1), (9, 2)]), (Unmoved, &[(9, 3)])];
        let between_windows = [(New, &[(9, 1)][..]), (New, &[(9, 2)]), (Unmoved, &[(9, 2)])];
        let hands_back = [(Unmoved, &[(9, 1)][..]), (Unknown, &[(9, 1)]), (Trusted, &[(9, 0)])];
        let loses_rows = [(Unmoved, &[(8, 1), (7, 2), (6, 3)][..])];
        for windows in [&after_its_flush[..], &shard_by_shard, &between_windows, &hands_back, &loses_rows] {
            assert!(!are_seen(windows));
        }
    }
}
