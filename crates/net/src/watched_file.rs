//! A file of settings that takes effect without a restart.

use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::sync::watch;

use crate::SetupError;

const REREAD_EVERY: Duration = Duration::from_secs(1);

/// What the file says, from now on. One that has become wrong or has gone leaves things as they were.
///
/// A change counts once it has been read twice, since half of a rule may allow more than all of it.
pub fn watch_file<T: Send + Sync + 'static>(
    flag: &'static str,
    path: &Path,
    parse: fn(&str) -> Result<T, String>,
) -> Result<watch::Receiver<T>, SetupError> {
    let text = read(path).map_err(|reason| SetupError::file(flag, path, reason))?;
    let (current, watched) = watch::channel(parse(&text).map_err(|reason| SetupError::file(flag, path, reason))?);
    let path = PathBuf::from(path);
    tokio::spawn(async move {
        let (mut settled, mut latest) = (Ok(text.clone()), Ok(text));
        while !current.is_closed() {
            tokio::time::sleep(REREAD_EVERY).await;
            let path = path.clone();
            let Ok(now) = tokio::task::spawn_blocking(move || read(&path)).await else { return };
            if now == latest && now != settled {
                match now.clone().and_then(|text| parse(&text)) {
                    Ok(value) => {
                        current.send_replace(value);
                        tracing::info!("{flag} was read again");
                    }
                    Err(error) => tracing::warn!(%error, "{flag} is ignored until it is mended"),
                }
                settled = now.clone();
            }
            latest = now;
        }
    });
    Ok(watched)
}

fn read(path: &Path) -> Result<String, String> {
    std::fs::read_to_string(path).map_err(|error| error.to_string())
}
