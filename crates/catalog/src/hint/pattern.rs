//! The patterns by which fields are dropped and brought back.

use crate::ColumnSet;

impl ColumnSet {
    /// Whether a whole name fits a pattern in which `*` stands for any text.
    pub fn matches(pattern: &str, name: &str) -> bool {
        let Some((start, rest)) = pattern.split_once('*') else { return pattern == name };
        let (middle, end) = rest.rsplit_once('*').unwrap_or(("", rest));
        let between = name.strip_prefix(start).and_then(|name| name.strip_suffix(end));
        between
            .and_then(|text| middle.split('*').try_fold(text, |text, piece| Some(text.split_once(piece)?.1)))
            .is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::ColumnSet;

    #[test]
    fn a_pattern_covers_the_whole_name_and_only_a_star_is_special() {
        for (pattern, name) in
            [("evt_*", "evt_"), ("*", "x"), ("*_ms", "a_ms"), ("a*b*c", "a-c-b-c"), ("a**", "a")]
        {
            assert!(ColumnSet::matches(pattern, name), "{pattern} {name}");
        }
        for (pattern, name) in
            [("evt_*", "an_evt_1"), ("evt", "evt_1"), ("ab*ba", "aba"), ("a.*", "ab"), ("*b*a*", "ab")]
        {
            assert!(!ColumnSet::matches(pattern, name), "{pattern} {name}");
        }
    }
}
