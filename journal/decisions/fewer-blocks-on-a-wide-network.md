# Fewer blocks on a wide network

**The problem.** With blocks 10 ms apart in four sites, the three trips took 46 ms where the network takes 32, and a fare cost the validators 770 µs.
