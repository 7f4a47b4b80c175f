//! Telling the operator why a peer cannot be used, without saying it again at every probe.

use std::io;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use windlass_base::HashMap;

const REPEAT_AFTER: Duration = Duration::from_secs(60);
/// Anybody can connect and fail, so only this many complaints are made in that time.
const MAX_COMPLAINTS: usize = 256;

#[derive(Default)]
pub struct Complaints(Mutex<HashMap<String, Instant>>);

impl Complaints {
    /// Logs why a connection ended, if that is something to be mended.
    pub fn note(&self, peer: &str, error: &io::Error) {
        if error.kind() != io::ErrorKind::PermissionDenied {
            return tracing::debug!(peer, %error, "a peer's connection ended");
        }
        let (mut made, complaint) = (self.0.lock(), format!("{peer} {error}"));
        made.retain(|_, at| at.elapsed() < REPEAT_AFTER);
        if made.len() < MAX_COMPLAINTS && !made.contains_key(&complaint) {
            made.insert(complaint, Instant::now());
            tracing::warn!(peer, %error, "cannot use a peer");
        }
    }
}
