//! What a catalog says of how to reach one table's files.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use object_store::{CredentialProvider, Result, StaticCredentialProvider};
use serde::{Deserialize, Serialize};

/// By Iceberg's names, such as `s3.session-token`. Whatever is left out comes from the node's own environment.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Properties(pub BTreeMap<String, String>);

impl Properties {
    pub fn get(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(String::as_str).filter(|value| !value.is_empty())
    }
}

/// The values are secrets.
impl fmt::Debug for Properties {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.0.keys()).finish()
    }
}

/// Gives the properties that are valid now, to a client that outlives those it began with.
#[async_trait]
pub trait Renewal: fmt::Debug + Send + Sync {
    async fn properties(&self) -> Result<Properties>;
}

/// Finds one cloud's credential among the properties.
type Parse<T> = fn(&Properties, &str) -> Result<Option<T>>;
type Provider<T> = Arc<dyn CredentialProvider<Credential = T>>;

/// Where a client gets its vended credentials.
#[derive(Clone, Copy)]
pub struct Credentials<'a> {
    pub first: &'a Properties,
    pub renewal: Option<&'a Arc<dyn Renewal>>,
}

impl<'a> From<&'a Properties> for Credentials<'a> {
    fn from(first: &'a Properties) -> Self {
        Self { first, renewal: None }
    }
}

impl Credentials<'_> {
    /// `None` if the catalog vends none for this cloud, or for this `account` of it.
    pub(crate) fn provider<T: fmt::Debug + Send + Sync + 'static>(
        self,
        account: &str,
        parse: Parse<T>,
    ) -> Result<Option<Provider<T>>> {
        Ok(parse(self.first, account)?.map(|first| match self.renewal.cloned() {
            Some(renewal) => {
                Arc::new(Renewed { renewal, account: account.into(), parse, first: Arc::new(first) }) as Provider<T>
            }
            None => Arc::new(StaticCredentialProvider::new(first)),
        }))
    }
}

struct Renewed<T> {
    renewal: Arc<dyn Renewal>,
    account: String,
    parse: Parse<T>,
    first: Arc<T>,
}

impl<T> fmt::Debug for Renewed<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.renewal.fmt(f)
    }
}

#[async_trait]
impl<T: Send + Sync> CredentialProvider for Renewed<T> {
    type Credential = T;

    async fn get_credential(&self) -> Result<Arc<T>> {
        let current = (self.parse)(&self.renewal.properties().await?, &self.account)?;
        Ok(current.map_or_else(|| self.first.clone(), Arc::new))
    }
}
