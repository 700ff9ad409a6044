//! A store in a folder, which fails while its disk is not mounted. Otherwise it would seem empty, and take writes on
//! the disk beneath, where no other node finds them.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::{fmt, io};

use async_trait::async_trait;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use holdfast_protocol::keys::PAIRING;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;

#[derive(Debug)]
pub struct Mounted<T> {
    store: T,
    root: Root,
}

#[derive(Clone, Debug)]
struct Root {
    path: Arc<PathBuf>,
    /// Its device and inode when it was last seen with the marker, or else when it was opened.
    identity: Arc<Mutex<(u64, u64)>>,
}

fn identity(path: &std::path::Path) -> io::Result<(u64, u64)> {
    path.metadata().map(|it| (it.dev(), it.ino()))
}

impl<T> Mounted<T> {
    pub fn new(store: T, root: &std::path::Path) -> io::Result<Self> {
        let identity = Arc::new(Mutex::new(identity(root)?));
        Ok(Self { store, root: Root { path: Arc::new(root.into()), identity } })
    }
}

impl Root {
    /// A disk that is mounted late, or again, is another device. But it has the store's marker.
    fn adopt(&self, found: (u64, u64)) -> bool {
        let is_store = self.path.join(PAIRING).exists() && identity(&self.path).is_ok_and(|it| it == found);
        if is_store {
            *self.identity.lock() = found;
        }
        is_store
    }

    async fn check(self) -> Result<()> {
        let look = move || {
            let known = *self.identity.lock();
            if let Ok(found) = identity(&self.path)
                && (found == known || self.adopt(found))
            {
                return Ok(());
            }
            let message = format!("{} is no longer the store; is its disk mounted?", self.path.display());
            Err(Error::Generic { store: "disk", source: message.into() })
        };
        tokio::task::spawn_blocking(look).await?
    }

    async fn around<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        self.clone().check().await?;
        let answer = request.await;
        self.clone().check().await.and(answer)
    }

    fn around_all<T: Send + 'static>(&self, answers: BoxStream<'static, Result<T>>) -> BoxStream<'static, Result<T>> {
        let after = stream::once(self.clone().check().map_ok(|()| None)).try_filter_map(async |none| Ok(none));
        self.clone().check().map_ok(|()| answers.chain(after)).try_flatten_stream().boxed()
    }
}

impl<T: fmt::Display> fmt::Display for Mounted<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.store.fmt(f)
    }
}

#[async_trait]
impl<T: ObjectStore> ObjectStore for Mounted<T> {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.root.around(self.store.put_opts(path, payload, options)).await
    }

    /// It ends with a rename of the file that it opens here, which fails on another disk.
    async fn put_multipart_opts(&self, path: &Path, options: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        self.root.around(self.store.put_multipart_opts(path, options)).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        match self.store.get_opts(path, options.clone()).await {
            Err(Error::NotFound { .. }) => self.root.around(self.store.get_opts(path, options)).await,
            // A node reads that before it takes work.
            found if path.as_ref() == PAIRING => self.root.clone().check().await.and(found),
            found => found,
        }
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        self.root.around_all(self.store.delete_stream(paths))
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.root.around_all(self.store.list(prefix))
    }

    fn list_with_offset(&self, prefix: Option<&Path>, offset: &Path) -> BoxStream<'static, Result<ObjectMeta>> {
        self.root.around_all(self.store.list_with_offset(prefix, offset))
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.root.around(self.store.list_with_delimiter(prefix)).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.root.around(self.store.copy_opts(from, to, options)).await
    }
}

#[tokio::test]
async fn a_store_neither_seems_empty_nor_takes_writes_until_its_disk_is_back() {
    use object_store::ObjectStoreExt;

    let disks = tempfile::tempdir().unwrap();
    let [root, away] = ["store", "away"].map(|name| disks.path().join(name));
    let (store, key) = (crate::open(root.to_str().unwrap()).unwrap(), Path::from("pages/0"));
    store.put(&key, "page".into()).await.unwrap();

    std::fs::rename(&root, &away).and_then(|()| std::fs::create_dir(&root)).unwrap();

    assert!(store.put(&key, "other".into()).await.is_err() && store.put_multipart(&key).await.is_err());
    assert!(matches!(store.get(&key).await, Err(Error::Generic { .. })));
    assert!(store.list(None).try_collect::<Vec<_>>().await.is_err() && store.list_with_delimiter(None).await.is_err());
    assert_eq!(root.read_dir().unwrap().count(), 0);

    std::fs::create_dir(root.join("cluster")).and_then(|()| std::fs::write(root.join(PAIRING), "marker")).unwrap();
    std::fs::rename(away.join("pages"), root.join("pages")).unwrap();
    assert_eq!(store.get(&key).await.unwrap().bytes().await.unwrap(), "page");
    store.put(&key, "other".into()).await.unwrap();
}

#[tokio::test]
async fn the_folder_beneath_a_disk_that_was_mounted_late_is_never_the_store_again() {
    use object_store::ObjectStoreExt;

    let disks = tempfile::tempdir().unwrap();
    let [root, bare, disk] = ["store", "bare", "disk"].map(|name| disks.path().join(name));
    let store = crate::open(root.to_str().unwrap()).unwrap();
    std::fs::create_dir_all(disk.join("cluster")).and_then(|()| std::fs::write(disk.join(PAIRING), "marker")).unwrap();
    std::fs::rename(&root, &bare).and_then(|()| std::fs::rename(&disk, &root)).unwrap();
    store.get(&PAIRING.into()).await.unwrap();

    std::fs::rename(&root, &disk).and_then(|()| std::fs::rename(&bare, &root)).unwrap();

    assert!(store.put(&"pages/0".into(), "page".into()).await.is_err());
}
