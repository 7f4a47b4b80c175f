//! `windlass backup` and `windlass restore`.

use std::path::PathBuf;

use anyhow::Result;
use bytesize::ByteSize;
use windlass_store::{BackupArgs, Copied};

use crate::bucket::WhichBucket;

#[derive(clap::Args)]
pub struct Args {
    /// The backup's folder
    folder: PathBuf,
    #[command(flatten)]
    bucket: WhichBucket,
}

impl Args {
    pub async fn run(self, copy: impl AsyncFnOnce(&BackupArgs) -> Result<Copied>) -> Result<()> {
        let args = BackupArgs { folder: self.folder, store: self.bucket.store()? };
        let Copied { objects, bytes } = copy(&args).await?;
        println!("copied {objects} objects, {}", ByteSize(bytes));
        Ok(())
    }
}
