-- Checks the blocklist and selects a pool, in one round trip and at one index.
-- OpenResty calls the same library resty.redis.
local redis = require "nginx.redis"

local function fail_request(message)
    ngx.log(ngx.ERR, "epilog: ", message)
    return ngx.exit(ngx.HTTP_SERVICE_UNAVAILABLE)
end

local function is_error(reply)
    return type(reply) == "table" and reply[1] == false
end

local client = redis:new()
client:set_timeout(5000)
-- With --resp-socket: client:connect("unix:/run/epilog/resp.sock")
local is_connected, err = client:connect("${REPLICA_HOST}", tonumber("${REPLICA_PORT}"))
if not is_connected then
    return fail_request(err)
end
if not rawget(redis, "epilog.matchprefix") then
    redis.add_commands("epilog.matchcidr", "epilog.matchprefix")
end
-- The token is optional if the replica's anonymous-read lists edge/.
local token = os.getenv("EPILOG_TOKEN")
if token and token ~= "" and client:get_reused_times() == 0 then
    local is_authenticated, auth_error = client:auth(token)
    if not is_authenticated then
        return fail_request(auth_error)
    end
end

client:init_pipeline()
client:multi()
client["epilog.matchcidr"](client, "edge/blocklist/", ngx.var.remote_addr)
client["epilog.matchprefix"](client, "edge/routes/", ngx.var.host .. ngx.var.uri)
client:exec()
local replies, pipeline_error = client:commit_pipeline()
if not replies then
    return fail_request(pipeline_error)
end
client:set_keepalive(60000, 64)

-- A replica that is not ready answers {false, message}, never "no such route".
local block, route = unpack(replies[#replies])
if block == false then
    return fail_request(route)
elseif is_error(block) or is_error(route) then
    return fail_request(is_error(block) and block[2] or route[2])
elseif block ~= ngx.null then
    return ngx.exit(ngx.HTTP_FORBIDDEN)
elseif route == ngx.null then
    return ngx.exit(ngx.HTTP_NOT_FOUND)
end
ngx.var.pool = route[2]
