-- Checks the blocklist and selects a pool, in one round trip and at one index.
-- OpenResty calls the same library resty.redis.
local redis = require "nginx.redis"

local function fail_request(message)
    ngx.log(ngx.ERR, "epilog: ", message)
    return ngx.exit(ngx.HTTP_SERVICE_UNAVAILABLE)
end

local client = redis:new()
client:set_timeout(5000)
-- With --resp-socket: client:connect("unix:/run/epilog/resp.sock")
local is_connected, err = client:connect("${REPLICA_HOST}", ${REPLICA_PORT})
if not is_connected then
    return fail_request(err)
end
if not rawget(redis, "epilog.matchprefix") then
    redis.add_commands("epilog.matchprefix")
end

client:init_pipeline()
client:multi()
client:sismember("edge/blocklist", ngx.var.remote_addr)
client["epilog.matchprefix"](client, "edge/routes/", ngx.var.host .. ngx.var.uri)
client:exec()
local replies, err = client:commit_pipeline()
if not replies then
    return fail_request(err)
end
client:set_keepalive(60000, 64)

-- A replica that is not ready answers {false, message}, never "no such route".
local is_blocked, route = unpack(replies[#replies])
if is_blocked == false then
    return fail_request(route)
elseif is_blocked == 1 then
    return ngx.exit(ngx.HTTP_FORBIDDEN)
elseif route == ngx.null then
    return ngx.exit(ngx.HTTP_NOT_FOUND)
end
ngx.var.pool = route[2]
