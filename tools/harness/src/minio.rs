//! A MinIO server with one empty bucket, to run a cluster on an S3 that is not ours.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use tempfile::TempDir;
use tokio::time::{Instant, sleep};
use windlass_local::{Process, Role, http_client, secret};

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
        let (dir, ports) = (TempDir::with_prefix("windlass-minio-")?, Ports::reserve(1)?);
        let address = format!("127.0.0.1:{}", ports.first);
        let s3 = ExternalS3 {
            url: format!("http://{address}"),
            bucket: "windlass".into(),
            access_key: "windlass".into(),
            secret_key: secret()[..32].into(),
        };
        // On a single drive, a folder is a bucket.
        let data = dir.path().join("data");
        std::fs::create_dir_all(data.join(&s3.bucket))?;
        let env = [
            ("MINIO_ROOT_USER", s3.access_key.as_str()),
            ("MINIO_ROOT_PASSWORD", &s3.secret_key),
            ("MINIO_BROWSER", "off"),
            ("MINIO_UPDATE", "off"),
            ("MINIO_CALLHOME_ENABLE", "off"),
        ];
        let mut process = Process {
            name: "minio".into(),
            role: Role::Store,
            url: s3.url.clone(),
            pid: 0,
            argv: vec![binary.display().to_string(), "server".into(), data.display().to_string()],
            env: env.map(|(name, value)| (name.into(), value.into())).into(),
            dir: data,
            log: dir.path().join("minio.log"),
        };
        process.set_flag("--address", address);
        process.set_flag("--certs-dir", dir.path().join("certs").display());
        let mut server = Owned::spawn(&process)?;
        let (client, deadline) = (http_client(), Instant::now() + START_PATIENCE);
        let health = format!("{}/minio/health/cluster", s3.url);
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

    pub fn pid(&self) -> u32 {
        self.server.0.id()
    }
}
