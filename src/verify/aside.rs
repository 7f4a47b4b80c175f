//! Saving, as line protocol, the values that a repair does not show though they may be the later ones.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use chrono::{DateTime, Utc};
use windlass_base::ColumnKind;
use windlass_catalog::TableSchema;
use windlass_line::spell;
use windlass_repair::{Rival, Rivals};

/// Appends to the file of that database and repair, and returns its name with what to do about it.
pub fn save(
    folder: &Path,
    began: DateTime<Utc>,
    Rivals { database, table, rivals }: Rivals,
) -> io::Result<String> {
    let path = folder.join(format!("set-aside-{}-{}.lp", began.format("%Y%m%dT%H%M%S"), database.0));
    let mut text = Vec::new();
    for rival in rivals {
        // What no line can name is still kept, for a person to read.
        text.extend(
            table.and_then(|table| line(table, rival)).unwrap_or_else(|| format!("# {rival:?}\n").into()),
        );
    }
    let append = || {
        let mut file = OpenOptions::new().create(true).append(true).mode(0o600).open(&path)?;
        file.write_all(&text)?;
        file.sync_all()?;
        File::open(folder)?.sync_all()
    };
    append().map_err(|error| {
        io::Error::new(error.kind(), format!("{}: {error}; give --set-aside another folder", path.display()))
    })?;
    Ok(format!(
        "{}, which `windlass write --db {:?} --precision ns` would put in its place",
        path.display(),
        database.1
    ))
}

fn line(table: &TableSchema, Rival { tags, time, column, kind, word, text, .. }: &Rival) -> Option<Vec<u8>> {
    let mut out = Vec::new();
    spell::table(&table.name, &mut out).ok()?;
    for (tag, value) in tags {
        spell::tag(table.column_by_id(*tag)?.name, value, &mut out).ok()?;
    }
    out.push(b' ');
    spell::name(table.column_by_id(*column)?.name, &mut out).ok()?;
    out.push(b'=');
    match kind {
        ColumnKind::Float => write!(out, "{:?}", f64::from_bits(*word)).ok()?,
        ColumnKind::Integer => write!(out, "{}i", *word as i64).ok()?,
        ColumnKind::Unsigned => write!(out, "{word}u").ok()?,
        ColumnKind::Boolean => write!(out, "{}", *word != 0).ok()?,
        ColumnKind::String | ColumnKind::Tag => spell::string(text, &mut out),
    }
    writeln!(out, " {time}").ok()?;
    Some(out)
}
