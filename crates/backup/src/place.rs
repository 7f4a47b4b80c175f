//! Where a backup is kept: in a folder that only its owner can read, or under a prefix of a bucket.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use windlass_blob::s3::S3Args;
use windlass_blob::{Bucket, StoreError};

/// In a folder, a file is written under this name and then renamed.
const DRAFT: &str = "index.new";

#[derive(Clone)]
pub enum Place {
    Folder(PathBuf),
    /// The prefix is empty, or ends in a slash.
    Bucket {
        store: Box<S3Args>,
        prefix: String,
    },
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Folder(folder) => folder.display().fmt(f),
            Self::Bucket { store, prefix } => write!(f, "s3://{}/{prefix}", store.bucket),
        }
    }
}

/// The files of a backup, by their names within it.
#[derive(Clone)]
pub enum Files {
    Folder(PathBuf),
    Bucket(Bucket, String),
}

pub fn can_name_a_file(key: &str) -> bool {
    Path::new(key).components().all(|part| matches!(part, Component::Normal(_)))
        && !key.contains(char::is_control)
}

async fn on_disk<T: Send + 'static>(
    folder: &Path,
    name: &str,
    verb: &str,
    work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
) -> Result<T> {
    ensure!(can_name_a_file(name), "{name:?} cannot be the name of a file");
    let path = folder.join(name);
    let problem = format!("cannot {verb} {}", path.display());
    tokio::task::spawn_blocking(move || work(&path)).await?.context(problem)
}

fn unless_absent<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Whether an error is for lack of room. Of the quota of a bucket there is only the text.
pub(crate) fn is_full(error: &anyhow::Error) -> bool {
    error.chain().any(|cause| match (cause.downcast_ref::<io::Error>(), cause.downcast_ref::<StoreError>()) {
        (Some(it), _) => matches!(it.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded),
        (_, Some(it)) => it.is_full() || it.to_string().contains("QuotaExceeded"),
        _ => false,
    })
}

fn create_folder(folder: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)
}

fn walk(folder: &Path, prefix: &str, found: &mut BTreeMap<String, u64>) -> io::Result<()> {
    for entry in unless_absent(fs::read_dir(folder))?.into_iter().flatten() {
        let entry = entry?;
        let (name, about) = (format!("{prefix}{}", entry.file_name().display()), entry.metadata()?);
        if about.is_dir() {
            walk(&entry.path(), &format!("{name}/"), found)?;
        } else {
            found.insert(name, about.len());
        }
    }
    Ok(())
}

pub struct FolderLock(File);

impl Drop for FolderLock {
    /// Closing is not enough: a child that is being started shares the file, and so the lock, until its `exec`.
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

impl Files {
    pub fn new(place: &Place) -> Result<Self> {
        Ok(match place {
            Place::Folder(folder) => Self::Folder(folder.clone()),
            Place::Bucket { store, prefix } => Self::Bucket(super::connect(store)?, prefix.clone()),
        })
    }

    /// The places that have this one among their files under `directory`, by the names alone.
    pub fn enclosing(&self, directory: &str) -> Vec<Self> {
        match self {
            Self::Folder(folder) => {
                let real = folder
                    .ancestors()
                    .find_map(|it| Some(it.canonicalize().ok()?.join(folder.strip_prefix(it).ok()?)));
                let path = real.unwrap_or_else(|| folder.clone());
                let within = path.ancestors().filter(|it| it.ends_with(directory));
                within.filter_map(Path::parent).map(|it| Self::Folder(it.to_owned())).collect()
            }
            Self::Bucket(bucket, prefix) => {
                let starts = prefix.match_indices(directory).map(|(at, _)| &prefix[..at]);
                let starts = starts.filter(|start| start.is_empty() || start.ends_with('/'));
                starts.map(|start| Self::Bucket(bucket.clone(), start.into())).collect()
            }
        }
    }

    /// Creates the folder, and keeps other backups out of it until the result is dropped.
    pub fn lock(&self) -> Result<Option<FolderLock>> {
        let Self::Folder(folder) = self else { return Ok(None) };
        let lock = create_folder(folder).and_then(|()| File::open(folder));
        let lock = lock.with_context(|| format!("cannot create {}", folder.display()))?;
        lock.try_lock().with_context(|| format!("another backup is writing to {}", folder.display()))?;
        Ok(Some(FolderLock(lock)))
    }

    /// Some mounted file systems have no modes, and are as private as they were mounted.
    pub fn make_private(&self) {
        if let Self::Folder(folder) = self {
            _ = fs::set_permissions(folder, Permissions::from_mode(0o700));
        }
    }

    pub async fn is_empty(&self) -> Result<bool> {
        match self {
            Self::Folder(folder) => {
                let is_ours = |name: &std::ffi::OsStr| name == DRAFT || name == "lost+found";
                Ok(fs::read_dir(folder)?.all(|entry| entry.is_ok_and(|entry| is_ours(&entry.file_name()))))
            }
            Self::Bucket(..) => Ok(self.list("").await?.is_empty()),
        }
    }

    pub async fn read(&self, name: &str) -> Result<Option<Bytes>> {
        match self {
            Self::Folder(folder) => Ok(on_disk(folder, name, "read", |path| unless_absent(fs::read(path)))
                .await?
                .map(Bytes::from)),
            Self::Bucket(bucket, prefix) => {
                Ok(bucket.get(&format!("{prefix}{name}")).await?.map(|it| it.body))
            }
        }
    }

    /// The file is durable only after the next [`Self::commit`].
    pub async fn write(&self, name: &str, body: Bytes) -> Result<()> {
        let write = |body: Bytes| {
            move |path: &Path| {
                create_folder(path.parent().expect("it is in a folder"))?;
                // A copy of the backup may share the old file by a hard link.
                unless_absent(fs::remove_file(path))?;
                File::options().write(true).create_new(true).mode(0o600).open(path)?.write_all(&body)
            }
        };
        match self {
            Self::Folder(folder) => on_disk(folder, name, "write", write(body)).await,
            Self::Bucket(bucket, prefix) => Ok(bucket.put(&format!("{prefix}{name}"), body).await?),
        }
    }

    /// Replaces a file at one stroke, after all that was written before is durable.
    pub async fn commit(&self, name: &str, body: Bytes) -> Result<()> {
        let Self::Folder(folder) = self else { return self.write(name, body).await };
        self.write(DRAFT, body).await?;
        let (draft, root) = (folder.join(DRAFT), File::open(folder)?);
        let replace = move |path: &Path| {
            let parent = path.parent().expect("it is in a folder");
            create_folder(parent)?;
            rustix::fs::syncfs(&root)?;
            fs::rename(draft, path).and_then(|()| File::open(parent)?.sync_all())
        };
        on_disk(folder, name, "write", replace).await
    }

    pub async fn remove(&self, names: impl IntoIterator<Item = String>) -> Result<()> {
        match self {
            Self::Folder(folder) => {
                for name in names {
                    let depth = name.matches('/').count();
                    let remove = move |path: &Path| {
                        unless_absent(fs::remove_file(path))?;
                        // Only the folders that are now empty go.
                        _ = path.ancestors().skip(1).take(depth).try_for_each(fs::remove_dir);
                        Ok(())
                    };
                    on_disk(folder, &name, "remove", remove).await?;
                }
                Ok(())
            }
            Self::Bucket(bucket, prefix) => {
                let keys: Vec<String> = names.into_iter().map(|name| format!("{prefix}{name}")).collect();
                Ok(bucket.delete_all(&keys).await?)
            }
        }
    }

    /// The size of each file under `directory`, by its name within that.
    pub async fn list(&self, directory: &str) -> Result<BTreeMap<String, u64>> {
        match self {
            Self::Folder(folder) => {
                let list = |path: &Path| {
                    let mut found = BTreeMap::new();
                    walk(path, "", &mut found).map(|()| found)
                };
                on_disk(folder, directory, "list", list).await
            }
            Self::Bucket(bucket, prefix) => {
                let directory = format!("{prefix}{directory}");
                let listed = bucket.list(&directory, None).await?.into_iter();
                Ok(listed.map(|it| (it.key[directory.len()..].to_owned(), it.size)).collect())
            }
        }
    }
}
