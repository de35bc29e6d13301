# `--wait` confirmed a follower that served another site

**Found by** an independent tester (a model).

**How it showed.** A follower's token file was replaced by a join token of another site. It kept serving the old site, `--wait` confirmed it for the new one, and its old registration failed every other wait for 5 minutes.
A follower with an administrator's token was reloaded or restarted while its first upstream was down. It took the second one's site, and `--wait` still counted it for the first.

**Cause.** Polls used the new token, but only the start of a stream names the site. The flag that held an administrator's follower at its site lived in the process. No report said which site a follower served.

**Fix.**
- The stream ends once an upstream has accepted a poll with another token. That also applies a new `--read`.
- With an administrator's token, only the first upstream names the site, unless none is known. A reload inherits that it has.
- Each report has the served site. A follower that serves another site than its token's confirms nothing, and a wait for some sites omits the current followers that serve others.
- An entry ends once its process has reported only under another site for 5 s. Ending it at once would make the entries of a follower that reports both directly and through another follower displace each other at each poll.

**Cost.** A rotation of the token reconnects the stream, which restarts a scoped snapshot. A wait just after a change of site takes up to 7 s. Reports grow by the site's name, which the previous release ignores.

**Test.** `TestFollowerTakesTheSiteOfAReplacedToken` and `TestAdministratorsFollowerServesTheSiteOfItsFirstUpstream` fail without the fix. `TestFollowerThatServesAnotherSiteThanItsTokensConfirmsNothing` covers the report.
