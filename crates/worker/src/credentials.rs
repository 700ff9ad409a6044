//! Asks the coordinators for the credentials that a catalog vends. Any of them will do, whoever owns the query.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture, select_ok};
use holdfast_net::CREDENTIALS_PATH;
use holdfast_protocol::{ErrorCode, QueryError, codec};
use holdfast_scan::{Vended, Vendor, Wanted};
use holdfast_store::shared_key;
use object_store::ObjectStore;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use reqwest::{Client, RequestBuilder};

/// A coordinator that has vanished says nothing, so the next is asked as well after this long.
const STAGGER: Duration = Duration::from_millis(500);
const ANSWER_WITHIN: Duration = Duration::from_secs(15);

/// Their URLs, as last listed.
pub type Coordinators = Arc<Mutex<Vec<String>>>;

#[derive(Debug)]
pub struct CoordinatorVendor {
    pub client: Client,
    pub coordinators: Coordinators,
    /// Its key stands in for the cluster secret, if there is none.
    pub store: Option<Arc<dyn ObjectStore>>,
}

impl CoordinatorVendor {
    /// The inner error is one that every coordinator would give.
    async fn ask(&self, url: &str, wanted: &Wanted, key: Option<&str>) -> Result<Result<Vended, QueryError>, String> {
        let request = self.client.post(format!("{url}{CREDENTIALS_PATH}")).body(codec::encode(wanted));
        let request = key.into_iter().fold(request, RequestBuilder::bearer_auth);
        let reply = async { request.timeout(ANSWER_WITHIN).send().await?.error_for_status()?.bytes().await };
        let body = reply.await.map_err(|error| error.to_string())?;
        match codec::decode::<Result<Vended, QueryError>>(&body).map_err(|error| error.to_string())? {
            Err(error) if error.code == ErrorCode::CatalogUnavailable => Err(error.message),
            answer => Ok(answer),
        }
    }
}

impl Vendor for CoordinatorVendor {
    fn credentials(&self, wanted: Wanted) -> BoxFuture<'_, Result<Vended, QueryError>> {
        Box::pin(async move {
            // To a task it is the same as a store that is down: it waits, and is tried again.
            let unavailable = |reason: &str| {
                QueryError::new(ErrorCode::StoreUnavailable, format!("cannot get a table's credentials: {reason}"))
            };
            let mut urls = self.coordinators.lock().clone();
            if urls.is_empty() {
                return Err(unavailable("no coordinator is known"));
            }
            urls.shuffle(&mut rand::rng());
            let key = OptionFuture::from(self.store.as_deref().map(shared_key)).await.transpose();
            let key = key.map_err(|error| unavailable(&error.to_string()))?;
            let (wanted, key) = (&wanted, key.as_deref());
            let asks = urls.iter().zip(0..).map(|(url, turn)| {
                Box::pin(async move {
                    tokio::time::sleep(STAGGER * turn).await;
                    self.ask(url, wanted, key).await
                })
            });
            select_ok(asks).await.map_err(|reason| unavailable(&reason))?.0
        })
    }
}
