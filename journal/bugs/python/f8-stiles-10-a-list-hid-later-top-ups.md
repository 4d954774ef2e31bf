# One false list hid a rider's later top-ups (f8-stiles-10)

**Found by** an independent test of the clients.

**How it showed.** A fare was `declined` although the same Python client had just paid its rider enough.

**Cause.** A page's token said that a credit to the rider had landed, at a huge position. That outranked every later credit of the stream, so no fare waited. No call failed, so the word was never doubted. TypeScript bounded the position, but believed the landing.

**Fix.** Neither SDK, nor the command, takes a landing from a gateway, nor a position beyond the token's counts. All that is left can be refuted by a header.

**Tests.** Python's `test_no_word_hides_a_top_up_that_is_on_its_way` and `test_nor_does_it_in_the_commands_token_file`, and TypeScript's "a list cannot say that a top-up has landed".

**Cost.** None: a true list only repeats the landings that the client has sent it.

**Still open.** The token file of a command with `--gateway` takes a page's counts on trust, as [f8-stiles-2](f8-stiles-2-a-false-token-is-handed-on.md) says.
