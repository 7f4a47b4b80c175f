//! Ending the pin of a backup that has died, or that a restore has brought along. Were the backup only slow, it would
//! fail at its next renewal.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use windlass_catalog::Pin;

use crate::Chores;

const LOOK_EVERY: Duration = Duration::from_secs(5);
const LAPSE: Duration = Duration::from_secs(60);

pub(crate) async fn run(chores: Arc<Chores>) {
    // Each pin as it was last renewed, and when this node saw that.
    let mut known: Vec<(Pin, Instant)> = Vec::new();
    loop {
        sleep(LOOK_EVERY).await;
        let catalog = chores.log.current();
        let since = |pin: &Pin| known.iter().find(|it| it.0 == *pin).map_or_else(Instant::now, |it| it.1);
        known = catalog.copy_pins().map(|pin| (pin.clone(), since(&pin))).collect();
        for (pin, _) in known.iter().filter(|(_, since)| since.elapsed() >= LAPSE) {
            if catalog.coordinator() == Some(chores.log.incarnation())
                && chores.log.commit(pin.id.end()).await.is_ok()
            {
                tracing::warn!("ended {}, because its backup has not renewed it", pin.id);
            }
        }
    }
}
