# Reads without a token on loopback

## Problem

The first release let any loopback client read every key. An edge host runs many users and programs, and the store holds
TLS private keys. A token's prefixes restricted nobody, because leaving the token out gave more rights than sending it.

## Options

| Option | Verdict |
|---|---|
| Tokens only | Safe, but every proxy on 900 sites needs a secret, also for public blocklists |
| The client's user ID, from the socket table | Linux only, wrong across containers, and a lookup for each connection |
| A replicated list of public prefixes | One place to set it, but one write would open every host, and hosts differ in who runs on them |
| A node setting, `anonymous-read`, empty by default | Chosen. The loopback client becomes a caller with a read grant, so the checks that tokens already pass through cover every protocol |

## Details

- "Everything" is `*`. The empty prefix would be natural, but `EPILOG_ANONYMOUS_READ=$UNSET` or a trailing comma would then open
  the store. `routes/*` is refused, since it would match nothing that its author meant.
- The roster, voters and fleet status are under no prefix. They need a token or `*`. etcd's `MemberList` returns the node alone
  instead of an error, because clients with auto-sync call it by themselves.
- etcd's own authentication errors have fixed texts, so the refusal is a plain `Unauthenticated` status that names the setting.
- The Unix socket reads everything: its file mode already says who may.
- The old `service.Anonymous` was renamed instead of given a new meaning. The gateway's DNS-rebinding check compared callers
  with it, and would have stopped applying without a compile error.
- The first version used the flag parser's escaping in the configuration package. A test of the embedded replica's
  dependencies caught that.
