//! Starts MinIO, if `WINDLASS_MINIO` names its binary.

use std::fs::File;
use std::process::{Child, Command, Stdio};

use tempfile::TempDir;
use windlass_blob::Backend;
use windlass_blob::s3::{S3, S3Args};

use crate::cluster::{ACCESS_KEY, SECRET_KEY, eventually, reserve_port};

pub struct Minio {
    pub args: S3Args,
    pub child: Child,
    _held: (TempDir, File, File),
}

impl Minio {
    pub async fn start() -> Option<Self> {
        let binary = std::env::var_os("WINDLASS_MINIO")?;
        let (dir, (port, lock), (console, console_lock)) =
            (TempDir::new().unwrap(), reserve_port(), reserve_port());
        std::fs::create_dir_all(dir.path().join("data/windlass")).unwrap();
        let child = Command::new(binary)
            .args(["server", "--quiet", "--address", &format!("127.0.0.1:{port}")])
            .args(["--console-address", &format!("127.0.0.1:{console}")])
            .arg(dir.path().join("data"))
            .envs([("MINIO_ROOT_USER", ACCESS_KEY), ("MINIO_ROOT_PASSWORD", SECRET_KEY)])
            .envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off"), ("MINIO_CALLHOME_ENABLE", "off")])
            .env("HOME", dir.path())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .expect("WINDLASS_MINIO names a program");
        let args = S3Args::new(vec![format!("http://127.0.0.1:{port}")], ACCESS_KEY, SECRET_KEY);
        let minio = Self { args, child, _held: (dir, lock, console_lock) };
        let client = S3::new(&minio.args).unwrap();
        eventually("MinIO answers", async || client.list("", None).await.is_ok()).await;
        Some(minio)
    }
}

impl Drop for Minio {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}
