//! Trying rows in a child process, whose death harms no shard.

use std::io::Read;
use std::process::Stdio;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use windlass_base::Env;
use windlass_shard::Sandbox;

const CHILDREN_AT_ONCE: usize = 4;
/// A child gets a few megabytes, which take some tens of milliseconds.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub struct ChildProcess(Semaphore);

impl Default for ChildProcess {
    fn default() -> Self {
        Self(Semaphore::new(CHILDREN_AT_ONCE))
    }
}

impl Sandbox for ChildProcess {
    fn run(&self, input: Bytes) -> BoxFuture<'_, Result<(), String>> {
        async move {
            let _turn = self.0.acquire().await;
            match timeout(PATIENCE, run_child(input)).await {
                Ok(Ok(status)) if status.success() => Ok(()),
                Ok(Ok(status)) => Err(format!("a trial ended with {status}")),
                // That says nothing against the rows.
                Ok(Err(error)) => {
                    tracing::warn!(%error, "cannot start a process to try a shard's rows in");
                    Ok(())
                }
                Err(_) => Err("a trial did not end".into()),
            }
        }
        .boxed()
    }
}

async fn run_child(input: Bytes) -> std::io::Result<std::process::ExitStatus> {
    // In an upgrade, the file that this process was started from may have been replaced.
    let program = if cfg!(target_os = "linux") { "/proc/self/exe".into() } else { std::env::current_exe()? };
    let mut child = Command::new(program).arg("try-rows").stdin(Stdio::piped()).kill_on_drop(true).spawn()?;
    // If this fails the child has died, and its status says how.
    let _ = child.stdin.take().expect("it is piped").write_all(&input).await;
    child.wait().await
}

/// The life of the child.
pub async fn try_rows() -> Result<()> {
    let mut input = Vec::new();
    std::io::stdin().read_to_end(&mut input)?;
    Ok(windlass_shard::try_rows(&Env::system(), input.into()).await?)
}
