# A plain `npm pack` in a fresh clone packs no code (small-5)

**How it showed.** An independent tester left out the flag that the guide gives.

**Cause.** `.npmrc` turns off all scripts, so that no dependency's runs. That includes our own `prepack`.

**First attempt.** A link from `.npmignore` to a built file was tried: the pack then fails, but only with ENOENT, and every fresh clone has a dangling link. Turning scripts on would run those of dependencies.

**A review checked that argument.** A fix exists: take `ignore-scripts` out of `.npmrc`, since the Makefile passes that flag itself. It costs that an `npm install` by hand runs dependencies' scripts, today only esbuild's.
So this is a choice. No data is lost, and every guide gives a command that works.

**Fix.** That one. `allowScripts` denies each dependency its script instead. `strict-allow-scripts` was left out: npm hands it to child processes, so it failed the tutorial's install.

**Cost.** An npm that does not know those settings runs esbuild's script at an `npm ci` by hand. `make` never does.

**Test.** `sdk/typescript/test/pack.test.ts` pays a fare with a plain pack, which was the expected failure. Another holds `allowScripts` to the lock file.
