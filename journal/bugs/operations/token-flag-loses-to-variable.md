# `--token` lost to the administrator's file

Found by an independent tester (a model).

**How it showed.** With the administrator's `EPILOG_TOKEN_FILE` exported, `put --token "$EPILOG_TOKEN"` of a read-only token succeeded. So did `--token ""`, from an unset variable.

**Cause.** The command guessed from the values whether a flag had been given.

**Fix.** It asks the parser. A credential on the command line replaces both variables and the token of `epilog dev`. An empty one means no token, which was the only way to be anonymous beside `EPILOG_TOKEN`, so it is not refused.

**Test.** `TestCredentialFlagReplacesEveryOtherToken` fails on the previous release.
