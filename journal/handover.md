# Handing over to a new program

Every restart of a node failed its proxies' requests: 190 to 420 of them at 1,000 a second. Passing only the listening socket had already
shown no failure in ten idle restarts, with a longest wait of 1.03 s, but it dropped every open connection and needed a peer to become ready.
SIGHUP had no handler and ended the process; certificates reload by themselves, so nothing depended on it.

## One process or two

| Option | For | Against |
|---|---|---|
| A second process opens the store beside the first, as nginx does | No wait at all | The store has one writer, whose recovery truncates files that the other has mapped. The process ID changes, which breaks systemd's simple units and containers. Twice the memory. |
| systemd keeps the sockets over a restart | No code | Connections close, and the node is not ready until it has reached a peer |
| `execve` between requests | One owner of the store, one process ID, any supervisor | Requests wait for the start and the replay. A crash of the new program cannot be undone. |

The third was chosen. Only it was built.

## Taking a connection from net/http

`net/http` has no call that returns an idle connection, and its buffer may hold the start of the next request.

| Option | Verdict |
|---|---|
| Close idle connections, as `Shutdown` does | A request in flight is lost, and nginx's `auth_request` and many libraries do not repeat it |
| `Hijack` in the handler | It needs a request, so it misses idle connections, and cannot end a chunked response |
| A server of our own on `http.ReadRequest`, or fasthttp for every route | It would repeat chunking, `Expect`, deadlines and the cancellation of contexts, on which watches and uploads depend |
| A `net.Conn` below `net/http` that returns one line or one sized body at a time | Chosen. `net/http` still decides where a request ends, so two parsers cannot disagree. |

The property test found one case that the design had missed. A client may send a line end after a body. `net/http` skips it after a POST,
but the next program has not seen that POST and answered 400. Line ends before a request are now always skipped.

## Other decisions

- **No `Drain`.** A graceful stop fails `/readyz`, `PING` and waits for an index, to move traffic away. In a handover each would be a failed read.
- **Long requests first.** Once connections are suspended, one slow request makes all others wait. So the node first waits, while it serves, for a moment without one.
- **The bound is tied to a position.** The new program takes it only if its store has exactly the position, with its hash, at which the old one stopped. A failed
  sync or a lost tail of the log then needs no rule of its own.
- **The old settings travel along.** An address that is in use passes the check, because the check must bind nothing. The old program then must not read the file again.
- **So does the command line.** The first version returned with the arguments of the failed program, so a wrapper script with a bad flag failed the old program too.
