//! Testing a store's conditional put before anything is entrusted to it.
//!
//! Some stores ignore the conditions. Others test them and write afterwards, with no lock, so that they refuse
//! a late rival and let in all that overlap. Rivals that are sent at once catch both kinds.

use std::time::Duration;

use futures::future::try_join_all;
use tokio::time::sleep;
use windlass_base::Env;

use crate::{Bucket, Condition, Created, StoreError, Version};

const RIVALS: usize = 6;

/// A gateway or a credential that is being renewed can refuse a request or two. Only so many trials in a row,
/// this far apart, show that the store will not have us.
const REFUSED_TRIALS: usize = 4;
const PAUSE: Duration = Duration::from_millis(400);

pub(crate) async fn run(bucket: &Bucket, env: &Env) -> Result<(), StoreError> {
    let mut refusals = 0;
    loop {
        let key = format!("cluster/trial-{:016x}", env.random());
        let outcome = is_atomic(bucket, &key).await;
        let cleaner = bucket.clone();
        env.spawn(async move { cleaner.delete(&key).await });
        match outcome {
            Ok(true) => return Ok(()),
            Ok(false) => {
                return Err(StoreError::Refused(
                    "it ignores If-None-Match or If-Match, or lets rivals that overlap all win, and Windlass \
                     needs both to be atomic"
                        .into(),
                ));
            }
            Err(StoreError::Refused(_)) if refusals + 1 < REFUSED_TRIALS => refusals += 1,
            Err(error) => return Err(error),
        }
        sleep(env.jitter(PAUSE)).await;
    }
}

async fn is_atomic(bucket: &Bucket, key: &str) -> Result<bool, StoreError> {
    let created = match winners(bucket, key, "create", Condition::Absent).await?.as_slice() {
        [version] => version.clone(),
        // The winner's reply was lost, or the store turned all away because they overlapped. This put is conditional
        // too: a late copy of any other would bring its version back, and a second rival would then win.
        [] => match bucket.create(key, "alone".into()).await? {
            Created::Won(version) => version,
            Created::Lost(found) => found.version,
        },
        _ => return Ok(false),
    };
    Ok(winners(bucket, key, "swap", Condition::Holds(created)).await?.len() <= 1)
}

async fn winners(
    bucket: &Bucket,
    key: &str,
    race: &str,
    when: Condition,
) -> Result<Vec<Version>, StoreError> {
    let put = async |rival| bucket.put_if(key, &format!("{race} {rival}").into(), when.clone()).await;
    Ok(try_join_all((0..RIVALS).map(put)).await?.into_iter().flatten().collect())
}
