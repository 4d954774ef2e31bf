//! Where sealed files go if they are not to stay in the folder: a bucket of S3, or a folder on another disk.

use super::files::{OTHERS, SEGMENTS, SNAPSHOTS, failure, make_folder, read_note};
use crate::{Error, lock};
use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::buffered::BufWriter;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, GetOptions, ObjectStore, ObjectStoreExt, PutMode, RetryConfig};
use std::fs::{self, File, Permissions};
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path as LocalPath, PathBuf};
use std::sync::{Arc, LazyLock, Mutex, mpsc};
use tokio::io::AsyncWriteExt;
use tokio::runtime::{Builder, Runtime};

const SCHEME: &str = "s3://";
/// For a whole file, of up to a few hundred megabytes.
const TIMEOUT: &str = "5m";
const PIECE_BYTES: u64 = 8 << 20;
const RETRIES: usize = 2;
/// No store has a file of this name.
const ABSENT: &str = "absent";
/// At a bucket's root. It has a random number, by which archives know the bucket under any address.
const BUCKET_ID: &str = "ridgeline-bucket-id";

/// In the record's folder. It has the address of the store, once a segment has left the folder for that.
pub(super) const IN_USE: &str = "stored";

/// Its own, so that any thread may wait for the store.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_multi_thread().worker_threads(2).thread_name("store").enable_all().build().expect("threads can start")
});

pub(super) struct Store {
    address: String,
    /// The record's.
    folder: Option<PathBuf>,
    bucket: Option<Bucket>,
    objects: Arc<dyn ObjectStore>,
}

pub(crate) struct Bucket {
    name: String,
    endpoint: String,
    /// Without the store's prefix.
    objects: Arc<dyn ObjectStore>,
    /// None until it has been asked. The inner one is none if the archive's keys do not reach the bucket's root.
    id: Mutex<Option<Option<String>>>,
}

impl Bucket {
    /// Two archives that share either of these share the bucket. None until the bucket has answered.
    pub fn names(&self) -> Option<[Option<String>; 2]> {
        let (Self { name, endpoint, .. }, id) = (self, lock(&self.id).clone()?);
        Some([id.map(|id| format!("bucket {name} with {id}")), Some(format!("bucket {name} at {endpoint}"))])
    }
}

pub(super) fn is_remote(address: &str) -> bool {
    address.contains("://")
}

/// The same from any working folder.
pub(super) fn normalize(address: &str) -> Result<String, Error> {
    if is_remote(address) {
        return Ok(address.trim_end_matches('/').into());
    }
    let path = LocalPath::new(address);
    Ok(make_folder(path).and_then(|()| path.canonicalize()).map_err(failure(path))?.display().to_string())
}

impl Store {
    /// It sends nothing yet.
    pub fn connect(address: &str, folder: Option<&LocalPath>) -> Result<Self, Error> {
        let folder = folder.map(PathBuf::from);
        let unfit = |why: &dyn std::fmt::Display| Error::Setup(format!("cannot use the store {address}: {why}"));
        if !is_remote(address) {
            let files = LocalFileSystem::new_with_prefix(address).map_err(|why| unfit(&why))?.with_fsync(true);
            return Ok(Self { address: address.into(), folder, bucket: None, objects: Arc::new(files) });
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
        let keys = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
        let endpoint = keys.iter().find_map(|key| builder.get_config_value(key)).unwrap_or_default();
        let prefix = Path::parse(prefix).map_err(|why| unfit(&why))?;
        let whole = builder.build().map_err(|why| unfit(&why))?;
        let objects = Arc::new(PrefixStore::new(whole.clone(), prefix));
        let (name, endpoint) = (bucket.into(), endpoint.trim_end_matches('/').into());
        let bucket = Bucket { name, endpoint, objects: Arc::new(whole), id: Mutex::default() };
        Ok(Self { address: address.into(), folder, bucket: Some(bucket), objects })
    }

    pub fn address(&self) -> &str {
        &self.address
    }

    pub fn bucket(&self) -> Option<&Bucket> {
        self.bucket.as_ref()
    }

    /// Reads the bucket's id. The first archive in a bucket makes it.
    pub fn identify(&self) -> Result<(), Error> {
        use object_store::Error::{AlreadyExists, NotFound, PermissionDenied};
        let Some(bucket) = &self.bucket else { return Ok(()) };
        let (objects, new) = (bucket.objects.clone(), node::key_file::generate().public().to_string());
        let read = self.ask(BUCKET_ID, |_, path| async move {
            // Keys that may not list the bucket's root are denied a file that is not there.
            if let Err(NotFound { .. } | PermissionDenied { .. }) = objects.head(&path).await {
                match objects.put_opts(&path, new.into(), PutMode::Create.into()).await {
                    Ok(_) | Err(AlreadyExists { .. }) => {}
                    Err(PermissionDenied { .. }) => return Ok(None),
                    Err(why) => return Err(why),
                }
            }
            match objects.get(&path).await {
                Err(PermissionDenied { .. }) => Ok(None),
                found => found?.bytes().await.map(Some),
            }
        })?;
        self.require_answering()?;
        let id = read.map(|bytes| String::from_utf8_lossy(&bytes).parse::<protocol::PublicKey>()).transpose();
        let id = id.map_err(|_| Error::Storage(format!("{}: its bucket's {BUCKET_ID} is damaged", self.address)))?;
        let mut known = lock(&bucket.id);
        *known = Some(id.map(|it| it.to_string()).or(known.take().flatten()));
        Ok(())
    }

    /// Fails unless the store itself answers. A proxy may give its own page for any file.
    pub fn require_answering(&self) -> Result<(), Error> {
        let why = || Error::Storage(format!("{}: something else answers in its place", self.address));
        self.get(ABSENT, None)?.map_or_else(|| self.require_mounted(), |_| Err(why()))
    }

    /// An empty mount point looks like a disk that was replaced, and what is put there is hidden once the disk is back.
    /// So only the operator can say that a whole store is lost, and says it each time.
    pub fn require_mounted(&self) -> Result<(), Error> {
        match &self.folder {
            Some(folder) if self.is_in_use()? && self.list(SEGMENTS)?.is_empty() => Err(Error::Storage(format!(
                "{} has none of the record's segments. Mount it, or put them back. If they are lost for good, delete {}",
                self.address,
                folder.join(IN_USE).display()
            ))),
            _ => Ok(()),
        }
    }

    pub fn is_in_use(&self) -> Result<bool, Error> {
        self.folder.as_ref().map_or(Ok(false), |folder| Ok(read_note(folder, IN_USE)?.trim() == self.address))
    }

    /// Fails if this folder of the store is that one of the record, under any name.
    pub fn require_apart(&self, ours: &LocalPath, folder: &LocalPath) -> Result<(), Error> {
        let identity = |path: &LocalPath| path.metadata().ok().map(|it| (it.dev(), it.ino()));
        let is_same = self.local(ours).and_then(|it| identity(&it)).is_some_and(|it| Some(it) == identity(folder));
        if is_same { Err(self.is_the_folder(folder)) } else { Ok(()) }
    }

    pub fn is_the_folder(&self, folder: &LocalPath) -> Error {
        Error::Setup(format!(
            "the store {} and the record's {} are one folder. Give --record a folder of its own: an empty one goes on \
             from the store",
            self.address,
            folder.display()
        ))
    }

    /// The store's own folder may be a mount point, which is left as it is.
    pub fn make_private(&self) -> Result<(), Error> {
        for folder in [SEGMENTS, SNAPSHOTS, OTHERS].into_iter().filter_map(|it| self.local(it.as_ref())) {
            make_folder(&folder).and_then(|()| restrict(&folder, 0o700)).map_err(failure(&folder))?;
        }
        Ok(())
    }

    fn local(&self, name: &LocalPath) -> Option<PathBuf> {
        self.bucket.is_none().then(|| LocalPath::new(&self.address).join(name))
    }

    /// Passes on whether a file was written, and keeps it to its owner then.
    fn written(&self, name: &str, is_written: bool) -> Result<bool, Error> {
        let Some(path) = self.local(name.as_ref()).filter(|_| is_written) else { return Ok(is_written) };
        restrict(&path, 0o600).map(|()| true).map_err(failure(&path))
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

    /// Never replaces a file. Says whether it had none of that name.
    pub fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Error> {
        let is_new = self.ask(name, |objects, path| async move {
            match objects.put_opts(&path, bytes.into(), PutMode::Create.into()).await {
                Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
                put => put.map(|_| true),
            }
        })?;
        self.written(name, is_new)
    }

    /// For a file of any size. Says whether it was written: one that the store has is left, unless it is to be replaced.
    pub fn upload(&self, name: &str, mut file: File, replaces: bool) -> Result<bool, Error> {
        let is_written = self.ask(name, |objects, path| async move {
            match objects.head(&path).await {
                Err(object_store::Error::NotFound { .. }) => {}
                Ok(_) if replaces => {}
                found => return found.map(|_| false),
            }
            let mut upload = BufWriter::new(objects, path);
            let failure = loop {
                let mut piece = Vec::new();
                let put = match Read::by_ref(&mut file).take(PIECE_BYTES).read_to_end(&mut piece) {
                    Ok(0) => return upload.shutdown().await.map(|()| true).map_err(local),
                    Ok(_) => upload.put(piece.into()).await,
                    Err(why) => Err(local(why)),
                };
                if let Err(why) = put {
                    break why;
                }
            };
            // The store would keep the parts, and charge for them.
            upload.abort().await.and(Err(failure))
        })?;
        self.written(name, is_written)
    }

    /// Whether it gives back just the bytes of this file.
    pub fn holds(&self, name: &str, mut file: File) -> Result<bool, Error> {
        self.ask(name, |objects, path| async move {
            let mut pieces = match objects.get(&path).await {
                Err(object_store::Error::NotFound { .. }) => return Ok(false),
                found => found?.into_stream(),
            };
            while let Some(piece) = pieces.try_next().await? {
                let mut ours = Vec::with_capacity(piece.len());
                Read::by_ref(&mut file).take(piece.len() as u64).read_to_end(&mut ours).map_err(local)?;
                if ours != piece {
                    return Ok(false);
                }
            }
            Ok(file.read(&mut [0]).map_err(local)? == 0)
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
        answer.map_err(|why| Error::Storage(format!("{}: {}", self.address, without_body(&why.to_string()))))
    }
}

/// The body of a refusal may echo the request's credentials, as S3's does for a token that has expired. Only its code is kept.
fn without_body(text: &str) -> String {
    let Some(status) = text.find("status code: ").or(text.find('<')) else { return text.into() };
    let rest = text[status..].strip_prefix("status code: ").unwrap_or_default();
    let code = text.split_once("<Code>").and_then(|(_, rest)| rest.split('<').next()).unwrap_or_default();
    format!("{}{} {code}", &text[..status], rest.split(':').next().unwrap_or_default()).trim_end().into()
}

/// Some file systems have no modes, and a restore may have left another user's folders. The archive can do nothing then.
fn restrict(path: &LocalPath, mode: u32) -> io::Result<()> {
    match fs::set_permissions(path, Permissions::from_mode(mode)) {
        Err(why) if matches!(why.kind(), io::ErrorKind::PermissionDenied | io::ErrorKind::Unsupported) => Ok(()),
        restricted => restricted,
    }
}

fn local(why: io::Error) -> object_store::Error {
    object_store::Error::Generic { store: "record", source: why.into() }
}
