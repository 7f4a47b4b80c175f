//! Copying one object. What fails its own checksums never replaces a copy that passes them.

use anyhow::Result;
use windlass_base::ClusterId;
use windlass_blob::Object;

use crate::index::{Entry, Index};
use crate::look::WAL;
use crate::place::{Files, can_name_a_file};
use crate::source::Source;
use crate::uplink::Uplink;
use crate::{Contents, INCOMING, OBJECTS};

pub(crate) struct Fetcher<'a> {
    pub source: &'a Source,
    pub files: &'a Files,
    pub uplink: &'a Uplink,
    /// The last finished backup, whose files must stay as they are.
    pub last: &'a Index,
    /// The same for the earlier ones.
    pub dated: &'a Index,
    pub contents: Contents,
    pub cluster: ClusterId,
}

pub(crate) enum Fetched {
    Saved(Entry),
    Gone,
    /// Why the bucket's object cannot be used, and the best copy that is in place.
    Bad(String, Option<Entry>),
}

impl Fetcher<'_> {
    pub async fn fetch(&self, key: &str, held: Option<Entry>) -> Result<Fetched> {
        if !can_name_a_file(key) {
            return Ok(Fetched::Bad("it cannot be the name of a file".into(), None));
        }
        let (why, damaged) = match self.source.get(key).await {
            Ok(None) => return Ok(Fetched::Gone),
            Ok(Some(object)) => match (self.contents.fault_in)(self.cluster, key, &object.body) {
                None => return Ok(Fetched::Saved(self.save(key, object).await?)),
                Some(why) => (why, Some(object)),
            },
            Err(error) if self.source.answers().await => (error.to_string(), None),
            Err(error) => return Err(error.into()),
        };
        let is_intact = |copy| self.contents.is_intact(self.cluster, self.files, key, copy);
        // A slot of an earlier date may be of a history that was abandoned.
        let dated = self.dated.get(key).filter(|_| !key.starts_with(WAL));
        let best = match damaged {
            _ if is_intact(held).await? => held,
            _ if is_intact(dated).await? => dated,
            Some(object) => Some(Entry { is_damaged: true, ..self.save(key, object).await? }),
            None => held.map(|it| Entry { is_damaged: true, ..it }),
        };
        Ok(Fetched::Bad(why, best))
    }

    async fn save(&self, key: &str, object: Object) -> Result<Entry> {
        let (entry, before) = (Entry::of(&object.body, &object.version), self.last.get(key));
        let is_in_place = before.is_some_and(|before| before.sum == entry.sum)
            && self.files.read(&format!("{OBJECTS}{key}")).await?.is_some_and(|held| held == object.body);
        if !is_in_place {
            if let Some(dated) = self.dated.get(key).filter(|dated| dated.sum != entry.sum) {
                crate::dated::keep_version(self.files, key, dated).await?;
            }
            let folder = if before.is_some() { INCOMING } else { OBJECTS };
            let write = async || self.files.write(&format!("{folder}{key}"), object.body.clone()).await;
            self.uplink.send(object.body.len(), write).await?;
        }
        Ok(entry)
    }
}
