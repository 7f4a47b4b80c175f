//! Undoing drops, and telling the operator what can be undone.

use anyhow::Result;
use reqwest::Method;
use serde_json::Value;

use super::{order, print_rows};
use crate::client::Client;

#[derive(clap::Args)]
pub struct When {
    /// Destroy the data at once and free its space, so that this cannot be undone
    #[arg(long)]
    now: bool,
}

impl When {
    /// The value of the key `now`.
    pub fn key(&self) -> Option<bool> {
        self.now.then_some(true)
    }
}

#[derive(clap::Args)]
pub struct NewName {
    /// Bring it back under this name, as is needed if its own has been used again
    #[arg(long = "as", value_name = "NAME")]
    pub new_name: Option<String>,
}

/// Says what was removed, and the words of the command that undoes it if one does.
pub fn report(answer: &Value, removed: &str, undo: &[&str]) {
    let undo: Vec<_> = undo.iter().map(|word| quoted(word)).collect();
    match answer["undo_until"].as_str() {
        Some(until) => println!("{removed}; until {until}, `windlass {}` undoes that", undo.join(" ")),
        None => println!("{removed}; this is final"),
    }
    if let Some(spared) = answer["spared"].as_u64() {
        println!(
            "It has NOT destroyed what was dropped under that name before ({spared}), which restores still show and `windlass {}` brings \
             back. To destroy that, give this command again. If senders keep taking the name, undrop it with `--as` and drop it for good",
            undo.join(" ")
        );
    }
}

/// [`report`] for a new retention, if it is a shorter one. `command` is what comes before the period.
pub fn report_retention(answer: &Value, command: &[&str]) {
    if let Some(earlier) = answer["shortened_from"].as_str() {
        let removed = format!("shortened the retention from {earlier}, which removes the older rows");
        report(answer, &removed, &[command, &[earlier]].concat());
    }
}

/// A word as a shell needs it, so that the command can be pasted.
fn quoted(word: &str) -> String {
    let is_plain = |character: char| character.is_ascii_alphanumeric() || "_-/.".contains(character);
    if !word.is_empty() && word.chars().all(is_plain) {
        word.into()
    } else {
        format!("'{}'", word.replace('\'', r"'\''"))
    }
}

pub async fn undrop(client: &Client, keys: Value) -> Result<()> {
    let answer = order(client, Method::POST, "/api/v3/configure/undrop", keys).await?;
    println!("brought back {}", answer["restored"]);
    Ok(())
}

pub async fn list(client: &Client) -> Result<()> {
    let mut rows: Vec<Value> = client.get("/api/v3/configure/undrop").await?;
    for row in &mut rows {
        let shortened =
            row["earlier_retention_period"].as_str().map(|period| format!("retention was {period}"));
        let rollup = row["rollup"].as_str().map(|name| format!("dropped the rollup {name}"));
        row["what"] = shortened.or(rollup).unwrap_or_else(|| "dropped".into()).into();
    }
    print_rows(&rows, &["undo_until", "what", "db", "table", "field"]);
    Ok(())
}

#[test]
fn a_name_stays_one_word_in_the_command_that_is_printed() {
    assert_eq!(["kw", "evt_*", "it's; $(x)"].map(quoted), ["kw", "'evt_*'", r"'it'\''s; $(x)'"]);
}
