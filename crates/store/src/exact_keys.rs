//! Keys with two slashes in a row. In a bucket `a//b` is another object than `a/b`, and writers make such keys from a
//! location that ends in a slash.
//!
//! `object_store` sends a [`Path`] with an empty segment correctly, and [`Path::join`] builds one. But its parser refuses
//! one, and it parses every key of a listing. So the transport fills each empty segment of a listing with a placeholder,
//! and [`ExactKeys`] takes that out again.

use std::fmt;
use std::sync::{Arc, LazyLock};

use async_trait::async_trait;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::{InvalidPart, Path, PathPart};
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore, PutMultipartOptions,
    PutOptions, PutPayload, PutResult, Result,
};

/// S3 takes a thousand keys in one request, but a busy service may then not answer in time, and nothing is known to be gone.
const DELETIONS_IN_BATCH: usize = 100;
const BATCHES_AT_ONCE: usize = 4;

/// Stands for an empty segment. It is random, so that no real key has it.
static PLACEHOLDER: LazyLock<String> = LazyLock::new(|| format!("{:032x}", rand::random::<u128>()));

/// Like [`Path::parse`], but keeps empty segments. `key` must not begin with a slash, which no [`Path`] can.
pub fn parse_key(key: &str) -> Result<Path, InvalidPart> {
    let mut segments = key.strip_suffix('/').unwrap_or(key).split('/');
    segments.try_fold(Path::ROOT, |path, segment| Ok(path.join(PathPart::parse(segment)?)))
}

/// Fills the empty segments of the keys in one page of a listing, in S3's XML or Azure's. `None` if there are none.
pub fn fill_empty_segments(page: &str) -> Option<String> {
    // XML's text has no `<`, so each piece is a tag and the text after it.
    let pieces = || page.split_inclusive('<');
    let has_any =
        |piece: &str| ["Key>", "Prefix>", "Name>"].iter().any(|tag| piece.starts_with(tag)) && piece.contains("//");
    let filled = format!("/{}/", *PLACEHOLDER);
    // Matches do not overlap, so three slashes take a second pass.
    let fill = |piece: &str| piece.replace("//", &filled).replace("//", &filled);
    pieces().any(has_any).then(|| pieces().map(|it| if has_any(it) { fill(it) } else { it.to_owned() }).collect())
}

fn restore(path: Path) -> Path {
    if !path.as_ref().contains(&*PLACEHOLDER) {
        return path;
    }
    path.parts()
        .map(|part| if part.as_ref() == *PLACEHOLDER { PathPart::default() } else { part })
        .fold(Path::ROOT, Path::join)
}

fn restore_object(object: ObjectMeta) -> ObjectMeta {
    ObjectMeta { location: restore(object.location), ..object }
}

/// A bucket whose listings give each key as it is stored, and which deletes in small batches.
#[derive(Debug)]
pub struct ExactKeys<T>(Arc<T>);

impl<T> ExactKeys<T> {
    pub fn new(bucket: T) -> Self {
        Self(Arc::new(bucket))
    }
}

impl<T: fmt::Display> fmt::Display for ExactKeys<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[async_trait]
impl<T: ObjectStore> ObjectStore for ExactKeys<T> {
    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.0.list(prefix).map_ok(restore_object).boxed()
    }

    fn list_with_offset(&self, prefix: Option<&Path>, offset: &Path) -> BoxStream<'static, Result<ObjectMeta>> {
        self.0.list_with_offset(prefix, offset).map_ok(restore_object).boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let mut listing = self.0.list_with_delimiter(prefix).await?;
        listing.objects = listing.objects.into_iter().map(restore_object).collect();
        listing.common_prefixes = listing.common_prefixes.into_iter().map(restore).collect();
        Ok(listing)
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        crate::answers::get(&*self.0, path, options).await
    }

    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.0.put_opts(path, payload, options).await
    }

    async fn put_multipart_opts(&self, path: &Path, options: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        self.0.put_multipart_opts(path, options).await
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let bucket = self.0.clone();
        let delete = move |batch| bucket.delete_stream(stream::iter(batch).boxed()).collect::<Vec<_>>();
        paths.chunks(DELETIONS_IN_BATCH).map(delete).buffered(BATCHES_AT_ONCE).flat_map(stream::iter).boxed()
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.0.copy_opts(from, to, options).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listed_key_comes_back_as_it_is_stored() {
        for (listed, key) in [("a//b", "a//b"), ("a////b//c", "a////b//c"), ("a///", "a//")] {
            let token = "</Key><NextContinuationToken>x//y</NextContinuationToken>";
            let page = fill_empty_segments(&format!("<Key>{listed}{token}")).unwrap();
            let filled = page.strip_prefix("<Key>").unwrap().strip_suffix(token).unwrap();
            assert_eq!(restore(Path::parse(filled).unwrap()).as_ref(), key);
            assert_eq!(parse_key(listed).unwrap().as_ref(), key);
        }
    }
}
