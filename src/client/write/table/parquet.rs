//! The rows of a Parquet file, as the text that a clean CSV file would have.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use arrow::datatypes::DataType;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use csv::StringRecord;
use indicatif::{ProgressBar, ProgressStyle};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder as Builder;
use windlass_base::ColumnKind;

use super::number::Decimal;
use super::{Header, Sheet, Visitor};

pub const MAGIC: &[u8] = b"PAR1";

pub struct Parquet {
    path: PathBuf,
    header: Header,
}

impl Parquet {
    pub fn open(path: &Path) -> Result<Self> {
        let schema = Builder::try_new(File::open(path)?)?.schema().clone();
        let kinds = schema.fields().iter().map(|field| {
            let values = if let DataType::Dictionary(_, values) = field.data_type() {
                values
            } else {
                field.data_type()
            };
            Ok(Some(match values {
                DataType::Boolean => ColumnKind::Boolean,
                _ if values.is_numeric() => ColumnKind::Float,
                _ if values.is_nested() => {
                    bail!("the column {} holds lists or structures, which no table can", field.name())
                }
                _ => ColumnKind::String,
            }))
        });
        let (names, kinds) = (
            schema.fields().iter().map(|field| field.name().clone()).collect(),
            kinds.collect::<Result<_>>()?,
        );
        let header =
            Header { names, kinds, usual_decimal: Some(Decimal::Point), is_padded: false, preamble: 0 };
        Ok(Self { path: path.into(), header })
    }
}

impl Sheet for Parquet {
    fn header(&self) -> &Header {
        &self.header
    }

    /// A row's line is its number, from 1.
    fn rows(&self, progress: &ProgressBar, visit: Visitor) -> Result<()> {
        let builder = Builder::try_new(File::open(&self.path)?)?;
        progress.reset();
        progress.set_length(builder.metadata().file_metadata().num_rows() as u64);
        progress
            .set_style(ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} rows, {eta} left")?);
        let (options, mut cells, mut cell, mut line) =
            (FormatOptions::new(), StringRecord::new(), String::new(), 0);
        for batch in builder.build()? {
            let batch = batch?;
            let columns = batch.columns().iter().map(|column| ArrayFormatter::try_new(column, &options));
            let columns = columns.collect::<Result<Vec<_>, _>>()?;
            for row in 0..batch.num_rows() {
                cells.clear();
                for column in &columns {
                    cell.clear();
                    column.value(row).write(&mut cell)?;
                    cells.push_field(&cell);
                }
                line += 1;
                if visit(line, &cells, None)?.is_break() {
                    return Ok(());
                }
            }
            progress.set_position(line);
        }
        Ok(())
    }
}
