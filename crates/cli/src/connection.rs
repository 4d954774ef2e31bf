//! How a command reaches the network: with a client, on its own thread.

use anyhow::Result;
use client::{Client, Connector, Options, Unknown};
use fleet::Network;
use std::io;
use tokio::runtime::{Builder, Runtime};

pub const CONTACTS_HINT: &str =
    "If all the validators that this client knows have been replaced, see `ridgeline contacts --help`";

pub fn runtime() -> io::Result<Runtime> {
    Builder::new_current_thread().enable_all().build()
}

/// Fails only before `work` begins.
pub fn connected<T>(network: &Network, options: Options, work: impl AsyncFnOnce(Client) -> T) -> Result<T> {
    connected_by(&network.connector()?, options, work)
}

pub fn connected_by<T>(connector: &Connector, options: Options, work: impl AsyncFnOnce(Client) -> T) -> Result<T> {
    let runtime = runtime()?;
    let result = runtime.block_on(async {
        let client = connector.connect(options);
        let result = work(client.clone()).await;
        // A folder that cannot be written to is no reason to fail a command that has done its work.
        let _ = connector.save(&client).await;
        result
    });
    Ok(result)
}

/// Why there is no proof, with what the links know of it.
pub async fn explain(why: Unknown, client: &Client) -> String {
    match (why, client.last_link_error().await) {
        (Unknown::Unreachable(_), Some(detail)) => format!("{why} ({detail}). {CONTACTS_HINT}"),
        (Unknown::Stopped, _) => "interrupted".into(),
        _ => why.to_string(),
    }
}
