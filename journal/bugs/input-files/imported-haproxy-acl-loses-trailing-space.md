# An imported ACL pattern lost its trailing space

Found by an independent tester (a model).

**How it showed.** `"bot "` with `--haproxy-match sub` was stored as `bot`, and the rendered map then blocked `Googlebot/2.1`.

**Cause.** The reader trimmed both ends of a line. In an ACL file HAProxy trims only the start.

**Fix.** With a match type for text, such a line is refused, like one with a space inside: a rendered map cannot hold it.

**Cost.** A file with stray trailing spaces needs a correction.

**Test.** `TestACLPatternNeverLosesItsTrailingSpace`.
