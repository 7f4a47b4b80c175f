//! Cutting a stream of line protocol into requests, never inside a line.

use std::io::Read;

use anyhow::{Result, ensure};
use bytes::Bytes;
use windlass_line::{MAX_LINE_BYTES, MAX_STRING_BYTES, first_line, next_line, skip_line};

/// Whether a newline is inside a string depends on up to this much of what follows: the longest string,
/// with every character escaped.
const LOOKAHEAD_BYTES: usize = 2 * MAX_STRING_BYTES + 16;

pub struct Chunk {
    pub text: Bytes,
    /// How many newlines come before it in the input.
    pub newlines_before: u64,
    /// Its lines of data, not counting comments and blank lines.
    pub lines: u64,
}

pub struct Chunks<R> {
    input: R,
    target_bytes: usize,
    buffer: Vec<u8>,
    ended: bool,
    newlines: u64,
}

impl<R: Read> Chunks<R> {
    pub fn new(input: R, target_bytes: usize) -> Self {
        Self { input, target_bytes, buffer: Vec::new(), ended: false, newlines: 0 }
    }

    /// The next chunk, which has at least one line of data.
    pub fn next(&mut self) -> Result<Option<Chunk>> {
        let mut wanted = self.target_bytes + LOOKAHEAD_BYTES;
        loop {
            self.fill(wanted)?;
            let (end, lines) = self.whole_lines();
            if lines > 0 {
                let newlines_before = self.newlines;
                return Ok(Some(Chunk { text: self.take(end), newlines_before, lines }));
            } else if self.ended {
                return Ok(None);
            } else if end > 0 {
                self.take(end);
            } else {
                let number = self.newlines + 1;
                ensure!(
                    wanted <= MAX_LINE_BYTES + LOOKAHEAD_BYTES,
                    "line {number} is longer than {MAX_LINE_BYTES} bytes"
                );
                wanted += LOOKAHEAD_BYTES;
            }
        }
    }

    fn fill(&mut self, wanted: usize) -> Result<()> {
        let missing = wanted.saturating_sub(self.buffer.len());
        if !self.ended {
            self.buffer.reserve(missing);
            self.ended = self.input.by_ref().take(missing as u64).read_to_end(&mut self.buffer)? < missing;
        }
        Ok(())
    }

    /// Where the lines that are certainly whole end, and how many of them hold data.
    fn whole_lines(&self) -> (usize, u64) {
        let text = &self.buffer[..];
        let certain = if self.ended { text.len() } else { text.len() - LOOKAHEAD_BYTES };
        let (mut end, mut lines, mut next) = (0, 0, first_line(text));
        while let Some(start) = next {
            let line_end = skip_line(text, start);
            if line_end > certain || (lines > 0 && line_end > self.target_bytes) {
                break;
            }
            (end, lines, next) = (line_end, lines + 1, next_line(text, line_end));
        }
        if lines == 0 {
            let comments = &text[..next.unwrap_or(text.len())];
            end = memchr::memrchr(b'\n', comments).map_or(0, |newline| newline + 1);
        }
        (end, lines)
    }

    fn take(&mut self, end: usize) -> Bytes {
        let rest = self.buffer.split_off(end);
        let taken = std::mem::replace(&mut self.buffer, rest);
        self.newlines += memchr::memchr_iter(b'\n', &taken).count() as u64;
        taken.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cut(text: &str, target_bytes: usize) -> Result<Vec<(String, u64, u64)>> {
        let mut chunks = Chunks::new(text.as_bytes(), target_bytes);
        let all = std::iter::from_fn(|| chunks.next().transpose());
        all.map(|chunk| {
            chunk.map(|chunk| {
                (String::from_utf8_lossy(&chunk.text).into(), chunk.newlines_before, chunk.lines)
            })
        })
        .collect()
    }

    #[test]
    fn a_string_with_newlines_stays_in_one_chunk() {
        let chunks = cut("# say \"\na s=\"x\nb v=1\n\" 1\n\nc v=2 2\n# end", 1).unwrap();
        assert_eq!(chunks, [("# say \"\na s=\"x\nb v=1\n\" 1\n".into(), 0, 1), ("\nc v=2 2\n".into(), 4, 1)]);
    }

    #[test]
    fn a_long_input_comes_back_whole_with_true_line_numbers() {
        let comments = "# nothing here\n".repeat(400_000);
        let data = "log note=\"one\ntwo\" 1\n".repeat(300_000);
        let chunks = cut(&format!("{comments}{data}"), 1 << 20).unwrap();
        assert_eq!(chunks.iter().map(|chunk| chunk.2).sum::<u64>(), 300_000);
        let (text, before, _) = chunks.last().unwrap();
        assert_eq!(before + text.matches('\n').count() as u64, 1_000_000);
        assert!(chunks.len() > 5 && chunks.iter().all(|chunk| chunk.0.ends_with("\" 1\n")));
    }

    #[test]
    fn an_endless_line_is_an_error_that_names_it() {
        let error = cut(&format!("a v=1\n{}", "x".repeat(2 * MAX_LINE_BYTES)), 1 << 20).unwrap_err();
        assert!(error.to_string().starts_with("line 2 is longer"));
    }
}
