//! Cutting a stream of line protocol into requests, never inside a line.

use std::sync::mpsc::RecvTimeoutError;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use windlass_line::{MAX_LINE_BYTES, MAX_STRING_BYTES, Precision, skip_line, skip_whole_line};

use super::export::Export;
use super::input::{Input, blocks};
use super::rewrite::Rewriter;
use super::{Args, CHUNK_BYTES, Chunk, Numbers, Step, Steps};

/// A quote that is still open after this much text is a stray one: the longest string, with every character escaped.
const LOOKAHEAD_BYTES: usize = 2 * MAX_STRING_BYTES + 16;
/// The longest that a line of a slow pipe waits for others to share its request.
const LINGER: Duration = Duration::from_millis(200);
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Gives `steps` the whole input, in chunks of about `target_bytes`.
pub fn cut(args: &Args, input: Input, target_bytes: usize, steps: Steps) -> Result<()> {
    Cutter::new(args, target_bytes, steps).run(input, |_| false)
}

/// Reads the input without sending it, so that one with timestamps of several units leaves nothing behind.
pub fn check_units(args: &Args, input: Input) -> Result<()> {
    Cutter::new(args, CHUNK_BYTES, &mut |_| Ok(())).run(input, Export::has_begun)
}

struct Cutter<'a> {
    args: &'a Args,
    target_bytes: usize,
    steps: Steps<'a>,
    export: Export,
    rewriter: Rewriter<'a>,
    /// The chunk so far. It has an empty line in place of each comment, so that its lines keep their numbers.
    text: Vec<u8>,
    first_line: u64,
    lines: u64,
    /// When the chunk must go, once it has a line.
    due: Option<Instant>,
}

impl<'a> Cutter<'a> {
    fn new(args: &'a Args, target_bytes: usize, steps: Steps<'a>) -> Self {
        let (export, rewriter) = (Export::default(), Rewriter::new(&args.floats, args.precision()));
        Self {
            args,
            target_bytes,
            steps,
            export,
            rewriter,
            text: Vec::new(),
            first_line: 1,
            lines: 0,
            due: None,
        }
    }

    fn run(mut self, input: Input, is_enough: fn(&Export) -> bool) -> Result<()> {
        let (blocks, mut held) = (blocks(input), Vec::new());
        while !is_enough(&self.export) {
            let patience =
                self.due.map_or(Duration::MAX, |due| due.saturating_duration_since(Instant::now()));
            match blocks.recv_timeout(patience) {
                Ok(block) => {
                    let block = block?;
                    self.rewriter.set_time(block.arrived);
                    held.extend_from_slice(&block.bytes);
                    let taken = self.take_lines(&held, false)?;
                    held.drain(..taken);
                    if held.len() > MAX_LINE_BYTES + LOOKAHEAD_BYTES {
                        self.flush()?;
                        anyhow::bail!("line {} is longer than {MAX_LINE_BYTES} bytes", self.first_line);
                    }
                }
                Err(RecvTimeoutError::Timeout) => self.flush()?,
                Err(RecvTimeoutError::Disconnected) => {
                    self.take_lines(&held, true)?;
                    self.flush()?;
                    return self.export.end_definitions(self.args, self.steps);
                }
            }
        }
        Ok(())
    }

    /// Takes the lines that are certainly whole, and returns where they end.
    fn take_lines(&mut self, text: &[u8], ended: bool) -> Result<usize> {
        let mut at = 0;
        loop {
            // Files that were joined have a mark each.
            let unmarked = text[at..].strip_prefix(BYTE_ORDER_MARK).unwrap_or(&text[at..]);
            let Some(blanks) = unmarked.iter().position(|byte| !b" \t\r".contains(byte)) else {
                return Ok(at);
            };
            let start = text.len() - unmarked.len() + blanks;
            let is_data = !b"#\n".contains(&text[start]) && !self.export.is_defining();
            let end = match is_data {
                true => skip_whole_line(text, start).or_else(|| {
                    Some(skip_line(text, start)).filter(|end| text.len() - end > LOOKAHEAD_BYTES || ended)
                }),
                // A file whose lines end in CR alone must not pass for one long comment.
                false => memchr::memchr2(b'\n', b'\r', &text[start..])
                    .map(|found| start + found + 1)
                    .or(ended.then_some(text.len())),
            };
            let Some(end) = end else { return Ok(at) };
            if is_data {
                self.add(&text[start..end])?
            } else {
                self.pass(&text[start..end])?
            }
            at = end;
        }
    }

    fn add(&mut self, line: &[u8]) -> Result<()> {
        if self.text.len() + line.len() > self.target_bytes {
            self.flush()?;
        }
        ensure!(
            self.rewriter.append(line, &mut self.text),
            "line {}: its timestamp seems to be in another unit than those before it: name the unit with --precision",
            self.first_line + newlines(&self.text)
        );
        self.lines += 1;
        self.due.get_or_insert_with(|| Instant::now() + LINGER);
        Ok(())
    }

    /// Takes a line that holds no point.
    fn pass(&mut self, line: &[u8]) -> Result<()> {
        let said = String::from_utf8_lossy(line);
        if let Some(directive) = self.export.directive(said.trim_end_matches(['\r', '\n']))? {
            self.flush()?;
            self.export.follow(directive, self.args, self.steps)?;
            if self.args.precision() == Precision::Auto {
                self.rewriter = Rewriter::new(&self.args.floats, Precision::Nanoseconds);
            }
        }
        self.text.extend(line.ends_with(b"\n").then_some(b'\n'));
        if self.text.len() > self.target_bytes { self.flush() } else { Ok(()) }
    }

    fn flush(&mut self) -> Result<()> {
        let (text, lines, first_line) =
            (std::mem::take(&mut self.text), std::mem::take(&mut self.lines), self.first_line);
        (self.first_line, self.due) = (first_line + newlines(&text), None);
        if lines == 0 {
            return Ok(());
        }
        self.text.reserve(text.len());
        let is_exact = self.export.has_begun() && self.args.precision() == Precision::Auto;
        let precision = if is_exact { "ns".into() } else { self.args.precision.clone() };
        let database = self.export.database(self.args)?;
        (self.steps)(Step::Write(Chunk {
            may_overtake: false,
            database,
            precision,
            text: text.into(),
            numbers: Numbers::From(first_line),
            lines,
        }))
    }
}

pub fn newlines(text: &[u8]) -> u64 {
    memchr::memchr_iter(b'\n', text).count() as u64
}

#[cfg(test)]
mod tests {
    use std::io::{Cursor, Write};

    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Command {
        #[command(flatten)]
        args: Args,
    }

    fn chunks_of(flags: &[&str], input: Input, target_bytes: usize) -> Result<Vec<Chunk>> {
        let (args, mut chunks) = (Command::parse_from([&["write"], flags].concat()).args, Vec::new());
        cut(&args, input, target_bytes, &mut |step| {
            if let Step::Write(chunk) = step {
                chunks.push(chunk);
            }
            Ok(())
        })?;
        Ok(chunks)
    }

    fn texts(text: &str, target_bytes: usize) -> Result<Vec<(String, u64, u64)>> {
        let chunks = chunks_of(&["--db=d"], Box::new(Cursor::new(text.to_owned())), target_bytes)?;
        let show =
            |chunk: &Chunk| (String::from_utf8_lossy(&chunk.text).into(), chunk.numbers.of(0), chunk.lines);
        Ok(chunks.iter().map(show).collect())
    }

    #[test]
    fn a_string_with_newlines_stays_in_one_chunk() {
        let chunks = texts("# say \"\na s=\"x\nb v=1\n\" 1\n\nc v=2 2\n# end", 1).unwrap();
        assert_eq!(chunks, [("a s=\"x\nb v=1\n\" 1\n\n".into(), 2, 1), ("c v=2 2\n".into(), 6, 1)]);
    }

    #[test]
    fn a_long_input_comes_back_whole_with_true_line_numbers() {
        let comments = "# nothing here\r\n".repeat(400_000);
        let data = "log note=\"one\ntwo\" 1\n".repeat(300_000);
        let chunks = texts(&format!("{comments}{data}"), 1 << 20).unwrap();
        assert_eq!(chunks.iter().map(|chunk| chunk.2).sum::<u64>(), 300_000);
        let (text, first, _) = chunks.last().unwrap();
        assert_eq!(first + newlines(text.as_bytes()), 1_000_001);
        assert!(chunks.len() > 5 && chunks.iter().all(|chunk| chunk.0.ends_with("\" 1\n")));
    }

    #[test]
    fn an_endless_line_is_an_error_that_names_it() {
        let error = texts(&format!("a v=1\n{}", "x".repeat(2 * MAX_LINE_BYTES)), 1 << 20).unwrap_err();
        assert!(error.to_string().starts_with("line 2 is longer"));
    }

    #[test]
    fn a_pause_sends_the_whole_lines_and_keeps_an_open_string() {
        let (reader, mut writer) = std::io::pipe().unwrap();
        writer.write_all(b"a v=1 1\nb s=\"x\nc v=3 3\n").unwrap();
        let (args, mut writer, mut sent) =
            (Command::parse_from(["write", "--db=d"]).args, Some(writer), Vec::new());
        // The rest comes only once the first line has been sent.
        let mut send = |step| {
            if let Step::Write(chunk) = step {
                sent.push(chunk.text);
            }
            Ok(writer.take().map_or(Ok(()), |mut writer| writer.write_all(b"\" 2\n"))?)
        };
        cut(&args, Box::new(reader), 1 << 20, &mut send).unwrap();
        assert_eq!(sent, ["a v=1 1\n", "b s=\"x\nc v=3 3\n\" 2\n"]);
    }

    #[test]
    fn timestamps_of_two_units_are_refused() {
        let error =
            texts("a v=1 1790000000000000000\nbad 7\na v=2 0\n\na v=3 1800000000", 1 << 20).unwrap_err();
        assert!(error.to_string().starts_with("line 5: ") && error.to_string().ends_with("--precision"));
    }

    #[test]
    fn an_export_keeps_its_databases_and_policies_apart() {
        let export = "# DDL\nCREATE DATABASE a WITH NAME autogen\nCREATE DATABASE \"b \\\"c\" WITH NAME year\n# DML\n\
                      # CONTEXT-DATABASE:a\n# CONTEXT-RETENTION-POLICY:autogen\nt v=1 5\nt v=1 1790000000000000000\n\
                      # CONTEXT-DATABASE:b \"c\r\n# CONTEXT-RETENTION-POLICY:year\nt v=2 5\n";
        let chunks = chunks_of(&[], Box::new(export.as_bytes()), 1 << 20).unwrap();
        let targets: Vec<_> =
            chunks.iter().map(|chunk| (&*chunk.database, &*chunk.precision, chunk.lines)).collect();
        assert_eq!(targets, [("a", "ns", 2), ("b \"c/year", "ns", 1)]);
        assert!(chunks_of(&["--db=one"], Box::new(export.as_bytes()), 1 << 20).is_err());
    }
}
