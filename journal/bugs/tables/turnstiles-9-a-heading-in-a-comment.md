# A heading in a comment had references paid as amounts (turnstiles-9)

**How it showed.** An independent tester of the clients gave a payout the heading `# payee,reference,amount`, as NumPy writes one. Invoices 2027001 and 2027002, of 500 and 750, were paid 2,027,001 and 2,027,002.

**Cause.** The line passed for a comment, so the file had no heading, and its columns were read in the usual order.

**Fix.** A comment that names a column in another place than the rows are read with is refused by its line. One that agrees is still passed over, and so is any above the true heading. Reading it as the heading would have been another guess.

**Cost.** A remark such as `# name, amount` may have to be reworded.

**Test.** Three cases of `no_row_is_dropped_in_silence`, which failed before.
