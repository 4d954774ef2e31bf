# Packaging

**Problem.** A copy of the program had no console without a folder beside it. And `npm pack` in a fresh clone built nothing, since `.npmrc` turned off all scripts, our own `prepack` too.

| Question | Options | Chosen |
|---|---|---|
| How does the console get in? | a build script that runs npm, so every build needs Node.js; one that takes `web/dist` if it is there, stale or not; the bundle checked in; a Cargo feature | the feature `console`, which `make dist` turns on. So `cargo install` has no console, and says so |
| Who builds the SDK's package? | a make target that one must know of; `prepack` | `prepack`, with `--ignore-scripts=false`. We first took that setting out of `.npmrc`, but an `npm install` by hand then ran the dependencies' scripts |
| What does `make test` try? | all three ways to install; only `npm pack`, which takes 10 s | the latter. The others need release builds, and are `make test-dist` |

**A wrong guess.** The test first wanted the same `--version` from both programs. That ends in the build's id, which differs. It now compares the verifier.

**The dependencies' notices** come from cargo-about, with the licences that `deny.toml` allows. It leaves out Apache's NOTICE files and npm's packages. For eight crates, among them AWS-LC, it gives a standard text with no copyright holder.
So `scripts/notices.sh` adds those files as they are. It takes a minute; an unoptimized cargo-about had not ended after ten. The check in `test-dist.sh` goes by `cargo tree`, and was tried on an archive with stand-ins for the programs. All of `make test-dist` was not run again.
