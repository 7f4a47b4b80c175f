//! The same rows in every format, and loading a body as a node does. `fuzz/` uses them too.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use arrow::array::*;
use arrow::datatypes::Int32Type;
use arrow::ipc::CompressionType;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use windlass_base::{ColumnId, ColumnKind, HashMap, TableId};
use windlass_batch::RowsBuilder;
use windlass_frame::copy::{BINARY_HEADER, BINARY_TRAILER, Copy, Dialect, Format, Header};
use windlass_frame::{Cutter, Decoder, Encoder, IpcOrParquet, Naming, Precision};
use windlass_line::{Layout, Layouts};
use windlass_quota::Pool;

#[global_allocator]
static ALLOCATOR: windlass_quota::Allocator = windlass_quota::Allocator;

pub const CAP: usize = 16 << 20;
const FRAME_BYTES: usize = 1 << 10;
pub const ROWS: usize = 40;
/// A load could be cancelled between any two.
const MAX_FRAMES: usize = 1000;
const COLUMNS: [(&str, ColumnKind); 5] = [
    ("id", ColumnKind::Tag),
    ("kw", ColumnKind::Float),
    ("n", ColumnKind::Unsigned),
    ("i", ColumnKind::Integer),
    ("s", ColumnKind::String),
];

struct One(Layout);

impl Layouts for One {
    fn get(&mut self, _: &[u8]) -> Option<&Layout> {
        Some(&self.0)
    }
}

fn known() -> HashMap<String, ColumnKind> {
    COLUMNS.iter().map(|&(name, kind)| (name.into(), kind)).collect()
}

#[derive(Debug, PartialEq)]
pub enum End {
    /// The binary rows.
    Rows(usize, Vec<u8>),
    Refused(String),
    OverCap,
    /// The node answers 400. Only the libraries may do this.
    Panicked,
}

/// As a node does it, with the body in parts of `step` bytes.
pub fn load(format: Option<&Format>, body: &[u8], step: usize) -> End {
    load_in_frames_of(FRAME_BYTES, format, body, step)
}

pub fn load_in_frames_of(bytes: usize, format: Option<&Format>, body: &[u8], step: usize) -> End {
    let names = ["time", "id", "kw", "n", "s"].map(String::from).into();
    let decoder: Box<dyn Decoder> = match format {
        Some(format) => Box::new(Copy::new(format.clone(), Header::None, names, known())),
        None => Box::new(IpcOrParquet::new(CAP)),
    };
    let naming = Naming {
        table: "t".into(),
        time: "time".into(),
        precision: Precision::Auto,
        tags: None,
        known: known(),
    };
    let (mut cutter, quota, mut frames) =
        (Cutter::new(decoder, naming, bytes), Pool::new(CAP).quota(CAP), Vec::new());
    let decode = || {
        for part in body.chunks(step).map(Some).chain([None]) {
            cutter.push(part)?;
            while let Some(frame) = cutter.next_frame()? {
                frames.push(frame);
                if frames.len() == MAX_FRAMES {
                    return windlass_frame::Result::<()>::Ok(());
                }
            }
        }
        Ok(())
    };
    match catch_unwind(AssertUnwindSafe(|| quota.run(decode))) {
        Ok(Ok(Ok(()))) => {}
        Ok(Ok(Err(why))) => return End::Refused(why.to_string()),
        Ok(Err(_)) => return End::OverCap,
        Err(_) => return End::Panicked,
    }
    let columns = COLUMNS.iter().zip(0..).map(|(&(name, kind), id)| (name, ColumnId(id), kind));
    let (mut layouts, mut rows) = (One(Layout::new(TableId(1), 1).with(columns)), RowsBuilder::default());
    for frame in &frames {
        let mut encoder = Encoder::default();
        for row in frame.rows() {
            if encoder.encode(frame, row, &mut layouts, &mut rows).is_none() {
                assert!(
                    frame.line(row).err().is_none_or(|why| !why.is_empty()) && !frame.quote(row).is_empty()
                );
            }
        }
    }
    End::Rows(rows.len(), rows.finish().as_bytes().to_vec())
}

fn text_of(row: usize) -> Option<&'static str> {
    [Some("a \"long\", odd\\\n\ttext, é"), None, Some(""), Some("\\."), Some("\\N")][row % 5]
}

pub fn batch() -> RecordBatch {
    let ids = DictionaryArray::<Int32Type>::from_iter((0..ROWS).map(|row| ["a", "b"][row % 2]));
    let columns: [(_, ArrayRef); 5] = [
        (
            "time",
            Arc::new(TimestampMicrosecondArray::from_iter_values(
                (0..ROWS as i64).map(|row| row * 1_000_000),
            )),
        ),
        ("id", Arc::new(ids)),
        ("kw", Arc::new(Float64Array::from_iter_values((0..ROWS).map(|row| row as f64 + 0.5)))),
        ("n", Arc::new(UInt64Array::from_iter_values(1..=ROWS as u64))),
        ("s", Arc::new(StringViewArray::from_iter((0..ROWS).map(text_of)))),
    ];
    RecordBatch::try_from_iter(columns).unwrap()
}

pub fn stream(rows: &RecordBatch, compression: Option<CompressionType>) -> Vec<u8> {
    stream_of(&[rows.slice(0, 3), rows.slice(3, rows.num_rows() - 3)], compression)
}

pub fn stream_of(batches: &[RecordBatch], compression: Option<CompressionType>) -> Vec<u8> {
    let options = IpcWriteOptions::default().try_with_compression(compression).unwrap();
    let mut writer =
        StreamWriter::try_new_with_options(Vec::new(), batches[0].schema_ref(), options).unwrap();
    batches.iter().for_each(|rows| writer.write(rows).unwrap());
    writer.into_inner().unwrap()
}

pub fn file(rows: &RecordBatch, compression: Compression) -> Vec<u8> {
    let options = WriterProperties::builder().set_compression(compression).build();
    let mut writer = ArrowWriter::try_new(Vec::new(), rows.schema(), Some(options)).unwrap();
    writer.write(rows).unwrap();
    writer.into_inner().unwrap()
}

fn copied(format: &Format) -> Vec<u8> {
    let mut body = if *format == Format::Binary { BINARY_HEADER.to_vec() } else { Vec::new() };
    for row in 0..ROWS {
        let (id, kw, text) = (["a", "b"][row % 2], row as f64 + 0.5, text_of(row).map(str::as_bytes));
        let Format::Lines(dialect) = format else {
            let micros = (row as i64 - 946_684_800) * 1_000_000;
            let number = [0, 1, 0, 0, 0, 0, 0, 0, 0, row as u8 + 1];
            body.extend(5u16.to_be_bytes());
            for cell in [
                Some(&micros.to_be_bytes()[..]),
                Some(id.as_bytes()),
                Some(&kw.to_be_bytes()),
                Some(&number),
                text,
            ] {
                body.extend(
                    cell.map_or(-1, |it| it.len() as i32)
                        .to_be_bytes()
                        .iter()
                        .chain(cell.unwrap_or_default()),
                );
            }
            continue;
        };
        let cells = [format!("1970-01-01 00:00:{row:02}"), id.into(), kw.to_string(), (row + 1).to_string()];
        dialect.write(cells.iter().map(|it| Some(it.as_bytes())).chain([text]), &mut body);
    }
    body.extend(if *format == Format::Binary { BINARY_TRAILER } else { &[] });
    body
}

/// The same rows in every format.
pub fn bodies() -> Vec<(Option<Format>, Vec<u8>)> {
    let streams =
        [None, Some(CompressionType::LZ4_FRAME), Some(CompressionType::ZSTD)].map(|it| stream(&batch(), it));
    let files = [Compression::UNCOMPRESSED, Compression::SNAPPY, Compression::ZSTD(Default::default())]
        .map(|it| file(&batch(), it));
    let lines =
        |delimiter, null: &str, quoting| Format::Lines(Dialect { delimiter, null: null.into(), quoting });
    let formats = [
        Format::Binary,
        lines(b'\t', "\\N", None),
        lines(b',', "", Some((b'"', b'"'))),
        lines(b';', "-", Some((b'"', b'\\'))),
    ];
    let copies = formats.map(|format| (Some(format.clone()), copied(&format)));
    streams.into_iter().chain(files).map(|body| (None, body)).chain(copies).collect()
}
