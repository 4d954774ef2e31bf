"""A checked run on separate machines."""
