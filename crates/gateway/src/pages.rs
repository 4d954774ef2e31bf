//! The web console's files. They come from a folder, so that building Ridgeline takes no JavaScript toolchain.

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

/// The console holds an operator's token, and shows text that validators and payers chose.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

const WITHOUT: &str = "\
This is a Ridgeline gateway. /openapi.json describes its API.

It was started without the web console. To get that, install Node.js 20.19 or later, run `make console` in Ridgeline's
source, and start the gateway with `--console web/dist`.
";

pub struct Pages(Router);

#[derive(Debug, thiserror::Error)]
#[error("cannot read the console's {}: {why}. `make console` builds it into web/dist, and needs Node.js", path.display())]
pub struct BadPages {
    path: PathBuf,
    why: std::io::Error,
}

impl Pages {
    /// The files are read now, and no request ever names a path on disk.
    pub fn load(folder: &Path) -> Result<Self, BadPages> {
        let add = |router: Router, (route, file, media_type)| {
            let path = folder.join(file);
            let bytes = Bytes::from(std::fs::read(&path).map_err(|why| BadPages { path, why })?);
            let headers = [
                (header::CONTENT_TYPE, media_type),
                (header::CONTENT_SECURITY_POLICY, POLICY),
                (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
                (header::CACHE_CONTROL, "no-cache"),
            ];
            Ok(router.route(route, routing::get((headers, bytes))))
        };
        FILES.into_iter().try_fold(Router::new(), add).map(Self)
    }

    /// Also serves `routes`, for which the gateway asks no token.
    pub fn with_routes(self, routes: Router) -> Self {
        Self(self.0.merge(routes))
    }

    pub(crate) fn router(&self) -> Router {
        self.0.clone()
    }
}

/// Only a note on how to get the console.
impl Default for Pages {
    fn default() -> Self {
        Self(Router::new().route("/", routing::get(WITHOUT)))
    }
}
