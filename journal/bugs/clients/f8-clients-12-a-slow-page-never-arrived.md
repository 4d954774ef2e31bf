# A page that took over 3 s never arrived (f8-clients-12)

**Who found it.** An independent test of the clients.

**How it showed.** Over a line of 1 Mbit/s, a TypeScript feed gave none of 1,200 movements, whatever its patience.

**Cause.** Each answer had 3 s, body included, and was then asked for anew.

**Fix.** Every 4 KB that arrive put the limit off by a second, up to the end of the caller's patience and to 3 s after the last byte. So a gateway that only drips still loses its turn.

**Test.** `an answer that is still arriving …` and the two tests after it, in `transport.test.ts`.

**Cost.** A lying gateway that keeps sending can use up one call's patience. The next call begins at another.
