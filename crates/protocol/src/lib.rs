//! The ground floor: everything that is signed, hashed or sent, and how to verify it.
//!
//! Nothing here has a socket, a file, a thread or a clock. Comments cite the rules of `docs/protocol.md` (S, L, R) and
//! `docs/system.md` (M, X, Q, G, N).

mod absence;
mod address;
pub mod archives;
mod attestation;
mod attested_balance;
mod authorization;
mod block;
mod block_time;
mod certificate;
mod charter;
mod closed_expiries;
pub mod codec;
mod command;
mod committee;
mod constitution;
mod control;
mod directory;
mod error;
mod extension;
mod finality;
mod fingerprints;
#[cfg(feature = "fixtures")]
pub mod fixtures;
mod genesis;
mod hash;
mod health;
mod idempotency;
mod ids;
mod keys;
pub mod merkle;
mod once;
mod operation;
mod operation_receipt;
mod order;
mod order_name;
mod pages;
mod payees;
mod placement;
pub mod prefetch;
mod process;
mod quoting;
mod reading;
mod receipt;
mod refund;
mod retirement;
mod roles;
mod row;
mod sameness;
mod sealing;
mod stream;
mod tally;
mod time;
mod transaction;
mod transfer;
mod verifier;
pub mod version;
mod view_change;
pub mod wire;

pub use absence::{AbsenceClaim, AttestedAbsence, AttestedPayment, Fate};
pub use address::{Address, AddressError, Place};
pub use attestation::{Attestation, AttestedHeader};
pub use attested_balance::{AttestedBalance, BalanceClaim, BalanceProof};
pub use authorization::{
    Authorization, AuthorizationKind, DEPOSIT, Denial, MAX_AUTHORIZATIONS, MAX_CARD_HOLD, MAX_HOLDS_OF_A_CARD,
    MAX_WITH_LIENS, MAX_WITH_OUTLIVED,
};
pub use block::{Block, BlockId, Body, Entry, Header, MAX_BLOCK_BYTES, MAX_BLOCK_ENTRIES, Rejoin, StateRoots};
pub use block_time::{CLOCK_TOLERANCE, MIN_SETBACK};
pub use certificate::{Certificate, Equivocation, Kind, SignedStatement, Statement, Strength};
pub use charter::{Bulletin, Charter, Warrant};
pub use closed_expiries::ClosedExpiries;
pub use command::{Action, Command, SignedCommand};
pub use committee::{Committee, FAULTS, Member, QUORUM, SEATS, Scope, WEAK_QUORUM};
pub use constitution::{Constitution, Operators, Policy};
pub use control::{ChangeControl, Control, ControlChange};
pub use directory::{Change, Directory, Halt, Notices};
pub use error::Invalid;
pub use extension::Extension;
pub use finality::{Committees, FinalHeader, Introduction, Lineage, Succession};
pub use fingerprints::Fingerprints;
pub use genesis::{Genesis, GenesisError, Opening};
pub use hash::{Domain, Hash, Plan, Planned};
pub use health::{Caught, Condition, HOT_BUCKETS, Health, Observations, Seated, SignedHealth, Testimony};
pub use idempotency::{AuthorizeOnce, Idempotency, IdempotencyKey, Import, Imported, Past, Pay, Terms};
pub use ids::{Amount, Bucket, Epoch, Generation, Height, NetworkId, Seat, ShardId, View};
pub use keys::{PublicKey, SecretKey, Signature};
pub use once::{Fingerprint, Hour, ListId, NO_AUTHORIZATION, Once, Second, Serial, once_only, once_since, since_of};
pub use operation::AuthorizeShifted;
pub use operation::{AccountAction, AccountOperation, Authorize, Debit, Leg, MAX_LEGS, OperationId, SignedOperation};
pub use operation_receipt::OperationReceipt;
pub use order::{AccountCopy, Confirmation, Order, Parcel, Swap};
pub use pages::{is_full_page, take_page};
pub use placement::{Placement, Route, Run};
pub use process::{BuildId, Process, ProcessId};
pub use quoting::{gist, quoted};
pub use reading::{AccountProof, BucketHead, Floor, Owners, PAGE_CAPACITY, PageRecords, Reading, page_hash};
pub use receipt::{Anchor, CreditRoute, Outcome, Position, Receipt, Record, Settlement};
pub use refund::{EarlierRefunds, Fare, Refund};
pub use retirement::{HistoryRoot, Retirement};
pub use roles::{AccessRole, RoleTable, Roles};
pub use row::{Backing, Day, Evidence, Row, RowId, RowSubject, Unsigned};
pub use sealing::{Pad, PayerBalance};
pub use stream::{
    Credit, Link, MAX_SLICE_BYTES, MAX_SLICE_ENTRIES, MAX_SUCCESSIONS, PREVIEW_QUORUM, Previewed, Slice, StreamCounts,
    StreamEntry, SuccessionPage,
};
pub use tally::{BallotBox, Tally};
pub use time::{Moment, Now, Time};
pub use transaction::{Movement, Transaction};
pub use transfer::{DEFAULT_LIFETIME, GRACE, MAX_LIFETIME, Reference, SignedTransfer, Timing, Transfer, TransferId};
pub use verifier::{AlreadyChecked, Check, Hint, HintCollector, Hints, Portable, Verified, Verifier, Zip215};
pub use version::Rules;
pub use view_change::{Report, ReportClaim, Suspect, ViewProof, WINDOW};
