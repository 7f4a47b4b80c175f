//! Cutting the rows of a table without time into requests.

use arrow::array::{Array, ArrayRef, AsArray};
use windlass_catalog::AssetSchema;

/// Each request writes anew every page that it touches, so they are as large as any node takes.
const CHUNK_BYTES: usize = 10 << 20;

/// One request.
#[derive(Clone)]
pub struct Rows {
    pub database: String,
    pub table: String,
    /// The line of names, and then the rows.
    pub text: Vec<u8>,
    pub count: u64,
}

pub struct RowChunks {
    empty: Rows,
    open: Rows,
}

fn append(text: &mut Vec<u8>, cells: &[Option<&str>]) {
    serde_json::to_writer(&mut *text, cells).expect("texts are JSON");
    text.push(b'\n');
}

impl RowChunks {
    pub fn new(database: &str, table: &str, schema: &AssetSchema) -> Self {
        let mut empty = Rows { database: database.into(), table: table.into(), text: Vec::new(), count: 0 };
        append(&mut empty.text, &Vec::from_iter(schema.columns.iter().map(|column| Some(&*column.name))));
        Self { open: empty.clone(), empty }
    }

    /// Takes columns of text, and gives the requests that are full.
    pub fn add(&mut self, texts: &[ArrayRef]) -> Vec<Rows> {
        let (columns, mut full) = (Vec::from_iter(texts.iter().map(|it| it.as_string::<i32>())), Vec::new());
        let (mut cells, mut line) = (Vec::new(), Vec::new());
        for row in 0..texts.first().map_or(0, |column| column.len()) {
            cells.splice(.., columns.iter().map(|column| column.is_valid(row).then(|| column.value(row))));
            append(&mut line, &cells);
            if self.open.text.len() + line.len() > CHUNK_BYTES {
                full.extend(self.take());
            }
            self.open.text.append(&mut line);
            self.open.count += 1;
        }
        full
    }

    /// A request with the rows so far, if there are any.
    pub fn take(&mut self) -> Option<Rows> {
        (self.open.count > 0).then(|| std::mem::replace(&mut self.open, self.empty.clone()))
    }
}
