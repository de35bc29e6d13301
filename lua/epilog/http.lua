-- Calls a node's HTTP API. Debian packages no HTTP client for nginx's sockets. These requests are HTTP/1.0, whose
-- response ends with its connection, so a watch is plain lines and needs no decoder of chunks.
local json = require("cjson.safe").new()

local CONNECT_TIMEOUT_MS = 1000

local http = {}

---A node's error, or one with the code "unreachable" or "invalid_response".
---@class epilog.Failure
---@field code string
---@field message string

---@class epilog.Endpoint
---@field name string
---@field host string
---@field port integer
---@field is_tls boolean

---@class epilog.Request
---@field method string? The default is GET.
---@field path string
---@field query table<string, string?>
---@field headers table<string, string>
---@field body string? JSON.
---@field read_timeout_ms integer
---@field tls_name string?

---@param text string HOST:PORT, optionally after http:// or https://.
---@return epilog.Endpoint?
function http.parse_endpoint(text)
    local address, tls_count = text:gsub("^https://", "")
    local host, port = address:gsub("^http://", ""):match("^([%w%.%-_:%[%]]+):(%d+)/?$")
    return host and { name = text, host = host, port = tonumber(port), is_tls = tls_count > 0 }
end

---Raises a Failure unless result is set.
---@generic T
---@param result T?
---@param message string?
---@return T
function http.require_result(result, message)
    return result or error({ code = "unreachable", message = message })
end

---@param raised any What a call has raised.
---@return epilog.Failure
function http.convert_failure(raised)
    return type(raised) == "table" and raised or { code = "internal", message = tostring(raised) }
end

---Decodes a body or a line of a watch. It raises the Failure that text holds, if any.
---@param text string
---@return table
function http.decode_object(text)
    local object = json.decode(text)
    if type(object) ~= "table" or not (object.index or type(object.error) == "table") then
        error({ code = "invalid_response", message = "expected a JSON object with an index or an error" })
    elseif object.error then
        error({ code = tostring(object.error.code), message = tostring(object.error.message) })
    end
    return object
end

---Sends a request through socket, which is then at the body. It raises a Failure for any status but 200.
---@param socket epilog.Socket
---@param endpoint epilog.Endpoint
---@param request epilog.Request
---@return table<string, string> headers By lower-case name.
function http.send_request(socket, endpoint, request)
    socket:settimeouts(CONNECT_TIMEOUT_MS, CONNECT_TIMEOUT_MS, request.read_timeout_ms)
    http.require_result(socket:connect(endpoint.host, endpoint.port))
    if endpoint.is_tls then
        http.require_result(socket:sslhandshake(false, request.tls_name or endpoint.host, true))
    end
    local lines = {
        string.format("%s %s?%s HTTP/1.0\r\nHost: %s:%d\r\n", request.method or "GET", request.path,
            ngx.encode_args(request.query), endpoint.host, endpoint.port),
    }
    for name, value in pairs(request.headers) do
        lines[#lines + 1] = name .. ": " .. value .. "\r\n"
    end
    if request.body then
        lines[#lines + 1] = string.format("Content-Type: application/json\r\nContent-Length: %d\r\n", #request.body)
    end
    http.require_result(socket:send(table.concat(lines) .. "\r\n" .. (request.body or "")))

    local status_line, headers = http.require_result(socket:receive("*l")), {}
    repeat
        local name, value = http.require_result(socket:receive("*l")):match("^([^:]+):%s*(.*)$")
        if name then
            headers[name:lower()] = value
        end
    until not name
    if not status_line:match("^HTTP/1%.[01] 200 ") then
        local body = socket:receive("*a") or ""
        if body:match('^{"error"') then
            http.decode_object(body)
        end
        error({ code = "invalid_response", message = status_line:sub(1, 100) })
    end
    return headers
end

return http
