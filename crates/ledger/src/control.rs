//! C2 to C5: changing an account's key and its controller, and freezing it.

use crate::operations::require;
use protocol::AuthorizationKind::Mandate;
use protocol::{Address, Authorization, Control, ControlChange, Denial, MAX_WITH_LIENS, PublicKey, Rules};

/// C2.
pub(crate) fn judge_change(
    change: ControlChange,
    signer: PublicKey,
    control: Control,
    records: &[Authorization],
) -> Result<(), Denial> {
    let why_not = if signer == control.key { Denial::NotController } else { Denial::NotAuthorized };
    require(signer == control.controller.unwrap_or(control.key), why_not)?;
    match change {
        ControlChange::SetFrozen(_) => require(control.controller.is_some(), Denial::NotController),
        ControlChange::SetController(None) => require(!control.is_frozen, Denial::NotController),
        ControlChange::SetMandateKey { mandate, .. } => {
            require(records.iter().any(|it| it.id == mandate && it.kind() == Mandate), Denial::NotAuthorized)
        }
        _ => require(records.iter().filter(|it| it.control().is_none()).count() < MAX_WITH_LIENS, Denial::TooMany),
    }
}

/// Makes a change that is allowed, as the newest rules do. Returns the records that it closes.
pub fn change_control(account: Address, records: &mut Vec<Authorization>, change: ControlChange) -> Vec<Authorization> {
    change_under(Rules::NEWEST, account, records, change)
}

pub(crate) fn change_under(
    rules: Rules,
    account: Address,
    records: &mut Vec<Authorization>,
    change: ControlChange,
) -> Vec<Authorization> {
    let marks = rules >= Rules::MARKED_RECORDS;
    let (mut control, mut closed) = (Control::of(account, records), Vec::new());
    match change {
        ControlChange::SetKey { key, keeps } => {
            closed.extend(records.extract_if(.., |it| !it.reserve && !keeps));
            records.iter_mut().filter(|_| marks && !keeps).for_each(Authorization::outlive_key);
            control.key = key;
        }
        ControlChange::SetController(controller) => control.controller = controller,
        ControlChange::SetFrozen(is_frozen) => control.is_frozen = is_frozen,
        ControlChange::SetMandateKey { mandate, key } => {
            let named = records.iter_mut().filter(|it| it.id == mandate);
            named.for_each(|it| if marks { it.hand_on(key) } else { it.key = key });
        }
    }
    set_control(account, records, control);
    closed
}

/// C1: its record comes first.
pub fn set_control(account: Address, records: &mut Vec<Authorization>, control: Control) {
    records.retain(|it| it.control().is_none());
    records.splice(..0, control.record(account));
}
