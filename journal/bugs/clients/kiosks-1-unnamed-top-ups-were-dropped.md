# The SDKs lost the mark for top-ups that a token does not name (kiosks-1, kiosks-7)

**Found by.** An independent tester of kiosks.

**How it showed.** After 20 top-ups whose credits were late, four payees' fares were declined: in TypeScript after `ReadToken.parse`, and in Python after `archive.history`.

**Cause.** A text names 16 payees, and has [a mark](k19-the-17th-top-up.md) for the rest. A token that had only the mark was written without it. And both SDKs took a list's mark for an echo of their own.

**Fix.** The mark is always written, and always kept.

**Cost.** A client that has seen over 16 credits, and then reads a list, has a balance read before each of its fares for up to ten minutes.

**Test.** "a top-up that a text does not name is awaited by the gateway too…", in the SDK's `pay.test.ts`. Python's `test_a_list_of_more_top_ups_than_a_text_names…`.

**A lead that was dropped.** A lying gateway can date the mark far ahead, and it then outlasts its ten minutes. By reading, that gives no wrong answer: each fare has a balance read first, as the same liar can arrange with a fresh mark in each list.
To ignore such a mark would be worse, since it hides the true ones, of which only the newest is kept.
