"""Where a fare's time goes. See journal/measurements/where-the-time-goes.md."""
