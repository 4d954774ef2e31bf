# The link to PostgreSQL could not be encrypted (leak-4)

**How it showed.** Every rider's travel crossed the network in the clear, and a server that demands TLS could not be used. An independent review found that
`sslmode=verify-full` was called a mistyped address, and that a gateway started with it and then failed every question.

**Options.**

| Default | Why, or why not |
|---|---|
| libpq's `prefer` | It verifies nothing, and whoever is on the path can turn it off |
| Verified TLS everywhere | It would break every set-up on one machine, and guard nothing there |
| **Verified TLS beyond loopback, unless `sslmode=disable`** | Chosen. A set-up on several machines must take one step, and the error says which |

`require` and `verify-ca` verify the name too, which is more than libpq does. That leaves one kind of encrypted link, and no verifier of our own.
The price is that a server with a certificate for no name needs a new one.

**The address.** The driver's parser fails on options that it does not know, and its error may quote a password. So `sql/postgres/address.rs` splits the options off,
keeps those of TLS, and tries each other one on the driver by itself, to name the one that fails. An unknown name after a password is not shown, since it may be the password's rest.

**A wrong guess.** The tests were to use the wheel of PostgreSQL that they already install where a machine has none. It is built without TLS. So these tests take
the machine's server, or else conda-forge's, and fail if they can get neither.

**Tests.** `crates/archive/tests/archive/encryption.rs` has a real server with its own authority. `an_option_that_cannot_work_is_refused_by_name_at_the_start` runs the commands.

**The review.** An independent review read the parser and the verifier, and ran the five tests both with Debian's server and, side by side, with the one that they install
(13 s in all). It changed nothing.
