//! What only the old site has, and no merge can hand over. It goes into files, or keeps `rejoin` from going on.

use anyhow::{Context, Result, bail};
use reqwest::{Method, RequestBuilder, StatusCode};
use serde_json::{Value, json};
use windlass_server::api::sites::{StrandedFigures, StrandedView, WholeTable};
use windlass_statements::quoted;

use super::listed;
use super::row_file::RowFile;
use crate::client::{Client, reason};

fn query(site: &Client, database: &str, sql: &str, format: &str) -> RequestBuilder {
    site.request(Method::POST, "/api/v3/query_sql").json(&json!({"db": database, "q": sql, "format": format}))
}

/// Fails if the old site has something that no file can hold. With `will_erase`, the primary is about to lose its raw rows too.
pub async fn check(old: &Client, primary: &Client, stranded: &StrandedView, will_erase: bool) -> Result<()> {
    let dropped = stranded.out_of_reach.iter();
    let mut lost =
        Vec::from_iter(dropped.map(|it| format!("rows that no feed has, in the dropped database {it}")));
    for StrandedFigures { database, table, rollup, before, until } in &stranded.figures {
        let (raw, rolled_up) = (quoted(table), format!("{}.{}", quoted(rollup), quoted(table)));
        let count = async |site, from: &str, times: &str| count(site, database, from, times).await;
        let (all, rest) = (
            format!("time < to_timestamp_nanos({until})"),
            format!("time >= to_timestamp_nanos({before}) AND time < to_timestamp_nanos({until})"),
        );
        let expired = async |site| -> Result<_> {
            let shown = count(site, &raw, &rest).await?.unwrap_or(0);
            Ok(count(site, &rolled_up, &all).await?.map(|it| it - shown))
        };
        let here = expired(old)
            .await?
            .with_context(|| format!("the rollup {rollup} of {database} cannot be read"))?;
        let there = match expired(primary).await? {
            None if !will_erase => {
                count(primary, &raw, &format!("time < to_timestamp_nanos({before})")).await?
            }
            found => found,
        };
        if let lacking @ 1.. = here - there.unwrap_or(0) {
            lost.push(format!(
                "the figures of {lacking} expired rows of {table} in the rollup {rollup} of {database}"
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

/// `None` if the site lacks that database, table or rollup.
async fn count(site: &Client, database: &str, from: &str, times: &str) -> Result<Option<i64>> {
    let response = query(site, database, &format!("SELECT count(*) AS n FROM {from} WHERE {times}"), "json")
        .send()
        .await?;
    match response.status() {
        StatusCode::OK => Ok(response.json::<Value>().await?[0]["n"].as_i64()),
        StatusCode::BAD_REQUEST | StatusCode::NOT_FOUND => Ok(None),
        _ => bail!("{from} of {database} cannot be counted ({}); run this again", reason(response).await.0),
    }
}

/// Writes the whole tables to files that `file` names by their ends.
pub async fn export(old: &Client, tables: &[WholeTable], file: impl Fn(&str) -> RowFile) -> Result<()> {
    let (mut lines, mut names) = (file("-whole.lp"), Vec::new());
    for (number, table) in tables.iter().enumerate() {
        let (name, mut own) =
            (format!("{}.{}", table.database, table.table), file(&format!("-{}.csv", number + 1)));
        let into = if table.has_time { &mut lines } else { &mut own };
        export_one(old, table, into).await.with_context(|| format!("{name} cannot be exported"))?;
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
