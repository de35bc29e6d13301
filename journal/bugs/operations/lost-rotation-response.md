# A lost response to a rotation locked every administrator out

**Found by** an independent tester (a model).

**How it showed.** The connection broke after `token rotate admin --grace 0` had committed. The command exited with 8, the previous secret was revoked,
and the new one was never printed. Only a restore got in again.

**Cause.** The secret existed only in the client's memory, and the client dropped it on any error. Its retries authenticated with the revoked secret, so they
could not learn of the commit. Ctrl-C, SIGKILL and a full standard output had the same effect.

**Fix.** `CreateToken` and `RotateToken` return the secret with `OutcomeUnknown`, and the commands print it. `RotateToken` settles an unknown outcome by asking
again with the new secret. Where a lost secret could not be replaced, for an administrator with a short grace period, the command prints it before it sends the request.

**Rejected.** Printing every secret first: a failed `token rotate bot > bot.token` would then put an invalid secret where running programs read it, and they
tolerate only an empty file. Two commits, one to add and one to revoke: a leaked secret would stay valid if the command died between them.

**Cost.** One more read before such a rotation. If it is refused, standard output holds a secret that is not valid, and the error says so.

**Tests.** `TestSecretSurvivesALostResponse` and `TestAdministratorIsNotRotatedIfTheSecretCannotBePrinted`.
