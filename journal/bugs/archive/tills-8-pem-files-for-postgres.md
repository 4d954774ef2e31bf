# The link to PostgreSQL refused good PEM files (tills-8)

**Found by** an independent tester of the clients, with a byte order mark and with UTF-16.

**Cause and fix.** They were read as bytes, and are now read as all other text is. A certificate of version 1 is still refused, but the error names `sslcert` and the version. It costs nothing.

**Test.** `its_files_may_begin_with_a_byte_order_mark`.
