# Three answers were lost, cut, or had no code (f8-gateway-10)

**Who found it.** An independent test of the gateway.

**How it showed.** A fare whose sender shut its sending half was paid and not answered. In a stop, pipelined requests had an answer cut by a reset. A head over the limit got plain text.

**Cause.** The server took every end of input for a hang-up, drained the socket only after a bad request, and refused bad heads by itself.

**Fix.** After a request that says `Connection: close`, the end of input is no hang-up. Every connection that the server closes is drained for up to a second. The gateway words the refusal of a head, as a problem with its usual headers.

**Test.** `http_edges::` has one for each.

**Cost.** A caller that says `Connection: close` and hangs up is waited for as if it were there. One that shuts its sending half without saying so still counts as gone, since that is how a gate that gives up looks.
