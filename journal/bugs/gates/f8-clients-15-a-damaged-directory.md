# One damaged bit in a Rust gate's directory was never mended (f8-clients-15)

**Who found it.** An independent test of the clients.

**How it showed.** The gate refused governance's word for good, and riders whose accounts had moved could not pay.

**Cause.** The file had no checksum, and a damaged version outranked every true one.

**Fix.** It ends with a SHA-256, and a file that fails is dropped. One of an earlier release is read as before, and gets its checksum at the next change.

**Test.** `a_directory_with_any_damaged_byte_is_dropped_…`, in the client's `gate/remote`.
