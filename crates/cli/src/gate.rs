//! What the commands that act as a gate or a wallet keep between runs.
//!
//! ```text
//! read-token-NETWORK   Q2: all that this client has seen final, and on a second line its checksum
//! checkpoint-NETWORK   the committees and the directory that it has verified
//! unsettled/ID.json    M2: signed transfers whose outcome it has not learnt
//! paid/ORDER.json      the transfer that paid each order
//! ```

use crate::connection::connected_by;
use crate::saving::write_synced;
use crate::{NetworkDir, seconds};
use anyhow::{Context, Result, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use client::{Client, Connector, Options, ReadToken};
use fleet::Network;
use protocol::{Directory, Genesis, Receipt, Time, Transfer, TransferId, Verified};
use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::time::Duration;

const TOKEN_FILE: &str = "read-token";

#[derive(clap::Args)]
pub struct GateArgs {
    #[command(flatten)]
    network: NetworkDir,
    /// Where the read token, the checkpoint and unsettled transfers are kept [default: `client` in the network's folder]
    #[arg(long, value_name = "DIR", env = "RIDGELINE_STATE", display_order = 99)]
    state: Option<PathBuf>,
    /// How long to wait for a proof
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = seconds, display_order = 98)]
    timeout: Duration,
}

pub struct Gate {
    pub network: Network,
    pub patience: Duration,
    state: PathBuf,
}

impl Gate {
    pub fn open(args: GateArgs) -> Result<Self> {
        Ok(Self::of(Network::open(&args.network.dir)?, args.state, args.timeout))
    }

    pub fn of(network: Network, state: Option<PathBuf>, patience: Duration) -> Self {
        let state = state.unwrap_or_else(|| network.client_folder());
        Self { network, patience, state }
    }

    pub fn genesis(&self) -> &Genesis {
        self.network.genesis()
    }

    pub fn connector(&self) -> Result<Connector> {
        self.network.connector_in(&self.state)
    }

    pub fn connected<T>(&self, work: impl AsyncFnOnce(Client) -> T) -> Result<T> {
        // A gate gives up early on a busy or stalled shard. Here someone has said how long to wait.
        let options = Options { busy_patience: self.patience, stalled_patience: self.patience, ..Options::default() };
        connected_by(&self.connector()?, options, work)
    }

    pub fn token(&self) -> Result<ReadToken> {
        let path = self.token_file();
        let token = match input::read_text(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(ReadToken::default()),
            text => text.map_err(anyhow::Error::from).and_then(|text| {
                let token = text.lines().next().unwrap_or_default();
                ensure!(text.trim() == with_checksum(token), "it is damaged");
                Ok(token.parse()?)
            }),
        };
        let advice = "if you delete it, a balance may leave out what was shown before";
        token.with_context(|| format!("cannot use the read token in {} ({advice})", path.display()))
    }

    /// Merges under a lock, so that commands that run at once lose nothing of each other's. The file forgets the shards that
    /// `directory` lists as retired.
    pub fn remember(&self, seen: &ReadToken, directory: &Directory) -> Result<()> {
        let path = self.token_file();
        let merge = || -> Result<()> {
            fs::create_dir_all(&self.state)?;
            let folder = client::lock_folder(&self.state, self.patience)?;
            let mut token = self.token()?;
            token.merge(seen);
            token.forget_retired(directory);
            let next = path.with_extension("new");
            write_synced(File::create(&next)?, &with_checksum(&token.to_string()))?;
            Ok(fs::rename(next, &path).and_then(|()| folder.sync_all())?)
        };
        merge().with_context(|| format!("cannot update the read token in {}", path.display()))
    }

    /// Q2: nothing may be shown as final if this fails. Once the fault is mended, `balance` would go by the old token.
    pub fn remember_receipt(&self, receipt: &Verified<Receipt>) -> Result<()> {
        let mut token = ReadToken::default();
        token.observe_receipt(receipt);
        self.remember(&token, &self.genesis().directory)
    }

    /// A token means nothing to another network, so each has its own.
    fn token_file(&self) -> PathBuf {
        self.state.join(format!("{TOKEN_FILE}-{:.8}", self.genesis().network))
    }

    pub fn unsettled_file(&self, id: TransferId) -> PathBuf {
        self.state.join("unsettled").join(format!("{id:.16}.json"))
    }

    /// The same for all transfers of one network, payer, payee, amount and reference.
    pub fn paid_file(&self, transfer: &Transfer) -> PathBuf {
        let order = Transfer { nonce: [0; 16], expiry: Time(0), ..transfer.clone() }.id();
        self.state.join("paid").join(format!("{order}.json"))
    }

    /// The options that lead another command to this network and this state.
    pub fn as_options(&self) -> String {
        let dir = self.network.dir();
        if self.state == self.network.client_folder() {
            format!("--dir {}", input::shell_word(dir))
        } else {
            format!("--dir {} --state {}", input::shell_word(dir), input::shell_word(&self.state))
        }
    }
}

/// One changed letter could leave a token that parses, and asks for less.
fn with_checksum(token: &str) -> String {
    format!("{token}\n{}", hex::encode(&digest(&SHA256, token.as_bytes()).as_ref()[..8]))
}
