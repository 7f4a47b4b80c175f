//! The `windlass-check` command.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};
use windlass_check::judge::Judge;
use windlass_check::network::{Network, enter_namespace};
use windlass_check::observe::{ObserveArgs, observe};
use windlass_check::recover::{self, RecoverArgs};
use windlass_check::sites::{self, SitesArgs};
use windlass_check::upgrade::{self, UpgradeArgs};
use windlass_check::{CheckArgs, check, history};

/// Checks Windlass's promises on real processes that fail under load. The exit status is 1 on a violation.
#[derive(Parser)]
#[command(version, args_conflicts_with_subcommands = true)]
struct Cli {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    check: CheckArgs,
}

#[derive(Subcommand)]
enum Command {
    /// Measure how long clients wait when a process fails
    Recover(Box<RecoverArgs>),
    /// Upgrade from an earlier release's binary and roll back, amid faults
    Upgrade(Box<UpgradeArgs>),
    /// Have a primary and its standby fail, switch and take over from each other
    Sites(Box<SitesArgs>),
    /// Record and judge a running cluster, while somebody else inflicts the faults
    Observe(ObserveArgs),
    /// Judge a saved history again
    Replay {
        history: PathBuf,
        /// The run was made with --untimed
        #[arg(long)]
        untimed: bool,
    },
}

fn main() -> Result<ExitCode> {
    let cli = Cli::parse();
    windlass_load::local::raise_file_limit()?;
    let runtime = || tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build();
    let (passed, text) = match cli.command {
        None => {
            let network = network();
            let verdict = runtime()?.block_on(check(&cli.check, network))?;
            (verdict.passed(), verdict.to_string())
        }
        Some(Command::Recover(args)) => {
            let network = network();
            let recovery = runtime()?.block_on(recover::measure(&args, network))?;
            (recovery.passed(), recovery.to_string())
        }
        Some(Command::Upgrade(args)) => {
            let (network, mut passed, mut text) = (network(), true, String::new());
            for story in runtime()?.block_on(args.stories())? {
                let verdict = runtime()?.block_on(upgrade::run(&args, story, network))?;
                passed &= verdict.passed();
                text += &format!("{story:?}:\n{verdict}\n");
            }
            (passed, text)
        }
        Some(Command::Sites(args)) => {
            let network = network();
            let verdict = runtime()?.block_on(sites::check(&args, network))?;
            (verdict.violations.is_empty(), verdict.to_string())
        }
        Some(Command::Observe(args)) => {
            let findings = runtime()?.block_on(observe(&args))?;
            (findings.violations.is_empty(), findings.to_string())
        }
        Some(Command::Replay { history, untimed }) => {
            let findings = history::replay(&history, Judge::new(!untimed))?;
            (findings.violations.is_empty(), findings.to_string())
        }
    };
    println!("{text}");
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn network() -> Option<Network> {
    enter_namespace().inspect_err(|error| eprintln!("no partitions in this run: {error:#}")).ok()
}
