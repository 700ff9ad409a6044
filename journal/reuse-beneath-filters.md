# Reuse beneath row filters

## The problem
A dashboard's viewers each have a row filter, and beneath one nothing was reused. So 600 viewers scanned the table 600 times for one tile.
