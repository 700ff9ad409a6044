//! Which table the access rules have met under which name. What is noted of each is the coordinator's business.
//!
//! Each name of a table has a key of its own, so coordinators that note different names at once lose none.

use bytes::Bytes;
use sha2::{Digest, Sha256};

use crate::kv::{Pair, Read, Write};
use crate::stored::{compress, decompress};
use crate::{Ledger, LedgerError};

const BINDING: &str = "binding/";
const BOUND_NAME: &str = "bound-name/";
const BOUND_FOLDER: &str = "bound-folder/";
const REVISION_OF_FOLDERS: &str = "cluster/bound-folders";
const PAGE: usize = 64;
/// A larger binding is compressed, to spare etcd, and so that one of thousands of columns fits a value there.
const MOST_PLAIN_BYTES: usize = 1 << 10;

fn hashed(text: &str) -> String {
    hex::encode(&Sha256::digest(text)[..16])
}

fn prefix_of(table: &str) -> String {
    format!("{BINDING}{}.", hashed(table))
}

fn key_of(name: &str) -> String {
    format!("{BOUND_NAME}{}", hashed(name))
}

fn text_in(found: &[Pair]) -> Option<String> {
    found.first().map(|pair| String::from_utf8_lossy(&pair.value).into_owned())
}

fn pack(json: Bytes) -> Result<Bytes, LedgerError> {
    if json.len() > MOST_PLAIN_BYTES { compress(&json).map(Bytes::from).map_err(unpackable) } else { Ok(json) }
}

fn unpack(Pair { value, .. }: Pair) -> Result<Bytes, LedgerError> {
    if value.starts_with(b"{") { Ok(value) } else { decompress(&value).map(Bytes::from).map_err(unpackable) }
}

fn unpackable(error: std::io::Error) -> LedgerError {
    LedgerError::Damaged(format!("a binding of the access rules: {error}"))
}

impl Ledger {
    /// The table that was last bound to the name.
    pub async fn table_bound_to(&self, name: &str) -> Result<Option<String>, LedgerError> {
        let [found] = self.kv.read_each([Read::Get(key_of(name))]).await?;
        Ok(text_in(&found))
    }

    /// One for each name that the table has been bound to.
    pub async fn bindings_of(&self, table: &str) -> Result<Vec<Bytes>, LedgerError> {
        let [found] = self.kv.read_each([Read::all(&prefix_of(table))]).await?;
        found.into_iter().map(unpack).collect()
    }

    /// Both in one call. The name is read first and written last, so a table that has the name also has its binding.
    pub async fn name_and_bindings(
        &self,
        name: &str,
        table: &str,
    ) -> Result<(Option<String>, Vec<Bytes>), LedgerError> {
        let [last, found] = self.kv.read_each([Read::Get(key_of(name)), Read::all(&prefix_of(table))]).await?;
        Ok((text_in(&last), found.into_iter().map(unpack).collect::<Result<_, _>>()?))
    }

    /// Stores the binding, an object of JSON. With `has_name`, the table also becomes the last one that was bound to the name.
    pub async fn bind(&self, table: &str, name: &str, binding: Bytes, has_name: bool) -> Result<(), LedgerError> {
        let own = Write::Put(prefix_of(table) + &hashed(name), pack(binding)?);
        let of_name = has_name.then(|| Write::Put(key_of(name), table.to_owned().into()));
        self.kv.write([own].into_iter().chain(of_name).collect()).await
    }

    pub async fn unbind(&self, table: &str, name: &str) -> Result<(), LedgerError> {
        let has_name = self.table_bound_to(name).await?.is_some_and(|last| last == table);
        let own = Write::Delete(prefix_of(table) + &hashed(name));
        self.kv.write(has_name.then(|| Write::Delete(key_of(name))).into_iter().chain([own]).collect()).await
    }

    /// Notes which table was last seen in the folder, or with `None` forgets that.
    pub async fn bind_folder(&self, folder: &str, note: Option<Bytes>) -> Result<(), LedgerError> {
        let key = format!("{BOUND_FOLDER}{}", hashed(folder));
        let own = match note {
            Some(note) => Write::Put(key, note),
            None => Write::Delete(key),
        };
        let revision = format!("{:032x}", rand::random::<u128>());
        self.kv.write(vec![own, Write::Put(REVISION_OF_FOLDERS.into(), revision.into())]).await
    }

    /// It changes after each change of the [folders](Self::bound_folders), so they need not be read again until then.
    pub async fn revision_of_folders(&self) -> Result<Option<String>, LedgerError> {
        let [found] = self.kv.read_each([Read::Get(REVISION_OF_FOLDERS.into())]).await?;
        Ok(text_in(&found))
    }

    pub async fn bound_folders(&self) -> Result<Vec<Bytes>, LedgerError> {
        self.find_below(BOUND_FOLDER, |pair| Some(pair.value)).await
    }

    /// What `choose` makes of the bindings of all tables.
    pub async fn find_bindings<T>(&self, choose: impl Fn(&[u8]) -> Option<T>) -> Result<Vec<T>, LedgerError> {
        self.find_below(BINDING, |pair| choose(&unpack(pair).ok()?)).await
    }

    async fn find_below<T>(&self, prefix: &str, choose: impl Fn(Pair) -> Option<T>) -> Result<Vec<T>, LedgerError> {
        let (mut chosen, mut from) = (Vec::new(), prefix.to_owned());
        loop {
            let [page] = self.kv.read_each([Read::Range { prefix: prefix.into(), from, limit: PAGE }]).await?;
            let Some(last) = page.last() else { return Ok(chosen) };
            from = format!("{}.", last.key);
            chosen.extend(page.into_iter().filter_map(&choose));
        }
    }
}
