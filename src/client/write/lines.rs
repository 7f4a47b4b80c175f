//! Cutting a stream of line protocol into requests, never inside a line.

use std::sync::mpsc::RecvTimeoutError;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use windlass_line::{
    BYTE_ORDER_MARK, Clock, Line, MAX_LINE_BYTES, MAX_STRING_BYTES, Precision, SyntaxError, first_line,
    skip_line, skip_whole_line,
};

use super::boundary::{End, end_of_line};
use super::export::Export;
use super::input::{Block, Input, blocks};
use super::rewrite::{Rewriter, Stamps, Unfit, timestamp};
use super::{Args, CHUNK_BYTES, Chunk, Numbers, Step, Steps};

/// A quote that is still open after this much text is a stray one: the longest string, with every character escaped.
const LOOKAHEAD_BYTES: usize = 2 * MAX_STRING_BYTES + 16;
/// The longest that a line of a slow pipe waits for others to share its request.
const LINGER: Duration = Duration::from_millis(200);
/// A quote that has kept the points of a pipe waiting for this long is a stray one too, unless it is an export's.
const QUOTE_PATIENCE: Duration = Duration::from_secs(2);
/// Fewer points than this may be chance, since text such as `exit code=1` is one.
const TELLING_POINTS: usize = 3;
/// For parsing a line whose time is of no interest.
const NO_CLOCK: Clock = Clock { precision: Precision::Nanoseconds, now: 0 };
/// How much of a refused line is shown.
const SHOWN_BYTES: usize = 256;

/// Gives `steps` the whole input, in chunks of about `target_bytes`.
pub fn cut(args: &Args, stamps: &mut Stamps, input: Input, target_bytes: usize, steps: Steps) -> Result<()> {
    Cutter::new(args, stamps, target_bytes, steps).run(input, |_| false)
}

/// Reads the input without sending it, so that one with timestamps of several units leaves nothing behind.
pub fn check_units(args: &Args, input: Input) -> Result<()> {
    Cutter::new(args, &mut Stamps::default(), CHUNK_BYTES, &mut |_| Ok(())).run(input, Export::has_heading)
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
    /// What has been read of a line that may not be whole yet.
    held: Vec<u8>,
    /// When the open quote in `held` counts as a stray one.
    quote_due: Option<Instant>,
    /// The input is inside a line that was refused for its length.
    is_skipping: bool,
    /// The first line whose end was guessed. Any line after it may be the text of its string.
    doubted_line: Option<u64>,
    /// How many lines in a row have ended as those of an export do.
    exported_lines: usize,
    /// A point has had no time, so this is no export.
    is_typed: bool,
}

impl<'a> Cutter<'a> {
    fn new(args: &'a Args, stamps: &'a mut Stamps, target_bytes: usize, steps: Steps<'a>) -> Self {
        let (export, rewriter) = (Export::default(), Rewriter::new(&args.floats, args.precision(), stamps));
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
            held: Vec::new(),
            quote_due: None,
            is_skipping: false,
            doubted_line: None,
            exported_lines: 0,
            is_typed: false,
        }
    }

    fn run(mut self, input: Input, is_enough: fn(&Export) -> bool) -> Result<()> {
        let read = self.read(input, is_enough);
        // The lines before one that stops the load are sent all the same.
        self.flush().and(read)?;
        self.export.end_definitions(self.args, self.steps)
    }

    fn read(&mut self, input: Input, is_enough: fn(&Export) -> bool) -> Result<()> {
        let blocks = blocks(input);
        while !is_enough(&self.export) {
            let due = self.due.into_iter().chain(self.quote_due).min();
            match blocks
                .recv_timeout(due.map_or(Duration::MAX, |due| due.saturating_duration_since(Instant::now())))
            {
                Ok(block) => self.take_block(block?)?,
                Err(RecvTimeoutError::Timeout) if due == self.quote_due => self.give_up_on_quote()?,
                Err(RecvTimeoutError::Timeout) => self.flush()?,
                Err(RecvTimeoutError::Disconnected) => return self.take_held(true),
            }
        }
        Ok(())
    }

    fn take_block(&mut self, Block { bytes, arrived }: Block) -> Result<()> {
        self.rewriter.set_time(arrived);
        let start = match self.is_skipping {
            true => memchr::memchr(b'\n', &bytes).unwrap_or(bytes.len()),
            false => 0,
        };
        self.is_skipping &= start == bytes.len();
        self.held.extend_from_slice(&bytes[start..]);
        if memchr::memchr2(b'\n', b'\r', &bytes).is_some() {
            self.take_held(false)?;
        }
        if self.held.len() > MAX_LINE_BYTES + LOOKAHEAD_BYTES {
            ensure!(!self.export.has_heading(), "line {}: {}", self.line_number(), SyntaxError::LineTooLong);
            self.doubt();
            let line = std::mem::take(&mut self.held);
            (self.is_skipping, self.quote_due) = (!line.ends_with(b"\n"), None);
            self.refuse(&line, &SyntaxError::LineTooLong)?;
        }
        Ok(())
    }

    fn take_held(&mut self, ended: bool) -> Result<()> {
        let mut held = std::mem::take(&mut self.held);
        let taken = self.take_lines(&held, ended)?;
        held.drain(..taken);
        self.quote_due = match self.quote_due.filter(|_| taken == 0) {
            None if !self.export.has_heading() && later_lines(&held).any(is_point) => {
                Some(Instant::now() + QUOTE_PATIENCE)
            }
            due => due,
        };
        self.held = held;
        Ok(())
    }

    /// The line does not go to a node, where a quote of the same chunk might yet close its string.
    fn give_up_on_quote(&mut self) -> Result<()> {
        let end = skip_line(&self.held, 0);
        // A string may still be arriving.
        if end == self.held.len() || !goes_on_with_points(&self.held) {
            self.quote_due = None;
            return Ok(());
        }
        self.doubt();
        let line: Vec<u8> = self.held.drain(..end).collect();
        self.quote_due = None;
        match first_line(&line).map(|start| Line::parse(&line, start, NO_CLOCK)) {
            Some(Err(error)) => self.refuse(&line, &error)?,
            _ => _ = self.take_lines(&line, true)?,
        }
        self.take_held(false)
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
                true if self.export.has_heading() || ended && self.may_end_export(&text[start..]) => {
                    self.length_in_export(&text[start..], ended)?.map(|length| start + length)
                }
                true => skip_whole_line(text, start).or_else(|| {
                    let end = Some(skip_line(text, start));
                    end.filter(|end| text.len() - end > LOOKAHEAD_BYTES || ended).inspect(|_| self.doubt())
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

    /// Whether `rest` is the unended last line of what seems to be an export without a heading.
    fn may_end_export(&self, rest: &[u8]) -> bool {
        !self.is_typed
            && self.exported_lines >= TELLING_POINTS
            && memchr::memchr2(b'\n', b'\r', rest).is_none()
    }

    /// Of the line that `text` starts with, if that is whole.
    fn length_in_export(&self, text: &[u8], ended: bool) -> Result<Option<usize>> {
        match end_of_line(text, self.export.is_influx1()) {
            End::At(length) => Ok(Some(length)),
            End::Unseen | End::InString if !ended => Ok(None),
            // Only a time of 19 digits is sure to be whole.
            End::Unseen if timestamp(text).is_some_and(|it| it.unsigned_abs() >= 10u64.pow(18)) => {
                Ok(Some(text.len()))
            }
            End::Unseen | End::InString => {
                bail!(
                    "line {}: the export ends in the middle of this line, or lacks its last line end",
                    self.line_number()
                )
            }
            End::Lost => bail!("line {}: a string of the export lacks its closing quote", self.line_number()),
        }
    }

    fn doubt(&mut self) {
        self.doubted_line = self.doubted_line.or_else(|| Some(self.line_number()));
    }

    fn add(&mut self, line: &[u8]) -> Result<()> {
        let has_nanos = matches!(line.trim_ascii_end().last_chunk::<20>(), Some([b' ', time @ ..]) if time.iter().all(u8::is_ascii_digit));
        self.exported_lines = if has_nanos { self.exported_lines + 1 } else { 0 };
        self.is_typed = self.is_typed || !has_nanos && timestamp(line).is_none() && is_point(line);
        if self.rewriter.needs_nanos(line) {
            self.flush()?;
            self.rewriter.give_nanos();
        } else if self.text.len() + line.len() > self.target_bytes {
            self.flush()?;
        }
        match self.rewriter.append(line, &mut self.text) {
            Ok(()) => {}
            Err(Unfit::Malformed(error)) => return self.refuse(line, &error),
            Err(Unfit::OtherUnit) => bail!(
                "line {}: its timestamp seems to be in another unit than {}: name the unit with --precision",
                self.line_number(),
                if self.rewriter.precision() == Precision::Auto { "those before it" } else { "nanoseconds" }
            ),
        }
        self.lines += 1;
        self.due.get_or_insert_with(|| Instant::now() + LINGER);
        Ok(())
    }

    /// Reports a line that is not sent.
    fn refuse(&mut self, line: &[u8], error: &SyntaxError) -> Result<()> {
        let text = String::from_utf8_lossy(line[..line.len().min(SHOWN_BYTES)].trim_ascii()).into();
        let step = Step::Refuse { line: self.line_number(), reason: error.to_string(), text };
        self.flush()?;
        self.first_line += newlines(line);
        (self.steps)(step)
    }

    fn line_number(&self) -> u64 {
        self.first_line + newlines(&self.text)
    }

    /// Takes a line that holds no point.
    fn pass(&mut self, line: &[u8]) -> Result<()> {
        let said = String::from_utf8_lossy(line);
        if let Some(directive) = self.export.directive(said.trim_end_matches(['\r', '\n']))? {
            if let Some(open) = self.doubted_line {
                bail!(
                    "line {}: it says how to load the next lines, but may be text in a string that line {open} leaves open",
                    self.line_number()
                );
            }
            self.flush()?;
            self.export.follow(directive, self.args, self.steps)?;
            if self.args.precision() == Precision::Auto {
                self.rewriter.expect_nanos(self.export.has_heading());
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
        let precision = self.rewriter.precision().name().into();
        let database = self.export.database(self.args)?;
        let step = if self.export.means_default(&database) { Step::WriteToDefault } else { Step::Write };
        (self.steps)(step(Chunk {
            may_overtake: false,
            is_influx1: self.export.is_influx1(),
            database,
            precision,
            text: text.into(),
            numbers: Numbers::From(first_line),
            lines,
        }))
    }
}

/// The lines after the first that are neither blank nor comments. The last may not be whole.
fn later_lines(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    let lines = text.split_inclusive(|&byte| byte == b'\n').skip(1).map(<[u8]>::trim_ascii_start);
    lines.filter(|line| !line.is_empty() && !line.starts_with(b"#"))
}

fn is_point(line: &[u8]) -> bool {
    line.ends_with(b"\n") && Line::parse(line, 0, NO_CLOCK).is_ok()
}

/// Whether the lines after the first are points rather than text: most must be, and several unless all have timestamps.
fn goes_on_with_points(text: &[u8]) -> bool {
    let points = later_lines(text).filter(|line| is_point(line)).count();
    2 * points > later_lines(text).count()
        && (points >= TELLING_POINTS
            || later_lines(text).all(|line| is_point(line) && timestamp(line).is_some()))
}

pub fn newlines(text: &[u8]) -> u64 {
    memchr::memchr_iter(b'\n', text).count() as u64
}

#[cfg(test)]
mod tests {
    use std::io::{Cursor, Write};

    use clap::Parser;

    use super::*;
    use crate::client::write::input::now;

    #[derive(Parser)]
    struct Command {
        #[command(flatten)]
        args: Args,
    }

    fn chunks_of(flags: &[&str], input: Input, target_bytes: usize) -> Result<Vec<Chunk>> {
        let (args, mut chunks) = (Command::parse_from([&["write"], flags].concat()).args, Vec::new());
        cut(&args, &mut Stamps::default(), input, target_bytes, &mut |step| {
            if let Step::Write(chunk) | Step::WriteToDefault(chunk) = step {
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

    /// Each chunk as its first line's number, unit and text, and each refusal as its line's number.
    fn steps_of(flags: &[&str], input: Input, mut on_step: impl FnMut()) -> (Vec<String>, Result<()>) {
        let (args, mut steps) =
            (Command::parse_from([&["write", "--db=d"], flags].concat()).args, Vec::new());
        let result = cut(&args, &mut Stamps::default(), input, 1 << 20, &mut |step| {
            steps.push(match step {
                Step::Write(it) | Step::WriteToDefault(it) => {
                    format!("{} {} {}", it.numbers.of(0), it.precision, it.text.escape_ascii())
                }
                Step::Refuse { line, .. } => format!("refused {line}"),
                _ => unreachable!(),
            });
            on_step();
            Ok(())
        });
        (steps, result)
    }

    #[test]
    fn an_endless_line_costs_only_itself() {
        let text = format!("a v=1 1\n{}\nb v=2 2\n", "x".repeat(2 * MAX_LINE_BYTES));
        let (steps, result) = steps_of(&[], Box::new(Cursor::new(text)), || ());
        assert_eq!(steps, [r"1 auto a v=1 1\n", "refused 2", r"2 auto \nb v=2 2\n"]);
        result.unwrap();
    }

    #[test]
    fn a_stray_quote_does_not_hold_a_pipe_up() {
        let (reader, mut writer) = std::io::pipe().unwrap();
        writer.write_all(b"a s=\"cut\nb v=2 2\n").unwrap();
        let mut writer = Some(writer);
        let (steps, _) = steps_of(&[], Box::new(reader), || writer = None);
        assert_eq!(steps, ["refused 1", r"2 auto b v=2 2\n"]);
    }

    const HEADINGS: [&str; 2] = ["# WINDLASS EXPORT\n", "# INFLUXDB EXPORT: all\n"];
    const LURE: &str = "log s=\"a\n# CONTEXT-RETENTION-POLICY: other\nm v=666 1\nm v=666 2\n";

    #[test]
    fn a_string_that_stalls_sends_no_line_elsewhere() {
        let load = |heading: &str| {
            let ((reader, mut writer), head) = (std::io::pipe().unwrap(), format!("{heading}{LURE}"));
            std::thread::spawn(move || {
                writer.write_all(head.as_bytes())?;
                std::thread::sleep(2 * QUOTE_PATIENCE);
                writer.write_all(b"\" 5\n")
            });
            chunks_of(&["--db=d"], Box::new(reader), 1 << 20)
        };
        std::thread::scope(|scope| {
            for heading in HEADINGS {
                scope.spawn(move || {
                    let [only] = &load(heading).unwrap()[..] else { panic!("{heading}") };
                    assert_eq!((&*only.database, only.lines), ("d", 1));
                    assert_eq!(only.text, format!("\n{LURE}\" 5\n"));
                });
            }
            assert!(load("").is_err_and(|error| error.to_string().contains("line 1 leaves open")));
        });
    }

    #[test]
    fn an_export_that_is_cut_within_a_string_saves_none_of_it() {
        for (heading, length) in HEADINGS.into_iter().flat_map(|it| (1..=LURE.len()).map(move |at| (it, at)))
        {
            let text = format!("{heading}a v=1 1\n{}", &LURE[..length]);
            let (steps, result) = steps_of(&[], Box::new(Cursor::new(text)), || ());
            assert_eq!(steps, [r"1 n \na v=1 1\n"]);
            assert!(result.unwrap_err().to_string().starts_with("line 3: the export ends"));
        }
    }

    #[test]
    fn no_tag_of_influxdb_opens_a_string() {
        let text = format!(
            "{}m,a=x\\\\ y,b=\"z s=\" \n# CONTEXT-RETENTION-POLICY: other\nm v=6 1\n\" 5\n",
            HEADINGS[1]
        );
        let chunks = chunks_of(&["--db=d"], Box::new(Cursor::new(text)), 1).unwrap();
        assert_eq!(Vec::from_iter(chunks.iter().map(|it| &*it.database)), ["d"]);
    }

    #[test]
    fn text_that_happens_to_be_a_point_does_not_end_a_string() {
        for text in ["exit code=1\n", "exit code=1\nsee ", "b v=2 2\nb v=", "a\nb\nc\nb v=1\nb v=2\nb v=3\n"]
        {
            assert!(!goes_on_with_points(format!("a s=\"x\n{text}").as_bytes()), "{text}");
        }
        for text in ["# next\n\nb v=2 2\n", "b v=1\nbad\nb v=2\nb v=3\nb v"] {
            assert!(goes_on_with_points(format!("a s=\"x\n{text}").as_bytes()), "{text}");
        }
    }

    #[test]
    fn readings_within_one_coarse_unit_stay_apart() {
        let input = "a v=0 7\na v=1\na v=2\na v=3 8\na v=4 9223372037\n";
        let began = now();
        let (steps, _) = steps_of(&["--precision=s"], Box::new(input.as_bytes()), || ());
        assert_eq!((&*steps[0], &*steps[2]), (r"1 s a v=0 7\n", "refused 5"));
        let first: i64 = steps[1]["2 n a v=1 ".len()..][..19].parse().unwrap();
        assert_eq!(steps[1], format!(r"2 n a v=1 {first}\na v=2 {}\na v=3 8000000000\n", first + 1));
        assert!((began..=now()).contains(&first));
    }

    #[test]
    fn the_lines_before_one_that_stops_the_load_are_sent() {
        let (steps, result) =
            steps_of(&[], Box::new("a v=1 1790000000\na v=2 1790000000000\n".as_bytes()), || ());
        assert_eq!(steps, [r"1 auto a v=1 1790000000\n"]);
        assert!(result.is_err());
    }

    #[test]
    fn only_a_true_export_is_taken_for_nanoseconds_unasked() {
        let file = "# DML\n# CONTEXT-DATABASE: a\nt v=1 1790000000\n";
        assert!(texts(file, 1 << 20).unwrap_err().to_string().ends_with("--precision"));
        let (steps, _) =
            steps_of(&[], Box::new(Cursor::new(format!("# INFLUXDB EXPORT: all\n{file}"))), || ());
        assert_eq!(steps, [r"3 n \nt v=1 1790000000\n"]);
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
        cut(&args, &mut Stamps::default(), Box::new(reader), 1 << 20, &mut send).unwrap();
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
        assert_eq!(targets, [("a", "n", 2), ("b \"c/year", "n", 1)]);
        assert!(chunks_of(&["--db=one"], Box::new(export.as_bytes()), 1 << 20).is_err());
    }
}
