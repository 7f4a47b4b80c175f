//! CSV and Parquet files, as rows of one table.
//!
//! A file is read twice, each time to its end: to find the one reading that all of it bears out, and then to be sent.
//! So one that is ambiguous is refused before anything of it is saved. Parquet whose types leave nothing to read is sent as columns.

mod ahead;
mod columns;
mod convert;
mod csv;
mod doubts;
mod keyed;
mod keys;
mod later;
mod layout;
mod notation;
mod notes;
pub mod number;
mod parquet;
mod records;
mod register;
mod repeats;
pub mod row;
#[cfg(test)]
mod tests;
pub mod time;
mod totals;
mod units;
pub mod value;
mod zone;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::ops::ControlFlow;
use std::path::Path;

use anyhow::Result;
use chrono_tz::Tz;
use encoding_rs::Encoding;
use indicatif::ProgressBar;
use tempfile::NamedTempFile;
use windlass_base::ColumnKind;
use windlass_catalog::AssetSchema;

use self::columns::Survey;
use self::convert::Converter;
pub use self::keys::Keys;
use self::number::Decimal;
pub use self::repeats::Repeats;
use self::row::Row;
use self::time::DateOrder;
use self::zone::Pass;
use super::{Args, Steps, input};

#[derive(clap::Args)]
#[command(next_help_heading = "CSV and Parquet")]
#[group(id = "table_options")]
pub struct Options {
    /// The table that the rows go to. With it, the files are CSV or Parquet
    #[arg(long, short)]
    pub table: Option<String>,

    /// The column of times, or one of dates and one of times as DATE,TIME
    #[arg(long, value_name = "COLUMN", default_value = "time", requires = "table")]
    time: String,

    /// The columns that say which device a row is of
    #[arg(long, value_name = "NAMES", value_delimiter = ',', requires = "table")]
    tags: Vec<String>,

    /// The primary key of a table without time, which is created if need be
    #[arg(long, value_name = "NAMES", value_delimiter = ',', requires = "table", conflicts_with_all = ["time", "tags"])]
    pub key: Vec<String>,

    /// Columns that are saved as integers. Numbers are floats unless the table has them as something else
    #[arg(long, value_name = "NAMES", value_delimiter = ',', requires = "table")]
    integers: Vec<String>,

    /// Columns that are saved as text, whatever they hold
    #[arg(long, value_name = "NAMES", value_delimiter = ',', requires = "table")]
    strings: Vec<String>,

    /// The zone of times that give none, such as Europe/Oslo
    #[arg(long, default_value = "UTC", requires = "table")]
    zone: Tz,

    /// Which pass of the hour that clocks repeat a series' rows are of, where their times do not step back [default: as the file shows]
    #[arg(long, value_name = "PASS", requires = "table")]
    repeated_hour: Option<Pass>,

    /// Whether 01/02/25 has the day, the month or the year first [default: as the file shows]
    #[arg(long, requires = "table")]
    date_order: Option<DateOrder>,

    /// What comes before the fraction of a number [default: as the file shows]
    #[arg(long, requires = "table")]
    decimal: Option<Decimal>,

    /// A line of other words is a row of units or a note, and not the header of a second export
    #[arg(long, requires = "table")]
    one_header: bool,

    /// Of a CSV file that is not UTF-8 and has no byte-order mark, such as windows-1252
    #[arg(long, value_parser = encoding, requires = "table")]
    encoding: Option<&'static Encoding>,
}

fn encoding(label: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label(label.as_bytes()).ok_or("expected a name such as windows-1252 or utf-16le")
}

/// The kinds of the columns that the table has already.
pub type Known = BTreeMap<String, ColumnKind>;

struct Header {
    names: Vec<String>,
    /// The kinds that the file itself gives its columns, where it does.
    kinds: Vec<Option<ColumnKind>>,
    /// Its cells are parted as is usual where a comma comes before a fraction.
    has_semicolons: bool,
    /// How many lines that are not empty come before it.
    preamble: usize,
}

type Visitor<'a> = &'a mut dyn FnMut(&Row) -> ControlFlow<()>;

trait Sheet: Sync {
    fn header(&self) -> &Header;

    /// Reads the rows, from the first.
    fn rows(&self, progress: &ProgressBar, visit: Visitor) -> Result<()>;
}

pub fn read(
    args: &Args,
    known: &Known,
    repeats: &mut Repeats,
    path: &Path,
    progress: &ProgressBar,
    steps: Steps,
) -> Result<()> {
    let copy = copy_of_pipe(path, progress)?;
    let path = copy.as_ref().map_or(path, NamedTempFile::path);
    let parquet = is_parquet(path)?.then(|| parquet::Parquet::open(path)).transpose()?;
    let sheet: &dyn Sheet = match &parquet {
        Some(parquet) => parquet,
        None => &csv::Csv::open(path, args, known)?,
    };
    let mut survey = Survey::new(args, known, sheet.header())?;
    let typed = parquet.as_ref().filter(|it| survey.is_settled_by(&it.schema) && !it.has_int96);
    match typed {
        Some(parquet) => parquet.check_pages()?,
        None => ahead::rows(sheet, progress, |row| {
            survey.add(row);
            Ok(())
        })?,
    }
    let mut converter = Converter::new(args, survey.finish()?, repeats, steps)?;
    match typed {
        Some(parquet) => parquet.feed(&mut converter, progress)?,
        None => ahead::rows(sheet, progress, |row| converter.add(row))?,
    }
    converter.finish()
}

/// For a table without time, whose schema is `known` unless it is yet to be created.
pub fn read_keyed(
    args: &Args,
    known: Option<&AssetSchema>,
    path: &Path,
    progress: &ProgressBar,
    steps: Steps,
) -> Result<()> {
    let copy = copy_of_pipe(path, progress)?;
    let path = copy.as_ref().map_or(path, NamedTempFile::path);
    match is_parquet(path)? {
        true => keyed::read(args, known, &parquet::Parquet::open(path)?, progress, steps),
        false => keyed::read(args, known, &register::Register::open(path, args)?, progress, steps),
    }
}

fn copy_of_pipe(path: &Path, progress: &ProgressBar) -> Result<Option<NamedTempFile>> {
    if input::can_be_read_twice(path) {
        return Ok(None);
    }
    let mut copy = NamedTempFile::new()?;
    std::io::copy(&mut input::open(path, progress)?, &mut copy)?;
    Ok(Some(copy))
}

fn is_parquet(path: &Path) -> Result<bool> {
    let mut start = Vec::new();
    File::open(path)?.take(parquet::MAGIC.len() as u64).read_to_end(&mut start)?;
    Ok(start == parquet::MAGIC)
}

impl Header {
    /// The column of this name or, failing that, the one that differs from it only in case.
    fn position(names: &[String], name: &str) -> Option<usize> {
        let like = |other: &String| other.trim().to_lowercase() == name.trim().to_lowercase();
        names.iter().position(|other| other == name).or_else(|| names.iter().position(like))
    }

    /// The one or two columns that `--time` names.
    fn time_columns(names: &[String], flag: &str) -> Option<Vec<usize>> {
        let each = || flag.split(',').map(|name| Self::position(names, name)).collect();
        Self::position(names, flag).map(|only| vec![only]).or_else(each)
    }
}
