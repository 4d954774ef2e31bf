# Four small things that misled operators (operators-x1)

- **`admin` could show a state from before its last command,** if the operator's clock was behind and a lagging validator answered. A
  command now leaves its decision's number in `client/`, and later ones take no state without it. Of decisions made from another
  folder it still knows only by the clock. Test: `no_state_is_shown_that_is_older_than_the_last_commands_decision`, which stands in for
  the lagging validator by raising that number.
- **`admin` advised `--key` after every refusal,** also of a closed expiry. Test: `keys_are_asked_for_only_if_they_would_help`.
- **`ShardHasNoQuorum` paged for good** once three seats had gone to standbys that Prometheus does not scrape. It is now silent while the
  shard makes blocks, which delays a true page by up to 5 s. The runbook says to add a standby to Prometheus. Test: in `alerts.test.yml`.
- **The runbook for a leaked access key forgot gateways and archives,** which then stopped. It names them now.
