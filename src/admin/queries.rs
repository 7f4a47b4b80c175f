//! `windlass queries`.

use anyhow::Result;
use bytesize::ByteSize;
use reqwest::Method;
use windlass_sql::{Report, RunningQuery};

use crate::client::Client;
use crate::columns::align;

const PATH: &str = "/api/queries";
const SHOWN_CHARACTERS: usize = 100;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the queries that are running on all nodes, oldest first
    List,
    /// End a query, on whichever node it runs
    Kill { id: u64 },
}

pub async fn run(command: Command, client: &Client) -> Result<()> {
    match command {
        Command::List => {
            let Report { queries, silent_nodes, .. } = client.get(PATH).await?;
            let header =
                ["ID", "NODE", "DATABASE", "TOKEN", "ADDRESS", "AGE", "MEMORY", "QUERY"].map(String::from);
            print!(
                "{}",
                align(&[header].into_iter().chain(queries.into_iter().map(row)).collect::<Vec<_>>())
            );
            for (node, why) in silent_nodes {
                eprintln!("warning: the queries of {node} are missing: {why}");
            }
        }
        Command::Kill { id } => {
            let report: Report = client.json(client.request(Method::DELETE, &format!("{PATH}/{id}"))).await?;
            report.queries.iter().for_each(|query| println!("killed {id} on {}", query.node));
        }
    }
    Ok(())
}

fn row(query: RunningQuery) -> [String; 8] {
    // Another user's text must not reach this terminal as control codes.
    let plain = |text: &str| {
        let words: Vec<_> = text
            .split(|it: char| it.is_whitespace() || it.is_control())
            .filter(|it| !it.is_empty())
            .collect();
        words.join(" ").chars().take(SHOWN_CHARACTERS).collect()
    };
    let RunningQuery { id, node, database, token, address, seconds, memory_bytes, text } = query;
    let (age, memory) = (format!("{seconds:.1}s"), ByteSize(memory_bytes).to_string());
    [id.to_string(), node, plain(&database), plain(&token), address, age, memory, plain(&text)]
}
