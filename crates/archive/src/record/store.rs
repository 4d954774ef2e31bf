//! Where sealed files go if they are not to stay in the folder: a bucket of S3, or a folder on another disk.

use super::files::{failure, make_folder};
use crate::Error;
use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::buffered::BufWriter;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, GetOptions, ObjectStore, ObjectStoreExt, PutMode, RetryConfig};
use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock, mpsc};
use tokio::io::AsyncWriteExt;
use tokio::runtime::{Builder, Runtime};

const SCHEME: &str = "s3://";
/// For a whole file, of up to a few hundred megabytes.
const TIMEOUT: &str = "5m";
const PIECE_BYTES: u64 = 8 << 20;
const RETRIES: usize = 2;

/// Its own, so that any thread may wait for the store.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_multi_thread().worker_threads(2).thread_name("store").enable_all().build().expect("threads can start")
});

pub(super) struct Store {
    address: String,
    remote_host: Option<String>,
    objects: Arc<dyn ObjectStore>,
}

pub(super) fn is_remote(address: &str) -> bool {
    address.contains("://")
}

/// The same from any working folder.
pub(super) fn normalize(address: &str) -> Result<String, Error> {
    if is_remote(address) {
        return Ok(address.trim_end_matches('/').into());
    }
    let path = std::path::Path::new(address);
    Ok(make_folder(path).and_then(|()| path.canonicalize()).map_err(failure(path))?.display().to_string())
}

impl Store {
    /// It sends nothing yet.
    pub fn connect(address: &str) -> Result<Self, Error> {
        let unfit = |why: &dyn std::fmt::Display| Error::Setup(format!("cannot use the store {address}: {why}"));
        if !is_remote(address) {
            let folder = LocalFileSystem::new_with_prefix(address).map_err(|why| unfit(&why))?.with_fsync(true);
            return Ok(Self { address: address.into(), remote_host: None, objects: Arc::new(folder) });
        }
        // Nothing of it is shown, since it may hold a password.
        let Some(rest) = address.strip_prefix(SCHEME).filter(|rest| !rest.contains(['@', '?'])) else {
            return Err(Error::Setup("a store is a folder, or s3://BUCKET/PREFIX with its keys in AWS_*".into()));
        };
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        let builder = AmazonS3Builder::from_env()
            .with_bucket_name(bucket)
            .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), TIMEOUT)
            .with_retry(RetryConfig { max_retries: RETRIES, ..RetryConfig::default() });
        let endpoint = builder.get_config_value(&AmazonS3ConfigKey::Endpoint).unwrap_or_default();
        let prefix = Path::parse(prefix).map_err(|why| unfit(&why))?;
        let objects = Arc::new(PrefixStore::new(builder.build().map_err(|why| unfit(&why))?, prefix));
        Ok(Self { address: address.into(), remote_host: Some(format!("bucket {bucket} at {endpoint}")), objects })
    }

    pub fn address(&self) -> &str {
        &self.address
    }

    pub fn remote_host(&self) -> Option<&str> {
        self.remote_host.as_deref()
    }

    /// None if there is no such file.
    pub fn get(&self, name: &str, range: Option<Range<u64>>) -> Result<Option<Bytes>, Error> {
        let options = GetOptions { range: range.map(Into::into), ..GetOptions::default() };
        self.ask(name, |objects, path| async move {
            match objects.get_opts(&path, options).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                found => found?.bytes().await.map(Some),
            }
        })
    }

    /// Never replaces a file. Says whether the store has these bytes now: a file that it had may be from an earlier try.
    pub fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Error> {
        self.ask(name, |objects, path| async move {
            match objects.put_opts(&path, bytes.clone().into(), PutMode::Create.into()).await {
                Err(object_store::Error::AlreadyExists { .. }) => Ok(objects.get(&path).await?.bytes().await? == bytes),
                put => put.map(|_| true),
            }
        })
    }

    /// For a file of any size, whose name stands for its content. One that the store has is left as it is.
    pub fn upload(&self, name: &str, mut file: File) -> Result<(), Error> {
        self.ask(name, |objects, path| async move {
            match objects.head(&path).await {
                Err(object_store::Error::NotFound { .. }) => {}
                found => return found.map(drop),
            }
            let mut upload = BufWriter::new(objects, path);
            loop {
                let mut piece = Vec::new();
                if Read::by_ref(&mut file).take(PIECE_BYTES).read_to_end(&mut piece).map_err(local)? == 0 {
                    return upload.shutdown().await.map_err(local);
                }
                upload.put(piece.into()).await?;
            }
        })
    }

    /// Says whether there is such a file.
    pub fn download(&self, name: &str, to: PathBuf) -> Result<bool, Error> {
        self.ask(name, |objects, path| async move {
            let mut pieces = match objects.get(&path).await {
                Err(object_store::Error::NotFound { .. }) => return Ok(false),
                found => found?.into_stream(),
            };
            let mut file = File::create(to).map_err(local)?;
            while let Some(piece) = pieces.try_next().await? {
                file.write_all(&piece).map_err(local)?;
            }
            Ok(true)
        })
    }

    pub fn delete(&self, name: &str) -> Result<(), Error> {
        self.ask(name, |objects, path| async move {
            match objects.delete(&path).await {
                Err(object_store::Error::NotFound { .. }) => Ok(()),
                deleted => deleted,
            }
        })
    }

    /// The names of the files and folders right below a folder's.
    pub fn list(&self, parent: &str) -> Result<Vec<String>, Error> {
        self.ask(parent, |objects, path| async move {
            let found = objects.list_with_delimiter(Some(&path)).await?;
            Ok(found.objects.into_iter().map(|it| it.location).chain(found.common_prefixes).map(String::from).collect())
        })
    }

    fn ask<T: Send + 'static, F: Future<Output = object_store::Result<T>> + Send + 'static>(
        &self,
        name: &str,
        question: impl FnOnce(Arc<dyn ObjectStore>, Path) -> F,
    ) -> Result<T, Error> {
        let (asking, (reply, answer)) = (question(self.objects.clone(), name.into()), mpsc::channel());
        RUNTIME.spawn(async move { reply.send(asking.await).ok() });
        let answer = answer.recv().expect("a question to the store does not panic");
        answer.map_err(|why| Error::Storage(format!("{}: {why}", self.address)))
    }
}

fn local(why: io::Error) -> object_store::Error {
    object_store::Error::Generic { store: "record", source: why.into() }
}
