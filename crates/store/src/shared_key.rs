//! A secret that takes no setting: whoever has the cluster's store has it.

use holdfast_protocol::keys::SHARED_KEY;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode, Result};

/// The first node that wants it makes it.
pub async fn shared_key(store: &dyn ObjectStore) -> Result<String> {
    let location = SHARED_KEY.into();
    let read = async || Ok(String::from_utf8_lossy(&store.get(&location).await?.bytes().await?).into_owned());
    match read().await {
        Err(Error::NotFound { .. }) => {}
        found => return found,
    }
    let key = format!("{:032x}", rand::random::<u128>());
    match store.put_opts(&location, key.into(), PutMode::Create.into()).await {
        Ok(_) | Err(Error::AlreadyExists { .. }) => read().await,
        Err(error) => Err(error),
    }
}
