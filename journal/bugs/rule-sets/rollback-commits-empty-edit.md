# A rollback of an unmarked prefix can commit an empty edit

Found by the model in `test/ownership`. Fixed.

    epilog history mark --prefix a/
    epilog put a/x/1 x --ttl 2s
    epilog del --prefix a/ --yes          # index 4
    sleep 2
    epilog rollback --prefix a/x/ --to 4  # changes no value, but commits index 5

The same rollback commits nothing before the deadline, or when it is run again. Neither does a rollback or an `apply` of `a/`.
So the likely cause is that dropping the expired record of the removed value counts as a change. That is inferred from outside, not confirmed in the code.

`TestUnchangedRollbackOfUnmarkedPrefixCommitsNothing` covers it.
