//! Finding the header and the delimiter of a CSV file, and reading its rows.

use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use csv::{ByteRecord, Reader, ReaderBuilder, StringRecord, Terminator};
use encoding_rs::Encoding;
use encoding_rs_io::DecodeReaderBytesBuilder;
use indicatif::ProgressBar;

use super::number::Decimal;
use super::{Header, Options, Sheet, Visitor, input};

const DELIMITERS: [u8; 4] = *b"|\t;,";
/// The header must end within this much of the file, and within this many lines.
const HEAD_BYTES: u64 = 1 << 20;
const HEAD_LINES: usize = 200;
const NOT_UTF8: &str = "it is not UTF-8: name the file's encoding, as in --encoding windows-1252";

pub struct Csv {
    path: PathBuf,
    encoding: Option<&'static Encoding>,
    delimiter: u8,
    /// LF, or CR in a file that has none.
    line_end: u8,
    /// The bytes and the lines up to the end of the header.
    skip: (u64, u64),
    header: Header,
}

fn text(
    path: &Path,
    encoding: Option<&'static Encoding>,
    progress: &ProgressBar,
) -> Result<impl Read + use<>> {
    let mut decoder = DecodeReaderBytesBuilder::new();
    Ok(decoder
        .encoding(encoding)
        .bom_override(true)
        .utf8_passthru(true)
        .strip_bom(true)
        .build(input::open(path, progress)?))
}

fn reader<R: Read>(input: R, delimiter: u8, line_end: u8) -> Reader<R> {
    let mut builder = ReaderBuilder::new();
    builder.has_headers(false).flexible(true).buffer_capacity(1 << 16);
    builder.delimiter(delimiter).terminator(Terminator::Any(line_end)).from_reader(input)
}

/// A quote after a blank is an ordinary character to the reader, though not to whoever typed it.
#[inline]
pub fn unpadded(cell: &str) -> &str {
    if let [b'!'..=b'~', .., b'!'..=b'~'] = cell.as_bytes() {
        return cell;
    }
    let trimmed = cell.trim();
    let quoted =
        trimmed.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')).filter(|_| cell.starts_with(' '));
    quoted.unwrap_or(trimmed)
}

impl Csv {
    /// The header is the widest line near the top that has the column of times. Titles and comments may be above it.
    pub fn open(path: &Path, options: &Options) -> Result<Self> {
        let mut head = Vec::new();
        text(path, options.encoding, &ProgressBar::hidden())?.take(HEAD_BYTES).read_to_end(&mut head)?;
        ensure!(!head.trim_ascii().is_empty(), "the file is empty");
        let line_end = if head.contains(&b'\n') { b'\n' } else { b'\r' };
        let lines: Vec<_> = head.split_inclusive(|&byte| byte == line_end).take(HEAD_LINES).collect();
        // Making a reader takes 10 µs, so lines that cannot be the header get none. A quote may go on into the next.
        let wanted = options.time.split(',').next().unwrap_or_default().trim().to_lowercase();
        let may_be_header = |&number: &usize| {
            lines[number].contains(&b'"')
                || String::from_utf8_lossy(lines[number]).to_lowercase().contains(&wanted)
        };
        let candidates = (0..lines.len())
            .rev()
            .filter(may_be_header)
            .flat_map(|number| DELIMITERS.map(|delimiter| (number, delimiter)));
        let headers = candidates.filter_map(|(number, delimiter)| {
            let start: usize = lines[..number].iter().map(|line| line.len()).sum();
            let (mut cells, mut record) = (reader(&head[start..], delimiter, line_end), ByteRecord::new());
            cells.read_byte_record(&mut record).ok().filter(|_| !lines[number].trim_ascii().is_empty())?;
            let names: Vec<_> =
                record.iter().map(|name| unpadded(&String::from_utf8_lossy(name)).to_owned()).collect();
            Header::time_columns(&names, &options.time)
                .map(|_| (names, number, delimiter, start..start + cells.position().byte() as usize))
        });
        let is_comment = |number: usize| lines[number].starts_with(b"#");
        let widest = headers.max_by_key(|(names, number, ..)| {
            (!is_comment(*number), names.iter().filter(|name| !name.is_empty()).count())
        });
        let (names, number, delimiter, bytes) = widest.with_context(|| {
            let first = lines
                .iter()
                .map(|line| String::from_utf8_lossy(line.trim_ascii()))
                .find(|line| !line.is_empty());
            let hint = if head.contains(&0) || str::from_utf8(lines.first().unwrap_or(&&[][..])).is_err() {
                ", or --encoding"
            } else {
                ""
            };
            format!(
                "no line near the top has a column {:?}: name it with --time{hint}. The file begins {:.200}",
                options.time,
                first.unwrap_or_default()
            )
        })?;
        ensure!(str::from_utf8(&head[bytes.clone()]).is_ok(), "line {}: {NOT_UTF8}", number + 1);
        let header = Header {
            kinds: vec![None; names.len()],
            names,
            usual_decimal: (delimiter != b';').then_some(Decimal::Point),
            is_padded: true,
            preamble: lines[..number].iter().filter(|line| !line.trim_ascii().is_empty()).count(),
        };
        let skip = (bytes.end as u64, memchr::memchr_iter(line_end, &head[..bytes.end]).count() as u64);
        Ok(Self { path: path.into(), encoding: options.encoding, delimiter, line_end, skip, header })
    }
}

impl Sheet for Csv {
    fn header(&self) -> &Header {
        &self.header
    }

    fn rows(&self, progress: &ProgressBar, visit: Visitor) -> Result<()> {
        let (mut input, end) =
            (text(&self.path, self.encoding, progress)?, [self.line_end, 0, self.line_end]);
        std::io::copy(&mut input.by_ref().take(self.skip.0), &mut std::io::sink())?;
        // A last row of our own shows a quote that is never closed, by being inside it.
        let mut rows = reader(input.chain(&end[..]), self.delimiter, self.line_end);
        let (mut bytes, mut count) = (ByteRecord::new(), 0);
        while rows.read_byte_record(&mut bytes)? && bytes.as_slice() != [0] {
            let is_open = bytes.as_slice().ends_with(&end);
            count += 1;
            let inside = bytes.as_slice().iter().filter(|&&byte| byte == b'\n').count() as u64;
            let last =
                if self.line_end == b'\n' { rows.position().line() - u64::from(!is_open) } else { count };
            let (cells, problem) = match StringRecord::from_byte_record(bytes) {
                Ok(cells) => {
                    (cells, is_open.then_some("a quote is never closed, so nothing after it was read"))
                }
                Err(error) => {
                    (StringRecord::from_byte_record_lossy(error.into_byte_record()), Some(NOT_UTF8))
                }
            };
            if visit(self.skip.1 + last.saturating_sub(inside), &cells, problem)?.is_break() {
                break;
            }
            bytes = cells.into_byte_record();
        }
        Ok(())
    }
}
