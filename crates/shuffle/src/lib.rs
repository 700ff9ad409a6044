//! Task outputs: how rows are partitioned, laid out, held, served, fetched and saved.
//!
//! The crate knows Arrow but not DataFusion, and decides nothing: which attempt won, and when an output is saved or
//! dropped, is the scheduler's business.

mod bundle;
mod compact;
mod digest;
mod error;
mod format;
mod hash;
mod held;
mod pages;
mod piece;
mod read;
mod restore;
mod route;
mod saved;
#[cfg(test)]
mod testing;
mod throttle;
mod upload;
mod upload_window;
mod wire;
mod writer;

pub use bundle::{SaveError, read_directory, save_together};
pub use compact::{compact, without_slack};
pub use error::{Corrupt, ShuffleError};
pub use format::{Body, Draft, Layout, Staging};
pub use hash::{hash_rows, words_of_texts};
pub use held::{HeldOutput, Outputs};
pub use pages::{Page, PageLimits, PageObject, PageWriter, WrittenPages};
pub use read::{Fetcher, Input, LinkMeter, Locations, Observer, RelayRecord, Reply, Transport};
pub use restore::SharedSpan;
pub use route::{Route, Routed};
pub use saved::{list_saved, read_report};
pub use throttle::Throttle;
pub use upload::{StoreAccess, Upload};
pub use upload_window::UploadWindow;
pub use wire::serve;
pub use writer::{Compression, OutputWriter, WriterSettings, WrittenOutput};
