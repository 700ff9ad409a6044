//! Keeps partial results in the store instead of copying them between workers.
//!
//! It is off unless `HOLDFAST_PARTIALS_IN_STORE` is set, and is only there to be measured: see journal/partial-results.md.
//! A key's first home writes its new entries in packs. Whenever the list of workers changes, each worker reads all packs
//! for the keys that are now its own. Nothing deletes packs.

use std::collections::HashSet;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use holdfast_partials::Entry;
use holdfast_protocol::codec;
use object_store::{ObjectStore, ObjectStoreExt};

use crate::partials::KeptPartials;

pub static IS_ON: LazyLock<bool> = LazyLock::new(|| std::env::var_os("HOLDFAST_PARTIALS_IN_STORE").is_some());
const PACK_EVERY_S: u64 = 10;

pub async fn run(partials: Arc<KeptPartials>, store: Arc<dyn ObjectStore>) {
    let (mut packed, mut homes) = (HashSet::new(), partials.client.homes());
    let name = |entry: &Entry| (entry.contents.key, entry.contents.extents.clone());
    for second in (0..).take_while(|_| *IS_ON) {
        tokio::time::sleep(Duration::from_secs(1)).await;
        if std::mem::replace(&mut homes, partials.client.homes()) != homes {
            let read = async |pack: object_store::ObjectMeta| store.get(&pack.location).await?.bytes().await;
            let mut packs = store.list(Some(&"partials".into())).map_ok(read).try_buffer_unordered(32).boxed();
            while let Some(pack) = packs.next().await {
                let entries: Vec<Entry> = pack.ok().and_then(|pack| codec::decode(&pack).ok()).unwrap_or_default();
                for entry in entries.into_iter().filter(|it| partials.rank_as_home(it.contents.key) == Some(0)) {
                    packed.insert(name(&entry));
                    partials.cache.insert(Arc::new(entry));
                }
            }
        }
        if second % PACK_EVERY_S == 0 {
            let all = partials.cache.keys().into_iter().flat_map(|key| partials.cache.entries_of(key));
            let new = Vec::from_iter(all.filter(|entry| packed.insert(name(entry))));
            if !new.is_empty() {
                let key = format!("partials/{:016x}", rand::random::<u64>());
                let _ = store.put(&key.into(), codec::encode(&new).into()).await;
            }
        }
    }
}
