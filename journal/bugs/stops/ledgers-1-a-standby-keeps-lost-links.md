# A standby never gives up black-holed links to governance (ledgers-1)

**Found by** an independent tester of the fix of [links-5](links-5-a-black-holed-connection-is-kept.md).

**How it showed.** After a relay had lost its connections, a standby stayed `silent` until it was restarted, and no validator could be replaced.

**Cause.** A standby sends only reports and questions to governance, and none of those expected word.

**Fix.** A report does. Unanswered ones go to the seven in turn, so nine for one link would take two minutes. So each report also counts against all that have left one unanswered, and for the time since the last, up to half of the limit.

**A mistake on the way.** At first only the time counted, and it took three reports to the same validator. The tester's standby was still silent when the run ended.

**Cost.** Three slices in a row to a validator that sends nothing back can close its link, where it took nine. It is dialled again at once.

**Test.** `a_validator_gives_up_a_link_to_governance_on_which_no_report_is_answered`.
