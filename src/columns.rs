//! Text in aligned columns.

/// One line for each row. Columns that are empty throughout take no room.
pub fn align<Row: AsRef<[String]>>(rows: &[Row]) -> String {
    let count = rows.first().map_or(0, |row| row.as_ref().len());
    let width =
        |column: usize| rows.iter().map(|row| row.as_ref()[column].chars().count()).max().unwrap_or(0);
    let widths: Vec<_> = (0..count).map(width).collect();
    let line = |row: &Row| {
        let cells = row.as_ref().iter().zip(&widths).filter(|(_, width)| **width > 0);
        let padded: String = cells.map(|(cell, width)| format!("{cell:width$}  ")).collect();
        format!("{}\n", padded.trim_end())
    };
    rows.iter().map(line).collect()
}
