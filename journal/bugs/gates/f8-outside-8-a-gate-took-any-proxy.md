# A gate took a proxy that was not for it (f8-outside-8)

**Who found it.** An independent test of what Ridgeline meets outside itself.

**How it showed.** With `HTTPS_PROXY` set and an `http://` gateway, or one within a range of `NO_PROXY`, every tap ended `unknown`.

**Cause.** ureq takes the first proxy that it finds for every scheme, and knows no ranges.

**Fix.** `outgoing_proxy` chooses by the URL's scheme, and hyper-util matches `NO_PROXY`. Gates, their reports and `--gateway` use it, and a gate's log names the proxy.

**Test.** `example_gate::a_gate_takes_only_a_proxy_that_is_meant_for_its_gateway`.

**Cost.** `HTTP_PROXY` alone no longer serves an `https://` gateway.
