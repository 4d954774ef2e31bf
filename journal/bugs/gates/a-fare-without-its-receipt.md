# A fare without its file in `receipts/` was never given back

**Found by.** A review, and then an independent tester of the gates (the second turnstiles-5). It shows on real processes, at both example gates.

**How it showed.** A gate's disk had room for a fare, and not for its receipt. The rider had left. The till never gave the fare back, even once there was room, and `give-back` said "nothing is left to give back".

**Cause.** Only a fare that is proven paid is given back, and the proof was looked for in the folder alone. Without it, a paid fare passed for an honoured one.

**Fix.** An owed fare that has no proof, and is not in `honoured/`, is asked after again, one in each round: for its receipt, or for the validators' word (M9). One that never ran is noted in `honoured/`.
`give-back` counts such fares as `unproven`, with those whose own file is damaged, and ends as `unknown`. It says to name an archive, or to refund them.

**Weighed on paper.** To take every owed fare that is not in `honoured/` for paid. An operator who clears that folder out would then give away money that was never paid.

**Cost.** Each round lists `owed/`, and reads one fare's files.

**Tests.** "a fare is given back though the disk had no room for its receipt" in `cases.json`, and `give_back_is_not_done_with_a_paid_fare_whose_receipt_or_file_is_lost`.
