# On links of 300 ms or more, honest leaders were deposed over and over (f8-liars-6)

**Found by** an independent test beside liars, slow disks, wrong clocks and long links.

**Cause.** Clients learned a usual wait of at most 500 ms. Beyond it they copied every fare to the followers, who held that against the leader.

**Fix.** A client times the greeting on each link, and may learn a wait of three times the third longest of those round trips. Two liars cannot raise it. A gateway of the last release behaves as before.

**A first fix was wrong.** Followers counted no fare that was proposed within three quarters of a round trip after they took it. But a liar that serves only its followers gets each fare from the quickest, and so stayed for good.
The simulator found that in seeds 400000127 and 410000063.

**Cost.** On such links a lying leader can teach a client to wait up to 1.8 s before it turns to the followers.

**Test.** `long_links_depose_no_honest_leader`, in `sim/timed/patience.rs`.
