//! The web origin whose pages may call the API.

use axum::http::{HeaderValue, Uri};

/// `*`, or one origin exactly as a browser sends it, since a browser compares the bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Origin(pub(crate) HeaderValue);

impl std::str::FromStr for Origin {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, &'static str> {
        let origin = normalize(&text.trim().to_ascii_lowercase()).and_then(|origin| origin.parse().ok());
        origin.map(Self).ok_or("expected `*`, or one origin without a path, such as https://app.example")
    }
}

fn normalize(text: &str) -> Option<String> {
    if matches!(text, "*" | "null") {
        return Some(text.into());
    }
    let url: Uri = text.parse().ok()?;
    let (scheme, authority) = (url.scheme_str()?, url.authority()?.as_str());
    if url.path_and_query()? != "/" || text.contains([',', '*', '@', '#']) {
        return None;
    }
    let implied = match scheme {
        "http" => authority.strip_suffix(":80"),
        "https" => authority.strip_suffix(":443"),
        _ => None,
    };
    Some(format!("{scheme}://{}", implied.unwrap_or(authority)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_origin_is_written_as_a_browser_does_or_refused() {
        for text in ["https://app.example", "https://app.example/", " HTTPS://App.Example:443"] {
            assert_eq!(text.parse::<Origin>().unwrap().0, "https://app.example");
        }
        for text in ["*", "http://localhost:5173", "capacitor://localhost"] {
            assert_eq!(text.parse::<Origin>().unwrap().0, text);
        }
        for text in ["", "app.example", "https://app.example/pay", "https://*.example", "https://a.example,b.example"] {
            assert!(text.parse::<Origin>().is_err(), "{text}");
        }
    }
}
