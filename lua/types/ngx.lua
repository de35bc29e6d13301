---@meta
-- The part of nginx's Lua API that this repository uses, for the type checker. It is not installed.

---@class epilog.Socket
---@field settimeouts fun(self: epilog.Socket, connect_ms: integer, send_ms: integer, read_ms: integer)
---@field connect fun(self: epilog.Socket, host: string, port: integer): integer?, string?
---@field sslhandshake fun(self: epilog.Socket, session: boolean, name: string, verify: boolean): boolean?, string?
---@field send fun(self: epilog.Socket, data: string): integer?, string?
---@field receive fun(self: epilog.Socket, pattern: "*l"|"*a"): string?, string?
---@field close fun(self: epilog.Socket)

---@alias epilog.StartTimer fun(seconds: number, callback: fun(is_exiting: boolean)): integer?, string?

---@class epilog.Nginx
---@field ERR integer
---@field log fun(level: integer, ...: string)
---@field md5 fun(text: string): string
---@field config { prefix: fun(): string }
---@field sleep fun(seconds: number)
---@field encode_args fun(arguments: table<string, string?>): string
---@field encode_base64 fun(text: string): string
---@field decode_base64 fun(text: string): string?
---@field socket { tcp: fun(): epilog.Socket }
---@field timer { at: epilog.StartTimer, every: epilog.StartTimer }
---@field worker { exiting: (fun(): boolean), count: (fun(): integer), pid: (fun(): integer), id: fun(): integer? }
ngx = {}
