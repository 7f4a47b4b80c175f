//! Committing with no coordinator: every node puts its own entries.

use std::time::Duration;

use anyhow::Result;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};
use windlass_base::{ClusterId, Env, Incarnation};
use windlass_blob::{Bucket, Created};
use windlass_catalog::{
    Author, Change, Draft, Entry, Intent, Limits, NodeInfo, SUPPORTED_LEVEL, Verdict, WholeCatalog,
};
use windlass_log::stored::{entry_key, read_entry};

const MEMBER: Incarnation = Incarnation(1);
const MAX_BACKOFF: Duration = Duration::from_secs(2);
/// The most entries that a writer reads at once to catch up.
const MAX_WINDOW: u64 = 32;

#[derive(Clone)]
pub struct Rival(mpsc::UnboundedSender<(Intent, oneshot::Sender<()>)>);

/// Writes the first entries. All rivals act as one member, since membership is not what is measured.
pub async fn found(bucket: &Bucket) -> Result<WholeCatalog> {
    let (mut whole, level) = (WholeCatalog::empty(ClusterId(1)), SUPPORTED_LEVEL);
    put(bucket, &mut whole, Entry::genesis(ClusterId(1), level, 0)).await?;
    let node = NodeInfo { name: "all".into(), ..NodeInfo::default() };
    let join = Change::Join { node, follows: None, level, joined_at: 0, nonce: 0 };
    let entry = draft(&whole, None, [&join.into()], 0);
    put(bucket, &mut whole, entry).await?;
    Ok(whole)
}

impl Rival {
    /// With `batching`, an entry holds all that the node has, and a loser backs off. Without, an entry holds
    /// one request, and a loser catches up and tries again at once.
    pub fn start(env: &Env, bucket: &Bucket, mut whole: WholeCatalog, batching: bool) -> Self {
        let (sender, mut queue) = mpsc::unbounded_channel::<(Intent, oneshot::Sender<()>)>();
        let (random, bucket) = (env.clone(), bucket.clone());
        env.spawn(async move {
            let (mut pending, mut backoff) = (Vec::new(), Duration::ZERO);
            loop {
                if pending.is_empty() {
                    pending.extend(queue.recv().await);
                }
                pending.extend(std::iter::from_fn(|| batching.then(|| queue.try_recv().ok())?));
                let entry =
                    draft(&whole, Some(MEMBER), pending.iter().map(|(intent, _)| intent), random.random());
                let began = Instant::now();
                if put(&bucket, &mut whole, entry).await.expect("the store is up") {
                    pending.drain(..).for_each(|(_, done)| done.send(()).unwrap_or(()));
                    backoff = Duration::ZERO;
                    // So that the clients just answered are in the next batch.
                    tokio::task::yield_now().await;
                    continue;
                }
                if batching {
                    backoff = (backoff * 2).max(began.elapsed()).min(MAX_BACKOFF);
                    sleep(random.jitter(backoff)).await;
                }
                catch_up(&bucket, &mut whole).await.expect("the store is up");
            }
        });
        Self(sender)
    }

    pub async fn commit(&self, intent: Intent) {
        let (done, committed) = oneshot::channel();
        self.0.send((intent, done)).expect("the writer runs");
        committed.await.expect("the writer runs");
    }
}

fn draft<'a>(
    whole: &WholeCatalog,
    sender: Option<Incarnation>,
    intents: impl IntoIterator<Item = &'a Intent>,
    nonce: u64,
) -> Entry {
    let mut loaded = |part| Some(whole.part(part));
    let mut draft = Draft::new(&whole.catalog, Limits::default(), &mut loaded);
    intents.into_iter().for_each(|intent| assert_eq!(draft.admit(sender, intent), Verdict::Granted));
    draft.seal(Author { incarnation: MEMBER, takes_role: true, nonce, wall_time: 0 })
}

/// Applies whichever entry won, and says whether it was this one.
async fn put(bucket: &Bucket, whole: &mut WholeCatalog, entry: Entry) -> Result<bool> {
    let (winner, won) = match bucket.create(&entry_key(entry.sequence), entry.object.clone()).await? {
        Created::Won(_) => (entry, true),
        Created::Lost(rival) => (Entry::decode(rival.body)?, false),
    };
    whole.apply(&winner, SUPPORTED_LEVEL)?;
    Ok(won)
}

async fn catch_up(bucket: &Bucket, whole: &mut WholeCatalog) -> Result<()> {
    let mut window = 1;
    loop {
        let next = whole.catalog.sequence().next().0;
        let reads =
            (next..next + window).map(|sequence| read_entry(bucket, windlass_base::Sequence(sequence)));
        for entry in futures::future::try_join_all(reads).await? {
            let Some(entry) = entry else { return Ok(()) };
            whole.apply(&entry, SUPPORTED_LEVEL)?;
        }
        window = MAX_WINDOW.min(window * 2);
    }
}
