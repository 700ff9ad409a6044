//! Columns from another worker's disk cache, which answers in a millisecond where the store takes tens or hundreds.
//!
//! A column is asked for by the version of its file, and comes with the checksum that it got when it left the store.
//! Whatever is refused, late or damaged is read from the store.

use std::fmt::Debug;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use holdfast_protocol::codec;
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedSemaphorePermit;
use xxhash_rust::xxh3::xxh3_64;

use crate::ScanReader;
use crate::parquet::fetch::{Chunks, Key};

/// What a worker keeps in memory for borrowers who have yet to read it. Beyond this it lends nothing.
pub(crate) const LENDING_BYTES: usize = 32 << 20;

/// Carries a request to another worker's [`ScanReader::lend`], and its reply back.
#[async_trait]
pub trait Lender: Debug + Send + Sync {
    /// Must give up soon: a scan is waiting.
    async fn ask(&self, request: Bytes) -> Option<Bytes>;
}

/// In the order in which to ask them.
pub type Lenders = Arc<[Arc<dyn Lender>]>;

#[derive(Serialize, Deserialize)]
struct Loan {
    bytes: Bytes,
    checksum: u64,
}

/// A column that is wanted, and where in the file its chunks lie.
pub(crate) struct Wish {
    pub key: Key,
    pub layout: Vec<(u64, usize)>,
}

impl Wish {
    fn accept(&self, loan: Loan) -> Option<Chunks> {
        Chunks::cut(loan.bytes.clone(), &self.layout).filter(|_| xxh3_64(&loan.bytes) == loan.checksum)
    }
}

/// One answer for each wish.
pub(crate) async fn borrow(lenders: &Lenders, wishes: &[Wish]) -> Vec<Option<Chunks>> {
    let mut answers = vec![None; wishes.len()];
    for lender in lenders.iter() {
        let open: Vec<_> = wishes.iter().zip(&mut answers).filter(|(_, answer)| answer.is_none()).collect();
        if open.is_empty() {
            break;
        }
        let keys: Vec<Key> = open.iter().map(|(wish, _)| wish.key).collect();
        let reply = lender.ask(codec::encode(&keys)).await;
        let loans: Vec<Option<Loan>> = reply.and_then(|reply| codec::decode(&reply).ok()).unwrap_or_default();
        for ((wish, answer), loan) in open.into_iter().zip(loans) {
            *answer = loan.and_then(|loan| wish.accept(loan));
        }
    }
    answers
}

/// Counts against [`LENDING_BYTES`] until its last byte has been sent.
struct Reply {
    encoded: Bytes,
    _room: Vec<OwnedSemaphorePermit>,
}

impl AsRef<[u8]> for Reply {
    fn as_ref(&self) -> &[u8] {
        &self.encoded
    }
}

impl ScanReader {
    /// The same reader, which asks these workers before it asks the store.
    pub fn borrowing_from(&self, lenders: Lenders) -> Self {
        Self { columns: self.columns.borrowing_from(lenders), ..self.clone() }
    }

    /// Answers a [`Lender`]'s request, with whichever of the columns are on this worker's disk.
    pub async fn lend(&self, request: &[u8]) -> Bytes {
        let keys: Vec<Key> = codec::decode(request).unwrap_or_default();
        let (loans, room): (Vec<_>, Vec<_>) =
            join_all(keys.into_iter().map(|key| self.loan(key))).await.into_iter().map(Option::unzip).unzip();
        Bytes::from_owner(Reply { encoded: codec::encode(&loans), _room: room.into_iter().flatten().collect() })
    }

    async fn loan(&self, key: Key) -> Option<(Loan, OwnedSemaphorePermit)> {
        let entry = self.columns.disk()?.entry(&key)?;
        let room = self.lending.clone().try_acquire_many_owned(entry.bytes().try_into().ok()?).ok()?;
        // The borrower does the checking, which then covers the way there too.
        let read = move || Some(Loan { bytes: entry.read_unchecked()?, checksum: entry.checksum });
        Some((tokio::task::spawn_blocking(read).await.ok()??, room))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug)]
    struct Scripted(Option<Bytes>);

    #[async_trait]
    impl Lender for Scripted {
        async fn ask(&self, _: Bytes) -> Option<Bytes> {
            self.0.clone()
        }
    }

    fn lending(loans: &[Option<(&'static str, &str)>]) -> Arc<dyn Lender> {
        let loan = |(sent, kept): (&'static str, &str)| Loan { bytes: sent.into(), checksum: xxh3_64(kept.as_bytes()) };
        Arc::new(Scripted(Some(codec::encode(&loans.iter().map(|it| it.map(loan)).collect::<Vec<_>>()))))
    }

    #[tokio::test]
    async fn only_whole_and_intact_columns_are_taken_and_the_next_lender_is_asked_for_the_rest() {
        let wishes: Vec<_> = (0..4).map(|field| Wish { key: (1, 0, field), layout: vec![(8, 1), (20, 2)] }).collect();
        let lenders = [
            Arc::new(Scripted(None)),
            Arc::new(Scripted(Some("not a reply".into()))),
            lending(&[Some(("abc", "abc")), Some(("dxf", "def")), Some(("gh", "gh")), None]),
            lending(&[Some(("def", "def")), Some(("ghij", "ghij"))]),
        ];
        let answers = borrow(&lenders.into(), &wishes).await;
        let pieces: Vec<_> = answers.iter().map(|it| it.as_ref().map(|chunks| chunks.pieces().to_vec())).collect();
        let column = |first: &'static str, second: &'static str| Some(vec![(8, first.into()), (20, second.into())]);
        assert_eq!(pieces, [column("a", "bc"), column("d", "ef"), None, None]);
    }
}
