use std::{env, io};
use tracing::level_filters::LevelFilter;

/// Sends this process's log to standard error, at the level in `RIDGELINE_LOG`: `debug`, `info` (the default) or `warn`.
/// With `RIDGELINE_LOG_FORMAT=json`, each line is one object.
pub fn log_to_stderr() {
    let setting = |name| env::var(name).ok().map(|it| it.trim().to_ascii_lowercase()).filter(|it| !it.is_empty());
    let (level, format) = (setting("RIDGELINE_LOG"), setting("RIDGELINE_LOG_FORMAT"));
    let parsed = level.as_deref().map_or(Ok(LevelFilter::INFO), str::parse);
    let subscriber = tracing_subscriber::fmt()
        .with_writer(io::stderr)
        .with_target(false)
        .with_max_level(parsed.clone().unwrap_or(LevelFilter::INFO));
    // A log that cannot be written must not stop the process, and one that is already set up may stay.
    let subscriber = subscriber.log_internal_errors(false);
    let _ = match format.as_deref() {
        Some("json") => subscriber.json().flatten_event(true).try_init(),
        _ => subscriber.try_init(),
    };
    if let (Some(level), Err(_)) = (level, parsed) {
        tracing::warn!("RIDGELINE_LOG is {level:?}, and is ignored: give debug, info or warn");
    }
    if let Some(format) = format.filter(|it| it != "json" && it != "text") {
        tracing::warn!("RIDGELINE_LOG_FORMAT is {format:?}, and is ignored: give json or text");
    }
}
