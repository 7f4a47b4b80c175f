//! The `windlass` command.

mod admin;
mod backup;
mod bucket;
mod catalog;
mod client;
mod columns;
mod cordon;
mod daemon;
mod flags;
mod log_queue;
mod logging;
mod sandbox;
mod serve;
mod standby;
mod stores;
mod up;
mod upgrade;
mod verify;
mod which_cluster;

use std::io::Write;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;

#[global_allocator]
static ALLOCATOR: windlass_quota::Allocator = windlass_quota::Allocator;

/// A clustered time-series database that is upgraded one node at a time
#[derive(Parser)]
#[command(name = "windlass", version = version())]
enum Command {
    /// Start a whole cluster on this machine
    Up(up::Args),
    /// Run one database node
    Serve(Box<daemon::Args<serve::Args>>),
    /// Run one process of the blob store
    Store(Box<daemon::Args<windlass_store::Args>>),
    /// Show the blob store's processes, retire one, or raise the store's level
    Stores(stores::Args),
    /// Load line protocol, CSV or Parquet from files or standard input
    Write(client::write::Args),
    /// Save the messages of an MQTT broker, until stopped
    Subscribe(Box<client::subscribe::Args>),
    /// Run SQL, given or at a prompt
    Query(client::query::Args),
    /// Print a database's rows and other changes as they arrive, as JSON lines
    Follow(client::follow::Args),
    /// List, create and drop databases, and set their retention
    Database(admin::Args<admin::database::Command>),
    /// List, create, describe and drop tables, and set their retention
    Table(admin::Args<admin::table::Command>),
    /// Drop and rename fields
    Field(admin::Args<admin::field::Command>),
    /// Create, list and drop rollups, which keep statistics for longer than the raw rows
    Rollup(admin::Args<admin::rollup::Command>),
    /// Delete rows by time and tags
    Delete(admin::rows::Args),
    /// Take a table's last deletion back
    Undelete(admin::past::UndeleteArgs),
    /// List the running queries of the whole cluster, and kill one
    Queries(admin::Args<admin::queries::Command>),
    /// Make and revoke tokens that are good for some databases only
    Token(admin::Args<admin::token::Command>),
    /// Give grants to those who sign on with an OpenID issuer's token
    Group(admin::Args<admin::group::Command>),
    /// Watch and steer a rolling upgrade
    Upgrade(upgrade::Args),
    /// Take all work off a zone or a node, for maintenance
    Cordon(cordon::Args),
    /// Give a cordoned zone or node work again
    Uncordon(cordon::Place),
    /// Watch a standby site, and have it take over
    Standby(standby::Args),
    /// Print and verify the catalog log and its checkpoint
    Catalog(catalog::Args),
    /// Copy what is new in the bucket to a folder or to s3://, while the cluster runs
    Backup(backup::TakeArgs),
    /// Restore a cluster or a database from a backup, or copy a database as it was at an earlier time
    Restore(backup::RestoreArgs),
    /// Check every object that the cluster needs, in its bucket or in a backup, while it runs
    Verify(verify::Args),
    /// Mend the objects that `verify` finds missing or damaged, while the cluster runs
    Repair(verify::RepairArgs),
    /// Run the store of a cluster that `up --fork-of` has started
    #[command(hide = true)]
    ForkStore(Box<daemon::Args<up::fork::StoreArgs>>),
    /// Apply the rows on standard input and store nothing, for a node that suspects them of felling its peers
    #[command(hide = true)]
    TryRows,
}

/// `upgrade roll` reads the levels here before it stops any process.
fn version() -> &'static str {
    let (level, store_level) = (windlass_catalog::SUPPORTED_LEVEL.0, windlass_store::LEVEL);
    format!("{} (level {level}, store level {store_level})", env!("CARGO_PKG_VERSION")).leak()
}

fn main() -> ExitCode {
    let outcome = match flags::parse::<Command>() {
        Command::Up(args) => on_this_thread(up::run(args)),
        Command::Serve(args) => return args.run(serve::run),
        Command::Store(args) => return args.run(stores::serve),
        Command::ForkStore(args) => return args.run(up::fork::serve_store),
        Command::Stores(args) => on_this_thread(stores::run(args)),
        Command::Write(args) => on_this_thread(client::write::run(args)),
        Command::Subscribe(args) => on_this_thread(client::subscribe::run(*args)),
        Command::Query(args) => on_this_thread(client::query::run(args)),
        Command::Follow(args) => on_this_thread(client::follow::run(args)),
        Command::Database(args) => on_this_thread(args.run(admin::database::run)),
        Command::Table(args) => on_this_thread(args.run(admin::table::run)),
        Command::Field(args) => on_this_thread(args.run(admin::field::run)),
        Command::Rollup(args) => on_this_thread(args.run(admin::rollup::run)),
        Command::Delete(args) => on_this_thread(admin::rows::run(args)),
        Command::Undelete(args) => on_this_thread(admin::past::undelete(args)),
        Command::Queries(args) => on_this_thread(args.run(admin::queries::run)),
        Command::Group(args) => on_this_thread(args.run(admin::group::run)),
        Command::Token(args) => on_this_thread(args.run(admin::token::run)),
        Command::Upgrade(args) => on_this_thread(upgrade::run(args)),
        Command::Cordon(args) => on_this_thread(cordon::cordon(args)),
        Command::Uncordon(place) => on_this_thread(cordon::uncordon(place)),
        Command::Standby(args) => on_this_thread(standby::run(args)),
        Command::Catalog(args) => on_this_thread(catalog::run(args)),
        Command::Backup(args) => on_this_thread(backup::backup(args)),
        Command::Restore(args) => on_this_thread(backup::restore(args)),
        Command::Verify(args) => on_this_thread(verify::verify(args)),
        Command::Repair(args) => on_this_thread(verify::repair(args)),
        Command::TryRows => on_this_thread(sandbox::try_rows()),
    };
    outcome.map_or_else(report, |()| ExitCode::SUCCESS)
}

fn on_this_thread(command: impl Future<Output = Result<()>>) -> Result<()> {
    exit_when_printing_fails();
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}

/// `println!` panics once a reader such as `head` has gone, or its disk is full. Restoring SIGPIPE would end the
/// first too, but would also end a command whose connection breaks, which should try again.
fn exit_when_printing_fails() {
    const KILLED_BY_SIGPIPE: i32 = 141;
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| match panic.payload_as_str() {
        Some(message) if message.starts_with("failed printing to std") => {
            if message.contains("Broken pipe") {
                std::process::exit(KILLED_BY_SIGPIPE)
            }
            _ = writeln!(std::io::stderr(), "error: {message}");
            std::process::exit(1)
        }
        _ => report(panic),
    }));
}

fn report(error: anyhow::Error) -> ExitCode {
    _ = writeln!(std::io::stderr(), "error: {error:#}");
    ExitCode::FAILURE
}

#[test]
fn no_two_flags_collide() {
    <Command as clap::CommandFactory>::command().debug_assert();
}
