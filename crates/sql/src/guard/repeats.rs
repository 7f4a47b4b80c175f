//! Functions that look for every match of a regular expression. Each search may read to the end of the text before it
//! settles on a short match, so their time can grow with the square of its length. Only trying tells whether it does.

use std::time::{Duration, Instant};

use datafusion::common::{Result, ScalarValue, exec_err};
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs};
use regex::Regex;

use super::check;

/// The searches of a text of up to this length take a moment, whatever the pattern.
const SHORT_BYTES: usize = 8 << 10;
/// The longest that one text's may take, since the function itself cannot be stopped.
const LONGEST: Duration = Duration::from_secs(5);

/// Whether a call of the function `name` is such a one.
pub(super) fn searches_repeatedly(name: &str, arguments: &[ColumnarValue]) -> bool {
    let may_have = |at: usize, marks: &[char]| match arguments.get(at) {
        Some(ColumnarValue::Scalar(text)) => text.try_as_str().flatten().is_some_and(|it| it.contains(marks)),
        other => other.is_some(),
    };
    may_have(1, &['*', '+', '{'])
        && match name {
            "regexp_replace" => may_have(3, &['g']),
            "regexp_instr" => arguments.len() > 3,
            _ => name == "regexp_count",
        }
}

/// Makes the searches of a call beforehand, in a way that can be stopped.
pub(super) struct Rehearsal<'c> {
    name: &'c str,
    call: &'c ScalarFunctionArgs,
    last: Option<Regex>,
}

impl<'c> Rehearsal<'c> {
    pub fn new(name: &'c str, call: &'c ScalarFunctionArgs) -> Self {
        Self { name, call, last: None }
    }

    /// For a row whose text has this many bytes. Faulty arguments are left for the function to report.
    pub fn of_row(&mut self, row: usize, bytes: usize) -> Result<()> {
        if bytes <= SHORT_BYTES {
            return Ok(());
        }
        let argument = |at: usize| {
            let value = match self.call.args.get(at)? {
                ColumnarValue::Array(values) => ScalarValue::try_from_array(values, row).ok()?,
                ColumnarValue::Scalar(value) => value.clone(),
            };
            (!value.is_null()).then(|| value.to_string())
        };
        let Some((text, pattern)) = argument(0).zip(argument(1)) else { return Ok(()) };
        let (most, flags) = match self.name {
            "regexp_instr" => (argument(3).and_then(|it| it.parse().ok()).unwrap_or(0), argument(4)),
            _ => (usize::MAX, argument(3)),
        };
        let flags = flags.unwrap_or_default().replace('g', "");
        let pattern = if flags.is_empty() { pattern } else { format!("(?{flags}){pattern}") };
        self.last =
            self.last.take().filter(|it| it.as_str() == pattern).or_else(|| Regex::new(&pattern).ok());
        let began = Instant::now();
        for _ in self.last.iter().flat_map(|regex| regex.find_iter(&text)).take(most).step_by(16) {
            check()?;
            if began.elapsed() > LONGEST {
                return exec_err!(
                    "{} would take over {LONGEST:?} for one text of {bytes} bytes: simplify the pattern, or shorten the text",
                    self.name
                );
            }
        }
        Ok(())
    }
}
