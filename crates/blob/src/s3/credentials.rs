//! The keys that requests are signed with.

use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AwsCredential, AwsCredentialProvider};
use object_store::client::{HttpClient, HttpConnector};
use object_store::{ClientOptions, RetryConfig};
use parking_lot::Mutex;
use reqwest::Client;
use tokio::time::{Instant, timeout};

use super::endpoints::client_for_credentials;
use super::fault::describe;
use super::{KeyPair, S3Args};

/// How long a refresh may take, and how long after a failed one the next is tried.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(5);
const REST: Duration = Duration::from_secs(5);

pub enum Credentials {
    /// More than one in a rotation.
    Fixed(Vec<Arc<AwsCredential>>),
    Renewed(Arc<Renewed>),
}

/// Keys from the environment. Their provider renews them minutes before they expire, and fails if it cannot.
/// The last ones are good meanwhile, so requests go on with those and never wait for a refresh.
pub struct Renewed {
    provider: AwsCredentialProvider,
    /// The last keys, and when to ask the provider again.
    last: Mutex<Option<(Arc<AwsCredential>, Instant)>>,
}

#[derive(Debug)]
struct SharedClient(Client);

impl HttpConnector for SharedClient {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.0.clone()))
    }
}

impl Credentials {
    pub fn new(args: &S3Args) -> Result<Self, String> {
        match (&args.access_key, &args.secret_key, args.instance_credentials) {
            (Some(_), Some(_), false) => {
                let token = args.session_token.clone().filter(|token| !token.is_empty());
                let keys = |KeyPair { access, secret }| {
                    Arc::new(AwsCredential { key_id: access, secret_key: secret, token: token.clone() })
                };
                Ok(Self::Fixed(args.key_pairs().into_iter().map(keys).collect()))
            }
            (None, None, true) => {
                let store = AmazonS3Builder::from_env()
                    .with_bucket_name(&args.bucket)
                    .with_region(&args.region)
                    .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
                    .with_http_connector(SharedClient(client_for_credentials(args)?))
                    .build();
                Ok(Self::from_provider(store.map_err(|error| describe(&error))?.credentials().clone()))
            }
            _ => {
                Err("give either --store-access-key and --store-secret-key, or --store-instance-credentials"
                    .into())
            }
        }
    }

    fn from_provider(provider: AwsCredentialProvider) -> Self {
        Self::Renewed(Arc::new(Renewed { provider, last: Mutex::default() }))
    }

    /// How many there are to choose from.
    pub fn choices(&self) -> usize {
        if let Self::Fixed(all) = self { all.len() } else { 1 }
    }

    #[allow(clippy::disallowed_methods, reason = "the simulation has a backend of its own")]
    pub async fn get(&self, choice: usize) -> Result<Arc<AwsCredential>, String> {
        let renewed = match self {
            Self::Fixed(keys) => return Ok(keys[choice].clone()),
            Self::Renewed(renewed) => renewed,
        };
        if let Some((keys, due)) = &mut *renewed.last.lock() {
            if *due <= Instant::now() {
                *due = Instant::now() + REFRESH_TIMEOUT + REST;
                let renewed = renewed.clone();
                tokio::spawn(async move {
                    if let Err(error) = renewed.refresh().await {
                        tracing::warn!(error, "going on with the credentials that we have");
                    }
                });
            }
            return Ok(keys.clone());
        }
        renewed.refresh().await
    }
}

impl Renewed {
    async fn refresh(&self) -> Result<Arc<AwsCredential>, String> {
        let keys = timeout(REFRESH_TIMEOUT, self.provider.get_credential()).await;
        let keys =
            keys.map_err(|error| describe(&error)).and_then(|keys| keys.map_err(|error| describe(&error)));
        let keys = keys.map_err(|reason| format!("cannot get credentials for the store: {reason}"))?;
        *self.last.lock() = Some((keys.clone(), Instant::now() + REST));
        Ok(keys)
    }
}

#[cfg(test)]
mod tests {
    use object_store::CredentialProvider;

    use super::*;

    /// Gives keys of these names in turn, and fails for an empty one.
    #[derive(Debug)]
    struct Scripted(Mutex<Vec<&'static str>>);

    #[async_trait::async_trait]
    impl CredentialProvider for Scripted {
        type Credential = AwsCredential;

        async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
            match self.0.lock().remove(0) {
                "" => Err(object_store::Error::Generic { store: "test", source: "down".into() }),
                name => {
                    Ok(Arc::new(AwsCredential { key_id: name.into(), secret_key: "s".into(), token: None }))
                }
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_failed_refresh_leaves_the_last_keys_in_use() {
        let credentials =
            Credentials::from_provider(Arc::new(Scripted(Mutex::new(vec!["", "a", "", "b", "b"]))));
        assert!(credentials.get(0).await.is_err());
        for expected in ["a", "a", "a", "b"] {
            assert_eq!(credentials.get(0).await.unwrap().key_id, expected);
            tokio::time::sleep(REFRESH_TIMEOUT + REST).await;
        }
    }
}
