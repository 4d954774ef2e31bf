//! As much of S3 as an archive uses, with one bucket, and with faults that a real server cannot be made to have.

use crate::rig::Rig;
use crate::service::Service;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;

pub const TOKEN: &str = "a-secret-session-token";

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Mood {
    #[default]
    Well,
    /// A proxy answers every request with its page.
    Page,
    Expired,
    /// It never answers a listing of snapshots.
    Hung,
}

#[derive(Default)]
pub struct Objects {
    pub by_name: BTreeMap<String, Vec<u8>>,
    pub mood: Mood,
    /// Listings of shard 0's snapshots that got no answer.
    pub hung: usize,
    /// Requests for a range that is not at a file's start.
    pub ranges: usize,
}

pub struct Bucket {
    objects: Arc<Mutex<Objects>>,
    /// Two addresses of it.
    pub endpoints: [String; 2],
}

impl Bucket {
    pub fn start() -> Self {
        let objects = Arc::<Mutex<Objects>>::default();
        let endpoints = [(); 2].map(|()| {
            let (listener, objects) = (TcpListener::bind("127.0.0.1:0").unwrap(), objects.clone());
            let endpoint = format!("http://{}", listener.local_addr().unwrap());
            thread::spawn(move || {
                for (stream, objects) in listener.incoming().flatten().map(|it| (it, objects.clone())) {
                    thread::spawn(move || serve(&stream, &objects));
                }
            });
            endpoint
        });
        Self { objects, endpoints }
    }

    pub fn objects(&self) -> MutexGuard<'_, Objects> {
        self.objects.lock().unwrap()
    }

    pub fn segments(&self) -> Vec<String> {
        self.objects().by_name.keys().filter(|it| it.ends_with(".segment")).cloned().collect()
    }

    pub fn command(&self, rig: &Rig, line: &str) -> Command {
        self.reached_by(rig.shell.command(line))
    }

    pub fn reached_by(&self, mut command: Command) -> Command {
        command.envs([("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", "key"), ("AWS_SESSION_TOKEN", TOKEN)]);
        command.envs([("AWS_ALLOW_HTTP", "true"), ("NO_PROXY", "*"), ("AWS_ENDPOINT", &self.endpoints[0])]);
        command
    }

    pub fn archive(&self, rig: &Rig, options: &str) -> Service {
        Service::spawn(&mut self.command(rig, &format!("archive --store s3://history/a {options}")))
    }
}

fn serve(mut stream: &TcpStream, objects: &Mutex<Objects>) -> io::Result<()> {
    let mut reader = BufReader::new(stream);
    loop {
        let head = Vec::from_iter(reader.by_ref().lines().map_while(Result::ok).take_while(|it| !it.is_empty()));
        let Some((method, rest)) = head.first().and_then(|it| it.split_once(' ')) else { return Ok(()) };
        let header = |name: &str| head.iter().find_map(|it| it.strip_prefix(name)?.strip_prefix(": "));
        let mut body = vec![0; header("content-length").map_or(0, |it| it.parse().unwrap())];
        reader.read_exact(&mut body)?;
        let target = rest.split(' ').next().unwrap().replace("%2F", "/");
        let name = target.trim_start_matches("/history").trim_start_matches('/');
        let prefix = target.split(['?', '&']).find_map(|it| it.strip_prefix("prefix="));
        let (mut objects, mut more) = (objects.lock().unwrap(), String::new());
        let (status, body) = match (objects.mood, prefix, objects.by_name.get(name).cloned()) {
            (Mood::Page, ..) => (200, "<h1>Back soon</h1>".into()),
            (Mood::Expired, ..) => {
                (400, format!("<Error><Code>ExpiredToken</Code><Token-0>{TOKEN}</Token-0></Error>").into())
            }
            (Mood::Hung, Some(prefix), _) if prefix.contains("snapshots") => {
                objects.hung += usize::from(prefix.contains("snapshots/0"));
                continue;
            }
            (_, Some(prefix), _) => (200, list(&objects, prefix).into()),
            (_, _, Some(_)) if header("if-none-match").is_some() => (412, Vec::new()),
            _ if method == "PUT" => {
                objects.by_name.insert(name.into(), body);
                (200, Vec::new())
            }
            (_, _, None) => (404, Vec::new()),
            (_, _, Some(bytes)) => match header("range").and_then(|it| it.strip_prefix("bytes=")?.split_once('-')) {
                None => (200, bytes),
                Some((first, last)) => {
                    let (first, last): (usize, _) =
                        (first.parse().unwrap(), (bytes.len() - 1).min(last.parse().unwrap()));
                    objects.ranges += usize::from(first > 0);
                    more = format!("content-range: bytes {first}-{last}/{}\r\n", bytes.len());
                    (206, bytes[first..=last].into())
                }
            },
        };
        drop(objects);
        let labels = "etag: \"1\"\r\nlast-modified: Fri, 01 Jan 2027 00:00:00 GMT";
        let head = format!("HTTP/1.1 {status} -\r\n{labels}\r\n{more}content-length: {}\r\n\r\n", body.len());
        stream.write_all(&[head.as_bytes(), if method == "HEAD" { &[] } else { &body }].concat())?;
    }
}

fn list(objects: &Objects, prefix: &str) -> String {
    let file = "<Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified>";
    let entry = |rest: &str| match rest.split_once('/') {
        Some((folder, _)) => format!("<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>"),
        None => format!("<Contents><Key>{prefix}{rest}</Key>{file}</Contents>"),
    };
    let entries = BTreeSet::from_iter(objects.by_name.keys().filter_map(|it| it.strip_prefix(prefix)).map(entry));
    format!("<ListBucketResult>{}</ListBucketResult>", String::from_iter(entries))
}
