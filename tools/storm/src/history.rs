//! The log and checkpoint that a benchmark begins with. A long one takes minutes to make, so it can be kept.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::Env;
use windlass_blob::Bucket;
use windlass_catalog::SUPPORTED_LEVEL;
use windlass_log::stored::DIRECTORY;

use crate::estate::{Estate, Size};
use crate::seed::write_history;

const PUTS_AT_ONCE: usize = 16;

#[derive(clap::Args)]
pub struct History {
    #[command(flatten)]
    size: Size,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// A folder that keeps histories for later runs with the same size and seed
    #[arg(long)]
    histories: Option<PathBuf>,
}

type Objects = Vec<(String, Bytes)>;

impl History {
    pub fn estate(&self) -> Estate {
        Estate::new(self.size.clone(), self.seed)
    }

    /// Fills an empty bucket.
    pub async fn put_into(&self, bucket: &Bucket) -> Result<()> {
        let objects = match self.histories.as_ref().map(|all| all.join(self.name())) {
            Some(folder) if folder.exists() => load(&folder)?,
            Some(folder) => save(&folder, self.make().await?)?,
            None => self.make().await?,
        };
        let puts = stream::iter(objects).map(|(key, body)| async move { bucket.put(&key, body).await });
        Ok(puts.buffer_unordered(PUTS_AT_ONCE).try_collect().await?)
    }

    fn name(&self) -> String {
        let Size { databases, tables, columns, columns_per_record, churn } = self.size;
        format!("{SUPPORTED_LEVEL}-{}-{databases}-{tables}-{columns}-{columns_per_record}-{churn}", self.seed)
    }

    async fn make(&self) -> Result<Objects> {
        let (env, mut objects) = (Env::system(), Vec::new());
        let bucket = Bucket::in_memory(&env);
        write_history(&env, &bucket, &self.estate()).await?;
        for listed in bucket.list(DIRECTORY, None).await? {
            // The last sweep may still be deleting dead packs.
            objects.extend(bucket.get(&listed.key).await?.map(|object| (listed.key, object.body)));
        }
        Ok(objects)
    }
}

/// The folder gets its name last, so that a run which was interrupted leaves no history with a hole.
fn save(folder: &Path, objects: Objects) -> Result<Objects> {
    let unfinished = folder.with_extension(std::process::id().to_string());
    fs::create_dir_all(&unfinished)?;
    for (key, body) in &objects {
        fs::write(unfinished.join(key.replace('/', "+")), body)?;
    }
    fs::rename(unfinished, folder)?;
    Ok(objects)
}

fn load(folder: &Path) -> Result<Objects> {
    let read = |file: fs::DirEntry| {
        let key = file.file_name().to_str().context("a stray file is in the history")?.replace('+', "/");
        Ok((key, fs::read(file.path())?.into()))
    };
    fs::read_dir(folder)?.map(|file| read(file?)).collect()
}
