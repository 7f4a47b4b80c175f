//! What `serve` and `store` share: logs, a pid file and enough file descriptors.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use nix::sys::signal::{SigHandler, Signal, signal};
use windlass_local::{PidFile, make_room_for_files};

use crate::{flags, logging};

#[derive(clap::Args)]
#[group(id = "daemon")]
pub struct Args<Own: clap::Args> {
    #[command(flatten)]
    own: Own,

    /// Write the process ID to this file, and refuse to start if a running process has it locked
    #[arg(long, env = "WINDLASS_PID_FILE", help_heading = "Process")]
    pid_file: Option<PathBuf>,

    /// A flag that is passed over by a release that does not have it, as in --optional=--new-flag=value
    #[arg(long, value_name = "--FLAG[=VALUE]", require_equals = true, help_heading = "Process")]
    optional: Vec<String>,

    #[command(flatten)]
    logging: logging::Args,
}

impl<Own: clap::Args> Args<Own> {
    /// Runs `main` as the life of this process.
    pub fn run(self, main: fn(Own) -> Result<()>) -> ExitCode {
        if let Err(error) = self.logging.install() {
            return crate::report(error);
        }
        // Those that this release has were taken out as the command line was read.
        for flag in self.optional.iter().map(|word| flags::flag_name(word)) {
            tracing::warn!(flag, "this release does not have an optional flag, and passes over it");
        }
        if let Err(error) = make_room_for_files() {
            tracing::warn!(%error, "cannot raise the limit on open files");
        }
        // Log rotation and `systemctl reload` send SIGHUP by habit, and there is nothing to read again.
        ignore_hangups();
        // Never released, so that the lock lasts until the process is gone.
        let claimed = self.pid_file.as_deref().map(PidFile::claim).transpose().map(std::mem::forget);
        match claimed.and_then(|()| main(self.own)) {
            Ok(()) => ExitCode::SUCCESS,
            Err(error) => {
                tracing::error!("{error:#}");
                ExitCode::FAILURE
            }
        }
    }
}

/// Whether they were ignored already.
pub fn ignore_hangups() -> bool {
    // SAFETY: no handler runs for a signal that is ignored.
    unsafe { signal(Signal::SIGHUP, SigHandler::SigIgn) }
        .is_ok_and(|before| matches!(before, SigHandler::SigIgn))
}
