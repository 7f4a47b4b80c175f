//! What the processes of a cluster started with `up` ran before a roll, so that they can be turned back.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use windlass_local::Process;

/// In the cluster's folder: the list, and copies of the binaries that have since been replaced.
const FOLDER: &str = "earlier";
const LIST: &str = "binaries.json";

pub struct Binaries {
    folder: PathBuf,
    notes: BTreeMap<String, Note>,
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Note {
    /// Where the process's binary is installed.
    path: PathBuf,
    /// What it ran before the roll: the same, or a copy if another has been installed there.
    earlier: PathBuf,
    /// Whether a roll that has yet to pass has restarted it. The catalog may not know: an old node stores no roll.
    #[serde(default)]
    is_on_trial: bool,
    /// The version that that roll installs.
    #[serde(default)]
    to: String,
}

impl Binaries {
    pub fn open(dir: &Path) -> Self {
        let folder = dir.join(FOLDER);
        let list = std::fs::read(folder.join(LIST)).ok();
        Self { folder, notes: list.and_then(|list| serde_json::from_slice(&list).ok()).unwrap_or_default() }
    }

    /// Notes what each process runs now, as what a bad verdict goes back to. Each comes with the version that it is to
    /// run. One that is on trial for that very version keeps its note, if it `can_return` to that binary.
    pub fn note(
        &mut self,
        processes: &[(Process, String)],
        can_return: impl Fn(&Process, &Path) -> bool,
    ) -> Result<()> {
        std::fs::create_dir_all(&self.folder)?;
        for (process, to) in processes {
            if !self
                .notes
                .get(&process.name)
                .is_some_and(|it| it.is_on_trial && it.to == *to && can_return(process, &it.earlier))
            {
                let path = self.installed(process);
                let earlier =
                    copy_if_replaced(process, &self.folder)?.unwrap_or(PathBuf::from(&process.argv[0]));
                self.notes
                    .insert(process.name.clone(), Note { path, earlier, is_on_trial: false, to: to.clone() });
            }
        }
        for file in std::fs::read_dir(&self.folder)? {
            let path = file?.path();
            if !path.ends_with(LIST) && self.notes.values().all(|it| it.earlier != path) {
                std::fs::remove_file(path)?;
            }
        }
        self.save()
    }

    /// The process's own path, even while it runs a copy.
    pub fn installed(&self, process: &Process) -> PathBuf {
        let runs = PathBuf::from(&process.argv[0]);
        self.notes
            .get(&process.name)
            .filter(|_| runs.starts_with(&self.folder))
            .map_or(runs, |it| it.path.clone())
    }

    pub fn earlier(&self, process: &Process) -> PathBuf {
        self.notes.get(&process.name).map_or_else(|| PathBuf::from(&process.argv[0]), |it| it.earlier.clone())
    }

    pub fn is_on_trial(&self, process: &Process) -> bool {
        self.notes.get(&process.name).is_some_and(|note| note.is_on_trial)
    }

    pub fn set_on_trial(&mut self, is_meant: impl Fn(&str) -> bool, is_on_trial: bool) -> Result<()> {
        let meant = self.notes.iter_mut().filter(|(name, _)| is_meant(name));
        meant.for_each(|(_, note)| note.is_on_trial = is_on_trial);
        self.save()
    }

    fn save(&self) -> Result<()> {
        std::fs::create_dir_all(&self.folder)?;
        let draft = self.folder.join(LIST).with_extension("new");
        std::fs::write(&draft, serde_json::to_vec_pretty(&self.notes)?)?;
        Ok(std::fs::rename(draft, self.folder.join(LIST))?)
    }
}

/// If a process's path no longer leads to the file that it runs, saves that file, which Linux still has.
pub(super) fn copy_if_replaced(process: &Process, folder: &Path) -> Result<Option<PathBuf>> {
    let Some(pid) = process.running_pid() else { return Ok(None) };
    let running = PathBuf::from(format!("/proc/{pid}/exe"));
    let (Ok(file), Ok(words)) = (std::fs::metadata(&running), std::fs::read(format!("/proc/{pid}/cmdline")))
    else {
        return Ok(None);
    };
    // A script that has run the binary in its place is what must be run again.
    let is_wrapped = words.split(|byte| *byte == 0).next() != Some(process.argv[0].as_bytes());
    let installed = std::fs::metadata(&process.argv[0]);
    if is_wrapped || installed.is_ok_and(|it| (it.dev(), it.ino()) == (file.dev(), file.ino())) {
        return Ok(None);
    }
    let copy = folder.join(format!("windlass-{}-{}", file.ino(), file.mtime()));
    if !std::fs::metadata(&copy).is_ok_and(|copy| copy.len() == file.len()) {
        std::fs::copy(&running, &copy)
            .with_context(|| format!("cannot keep the earlier binary as {}", copy.display()))?;
    }
    Ok(Some(copy))
}
