//! Numbers as people and spreadsheets write them.

/// What comes before a fraction. The other mark, a space or an apostrophe may stand between thousands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Decimal {
    Point,
    Comma,
}

/// What exports put where there is no value, in any case.
const MISSING: [&str; 11] = ["na", "n/a", "#n/a", "nan", "null", "none", "nil", "-", "--", "–", "\\n"];

pub fn is_missing(cell: &str) -> bool {
    MISSING.iter().any(|marker| cell.eq_ignore_ascii_case(marker))
}

pub fn boolean(cell: &str) -> Option<bool> {
    [true, false].into_iter().find(|&flag| cell.eq_ignore_ascii_case(if flag { "true" } else { "false" }))
}

/// With either mark.
pub fn is_number(cell: &str) -> bool {
    [Decimal::Point, Decimal::Comma].iter().any(|mark| mark.append(cell, &mut Vec::new()).is_some())
}

impl Decimal {
    /// Appends the number as line protocol has it, and says where its whole part ends. If `cell` is no number, some of
    /// it may have been appended.
    #[inline]
    pub fn append(self, cell: &str, out: &mut Vec<u8>) -> Option<usize> {
        let unsigned = cell.strip_prefix(['-', '−']).inspect(|_| out.push(b'-'));
        let (start, mut rest) = (out.len(), unsigned.or(cell.strip_prefix('+')).unwrap_or(cell));
        let leading = digits(&mut rest, out);
        if !rest.is_empty() && (1..=3).contains(&leading) && out[start] != b'0' {
            let other = if self == Self::Point { ',' } else { '.' };
            while let Some(group) = rest.strip_prefix([other, ' ', '\u{a0}', '\u{202f}', '\'', '’']) {
                rest = group;
                (digits(&mut rest, out) == 3).then_some(())?;
            }
        }
        let (whole, mut fraction) = (out.len(), 0);
        if rest.as_bytes().first() == Some(&if self == Self::Point { b'.' } else { b',' }) {
            out.push(b'.');
            rest = &rest[1..];
            fraction = digits(&mut rest, out);
        }
        if let Some(exponent) = rest.strip_prefix(['e', 'E']) {
            out.push(b'e');
            rest = exponent
                .strip_prefix('-')
                .inspect(|_| out.push(b'-'))
                .or(exponent.strip_prefix('+'))
                .unwrap_or(exponent);
            (digits(&mut rest, out) > 0).then_some(())?;
        }
        (rest.is_empty() && leading + fraction > 0).then_some(whole)
    }

    /// The number as line protocol has it.
    pub fn read<'a>(self, cell: &str, scratch: &'a mut Vec<u8>) -> Option<&'a [u8]> {
        scratch.clear();
        self.append(cell, scratch).map(|_| &scratch[..])
    }
}

/// Moves the digits that `rest` starts with to `out`, and counts them.
#[inline]
fn digits(rest: &mut &str, out: &mut Vec<u8>) -> usize {
    let count = rest.bytes().take_while(u8::is_ascii_digit).count();
    out.extend_from_slice(&rest.as_bytes()[..count]);
    *rest = &rest[count..];
    count
}
