//! The web console's files. They are built in only with the feature `console`, so that `cargo build` takes no JavaScript toolchain.

use axum::body::Bytes;
use axum::http::header;
use axum::{Router, routing};
use std::path::{Path, PathBuf};

/// All that `make console` makes: the path, the file, and its media type.
const FILES: [(&str, &str, &str); 4] = [
    ("/", "index.html", "text/html; charset=utf-8"),
    ("/main.js", "main.js", "text/javascript; charset=utf-8"),
    ("/style.css", "style.css", "text/css; charset=utf-8"),
    ("/icon.svg", "icon.svg", "image/svg+xml"),
];

/// In the order of [`FILES`].
const BUILT_IN: Option<[&[u8]; FILES.len()]> = cfg_select! {
    feature = "console" => Some([
        include_bytes!("../../../web/dist/index.html"),
        include_bytes!("../../../web/dist/main.js"),
        include_bytes!("../../../web/dist/style.css"),
        include_bytes!("../../../web/dist/icon.svg"),
    ]),
    _ => None,
};

/// The console holds an operator's token, and shows text that validators and payers chose.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

const WITHOUT: &str = "\
This is a Ridgeline gateway. /openapi.json describes its API.

This build has no web console. With Node.js 20.19 or later, `make dist` in Ridgeline's source makes one that has.
Or run `make console` there, and start the gateway with `--console web/dist`.
";

pub struct Pages {
    router: Router,
    has_console: bool,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot read the console's {}: {why}. `make console` builds it into web/dist, and needs Node.js", path.display())]
pub struct BadPages {
    path: PathBuf,
    why: std::io::Error,
}

impl Pages {
    /// The files are read now, and no request ever names a path on disk.
    pub fn load(folder: &Path) -> Result<Self, BadPages> {
        let read = |(_, file, _)| {
            let path = folder.join(file);
            std::fs::read(&path).map_err(|why| BadPages { path, why })
        };
        FILES.into_iter().map(read).collect::<Result<Vec<_>, _>>().map(Self::serving)
    }

    fn serving(contents: impl IntoIterator<Item = impl Into<Bytes>>) -> Self {
        let add = |router: Router, ((route, _, media_type), bytes): (_, Bytes)| {
            let headers = [
                (header::CONTENT_TYPE, media_type),
                (header::CONTENT_SECURITY_POLICY, POLICY),
                (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
                (header::CACHE_CONTROL, "no-cache"),
            ];
            router.route(route, routing::get((headers, bytes)))
        };
        let files = FILES.into_iter().zip(contents.into_iter().map(Into::into));
        Self { router: files.fold(Router::new(), add), has_console: true }
    }

    pub fn has_console(&self) -> bool {
        self.has_console
    }

    /// Also serves `routes`, for which the gateway asks no token.
    pub fn with_routes(self, routes: Router) -> Self {
        Self { router: self.router.merge(routes), ..self }
    }

    pub(crate) fn router(&self) -> Router {
        self.router.clone()
    }
}

/// The console that is built in, or else a note on how to get one.
impl Default for Pages {
    fn default() -> Self {
        let note = || Self { router: Router::new().route("/", routing::get(WITHOUT)), has_console: false };
        BUILT_IN.map_or_else(note, Self::serving)
    }
}
