//! A backup's pin. The command is no member and reaches only the store, so it puts its own entries in the log.

use anyhow::{Context, Result, ensure};
use futures::future::LocalBoxFuture;
use windlass_backup::Renewal;
use windlass_base::Env;
use windlass_blob::Bucket;
use windlass_catalog::Pin;
use windlass_catalog::records::PIN;
use windlass_log::{Log, LogConfig};
use windlass_peer::MemoryHub;
use windlass_repair::is_after_cut;

struct BackupPin {
    env: Env,
    log: Log,
    number: u64,
    renewals: std::cell::Cell<u64>,
}

pub async fn take(bucket: Bucket) -> Result<Option<Box<dyn windlass_backup::Pin>>> {
    let (env, config) = (Env::system(), LogConfig { create: false, ..LogConfig::default() });
    let log = Log::open(&env, bucket, MemoryHub::default().network("backup"), config).await?;
    let pin = BackupPin { number: env.random(), env, log, renewals: 0.into() };
    if pin.log.current().level() < PIN.level() {
        return Ok(None);
    }
    pin.log.commit(Pin::for_copy(pin.number, 0).change()).await?;
    Ok(Some(Box::new(pin)))
}

impl windlass_backup::Pin for BackupPin {
    fn renew(&self) -> LocalBoxFuture<'_, Result<Renewal>> {
        const LOST: &str = "the backup has lost its pin. What was copied is kept: run this again";
        self.renewals.update(|count| count + 1);
        let pin = Pin::for_copy(self.number, self.renewals.get());
        Box::pin(async move {
            let catalog = self.log.commit(pin.change()).await.context(LOST)?;
            ensure!(catalog.has_pin(pin.id), "{LOST}: {} has been ended", pin.id);
            let last_entry = catalog.sequence().0;
            let is_later = move |key: &str, object: &[u8]| is_after_cut(&catalog, key, object);
            Ok(Renewal { last_entry, is_later: Box::new(is_later) })
        })
    }

    fn end(&self) -> LocalBoxFuture<'_, Result<()>> {
        Box::pin(async { Ok(self.log.commit(Pin::for_copy(self.number, 0).id.end()).await.map(drop)?) })
    }
}

impl Drop for BackupPin {
    fn drop(&mut self) {
        self.env.cancel();
    }
}
