# Without `flock`, two TypeScript gates shared a folder (K4)

**Found by.** A review. An independent tester then showed it.

**How it showed.** Where both heard the same tap, 35 of 60 riders paid for more rides than they got.

**Cause.** Node has no `flock(2)`, so the gate runs a program for it. If that was missing, it only warned.

**Fix.** It refuses to start, and says what to install.

**What else was tried.** On paper. A file with a process id outlives a kill, and two gates can both find it stale. An abstract socket ends with its process, but is not seen from another container, nor by the Rust gate. A native module would be the SDK's first.

**Cost.** A system without the program needs it installed.

**Test.** "a gate that cannot lock its folder does not start", in `sdk/typescript/test/operations.test.ts`.
