//! R3: a start passes over what it cannot read, since peers have it too. But their reads may have failed as well, as on
//! a shared array. So until the validator votes, those files are tried again, and it starts anew once one can be read.

use crate::shell::{News, Waker};
use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;
use store::{Disk, DiskFile, Folder, Page};

const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(8);
const PAGES_PER_READ: u64 = 64;

/// A file that a start has done without, in whole or in part, because of a read error.
#[derive(Debug, PartialEq, Eq)]
pub enum Unread {
    /// By its name in the data folder.
    Data(String),
    Opening(PathBuf),
}

impl Unread {
    /// Returns its name, if all of it can be read.
    fn read(&self, disk: &Folder) -> io::Result<String> {
        match self {
            Self::Opening(path) => {
                io::copy(&mut File::open(path)?, &mut io::sink()).map(|_| path.display().to_string())
            }
            Self::Data(name) => {
                let (file, mut buffer) = (disk.open(name)?, vec![Page::ZERO; PAGES_PER_READ as usize]);
                let pages = file.pages()?;
                for at in (0..pages).step_by(buffer.len()) {
                    file.read(at, &mut buffer[..PAGES_PER_READ.min(pages - at) as usize])?;
                }
                Ok(name.clone())
            }
        }
    }
}

/// It tries until it is dropped.
pub(crate) struct Rereader {
    _goes_on: mpsc::Sender<()>,
}

impl Rereader {
    pub fn start(files: Vec<Unread>, disk: Folder, waker: Waker) -> io::Result<Option<Self>> {
        if files.is_empty() {
            return Ok(None);
        }
        let (goes_on, dropped) = mpsc::channel();
        thread::Builder::new().name("rereader".into()).spawn(move || {
            let mut pause = FIRST_PAUSE;
            while dropped.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
                if let Some(name) = files.iter().find_map(|file| file.read(&disk).ok()) {
                    return waker.tell(News::Readable(name));
                }
                pause = LONGEST_PAUSE.min(pause * 9 / 8);
            }
        })?;
        Ok(Some(Self { _goes_on: goes_on }))
    }
}
