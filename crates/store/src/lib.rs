//! Object storage: S3, Azure, Google Cloud Storage or a folder, behind [`ObjectStore`].
//!
//! All keep the contract in `tests/contract.rs`: a put is atomic and, once it returns, durable. The crate knows
//! nothing of what is stored.

mod address;
mod answers;
mod azure;
mod counted;
pub mod disk;
mod exact_keys;
pub mod gate;
mod gcs;
mod hedge;
mod held;
mod mounted;
mod refusal;
mod s3;
mod secrets;
mod sequence;
mod shared_key;
mod transport;
mod unfinished;
mod vended;

use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStore;
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;

pub use address::{Address, Volume};
pub use answers::AnsweredAt;
use counted::Counted;
pub use counted::{Requests, requests};
use exact_keys::ExactKeys;
pub use hedge::Hedging;
pub use held::Held;
use mounted::Mounted;
pub use sequence::SequenceNumbers;
pub use shared_key::shared_key;
pub use transport::Transport;
pub use unfinished::UnfinishedUploads;
pub use vended::{Credentials, Properties, Renewal};

/// How long a request is retried while S3 is throttling or down. It outlasts a restart of the service.
pub const RETRY_FOR: Duration = Duration::from_secs(15);

/// A store that cannot be used as it is configured.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error(
        "cannot use '{url}': {reason}; expected s3://bucket/prefix, gs://bucket/prefix, \
        abfss://container@account.dfs.core.windows.net/prefix, file:///path or a path"
    )]
    BadUrl { url: String, reason: String },
    #[error("cannot create the folder {path}: {source}")]
    Folder { path: String, source: std::io::Error },
    #[error("cannot open the store: {0}")]
    Configuration(#[from] object_store::Error),
}

/// Opens the store at `url`, whose keys are then relative to it. A missing folder is created.
pub fn open(url: &str) -> Result<Arc<dyn ObjectStore>, OpenError> {
    let address = Address::parse(url)?;
    match &address.volume {
        Volume::Disk => {
            let path = format!("/{}", address.path);
            let failed = |source| OpenError::Folder { path: path.clone(), source };
            create_durably(path.as_ref()).map_err(failed)?;
            // Empty folders are removed so that, as on S3, a prefix exists only while it holds an object.
            let folder = LocalFileSystem::new_with_prefix(&path)?.with_fsync(true).with_automatic_cleanup(true);
            Ok(Arc::new(Counted(Mounted::new(folder, path.as_ref()).map_err(failed)?)))
        }
        // `PrefixStore` would merge the slashes, and so use other objects than the URL names.
        _ if address.has_empty_segment() => {
            Err(OpenError::BadUrl { url: url.to_owned(), reason: "it has two slashes in a row".to_owned() })
        }
        bucket => {
            let whole = open_volume(bucket, Transport::new(RETRY_FOR), &Properties::default())?;
            Ok(Arc::new(PrefixStore::new(whole, address.path)))
        }
    }
}

/// Opens a whole bucket or the whole file system, for tables, whose files are named by full addresses.
pub fn open_volume<'a>(
    volume: &Volume,
    transport: Transport,
    vended: impl Into<Credentials<'a>>,
) -> Result<Arc<dyn ObjectStore>, OpenError> {
    let vended = vended.into();
    Ok(match volume {
        Volume::S3(bucket) => Arc::new(Counted(ExactKeys::new(s3::connect(bucket, transport, vended)?))),
        Volume::Gcs(bucket) => Arc::new(Counted(ExactKeys::new(gcs::connect(bucket, transport, vended)?))),
        Volume::Azure { account, container } => {
            Arc::new(Counted(ExactKeys::new(azure::connect(account, container, transport, vended)?)))
        }
        Volume::Disk => Arc::new(Counted(LocalFileSystem::new().with_fsync(true).with_automatic_cleanup(true))),
    })
}

/// A synced object is still lost to a power cut if the entry of a folder above it is not synced too.
pub fn create_durably(folder: &std::path::Path) -> std::io::Result<()> {
    let missing = folder.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    std::fs::create_dir_all(folder)?;
    folder.ancestors().skip(1).take(missing).try_for_each(|parent| std::fs::File::open(parent)?.sync_all())
}
