//! A MinIO server with one empty bucket, to run a cluster on an S3 that is not ours.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use tempfile::TempDir;
use tokio::time::{Instant, sleep};
use windlass_local::{Process, Role, Signal, http_client, secret};

use crate::ExternalS3;
use crate::ports::Ports;
use crate::spawner::Owned;

const START_PATIENCE: Duration = Duration::from_secs(60);

/// Killed and deleted when dropped.
pub struct Minio {
    pub s3: ExternalS3,
    server: Owned,
    _dir: TempDir,
    _ports: Ports,
}

impl Minio {
    pub async fn start(binary: &Path) -> Result<Self> {
        Self::launch(binary, "minio/health/cluster", |process, s3| {
            // On a single drive, a folder is a bucket.
            std::fs::create_dir_all(process.dir.join(&s3.bucket))?;
            let env = [
                ("MINIO_ROOT_USER", s3.access_key.as_str()),
                ("MINIO_ROOT_PASSWORD", &s3.secret_key),
                ("MINIO_BROWSER", "off"),
                ("MINIO_UPDATE", "off"),
                ("MINIO_CALLHOME_ENABLE", "off"),
            ];
            process.env = env.map(|(name, value)| (name.into(), value.into())).into();
            process.argv.extend(["server".into(), process.dir.display().to_string()]);
            process.set_flag("--address", s3.url.trim_start_matches("http://"));
            process.set_flag("--certs-dir", process.dir.with_file_name("certs").display());
            Ok(())
        })
        .await
    }

    /// In its place, a lone `windlass store` with the latency of S3 and nothing that S3 lacks.
    pub async fn stand_in(windlass: &Path) -> Result<Self> {
        Self::launch(windlass, "ready", |process, s3| {
            let keys = [
                ("WINDLASS_STORE_ACCESS_KEY", &s3.access_key),
                ("WINDLASS_STORE_SECRET_KEY", &s3.secret_key),
            ];
            process.env = keys.map(|(name, value)| (name.into(), value.clone())).into();
            process.argv.push("store".into());
            process.set_flag("--dir", process.dir.display().to_string());
            process.set_flag("--listen", s3.url.trim_start_matches("http://"));
            process.set_flag("--latency", "50,15");
            Ok(())
        })
        .await
    }

    async fn launch(
        binary: &Path,
        health: &str,
        prepare: impl FnOnce(&mut Process, &ExternalS3) -> Result<()>,
    ) -> Result<Self> {
        let (dir, ports) = (TempDir::with_prefix("windlass-minio-")?, Ports::reserve(1)?);
        let address = format!("127.0.0.1:{}", ports.first);
        let s3 = ExternalS3 {
            url: format!("http://{address}"),
            bucket: "windlass".into(),
            access_key: "windlass".into(),
            secret_key: secret()[..32].into(),
        };
        let mut process = Process {
            name: "minio".into(),
            role: Role::Store,
            url: s3.url.clone(),
            pg_address: None,
            pid: 0,
            argv: vec![binary.display().to_string()],
            env: Default::default(),
            dir: dir.path().join("data"),
            log: dir.path().join("minio.log"),
        };
        prepare(&mut process, &s3)?;
        let mut server = Owned::spawn(&process)?;
        let (client, deadline) = (http_client(), Instant::now() + START_PATIENCE);
        let health = format!("{}/{health}", s3.url);
        while !client.get(&health).send().await.is_ok_and(|answer| answer.status() == 200) {
            ensure!(
                !server.exited() && Instant::now() < deadline,
                "MinIO did not start. {}",
                process.log_tail()
            );
            sleep(Duration::from_millis(50)).await;
        }
        Ok(Self { s3, server, _dir: dir, _ports: ports })
    }

    pub fn signal(&self, signal: Signal) {
        _ = nix::sys::signal::kill(nix::unistd::Pid::from_raw(self.pid() as i32), signal);
    }

    pub fn pid(&self) -> u32 {
        self.server.0.id()
    }
}
