//! The files with which nodes were started, as far as SQL could name them.

use sha2::{Digest, Sha256};

use crate::kv::{Read, Write};
use crate::{Ledger, LedgerError, keys};

impl Ledger {
    /// Their URLs.
    pub async fn node_files(&self) -> Result<Vec<String>, LedgerError> {
        let [pairs] = self.kv.read_each([Read::all(keys::NODE_FILE)]).await?;
        Ok(pairs.iter().map(|pair| String::from_utf8_lossy(&pair.value).into()).collect())
    }

    pub async fn add_node_file(&self, url: &str) -> Result<(), LedgerError> {
        let key = format!("{}{}", keys::NODE_FILE, hex::encode(&Sha256::digest(url)[..16]));
        self.kv.write(vec![Write::Put(key, url.to_owned().into())]).await
    }
}
