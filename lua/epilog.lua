-- Looks up blocks, routes and limits in nginx, without a round trip. The manual is docs/reference/nginx-lua.md.
--
-- Each worker holds a copy of a prefix, which a watch keeps current. A lookup that cannot be answered raises an
-- error, which ends the request with status 500. It never returns "no match" instead.
local Subscription = require "epilog.subscription"

local epilog = {}

---@type table<string, epilog.Subscription>
local subscriptions_by_prefix = {}

---Starts to copy options.prefix into this worker. Call it in init_worker_by_lua, once for each prefix.
---@param options epilog.Options
function epilog.follow_prefix(options)
    local subscription = Subscription.new(options)
    if subscriptions_by_prefix[options.prefix] then
        error(string.format("epilog: the prefix %q is already followed", options.prefix), 2)
    end
    subscriptions_by_prefix[options.prefix] = subscription
    subscription:start()
end

---Returns the keys under a followed prefix at one index. The result never changes, so a request that keeps it sees
---each transaction whole or not at all, even if it waits for something between two lookups.
---@param prefix string
---@return epilog.Rules
function epilog.get_rules(prefix)
    local subscription = subscriptions_by_prefix[prefix]
    if not subscription then
        error(string.format("epilog: follow_prefix has not succeeded for the prefix %q", tostring(prefix)), 2)
    end
    return subscription:get_rules()
end

return epilog
