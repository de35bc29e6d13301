# Two nginx with a relative `-p` shared one registration

**Found by** an independent tester (a model). It was a regression from [the ID that outlasts a new cache directory](lua-new-cache-directory-leaves-silent-registration.md).

**How it showed.** Two instances on one host ran `nginx -p . -c nginx.conf` in different directories. `--wait` passed while one was paused.

**Cause.** nginx leaves its prefix relative, so the names were equal, and the ID no longer had the cache directory's inode.

**Fix.** The ID and the cache's name have the prefix, after the workers' working directory if it is relative.

**Cost.** With a relative `-p`, a reload that changes `working_directory` leaves a registration to forget, and two instances with the same `working_directory` still look alike. Neither was tried.

**Test.** `TestLuaInstancesWithRelativePathsRegisterSeparately`.
