"""A second proof: one epoch in which disks are put back unnoticed, and musters (R6) clear them. See ../README.md."""
