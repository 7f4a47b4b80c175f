//! The row of totals under a spreadsheet's table. In a table without time, it would pass for one more asset.

use anyhow::{Result, bail};
use arrow::array::{ArrayRef, AsArray};

const LABELS: [&str; 9] =
    ["total", "totals", "grand total", "sum", "totalt", "totaal", "totale", "summe", "gesamt"];

#[derive(Default)]
pub struct Totals {
    sums: Vec<f64>,
    /// Its line, if the last row so far is one.
    last: Option<u64>,
}

impl Totals {
    /// Takes the lines of some rows, and their columns as text.
    pub fn add(&mut self, lines: &[u64], columns: &[ArrayRef]) {
        self.sums.resize(columns.len(), 0.0);
        for (row, &line) in lines.iter().enumerate() {
            let (mut label, mut has_sum) = ("", false);
            for (column, sum) in columns.iter().zip(&mut self.sums) {
                let cell = column.as_string::<i32>().value(row).trim();
                if let Ok(number) = cell.parse::<f64>() {
                    // Cells may have been rounded after they were added up.
                    has_sum |= (number - *sum).abs() < sum.abs() / 1000.0;
                    *sum += number;
                }
                label = if label.is_empty() { cell.trim_end_matches(':') } else { label };
            }
            let has_label = LABELS.iter().any(|it| it.eq_ignore_ascii_case(label));
            self.last = (has_label && has_sum).then_some(line);
        }
    }

    pub fn check(self) -> Result<()> {
        let Some(line) = self.last else { return Ok(()) };
        bail!(
            "line {line} holds the totals of the rows above it: remove it, or move it up if it is to be saved"
        )
    }
}
