//! What only the old site has, and no merge can hand over. It goes into files, or keeps `rejoin` from going on.

use anyhow::{Result, bail, ensure};
use reqwest::{Method, RequestBuilder};
use serde_json::json;
use windlass_door::timestamp;
use windlass_server::api::sites::{StrandedFigures, StrandedView, WholeTable};
use windlass_statements::quoted;

use super::row_file::RowFile;
use super::{figures, listed};
use crate::client::Client;

pub fn query(site: &Client, database: &str, sql: &str, format: &str) -> RequestBuilder {
    site.request(Method::POST, "/api/v3/query_sql").json(&json!({"db": database, "q": sql, "format": format}))
}

/// Fails if the old site has something that no file can hold. With `will_erase`, the primary is about to lose its raw rows too.
pub async fn check(old: &Client, primary: &Client, stranded: &StrandedView, will_erase: bool) -> Result<()> {
    let dropped = stranded.out_of_reach.iter();
    let mut lost =
        Vec::from_iter(dropped.map(|it| format!("rows that no feed has, in the dropped database {it}")));
    for figures @ StrandedFigures { database, table, rollup, .. } in &stranded.figures {
        if let Some((field, time)) = figures::first_lacking(old, primary, figures, will_erase).await? {
            lost.push(format!(
                "figures of erased rows of {table} in the rollup {rollup} of {database}, which the primary lacks or has \
                 changed, such as those of {field} at {}",
                timestamp(time)
            ));
        }
    }
    if !lost.is_empty() {
        bail!(
            "only this site has these, and they cannot be handed over:{}\nQuery what you need of them, or take a backup of this site, \
             and pass --accept-loss",
            listed(&lost)
        );
    }
    Ok(())
}

/// Writes the whole tables to files that `file` names by their ends. One that fails does not keep the others out.
pub async fn export(old: &Client, tables: &[WholeTable], file: impl Fn(&str) -> RowFile) -> Result<()> {
    let (mut lines, mut names) = (file("-whole.lp"), Vec::new());
    let mut failures = Vec::new();
    for (number, table) in tables.iter().enumerate() {
        let (name, mut own) =
            (format!("{}.{}", table.database, table.table), file(&format!("-{}.csv", number + 1)));
        let into = if table.has_time { &mut lines } else { &mut own };
        match export_one(old, table, into).await.map_err(|why| format!("{why:#}")) {
            Ok(()) => {}
            // Such a table shows no row.
            Err(why) if why.contains("needs a field") => continue,
            Err(why) => {
                failures.push(format!("{name}: {why}"));
                continue;
            }
        }
        match own.finish()? {
            Some(path) => println!("{name}, a table without time, is kept in {}.", path.display()),
            None => names.extend(table.has_time.then_some(name)),
        }
    }
    if let Some(path) = lines.finish()? {
        println!(
            "These tables have rows that were restored or brought back only here. They are not merged, but kept whole in {}:{}",
            path.display(),
            listed(&names)
        );
    }
    ensure!(failures.is_empty(), "these tables cannot be exported:{}", listed(&failures));
    Ok(())
}

async fn export_one(
    old: &Client,
    WholeTable { database, table, has_time }: &WholeTable,
    file: &mut RowFile,
) -> Result<()> {
    let (sql, format) = (format!("SELECT * FROM {}", quoted(table)), if *has_time { "lp" } else { "csv" });
    let mut response = old.send(query(old, database, &sql, format)).await?;
    if *has_time {
        file.append(database, "\n")?;
    }
    while let Some(bytes) = response.chunk().await? {
        file.write(&bytes)?;
    }
    Ok(())
}
