# A refund service with the wrong key was ready (U30)

**Who found it.** It was known, and had been left.

**How it showed.** Given a card's key as `--till`, without `--account`, it served that key's own empty account, and refused every report.

**Cause.** Nothing in the ledger tells a card's key from a new merchant's. Demanding `--account` would break the tutorial's command.

**Fix.** Its tokens and issuers do tell: it is not ready while they allow reports only for other merchants.

**Test.** `messages::a_refund_service_is_not_ready_while_its_gates_report_only_for_another_merchant`.

**Cost.** With `refund:all`, or with no token yet, the mistake shows only in `RefundsStuck`.
