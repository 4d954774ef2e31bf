//! What the commands that act as a gate or a wallet keep between runs.
//!
//! ```text
//! read-token-NETWORK   Q2: all that this client has seen final, and on a second line its checksum
//! checkpoint-NETWORK   the committees and the directory that it has verified
//! unsettled/ID.json    M2: signed transfers and operations whose outcome it has not learnt
//! paid/ORDER.json      the one that paid or carried out each order
//! alike/NAME.json      links to those of payments, by their payees, amounts and references
//! settled/ID.json      those that have left `unsettled/`, for a resend that is repeated
//! ```

use crate::connection::connected_by;
use crate::token_file::TokenFile;
use crate::{NetworkDir, seconds};
use anyhow::Result;
use client::{AnyReceipt, Client, Connector, Options, ReadToken};
use fleet::Network;
use protocol::{Directory, Genesis, TransferId, Verified};
use std::path::PathBuf;
use std::time::Duration;

#[derive(clap::Args, Clone)]
pub struct GateArgs {
    #[command(flatten)]
    network: NetworkDir,
    /// Where the read token, the checkpoint and unsettled transfers are kept [default: `client` in the network's folder]
    #[arg(long, value_name = "DIR", env = "RIDGELINE_STATE", display_order = 99)]
    state: Option<PathBuf>,
    /// How long to wait for a proof
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = seconds, display_order = 98)]
    pub timeout: Duration,
}

impl GateArgs {
    /// None for a client that has neither named a folder, nor has the network's.
    pub fn existing_state(&self) -> Option<PathBuf> {
        self.state.clone().or_else(|| Network::open(&self.network.dir).ok().map(|network| network.client_folder()))
    }
}

pub struct Gate {
    pub network: Network,
    pub patience: Duration,
    state: PathBuf,
}

impl Gate {
    pub fn open(args: GateArgs) -> Result<Self> {
        crate::signer_command::set_timeout(args.timeout);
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
        self.token_file().read()
    }

    pub fn remember(&self, seen: &ReadToken, directory: &Directory) -> Result<()> {
        self.token_file().merge(seen, directory)
    }

    /// Q2: nothing may be shown as final if this fails. Once the fault is mended, `balance` would go by the old token.
    pub fn remember_receipt<R: AnyReceipt>(&self, receipt: &Verified<R>) -> Result<()> {
        let mut token = ReadToken::default();
        R::add_to(receipt, &mut token);
        self.remember(&token, &self.genesis().directory)
    }

    fn token_file(&self) -> TokenFile {
        TokenFile::new(self.state.clone(), self.genesis().network, self.patience)
    }

    pub fn unsettled_file(&self, id: TransferId) -> PathBuf {
        self.state.join("unsettled").join(format!("{id:.16}.json"))
    }

    pub fn paid_file(&self, order: TransferId) -> PathBuf {
        self.paid_folder().join(format!("{order}.json"))
    }

    pub fn paid_folder(&self) -> PathBuf {
        self.state.join("paid")
    }

    /// How the ids begin of the other networks in which this folder has seen something final.
    pub fn other_networks_seen(&self) -> Vec<String> {
        self.token_file().others()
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
