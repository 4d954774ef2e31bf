//! `ridgeline token`.

use crate::NetworkDir;
use crate::gateway_check::{Check, Gateways, Version};
use crate::terminal::{Code, Terminal};
use anyhow::{Context, Result, ensure};
use gateway::{Scope, Token, Tokens};
use serde_json::json;
use std::path::{Path, PathBuf};

const EXAMPLES: &str = "\
Scopes:
  pay                                submit signed transfers, and look one up by its id. A gate needs no more
  refund:ADDRESS, refund:all         report that merchant's fares as unused. A gate has a second token for this alone
  balance:ADDRESS, balance:all       read balances
  history:ADDRESS, history:all       history, receipts, the feed and statements
  operate                            the operators' pages

Examples:
  ridgeline token add gate-17 --scope pay
  ridgeline token add corner-shop --scope history:$(ridgeline address m0)
  ridgeline token remove gate-17 --check gateway-1:8444,gateway-2:8444";

/// Make, list and remove the gateway's bearer tokens
///
/// The file holds only their hashes. A running gateway sees a change within a second or two.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(subcommand)]
    verb: Verb,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Make a token, and print it. It cannot be shown again
    Add {
        /// Whose it is
        name: String,
        /// What it allows
        #[arg(long, required = true, value_delimiter = ',')]
        scope: Vec<Scope>,
        #[command(flatten)]
        place: Place,
    },
    /// List the tokens' names and scopes
    List {
        #[command(flatten)]
        place: Place,
    },
    /// Revoke a token
    Remove {
        name: String,
        #[command(flatten)]
        check: Check,
        #[command(flatten)]
        place: Place,
    },
    /// Wait until these gateways take exactly the file's tokens. Exits with 6, and names them, if some do not
    Check {
        #[command(flatten)]
        gateways: Gateways,
        #[command(flatten)]
        place: Place,
    },
}

#[derive(clap::Args)]
struct Place {
    #[command(flatten)]
    network: NetworkDir,
    #[command(flatten)]
    tokens: TokensFile,
}

#[derive(clap::Args)]
pub struct TokensFile {
    /// The file of tokens [default: tokens.json in the network's folder]
    #[arg(long, value_name = "FILE")]
    tokens: Option<PathBuf>,
}

impl TokensFile {
    pub fn is_named(&self) -> bool {
        self.tokens.is_some()
    }

    pub fn path(self, network: &NetworkDir) -> PathBuf {
        self.tokens.unwrap_or_else(|| network.dir.join("tokens.json"))
    }
}

impl Place {
    fn path(self) -> PathBuf {
        self.tokens.path(&self.network)
    }
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    match args.verb {
        Verb::Add { name, scope, place } => {
            let token = Tokens::edit(&place.path(), |tokens| tokens.add(&name, scope))?;
            let token =
                token.with_context(|| format!("{name} has a token already: remove it, or take another name"))?;
            let printed = terminal.answer(json!({ "name": name, "token": token }), &token);
            printed.with_context(|| format!("the token of {name} is lost: remove it, and add it again"))?;
        }
        Verb::List { place } => {
            for (name, scopes) in Tokens::load(&place.path())?.list() {
                let words: Vec<_> = scopes.iter().map(Scope::to_string).collect();
                terminal.answer(json!({ "name": name, "scopes": scopes }), format!("{name:20} {}", words.join(" ")))?;
            }
        }
        Verb::Check { gateways, place } => {
            return Ok(gateways.confirm(&version(&place.path(), None)?, json!({}), terminal));
        }
        Verb::Remove { name, check, place } => {
            let path = place.path();
            let removed = Tokens::edit(&path, |tokens| tokens.remove(&name))?;
            let removed = removed.with_context(|| format!("there is no token named {name}"))?;
            let text = format!(
                "removed the token of {name} from {}\nIt goes on working at a gateway that has a copy of that file, or \
                 cannot read it.",
                path.display()
            );
            return Ok(check.report(&version(&path, Some(&removed))?, json!({ "removed": name }), &text, terminal));
        }
    }
    Ok(Code::Done)
}

fn version<'a>(path: &'a Path, removed: Option<&'a Token>) -> Result<Version<'a>> {
    Tokens::load(path)?;
    let name = format!("the tokens of {}", path.display());
    let checksum = Box::new(move || {
        let tokens = Tokens::load(path)?;
        ensure!(!removed.is_some_and(|it| tokens.has(it)), "the token is back in {}. Remove it again", path.display());
        Ok(tokens.checksum().into())
    });
    Ok(Version { command: "token", name, series: "ridgeline_gateway_tokens_checksum".into(), checksum })
}
