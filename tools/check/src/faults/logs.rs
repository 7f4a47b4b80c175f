//! A log that cannot be written, as on a stalled disk or behind a stuck collector, must stop nothing else.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use rustix::fs::{CWD, Mode, OFlags, mkfifoat};
use tokio::time::sleep;

use super::Driver;
use crate::rig::Harm;

const FILLER: u8 = 0;
const DRAIN_INTERVAL: Duration = Duration::from_millis(10);

impl Driver {
    /// Has `victim` log into a full pipe, and pauses `others` to give it something to say.
    pub(super) async fn block_log(&mut self, victim: &str, others: &[String]) -> Result<()> {
        let log = self.rig.cluster.process(victim)?.log;
        let path = log.with_extension("pipe");
        mkfifoat(CWD, &path, Mode::RWXU)?;
        let flags = OFlags::NONBLOCK.bits() as i32;
        let mut pipe = File::options().read(true).write(true).custom_flags(flags).open(&path)?;
        self.restart_logging_to(victim, &path).await?;

        while pipe.write(&[FILLER]).is_ok() {}
        let pauses: Vec<Harm> = others.iter().cloned().map(Harm::Pause).collect();
        self.inflict(&format!("BlockedLog of {victim}"), &pauses).await?;
        self.expect_survivors(others).await;

        let heal = async {
            self.recover().await?;
            self.restart_logging_to(victim, &log).await
        };
        let drain = async {
            loop {
                forward(&pipe, &log)?;
                sleep(DRAIN_INTERVAL).await;
            }
        };
        tokio::select! { healed = heal => healed?, failed = drain => return failed }
        Ok(fs::remove_file(path)?)
    }

    async fn restart_logging_to(&self, name: &str, path: &Path) -> Result<()> {
        self.restart_around(name, async { self.rig.cluster.edit(name, |process| process.log = path.into()) })
            .await
    }
}

/// Moves what the process has written from the pipe to its true log.
fn forward(mut pipe: &File, log: &Path) -> Result<()> {
    let mut bytes = Vec::new();
    // It ends with an error when the pipe is empty.
    _ = pipe.read_to_end(&mut bytes);
    bytes.retain(|byte| *byte != FILLER);
    Ok(File::options().append(true).open(log)?.write_all(&bytes)?)
}
